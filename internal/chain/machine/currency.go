package machine

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
)

// A client's reads may go to either node of a chain, and none may be older than the one before. So a node that has a twin
// proves for each read that it is current. It asks the twin how far that has come, which takes one round trip. If the
// twin does not answer, a proven settlement status does as well. Reads that arrive together share a proof.

const (
	// proofInterval is how long a read waits for the twin alone, and then how often settlement is asked.
	proofInterval = 10 * time.Millisecond
	// CurrencyWait is how long a read waits for its proof. It outlasts an election of settlement's leader.
	CurrencyWait = 3 * time.Second
)

// A currencyProof is one that some reads wait for.
type currencyProof struct {
	id      uint64
	askedAt time.Time       // zero until the next Flush, and more reads may join until then
	heads   *protocol.Heads // the twin's answer, or nil
	proven  chan struct{}   // closed on success
}

// JoinProof returns a channel that is closed once the node has all that its twin may have shown by now.
func (c *Chain) JoinProof() <-chan struct{} {
	if n := len(c.proofs); n == 0 || !c.proofs[n-1].askedAt.IsZero() {
		c.proofs = append(c.proofs, &currencyProof{id: rand.Uint64(), proven: make(chan struct{})})
	}
	return c.proofs[len(c.proofs)-1].proven
}

// sendHeads answers the twin, unless an earlier process of this node may have shown more than this one knows.
func (c *Chain) sendHeads(from string, want *protocol.WantHeads) {
	if from == c.twin.name && c.answersReads() {
		c.net.Send(from, &protocol.Heads{ID: want.ID, Sealed: c.state.durable, Shown: c.state.shown, Posted: c.finality.offered})
	}
}

func (c *Chain) onHeads(from string, heads *protocol.Heads) {
	for _, proof := range c.proofs {
		if proof.id == heads.ID && from == c.twin.name {
			proof.heads = heads
			c.finality.offered = max(c.finality.offered, heads.Posted)
		}
	}
}

// AdvanceProofs must follow process.publish, because the reads that it lets go use the published progress.
func (c *Chain) AdvanceProofs(now time.Time) {
	c.outliveTwin(now)
	s, f := c.state, &c.finality
	c.proofs = slices.DeleteFunc(c.proofs, func(proof *currencyProof) bool {
		if proof.askedAt.IsZero() {
			proof.askedAt = now
			c.net.Send(c.twin.name, &protocol.WantHeads{ID: proof.id})
		}
		h, waited := proof.heads, now.Sub(proof.askedAt)
		if (h != nil && s.durable >= h.Sealed && s.shown >= h.Shown) || f.provenAt.After(proof.askedAt) {
			close(proof.proven)
			return true
		}
		if (h != nil || waited >= proofInterval) && now.Sub(f.askedAt) >= proofInterval {
			c.proofWanted.Store(true)
			f.askedAt = time.Time{}
			c.requestSettlementStatus(now)
		}
		return waited > CurrencyWait
	})
}

// outliveTwin ends the need for proofs, once the twin has been removed and the node is known to be current.
func (c *Chain) outliveTwin(now time.Time) {
	switch t := &c.twin; {
	case c.HasTwin():
		t.listedAt = now
	case !t.mayBeAhead.Load():
	case c.finality.provenAt.After(t.listedAt):
		t.mayBeAhead.Store(false)
	default:
		c.proofWanted.Store(true)
	}
}

// mayTrailUnawares reports whether the node has not heard settlement for so long that its twin may have gone on alone.
func (c *Chain) mayTrailUnawares(now time.Time) bool {
	return c.twin.mayBeAhead.Load() && now.Sub(c.finality.heightAt) > CurrencyWait
}
