package query

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/record/finder"
	"github.com/keelhaul/keelhaul/internal/record/rules/rulestest"
)

// Guarantees: G44.
func TestALongQueryEndsOnceItsClientHasLeft(t *testing.T) {
	g := rulestest.SmallGame(t)
	g.AddStatement(g.Promise(0, 6, g.Leg(rulestest.Ferrow, 1, 0, 1)))
	g.Seal(rulestest.Ferrow, 1)
	g.EndBlock()
	q := readyServiceOf(t, g, 99)
	index := finder.New(disk.OS, t.TempDir(), q.blocks, slog.Default())
	ctx, leave := context.WithCancel(t.Context())
	indexed := make(chan struct{})
	go func() {
		defer close(indexed)
		index.Keep(t.Context(), func() <-chan struct{} { return nil })
	}()
	t.Cleanup(func() { <-indexed })
	for index.Last() < g.Height {
		time.Sleep(time.Millisecond)
	}
	leave()
	for name, params := range map[string]jsonrpc.Params{
		"keelhaul_getEvents":          {[]byte(`"verdicts"`), []byte(`{"from":"0x1"}`)},
		"keelhaul_getFullPages":       {[]byte(`"promises"`), []byte(`{"from":"0x1"}`), []byte(`"0x10"`)},
		"keelhaul_getSettlementBlock": {[]byte(`"0x1"`)},
		"keelhaul_getStatement":       {fmt.Appendf(nil, `{"beneficiary":%q}`, rulestest.Alice)},
		"keelhaul_findPromise":        {fmt.Appendf(nil, `%q`, rulestest.TxOf(1))},
	} {
		method := q.MethodsWith(index)[name]
		_, stayed := method(t.Context(), params)
		if _, left := method(ctx, params); stayed != nil || !errors.Is(left, refusal.Unavailable) {
			t.Errorf("%s ends with %v, and after its client has left with %v", name, stayed, left)
		}
	}
}

// Guarantees: G44.
func TestAPageOfAStatementReadsFewWholeBlocks(t *testing.T) {
	const claims = 3 * statementBlocks
	g := rulestest.SmallGame(t)
	for i := range claims {
		g.EndBlock(g.ClaimOf(g.Promise(0, 100, g.Leg(rulestest.Ferrow, 1, 0, byte(1+i)))))
	}
	url := serveHistory(t, g, 99)
	var first struct{ Rows []any }
	must(t, jsonrpc.Call(t.Context(), url, &first, "keelhaul_getStatement", object{"beneficiary": rulestest.Alice}))
	if all := statementOf(t, url, rulestest.Alice, time.Time{}).Rows; len(first.Rows) != statementBlocks || len(all) != claims {
		t.Errorf("the first page has %d of %d rows", len(first.Rows), len(all))
	}
}

func TestThePagesOfABusyBlockShareOneDecoding(t *testing.T) {
	g := rulestest.SmallGame(t)
	for range 4000 {
		g.AddStatement(g.Promise(0, 100, g.Leg(rulestest.Ferrow, 1, 0, 1)))
	}
	g.EndBlocksUntil(20)
	q := readyServiceOf(t, g, 99)
	first, err := q.blockOrGenesis(1)
	must(t, err)
	if second, err := q.blockOrGenesis(1); err != nil || second != first || second.Hash != g.Blocks[0].Hash {
		t.Errorf("the second page reads the block again, or ends with %v", err)
	}
}
