package admission

import (
	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/promise"
)

// A SettlementStatus is what the log keeps of a protocol.SettlementStatus, which explains the fields. Their order is a
// disk format, whereas the message may change with any release.
type SettlementStatus struct {
	Height      uint64
	Escrow      *uint256.Int
	Recorded    promise.Sequence
	Accepted    promise.Sequence
	Chains      []ChainFinality
	Signers     []common.Address `rlp:"optional"`
	Withdrawing bool             `rlp:"optional"`
	Deposits    string           `rlp:"optional"`
}

// A ChainFinality is what the log keeps of a protocol.ChainFinality.
type ChainFinality struct {
	Final        promise.BlockNumber
	FinalHash    common.Hash
	Accepted     promise.BlockNumber
	Inclusions   []protocol.Inclusion
	After        promise.BlockNumber
	AcceptedHash common.Hash
	CreditsAfter promise.BlockNumber `rlp:"optional"`
	Arriving     string              `rlp:"optional"`
	// Surety must stay the last field, or nil would be stored as zero.
	Surety *uint256.Int `rlp:"optional"`
}

// NewSettlementStatus returns the part of settlement's message that an Entry holds.
func NewSettlementStatus(m *protocol.SettlementStatus) *SettlementStatus {
	chains := make([]ChainFinality, len(m.Chains))
	for i, c := range m.Chains {
		chains[i] = ChainFinality{c.Final, c.FinalHash, c.Accepted, c.Inclusions, c.After, c.AcceptedHash, c.CreditsAfter, string(c.Arriving), c.Surety}
	}
	return &SettlementStatus{m.Height, m.Escrow, m.Recorded, m.Accepted, chains, m.Signers, m.Withdrawing, string(m.Deposits)}
}
