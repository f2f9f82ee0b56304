package ethrpc

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/valyala/fastjson"

	"github.com/keelhaul/keelhaul/internal/core/api"
	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/gateway/resolver"
	"github.com/keelhaul/keelhaul/internal/platform/fairqueue"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/platform/ratelimit"
	"github.com/keelhaul/keelhaul/promise"
)

const (
	// codeTimeout is the error code that EIP-7966 gives to a timeout.
	codeTimeout = 4
	// unlimited stands for no timeout. It is longer than any call takes.
	unlimited = time.Hour
	// awaitingBytes is the memory that is charged for a call while it waits for its block: a goroutine and a receipt.
	awaitingBytes = 32 << 10
	// minPollInterval and maxPollInterval bound the backoff between requests for the chain's receipt.
	minPollInterval = 20 * time.Millisecond
	maxPollInterval = 500 * time.Millisecond
)

// sendRawTransactionSync returns eth_sendRawTransactionSync, of EIP-7966. With isEarly it answers with an early receipt if it can.
func (e *endpoint) sendRawTransactionSync(isEarly bool) jsonrpc.Ordered {
	return func(ctx context.Context, params []*fastjson.Value) (jsonrpc.Start, error) {
		return e.sendSync(ctx, params, isEarly)
	}
}

// errEarlyTimeout ends a call whose timeout passes before the leader's answer. EIP-7966's own error would say that the transaction is accepted.
var errEarlyTimeout = refusal.OutcomeUnknown.Because("the call's timeout has passed before the sequencers' answer")

// sendSync answers within the caller's timeout. Without one, it waits for the leader's answer for as long as any send does.
func (e *endpoint) sendSync(ctx context.Context, params []*fastjson.Value, isEarly bool) (jsonrpc.Start, error) {
	timeout := unlimited
	if len(params) == 2 {
		timeout = readTimeout(params[1])
		params = params[:1]
	}
	tx, err := e.decode(params)
	if err != nil {
		return nil, api.WithGethMessage(err)
	}
	return func(reply jsonrpc.Reply) {
		client := ratelimit.Of(ctx)
		held := client.Hold(nil, awaitingBytes)
		if !held {
			reply(nil, refusal.Overloaded)
			return
		}
		started := time.Now()
		timer := time.AfterFunc(timeout, func() { reply(nil, errEarlyTimeout) })
		e.send(ctx, &tx, func(receipt *promise.Receipt, err error) {
			defer client.Release(awaitingBytes)
			if !timer.Stop() {
				return
			}
			if err != nil {
				reply(nil, withNonceGapCode(err))
				return
			}
			if isEarly {
				waiting, cancel := context.WithDeadline(context.WithoutCancel(ctx), started.Add(timeout))
				defer cancel()
				if early := e.earlyReceipt(waiting, receipt, tx.Hash); early != nil {
					early.KeelhaulReceipt = receipt
					reply(early, nil)
					return
				}
			}
			reply(e.awaitInclusion(ctx, tx, receipt, started.Add(min(timeout, InclusionTimeout(e.genesis, e.chain)))))
		})
	}, nil
}

// InclusionTimeout returns the longest that a call waits for a promised transaction to land. A quick chain gets
// no less than others, since a wait in the book, or for settlement, takes as long there.
func InclusionTimeout(rules *genesis.Genesis, chain int) time.Duration {
	slotMs := max(rules.SlotMs, rules.Slot(chain))
	return time.Duration((genesis.DefaultBlocksAhead+1)*slotMs) * time.Millisecond
}

// readTimeout reads milliseconds, as a number or a hex quantity. As the EIP says, an invalid value counts as none.
func readTimeout(v *fastjson.Value) time.Duration {
	ms, err := hexutil.DecodeUint64(string(v.GetStringBytes()))
	if err != nil {
		ms = v.GetUint64()
	}
	if ms == 0 || ms > uint64(unlimited.Milliseconds()) {
		return unlimited
	}
	return time.Duration(ms) * time.Millisecond
}

