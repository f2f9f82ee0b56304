package transit

import (
	"cmp"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/payments"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/record/ledger"
	"github.com/keelhaul/keelhaul/promise"
)

// A successor's ledger is the newest cashbook. Each chain continues from its last surviving block, which may lie before or after
// the last that the cashbook knows, but has no payout that the cashbook lacks. So only the place of the ether changes here, and
// not its owner. The one exception is an undone deposit that was spent, for which the operator pays.

// A Survivor is what a successor continues of one chain.
type Survivor struct {
	// Head is the last block, and Proven the last that is known to be a final one.
	Head   protocol.Header
	Proven promise.BlockNumber
	// Headers has some of the blocks before Head, in any order. They only tell which block has credited a payout.
	Headers []protocol.Header
	// Transfers has, in order, those of the surviving blocks after Proven, and after the last that the cashbook has as final.
	// Carried has those that the chain had received for later blocks, which it seals in the successor.
	Transfers, Carried []Transfer
	// Withdrawals and CarriedWithdrawals are the same for users' withdrawals, which those two leave out.
	Withdrawals, CarriedWithdrawals []Deposit
	// Account returns an address's nonce and balance after Head.
	Account func(common.Address) (nonce uint64, balance uint256.Int)
}

// A Transfer is a payment to the deposit vault.
type Transfer struct {
	Deposit
	Purpose Purpose
}

// An Unannounced deposit counts in a successor, although its operator transaction is lost.
type Unannounced struct {
	Transfer
	Chain uint64 // an index into the registry
}

// An Outcome says what has become of one chain's ether.
type Outcome struct {
	// Repeated counts the undone payouts that the chain credits again. Unlogged ones are from before release 6, and lost.
	Repeated, Unlogged uint64
	// TakenBack sums the undone deposits, and Spent is the part of that for which the operator pays.
	TakenBack, Spent uint256.Int
	// Stray is by how much the deposit vault holds more than was known.
	Stray uint256.Int
	// LacksSurety says that the chain gets no promises, because an undone deposit was all that its surety had.
	LacksSurety bool
	// KeepsCap says the same of a chain that needs no surety, and so gets promises. Its withdrawals still have their cap.
	KeepsCap bool
}

// Covers reports whether each payout that a chain's block and those before it have credited has left this ledger.
func (c *Chain) Covers(h *protocol.Header) bool {
	paid := payments.Decode(h.Payments)
	if paid.PayoutCount > c.Ordered() || paid.PayoutCount < uint64(len(paid.Payouts)) {
		return false
	}
	for i, listed := range paid.Payouts {
		p, isKnown := c.payoutAt(paid.PayoutCount - uint64(len(paid.Payouts)-i))
		if isKnown && (p.Account != listed.Account || p.Nonce != listed.Nonce || p.To != listed.To || p.Amount != listed.Amount) {
			return false
		}
	}
	return true
}

// payoutAt returns the payout with an index below Ordered, unless it was credited before the log began.
func (c *Chain) payoutAt(index uint64) (p LoggedPayout, isKnown bool) {
	switch {
	case index >= c.Credited:
		return logEntryOf(c.queue[index-c.Credited]), true
	case c.Book == nil || c.Credited-index > uint64(len(c.Book.Log)):
		return p, false
	}
	return c.Book.Log[len(c.Book.Log)-int(c.Credited-index)], true
}

// A Succession continues the chains of a network that ends.
type Succession struct {
	Rules *genesis.Genesis
	// Transit must have its books, and Ledger no reserves.
	Transit *Transit
	Ledger  *ledger.Ledger
	// PurposeOf returns what a deposit is for.
	PurposeOf func(*Deposit) Purpose
	// Refunded returns what the refunds from a chain have given to each address.
	Refunded func(chain int) map[common.Address]uint256.Int
}

