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

// A liar plays an operator who promises, hides, repeats and contradicts at random, and clients who answer in kind.
type liar struct {
	*game
	draw      func(n int) int // from 0 to n-1
	made      []*promise.Promise
	deposited uint64
}

func (l *liar) newPromise() *promise.Promise {
	p := l.promise(uint64(l.draw(400)), max(l.Height+uint64(l.draw(25)), 3)-3)
	p.Beneficiary = common.Address{byte(l.draw(3))}
	for range 1 + l.draw(2) {
		chain := l.draw(2)
		p.Legs = append(p.Legs, l.leg(chain, l.headers[chain].Number+uint64(l.draw(3)), uint32(l.draw(2)), byte(1+l.draw(2))))
	}
	l.made = append(l.made, p)
	return p
}

func (l *liar) oldPromise() *promise.Promise {
	if len(l.made) == 0 {
		return l.newPromise()
	}
	return l.made[len(l.made)-1-l.draw(min(len(l.made), 12))]
}

// playBlock makes and cuts one block.
func (l *liar) playBlock() *record.BlockVerdicts {
	var actions []*record.Action
	var move *record.OperatorTx
	for range l.draw(6) {
		switch l.draw(9) {
		case 0, 1:
			l.log(l.newPromise())
		case 2: // The statement of what may have been claimed first.
			if p := l.oldPromise(); p.Sequence == l.body.First+l.body.Count {
				l.log(p)
			}
		case 3, 4:
			l.seal(l.draw(2), []byte{byte(l.draw(3)), byte(l.draw(3))}[:l.draw(3)]...)
		case 5:
			actions = append(actions, l.claimOf(l.oldPromise()))
		case 6:
			actions = append(actions, l.claimOf(l.newPromise()))
		case 7:
			actions = append(actions, l.conflictOf(l.oldPromise(), l.newPromise()))
		case 8:
			move = l.moveOf(record.OperatorTxKind(l.draw(3)), uint64(1+l.draw(900)), common.Address{}).OperatorTx
		}
	}
	if move != nil {
		if actions = append(actions, &record.Action{OperatorTx: move}); move.Kind != record.Withdraw {
			l.deposited += move.Amount.Uint64()
		}
	}
	return l.cut(actions...)
}

func tempDir(t *rapid.T) string {
	dir, err := os.MkdirTemp("", "keelhaul-test-")
	must(t, err)
	t.Cleanup(func() { os.RemoveAll(dir) })
	return dir
}

func newLiar(t *rapid.T) (l *liar, blocks int) {
	draw := func(n int) int { return rapid.IntRange(0, n-1).Draw(t, "") }
	return &liar{game: newGame(t, smallGenesis(), tempDir(t)), draw: draw}, rapid.IntRange(20, 60).Draw(t, "blocks")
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
			l.deposited = 0
			l.playBlock()
			if left := before + l.deposited - held(); left > due {
				t.Fatalf("in block %d, %d units left with withdrawals of %d due", l.Height, int64(left), due)
			}
			if b := l.Ledger; b.Reserved.Gt(&b.Escrow) || !b.Debt.IsZero() && !b.Bond.IsZero() {
				t.Fatalf("in block %d the totals are %+v", l.Height, b.Totals)
			}
		}
		l.cutUntil(l.Height + 25)
		l.wantEveryPenaltyPaidOrOwedOnce()
	})
}

func (l *liar) wantEveryPenaltyPaidOrOwedOnce() {
	if l.Pending > 0 || !l.Ledger.Reserved.IsZero() || !l.Ledger.Unbacked.IsZero() {
		l.t.Fatalf("after every deadline, %d promises are open, and the totals are %+v", l.Pending, l.Ledger.Totals)
	}
	judged, broken, penalties := map[common.Hash]bool{}, uint64(0), uint64(0)
	for _, p := range l.made {
		v, err := l.Verdict(p.Sequence, p.Hash(), l.store)
		if must(l.t, err); v == nil || judged[p.Hash()] {
			continue
		}
		if judged[p.Hash()] = true; !announces(l.rulings[v.JudgedAt-1], v) {
			l.t.Fatalf("the verdict %+v is not in its block's ruling, %+v", v, l.rulings[v.JudgedAt-1])
		}
		if v.Missed != 0 {
			broken, penalties = broken+1, penalties+p.Penalty.Uint64()
		}
	}
	got := l.Ledger.Debt.Uint64()
	for _, account := range l.Ledger.Accounts() {
		if account.Address != reporter {
			got += account.Balance.Uint64()
		}
	}
	if l.Broken != broken || l.Honored+l.Broken != uint64(len(judged)) || got != penalties {
		l.t.Fatalf("%d promises, %d of them broken for %d, came to %+v and %d paid or owed", len(judged), broken, penalties, l.Tally, got)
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
		frugal, store := NewState(l.genesis), newStore(t, tempDir(t))
		for range blocks {
			l.playBlock()
			b, err := record.Decode(l.blocks[l.Height-1].Bytes)
			must(t, err)
			ruling, err := frugal.ApplyBlock(b, store)
			must(t, err)
			must(t, store.Append(b, ruling))
			must(t, store.Prune(frugal.oldestNeeded(), 0, 0))
			if !bytes.Equal(frugal.Checkpoint(), l.Checkpoint()) {
				t.Fatalf("the states differ after block %d", l.Height)
			}
			frugal, err = Restore(l.genesis, frugal.Checkpoint())
			must(t, err)
		}
	})
}
