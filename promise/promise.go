// Package promise defines what Keelhaul signs. A Promise states in which block and at which position each transaction
// of a request will be included. A Batch holds the promises under one signature, and a Receipt proves that a promise
// belongs to a signed batch. The package does no I/O, so a receipt can be verified offline, on any operating system.
// The terms are defined in docs/concepts.md.
//
// A promise is identified by its EIP-712 hash. The hashes of a batch's promises are the leaves of a Merkle tree with
// sorted pairs, and one EIP-712 signature over the root covers every receipt of the batch.
package promise

import (
	"encoding/binary"
	"sync"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/platform/batchcrypto/keccak"
)

// MaxLegs is the most transactions that one promise covers.
const MaxLegs = 16

// A Leg states in which block, and at which position, one transaction will be included.
type Leg struct {
	ChainID     uint64
	BlockNumber BlockNumber
	Position    Position
	TxHash      common.Hash
}

// A Promise is the statement that the oracle judges. Either every leg is at its position in a block that is final by
// settlement block Deadline, or Beneficiary is paid Penalty.
type Promise struct {
	Sequence Sequence
	// RequestID identifies the request that the promise answers. See the function RequestID.
	RequestID common.Hash
	// Beneficiary is the sender of the first leg's transaction, or whom that sender has named in a Bundle.
	Beneficiary common.Address
	// Penalty is in wei.
	Penalty  uint256.Int
	Deadline uint64
	Legs     []Leg
}

// A Batch is what a sequencer signs: Count consecutive promises, admitted in Epoch, under one Merkle root.
type Batch struct {
	Epoch         Epoch       `pb:"1"`
	FirstSequence Sequence    `pb:"2"`
	Count         uint32      `pb:"3"`
	Root          common.Hash `pb:"4"`
}

// A Domain is the EIP-712 domain that ties signatures to one network. ChainID is the settlement chain's ID, and Salt is
// the hash of the genesis file.
type Domain struct {
	ChainID uint64
	Salt    common.Hash
}

const (
	domainName    = "Keelhaul"
	domainVersion = "1"
	legType       = "Leg(uint64 chainId,uint64 blockNumber,uint32 position,bytes32 txHash)"
	promiseType   = "Promise(uint64 sequence,bytes32 requestId,address beneficiary,uint256 penalty,uint64 deadline," +
		"Leg[] legs)"
)

var (
	legTypeHash     = hashOf(legType)
	promiseTypeHash = hashOf(promiseType + legType)
	batchTypeHash   = hashOf("Batch(uint64 epoch,uint64 firstSequence,uint32 count,bytes32 root)")
	domainTypeHash  = hashOf("EIP712Domain(string name,string version,uint256 chainId,bytes32 salt)")
	nameHash        = hashOf(domainName)
	versionHash     = hashOf(domainVersion)
)

// RequestID returns the ID of a request, which is the Keccak hash of its transactions' hashes followed by its salt.
func RequestID(txHashes []common.Hash, salt common.Hash) common.Hash {
	h := newHasher()
	defer h.release()
	for _, hash := range txHashes {
		h.word(hash)
	}
	return h.word(salt).sum(0)
}

// Hash returns the promise's EIP-712 hashStruct, which identifies the promise to settlement and to the oracles.
func (p *Promise) Hash() common.Hash {
	h := newHasher()
	defer h.release()
	for _, leg := range p.Legs {
		start := len(h.buf)
		legHash := h.leg(leg).sum(start)
		h.word(legHash)
	}
	legsHash := h.sum(0)
	return h.promise(p, legsHash).sum(0)
}

// HashAll returns the Hash of each promise. On a processor with AVX2 or AVX-512 it computes several hashes at once,
// which is several times faster than calling Hash for each promise.
func HashAll(promises []Promise) []common.Hash {
	legs := make([]*Leg, 0, 2*len(promises))
	for i := range promises {
		for j := range promises[i].Legs {
			legs = append(legs, &promises[i].Legs[j])
		}
	}
	legHashes := make([]common.Hash, len(legs))
	sumAll(legHashes, func(i int, h *hasher) { h.leg(*legs[i]) })
	// Each element first holds the hash of a promise's list of legs, and is then replaced by the hash of the promise.
	hashes := make([]common.Hash, len(promises))
	sumAll(hashes, func(i int, h *hasher) {
		for range promises[i].Legs {
			h.word(legHashes[0])
			legHashes = legHashes[1:]
		}
	})
	sumAll(hashes, func(i int, h *hasher) { h.promise(&promises[i], hashes[i]) })
	return hashes
}

// Digest returns the EIP-712 digest that a sequencer signs for b.
func (d Domain) Digest(b Batch) common.Hash {
	h := newHasher()
	defer h.release()
	h.word(batchTypeHash).uint(uint64(b.Epoch)).uint(uint64(b.FirstSequence)).uint(uint64(b.Count)).word(b.Root)
	return d.digestOf(h.sum(0))
}

// digestOf returns the EIP-712 digest of the struct with that hashStruct.
func (d Domain) digestOf(hash common.Hash) common.Hash {
	h := newHasher()
	defer h.release()
	h.word(domainTypeHash).word(nameHash).word(versionHash).uint(d.ChainID).word(d.Salt)
	domainSeparator := h.sum(0)
	h.buf = append(h.buf, 0x19, 0x01) // EIP-712 puts this prefix before the two hashes.
	return h.word(domainSeparator).word(hash).sum(0)
}

func hashOf(s string) common.Hash { return crypto.Keccak256Hash([]byte(s)) }

// A hasher builds the input of a hash as a stack of 32-byte words. The methods word, uint, leg and promise push words,
// and sum pops them. Hashers are reused through a pool, because several nodes hash every promise on the hot path.
type hasher struct {
	buf    []byte
	out    common.Hash
	keccak crypto.KeccakState
}

var hashers = sync.Pool{New: func() any { return &hasher{keccak: crypto.NewKeccakState()} }}

func newHasher() *hasher   { return hashers.Get().(*hasher) }
func (h *hasher) release() { hashers.Put(h) }

func (h *hasher) word(w common.Hash) *hasher {
	h.buf = append(h.buf, w[:]...)
	return h
}

func (h *hasher) uint(n uint64) *hasher {
	var w common.Hash
	binary.BigEndian.PutUint64(w[24:], n)
	return h.word(w)
}

func (h *hasher) leg(leg Leg) *hasher {
	h.word(legTypeHash).uint(leg.ChainID).uint(uint64(leg.BlockNumber))
	return h.uint(uint64(leg.Position)).word(leg.TxHash)
}

func (h *hasher) promise(p *Promise, legs common.Hash) *hasher {
	h.word(promiseTypeHash).uint(uint64(p.Sequence)).word(p.RequestID).word(common.BytesToHash(p.Beneficiary[:]))
	return h.word(p.Penalty.Bytes32()).uint(p.Deadline).word(legs)
}

// sumAll sets sums[i] to the hash of the words that push(i, h) pushes. It calls push for each i in order, and computes
// several hashes at once if the processor can.
func sumAll(sums []common.Hash, push func(i int, h *hasher)) {
	var h hasher
	keccak.SumAll(sums, func(i int, b []byte) []byte {
		h.buf = b
		push(i, &h)
		return h.buf
	})
}

// sum pops the bytes from start on, and returns their hash.
func (h *hasher) sum(start int) common.Hash {
	h.keccak.Reset()
	h.keccak.Write(h.buf[start:])
	h.keccak.Read(h.out[:])
	h.buf = h.buf[:start]
	return h.out
}
