package archive

import (
	"compress/gzip"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/ledger"
	"github.com/keelhaul/keelhaul/internal/record/rules"
	"github.com/keelhaul/keelhaul/internal/record/rules/rulestest"
)

// recordedSuccessors holds successors that release 5 (commit 3f7daad9) has made and judged. Their inheritances have advances,
// balances that a removed chain still owes, and presumed payments. No later release makes those, so the file is never rewritten.
const recordedSuccessors = "../testdata/successors-of-release-5.json.gz"

type recordedSuccessor struct {
	Name        string
	Genesis     *genesis.Genesis
	Inheritance []byte
	Blocks      [][]byte
	// Checkpoint is the state in the middle of the blocks.
	Checkpoint []byte
	// Outcomes has what outcomeOf gave after each block.
	Outcomes []string
}

func TestSuccessorsOfRelease5AreJudgedAsEver(t *testing.T) {
	file, err := os.Open(recordedSuccessors)
	must(t, err)
	defer file.Close()
	unzipped, err := gzip.NewReader(file)
	must(t, err)
	var successors []recordedSuccessor
	must(t, json.NewDecoder(unzipped).Decode(&successors))
	if len(successors) == 0 {
		t.Fatal("the file has no successor")
	}
	for _, s := range successors {
		t.Run(s.Name, func(t *testing.T) {
			must(t, s.Genesis.Succession.SetInheritance(s.Inheritance))
			saved, err := rules.Restore(s.Genesis, s.Checkpoint)
			must(t, err)
			for _, state := range []*rules.State{rules.NewState(s.Genesis), saved} {
				if got := s.replay(t, state); !slices.Equal(got, s.Outcomes[len(s.Outcomes)-len(got):]) {
					t.Fatalf("got\n%s\nwant\n%s", strings.Join(got, "\n"), strings.Join(s.Outcomes, "\n"))
				}
			}
		})
	}
}

// replay applies the blocks that follow a state, and returns their outcomes.
func (s *recordedSuccessor) replay(t *testing.T, state *rules.State) (outcomes []string) {
	start, fresh, store := state.Height, rules.NewState(s.Genesis), rulestest.NewStore(t, t.TempDir())
	for _, encoded := range s.Blocks {
		b, err := record.Decode(encoded)
		must(t, err)
		judge := state
		if b.Number <= start {
			judge = fresh
		}
		verdicts, err := judge.ApplyBlock(b, store)
		must(t, err)
		must(t, store.Append(b, verdicts))
		if b.Number > start {
			outcomes = append(outcomes, outcomeOf(state, verdicts))
		}
	}
	return outcomes
}

// outcomeOf describes a block's digest and verdicts, and all ether after it.
func outcomeOf(state *rules.State, verdicts *record.BlockVerdicts) string {
	l := state.Ledger
	text := fmt.Sprintf("%d %s honored %v escrow %d bond %d debt %d announced %d",
		state.Height, verdicts.Digest, verdicts.Honored, &l.Escrow, &l.Bond, &l.Debt, &l.Announced)
	for _, v := range verdicts.Broken {
		text += fmt.Sprintf(" broken %s:%b:%d", v.PromiseHash, v.Missed, &v.Paid)
	}
	accounts := l.Accounts()
	slices.SortFunc(accounts, func(a, b ledger.Account) int { return a.Address.Cmp(b.Address) })
	for _, a := range accounts {
		text += fmt.Sprintf(" %s:%d", a.Address, &a.Balance)
	}
	for chain := range state.Chains {
		text += fmt.Sprintf(" supply %d", new(state.Transit.Supply(state.Rules(), chain)))
	}
	return text
}
