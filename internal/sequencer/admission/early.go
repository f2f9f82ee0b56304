package admission

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/promise"
)

// earlyFilterBytes is the size of earlyPromises.Broken. It errs for one request in 6,000 once it holds 10,000.
const earlyFilterBytes = 64 << 10

// earlyPromises follows the promises that were made before protocol.Request.NearItsEndMs. If such a promise breaks, the
// record may prune it before its request expires. The book is then the only one to know that "expired" would be false.
// No promise depends on it.
type earlyPromises struct {
	// Open has the sequence numbers of those that may be open, in ascending order.
	Open []sequenceWord
	// Broken is a Bloom filter of the request IDs of all that have broken. It is empty while none has.
	Broken []byte
}

// A sequenceWord has a bit for each of the 64 sequence numbers from 64*Index.
type sequenceWord struct{ Index, Bits uint64 }

// add notes the newest promise, and forgets those before firstOpen.
func (e *earlyPromises) add(sequence, firstOpen promise.Sequence) {
	i, _ := e.wordOf(firstOpen)
	e.Open = e.Open[i:]
	if _, exists := e.wordOf(sequence); !exists {
		e.Open = append(e.Open, sequenceWord{Index: uint64(sequence / 64)})
	}
	e.Open[len(e.Open)-1].Bits |= 1 << (sequence % 64)
}

func (e *earlyPromises) wordOf(sequence promise.Sequence) (int, bool) {
	return slices.BinarySearchFunc(e.Open, uint64(sequence/64), func(w sequenceWord, index uint64) int { return cmp.Compare(w.Index, index) })
}

// noteBroken takes any promise that has broken.
func (e *earlyPromises) noteBroken(p *promise.Promise) {
	if i, exists := e.wordOf(p.Sequence); !exists || e.Open[i].Bits>>(p.Sequence%64)&1 == 0 {
		return
	}
	if len(e.Broken) == 0 {
		e.Broken = make([]byte, earlyFilterBytes)
	}
	for _, bit := range e.bitsOf(&p.RequestID) {
		e.Broken[bit/8] |= 1 << (bit % 8)
	}
}

func (e *earlyPromises) mayHaveBroken(id *common.Hash) bool {
	if len(e.Broken) == 0 {
		return false
	}
	bits := e.bitsOf(id)
	return !slices.ContainsFunc(bits[:], func(bit uint32) bool { return e.Broken[bit/8]>>(bit%8)&1 == 0 })
}

func (e *earlyPromises) bitsOf(id *common.Hash) (bits [3]uint32) {
	for i := range bits {
		bits[i] = binary.BigEndian.Uint32(id[4*i:]) % uint32(8*len(e.Broken))
	}
	return bits
}

// capture returns a copy for a checkpoint, or nil if there has been no early promise.
func (e *earlyPromises) capture() *earlyPromises {
	if len(e.Open) == 0 {
		return nil
	}
	return &earlyPromises{slices.Clone(e.Open), slices.Clone(e.Broken)}
}

// withDoubts completes a decision which suggests that a request has never had a promise.
func (b *Book) withDoubts(r *protocol.Request, d Decision) Decision {
	d.MayHaveBroken = b.early.mayHaveBroken(&r.ID)
	if b.mayHaveLost(r) {
		d.OverriddenAtMs = b.OverriddenAtMs
	}
	return d
}

// noneBrokeSince reports whether the book knows that none of its promises from that time on has broken.
func (b *Book) noneBrokeSince(timeMs uint64) bool {
	return b.UnbrokenSinceMs > 0 && max(timeMs, 1) >= b.UnbrokenSinceMs
}