// Continue makes the ledger agree with the chains. A chain's survivor is nil if its balances count no more.
func (s *Succession) Continue(survivors []*Survivor) []Outcome {
	outcomes, undone := make([]Outcome, len(survivors)), make([][]Deposit, len(survivors))
	for chain, survivor := range survivors {
		if survivor == nil {
			continue
		}
		c := s.Transit.Chains[chain]
		c.unstage()
		if c.Surety != nil {
			c.Surety.After = min(c.Surety.After, survivor.Head.Number, survivor.Proven)
		}
		outcomes[chain].Repeated, outcomes[chain].Unlogged = s.undoPayouts(chain, payments.Decode(survivor.Head.Payments).PayoutCount)
		c.creditUpTo(survivor)
		undone[chain] = append(c.undoDeposits(survivor), c.continueWithdrawals(survivor)...)
		c.revokeForgiveness(undone[chain], survivor.Head.Number)
		s.landTransfers(chain, survivor)
	}
	for chain, survivor := range survivors { // Only now has the ledger all deposits, out of which it can take others back.
		for _, d := range undone[chain] {
			o := &outcomes[chain]
			o.TakenBack.Add(&o.TakenBack, &d.Amount)
			o.Spent.Add(&o.Spent, new(s.Transit.takeBack(s.Rules, s.Ledger, s.PurposeOf(&d), &d)))
		}
		if survivor != nil {
			s.countVault(chain, survivor, &outcomes[chain])
		}
	}
	for _, d := range slices.Concat(undone...) {
		if c := s.Transit.guaranteed(s.Rules, s.PurposeOf(&d)); c != nil && c.Surety != nil && c.Surety.Amount.IsZero() {
			chain := slices.Index(s.Transit.Chains, c)
			s.unpledge(chain)
			outcomes[chain].LacksSurety = c.Surety != nil && s.Rules.Chains[chain].IsOpen()
			outcomes[chain].KeepsCap = c.Surety == nil && s.Rules.Chains[chain].IsOpen()
		}
	}
	for chain := range outcomes {
		book := s.Transit.Chains[chain].Book
		book.Shortfall.Add(&book.Shortfall, new(s.Ledger.ChargeOperator(payments.DepositVault, outcomes[chain].Spent)))
	}
	s.Ledger.TakeEntries() // They belong to no block.
	return outcomes
}

// unpledge gives a chain with an empty surety the one that it had before any deposit, if none of those is left.
func (s *Succession) unpledge(chain int) {
	c, rules := s.Transit.Chains[chain], &s.Rules.Chains[chain]
	isPledge := func(d Deposit) bool { return d.From == c.Surety.Guarantor && s.PurposeOf(&d) == ForSurety(rules.Name) }
	hasPledge := func(source *Chain) bool { return slices.ContainsFunc(source.Landed, isPledge) }
	if slices.ContainsFunc(s.Transit.Chains, hasPledge) {
		return
	}
	if c.Surety = nil; NeedsSurety(s.Rules, rules, rules.FeeRecipient) {
		c.Surety = new(Surety)
	}
	c.Book.Withdrawals.HasLostSurety = true
}

// undoPayouts makes a chain's payouts from an index on pending again.
func (s *Succession) undoPayouts(chain int, first uint64) (repeated, unlogged uint64) {
	c := s.Transit.Chains[chain]
	count := c.Credited - min(first, c.Credited)
	repeated = min(count, uint64(len(c.Book.Log)))
	kept := len(c.Book.Log) - int(repeated)
	recent := map[uint64]*Payout{} // by index
	for _, a := range s.Transit.Accounts {
		for _, p := range a.Recent {
			if p.Chain == uint64(chain) && p.Stage == Credited && p.Index >= first {
				recent[p.Index] = p
			}
		}
	}
	var again []*Payout
	for i, logged := range c.Book.Log[kept:] {
		p := recent[c.Credited-repeated+uint64(i)]
		if p == nil { // The order then lacks its signature, which only the ledger had to check.
			p = &Payout{Chain: uint64(chain), TimeMs: logged.TimeMs, Tag: logged.Tag, Order: promise.Payout{
				Account: logged.Account, Nonce: logged.Nonce, ChainID: s.Rules.Chains[chain].ChainID, To: logged.To, Amount: logged.Amount,
			}}
			a := s.Transit.Account(logged.Account)
			a.Recent = append(a.Recent, p)
		}
		p.Stage, p.Block, again = Pending, 0, append(again, p)
		c.PaidIn.Sub(&c.PaidIn, &logged.Amount)
	}
	for _, a := range s.Transit.Accounts {
		a.sort()
	}
	c.Credited, c.Book.Log, c.queue = c.Credited-count, c.Book.Log[:kept], append(again, c.queue...)
	for i, p := range c.queue {
		p.Index, p.RecordedAt = c.Credited+uint64(i), 0 // The successor's blocks count from 0.
	}
	return repeated, count - repeated
}

