package rules_test

import (
	"bytes"
	"os"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"
	"pgregory.net/rapid"

	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/rules"
	"github.com/keelhaul/keelhaul/internal/record/rules/rulestest"
)

func tempDir(t *rapid.T) string {
	dir, err := os.MkdirTemp("", "keelhaul-test-")
	must(t, err)
	t.Cleanup(func() { os.RemoveAll(dir) })
	return dir
}

// newPlayer returns a player whose choices rapid draws, and the number of blocks to play.
func newPlayer(t *rapid.T) (player *rulestest.RandomPlayer, blocks int) {
	draw := func(n int) int { return rapid.IntRange(0, n-1).Draw(t, "") }
	return &rulestest.RandomPlayer{
			Game: rulestest.NewGame(t, rulestest.SmallGenesis(), tempDir(t)),
			Draw: draw,
		}, rapid.IntRange(20, 60).
			Draw(t, "blocks")
}

// Guarantees: G36.
func TestUnitsAreConservedUnderAnyHistory(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		player, blocks := newPlayer(t)
		held := func() uint64 {
			sum := new(uint256.Int).Add(&player.Ledger.Escrow, &player.Ledger.Bond)
			for _, account := range player.Ledger.Accounts() {
				sum.Add(sum, &account.Balance)
			}
			return sum.Add(sum, &player.Ledger.Burned).Uint64()
		}
		for range blocks {
			before, withdrawn, due := held(), player.Ledger.Balance(player.Config.Operator), uint64(0)
			for _, w := range player.Ledger.Withdrawals {
				if w.Due <= player.Height+1 {
					due += w.Amount.Uint64()
				}
			}
			player.Deposited = 0
			player.PlayBlock()
			if held() != before+player.Deposited {
				t.Fatalf("in block %d, %d wei and deposits of %d became %d", player.Height, before, player.Deposited, held())
			}
			if left := new(player.Ledger.Balance(player.Config.Operator)).Uint64() - withdrawn.Uint64(); left > due {
				t.Fatalf("in block %d, %d wei left with withdrawals of %d due", player.Height, int64(left), due)
			}
			b := player.Ledger
			debtBesideBond := !b.Debt.IsZero() && !b.Bond.IsZero()
			if b.Reserved.Gt(&b.Escrow) || debtBesideBond {
				t.Fatalf("in block %d the totals are %+v", player.Height, b.Totals)
			}
		}
		player.EndBlocksUntil(player.Height + 25)
		wantEveryPenaltyPaidOrOwedOnce(player)
	})
}

func wantEveryPenaltyPaidOrOwedOnce(player *rulestest.RandomPlayer) {
	if player.Pending > 0 || !player.Ledger.Reserved.IsZero() || !player.Ledger.Unbacked.IsZero() {
		player.T.Fatalf("after every deadline, %d promises are open, and the totals are %+v",
			player.Pending, player.Ledger.Totals)
	}
	judged, broken, penalties := map[common.Hash]bool{}, uint64(0), uint64(0)
	for _, p := range player.Made {
		v, err := player.Verdict(p.Sequence, p.Hash(), player.Store)
		must(player.T, err)
		if v == nil || judged[p.Hash()] {
			continue
		}
		judged[p.Hash()] = true
		if !listsVerdict(player.Verdicts[v.JudgedAt-1], v) {
			player.T.Fatalf("the verdict %+v is not in its block's verdicts, %+v", v, player.Verdicts[v.JudgedAt-1])
		}
		if v.Missed != 0 {
			broken++
			penalties += p.Penalty.Uint64()
		}
	}
	got := player.Ledger.Debt.Uint64()
	for _, account := range player.Ledger.Accounts() {
		if account.Address != rulestest.Reporter && account.Address != player.Config.Operator {
			got += account.Balance.Uint64()
		}
	}
	if player.Broken != broken || player.Honored+player.Broken != uint64(len(judged)) || got != penalties {
		player.T.Fatalf("%d promises, %d of them broken for %d, came to %+v and %d paid or owed",
			len(judged), broken, penalties, player.Tally, got)
	}
}

// listsVerdict reports whether a block's verdicts include v.
func listsVerdict(verdicts *record.BlockVerdicts, v *record.Verdict) bool {
	for _, span := range verdicts.Honored {
		if v.Missed == 0 && uint64(v.Sequence-span.First) < span.Count {
			return true
		}
	}
	for _, outcome := range verdicts.Broken {
		if outcome.PromiseHash == v.PromiseHash && outcome.Missed == v.Missed {
			return true
		}
	}
	return false
}

func TestRestartsAndPruningNeverChangeTheState(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		player, blocks := newPlayer(t)
		restarted, store := rules.NewState(player.Config), rulestest.NewStore(t, tempDir(t))
		for range blocks {
			player.PlayBlock()
			b, err := record.Decode(player.Blocks[player.Height-1].Bytes)
			must(t, err)
			verdicts, err := restarted.ApplyBlock(b, store)
			must(t, err)
			must(t, store.Append(b, verdicts))
			must(t, store.Prune(restarted.OldestNeeded(), 0, 0))
			if !bytes.Equal(restarted.Checkpoint(), player.Checkpoint()) {
				t.Fatalf("the states differ after block %d", player.Height)
			}
			restarted, err = rules.Restore(player.Config, restarted.Checkpoint())
			must(t, err)
		}
	})
}
