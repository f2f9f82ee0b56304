package history

import (
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/testing/workload"
	"github.com/keelhaul/keelhaul/promise"
)

const perShare = 5000 // several chunks

// request returns the i-th request of a test history. Every third request has a receipt.
func request(i int) *Request {
	r := &Request{Sender: uint32(i), Scheduled: Time(i), Legs: []Leg{{Nonce: 3, Hash: common.Hash{byte(i)}}}}
	if i%3 == 0 {
		r.Outcome = Promised
		r.Receipt = &Receipt{Sequence: promise.Sequence(i), Beneficiary: common.Address{1}}
	}
	return r
}

// writeShare writes the history of one of three shares, which holds every third request.
func writeShare(t *testing.T, share int, startMs int64) string {
	dir := filepath.Join(t.TempDir(), "history")
	w, err := Create(dir, &Run{
		Genesis:  genesis.Default(time.UnixMilli(1)),
		Workload: new(workload.Workload),
		StartMs:  startMs,
		Share:    share,
		Shares:   3,
	})
	if err != nil {
		t.Fatal(err)
	}
	for i := range perShare {
		w.Requests.Add(request(3*i + share))
	}
	if err := w.Close(); err != nil {
		t.Fatal(err)
	}
	return dir
}

func TestSharesMergeInOrderOfTime(t *testing.T) {
	r, err := Open(writeShare(t, 2, 0), writeShare(t, 0, 0), writeShare(t, 1, 0))
	if err != nil {
		t.Fatal(err)
	}
	all := slices.Collect(r.Requests)
	if len(all) != 3*perShare || r.Err() != nil {
		t.Fatalf("read %d requests: %v", len(all), r.Err())
	}
	for i, got := range all {
		if !reflect.DeepEqual(got, request(i)) {
			t.Fatalf("request %d is %+v", i, got)
		}
	}
}

func TestOnlyAWholeRunOpens(t *testing.T) {
	a := writeShare(t, 0, 0)
	b := writeShare(t, 1, 0)
	for want, dirs := range map[string][]string{
		"every share":  {a, b},
		"share, once":  {a, b, b},
		"of one run":   {a, b, writeShare(t, 2, 2000)},
		"no such file": {t.TempDir()},
	} {
		if _, err := Open(dirs...); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestALostEndIsAnError(t *testing.T) {
	dirs := []string{writeShare(t, 0, 0), writeShare(t, 1, 0), writeShare(t, 2, 0)}
	segments, _ := filepath.Glob(filepath.Join(dirs[1], requestsStream, "*"))
	if err := os.Truncate(segments[0], 3*chunkBytes/2); err != nil {
		t.Fatal(err)
	}
	r, err := Open(dirs...)
	if err != nil {
		t.Fatal(err)
	}
	if all := slices.Collect(r.Requests); r.Err() == nil {
		t.Errorf("read %d of %d requests without an error", len(all), 3*perShare)
	}
}
