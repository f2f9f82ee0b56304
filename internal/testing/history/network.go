package history

import (
	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/promise"
)

// A Block is a final rollup block, as its chain served it, or as settlement did if the chain could not.
type Block struct {
	Hash common.Hash
	protocol.RollupBlock
}

// A Settlement is a settlement block's header, read from a settlement member, and its verdicts, read from an oracle.
type Settlement struct {
	Height           uint64
	Hash, ParentHash common.Hash
	TimeMs           uint64
	Final            []Final
	Digest           common.Hash
	Honored          []Range
	Broken           []Broken
	Lookups          []Lookup
}

// A Final is a rollup block that a settlement block makes final.
type Final struct {
	Chain  uint8
	Number promise.BlockNumber
	Hash   common.Hash
}

// A Range is Count sequence numbers from First.
type Range struct {
	First promise.Sequence
	Count uint64
}

// Broken is the verdict on a broken promise.
type Broken struct {
	Sequence    promise.Sequence
	PromiseHash common.Hash
	Beneficiary common.Address
	Paid        uint256.Int
	MissedLegs  []uint64
}

// A Lookup is the answer of keelhaul_getVerdict for one of a settlement block's promises, requested by its hash.
type Lookup struct {
	Sequence   promise.Sequence
	Status     string
	Paid       uint256.Int
	MissedLegs []uint64
	Height     uint64
}

// A Subject is what an observation is about.
type Subject uint8

// These are the subjects of observations. Their values are stored in histories, and must not change.
const (
	OracleDigest Subject = iota // an oracle had digest Hash after settlement block Number
	FinalBlock                  // block Number of Chain had Hash when it was read again later
	Leader                      // Node leads epoch Number
	Outage                      // so many nodes were down that nobody is owed a promise
	Stall                       // like Outage, but stalls of the sequencers' disks were the only faults
)

// An Observation is one fact that polling the nodes revealed. Subject says which fields are set.
type Observation struct {
	At      Time
	Subject Subject
	Node    string
	Chain   uint8
	Number  uint64
	Hash    common.Hash
}

// Collateral is the ledger after a settlement block.
type Collateral struct {
	Height                               uint64
	Escrow, Reserved, Bond, Burned, Debt uint256.Int
}

// A Balance is what an address had been paid when the run ended. A run's accounts are new, so they began with nothing.
type Balance struct {
	Address common.Address
	Paid    uint256.Int
}
