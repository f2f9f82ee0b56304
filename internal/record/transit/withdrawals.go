package transit

import (
	"cmp"
	"iter"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/payments"
	"github.com/keelhaul/keelhaul/internal/record/ledger"
	"github.com/keelhaul/keelhaul/promise"
)

// A user takes ether off a chain by a transfer to the deposit vault, which needs no announcement. A chain could invent one, so
// three bounds hold. The sequencers must have promised it. It comes out of the chain's supply, and so never out of the ledger or
// another chain. And a chain with a surety, whose credits are taken on trust, has a cap that only the operator renews.
// redeemable.go has a fourth, for a chain that has brought its own ether.

const (
	// maxWaiting is how many withdrawals of one chain can wait.
	maxWaiting = 8 * payments.MaxWithdrawals
	// withdrawalsPerLog is how many withdrawals each of a chain's two logs holds.
	withdrawalsPerLog = 1 << 14
)

// A Withdrawal is a transfer of which payments.IsWithdrawal holds, in a final block.
type Withdrawal struct {
	TxHash   common.Hash
	From     common.Address
	Nonce    uint64
	Block    promise.BlockNumber
	Position promise.Position
	// Credited is the part of Amount that has reached the ledger. Once the withdrawal is logged, any rest is stray.
	Amount, Credited uint256.Int
	// PromiseBy is the last settlement block in which the record may learn of the promise. It is 0 once it has.
	PromiseBy uint64
}

// Rest returns what has yet to reach the ledger.
func (w *Withdrawal) Rest() uint256.Int { return excess(w.Amount, w.Credited) }

// Withdrawals are those from one chain.
type Withdrawals struct {
	// Waiting has those that lack a promise, or room in the chain's supply or under its cap, oldest first.
	Waiting []Withdrawal
	// Logs have the latest others. Logs[Current] grows, and when it is full the other begins anew. ForgottenUpTo is the highest
	// block of a withdrawal that was dropped then.
	Logs          [2][]Withdrawal
	Current       uint8
	ForgottenUpTo promise.BlockNumber
	// Given is what a chain with a surety has given up since the operator last set Cap. Until IsCapSet, the surety is the cap.
	Given, Cap uint256.Int
	IsCapSet   bool
	// Carried has the hashes of the withdrawals that a predecessor has promised, and that the chain has yet to seal.
	Carried []common.Hash
	// HasLostSurety is set by a recovery that has undone the chain's only surety. The cap stays, since a team may still run the chain.
	HasLostSurety bool `rlp:"optional"`
}

// Logged yields the withdrawals that wait no more, newest first.
func (ws *Withdrawals) Logged() iter.Seq[*Withdrawal] {
	return func(yield func(*Withdrawal) bool) {
		for _, log := range [][]Withdrawal{ws.Logs[ws.Current], ws.Logs[1-ws.Current]} {
			for i := len(log) - 1; i >= 0; i-- {
				if !yield(&log[i]) {
					return
				}
			}
		}
	}
}

// WaitingSum returns the ether that is in the vault for the waiting withdrawals.
func (ws *Withdrawals) WaitingSum() (sum uint256.Int) {
	for i := range ws.Waiting {
		sum.Add(&sum, new(ws.Waiting[i].Rest()))
	}
	return sum
}

// Add has a withdrawal wait, until PayWithdrawals finds that it need not.
func (ws *Withdrawals) Add(w Withdrawal) {
	if i := slices.Index(ws.Carried, w.TxHash); i >= 0 {
		ws.Carried, w.PromiseBy = slices.Delete(ws.Carried, i, i+1), 0
	}
	ws.Waiting = append(ws.Waiting, w)
}

// Withdrawable returns the most that an address's further withdrawals can bring to the ledger, be that now or under a later cap.
func (t *Transit) Withdrawable(g *genesis.Genesis, chain int, address common.Address) uint256.Int {
	c := t.Chains[chain]
	if c.RedeemsByAddress() { // What others have waiting comes out of their own sums.
		available := least(t.Unreturned(g, chain), c.Redeemable(address))
		for _, w := range c.Book.Withdrawals.Waiting {
			if w.From == address {
				available = excess(available, w.Rest())
			}
		}
		return available
	}
	available := excess(t.Unreturned(g, chain), c.Book.Withdrawals.WaitingSum())
	if g.Chains[chain].HasBroughtState() { // Its stray ether may be its own, which was never in the supply.
		return available
	}
	return excess(available, c.Stray)
}

// IsCapped reports whether the chain's withdrawals have a cap. None has one before release 6.
func (c *Chain) IsCapped() bool {
	return c.Book != nil && (c.Surety != nil || c.Book.Withdrawals.HasLostSurety)
}

// Allowance returns how much more a chain's cap lets it give up.
func (c *Chain) Allowance() uint256.Int {
	switch ws := &c.Book.Withdrawals; {
	case !c.IsCapped():
		return ledger.MaxAmount
	case ws.IsCapSet:
		return excess(ws.Cap, ws.Given)
	case c.Surety == nil:
		return uint256.Int{}
	default:
		return excess(c.Surety.Amount, ws.Given)
	}
}

// Allow makes an amount the Allowance of a chain that IsCapped.
func (c *Chain) Allow(amount uint256.Int) {
	ws := &c.Book.Withdrawals
	ws.Given, ws.Cap, ws.IsCapSet = uint256.Int{}, amount, true
}

