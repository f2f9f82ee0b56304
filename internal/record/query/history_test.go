package query

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/core/api"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/platform/store"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/finder"
	"github.com/keelhaul/keelhaul/internal/record/rules"
	"github.com/keelhaul/keelhaul/internal/record/rules/rulestest"
	"github.com/keelhaul/keelhaul/internal/record/verdictstore"
	"github.com/keelhaul/keelhaul/internal/record/verdictstore/storetest"
	"github.com/keelhaul/keelhaul/promise"
)

// serveHistory returns the URL of an oracle that has a game's blocks, and has indexed them.
func serveHistory(t *testing.T, g *rulestest.Game, retainMiB int64) string {
	return serveIndexed(t, readyServiceOf(t, g, retainMiB))
}

func serveIndexed(t testing.TB, q *Service) string {
	height := q.store.Head().Height
	q.SetReady(true)
	q.ProveWith(func(context.Context) (uint64, error) { return height, nil })
	index := finder.New(disk.OS, t.TempDir(), q.blocks, slog.Default())
	var jobs sync.WaitGroup
	jobs.Go(func() { index.Keep(t.Context(), func() <-chan struct{} { return nil }) })
	jobs.Go(func() { q.keepProving(t.Context()) })
	t.Cleanup(jobs.Wait)
	for index.Last() < height || q.Stale() {
		time.Sleep(time.Millisecond)
	}
	server := httptest.NewServer(jsonrpc.Handler(q.MethodsWith(index)))
	t.Cleanup(server.Close)
	return server.URL
}

func statementOf(t testing.TB, url string, account common.Address, since time.Time) *client.Statement {
	s, err := client.NewRecord(url).Statement(t.Context(), account, since)
	must(t, err)
	return s
}

// The random game has hidden promises, repeated claims, conflicts, debts and their repayments.
// Guarantees: G54.
func TestAStatementLeadsFromNothingToTheLedgersBalance(t *testing.T) {
	g := rulestest.PlayedGame(t, 150)
	url, kindsSeen, judged := serveHistory(t, g, 99), map[string]int{}, map[client.Status]uint64{}
	accounts := map[common.Address]bool{rulestest.Reporter: true, g.Config.Operator: true}
	for _, b := range g.Blocks {
		for p := range b.Promises {
			accounts[p.Beneficiary] = true
		}
	}
	for account := range accounts {
		s := statementOf(t, url, account, time.Time{})
		if balance := g.Ledger.Balance(account); s.Pruned || s.Opening.Sign() != 0 || balance.CmpBig(s.Closing) != 0 {
			t.Errorf("%s goes from %v to %v, not from 0 to %v; pruned: %v", account, s.Opening, s.Closing, &balance, s.Pruned)
		}
		for _, row := range s.Rows {
			kindsSeen[row.Kind]++
			judged[row.Status]++
		}
		since := time.UnixMilli(int64(g.Blocks[70].TimeMs))
		want := slices.DeleteFunc(s.Rows, func(row client.StatementRow) bool { return row.Time.Before(since) })
		if later := statementOf(t, url, account, since); len(later.Rows) != len(want) {
			t.Errorf("the later part has %d rows, not %d", len(later.Rows), len(want))
		}
	}
	if judged[client.Honored] != g.Honored || judged[client.Broken] != g.Broken || judged[client.Pending] != g.Pending {
		t.Errorf("the statements have %v, and the record %+v", judged, g.Tally)
	}
	if kindsSeen["penalty"] == 0 || kindsSeen["repayment"] == 0 || kindsSeen["reward"] == 0 {
		t.Errorf("the game has only %v", kindsSeen)
	}
}

func TestPagesOfAStatementNeitherSkipNorRepeat(t *testing.T) {
	const count = 5000
	g := rulestest.SmallGame(t)
	g.EndBlock(g.OperatorTxOf(record.DepositEscrow, count, common.Address{}))
	for range count {
		g.AddStatement(g.Promise(1, g.Height+4, g.Leg(rulestest.Ferrow, 1, 0, 1)))
	}
	g.Seal(rulestest.Ferrow, 2)
	g.EndBlock()
	s := statementOf(t, serveHistory(t, g, 99), rulestest.Alice, time.Time{})
	if len(s.Rows) != 2*count || s.Opening.Sign() != 0 || s.Closing.Int64() != count {
		t.Fatalf("%d rows lead from %v to %v", len(s.Rows), s.Opening, s.Closing)
	}
	for i, row := range s.Rows {
		if int(row.Sequence) != 1+i%count || row.Kind != []string{"promise", "penalty"}[i/count] {
			t.Fatalf("row %d is %+v", i, row)
		}
	}
}

