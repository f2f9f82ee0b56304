package ethrpc

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/valyala/fastjson"

	"github.com/keelhaul/keelhaul/internal/core/api"
	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/fairqueue"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
	"github.com/keelhaul/keelhaul/internal/platform/ratelimit"
	"github.com/keelhaul/keelhaul/promise"
)

const (
	// maxSending bounds the transactions of one chain that wait for an answer. It is more than one second of full load
	// on all chains together.
	maxSending = 1 << 16
	// maxResending bounds the sends that wait to hear what became of their promise. Anyone can cause such waits by
	// resending transactions that are already in a block, so those sends get only a part of maxSending.
	maxResending = maxSending / 8
	// maxOracleCalls bounds the concurrent calls for a verdict.
	maxOracleCalls = 32
	// explainDivisor gives the part of sendTimeout that a send has for explaining its answer, however late that came.
	explainDivisor = 5
	// chainTimeout is how long a send waits for the chain to say what became of a promise, before it asks the oracles.
	chainTimeout = time.Second
)

// errNotShown says that a chain has not shown a block. It may have sealed the block, and be cut off from settlement.
var errNotShown = errors.New("the chain has not shown the block")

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
			a := (&pendingSend{e, *tx, ctx}).explain(answer{receipt, err})
			cancel()
			e.sending.Release(1)
			done(a.receipt, api.WithGethMessage(a.err))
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

// An answer is the result of one request for a promise.
type answer struct {
	receipt *promise.Receipt
	err     error
}

// A pendingSend is a call that sends a transaction, once its request has been answered.
type pendingSend struct {
	*endpoint
	tx ethtx.Tx
	// ctx ends when the client has gone, or the send's time is up.
	ctx context.Context
}

// explain turns the leader's answer into one that is true of the transaction, which may have been sent before. It only
// reads, and makes no further request for a promise.
func (s *pendingSend) explain(a answer) answer {
	mayHideSpentNonce := errors.Is(a.err, refusal.ChainLagging) || errors.Is(a.err, refusal.SenderRecovering) ||
		errors.Is(a.err, refusal.UnknownChain) // A closed chain still keeps its promises.
	switch {
	case errors.Is(a.err, refusal.NonceTooLow), mayHideSpentNonce && s.nonceMayBePromised():
		return answer{err: s.explainSpentNonce(a.err)}
	case a.receipt == nil:
		return a
	}
	p := &a.receipt.Promise
	missed, err := s.hasMissed(a)
	switch {
	case err != nil:
		return answer{err: err}
	case missed && a.err == nil:
		return answer{err: refusal.PromiseBroken.Because("promise %d was for block %d", p.Sequence, p.Legs[0].BlockNumber)}
	case missed: // The book would have renewed the promise, had it known.
		return answer{err: s.explainSpentNonce(refusal.SenderRecovering.Because("promise %d has broken", p.Sequence))}
	case a.err != nil:
		return answer{err: refusal.AlreadyKnown.Because("promise %d, of request %s, is for block %d",
			p.Sequence, p.RequestID, p.Legs[0].BlockNumber)}
	}
	return a
}

// nonceMayBePromised is false only if the leader knows of no leg with the transaction's nonce. Such a leg may be the
// transaction itself.
func (s *pendingSend) nonceMayBePromised() bool {
	next, err := s.backend.Nonce(s.ctx, s.chain, s.tx.From)
	if err == nil || errors.Is(err, refusal.SenderRecovering) {
		return s.tx.Nonce < next
	}
	return !errors.Is(err, refusal.UnknownChain)
}

// explainSpentNonce returns the error for a refused transaction whose nonce is spent. A refusal invites signing again,
// which would pay twice if the transaction itself has the nonce: as a bundle's leg, which the leader does not find by
// its hash, or from longer ago than the leader remembers promises.
func (s *pendingSend) explainSpentNonce(refused error) error {
	err := s.checkNotOnChain()
	if errors.Is(refused, refusal.NonceTooLow) && errors.Is(err, refusal.Unavailable) {
		err = s.checkOnceChainAnswers()
	}
	if err != nil && !errors.Is(err, refusal.AlreadyKnown) {
		return refusal.OutcomeUnknown.Because("the nonce may be spent, and the chain does not say by which transaction")
	}
	return cmp.Or(err, refused)
}

// checkOnceChainAnswers repeats checkNotOnChain while that is unavailable. It is for a chain that the leader takes to be
// well, and so is most likely restarting. Such a chain gets promises again a moment before it answers reads.
func (s *pendingSend) checkOnceChainAnswers() error {
	var err error = refusal.Unavailable
	client := ratelimit.Of(s.ctx)
	if !s.resending.take(client, maxResending) {
		return err
	}
	defer s.resending.release(client)
	defer client.BeginLongWait(stallDelay)()
	for backoff := minPollInterval; errors.Is(err, refusal.Unavailable) && s.ctx.Err() == nil; backoff = min(2*backoff, maxPollInterval) {
		fairqueue.Wait(s.ctx, func() { rpcclient.Sleep(s.ctx, backoff) })
		err = s.checkNotOnChain()
	}
	return err
}

