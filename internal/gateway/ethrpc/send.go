package ethrpc

import (
	"context"
	"encoding/json"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/valyala/fastjson"

	"github.com/keelhaul/keelhaul/internal/core/api"
	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/gateway/resolver"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/promise"
)

const (
	// maxSending bounds the transactions of one chain that wait for an answer. It is more than one second of full load
	// on all chains together.
	maxSending = 1 << 16
	// explainDivisor gives the part of sendTimeout that a send has for explaining its answer, however late that came.
	explainDivisor = 5
)

// sendRawTransaction implements eth_sendRawTransaction.
func (e *endpoint) sendRawTransaction(ctx context.Context, params []*fastjson.Value) (jsonrpc.Start, error) {
	tx, err := e.decode(params)
	if err != nil {
		return nil, api.WithGethMessage(err)
	}
	return func(reply jsonrpc.Reply) {
		e.send(ctx, &tx, func(_ *promise.Receipt, err error) { reply(tx.Hash, err) })
	}, nil
}

// send makes the one request for tx without waiting, and calls done once with the result. If there is a receipt, done
// runs on a goroutine of its own, and so may block. If the request was forwarded, tx has its hash and sender by then.
func (e *endpoint) send(ctx context.Context, tx *ethtx.Tx, done func(*promise.Receipt, error)) {
	if !e.sending.TryAcquire(1) {
		done(nil, refusal.Overloaded)
		return
	}
	// A wallet cannot say how long it will wait, so the request allows the latest block. Each later block costs more,
	// so the transaction's fee sets the limit.
	request := &protocol.Request{
		Kind: protocol.KindPromise, Txs: []ethtx.Tx{*tx},
		AnySalt: true, Renews: true, TakesLess: true, MayWaitForGap: true,
	}
	request.ChooseBlocksAhead(e.genesis, genesis.MaxBlocksAhead)
	started := time.Now()
	e.backend.Promise(ctx, request, func(receipt *promise.Receipt, err error) {
		*tx = request.Txs[0]
		go func() {
			ctx, cancel := context.WithTimeout(ctx, max(e.sendTimeout-time.Since(started), e.sendTimeout/explainDivisor))
			if receipt != nil {
				receipt, err = e.explain(ctx, request, receipt, err != nil)
			}
			cancel()
			e.sending.Release(1)
			done(receipt, api.WithGethMessage(err))
		}()
	})
}

// decode parses the one signed transaction in params, and checks it against the chain's rules.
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
	if err := tx.CheckFor(rules); err != nil {
		return tx, err
	}
	return tx, nil
}

// explain turns a receipt from the leader into an answer that is true of the transaction, whose promise may be old.
func (e *endpoint) explain(
	ctx context.Context, request *protocol.Request, receipt *promise.Receipt, isRepeat bool,
) (*promise.Receipt, error) {
	p := &receipt.Promise
	switch missed, err := e.resolver.HasMissed(ctx, p, isRepeat); {
	case err != nil:
		return nil, err
	case missed && !isRepeat:
		return nil, refusal.PromiseBroken.Because("promise %d was for block %d", p.Sequence, p.Legs[0].BlockNumber)
	case missed: // The book has not renewed the promise, so either it has yet to hear of the miss, or the nonce is taken.
		recovering := refusal.SenderRecovering.Because("promise %d has broken", p.Sequence)
		_, err := e.resolver.Check(ctx, &resolver.Refusal{Request: request, Err: recovering, IsPayment: true})
		return nil, err
	case isRepeat:
		return nil, refusal.AlreadyKnown.Because("promise %d, of request %s, is for block %d",
			p.Sequence, p.RequestID, p.Legs[0].BlockNumber)
	}
	return receipt, nil
}

// chainReceipt returns the members of the chain's receipt for a transaction, or nil if the transaction has not landed.
func (e *endpoint) chainReceipt(ctx context.Context, txHash common.Hash) (map[string]json.RawMessage, error) {
	var members map[string]json.RawMessage
	err := e.read(ctx, callTimeout, &members, "eth_getTransactionReceipt", txHash)
	return members, err
}
