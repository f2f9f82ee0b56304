package replog

import (
	"encoding/binary"
	"io"
	"log/slog"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/keelhaul/keelhaul/internal/protocol"
)

// A replayer is the host and the machine of a follower that has just restarted.
type replayer struct {
	recorder
	source         string
	applied, saves int
}

func (h *replayer) FetchCheckpoint(from string, _ uint64)       { h.source = from }
func (h *replayer) SaveCheckpoint(Point, func(io.Writer) error) { h.saves++ }
func (h *replayer) Apply(uint64, []byte)                        { h.applied++ }

func TestALongReplayTakesAnotherFollowersState(t *testing.T) {
	const old, last = 2000, 2010 // 16 MiB are on its disk, and the leader adds a marker and some more
	for name, c := range map[string]struct {
		checkpointMiB int64
		otherIsFit    bool
		offered       Point
		source        string
		installed     bool
		saves         int
	}{
		"a long replay":         {32, true, Point{old + 5, 1}, "other", true, 0},
		"a short one":           {64, true, Point{}, "", false, 0},
		"only the leader's fit": {32, false, Point{}, "", false, 0},
		"the replay won":        {32, true, Point{20, 1}, "other", false, 0},
		"another history":       {32, true, Point{old + 5, 2}, "other", false, 1},
		"not known committed":   {32, true, Point{last, 1}, "other", false, 1},
	} {
		now, host, installed := time.Unix(0, 0), new(replayer), false
		config := Config{Members: []string{"leader", "follower", "other"}, Self: "follower", Election: time.Second, CheckpointBytes: c.checkpointMiB << 20, Log: slog.New(slog.DiscardHandler)}
		r, err := New(now, config, Stored{First: 1, Next: old + 1}, host, host)
		if err != nil {
			t.Fatal(err)
		}
		entries := []protocol.Entry{{Term: 1, Data: append(binary.BigEndian.AppendUint64(nil, r.boot), markerEntry)}}
		for len(entries) < last-old {
			entries = append(entries, protocol.Entry{Term: 1, Data: []byte{proposalEntry}})
		}
		message, err := proto.Marshal(&pb.Message{
			Type: pb.MsgApp.Enum(), From: new(uint64(1)), To: &r.id, Term: new(uint64(1)), Index: new(uint64(old)), LogTerm: new(uint64(1)), Commit: new(uint64(last - 1)),
		})
		if err != nil {
			t.Fatal(err)
		}
		r.Receive(now, "other", &protocol.Raft{Boot: 3, Fit: c.otherIsFit})
		r.Receive(now, "leader", &protocol.Raft{Boot: 1, ToBoot: r.boot, Leading: true, Fit: true, Message: message, Entries: entries})
		r.Flush(now)
		r.Synced(now, host.writes)
		if r.Flush(now); host.source != "" {
			r.Fetched(c.offered, func() { installed, host.applied = true, 0 })
		}
		if host.source != c.source || installed != c.installed || host.saves != c.saves {
			t.Errorf("%s: it fetched from %q, installed is %v, and it saved %d times; want %q, %v, %d", name, host.source, installed, host.saves, c.source, c.installed, c.saves)
		}
		if !installed {
			continue
		}
		r.Flush(now)
		if r.Flush(now); !r.Current() || host.applied != int(last-1-c.offered.Index) {
			t.Errorf("%s: current is %v after %d more entries, want just those since the offer", name, r.Current(), host.applied)
		}
	}
}
