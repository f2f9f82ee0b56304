package load

import (
	"errors"
	"fmt"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/holiman/uint256"
	"github.com/valyala/fastjson"

	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/batchcrypto/secp256k1"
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

// recordReceipt sets the outcome of r from its receipt, whose proof and signature have been checked with the result proofErr.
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

// verify checks that the receipt promises what r requested (G7).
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
	return nil
}

// maxSignatures is how many batches a checker remembers. The receipts of a batch arrive within milliseconds.
const maxSignatures = 1 << 12

type signedBatch struct {
	batch     promise.Batch
	signature promise.Signature
}

func signedBatchOf(r *promise.Receipt) signedBatch { return signedBatch{r.Batch, r.Signature} }

// checkSignatures makes k.signatures say, for the batch of each of k.receipts, whether one of the operator's keys signed it.
// The keys of all new batches are recovered side by side.
func (k *checker) checkSignatures() {
	if len(k.signatures) > maxSignatures {
		clear(k.signatures)
	}
	var batches []signedBatch
	var recoveries []secp256k1.Recovery
	for i := range k.receipts {
		b := signedBatchOf(&k.receipts[i])
		if _, isKnown := k.signatures[b]; isKnown {
			continue
		}
		k.signatures[b] = nil
		recovery := secp256k1.Recovery{Digest: k.domain.Digest(b.batch), Signature: b.signature}
		recovery.Signature[64] -= 27
		batches, recoveries = append(batches, b), append(recoveries, recovery)
	}
	secp256k1.RecoverAll(recoveries)
	for i, b := range batches {
		k.signatures[b] = k.checkSigner(b.batch, &recoveries[i])
	}
}

func (g *Generator) checkSigner(batch promise.Batch, found *secp256k1.Recovery) error {
	const requireLowS = true
	r, s := new(big.Int).SetBytes(found.Signature[:32]), new(big.Int).SetBytes(found.Signature[32:64])
	if !found.Valid || !crypto.ValidateSignatureValues(found.Signature[64], r, s, requireLowS) {
		return fmt.Errorf("the batch from sequence %d has a malformed signature", batch.FirstSequence)
	}
	signer := common.BytesToAddress(crypto.Keccak256(found.Key[:]))
	if !slices.Contains(g.run.Genesis.Signers, signer) && !g.addedSigners.has(g.gateways, signer) {
		return fmt.Errorf("the batch from sequence %d is signed by %s, who is no signer", batch.FirstSequence, signer)
	}
	return nil
}
