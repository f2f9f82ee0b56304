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

// These are the outcomes of a request. Their values are stored in histories, and must not change.
const (
	Unanswered Outcome = iota
	Promised           // with a receipt that the client verified
	Refused
	Garbled // an answer that was neither a documented refusal nor a valid receipt for this request
)

// A Request is one request that a client made, and how it ended.
type Request struct {
	Kind      workload.Kind
	Sender    uint32
	Scheduled Time
	Lateness  Time // from Scheduled until the client first wrote the request to a socket
	Latency   Time // from Scheduled until the client held the answer, or Timeout if it never did
	Attempts  uint32
	Outcome   Outcome
	Refusal   refusal.Reason
	Problem   string // what was wrong with the answer, if Outcome is Garbled; or the message of an unusual refusal
	Legs      []Leg
	Receipt   *Receipt `rlp:"nil"`
	// IsBound is set if the legs are bound, and the request names its penalty and its beneficiary.
	IsBound bool `rlp:"optional"`
	// AsksResults is set if the answer waits for the legs' results, and HasResults if it has a success for each leg on an EVM chain.
	AsksResults, HasResults bool `rlp:"optional"`
	// NextBlockOnly is set if the request accepts only the first open block of each chain.
	NextBlockOnly bool `rlp:"optional"`
}

// Done returns when the request ended.
func (r *Request) Done() Time { return r.Scheduled + r.Latency }

// A Leg is one transaction of a request. Position and Block are set only if the request got a receipt.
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

// A Receipt holds the fields of a promise that are not in its legs.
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
		p.Legs = append(p.Legs, promise.Leg{
			ChainID:     g.Chains[leg.Chain].ChainID,
			BlockNumber: leg.Block,
			Position:    leg.Position,
			TxHash:      leg.Hash,
		})
	}
	return p.Hash()
}
