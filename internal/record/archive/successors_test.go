package archive

import (
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/payments"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/ledger"
	"github.com/keelhaul/keelhaul/internal/record/query"
	"github.com/keelhaul/keelhaul/internal/record/rules"
	"github.com/keelhaul/keelhaul/internal/record/rules/rulestest"
	"github.com/keelhaul/keelhaul/internal/record/transit"
	"github.com/keelhaul/keelhaul/internal/record/verdictstore/storetest"
)

// recordedSuccessors holds successors that release 5 (commit 3f7daad9) has made and judged. Their inheritances have advances,
// balances that a removed chain still owes, and presumed payments. No later release makes those, so no entry is ever rewritten.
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

func readSuccessors(t *testing.T) []recordedSuccessor {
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
		must(t, s.Genesis.Succession.SetInheritance(s.Inheritance))
	}
	return successors
}

func TestSuccessorsOfRelease5AreJudgedAsEver(t *testing.T) {
	for _, s := range readSuccessors(t) {
		t.Run(s.Name, func(t *testing.T) {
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

// Each is upgraded, and then loses its record. Only its pages are left.
func TestARecoveryPassesOnWhatRelease5HasLeftUnsettled(t *testing.T) {
	unsettled := func(from *transit.Transit, l *ledger.Ledger) string {
		text := fmt.Sprint(l.Escrow, l.Debt)
		for _, c := range from.Chains {
			text += fmt.Sprint(c.Advanced, c.Owed, c.PaidIn, c.Deposited)
		}
		for _, address := range []common.Address{rulestest.Bob, rulestest.AddressOf(rulestest.OperatorKey)} {
			a := from.Account(address)
			text += fmt.Sprint(a.Advance, a.Prepaid, a.AdvancedOn, a.Unused)
		}
		return text
	}
	for _, s := range readSuccessors(t) {
		g := rulestest.NewGame(t, s.Genesis, t.TempDir())
		g.Body = record.Body{First: s.Genesis.Succession.FirstSequence, MayStart: genesis.Release6}
		g.EndBlock(g.OperatorTxOf(record.StartRelease, uint64(genesis.Release6), common.Address{}))
		state := rules.NewState(s.Genesis)
		_, err := state.AdoptCashbook(g.Pages)
		must(t, err)
		remains := &rules.Remains{First: 1, NoteEther: func(int, transit.Outcome) error { return nil }}
		for chain, c := range g.Transit.Chains {
			survivor := &transit.Survivor{Head: g.Headers[chain], Proven: g.Headers[chain].Number}
			survivor.Head.Payments = (&payments.Payments{PayoutCount: c.Credited}).Encode()
			survivor.Account = func(common.Address) (uint64, uint256.Int) {
				return math.MaxUint64, *new(uint256.Int).Add(&c.Deposited, new(s.Genesis.FundingOf(chain)).Of(&payments.DepositVault))
			}
			remains.Chains = append(remains.Chains, rules.ChainRemains{Shared: survivor.Proven, Head: survivor.Proven, Survivor: survivor})
		}
		in, err := state.Bequeath(remains)
		must(t, err)
		if got, want := unsettled(in.Transit, &in.Ledger), unsettled(g.Transit, g.Ledger); got != want {
			t.Errorf("%s: got\n%s\nwant\n%s", s.Name, got, want)
		}
	}
}

func TestAVerdictsEventCountsWhatRelease5HasPresumedPaid(t *testing.T) {
	presumed := 0
	for _, s := range readSuccessors(t) {
		g := rulestest.NewGame(t, s.Genesis, t.TempDir())
		penalties := map[common.Hash]uint64{}
		for _, encoded := range s.Blocks {
			b, err := record.Decode(encoded)
			must(t, err)
			verdicts, err := g.ApplyBlock(b, g.Store)
			must(t, errors.Join(err, g.Store.Append(b, verdicts)))
			g.Blocks = append(g.Blocks, b)
			for p := range b.Claims {
				penalties[p.Hash()] = p.Penalty.Uint64()
			}
		}
		if presumed += len(g.Presumed); len(g.Presumed) == 0 || g.Broken == 0 {
			continue
		}
		q := query.ForMember(g.Config, storetest.FilledStore(t, g, 1024, g.Height))
		q.SetReady(true)
		member := httptest.NewServer(jsonrpc.Handler(q.Methods()))
		defer member.Close()
		seen := uint64(0)
		for event, err := range client.NewRecord(member.URL).Verdicts(t.Context(), client.Filter{From: 1}) {
			must(t, err)
			if want, isClaimed := penalties[event.PromiseHash]; isClaimed && event.Paid.Uint64() != want {
				t.Errorf("%s: a claim of %d wei was paid %d by its event", s.Name, want, event.Paid)
			}
			if seen++; seen == g.Broken {
				break
			}
		}
	}
	if presumed == 0 {
		t.Error("no successor presumes a payment")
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
