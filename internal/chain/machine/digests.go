package machine

import (
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/accounts"
)

// A block's credits are applied at its seal, when the accounts already have the legs of later blocks. Its header needs the
// digest without those. Undoing them would take up to a second behind a backlog. So each unsealed block keeps the digest from
// before its first leg, and a seal corrects that for the few addresses that it credits.

// digestAfter returns the digest of the accounts after b, whose credits have just been applied.
func (s *State) digestAfter(b *Block, credits []Transfer) common.Hash {
	later := s.unsealed[slices.Index(s.unsealed, b)+1:]
	if len(later) == 0 {
		return s.accounts.Digest()
	}
	var credited, since changeSet
	for i := range credits {
		credited.watch(&credits[i])
		since.watch(&credits[i])
	}
	credited.add(credits)
	for _, u := range slices.Backward(later) {
		for _, page := range u.transfers {
			since.add(page)
		}
		for address, credit := range credited.changes {
			with := since.changes[address].Undo(s.accounts.Get(address))
			u.digestBefore.Add(&u.digestBefore, new(s.accounts.DigestTerm(address, with)))
			u.digestBefore.Sub(&u.digestBefore, new(s.accounts.DigestTerm(address, credit.Undo(with))))
		}
	}
	return later[0].digestBefore.Bytes32()
}

// measureDigests sets each unsealed block's digestBefore, which a replay of the log does not. It returns the digest after the
// last sealed block.
func (s *State) measureDigests() common.Hash {
	var measure func(blocks []*Block) common.Hash
	measure = func(blocks []*Block) (sealed common.Hash) {
		last := len(blocks) - 1
		if last < 0 {
			return s.accounts.Digest()
		}
		s.withoutBlocks(blocks[last:], func() {
			s.noteDigestBefore(blocks[last])
			sealed = measure(blocks[:last])
		})
		return sealed
	}
	return measure(s.unsealed)
}

func (s *State) noteDigestBefore(b *Block) {
	b.digestBefore = *new(uint256.Int).SetBytes(s.accounts.Digest().Bytes())
}

// A changeSet sums what transfers do to some addresses.
type changeSet struct {
	changes map[common.Address]*AccountChange
	// lastBytes spares most other addresses the look-up in changes.
	lastBytes [256]bool
}

// watch adds the two addresses of a transfer to the set.
func (c *changeSet) watch(t *Transfer) {
	if c.changes == nil {
		c.changes = map[common.Address]*AccountChange{}
	}
	for _, address := range [...]common.Address{t.From, t.To} {
		c.changes[address], c.lastBytes[address[len(address)-1]] = &AccountChange{Address: address}, true
	}
}

func (c *changeSet) add(transfers []Transfer) {
	addFor := func(address *common.Address, t *Transfer) {
		if c.lastBytes[address[len(address)-1]] && c.changes[*address] != nil {
			c.changes[*address].Add(t)
		}
	}
	for i := range transfers {
		t := &transfers[i]
		if addFor(&t.From, t); t.To != t.From {
			addFor(&t.To, t)
		}
	}
}

// Undo returns an account as it was before the change.
func (c *AccountChange) Undo(a accounts.Account) accounts.Account {
	a.Nonce -= c.sent
	a.Balance.Sub(&a.Balance, &c.gain)
	return a
}

// An AccountChange is what some transactions did to one account.
type AccountChange struct {
	Address common.Address
	sent    uint64      // how many of them the account sent
	gain    uint256.Int // in two's complement
}

// Add counts a transfer, if it touches the account.
func (c *AccountChange) Add(t *Transfer) {
	if t.From == c.Address {
		c.sent++
		c.gain.Sub(&c.gain, widen(t.debit))
	}
	if t.To == c.Address {
		c.gain.Add(&c.gain, widen(t.value))
	}
}
