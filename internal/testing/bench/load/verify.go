package load

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/holiman/uint256"
	"github.com/valyala/fastjson"

	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/testing/history"
	"github.com/keelhaul/keelhaul/promise"
)

// readRefusal reads a JSON-RPC error. The reason is refusal.None unless the error has a documented reason with that
// reason's code.
func (g *Generator) readRefusal(failure *fastjson.Value) (d refusalDetails) {
	if failure == nil {
		return d
	}
	name := string(failure.GetStringBytes("data", "reason"))
	for reason := range refusal.Count {
		if reason.String() == name && reason.Code() == failure.GetInt("code") {
			d.reason = reason
		}
	}
	// Only the two nonce reasons have these fields. Without them, d.chain is negative and matches no chain.
	chainID, _ := hexutil.DecodeUint64(string(failure.GetStringBytes("data", "chainId")))
	expected, _ := hexutil.DecodeUint64(string(failure.GetStringBytes("data", "expectedNonce")))
	d.chain = g.run.Genesis.ChainByID(chainID)
	d.expected = uint32(expected)
	return d
}

// readOutcome reads the receipt in an answer. If there is none, it sets the outcome of r and reports false.
func readOutcome(r *history.Request, answer *fastjson.Value, reason refusal.Reason, receipt *promise.Receipt) bool {
	if reason != refusal.None {
		r.Outcome, r.Refusal = history.Refused, reason
	} else if result := answer.Get("result"); result == nil {
		r.Outcome, r.Problem = history.Garbled, fmt.Sprintf("the answer is %.200s", answer)
	} else if err := receipt.FromJSON(result); err != nil {
		r.Outcome, r.Problem = history.Garbled, err.Error()
	} else {
		return true
	}
	return false
}

// recordReceipt sets the outcome of r from its receipt, whose proof has been checked with the result proofErr.
func (g *Generator) recordReceipt(r *history.Request, receipt *promise.Receipt, proofErr error) {
	if err := errors.Join(g.verify(r, receipt), proofErr); err != nil {
		r.Outcome = history.Garbled
		r.Problem = err.Error()
		return
	}
	p := &receipt.Promise
	r.Outcome = history.Promised
	r.Receipt = &history.Receipt{
		Sequence:    p.Sequence,
		Epoch:       promise.Epoch(receipt.Batch.Epoch),
		Deadline:    p.Deadline,
		Penalty:     p.Penalty,
		Beneficiary: p.Beneficiary,
	}
	for i, leg := range p.Legs {
		r.Legs[i].Block = leg.BlockNumber
		r.Legs[i].Position = leg.Position
	}
}

// verify checks that the operator signed the receipt's batch, and that the receipt promises what r requested (G7).
func (g *Generator) verify(r *history.Request, receipt *promise.Receipt) error {
	p := &receipt.Promise
	genesis := g.run.Genesis
	sameLeg := func(asked history.Leg, got promise.Leg) bool {
		return got.TxHash == asked.Hash && got.ChainID == genesis.Chains[asked.Chain].ChainID
	}
	var penalty uint256.Int
	for i := range r.Legs {
		penalty.AddUint64(&penalty, g.paidGas(&r.Legs[i])*gasPrice)
	}
	penalty.Mul(&penalty, &uint256.Int{genesis.PenaltyMultiple})
	if penalty.Gt(genesis.MaxPenalty) {
		penalty = *genesis.MaxPenalty
	}
	beneficiary := g.keys.addresses[r.Sender]
	if r.IsBound {
		beneficiary, penalty = g.termsOf(r)
	}
	switch {
	case p.RequestID != r.ID() || !slices.EqualFunc(r.Legs, p.Legs, sameLeg):
		return fmt.Errorf("promise %d is for another request", p.Sequence)
	case p.Beneficiary != beneficiary:
		return fmt.Errorf("promise %d pays %s, not %s", p.Sequence, p.Beneficiary, beneficiary.Hex())
	case p.Penalty != penalty:
		return fmt.Errorf("promise %d has a penalty of %s, not %s", p.Sequence, p.Penalty.Dec(), penalty.Dec())
	}
	return g.checkSignature(receipt)
}

// signatures caches the signature checks of recent batches, indexed by the first 12 bits of a batch's root. Every
// garbage collection has to scan the cache while requests wait, so the cache holds only a few seconds of batches.
type signatures [1 << 12]atomic.Pointer[signedBatch]

type signedBatch struct {
	batch     promise.Batch
	signature promise.Signature
	check     func() error // runs once, though a batch's receipts arrive on many connections together
}

// checkSignature checks that one of the operator's keys signed the receipt's batch.
func (g *Generator) checkSignature(receipt *promise.Receipt) error {
	batch := receipt.Batch
	signature := receipt.Signature
	slot := &g.signatures[int(batch.Root[0])<<4|int(batch.Root[1])>>4]
	known := slot.Load()
	if known == nil || known.batch != batch || known.signature != signature {
		known = &signedBatch{batch, signature, sync.OnceValue(func() error {
			signer, err := g.domain.Signer(batch, signature)
			if err == nil && !slices.Contains(g.run.Genesis.Signers, signer) && !g.addedSigners.has(g.gateways, signer) {
				err = fmt.Errorf("the batch from sequence %d is signed by %s, who is no signer",
					batch.FirstSequence, signer)
			}
			return err
		})}
		slot.Store(known)
	}
	return known.check()
}
