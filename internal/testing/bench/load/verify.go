package load

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"strconv"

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

// A parsedAnswer has a refusal, or else a problem, or else a receipt.
type parsedAnswer struct {
	id      uint64
	refusal refusalDetails
	// message is that of a refusal which has several causes, and which no workload provokes.
	message string
	problem error
	receipt promise.Receipt
}

// readAnswer reports false if text is not the answer to a call.
func (k *checker) readAnswer(text []byte) (a parsedAnswer, isAnswer bool) {
	if a.readUsual(text) {
		return a, true
	}
	parsed, err := k.parser.ParseBytes(text)
	if err != nil || !parsed.Exists("id") || parsed.Get("id").Type() != fastjson.TypeNumber {
		return a, false
	}
	a.id, a.refusal = parsed.GetUint64("id"), k.readRefusal(parsed.Get("error"))
	if a.refusal.reason == refusal.Unavailable || a.refusal.reason == refusal.ChainLagging {
		a.message = string(parsed.GetStringBytes("error", "message"))
	}
	if result := parsed.Get("result"); result != nil {
		a.problem = a.receipt.FromJSON(result)
	} else if a.refusal.reason == refusal.None {
		a.problem = fmt.Errorf("the answer is %.200s", parsed)
	}
	return a, true
}

// readUsual reads an answer that has only a receipt, and the form in which a gateway writes that.
func (a *parsedAnswer) readUsual(text []byte) bool {
	text, hasStart := bytes.CutPrefix(text, []byte(`{"jsonrpc":"2.0","id":`))
	text, hasEnd := bytes.CutSuffix(text, []byte("}"))
	id, text, _ := bytes.Cut(text, []byte(","))
	result, hasResult := bytes.CutPrefix(text, []byte(`"result":`))
	var err error
	a.id, err = strconv.ParseUint(string(id), 10, 64)
	return hasStart && hasEnd && hasResult && err == nil && a.receipt.UnmarshalJSON(result) == nil
}

// recordReceipt sets the outcome of r from its receipt, whose proof and signature have been checked with the result proofErr.
func (g *Generator) recordReceipt(r *request, receipt *promise.Receipt, proofErr error) {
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
func (g *Generator) verify(r *request, receipt *promise.Receipt) error {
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
		beneficiary, penalty = g.termsOf(r.Request)
	}
	switch {
	case p.RequestID != r.id || !slices.EqualFunc(r.Legs, p.Legs, sameLeg):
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

// checkByLibrary checks the first receipt of each batch again, with go-ethereum's hash and signature recovery. The quicker checks
// share their assembly with the nodes, so a mistake in that would pass them.
func (k *checker) checkByLibrary(r *promise.Receipt) error {
	if r.Promise.Sequence != r.Batch.FirstSequence {
		return nil
	}
	signer, err := k.domain.Signer(r.Batch, r.Signature)
	if err != nil {
		return err
	}
	return cmp.Or(r.VerifyProof(), k.checkIsSigner(r.Batch, signer))
}

func (g *Generator) checkSigner(batch promise.Batch, found *secp256k1.Recovery) error {
	const requireLowS = true
	r, s := new(big.Int).SetBytes(found.Signature[:32]), new(big.Int).SetBytes(found.Signature[32:64])
	if !found.Valid || !crypto.ValidateSignatureValues(found.Signature[64], r, s, requireLowS) {
		return fmt.Errorf("the batch from sequence %d has a malformed signature", batch.FirstSequence)
	}
	return g.checkIsSigner(batch, common.BytesToAddress(crypto.Keccak256(found.Key[:])))
}

func (g *Generator) checkIsSigner(batch promise.Batch, signer common.Address) error {
	if !slices.Contains(g.run.Genesis.Signers, signer) && !g.addedSigners.has(g.gateways, signer) {
		return fmt.Errorf("the batch from sequence %d is signed by %s, who is no signer", batch.FirstSequence, signer)
	}
	return nil
}
