package settle

import (
	"slices"

	"github.com/ethereum/go-ethereum/common"
)

// A Key knows whether the key with which the host signs is active at settlement.
type Key struct {
	settlement *View
	address    *common.Address // nil before Set
}

// NewKey returns a key without an address, which is never inactive.
func NewKey(settlement *View) *Key {
	return &Key{settlement: settlement}
}

// Set gives the key's address.
func (key *Key) Set(address common.Address) { key.address = &address }

// Address returns what Set has given, or nil.
func (key *Key) Address() *common.Address { return key.address }

// IsActive reports whether the settlement status is known, and the key is not inactive.
func (key *Key) IsActive() bool { return key.settlement.status != nil && !key.IsInactive() }

// IsInactive reports whether the settlement status is known, and this replica's key is not among its active
// signers.
func (key *Key) IsInactive() bool {
	return key.address != nil && key.settlement.Status() != nil && !slices.Contains(key.settlement.Status().Signers, *key.address)
}