// checkNotOnChain returns refusal.AlreadyKnown if the chain holds the transaction, and another error if it does not say.
func (s *pendingSend) checkNotOnChain() error {
	block, err := s.deliveredLegBlock(s.ctx, s.tx.Hash)
	if err != nil {
		return err
	}
	// If the chain names no block, the leg has block 0, which is always shown. The receipt then decides.
	leg := promise.Leg{TxHash: s.tx.Hash, BlockNumber: block}
	missing, err := s.hasMissedOnChain(s.ctx, &leg)
	switch {
	case err == errNotShown && time.Now().UnixMilli() < s.sealMs(leg.BlockNumber):
		return refusal.AlreadyKnown.Because("the transaction is promised for block %d", leg.BlockNumber)
	case err == errNotShown:
		// "Already known" would end the wallet's resends, so it needs proof once the block is due.
		if _, err = s.awaitHeader(s.ctx, leg.BlockNumber); err == nil {
			missing, err = s.hasMissedOnChain(s.ctx, &leg)
		}
	}
	hasLanded := (err == nil && !missing) || (block > 0 && errors.Is(err, refusal.Pruned))
	if err == nil && !hasLanded { // The chain may have forgotten the transaction's block.
		err = s.read(s.ctx, callTimeout, &hasLanded, "keelhaul_isLatestPayment", s.tx.From, s.tx.Hash)
	}
	if hasLanded {
		return refusal.AlreadyKnown.Because("the transaction is in a block")
	}
	return err
}

// chainReceipt returns the members of the chain's receipt for a transaction, or nil if the transaction has not landed.
func (e *endpoint) chainReceipt(ctx context.Context, txHash common.Hash) (map[string]json.RawMessage, error) {
	var members map[string]json.RawMessage
	err := e.read(ctx, callTimeout, &members, "eth_getTransactionReceipt", txHash)
	return members, err
}

// hasMissed reports whether the promise in an answer has missed its block. The chain knows that first, while an oracle
// may be seconds behind. So an oracle is asked only if the chain cannot tell, and only its final verdict counts.
func (s *pendingSend) hasMissed(a answer) (bool, error) {
	p := &a.receipt.Promise
	// A promise that this call has won can be old only after an outage. Sending a new transaction therefore depends on
	// no further node. The gateway's clock is not trusted with a repeat, because it may be slow.
	leg := &p.Legs[0]
	isRepeat, isDue := a.err != nil, time.Now().UnixMilli() >= s.sealMs(leg.BlockNumber)
	if !isRepeat && !isDue {
		return false, nil
	}
	unknown := refusal.OutcomeUnknown.Because("the transaction has a promise, but no node says whether it broke")
	client := ratelimit.Of(s.ctx)
	if !s.resending.take(client, maxResending) {
		return false, unknown
	}
	defer s.resending.release(client)
	brief, cancel := context.WithTimeout(s.ctx, chainTimeout)
	defer cancel()
	missed, err := s.hasMissedOnChain(brief, leg)
	if err == nil {
		return missed, nil
	}
	asking := s.ctx
	if err == errNotShown {
		asking = brief // Most likely the block is still open, which must not take long to say.
	}
	if status := s.verdict(asking, p); status == "broken" || status == "honored" {
		return status == "broken", nil
	}
	if err == errNotShown {
		if !isRepeat || !isDue {
			return false, nil
		}
		// "Already known" would end the wallet's resends, so it needs proof once the block is due.
		if _, err := s.awaitHeader(s.ctx, leg.BlockNumber); err != nil {
			return false, unknown
		}
	}
	missed, err = s.hasMissedOnChain(s.ctx, leg) // The chain may only have been slow.
	if err != nil && (err != errNotShown || isRepeat && isDue) {
		return false, unknown
	}
	return missed, nil
}

// hasMissedOnChain reports whether a leg's transaction is missing from the chain. It fails with errNotShown until the
// chain shows the leg's block, and with refusal.Pruned once the chain has pruned it.
func (e *endpoint) hasMissedOnChain(ctx context.Context, leg *promise.Leg) (bool, error) {
	var sealed hexutil.Uint64
	if err := e.read(ctx, callTimeout, &sealed, "eth_blockNumber"); err != nil {
		return false, err
	}
	if promise.BlockNumber(sealed) < leg.BlockNumber {
		return false, errNotShown
	}
	landed, err := e.chainReceipt(ctx, leg.TxHash)
	if err != nil || landed != nil || leg.BlockNumber == 0 {
		return landed == nil, err
	}
	// A chain has no receipts from a block that it has pruned. This call fails for such a block.
	err = e.read(ctx, callTimeout, nil, "eth_getHeaderByNumber", hexutil.Uint64(leg.BlockNumber))
	return err == nil, err
}

// verdict returns the status in an oracle's verdict on p, or "" if no oracle answers before ctx ends. It is also "" for
// a promise that broke at its deadline, whose block may have been merely late, and may yet be shown with the leg.
func (e *endpoint) verdict(ctx context.Context, p *promise.Promise) string {
	var err error
	fairqueue.Wait(ctx, func() { err = e.oracleCalls.Acquire(ctx, 1) })
	if err != nil {
		return ""
	}
	defer e.oracleCalls.Release(1)
	var verdict struct {
		Status          string
		SettlementBlock hexutil.Uint64
	}
	if e.oracles.Call(ctx, &verdict, "keelhaul_getVerdict", hexutil.Uint64(p.Sequence), p.Hash()) != nil {
		return ""
	}
	if verdict.Status == "broken" && uint64(verdict.SettlementBlock) >= p.Deadline {
		return ""
	}
	return verdict.Status
}
