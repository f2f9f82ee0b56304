package transit

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/payments"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/record/ledger"
	"github.com/keelhaul/keelhaul/promise"
)

const (
	// NoticeMs is how long after the settlement block that starts release 3 the chains' blocks begin to have payments.
	NoticeMs = 2000
	// maxRecent is how many payouts are kept of each account, and so how many it can have pending.
	maxRecent = 16
	// maxEarlier is how many further payouts are kept of all accounts together. They take 3 MB.
	maxEarlier = 16384
	// maxQueued is how many payouts can be pending on one chain.
	maxQueued = 4096
	// longQueue is as many as four blocks credit. See CheckTurn.
	longQueue = 4 * payments.MaxPayouts
	// creditsPerPlace is for how many of others' payouts an account waits, for each place beyond longQueue. See hasTurn.
	creditsPerPlace = 64
)

// An Account is what is kept of one address's payouts.
type Account struct {
	Address common.Address
	// Nonce is that of the next payout.
	Nonce uint64
	// PaidOut sums the payouts that were not returned.
	PaidOut uint256.Int
	// Advance is what a predecessor has paid out beyond the inherited balance. See release5.go, also for the last three fields.
	Advance uint256.Int
	// Recent has the latest payouts, by nonce.
	Recent []*Payout
	// AdvancedOn says which chains have credited the advance. It is nil before release 4.
	AdvancedOn []Share `rlp:"optional"`
	// Unused has the nonces below Nonce whose payouts a predecessor has lost, and that can be used again.
	Unused []uint64 `rlp:"optional"`
	// Prepaid is the part of Advance that the escrow has paid for, and that AdvancedOn leaves out. It is 0 before release 5.
	Prepaid uint256.Int `rlp:"optional"`
}

// HasUsed reports whether a payout with that nonce has taken effect.
func (a *Account) HasUsed(nonce uint64) bool {
	return nonce < a.Nonce && !slices.Contains(a.Unused, nonce)
}

// A Stage says how far a payout has come.
type Stage uint8

// A payout goes from Pending to one of the other two.
const (
	Pending  Stage = iota // it has left the ledger
	Credited              // a final block has paid it
	Returned              // its chain has closed, so it is back in the ledger
)

func (s Stage) String() string { return [...]string{"pending", "credited", "returned"}[s] }

// A Payout is an order that has taken effect.
type Payout struct {
	Order promise.Payout
	// Chain is an index into the registry, and Index counts that chain's payouts.
	Chain, Index uint64
	// RecordedAt and TimeMs are the number and the time of its settlement block.
	RecordedAt, TimeMs uint64
	Stage              Stage
	// Block is the chain's block that has credited it, or 0.
	Block promise.BlockNumber
	// Tag is that of its action.
	Tag uint64 `rlp:"optional"`
	// TagLost says that a recovery by release 5 has rebuilt the payout from its chain's header, which has no tag.
	TagLost bool `rlp:"optional"`
}

// Account returns an address's payouts. The caller must not change the result.
func (t *Transit) Account(address common.Address) *Account {
	if a := t.accounts[address]; a != nil {
		return a
	}
	return &Account{Address: address}
}

// HasAccount reports whether an address has made a payout.
func (t *Transit) HasAccount(address common.Address) bool { return t.accounts[address] != nil }

// Find returns an address's payout with that nonce, or nil if there is none yet, or it is no longer kept.
func (t *Transit) Find(address common.Address, nonce uint64) *Payout {
	a := t.Account(address)
	if !a.HasUsed(nonce) {
		return nil
	}
	for _, kept := range [][]*Payout{a.Recent, t.Earlier} {
		if i := slices.IndexFunc(kept, func(p *Payout) bool { return p.Order.Nonce == nonce && p.Order.Account == address }); i >= 0 {
			return kept[i]
		}
	}
	return nil
}

// MakeRoom moves the payout that an address's next one would displace to Earlier.
func (t *Transit) MakeRoom(address common.Address) {
	if p := t.Account(address).displace(); p != nil {
		t.Earlier = append(t.Earlier[max(0, len(t.Earlier)+1-maxEarlier):], p)
	}
}

// displace removes and returns the oldest settled payout, if Recent is full.
func (a *Account) displace() (p *Payout) {
	if i := a.oldestSettled(); len(a.Recent) >= maxRecent && i >= 0 {
		p = a.Recent[i]
		a.Recent = slices.Delete(a.Recent, i, i+1)
	}
	return p
}

