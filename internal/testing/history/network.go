package history

import (
	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/promise"
)

// A Block is a final rollup block, as its own chain gave it.
type Block struct {
	Hash common.Hash
	protocol.RollupBlock
}

// A Settlement is one settlement block's header, from a member, with its verdicts, from an oracle.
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

// A Lookup is what keelhaul_getVerdict said of one of the block's promises, asked for by its hash.
type Lookup struct {
	Sequence   promise.Sequence
	Status     string
	Paid       uint256.Int
	MissedLegs []uint64
	Height     uint64
}

// A Subject is what a sighting is about.
type Subject uint8

// The subjects. Histories hold their values.
const (
	OracleDigest Subject = iota // Hash, after settlement block Number
	FinalBlock                  // Hash, of Chain's block Number, read again later
	Leader                      // of epoch Number
	Outage                      // so many nodes were down that nobody is owed a promise
)

// A Observation is one thing that a node said when it was polled.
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
