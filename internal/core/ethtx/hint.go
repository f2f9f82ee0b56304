package ethtx

import (
	"sync"

	"github.com/cespare/xxhash/v2"
)

// HintBytes is the size of a Hint.
const HintBytes = 96

// A Hint is what recovering a sender has found out: its key, and the y of the signature's point. With the hints of many
// transactions, another node can confirm their senders for a third of the cost of recovering them. A hint needs no
// trust, since a wrong one only makes that node recover the senders after all. The zero Hint says nothing.
type Hint [HintBytes]byte

// HintAt returns hint i of a message's hints, or nil if there are fewer.
func HintAt(hints []byte, i int) *Hint {
	if len(hints) < (i+1)*HintBytes {
		return nil
	}
	return (*Hint)(hints[i*HintBytes:])
}

// PadHints returns exactly count hints, of which those that are missing are zero.
func PadHints(hints []byte, count int) []byte {
	return append(hints, make([]byte, max(0, count*HintBytes-len(hints)))...)[:count*HintBytes]
}

func (h *Hint) isGiven() bool { return h != nil && [32]byte(h[64:]) != [32]byte{} }

// A HintCache carries hints from the check of a frame to the delivery of its legs, so that they need not be in the log.
// It holds most of those of the last tenth of a second at full load. It is safe for concurrent use.
type HintCache struct {
	mu    sync.Mutex
	slots [1 << 15]struct {
		key  uint64
		hint Hint
	}
}

// keyOf is the same in every process, so that a simulation replays exactly. Whoever makes two transactions collide costs
// a chain the gain of one batch.
func keyOf(raw []byte) uint64 { return xxhash.Sum64(raw) }

// Keep remembers the hints of transactions.
func (c *HintCache) Keep(txs []*Tx) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, tx := range txs {
		if tx.Hint.isGiven() {
			key := keyOf(tx.Raw)
			slot := &c.slots[key%uint64(len(c.slots))]
			slot.key, slot.hint = key, *tx.Hint
		}
	}
}

// For returns one hint for each raw transaction, or nil if it knows none.
func (c *HintCache) For(raws [][]byte) (hints []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for i, raw := range raws {
		key := keyOf(raw)
		if slot := &c.slots[key%uint64(len(c.slots))]; slot.key == key {
			hints = PadHints(hints, len(raws))
			*HintAt(hints, i) = slot.hint
		}
	}
	return hints
}
