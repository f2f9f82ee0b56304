package admission

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/keelhaul/keelhaul/internal/platform/checkpoint"
	"github.com/keelhaul/keelhaul/internal/platform/checkpoint/memlog"
)

// decisionsDigest applies entries to a book, and hashes every promise and refusal.
func decisionsDigest(r *rig, entries [][]byte) (sum common.Hash) {
	for _, data := range entries {
		r.log = append(r.log, data)
		r.Apply(r.last(), r.decode(r.last().Index), func(decisions *Decisions) {
			for _, d := range decisions.List {
				text := fmt.Appendf(sum[:], "%d %d %d", uint8(d.Refusal), d.Chain, d.Number)
				if d.Batch != nil {
					text = append(text, d.Batch.Statement(int(d.Sequence()-d.Batch.First))...)
				}
				sum = crypto.Keccak256Hash(text)
			}
		})
	}
	return sum
}

// A recordedRun is a random history that an earlier release has played.
type recordedRun struct {
	Log        [][]byte // from index 1
	Checkpoint []byte   // as checkpoint.Store.Send writes it
	At         uint64   // the checkpoint's last entry
	// Whole is the decisionsDigest of the log, and Rest that of the entries after the checkpoint.
	Whole, Rest common.Hash
}

func TestEntriesOfRules5GiveThePromisesThatTheyGave(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	zipped, err := os.ReadFile("testdata/rules5.rlp.gz")
	check(err)
	unzipped, err := gzip.NewReader(bytes.NewReader(zipped))
	check(err)
	var run recordedRun
	check(rlp.Decode(unzipped, &run))

	replayed, restored := newHistory(t, 0).rig, newHistory(t, 0).rig
	replayed.Book, replayed.log = New(replayed.genesis), make([][]byte, 1)
	restored.log, restored.disk = append(make([][]byte, 1), run.Log[:run.At]...), memlog.NewDisk(len(Streams))
	_, err = checkpoint.Receive(bufio.NewReader(bytes.NewReader(run.Checkpoint)), restored.disk.Logs(), restored.entry,
		func(*checkpoint.Reader) error { return nil })
	check(err)
	restored.restart()
	if decisionsDigest(replayed, run.Log) != run.Whole || decisionsDigest(restored, run.Log[run.At:]) != run.Rest {
		t.Fatal("the decisions have changed")
	}
	if restored.Rules != Rules5 || replayed.Fingerprint() != restored.Fingerprint() {
		t.Fatalf("the books differ, or have gone on to rules %d", restored.Rules)
	}
}

func TestRulesStartAtAnEntryAndNeverGoBack(t *testing.T) {
	r := newRig(t)
	r.Rules = Rules5
	for _, step := range [][2]Rules{{Rules5, Rules5}, {Rules6, Rules6}, {Rules5, Rules6}} {
		r.apply(Entry{Rules: step[0]})
		r.save(0)
		r.restart()
		if r.Rules != step[1] {
			t.Fatalf("after an entry under rules %d, rules %d are in force", step[0], r.Rules)
		}
	}
	for _, unknown := range []Rules{Rules5 - 1, LatestRules + 1} {
		_, entryErr := DecodeEntry((&Entry{Rules: unknown}).Encode())
		_, headErr := new(savedHead).decode([]byte{0xc1, byte(unknown)}, r.genesis)
		for _, err := range []error{entryErr, headErr} {
			if err == nil || !strings.Contains(err.Error(), "run the release that wrote it") {
				t.Errorf("rules %d got %v", unknown, err)
			}
		}
	}
}

func TestTheFirstEntryOfNewRulesClosesNoChain(t *testing.T) {
	r := newRig(t)
	r.Rules = Rules7
	r.windows = nil // A leader sends only those that have changed.
	r.promised(spend{from: 1})
}