// CheckPayout reports whether a signed order is in the record already, or else returns a refusal unless it can take effect.
func (t *Transit) CheckPayout(g *genesis.Genesis, l *ledger.Ledger, order *promise.Payout, tag uint64) (done bool, err error) {
	a, chain := t.Account(order.Account), g.ChainByID(order.ChainID)
	earlier := t.Find(order.Account, order.Nonce)
	isRecorded := earlier != nil && earlier.Order.Hash() == order.Hash()
	switch {
	case isRecorded && (tag == 0 || tag == earlier.Tag || earlier.TagLost):
		return true, nil
	case isRecorded:
		return false, RefuseRepeat(order)
	case a.HasUsed(order.Nonce):
		return false, a.refuseNonce(refusal.NonceTooLow, order)
	case order.Nonce > a.Nonce:
		return false, a.refuseNonce(refusal.NonceTooHigh, order)
	case chain < 0 || !g.Chains[chain].IsOpen():
		return false, refusal.UnknownChain.Because("no open chain has the ID %d", order.ChainID)
	}
	if err := payments.CheckPayout(&g.Chains[chain], order); err != nil {
		return false, refusal.Malformed.Because("%v", err)
	}
	switch balance := a.spendable(l); {
	case order.Amount.Gt(&balance):
		return false, refusal.InsufficientFunds.Saying("%s has %s wei in the ledger, and the payout is of %s",
			a.Address, balance.Dec(), order.Amount.Dec())
	case len(a.Recent) >= maxRecent && a.oldestSettled() < 0:
		return false, refusal.BlockFull.Saying("%d payouts of %s are pending; wait for one", len(a.Recent), a.Address)
	case len(t.Chains[chain].queue) >= maxQueued:
		return false, refusal.BlockFull.Saying("%d payouts wait for %s; try again later, or choose another chain",
			maxQueued, g.Chains[chain].Name)
	}
	return false, nil
}

// RefuseRepeat returns the refusal of an order that another call has put in the record.
func RefuseRepeat(order *promise.Payout) error {
	return refusal.AlreadyKnown.Saying("payout %d of %s is in the record already, and counts once; "+
		"a further payout needs the next nonce", order.Nonce, order.Account)
}

// CheckTurn refuses a checked order for a part of a balance while its chain's queue is long. Payouts are free, so one balance
// could otherwise keep a place in the queue for ever. This way each place beyond longQueue costs a whole balance
// or, from release 5 on, a wait.
func (t *Transit) CheckTurn(g *genesis.Genesis, release genesis.Release, l *ledger.Ledger, order *promise.Payout) error {
	chain := g.ChainByID(order.ChainID)
	rest := excess(t.Account(order.Account).spendable(l), order.Amount)
	isWhole := rest.IsZero() || (g.Chains[chain].IsEVM() && rest.LtUint64(params.GWei))
	hasTurn := release >= genesis.Release5 && t.hasTurn(order.Account, chain)
	if queued := len(t.Chains[chain].queue); queued >= longQueue && !isWhole && !hasTurn {
		return refusal.BlockFull.Saying("%d payouts wait for %s; pay out the whole balance, or try again later",
			queued, g.Chains[chain].Name)
	}
	if release >= genesis.Release6 && t.Chains[chain].Credited >= longLog && !isWhole && order.Amount.LtUint64(smallestPart) {
		return refusal.BlockFull.Saying("%s has credited over a million payouts; pay out the whole balance, or at least 0.001 ether",
			g.Chains[chain].Name)
	}
	return nil
}

// hasTurn reports whether an account has waited long enough since its last payout on a chain to join a long queue. The longer
// it has waited, the longer a queue it may join, so those who came after it cannot keep it out. Half of the queue is kept
// for whole balances.
func (t *Transit) hasTurn(address common.Address, chain int) bool {
	c := t.Chains[chain]
	const places = maxQueued/2 - longQueue
	taken := max(0, len(c.queue)-longQueue)
	if taken >= places {
		return false
	}
	wait := uint64(creditsPerPlace * taken * places / (places - taken)) // The last places take millions of accounts to keep.
	isTooRecent := func(p *Payout) bool { return p.Chain == uint64(chain) && p.Index+wait >= c.Credited }
	return !slices.ContainsFunc(t.Account(address).Recent, isTooRecent)
}

func (a *Account) refuseNonce(reason refusal.Reason, order *promise.Payout) error {
	return &refusal.Error{
		Reason: reason, ChainID: order.ChainID, ExpectedNonce: a.Nonce, OmitsAdvice: true,
		Detail: fmt.Sprintf("the next payout of %s has nonce %d, not %d", a.Address, a.Nonce, order.Nonce),
	}
}

