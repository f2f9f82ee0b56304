package rules

import (
	"maps"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/ledger"
	"github.com/keelhaul/keelhaul/promise"
)

// This file opens the claim window again for the promises that a predecessor has lost or undone. Their holders had no cause to
// claim them in time.

// addLosses names the sequence numbers that have no statement, and the final blocks that are undone. It also adds the
// payments whose statements have not survived, so that no late claim gets them again.
func (b *bequest) addLosses() {
	for _, k := range b.openSkips() {
		b.estate.Unstated = append(b.estate.Unstated, k.Numbers)
		b.estate.Skipped = append(b.estate.Skipped, record.SkippedSpan{Numbers: k.Numbers, FirstDeadline: k.FirstDeadline})
	}
	b.estate.Unstated = append(b.estate.Unstated, record.Span{First: b.Recorded + 1, Count: uint64(record.MaxSequence - b.Recorded)})
	for chain, c := range b.remains.Chains {
		if final := b.Chains[chain].Final.Header.Number; c.Head < final && b.remains.Intact != nil {
			b.estate.Chains[chain].LastUndone = final
		}
	}
	if slices.ContainsFunc(b.estate.Chains, func(c record.ChainEvidence) bool { return c.LastUndone > 0 }) {
		b.estate.IntactAt, b.estate.Unexplained = b.remains.Intact.Height, b.unexplained()
	}
	for _, v := range b.result.Verdicts {
		delete(b.broken, v.PromiseHash)
	}
	b.result.Verdicts = slices.AppendSeq(b.result.Verdicts, maps.Values(b.broken))
}

// unexplained returns the penalties that each account has certainly got since Remains.Intact, in blocks that have not survived.
// That is its gain in those blocks, less all that they have awarded to anybody for other causes.
func (b *bequest) unexplained() (accounts []ledger.Account) {
	intact := b.remains.Intact
	explained := intact.awards()
	explained.add(b.genesis.Operator, above(b.withdrawn(), intact.withdrawn()))
	gains, sum := amounts{}, uint256.Int{}
	for address, awarded := range b.awards() {
		explained.add(address, b.paid[address])
		gains[address] = above(awarded, explained[address])
		sum.Add(&sum, new(gains[address]))
	}
	lostPenalties := above(above(b.penalized(), intact.penalized()), b.penalties)
	for address, gain := range gains {
		if certain := above(gain, above(sum, lostPenalties)); !certain.IsZero() {
			accounts = append(accounts, ledger.Account{Address: address, Balance: certain})
		}
	}
	sortAccounts(accounts)
	return accounts
}

// penalized sums the penalties that were paid at once, or are still owed.
func (s *State) penalized() uint256.Int { return *new(uint256.Int).Add(&s.Paid, &s.Ledger.Debt) }

// withdrawn sums the withdrawals that wait no longer.
func (s *State) withdrawn() (sum uint256.Int) {
	for i := range s.OperatorTxs {
		if tx := &s.OperatorTxs[i]; tx.Kind == record.Withdraw {
			sum.Add(&sum, &tx.Amount)
		}
	}
	return above(sum, s.Ledger.Announced)
}

// above returns a - b, or zero if b is larger.
func above(a, b uint256.Int) uint256.Int { return *a.Sub(&a, new(lesser(a, b))) }

// noteAwards counts what a surviving block has awarded. A payout that comes back is no award, so returns count only beside
// an operator transaction that brings ether from a chain.
func (b *bequest) noteAwards(block *record.Block, verdicts *record.BlockVerdicts) {
	for _, v := range verdicts.Broken {
		penalty := b.Ledger.Owed(v.PromiseHash)
		b.paid.add(v.Beneficiary, *penalty.Add(&penalty, &v.Paid))
		b.penalties.Add(&b.penalties, &penalty)
	}
	bringsEther := slices.ContainsFunc(block.Actions, func(encoded []byte) bool {
		a, err := record.DecodeAction(encoded)
		return err == nil && a.OperatorTx != nil && (a.OperatorTx.Balances != "" || a.OperatorTx.Kind == record.Refund)
	})
	for _, m := range verdicts.Movements {
		if m.Cause == ledger.Reward || (m.Cause == ledger.Returned && bringsEther) {
			b.paid.add(m.Account, m.Amount)
		}
	}
}

// findOlderRollups adds to each chain's runs the blocks from before the look-back in which an inherited promise has a leg. The
// kept legs of an undone bundle would otherwise count as missed.
func (b *bequest) findOlderRollups(first uint64, runs [][]record.HashRun) error {
	wanted := map[promise.Leg]bool{}
	for _, p := range b.result.Open {
		for _, leg := range p.Legs {
			if chain := b.genesis.ChainByID(leg.ChainID); chain >= 0 && leg.BlockNumber <= b.remains.Chains[chain].Shared && b.awaiting(&leg) == nil {
				wanted[promise.Leg{ChainID: leg.ChainID, BlockNumber: leg.BlockNumber}] = true
			}
		}
	}
	for number := first; number < b.OldestNeeded() && len(wanted) > 0; number++ {
		block, _, err := b.remains.Read(number)
		if err != nil {
			return err
		} else if block == nil {
			continue
		}
		for _, r := range block.Rollups {
			if wanted[promise.Leg{ChainID: r.Header.ChainID, BlockNumber: r.Header.Number}] {
				chain := b.genesis.ChainByID(r.Header.ChainID)
				runs[chain] = append(runs[chain], runOf(&r))
			}
		}
	}
	return nil
}

// amounts has wei by account.
type amounts map[common.Address]uint256.Int

func (m amounts) add(address common.Address, amount uint256.Int) {
	m[address] = *amount.Add(&amount, new(m[address]))
}

// awards returns all that the ledger has ever credited to each account, or owes it.
func (s *State) awards() amounts {
	all := amounts{}
	for _, a := range s.Ledger.Accounts() {
		all.add(a.Address, a.Balance)
	}
	for _, debt := range s.Ledger.Debts {
		all.add(debt.Beneficiary, debt.Amount)
	}
	if s.Transit != nil {
		for _, a := range s.Transit.Accounts {
			all.add(a.Address, *new(uint256.Int).Sub(&a.PaidOut, &a.Advance))
		}
	}
	return all
}

// wasSkipped reports whether an override still held a promise's window open when its network ended, whichever key signed it.
func (s *State) wasSkipped(by issuer, p *promise.Promise) bool {
	return slices.ContainsFunc(s.estates[by-1].Skipped, func(k record.SkippedSpan) bool {
		return k.Numbers.Has(p.Sequence) && p.Deadline >= k.FirstDeadline
	})
}

// wasUnstated reports whether a predecessor has lost a promise's statement.
func (s *State) wasUnstated(by issuer, p *promise.Promise) bool {
	return slices.ContainsFunc(s.estates[by-1].Unstated, func(numbers record.Span) bool { return numbers.Has(p.Sequence) })
}

// wasUndone reports whether a predecessor has lost the final block of one of a promise's legs.
func (s *State) wasUndone(by issuer, p *promise.Promise) bool {
	estate := &s.estates[by-1]
	return p.Deadline > estate.IntactAt && slices.ContainsFunc(p.Legs, func(leg promise.Leg) bool {
		c := s.evidenceOf(estate, &leg)
		return c != nil && c.Head < leg.BlockNumber && leg.BlockNumber <= c.LastUndone
	})
}
