package answer

import (
	"cmp"
	"crypto/ecdsa"
	"slices"
	"sync"
	"time"
	"unsafe"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/sequencer/admission"
	"github.com/keelhaul/keelhaul/internal/sequencer/signatures"
	"github.com/keelhaul/keelhaul/promise"
)

// A Signer turns decisions into receipts. A Signer does all the hashing that a promise needs, off the event loop.
type Signer struct {
	Domain promise.Domain
	Key    *ecdsa.PrivateKey

	Kept    *signatures.Log // gets the signature of each new batch, unless it is nil
	buffers sync.Pool       // of *[]promise.Promise, into which sign reads a batch

	// The newest signed batches are kept, so that a request which is repeated soon costs only its Merkle proof.
	// The cache has two generations: when newer exceeds generationBytes, newer replaces older. mu guards both.
	mu           sync.Mutex
	newer, older map[*admission.Batch]*signedTree
	newerBytes   int

	// mu guards these fields too.
	oldBatches *batchCache
	reportedAt time.Time // when an unreadable batch was last logged
}

// generationBytes bounds one generation of a Signer's cache. It is about three seconds of full load.
const generationBytes = 8 << 20

// A signedTree is a signed batch with its Merkle tree and its promises.
type signedTree struct {
	protocol.SignedBatch // without its flat tree
	tree                 promise.Tree
	source               *admission.Batch
}

// Statements returns the promises of the batch, as the promise log has them.
func (t *signedTree) Statements() []byte { return t.source.Statements() }

// Answer builds the answer to a frame, with an outcome for each request: a new promise, an earlier promise or a
// refusal. Answer signs at most one batch, the frame's own. If a repeated request needs an old batch to be signed
// again, its outcome is deferred: it is left to a second answer, the late answer. Answer then also returns those
// requests as Repeats, whose late answer must be sent after this answer.
func (s *Signer) Answer(draft *Draft) (*protocol.Answer, *Repeats, error) {
	decisions := draft.Decisions
	answer := newAnswer(draft.Submit, len(decisions.List))
	answer.Unheld, answer.IsRevised = draft.Unheld, draft.IsRevised
	answer.End = draft.End
	for _, origin := range decisions.Waited {
		answer.Tickets = append(answer.Tickets, origin.Number)
	}
	var deferred []repeat
	var own *signedTree
	for _, d := range decisions.List {
		if d.Batch != nil {
			if own == nil {
				var err error
				if own, err = s.signAndKeep(d.Batch); err != nil {
					return nil, nil, err
				}
				s.Kept.Add(own.Batch, own.Signature)
				answer.addBatch(own).Tree = protocol.FlattenTree(own.tree)
			}
			answer.addPromise(d.Sequence(), own)
			continue
		}
		r := repeat{decision: d}
		isRepeat := false
		if d.Earlier != nil {
			r.sequence, isRepeat = decisions.FindEarlier(d.Earlier, d.AnySalt)
		}
		if !isRepeat {
			answer.addDecision(d)
		} else if earlier := s.cached(decisions.Archive.Recent(r.sequence)); earlier != nil {
			answer.addRepeat(r, earlier)
		} else {
			answer.Outcomes = append(answer.Outcomes, protocol.Outcome{Deferred: true})
			deferred = append(deferred, r)
		}
	}
	if deferred == nil {
		return answer.Answer, nil, nil
	}
	return answer.Answer, newRepeats(draft, deferred), nil
}

// An answerBuilder lists each batch of an Answer once.
type answerBuilder struct {
	*protocol.Answer
	batches []*signedTree // as in Answer.Batches
}

func newAnswer(m *protocol.Submit, outcomes int) *answerBuilder {
	return &answerBuilder{Answer: &protocol.Answer{
		Incarnation: m.Incarnation, Session: m.Session, Frame: m.Frame, Outcomes: make([]protocol.Outcome, 0, outcomes),
		MayBeUndelivered: true,
	}}
}

