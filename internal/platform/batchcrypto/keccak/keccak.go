// Package keccak computes Ethereum's Keccak-256 of eight messages at a time, in the lanes of AVX-512 or AVX2. On
// other processors, or with the build tag purego, go-ethereum hashes them one by one. The sums are the same either way.
package keccak

import (
	"encoding/binary"
	"sync"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
)

const (
	lanes = 8
	rate  = 136 // bytes in a block
)

// A path is a way to hash.
type path uint8

const (
	byLibrary path = iota
	byAVX2
	byAVX512
)

// using is the fastest path that this processor has. Only tests change it.
var using = paths()[0]

// A state is eight sponges, by word and then by lane.
type state [25][lanes]uint64

// A lane works through one message, and then takes the next, so a long message holds up no other.
type lane struct {
	message int    // its number
	buffer  []byte // the message, padded
	unread  []byte // the end of buffer; empty while the lane is idle
}

type sponges struct {
	state *state // apart, because the heap aligns it to cache lines only if it has no pointers
	lanes [lanes]lane
}

var pool = sync.Pool{New: func() any { return &sponges{state: new(state)} }}

// SumAll sets sums[i] to the hash of what message(i, b) appends to b, which is empty and must not be kept.
// It asks for each message once, in order.
func SumAll(sums []common.Hash, message func(i int, b []byte) []byte) {
	s := pool.Get().(*sponges)
	if using != byLibrary {
		s.sumAll(sums, message)
	} else {
		for l, i := &s.lanes[0], 0; i < len(sums); i++ {
			l.buffer = message(i, l.buffer[:0])
			sums[i] = crypto.Keccak256Hash(l.buffer)
		}
	}
	pool.Put(s) // not deferred: if message panics, lanes are left busy
}

func (s *sponges) sumAll(sums []common.Hash, message func(int, []byte) []byte) {
	for started, finished := 0, 0; finished < len(sums); {
		var blocks [lanes]*[rate]byte // nil for an idle lane
		var continuing uint8          // a bit for each lane that is in the middle of its message
		for i := range s.lanes {
			l := &s.lanes[i]
			if len(l.unread) > 0 {
				continuing |= 1 << i
			} else if started < len(sums) {
				l.message, l.buffer = started, pad(message(started, l.buffer[:0]))
				l.unread = l.buffer
				started++
			} else {
				continue
			}
			blocks[i], l.unread = (*[rate]byte)(l.unread), l.unread[rate:]
		}
		if using == byAVX512 {
			absorbAVX512(s.state, &blocks, continuing)
		} else {
			s.state.absorbAVX2(&blocks, continuing)
		}
		for i := range s.lanes {
			if l := &s.lanes[i]; blocks[i] != nil && len(l.unread) == 0 {
				s.state.squeeze(i, &sums[l.message])
				finished++
			}
		}
	}
}

// absorbAVX2 is absorbAVX512, for four lanes at a time.
func (s *state) absorbAVX2(blocks *[lanes]*[rate]byte, continuing uint8) {
	for lane, block := range blocks {
		if block == nil {
			continue
		}
		if continuing&(1<<lane) == 0 {
			s.reset(lane)
		}
		s.mixIn(lane, block)
	}
	for first := 0; first < lanes; first += 4 {
		if [4]*[rate]byte(blocks[first:]) != [4]*[rate]byte{} {
			permuteAVX2(s, first)
		}
	}
}

func pad(message []byte) []byte {
	var zeros [rate]byte
	padded := append(message, zeros[len(message)%rate:]...)
	padded[len(message)] |= 0x01
	padded[len(padded)-1] |= 0x80
	return padded
}

func (s *state) reset(lane int) {
	for word := range s {
		s[word][lane] = 0
	}
}

func (s *state) mixIn(lane int, block *[rate]byte) {
	for word := range rate / 8 {
		s[word][lane] ^= binary.LittleEndian.Uint64(block[8*word : 8*word+8])
	}
}

func (s *state) squeeze(lane int, sum *common.Hash) {
	for word := range common.HashLength / 8 {
		binary.LittleEndian.PutUint64(sum[8*word:], s[word][lane])
	}
}