// oldestSettled returns the index in Recent of the first payout that is not pending, or -1.
func (a *Account) oldestSettled() int {
	return slices.IndexFunc(a.Recent, func(p *Payout) bool { return p.Stage != Pending })
}

// PayOut debits a checked order, and queues it for its chain.
func (t *Transit) PayOut(l *ledger.Ledger, chain int, order *promise.Payout, height, timeMs uint64) *Payout {
	c := t.Chains[chain]
	p := &Payout{Order: *order, Chain: uint64(chain), Index: c.Ordered(), RecordedAt: height, TimeMs: timeMs}
	c.queue = append(c.queue, p)
	t.debit(l, p)
	return p
}

// debit adds a payout to its account, and takes its amount from the ledger.
func (t *Transit) debit(l *ledger.Ledger, p *Payout) {
	order := &p.Order
	a := t.Account(order.Account)
	if t.accounts[a.Address] == nil {
		t.accounts[a.Address], t.Accounts = a, append(t.Accounts, a)
	}
	a.Nonce = max(a.Nonce, order.Nonce+1)
	a.PaidOut.Add(&a.PaidOut, &order.Amount)
	l.Debit(ledger.PaidOut, a.Address, order.Amount)
	a.displace()
	a.Recent = append(a.Recent, p)
	a.sort()
	a.Unused = slices.DeleteFunc(a.Unused, func(nonce uint64) bool { return nonce == order.Nonce })
	if len(a.Unused) == 0 {
		a.Unused = nil // An empty list has another encoding.
	}
}

func (a *Account) sort() {
	slices.SortFunc(a.Recent, func(x, y *Payout) int { return cmp.Compare(x.Order.Nonce, y.Order.Nonce) })
}

// Credit takes the payouts that a chain's final block lists, and returns those that continue the chain's queue.
func (t *Transit) Credit(chain int, block promise.BlockNumber, listed []promise.Payout) []promise.Payout {
	c := t.Chains[chain]
	for i := range listed {
		if len(c.queue) == 0 || c.queue[0].Order != listed[i] {
			return listed[:i]
		}
		c.creditNext(block)
	}
	return listed
}

func (c *Chain) creditNext(block promise.BlockNumber) {
	p := c.queue[0]
	p.Stage, p.Block = Credited, block
	c.queue = c.queue[1:]
	c.Credited++
	c.PaidIn.Add(&c.PaidIn, &p.Order.Amount)
	if c.Book != nil {
		c.Book.Log = append(c.Book.Log, logEntryOf(p))
	}
}

// EndBlock returns the pending payouts of each closed chain, where nothing can be spent any more. It then takes the
// advances out of their accounts' balances. With hasExits, a closed chain goes on crediting until it has left: a payout that
// it had sealed already would otherwise come back twice, the second time as a balance.
func (t *Transit) EndBlock(g *genesis.Genesis, l *ledger.Ledger, hasExits bool) {
	for i, c := range t.Chains {
		if g.Chains[i].IsOpen() || (hasExits && g.Chains[i].IsLeaving()) {
			continue
		}
		for _, p := range c.queue {
			a := t.accounts[p.Order.Account]
			p.Stage = Returned
			a.PaidOut.Sub(&a.PaidOut, &p.Order.Amount)
			l.Return(a.Address, p.Order.Amount)
		}
		c.queue = nil
		if g.Chains[i].HasLeft() {
			c.release(l)
			c.creditStaged(l)
		}
	}
	t.debtors = slices.DeleteFunc(t.debtors, func(a *Account) bool {
		t.recoup(l, a)
		return a.Advance.IsZero()
	})
	t.payOwners(g, l)
}

// Due returns what a chain must pay, after the settlement block of that height.
func (t *Transit) Due(g *genesis.Genesis, chain int, height uint64) *protocol.DuePayments {
	c := t.Chains[chain]
	due := &protocol.DuePayments{SinceMs: t.SinceMs, Credited: c.Credited}
	for _, p := range c.queue[:min(len(c.queue), protocol.MaxDuePayouts)] {
		next := protocol.DuePayout{Payout: p.Order, DueMs: p.TimeMs + protocol.NoticeMs(g)}
		if height > p.RecordedAt+g.GraceBlocks { // A leader's clock that was far ahead must not hold up the queue.
			next.DueMs, next.FormerDueMs = 0, next.DueMs
		}
		due.Payouts = append(due.Payouts, next)
	}
	return due
}
