package rules_test

import (
	"bytes"
	"os"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"
	"pgregory.net/rapid"

	"github.com/keelhaul/keelhaul/internal/oracle/record"
	"github.com/keelhaul/keelhaul/internal/oracle/rules"
	"github.com/keelhaul/keelhaul/internal/oracle/rules/rulestest"
)

func tempDir(t *rapid.T) string {
	dir, err := os.MkdirTemp("", "keelhaul-test-")
	must(t, err)
	t.Cleanup(func() { os.RemoveAll(dir) })
	return dir
}

func newLiar(t *rapid.T) (l *rulestest.RandomPlayer, blocks int) {
	draw := func(n int) int { return rapid.IntRange(0, n-1).Draw(t, "") }
	return &rulestest.RandomPlayer{Game: rulestest.NewGame(t, rulestest.SmallGenesis(), tempDir(t)), Draw: draw}, rapid.IntRange(20, 60).Draw(t, "blocks")
}

func TestUnitsAreConservedUnderAnyHistory(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		l, blocks := newLiar(t)
		held := func() uint64 {
			sum := new(uint256.Int).Add(&l.Ledger.Escrow, &l.Ledger.Bond)
			for _, account := range l.Ledger.Accounts() {
				sum.Add(sum, &account.Balance)
			}
			return sum.Add(sum, &l.Ledger.Burned).Uint64()
		}
		for range blocks {
			before, due := held(), uint64(0)
			for _, w := range l.Ledger.Withdrawals {
				if w.Due <= l.Height+1 {
					due += w.Amount.Uint64()
				}
			}
			l.Deposited = 0
			l.PlayBlock()
			if left := before + l.Deposited - held(); left > due {
				t.Fatalf("in block %d, %d units left with withdrawals of %d due", l.Height, int64(left), due)
			}
			if b := l.Ledger; b.Reserved.Gt(&b.Escrow) || !b.Debt.IsZero() && !b.Bond.IsZero() {
				t.Fatalf("in block %d the totals are %+v", l.Height, b.Totals)
			}
		}
		l.EndBlocksUntil(l.Height + 25)
		wantEveryPenaltyPaidOrOwedOnce(l)
	})
}

func wantEveryPenaltyPaidOrOwedOnce(l *rulestest.RandomPlayer) {
	if l.Pending > 0 || !l.Ledger.Reserved.IsZero() || !l.Ledger.Unbacked.IsZero() {
		l.T.Fatalf("after every deadline, %d promises are open, and the totals are %+v", l.Pending, l.Ledger.Totals)
	}
	judged, broken, penalties := map[common.Hash]bool{}, uint64(0), uint64(0)
	for _, p := range l.Made {
		v, err := l.Verdict(p.Sequence, p.Hash(), l.Store)
		if must(l.T, err); v == nil || judged[p.Hash()] {
			continue
		}
		if judged[p.Hash()] = true; !announces(l.Verdicts[v.JudgedAt-1], v) {
			l.T.Fatalf("the verdict %+v is not in its block's ruling, %+v", v, l.Verdicts[v.JudgedAt-1])
		}
		if v.Missed != 0 {
			broken, penalties = broken+1, penalties+p.Penalty.Uint64()
		}
	}
	got := l.Ledger.Debt.Uint64()
	for _, account := range l.Ledger.Accounts() {
		if account.Address != rulestest.Reporter {
			got += account.Balance.Uint64()
		}
	}
	if l.Broken != broken || l.Honored+l.Broken != uint64(len(judged)) || got != penalties {
		l.T.Fatalf("%d promises, %d of them broken for %d, came to %+v and %d paid or owed", len(judged), broken, penalties, l.Tally, got)
	}
}

func announces(ruling *record.BlockVerdicts, v *record.Verdict) bool {
	for _, span := range ruling.Honored {
		if v.Missed == 0 && uint64(v.Sequence-span.First) < span.Count {
			return true
		}
	}
	for _, breach := range ruling.Broken {
		if breach.PromiseHash == v.PromiseHash && breach.Missed == v.Missed {
			return true
		}
	}
	return false
}

func TestRestartsAndPruningNeverChangeTheFold(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		l, blocks := newLiar(t)
		frugal, store := rules.NewState(l.Config), rulestest.NewStore(t, tempDir(t))
		for range blocks {
			l.PlayBlock()
			b, err := record.Decode(l.Blocks[l.Height-1].Bytes)
			must(t, err)
			ruling, err := frugal.ApplyBlock(b, store)
			must(t, err)
			must(t, store.Append(b, ruling))
			must(t, store.Prune(frugal.OldestNeeded(), 0, 0))
			if !bytes.Equal(frugal.Checkpoint(), l.Checkpoint()) {
				t.Fatalf("the states differ after block %d", l.Height)
			}
			frugal, err = rules.Restore(l.Config, frugal.Checkpoint())
			must(t, err)
		}
	})
}