// awaitInclusion waits until the chain has included the promised transaction. It returns the chain's transaction
// receipt, with the receipt of the promise that was kept as keelhaulReceipt. It fails if the promise breaks, unless
// someone has got the transaction another.
func (e *endpoint) awaitInclusion(
	ctx context.Context, tx ethtx.Tx, receipt *promise.Receipt, deadline time.Time,
) (any, error) {
	// A client that has closed only its sending side still waits for the receipt, so the polls outlast ctx.
	client := ratelimit.Of(ctx)
	waiting, cancel := whileConnected(ctx, deadline)
	defer cancel()
	// The task makes the polls count as reads of this client.
	task := client.NewTask()
	defer task.End()
	polling := fairqueue.With(waiting, task)
	defer e.beginWaitForBlock(ctx, receipt.Promise.Legs[0].BlockNumber)()
	for backoff := time.Duration(0); ; backoff = min(max(2*backoff, minPollInterval), maxPollInterval) {
		p := &receipt.Promise
		seal := time.UnixMilli(e.sealMs(p.Legs[0].BlockNumber))
		task.Pause()
		select {
		case <-time.After(max(time.Until(seal), backoff)):
		case <-waiting.Done():
			return nil, timeoutError(p)
		}
		landed, err := e.chainReceipt(polling, tx.Hash)
		if err == nil && landed != nil {
			if err := e.addKeptPromise(polling, landed, receipt); err != nil {
				continue
			}
			return landed, nil
		}
		mayBeJudged := time.Since(seal).Milliseconds() >= e.genesis.SettlementBlockMs
		if !mayBeJudged || e.resolver.JudgedFate(polling, p) != resolver.Absent {
			continue
		}
		missed := p.Legs[0].BlockNumber
		if later, err := e.promisedBlock(polling, tx.Hash, missed); err == nil && later == 0 {
			return nil, refusal.PromiseBroken.Because("promise %d was for block %d", p.Sequence, missed)
		}
	}
}

// whileConnected returns a context that ends at the deadline or with the client's connection. Unlike the call's own
// context, it goes on if the client has closed only its sending side.
func whileConnected(ctx context.Context, deadline time.Time) (context.Context, context.CancelFunc) {
	waiting, cancel := context.WithDeadline(context.WithoutCancel(ctx), deadline)
	stop := context.AfterFunc(ratelimit.Of(ctx).Connection(), cancel)
	return waiting, func() {
		stop()
		cancel()
	}
}

// addKeptPromise adds keelhaulReceipt to the chain's receipt of a transaction. That is the given receipt, unless its
// promise broke and someone got the transaction another. If that one is not for the transaction alone, it cannot be
// found, and nothing is added.
func (e *endpoint) addKeptPromise(
	ctx context.Context, landed map[string]json.RawMessage, receipt *promise.Receipt,
) (err error) {
	var block, position hexutil.Uint64
	err = errors.Join(block.UnmarshalJSON(landed["blockNumber"]), position.UnmarshalJSON(landed["transactionIndex"]))
	isKept := func(r *promise.Receipt) bool {
		leg := &r.Promise.Legs[0]
		return uint64(leg.BlockNumber) == uint64(block) && uint64(leg.Position) == uint64(position)
	}
	if err == nil && !isKept(receipt) {
		receipt, err = e.backend.LatestReceipt(ctx, receipt.Promise.Legs[0].TxHash)
	}
	if err == nil && receipt != nil && isKept(receipt) {
		landed["keelhaulReceipt"] = receipt.AppendJSON(nil)
	}
	return err
}

// withNonceGapCode gives the refusal of a nonce that is too high the form that EIP-7966 prescribes.
func withNonceGapCode(err error) error {
	refused, ok := errors.AsType[*refusal.Error](err)
	if !ok || refused.Reason != refusal.NonceTooHigh {
		return err
	}
	data := jsonrpc.ErrorData{ExpectedNonce: hexutil.Uint64(refused.ExpectedNonce)}
	return &jsonrpc.Error{Code: jsonrpc.CodeNonceGap, Message: err.Error(), Data: data}
}

// timeoutError returns EIP-7966's error for a transaction that has the promise p, and has not been seen to land.
func timeoutError(p *promise.Promise) error {
	message := fmt.Sprintf(
		"the transaction is promised for block %d, but has not landed within the timeout; "+
			"poll eth_getTransactionReceipt, or get the promise with keelhaul_getReceipt(%s)",
		p.Legs[0].BlockNumber, p.RequestID)
	return &jsonrpc.Error{Code: codeTimeout, Data: jsonrpc.ErrorData{TxHash: p.Legs[0].TxHash}, Message: message}
}
