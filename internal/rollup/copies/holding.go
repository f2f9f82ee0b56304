package copies

import (
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/api"
	"github.com/keelhaul/keelhaul/promise"
)

// lagAllowance is how long a copy may at least lack a final block, and still count as whole. A block becomes final once
// most keepers have it, so the others are often a moment behind.
const lagAllowance = 5 * time.Second

// A holding tracks how much of its chain a copy has. Any goroutine may use it.
type holding struct {
	mu sync.Mutex
	// isProven is set once the copy has been found able to rebuild the chain. It then had the blocks from first to last.
	isProven    bool
	first, last promise.BlockNumber
	// offered is the first block that the chain, or another keeper, was last known to have.
	offered promise.BlockNumber
	// due has been final for lagAllowance. nextDue was the record's final block at notedAt.
	due, nextDue promise.BlockNumber
	notedAt      time.Time
}

func (h *holding) noteOffer(first promise.BlockNumber) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.offered = max(first, 1)
}

// prove notes that the copy has all that was offered, up to a final block. It reports whether that is the first proof.
func (h *holding) prove(last promise.BlockNumber) (isFirst bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	isFirst = !h.isProven
	h.isProven, h.first, h.last = true, h.offered, max(h.last, last)
	return isFirst
}

// reaches reports whether the copy has all that was offered, up to a final block.
func (h *holding) reaches(final promise.BlockNumber) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.isProven && h.first <= h.offered && h.last >= final
}

// noteFinal takes the record's final block. It returns how far the copy goes, and how far it should by now.
func (h *holding) noteFinal(now time.Time, final promise.BlockNumber) (last, due promise.BlockNumber) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.notedAt.IsZero() {
		h.nextDue = final
	}
	if now.Sub(h.notedAt) >= lagAllowance {
		h.due, h.nextDue, h.notedAt = h.nextDue, final, now
	}
	return h.last, h.due
}

// Describe compares the copy with the record. The keeper has caught up if the copy is whole, or if no node has the rest.
func (k *Keeper) Describe() (c api.Copy, hasCaughtUp bool) {
	c.Chain, c.IsFed = k.Chain, k.isFed.Load()
	final, isKnown := k.Final()
	if !isKnown {
		return c, false
	}
	last, due := k.holding.noteFinal(time.Now(), final.Number)
	start := k.Genesis.Chains[k.Genesis.ChainByName(k.Chain)].BroughtNumber
	c.Final, c.Through = uint64(final.Number), uint64(max(last, start))
	c.IsWhole = due <= start || k.holding.reaches(due)
	return c, c.IsWhole || k.hasAskedInVain.Load()
}
