// Package transit follows the ether that moves between the ledger and the chains. It is a part of the rules, and as pure
// as they are. README.md is its specification.
//
// payouts.go moves ether to the chains, and deposits.go and withdrawals.go from them.
// sureties.go has a chain pay for its own misses.
// exits.go empties a chain that leaves. book.go keeps what a recovery must know of a chain, and succession.go
// continues each chain from its last surviving block. sum.go adds all ether up. release5.go is for older successors.
//
// Invariants:
//   - A payout leaves the ledger when it is recorded. It is then credited by one final block, or returned, and never both.
//   - Only the record's own queue says what a chain has been paid. No header adds to the ledger.
//   - No more ether comes from a chain than it began with and has been paid, whatever its blocks claim.
package transit

import (
	"cmp"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/rlp"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/evm"
	"github.com/keelhaul/keelhaul/internal/core/payments"
	"github.com/keelhaul/keelhaul/internal/record/ledger"
)

// A Transit is the state of all payouts and deposits. It is not safe for concurrent use. Its fields are exported only for
// reading and for checkpoints, and their order is a disk format.
type Transit struct {
	// SinceMs is when the chains' blocks begin to have payments.
	SinceMs uint64
	// Chains follows the order of the registry.
	Chains []*Chain
	// Accounts has every account that has made a payout, in the order of their first ones.
	Accounts []*Account
	// Earlier has the latest maxEarlier payouts that their accounts no longer list, oldest first. It is empty before release 5.
	Earlier []*Payout `rlp:"optional"`

	accounts map[common.Address]*Account
	debtors  []*Account // those with an advance
}

// A Chain is what has moved to and from one chain.
type Chain struct {
	// Credited counts the payouts in the chain's final blocks, and PaidIn is their sum.
	Credited uint64
	PaidIn   uint256.Int
	// Advanced is the part of PaidIn that no balance covered when a successor began. Only the chain's own disk vouches for it.
	Advanced uint256.Int
	// Deposited sums the deposits and refunds that came from the chain.
	Deposited uint256.Int
	// Awaited has the deposits whose transfers are not final yet, and Landed those whose transfers are.
	Awaited, Landed []Deposit
	// Surety is nil unless the chain has one, or needs one.
	Surety *Surety `rlp:"nil"`
	// Exit stays zero before release 4, and on a test network.
	Exit Exit `rlp:"optional"`
	// Stray is what contracts have paid to the deposit vault since release 5, less the refunds.
	Stray uint256.Int `rlp:"optional"`
	// Owed has the balances that a successor could not return of this removed chain. They follow as its advances are settled.
	Owed []ledger.Account `rlp:"optional"`
	// Book is nil before release 6.
	Book *Book `rlp:"optional,nil"`
	// Borne is what the escrow has paid of the chain's advances, here and in the predecessors. It is zero before release 7.
	Borne uint256.Int `rlp:"optional"`

	queue []*Payout // the pending payouts, in order
}

// New returns the Transit of a network whose chains begin to pay at that time.
func New(sinceMs uint64) *Transit { return &Transit{SinceMs: sinceMs} }

// Index prepares a Transit that is new or was decoded, for a network with that many chains.
func (t *Transit) Index(chains int) {
	t.Extend(chains)
	t.accounts, t.debtors = make(map[common.Address]*Account, len(t.Accounts)), nil
	for _, c := range t.Chains {
		c.queue = nil
	}
	for _, a := range t.Accounts {
		t.accounts[a.Address] = a
		if len(a.Unused) == 0 {
			a.Unused = nil // It is decoded as an empty list if Prepaid follows, and that has another encoding.
		}
		if len(a.AdvancedOn) == 0 {
			a.AdvancedOn = nil
		}
		if !a.Advance.IsZero() {
			t.debtors = append(t.debtors, a)
		}
		for _, p := range a.Recent {
			if c := t.Chains[p.Chain]; p.Stage == Pending {
				c.queue = append(c.queue, p)
			}
		}
	}
	for _, c := range t.Chains {
		slices.SortFunc(c.queue, func(a, b *Payout) int { return cmp.Compare(a.Index, b.Index) })
	}
}

// Clone returns a copy for a successor, which shares no memory with t. It has a Book for each chain, and lacks Earlier, whose
// blocks may be undone.
func (t *Transit) Clone() *Transit {
	encoded, _ := rlp.EncodeToBytes(t) // No field can fail to encode, or to decode again.
	clone := new(Transit)
	_ = rlp.DecodeBytes(encoded, clone)
	clone.Index(len(t.Chains))
	clone.OpenBooks()
	clone.Earlier = nil
	return clone
}

// Extend starts to follow the chains that have been added.
func (t *Transit) Extend(chains int) {
	for len(t.Chains) < chains {
		t.Chains = append(t.Chains, new(Chain))
	}
}

// InFlight returns the sum of the pending payouts, which neither the ledger nor a final block has.
func (c *Chain) InFlight() (sum uint256.Int) {
	for _, p := range c.queue {
		sum.Add(&sum, &p.Order.Amount)
	}
	return sum
}

// maxArriving is four times as many payouts as a chain with slots of 2 s credits while a request may wait.
const maxArriving = 16 * payments.MaxPayouts

// Arriving returns the credits of the first pending payouts.
func (c *Chain) Arriving() (credits evm.Credits) {
	for _, p := range c.queue[:min(len(c.queue), maxArriving)] {
		credits = credits.Append(p.Order.To, &p.Order.Amount)
	}
	return credits
}

// excess returns a - b, or zero if b is larger.
func excess(a, b uint256.Int) (difference uint256.Int) {
	if a.Gt(&b) {
		difference.Sub(&a, &b)
	}
	return difference
}

func least(a, b uint256.Int) uint256.Int { return excess(a, excess(a, b)) }
