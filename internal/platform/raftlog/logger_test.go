package raftlog

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/raftlog/storage"
)

func TestRaftsLogGoesToTheNodesLogWithinABound(t *testing.T) {
	var out strings.Builder
	now, host := time.Unix(0, 0), new(nullHost)
	c := testConfig("alone", []string{"alone", "second", "third"}, 0)
	c.Log = slog.New(slog.NewTextHandler(&out, nil))
	r, err := New(now, c, storage.Stored{First: 1, Next: 1}, host, host)
	if err != nil {
		t.Fatal(err)
	}
	for minute := 1; minute <= 2; minute++ {
		for range raftLinesPerMinute {
			if err := r.raft.Campaign(); err != nil {
				t.Fatal(err)
			}
		}
		if lines := strings.Count(out.String(), `msg="raft: `); lines != minute*raftLinesPerMinute {
			t.Fatalf("raft has logged %d lines in %d minutes, want %d in each", lines, minute, raftLinesPerMinute)
		}
		r.Flush(now.Add(time.Minute))
	}
	if !strings.Contains(out.String(), "is starting a new election") {
		t.Fatalf("the log mentions no election:\n%s", &out)
	}
}
