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

// Anyone can resend what has landed. Each resend waits for an oracle, and a nonce that is too high waits for those.
// So they get only a part of maxSending.
const maxResending, maxAsking = maxSending / 16, 32

// phrases holds go-ethereum's words for some refusals. Wallets search an error's message for them.
var phrases = map[refusal.Reason]string{
	refusal.NonceTooLow:       "nonce too low",
	refusal.NonceTooHigh:      "nonce too high",
	refusal.InsufficientFunds: "insufficient funds for gas * price + value",
	refusal.GasTooLow:         "intrinsic gas too low",
	refusal.FeeTooLow:         "max fee per gas less than block base fee",
	refusal.Underpriced:       "transaction underpriced",
	refusal.BadSignature:      "invalid sender",
	refusal.UnknownChain:      "invalid chain id for signer",
}

func inWalletWords(err error) error {
	if reason, _ := errors.AsType[refusal.Reason](err); phrases[reason] != "" {
		return fmt.Errorf("%s: %w", phrases[reason], err)
	}
	return err
}

func (e *endpoint) sendRawTransaction(_ context.Context, params []*fastjson.Value) (jsonrpc.Start, error) {
	tx, err := e.decode(params)
	if err != nil {
		return nil, inWalletWords(err)
	}
	return func(reply jsonrpc.Reply) {
		e.send(tx, func(_ *promise.Receipt, err error) { reply(tx.Hash, err) })
	}, nil
}

// send asks for a promise without waiting. If there is a receipt, done has a goroutine to itself.
func (e *endpoint) send(tx ethtx.Tx, done func(*promise.Receipt, error)) {
	mine := e.turns.take(tx.From)
	if mine == nil {
		done(nil, refusal.Overloaded)
		return
	}
	first := e.ask(tx, common.Hash{})
	go func() {
		receipt, err := e.follow(tx, <-first, mine)
		e.turns.end(tx.From, mine)
		done(receipt, inWalletWords(err))
	}()
}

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
		return tx, refusal.UnknownChain.Because("the transaction is for chain %d, and %s is %d", tx.ChainID, rules.Name, rules.ChainID)
	}
	if err := tx.Check(rules.BaseFee); err != nil {
		return tx, err
	}
	err = tx.Recover()
	return tx, err
}

type answer struct {
	receipt *promise.Receipt
	err     error
}

func (e *endpoint) ask(tx ethtx.Tx, salt common.Hash) <-chan answer {
	answered := make(chan answer, 1)
	// A wallet cannot say how long it will wait. Each later block costs more, so its fee decides.
	request := &protocol.Request{Kind: protocol.KindPromise, Txs: []ethtx.Tx{tx}, Salt: salt, MaxBlocksAhead: genesis.MaxBlocksAhead}
	e.backend.Promise(request, func(receipt *promise.Receipt, err error) { answered <- answer{receipt, err} })
	return answered
}

// follow goes on from the answer to the zero salt until tx holds a promise that has not broken. The salt of each
// fresh request is the hash of the promise before it, so every gateway follows the same path to the same promise.
func (e *endpoint) follow(tx ethtx.Tx, a answer, mine *turn) (*promise.Receipt, error) {
	if errors.Is(a.err, refusal.NonceTooHigh) && e.resending.TryAcquire(1) {
		if mine.await() { // tx overtook the one that fills the gap
			a = <-e.ask(tx, common.Hash{})
		}
		e.resending.Release(1)
	}
	for a.err == nil {
		if broken, err := e.broken(&a.receipt.Promise); !broken {
			return a.receipt, err
		}
		mine.await()
		a, mine.askedAgain = <-e.ask(tx, a.receipt.Promise.Hash()), true
	}
	return nil, a.err
}

func (e *endpoint) broken(p *promise.Promise) (bool, error) {
	if time.Now().UnixMilli() < e.genesis.SealMs(e.chain, p.Legs[0].BlockNumber) {
		return false, nil // as for every new promise, so that sending does not depend on an oracle
	}
	unknown := refusal.OutcomeUnknown.Because("the transaction has a promise, but no oracle says whether it broke")
	if !e.resending.TryAcquire(1) {
		return false, unknown
	}
	defer e.resending.Release(1)
	ctx, cancel := context.WithTimeout(context.Background(), e.patience)
	defer cancel()
	if e.asking.Acquire(ctx, 1) != nil {
		return false, unknown
	}
	defer e.asking.Release(1)
	var verdict struct{ Status string }
	if e.oracles.Call(ctx, &verdict, "keelhaul_getVerdict", hexutil.Uint64(p.Sequence), p.Hash()) != nil {
		return false, unknown
	}
	return verdict.Status == "broken", nil
}