func (a *answerBuilder) addBatch(signed *signedTree) *protocol.SignedBatch {
	a.batches = append(a.batches, signed)
	a.Batches = append(a.Batches, signed.SignedBatch)
	return &a.Batches[len(a.Batches)-1]
}

// addDecision adds a refusal, a ticket, or the answer to a query.
func (a *answerBuilder) addDecision(d admission.Decision) {
	a.Outcomes = append(a.Outcomes, protocol.Outcome{
		Refusal: d.Refusal, Chain: d.Chain, Leg: d.Leg, Number: d.Number, WaitMs: d.WaitMs, Amount: d.Amount, Quote: d.Quote,
		Nonces: d.Nonces, IsSpent: d.IsSpent, NeverPromised: d.NeverPromised, MayHaveBroken: d.MayHaveBroken, OverriddenAtMs: d.OverriddenAtMs,
		FinalNonce: d.FinalNonce,
	})
}

// addRepeat adds the earlier promise if that is really the request's, and otherwise the book's refusal. The check is
// needed because the archive's index holds only a part of each request ID.
func (a *answerBuilder) addRepeat(r repeat, signed *signedTree) {
	if r.decision.Matches(signed.source, int(r.sequence-signed.source.First)) {
		a.addPromise(r.sequence, signed)
		a.Outcomes[len(a.Outcomes)-1].IsRepeat = !r.decision.IsCopy
	} else {
		a.addDecision(r.decision)
	}
}

// addPromise adds the outcome for a promise. The outcome has a proof unless the answer carries the batch's whole tree.
func (a *answerBuilder) addPromise(sequence promise.Sequence, signed *signedTree) {
	index := slices.Index(a.batches, signed)
	if index < 0 {
		index = len(a.batches)
		a.addBatch(signed)
	}
	leaf := int(sequence - signed.source.First)
	outcome := protocol.Outcome{
		Number:    uint64(sequence),
		Batch:     uint16(index),
		Statement: signed.source.Statement(leaf),
	}
	if len(a.Batches[index].Tree) == 0 {
		outcome.Proof = signed.tree.Proof(leaf, signed.source.Count())
	}
	a.Outcomes = append(a.Outcomes, outcome)
}

// cached returns the signed form of a batch if the cache has it, and otherwise nil.
func (s *Signer) cached(batch *admission.Batch) *signedTree {
	s.mu.Lock()
	defer s.mu.Unlock()
	return cmp.Or(s.newer[batch], s.older[batch])
}

// sign hashes and signs a batch.
func (s *Signer) sign(batch *admission.Batch) (*signedTree, error) {
	buffer, _ := s.buffers.Get().(*[]promise.Promise)
	if buffer == nil || cap(*buffer) < batch.Count() {
		buffer = new(make([]promise.Promise, max(batch.Count(), protocol.MaxFrameRequests)))
	}
	defer s.buffers.Put(buffer)
	promises := (*buffer)[:batch.Count()]
	for i := range promises {
		batch.Promise(i, &promises[i])
	}
	signed := &signedTree{source: batch, tree: promise.NewTree(promise.HashAll(promises))}
	signed.Batch = promise.Batch{
		Epoch:         batch.Epoch,
		FirstSequence: batch.First,
		Count:         uint32(len(promises)),
		Root:          signed.tree.Root(),
	}
	signature, err := s.Domain.Sign(signed.Batch, s.Key)
	if err != nil {
		return nil, err
	}
	signed.Signature = signature
	return signed, nil
}

// signAndKeep signs a batch that the archive holds in memory, and keeps the result for a while.
func (s *Signer) signAndKeep(batch *admission.Batch) (*signedTree, error) {
	signed, err := s.sign(batch)
	if err != nil {
		return nil, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.newerBytes += len(signed.tree)*common.HashLength + int(unsafe.Sizeof(*signed))
	if s.newer == nil || s.newerBytes > generationBytes {
		s.older = s.newer
		s.newer = map[*admission.Batch]*signedTree{}
		s.newerBytes = 0
	}
	s.newer[batch] = signed
	return signed, nil
}
