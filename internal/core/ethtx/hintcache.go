package ethtx

import (
	"encoding/binary"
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

// A KeyedHint is a hint with the key by which a HintCache finds it.
type KeyedHint struct {
	key  uint32
	hint *Hint
}

// KeyHints returns the hints of those of count transactions that have one.
func KeyHints(count int, txAt func(i int) *Tx) []KeyedHint {
	keyed := make([]KeyedHint, 0, count)
	for i := range count {
		if tx := txAt(i); tx.Hint.isGiven() {
			keyed = append(keyed, KeyedHint{keyOf(tx.Raw), tx.Hint})
		}
	}
	return keyed
}

// Keep remembers the hints of transactions.
func (c *HintCache) Keep(txs []*Tx) {
	c.KeepKeyed(KeyHints(len(txs), func(i int) *Tx { return txs[i] }))
}

// KeepKeyed remembers hints.
func (c *HintCache) KeepKeyed(hints []KeyedHint) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, h := range hints {
		*c.add(h.key) = *h.hint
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

// A packed hint has the key of its transaction, the y of its point, and a number. That is 0 if the sender's key follows,
// and otherwise says which of the keys so far it is.
const (
	senderKeyBytes = 64
	packedBytes    = 4 + HintBytes - senderKeyBytes + 2
)

// A HintPacker encodes hints for another node's HintCache. It names each sender's key only once.
type HintPacker struct {
	packed  []byte
	senders map[[senderKeyBytes]byte]int // the number of each key in packed, from 1 on
	count   int                          // of the keys in packed
}

// Add packs hints.
func (p *HintPacker) Add(hints []KeyedHint) {
	if p.senders == nil {
		p.senders = map[[senderKeyBytes]byte]int{}
	}
	for _, h := range hints {
		sender := [senderKeyBytes]byte(h.hint[:])
		number := p.senders[sender]
		p.packed = append(binary.LittleEndian.AppendUint32(p.packed, h.key), h.hint[senderKeyBytes:]...)
		p.packed = binary.LittleEndian.AppendUint16(p.packed, uint16(number))
		if number > 0 {
			continue
		}
		p.packed = append(p.packed, sender[:]...)
		if p.count++; p.count < 1<<16 {
			p.senders[sender] = p.count
		}
	}
}

// Size returns the length of what Take would return.
func (p *HintPacker) Size() int { return len(p.packed) }

// Take returns the hints that have been added since its last call.
func (p *HintPacker) Take() []byte {
	packed := p.packed
	p.packed, p.count = nil, 0
	clear(p.senders)
	return packed
}

// KeepPacked remembers what a HintPacker has encoded, as far as that is well formed.
func (c *HintCache) KeepPacked(packed []byte) {
	senders := make([][]byte, 0, len(packed)/(packedBytes+senderKeyBytes))
	c.mu.Lock()
	defer c.mu.Unlock()
	for len(packed) >= packedBytes {
		key, pointY := binary.LittleEndian.Uint32(packed), packed[4:packedBytes-2]
		number := int(binary.LittleEndian.Uint16(packed[packedBytes-2:]))
		if packed = packed[packedBytes:]; number == 0 && len(packed) >= senderKeyBytes {
			senders, packed = append(senders, packed[:senderKeyBytes]), packed[senderKeyBytes:]
			number = len(senders)
		}
		if number == 0 || number > len(senders) {
			return
		}
		hint := c.add(key)
		copy(hint[copy(hint[:], senders[number-1]):], pointY)
	}
}