// creditUpTo credits the pending payouts that the surviving blocks have.
func (c *Chain) creditUpTo(s *Survivor) {
	headers := append(slices.Clone(s.Headers), s.Head)
	slices.SortFunc(headers, func(a, b protocol.Header) int { return cmp.Compare(a.Number, b.Number) })
	last := min(payments.Decode(s.Head.Payments).PayoutCount, c.Ordered())
	for _, h := range headers {
		for count := min(payments.Decode(h.Payments).PayoutCount, last); c.Credited < count; {
			c.creditNext(h.Number)
		}
	}
}

func indexOf(transfers []Transfer, d *Deposit) int {
	return slices.IndexFunc(transfers, func(t Transfer) bool { return t.TxHash == d.TxHash })
}

// undoDeposits returns the landed deposits that the surviving chain lacks. An announced one is awaited again, if the chain can
// still pay it.
func (c *Chain) undoDeposits(s *Survivor) (undone []Deposit) {
	c.Awaited = slices.DeleteFunc(c.Awaited, func(d Deposit) bool { return d.IsUnannounced() })
	var kept []Deposit
	for _, d := range c.Landed {
		nonce, _ := s.Account(d.From)
		if i := indexOf(s.Transfers, &d); i >= 0 {
			d.Block = s.Transfers[i].Block
		} else if nonce <= d.Nonce || d.Block > s.Proven {
			c.Deposited.Sub(&c.Deposited, &d.Amount)
			undone = append(undone, d)
			if d.Block = 0; nonce <= d.Nonce && !d.IsUnannounced() {
				c.Awaited = append(c.Awaited, d)
			}
			continue
		}
		kept = append(kept, d)
	}
	c.Landed = kept
	return undone
}

// landTransfers applies step 1 to the surviving transfers that have not landed yet. One whose announcement is lost goes by its data.
// A chain with a surety could have invented that one, so there it is stray, and the operator says whose it is.
func (s *Succession) landTransfers(chain int, survivor *Survivor) {
	c := s.Transit.Chains[chain]
	await := func(t *Transfer) {
		isThisOne := func(d Deposit) bool { return d.TxHash == t.TxHash }
		if !c.IsCapped() && !slices.ContainsFunc(c.Awaited, isThisOne) && !slices.ContainsFunc(c.Landed, isThisOne) {
			c.Awaited = append(c.Awaited, t.unannounced())
		}
	}
	for _, t := range survivor.Transfers {
		await(&t)
		for _, d := range s.Transit.Land(s.Rules, chain, t.Block, t.TxHash[:]) {
			s.Transit.Complete(s.Rules, s.Ledger, s.PurposeOf(&d), &d)
		}
	}
	for _, t := range survivor.Carried {
		await(&t)
	}
}

func (t *Transfer) unannounced() Deposit {
	return Deposit{TxHash: t.TxHash, From: t.From, Nonce: t.Nonce, Amount: t.Amount, OperatorNonce: noOperatorNonce, Data: t.Purpose}
}

// countVault compares the deposits with what the vault holds. A contract may have paid it, and that payment may be undone after its
// refund. Ether from an unknown payer waits for a refund too.
func (s *Succession) countVault(chain int, survivor *Survivor, o *Outcome) {
	c := s.Transit.Chains[chain]
	_, balance := survivor.Account(payments.DepositVault)
	held := excess(balance, *new(s.Rules.FundingOf(chain)).Of(&payments.DepositVault))
	held = excess(held, c.Book.Withdrawals.WaitingSum()) // That part has its owners.
	owed := c.awaitingRefund(s.Refunded(chain))          // So has this one.
	missing := excess(c.Deposited, excess(held, owed))
	c.Deposited.Sub(&c.Deposited, &missing)
	stray := least(excess(held, c.Deposited), ledger.MaxAmount)
	o.Stray, c.Stray = excess(stray, c.Stray), stray
	o.TakenBack.Add(&o.TakenBack, &missing)
	o.Spent.Add(&o.Spent, &missing)
}

// Unannounced returns the deposits that have no operator transaction.
func (t *Transit) Unannounced() (all []Unannounced) {
	for chain, c := range t.Chains {
		for _, d := range slices.Concat(c.Landed, c.Awaited) {
			if d.IsUnannounced() {
				all = append(all, Unannounced{Transfer{d, d.Data}, uint64(chain)})
			}
		}
	}
	return all
}
