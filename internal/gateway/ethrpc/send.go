package ethrpc

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/valyala/fastjson"

	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/promise"
)

const (
	// maxResending bounds the sends that wait for an oracle's verdict, together with the sends whose nonce is too high
	// and that wait for earlier sends. Anyone can cause such waits by resending transactions that are already in a
	// block, so those sends get only a part of maxSending.
	maxResending = maxSending / 16
	// maxOracleCalls bounds the concurrent calls for a verdict.
	maxOracleCalls = 32
)

// gethMessages holds go-ethereum's error messages for some refusals. Wallets search an error's text for them.
var gethMessages = map[refusal.Reason]string{
	refusal.NonceTooLow:       "nonce too low",
	refusal.NonceTooHigh:      "nonce too high",
	refusal.InsufficientFunds: "insufficient funds for gas * price + value",
	refusal.GasTooLow:         "intrinsic gas too low",
	refusal.FeeTooLow:         "max fee per gas less than block base fee",
	refusal.Underpriced:       "transaction underpriced",
	refusal.BadSignature:      "invalid sender",
	refusal.UnknownChain:      "invalid chain id for signer",
}

// withGethMessage prefixes err with go-ethereum's message for the same refusal, if there is such a message.
func withGethMessage(err error) error {
	if reason, _ := errors.AsType[refusal.Reason](err); gethMessages[reason] != "" {
		return fmt.Errorf("%s: %w", gethMessages[reason], err)
	}
	return err
}

// sendRawTransaction implements eth_sendRawTransaction.
func (e *endpoint) sendRawTransaction(_ context.Context, params []*fastjson.Value) (jsonrpc.Start, error) {
	tx, err := e.decode(params)
	if err != nil {
		return nil, withGethMessage(err)
	}
	return func(reply jsonrpc.Reply) {
		e.send(tx, func(_ *promise.Receipt, err error) { reply(tx.Hash, err) })
	}, nil
}

// send requests a promise for tx without waiting, and calls done once with the result. If there is a receipt, done runs
// on a goroutine of its own, and so may block.
func (e *endpoint) send(tx ethtx.Tx, done func(*promise.Receipt, error)) {
	pending := e.order.begin(tx.From)
	if pending == nil {
		done(nil, refusal.Overloaded)
		return
	}
	first := e.requestPromise(tx, common.Hash{})
	go func() {
		receipt, err := e.followBrokenPromises(tx, <-first, pending)
		e.order.end(tx.From, pending)
		done(receipt, withGethMessage(err))
	}()
}

// decode parses the one signed transaction in params, checks it against the chain's rules, and recovers its sender.
func (e *endpoint) decode(params []*fastjson.Value) (tx ethtx.Tx, err error) {
	if len(params) != 1 {
		return tx, refusal.Malformed.Because("the method takes one signed transaction")
	}
	raw, ok := jsonrpc.Bytes(params[0])
	if !ok {
		return tx, refusal.Malformed.Because("the transaction is not 0x-hex")
	}
	if err := tx.Parse(raw); err != nil {
		return tx, err
	}
	rules := &e.genesis.Chains[e.chain]
	if tx.ChainID != rules.ChainID {
		return tx, refusal.UnknownChain.Because("the transaction is for chain %d, and %s is %d", tx.ChainID,
			rules.Name, rules.ChainID)
	}
	if err := tx.Check(rules.BaseFee); err != nil {
		return tx, err
	}
	err = tx.Recover()
	return tx, err
}

// An answer is the result of one request for a promise.
type answer struct {
	receipt *promise.Receipt
	err     error
}

// requestPromise forwards one request for a promise, and returns the channel on which the answer will arrive.
func (e *endpoint) requestPromise(tx ethtx.Tx, salt common.Hash) <-chan answer {
	answered := make(chan answer, 1)
	// A wallet cannot say how long it will wait, so the request allows the latest block. Each later block costs more,
	// so the transaction's fee sets the limit.
	request := &protocol.Request{
		Kind: protocol.KindPromise, Txs: []ethtx.Tx{tx}, Salt: salt, MaxBlocksAhead: genesis.MaxBlocksAhead,
	}
	e.backend.Promise(request, func(receipt *promise.Receipt, err error) { answered <- answer{receipt, err} })
	return answered
}

// followBrokenPromises starts from a, the answer to the request with the zero salt, and makes new requests until tx has
// a promise that has not broken or is refused. The salt of each new request is the hash of the broken promise, so every
// gateway makes the same requests and arrives at the same promise.
func (e *endpoint) followBrokenPromises(tx ethtx.Tx, a answer, pending *pendingSend) (*promise.Receipt, error) {
	if errors.Is(a.err, refusal.NonceTooHigh) {
		a = e.retryAfterEarlierSends(tx, a, pending)
	}
	for a.err == nil {
		if broken, err := e.isBroken(&a.receipt.Promise); !broken {
			return a.receipt, err
		}
		pending.awaitEarlier()
		a = <-e.requestPromise(tx, a.receipt.Promise.Hash())
		pending.requestedAgain = true
	}
	return nil, a.err
}

// retryAfterEarlierSends handles a nonce that was refused as too high. If an earlier send of the same sender had to
// replace a broken promise, tx may have overtaken the request that fills the gap in the nonces, so tx is requested
// again. Otherwise the function returns the refusal that it was given.
func (e *endpoint) retryAfterEarlierSends(tx ethtx.Tx, refused answer, pending *pendingSend) answer {
	acquired := e.resending.TryAcquire(1)
	if !acquired {
		return refused
	}
	defer e.resending.Release(1)
	mayHaveOvertaken := pending.awaitEarlier()
	if !mayHaveOvertaken {
		return refused
	}
	return <-e.requestPromise(tx, common.Hash{})
}

// isBroken reports whether p has the verdict broken. It fails with outcome_unknown if it gets no verdict from an
// oracle.
func (e *endpoint) isBroken(p *promise.Promise) (bool, error) {
	if time.Now().UnixMilli() < e.genesis.SealMs(e.chain, p.Legs[0].BlockNumber) {
		// A promise cannot have broken before its block seals. Every new promise takes this branch, so sending a new
		// transaction does not depend on an oracle.
		return false, nil
	}
	unknown := refusal.OutcomeUnknown.Because("the transaction has a promise, but no oracle says whether it broke")
	acquired := e.resending.TryAcquire(1)
	if !acquired {
		return false, unknown
	}
	defer e.resending.Release(1)
	ctx, cancel := context.WithTimeout(context.Background(), e.verdictTimeout)
	defer cancel()
	if err := e.oracleCalls.Acquire(ctx, 1); err != nil {
		return false, unknown
	}
	defer e.oracleCalls.Release(1)
	var verdict struct{ Status string }
	err := e.oracles.Call(ctx, &verdict, "keelhaul_getVerdict", hexutil.Uint64(p.Sequence), p.Hash())
	if err != nil {
		return false, unknown
	}
	return verdict.Status == "broken", nil
}