// AtCap returns the promised withdrawals that wait for the operator, because the chain's cap is used up, and the sum of their rests.
func (c *Chain) AtCap() (waiting []Withdrawal, sum uint256.Int) {
	if c.Book == nil || new(c.Allowance()).Sign() > 0 {
		return nil, sum
	}
	for _, w := range c.Book.Withdrawals.Waiting {
		if w.PromiseBy == 0 {
			waiting = append(waiting, w)
			sum.Add(&sum, new(w.Rest()))
		}
	}
	return waiting, sum
}

// PayWithdrawals credits the promised withdrawals as far as their bounds allow. The smallest come first, so that a large one holds
// up no other.
func (t *Transit) PayWithdrawals(g *genesis.Genesis, l *ledger.Ledger) {
	for chain, c := range t.Chains {
		ws := &c.Book.Withdrawals
		var promised []*Withdrawal
		for i := range ws.Waiting {
			if ws.Waiting[i].PromiseBy == 0 && c.Exit.Stage == Trading {
				promised = append(promised, &ws.Waiting[i])
			}
		}
		slices.SortStableFunc(promised, func(a, b *Withdrawal) int { return new(a.Rest()).Cmp(new(b.Rest())) })
		if c.RedeemsByAddress() {
			c.Book.updateLastingSums()
		}
		redeemable := c.sumsOfWaiting()
		for _, w := range promised {
			part := least(w.Rest(), least(t.Unreturned(g, chain), c.Allowance()))
			if part.IsZero() {
				break
			}
			if redeemable != nil {
				part = least(part, c.rest(redeemable, w.From))
				c.draw(redeemable, w.From, part)
				redeemable.add(Adjustment{Address: w.From, Taken: part})
			}
			w.Credited.Add(&w.Credited, &part)
			c.Deposited.Add(&c.Deposited, &part)
			l.Return(w.From, part)
			if c.IsCapped() {
				ws.Given.Add(&ws.Given, &part)
			}
		}
	}
}

// EndWaits logs the withdrawals that are credited, or can wait no longer. What those lack is stray, so the operator decides on it.
func (t *Transit) EndWaits(g *genesis.Genesis, height uint64) {
	for chain, c := range t.Chains {
		if c.Book != nil && len(c.Book.Withdrawals.Waiting) > 0 {
			c.endWaits(height, c.Exit.Stage != Trading || g.Chains[chain].HasLeft())
		}
	}
}

func (c *Chain) endWaits(height uint64, isLeaving bool) {
	ws := &c.Book.Withdrawals
	if len(ws.Logs[ws.Current]) >= withdrawalsPerLog { // A block either empties a list of the cashbook, or adds to it.
		if other := &ws.Logs[1-ws.Current]; len(*other) > 0 {
			last := slices.MaxFunc(*other, func(a, b Withdrawal) int { return cmp.Compare(a.Block, b.Block) })
			c.keepTaken(*other)
			ws.ForgottenUpTo, *other = max(ws.ForgottenUpTo, last.Block), nil
		} else {
			ws.Current = 1 - ws.Current
		}
	}
	kept, redeemable := 0, c.sumsOfWaiting()
	ws.Waiting = slices.DeleteFunc(ws.Waiting, func(w Withdrawal) bool {
		lacksPromise := w.PromiseBy != 0 && height >= w.PromiseBy
		isBeyondItsSum := w.PromiseBy == 0 && c.rest(redeemable, w.From) == uint256.Int{}
		if w.Credited != w.Amount && !lacksPromise && !isBeyondItsSum && !isLeaving && kept < maxWaiting {
			kept++
			return false
		}
		c.Stray = least(*c.Stray.Add(&c.Stray, new(w.Rest())), ledger.MaxAmount)
		ws.Logs[ws.Current] = append(ws.Logs[ws.Current], w)
		return true
	})
}

// continueWithdrawals makes a chain's withdrawals agree with its surviving blocks, and returns as deposits what the undone ones
// had brought to the ledger. The record may have lost the others' promises, so it asks for none. It renews no cap.
func (c *Chain) continueWithdrawals(s *Survivor) (undone []Deposit) {
	ws := &c.Book.Withdrawals
	unknown := map[common.Hash]Deposit{}
	for _, d := range s.Withdrawals {
		unknown[d.TxHash] = d
	}
	isUndone := func(w *Withdrawal) bool {
		nonce, _ := s.Account(w.From)
		if d, hasSurvived := unknown[w.TxHash]; hasSurvived {
			w.Block = d.Block
			delete(unknown, w.TxHash)
		} else if nonce <= w.Nonce || w.Block > s.Proven {
			c.Deposited.Sub(&c.Deposited, &w.Credited)
			undone = append(undone, Deposit{From: w.From, Amount: w.Credited, OperatorNonce: noOperatorNonce, Block: w.Block})
			return true
		}
		return false
	}
	for _, list := range []*[]Withdrawal{&ws.Logs[0], &ws.Logs[1], &ws.Waiting} {
		var kept []Withdrawal
		for _, w := range *list {
			if w.PromiseBy = 0; !isUndone(&w) {
				kept = append(kept, w)
			}
		}
		*list = kept
	}
	for _, d := range s.Withdrawals {
		if _, isUnknown := unknown[d.TxHash]; isUnknown && d.Block > ws.ForgottenUpTo {
			ws.Waiting = append(ws.Waiting, Withdrawal{TxHash: d.TxHash, From: d.From, Nonce: d.Nonce, Block: d.Block, Amount: d.Amount})
		}
	}
	ws.ForgottenUpTo, ws.Carried = min(ws.ForgottenUpTo, s.Head.Number), nil
	for _, d := range s.CarriedWithdrawals {
		ws.Carried = append(ws.Carried, d.TxHash)
	}
	return undone
}
