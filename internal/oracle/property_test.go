package oracle

import (
	"bytes"
	"os"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"
	"pgregory.net/rapid"

	"github.com/keelhaul/keelhaul/internal/oracle/record"
	"github.com/keelhaul/keelhaul/promise"
)

// A Liar plays an operator who promises, hides, repeats and contradicts at random, and clients who answer in kind.
type Liar struct {
	*Game
	Draw      func(n int) int // from 0 to n-1
	Made      []*promise.Promise
	Deposited uint64
}

func (l *Liar) newPromise() *promise.Promise {
	p := l.Promise(uint64(l.Draw(400)), max(l.Height+uint64(l.Draw(25)), 3)-3)
	p.Beneficiary = common.Address{byte(l.Draw(3))}
	for range 1 + l.Draw(2) {
		chain := l.Draw(2)
		p.Legs = append(p.Legs, l.Leg(chain, l.Headers[chain].Number+uint64(l.Draw(3)), uint32(l.Draw(2)), byte(1+l.Draw(2))))
	}
	l.Made = append(l.Made, p)
	return p
}

func (l *Liar) oldPromise() *promise.Promise {
	if len(l.Made) == 0 {
		return l.newPromise()
	}
	return l.Made[len(l.Made)-1-l.Draw(min(len(l.Made), 12))]
}

// PlayBlock makes and cuts one block.
func (l *Liar) PlayBlock() *record.BlockVerdicts {
	var actions []*record.Action
	var move *record.OperatorTx
	for range l.Draw(6) {
		switch l.Draw(9) {
		case 0, 1:
			l.Log(l.newPromise())
		case 2: // The statement of what may have been claimed first.
			if p := l.oldPromise(); p.Sequence == l.Body.First+l.Body.Count {
				l.Log(p)
			}
		case 3, 4:
			l.Seal(l.Draw(2), []byte{byte(l.Draw(3)), byte(l.Draw(3))}[:l.Draw(3)]...)
		case 5:
			actions = append(actions, l.ClaimOf(l.oldPromise()))
		case 6:
			actions = append(actions, l.ClaimOf(l.newPromise()))
		case 7:
			actions = append(actions, l.ConflictOf(l.oldPromise(), l.newPromise()))
		case 8:
			move = l.OperatorTxOf(record.OperatorTxKind(l.Draw(3)), uint64(1+l.Draw(900)), common.Address{}).OperatorTx
		}
	}
	if move != nil {
		if actions = append(actions, &record.Action{OperatorTx: move}); move.Kind != record.Withdraw {
			l.Deposited += move.Amount.Uint64()
		}
	}
	return l.EndBlock(actions...)
}

func tempDir(t *rapid.T) string {
	dir, err := os.MkdirTemp("", "keelhaul-test-")
	must(t, err)
	t.Cleanup(func() { os.RemoveAll(dir) })
	return dir
}

func newLiar(t *rapid.T) (l *Liar, blocks int) {
	draw := func(n int) int { return rapid.IntRange(0, n-1).Draw(t, "") }
	return &Liar{Game: NewGame(t, SmallGenesis(), tempDir(t)), Draw: draw}, rapid.IntRange(20, 60).Draw(t, "blocks")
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
		l.wantEveryPenaltyPaidOrOwedOnce()
	})
}

func (l *Liar) wantEveryPenaltyPaidOrOwedOnce() {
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
		if account.Address != Reporter {
			got += account.Balance.Uint64()
		}
	}
	if l.Broken != broken || l.Honored+l.Broken != uint64(len(judged)) || got != penalties {
		l.T.Fatalf("%d promises, %d of them broken for %d, came to %+v and %d paid or owed", len(judged), broken, penalties, l.Tally, got)
	}
}

func announces(ruling *record.BlockVerdicts, v *record.Verdict) bool {
	for _, span := range ruling.Honored {
		if v.Missed == 0 && v.Sequence-span.First < span.Count {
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
		frugal, store := NewState(l.genesis), NewStore(t, tempDir(t))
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
			frugal, err = Restore(l.genesis, frugal.Checkpoint())
			must(t, err)
		}
	})
}
