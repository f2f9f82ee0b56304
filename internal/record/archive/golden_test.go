package archive

import (
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"os"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/rules"
	"github.com/keelhaul/keelhaul/internal/record/rules/rulestest"
)

var rewrite = flag.Bool("rewrite-golden", false, "write a new golden record; only for a new record.Version")

const (
	goldenGenesis = "../testdata/genesis.json"
	goldenDigests = "../testdata/digests.txt"
)

var goldenRecord = File{Path: "../testdata/" + fmt.Sprintf(archiveName, 1, 80), First: 1, Last: 80}

// Guarantees: G34.
func TestTheGoldenRecordIsJudgedAsEver(t *testing.T) {
	if *rewrite {
		writeGolden(t)
	}
	text, err := os.ReadFile(goldenGenesis)
	must(t, err)
	var g genesis.Genesis
	must(t, json.Unmarshal(text, &g))
	text, err = os.ReadFile(goldenDigests)
	must(t, err)
	want := strings.Split(string(text), "\n")

	state, store := rules.NewState(&g), rulestest.NewStore(t, t.TempDir())
	must(t, goldenRecord.Read(func(b *record.Block) error {
		verdicts, err := state.ApplyBlock(b, store)
		must(t, err)
		if got := goldenLine(b, verdicts); got != want[b.Number-1] {
			t.Fatalf("the rules or formats have changed, which needs a new record.Version:\n got %s\nwant %s",
				got, want[b.Number-1])
		}
		return store.Append(b, verdicts)
	}))
	if state.Honored == 0 || state.Broken == 0 || state.Ledger.Burned.IsZero() || state.Nonce() < 5 {
		t.Fatalf("the golden record is missing some kinds of event: %+v, %+v", state.Tally, state.Ledger.Totals)
	}
}

func goldenLine(b *record.Block, verdicts *record.BlockVerdicts) string {
	return fmt.Sprintf("%d %s", b.Number, verdicts.Digest)
}

func writeGolden(t *testing.T) {
	g := rulestest.PlayedGame(t, goldenRecord.Last)
	genesis, err := json.MarshalIndent(g.Config, "", "  ")
	must(t, err)
	var digests []byte
	must(t, disk.WriteFile(goldenRecord.Path, func(w io.Writer) error {
		for i, b := range g.Blocks {
			digests = fmt.Appendln(digests, goldenLine(b, g.Verdicts[i]))
			must(t, record.WriteChunk(w, b.Bytes))
		}
		return nil
	}))
	must(t, os.WriteFile(goldenGenesis, append(genesis, '\n'), 0o644))
	must(t, os.WriteFile(goldenDigests, digests, 0o644))
}

// FuzzApplyBlock applies any body that the block encoding admits.
func FuzzApplyBlock(f *testing.F) {
	must(f, goldenRecord.Read(func(b *record.Block) error {
		if len(b.Actions) > 0 && b.Number < 20 {
			f.Add(b.Count, b.Statements, b.Actions[0])
		}
		return nil
	}))
	store := rulestest.NewStore(f, f.TempDir())
	f.Fuzz(func(t *testing.T, count uint64, statements, action []byte) {
		state := rules.NewState(rulestest.SmallGenesis())
		body := &record.Body{First: 1, Count: count, Statements: statements, Actions: [][]byte{action}}
		if b, err := record.BuildBlock(1, 1, state.Hash, body); err == nil && state.CheckNextBlock(b) == nil {
			_, err = state.ApplyBlock(b, store)
			must(t, err)
		}
	})
}
