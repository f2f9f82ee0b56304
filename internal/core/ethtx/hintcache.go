package ethtx

import (
	"sync"

	"github.com/cespare/xxhash/v2"
)

// A HintCache carries hints from the arrival of a frame to the delivery of its legs, so that they need not be in the
// log. It holds nearly all of the last 65,536. It is safe for concurrent use.
type HintCache struct {
	mu   sync.Mutex
	last uint16 // the newest of ring
	ring [1 << 16]struct {
		key  uint32
		hint Hint
	}
	places [1 << 19]uint16 // in ring, by the low bits of a key
}

// keyOf is the same in every process. Whoever makes two transactions collide costs a node the gain of one batch.
func keyOf(raw []byte) uint32 { return uint32(xxhash.Sum64(raw)) }

// Keep remembers the hints of transactions.
func (c *HintCache) Keep(txs []Tx) {
	keys := make([]uint32, len(txs))
	for i := range txs {
		keys[i] = keyOf(txs[i].Raw)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for i, key := range keys {
		if hint := txs[i].Hint; hint.isGiven() {
			*c.add(key) = *hint
		}
	}
}

// add returns the place for a new hint. The caller holds mu.
func (c *HintCache) add(key uint32) *Hint {
	if known := c.find(key); known != nil {
		return known
	}
	c.last++
	c.places[key%uint32(len(c.places))], c.ring[c.last].key = c.last, key
	return &c.ring[c.last].hint
}

func (c *HintCache) find(key uint32) *Hint {
	if slot := &c.ring[c.places[key%uint32(len(c.places))]]; slot.key == key {
		return &slot.hint
	}
	return nil
}

// For returns one hint for each raw transaction, or nil if it knows none.
func (c *HintCache) For(raws [][]byte) (hints []byte) {
	keys := make([]uint32, len(raws))
	for i, raw := range raws {
		keys[i] = keyOf(raw)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for i, key := range keys {
		if known := c.find(key); known != nil {
			hints = PadHints(hints, len(raws))
			*HintAt(hints, i) = *known
		}
	}
	return hints
}