func TestAStatementSaysWhetherItsPeriodIsPruned(t *testing.T) {
	g := storetest.LongGame(t)
	url := serveHistory(t, g, 1)
	all := statementOf(t, url, rulestest.Alice, time.Time{})
	if balance := g.Ledger.Balance(rulestest.Alice); !all.Pruned || balance.CmpBig(all.Closing) != 0 {
		t.Errorf("the whole period: %+v", all)
	}
	if kept := statementOf(t, url, rulestest.Alice, all.From); kept.Pruned || len(kept.Rows) != len(all.Rows) {
		t.Errorf("the period that is kept: %+v", kept)
	}
	if err := jsonrpc.Call(t.Context(), url, nil, "keelhaul_findPromise", common.Hash{9, 9}, true); !errors.Is(err, refusal.Pruned) {
		t.Errorf("another oracle may know the hash, but this one says %v", err)
	}
}

func TestAnArchiveKeepsWhatItsRetentionWouldPrune(t *testing.T) {
	g, dir := storetest.LongGame(t), t.TempDir()
	must(t, verdictstore.KeepForGood(disk.OS, dir))
	storetest.Fill(t, g, dir, 1, g.Height)
	store := storetest.OpenStore(t, g, dir, 1)
	t.Cleanup(func() { store.Close() })
	if s := statementOf(t, serveIndexed(t, ForMember(g.Config, store)), rulestest.Alice, time.Time{}); s.Pruned || s.Opening.Sign() != 0 {
		t.Errorf("the statement begins at %v, with %v wei", s.From, s.Opening)
	}
}

// All hashes of a game share one key of the index.
// Guarantees: G54.
func TestAHashFindsItsNewestPromise(t *testing.T) {
	g := rulestest.SmallGame(t)
	bundle := g.AddStatement(g.Promise(7, 4, g.Leg(rulestest.Ferrow, 1, 0, 1), g.Leg(rulestest.Quay, 1, 0, 2)))
	g.Seal(rulestest.Ferrow, 1)
	g.Seal(rulestest.Quay, 0)
	g.EndBlock()
	again := g.AddStatement(g.Promise(8, 5, g.Leg(rulestest.Quay, 2, 0, 2)))
	hidden := g.Promise(9, 6, g.Leg(rulestest.Ferrow, 3, 0, 3))
	forged := g.Promise(9, 6, g.Leg(rulestest.Ferrow, 3, 1, 4))
	g.Seal(rulestest.Quay, 2)
	g.EndBlock(g.ClaimOf(hidden), &record.Action{Claim: g.Receipt(forged, rulestest.UnlistedKey)})
	url := serveHistory(t, g, 99)
	for tx, want := range map[byte]struct {
		promise []byte
		verdict string
	}{
		1: {bundle.AppendJSON(nil), "broken 7"}, 2: {again.AppendJSON(nil), "honored 0"},
		3: {hidden.AppendJSON(nil), "pending 0"}, 4: {nil, " 0"}, 5: {nil, " 0"},
	} {
		var found api.FoundPromise
		must(t, jsonrpc.Call(t.Context(), url, &found, "keelhaul_findPromise", rulestest.TxOf(tx)))
		if verdict := fmt.Sprint(found.Status, " ", found.Paid.ToInt()); !bytes.Equal(found.Promise, want.promise) || verdict != want.verdict {
			t.Errorf("transaction %d is %s in %s", tx, verdict, found.Promise)
		}
	}
}

// BenchmarkStatement reads the statement of an address that has every fourth promise.
func BenchmarkStatement(b *testing.B) {
	const blocks, promisesEach = 40, 10_000
	g := rulestest.NewGame(b, rulestest.SmallGenesis(), b.TempDir())
	network := &config.Network{Genesis: g.Config, Topology: config.Topology{Tuning: config.DefaultTuning()}}
	store, err := verdictstore.Open(b.Context(), network, "", b.TempDir(), slog.Default())
	must(b, err)
	b.Cleanup(func() { store.Close() })
	for block := range promise.BlockNumber(blocks) {
		for position := range promise.Position(promisesEach) {
			p := g.Promise(0, g.Height+4, g.Leg(rulestest.Ferrow, block+1, position, 1))
			p.Beneficiary[1] = byte(position % 4)
			g.AddStatement(p)
		}
		g.Seal(rulestest.Ferrow, bytes.Repeat([]byte{1}, promisesEach)...)
		g.EndBlock()
		must(b, store.Add(g.Blocks[block]))
	}
	url := serveIndexed(b, ForMember(g.Config, store))
	rows := 0
	for b.Loop() {
		rows += len(statementOf(b, url, rulestest.Alice, time.Time{}).Rows)
	}
	b.ReportMetric(float64(rows)/b.Elapsed().Seconds(), "rows/s")
}

