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

// readDenial reads a JSON-RPC error. The reason is refusal.None unless it is a documented one, with its own code.
func (g *Generator) readDenial(failure *fastjson.Value) (d denial) {
	if failure == nil {
		return d
	}
	name := string(failure.GetStringBytes("data", "reason"))
	for reason := range refusal.Count {
		if reason.String() == name && reason.Code() == failure.GetInt("code") {
			d.reason = reason
		}
	}
	// Only the nonce reasons have these. Without them, the denial names no chain.
	chainID, _ := hexutil.DecodeUint64(string(failure.GetStringBytes("data", "chainId")))
	expected, _ := hexutil.DecodeUint64(string(failure.GetStringBytes("data", "expectedNonce")))
	d.chain, d.expected = g.run.Genesis.ChainByID(chainID), uint32(expected)
	return d
}

// settle gives r the outcome of its answer.
func (g *Generator) settle(r *history.Request, answer *fastjson.Value, reason refusal.Reason) {
	if reason != refusal.None {
		r.Outcome, r.Refusal = history.Refused, reason
		return
	}
	var receipt promise.Receipt
	var err error
	if result := answer.Get("result"); result == nil {
		err = fmt.Errorf("the answer is %.200s", answer)
	} else if err = receipt.FromJSON(result); err == nil {
		err = g.verify(r, &receipt)
	}
	if err != nil {
		r.Outcome, r.Problem = history.Garbled, err.Error()
		return
	}
	p := &receipt.Promise
	r.Outcome = history.Promised
	r.Receipt = &history.Receipt{Sequence: p.Sequence, Epoch: promise.Epoch(receipt.Batch.Epoch), Deadline: p.Deadline, Penalty: p.Penalty, Beneficiary: p.Beneficiary}
	for i, leg := range p.Legs {
		r.Legs[i].Block, r.Legs[i].Position = leg.BlockNumber, leg.Position
	}
}

// verify checks that the receipt binds the operator, and to what r asked for.
func (g *Generator) verify(r *history.Request, receipt *promise.Receipt) error {
	p, genesis := &receipt.Promise, g.run.Genesis
	sameLeg := func(asked history.Leg, got promise.Leg) bool {
		return got.TxHash == asked.Hash && got.ChainID == genesis.Chains[asked.Chain].ChainID
	}
	var penalty uint256.Int
	for i := range r.Legs {
		penalty.AddUint64(&penalty, uint64(r.Legs[i].Gas)*gasPrice)
	}
	if penalty.Mul(&penalty, &uint256.Int{genesis.PenaltyMultiple}).Gt(genesis.MaxPenalty) {
		penalty = *genesis.MaxPenalty
	}
	switch {
	case p.RequestID != r.ID() || !slices.EqualFunc(r.Legs, p.Legs, sameLeg):
		return fmt.Errorf("promise %d is for another request", p.Sequence)
	case p.Beneficiary != g.keys.addresses[r.Sender]:
		return fmt.Errorf("promise %d pays %s, who is not the sender", p.Sequence, p.Beneficiary)
	case p.Penalty != penalty:
		return fmt.Errorf("promise %d has a penalty of %s, not %s", p.Sequence, p.Penalty.Dec(), penalty.Dec())
	}
	return errors.Join(receipt.VerifyProof(), g.checkSignature(receipt))
}

// signatures remembers recent batches, each in the slot that its root picks. Every garbage collection has to walk
// them while requests wait, so it holds only a few seconds' worth.
type signatures [1 << 12]atomic.Pointer[signedBatch]

type signedBatch struct {
	batch     promise.Batch
	signature promise.Signature
	check     func() error // runs once, though a batch's receipts arrive on many connections together
}

func (g *Generator) checkSignature(receipt *promise.Receipt) error {
	batch, signature := receipt.Batch, receipt.Signature
	slot := &g.signatures[int(batch.Root[0])<<4|int(batch.Root[1])>>4]
	known := slot.Load()
	if known == nil || known.batch != batch || known.signature != signature {
		known = &signedBatch{batch, signature, sync.OnceValue(func() error {
			signer, err := g.domain.Signer(batch, signature)
			if err == nil && !slices.Contains(g.run.Genesis.Signers, signer) {
				err = fmt.Errorf("the batch from sequence %d is signed by %s, who is no signer", batch.FirstSequence, signer)
			}
			return err
		})}
		slot.Store(known)
	}
	return known.check()
}
