package history

import (
	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/testing/workload"
	"github.com/keelhaul/keelhaul/promise"
)

// An Outcome is how a request ended.
type Outcome uint8

// The outcomes. Histories hold their values.
const (
	Unanswered Outcome = iota
	Promised           // with a receipt that the client verified
	Refused
	Garbled // an answer that was neither a documented refusal nor a valid receipt for this request
)

// A Request is one request and its end.
type Request struct {
	Kind      workload.Kind
	Sender    uint32
	Scheduled Time
	Lateness  Time // until the client first wrote it to a socket
	Latency   Time // until the client held the answer; Timeout if it never did
	Attempts  uint32
	Outcome   Outcome
	Refusal   refusal.Reason
	Problem   string // with Garbled
	Legs      []Leg
	Receipt   *Receipt `rlp:"nil"`
}

// Done returns when the request ended.
func (r *Request) Done() Time { return r.Scheduled + r.Latency }

// A Leg is one transaction, and with a receipt also its promised place.
type Leg struct {
	Chain     uint8 // index in the genesis
	Nonce     uint32
	Gas       uint32
	Bytes     uint32
	Recipient uint32
	Hash      common.Hash
	Position  promise.Position
	Block     promise.BlockNumber
}

// A Receipt holds what the legs do not already say of a promise.
type Receipt struct {
	Sequence    promise.Sequence
	Epoch       promise.Epoch
	Deadline    uint64
	Penalty     uint256.Int
	Beneficiary common.Address
}

// ID returns the request's id. Clients use the zero salt.
func (r *Request) ID() common.Hash {
	hashes := make([]common.Hash, 0, promise.MaxLegs)
	for i := range r.Legs {
		hashes = append(hashes, r.Legs[i].Hash)
	}
	return promise.RequestID(hashes, common.Hash{})
}

// PromiseHash returns the hash of the promise that the request got.
func (r *Request) PromiseHash(g *genesis.Genesis) common.Hash {
	p := promise.Promise{
		Sequence: r.Receipt.Sequence, RequestID: r.ID(), Beneficiary: r.Receipt.Beneficiary,
		Penalty: r.Receipt.Penalty, Deadline: r.Receipt.Deadline,
	}
	for _, leg := range r.Legs {
		p.Legs = append(p.Legs, promise.Leg{ChainID: g.Chains[leg.Chain].ChainID, BlockNumber: leg.Block, Position: leg.Position, TxHash: leg.Hash})
	}
	return p.Hash()
}
