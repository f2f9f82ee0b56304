package sequencer

import (
	"crypto/ecdsa"
	"slices"
	"sync"
	"time"
	"unsafe"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/admission"
	"github.com/keelhaul/keelhaul/internal/protocol"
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

	// A request that comes again needs its whole batch hashed and signed, so the newest are kept. Without that,
	// load makes batches larger, and larger batches make each repeat dearer, until signing cannot keep up.
	mu           sync.Mutex
	newer, older map[*admission.Batch]protocol.SignedBatch
	newerBytes   int
}

// generationBytes is about three seconds of the design load.
const generationBytes = 8 << 20

// Answer signs each batch that the reply refers to: the frame's own, and older ones for requests sent again.
func (s *Signer) Answer(reply *Reply) (*protocol.Answer, error) {
	m := reply.Submit
	answer := &protocol.Answer{Boot: m.Boot, Session: m.Session, Frame: m.Frame, Outcomes: make([]protocol.Outcome, len(reply.Decisions))}
	var batches []*admission.Batch
	for i, d := range reply.Decisions {
		outcome := &answer.Outcomes[i]
		*outcome = protocol.Outcome{Refusal: d.Refusal, Chain: d.Chain, Number: d.Number}
		if d.Batch == nil {
			continue
		}
		index := slices.Index(batches, d.Batch)
		if index < 0 {
			signed, err := s.signOnce(d.Batch)
			if err != nil {
				return nil, err
			}
			index, batches, answer.Batches = len(batches), append(batches, d.Batch), append(answer.Batches, signed)
		}
		outcome.Batch, outcome.Statement = uint16(index), d.Batch.Statement(int(d.Number-d.Batch.First))
	}
	return answer, nil
}

func (s *Signer) signOnce(batch *admission.Batch) (signed protocol.SignedBatch, err error) {
	s.mu.Lock()
	signed, known := s.newer[batch]
	if !known {
		signed, known = s.older[batch]
	}
	s.mu.Unlock()
	if known {
		return signed, nil
	}
	if signed, err = s.sign(batch); err != nil {
		return signed, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.newerBytes += len(signed.Tree) + int(unsafe.Sizeof(signed)); s.newer == nil || s.newerBytes > generationBytes {
		s.newer, s.older, s.newerBytes = map[*admission.Batch]protocol.SignedBatch{}, s.newer, 0
	}
	s.newer[batch] = signed
	return signed, nil
}

func (s *Signer) sign(batch *admission.Batch) (signed protocol.SignedBatch, err error) {
	promises := make([]promise.Promise, batch.Count())
	for i := range promises {
		batch.Promise(i, &promises[i])
	}
	tree := promise.NewTree(promise.HashAll(promises))
	signed.Tree = make([]byte, 0, len(tree)*common.HashLength)
	for i := range tree {
		signed.Tree = append(signed.Tree, tree[i][:]...)
	}
	signed.Batch = promise.Batch{Epoch: batch.Epoch, FirstSequence: batch.First, Count: uint32(len(promises)), Root: tree.Root()}
	signed.Signature, err = s.Domain.Sign(signed.Batch, s.Key)
	return signed, err
}
