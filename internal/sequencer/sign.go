package sequencer

import (
	"cmp"
	"crypto/ecdsa"
	"slices"
	"sync"
	"time"
	"unsafe"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/admission"
	"github.com/keelhaul/keelhaul/internal/protocol"
	"github.com/keelhaul/keelhaul/internal/refusal"
	"github.com/keelhaul/keelhaul/promise"
)

// A Reply follows one frame from its gateway through the log, and comes out with the book's decisions.
type Reply struct {
	Gateway   string
	Submit    *protocol.Submit
	Decisions []admission.Decision

	Received, Proposed, Committed time.Time
}

// A Signer turns decisions into receipts. It does all the hashing that a promise needs, off the loop.
type Signer struct {
	Domain promise.Domain
	Key    *ecdsa.PrivateKey

	// The newest signed batches are kept, so that a request which comes again soon costs only its proof.
	mu           sync.Mutex
	newer, older map[*admission.Batch]*signedTree
	newerBytes   int
}

// generationBytes is about three seconds of the design load.
const generationBytes = 8 << 20

type signedTree struct {
	protocol.SignedBatch // without its flat tree
	tree                 promise.Tree
}

// Repeats are the requests of one frame whose promises lie in batches that must be signed again.
type Repeats struct {
	Gateway   string
	submit    *protocol.Submit
	decisions []admission.Decision
}

// Answer signs the batch of a frame, and nothing else. If it has had to defer some outcomes, it also returns Repeats,
// which must get a late answer after this one.
func (s *Signer) Answer(reply *Reply) (*protocol.Answer, *Repeats, error) {
	answer := newAnswer(reply.Submit, len(reply.Decisions))
	var deferred []admission.Decision
	var own *signedTree
	for _, d := range reply.Decisions {
		switch {
		case d.Batch == nil:
			answer.Outcomes = append(answer.Outcomes, protocol.Outcome{Refusal: d.Refusal, Chain: d.Chain, Number: d.Number})
		case !d.Repeat:
			if own == nil {
				var err error
				if own, err = s.sign(d.Batch); err != nil {
					return nil, nil, err
				}
				answer.addBatch(own).Tree = flatten(own.tree)
			}
			answer.addPromise(d, own)
		default:
			if earlier := s.cached(d.Batch); earlier != nil {
				answer.addPromise(d, earlier)
			} else {
				answer.Outcomes = append(answer.Outcomes, protocol.Outcome{Deferred: true})
				deferred = append(deferred, d)
			}
		}
	}
	if deferred == nil {
		return answer.Answer, nil, nil
	}
	return answer.Answer, &Repeats{reply.Gateway, reply.Submit, deferred}, nil
}

// AnswerLate signs the batches of repeated requests again.
func (s *Signer) AnswerLate(repeats *Repeats) (*protocol.Answer, error) {
	answer := newAnswer(repeats.submit, len(repeats.decisions))
	answer.Late = true
	for _, d := range repeats.decisions {
		earlier := s.cached(d.Batch)
		if earlier == nil {
			var err error
			if earlier, err = s.sign(d.Batch); err != nil {
				return nil, err
			}
		}
		answer.addPromise(d, earlier)
	}
	return answer.Answer, nil
}

// batches returns about how many batches AnswerLate would sign.
func (r *Repeats) batches() (count int64) {
	for i, d := range r.decisions {
		if i == 0 || d.Batch != r.decisions[i-1].Batch {
			count++
		}
	}
	return count
}

// decline returns the late answer that tells the clients to ask again.
func (r *Repeats) decline() *protocol.Answer {
	answer := newAnswer(r.submit, 0)
	answer.Late = true
	answer.Outcomes = slices.Repeat([]protocol.Outcome{{Refusal: refusal.OutcomeUnknown}}, len(r.decisions))
	return answer.Answer
}

// An answerBuilder lists each batch of an Answer once.
type answerBuilder struct {
	*protocol.Answer
	batches []*signedTree // as in Answer.Batches
}

func newAnswer(m *protocol.Submit, outcomes int) *answerBuilder {
	return &answerBuilder{Answer: &protocol.Answer{
		Boot: m.Boot, Session: m.Session, Frame: m.Frame, Outcomes: make([]protocol.Outcome, 0, outcomes),
	}}
}

func (a *answerBuilder) addBatch(signed *signedTree) *protocol.SignedBatch {
	a.batches = append(a.batches, signed)
	a.Batches = append(a.Batches, signed.SignedBatch)
	return &a.Batches[len(a.Batches)-1]
}

func (a *answerBuilder) addPromise(d admission.Decision, signed *signedTree) {
	index := slices.Index(a.batches, signed)
	if index < 0 {
		index = len(a.batches)
		a.addBatch(signed)
	}
	leaf := int(d.Number - d.Batch.First)
	outcome := protocol.Outcome{Number: d.Number, Batch: uint16(index), Statement: d.Batch.Statement(leaf)}
	if len(a.Batches[index].Tree) == 0 {
		outcome.Proof = signed.tree.Proof(leaf, d.Batch.Count())
	}
	a.Outcomes = append(a.Outcomes, outcome)
}

func flatten(tree promise.Tree) []byte {
	flat := make([]byte, 0, len(tree)*common.HashLength)
	for i := range tree {
		flat = append(flat, tree[i][:]...)
	}
	return flat
}

func (s *Signer) cached(batch *admission.Batch) *signedTree {
	s.mu.Lock()
	defer s.mu.Unlock()
	return cmp.Or(s.newer[batch], s.older[batch])
}

// sign hashes and signs a batch, and keeps the result for a while.
func (s *Signer) sign(batch *admission.Batch) (*signedTree, error) {
	promises := make([]promise.Promise, batch.Count())
	for i := range promises {
		batch.Promise(i, &promises[i])
	}
	signed := &signedTree{tree: promise.NewTree(promise.HashAll(promises))}
	signed.Batch = promise.Batch{Epoch: batch.Epoch, FirstSequence: batch.First, Count: uint32(len(promises)), Root: signed.tree.Root()}
	signature, err := s.Domain.Sign(signed.Batch, s.Key)
	if err != nil {
		return nil, err
	}
	signed.Signature = signature

	s.mu.Lock()
	defer s.mu.Unlock()
	s.newerBytes += len(signed.tree)*common.HashLength + int(unsafe.Sizeof(*signed))
	if s.newer == nil || s.newerBytes > generationBytes {
		s.newer, s.older, s.newerBytes = map[*admission.Batch]*signedTree{}, s.newer, 0
	}
	s.newer[batch] = signed
	return signed, nil
}