func TestAPromiseThatIsClaimedBeforeItsStatementStaysAtItsClaim(t *testing.T) {
	g := rulestest.SmallGame(t)
	p := g.Promise(7, 6, g.Leg(rulestest.Ferrow, 1, 0, 1))
	g.EndBlock(g.ClaimOf(p))
	g.EndBlock()
	g.AddStatement(p)
	g.EndBlock()
	url := serveHistory(t, g, 99)
	if rows := statementOf(t, url, rulestest.Alice, time.Time{}).Rows; len(rows) != 1 || rows[0].SettlementBlock != 1 {
		t.Errorf("the whole period has %+v", rows)
	}
	if rows := statementOf(t, url, rulestest.Alice, time.UnixMilli(int64(g.Blocks[1].TimeMs))).Rows; len(rows) != 0 {
		t.Errorf("the period after the claim has %+v", rows)
	}
}

func TestAPromiseKeepsItsVerdictWhenOnlyItsLegsBlockIsPruned(t *testing.T) {
	g := rulestest.SmallGame(t)
	kept := g.Promise(1, 4, g.Leg(rulestest.Ferrow, 1, 0, 1))
	g.Seal(rulestest.Ferrow, 1)
	g.Seal(rulestest.Quay, bytes.Repeat([]byte{9}, 40_000)...) // That fills the first file of the record.
	g.EndBlock()
	g.AddStatement(kept)
	g.AddStatement(g.Promise(1, 4, g.Leg(rulestest.Ferrow, 1, 1, 2)))
	g.EndBlock()
	q := readyServiceOf(t, g, 1)
	for range 100 { // These are too few for the Store to prune by itself, which it does at no fixed moment.
		g.Seal(rulestest.Quay, bytes.Repeat([]byte{9}, 50)...)
		g.EndBlock()
		must(t, q.store.Add(g.Blocks[g.Height-1]))
	}
	must(t, q.blocks.Prune(2, 0, 0))
	if first, _ := q.blocks.Range(); first != 2 {
		t.Fatalf("the record begins with block %d", first)
	}
	s := statementOf(t, serveIndexed(t, q), rulestest.Alice, time.Time{})
	if !s.Pruned || len(s.Rows) != 3 || s.Rows[0].Status != client.Honored || s.Rows[1].Status != client.Broken {
		t.Errorf("the statement is %+v", s)
	}
}

func TestAGapThatStaysCountsAsPruned(t *testing.T) {
	g := storetest.LongGame(t)
	q := readyServiceOf(t, g, 99)
	storetest.DamageBlock(t, q.store.Dir(), g.Blocks[20])
	url := serveIndexed(t, q)
	var found api.FoundPromise
	if err := jsonrpc.Call(t.Context(), url, &found, "keelhaul_findPromise", common.Hash{9, 9}); !errors.Is(err, refusal.Unavailable) {
		t.Errorf("before a repair, the search gives %v", err)
	}
	lacksAll := func(_ context.Context, _ store.Span, read func(*bufio.Reader) error) error {
		return read(bufio.NewReader(bytes.NewReader(make([]byte, 8))))
	}
	_, _ = q.blocks.Repair(t.Context(), q.blocks.Holes(), []store.Peer{lacksAll}, nil)
	must(t, jsonrpc.Call(t.Context(), url, &found, "keelhaul_findPromise", common.Hash{9, 9}))
	if !found.IsPruned || uint64(found.SinceMs) != g.Blocks[21].TimeMs {
		t.Errorf("the search gives %+v", found)
	}
}

func TestASuccessorFindsAndListsThePromisesThatItHasJudged(t *testing.T) {
	old := rulestest.SmallGame(t)
	open := old.AddStatement(old.Promise(8, 6, old.Leg(rulestest.Ferrow, 1, 0, 1)))
	old.EndBlock()
	g := old.Successor(t, 1000, rules.ChainRemains{})
	g.EndBlock()
	url := serveHistory(t, g, 99)
	var found api.FoundPromise
	must(t, jsonrpc.Call(t.Context(), url, &found, "keelhaul_findPromise", rulestest.TxOf(1)))
	rows := statementOf(t, url, rulestest.Alice, time.Time{}).Rows
	if found.Status != "broken" || len(rows) != 2 || rows[0].Promise.Hash() != open.Hash() || rows[1].Kind != "penalty" {
		t.Errorf("the promise is %q, and the statement has %+v", found.Status, rows)
	}
}
