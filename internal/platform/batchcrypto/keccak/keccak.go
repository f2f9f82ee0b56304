// Package keccak computes Ethereum's Keccak-256 of eight messages at a time with AVX-512, or four with AVX2. On
// other processors, or with the build tag purego, go-ethereum hashes the messages one by one. Every backend gives the
// same hashes.
//
// keccak.go pads the messages and assigns them to lanes. The permute files have the Keccak permutation for each
// backend.
package keccak

import (
	"encoding/binary"
	"sync"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
)

const (
	// lanes is how many messages are hashed at once.
	lanes = 8
	// rate is the size of a block of Keccak-256, in bytes.
	rate = 136
)

// A backend is an implementation of the hash.
type backend uint8

const (
	backendLibrary backend = iota
	backendAVX2
	backendAVX512
)

// activeBackend is the fastest backend that this processor supports. Only tests change it.
var activeBackend = availableBackends()[0]

// A state holds the states of eight Keccak sponges, indexed by word and then by lane.
type state [25][lanes]uint64

// A lane hashes one message and then takes the next, so a long message does not delay the other lanes.
type lane struct {
	// message is the index of the lane's message.
	message int
	// buffer is the padded message.
	buffer []byte
	// unread is the part of buffer that has yet to be absorbed. It is empty while the lane is idle.
	unread []byte
}

// sponges is the memory of one call of SumAll.
type sponges struct {
	// state is allocated separately, because the heap aligns an object to cache lines only if it has no pointers.
	state *state
	lanes [lanes]lane
}

var pool = sync.Pool{New: func() any { return &sponges{state: new(state)} }}

// SumAll sets sums[i] to the hash of message i. It gets that message by calling message(i, b), which must append it to
// the empty buffer b, return the result, and not keep b. SumAll asks for each message once, in order.
func SumAll(sums []common.Hash, message func(i int, b []byte) []byte) {
	s := pool.Get().(*sponges)
	if activeBackend != backendLibrary {
		s.sumAll(sums, message)
	} else {
		l := &s.lanes[0]
		for i := range sums {
			l.buffer = message(i, l.buffer[:0])
			sums[i] = crypto.Keccak256Hash(l.buffer)
		}
	}
	pool.Put(s) // Put is not deferred, because a panic in message would leave lanes busy for the next user.
}

// sumAll is SumAll for the SIMD backends. Each step absorbs one block in every lane that has a message.
func (s *sponges) sumAll(sums []common.Hash, message func(int, []byte) []byte) {
	inUse := s.lanes[:]
	if activeBackend == backendAVX2 {
		inUse = inUse[:lanes/2] // Two halves would each cost a whole permutation, however few of their lanes were busy.
	}
	for started, finished := 0, 0; finished < len(sums); {
		var blocks [lanes]*[rate]byte // nil for an idle lane
		var continuing uint8          // a bit for each lane that is in the middle of its message
		for i := range inUse {
			l := &s.lanes[i]
			if len(l.unread) > 0 {
				continuing |= 1 << i
			} else if started < len(sums) {
				l.message = started
				l.buffer = pad(message(started, l.buffer[:0]))
				l.unread = l.buffer
				started++
			} else {
				continue
			}
			blocks[i] = (*[rate]byte)(l.unread)
			l.unread = l.unread[rate:]
		}
		if activeBackend == backendAVX512 {
			absorbAVX512(s.state, &blocks, continuing)
		} else {
			s.state.absorbAVX2(blocks, continuing)
		}
		for i := range inUse {
			if l := &s.lanes[i]; blocks[i] != nil && len(l.unread) == 0 {
				s.state.squeeze(i, &sums[l.message])
				finished++
			}
		}
	}
}

// absorbAVX2 does what absorbAVX512 does, in the first four lanes. Idle lanes absorb zeros.
func (s *state) absorbAVX2(blocks [lanes]*[rate]byte, continuing uint8) {
	var kept [lanes / 2]uint64
	for lane := range kept {
		kept[lane] = -uint64(continuing >> lane & 1)
		if blocks[lane] == nil {
			blocks[lane] = &zeros
		}
	}
	mixInAVX2(s, &blocks, &kept)
	permuteAVX2(s)
}

var zeros [rate]byte

// pad appends the original Keccak padding, which Ethereum uses and which differs from that of SHA-3.
func pad(message []byte) []byte {
	padded := append(message, zeros[len(message)%rate:]...)
	padded[len(message)] |= 0x01
	padded[len(padded)-1] |= 0x80
	return padded
}

// squeeze reads the hash from one lane's sponge.
func (s *state) squeeze(lane int, sum *common.Hash) {
	for word := range common.HashLength / 8 {
		binary.LittleEndian.PutUint64(sum[8*word:], s[word][lane])
	}
}
