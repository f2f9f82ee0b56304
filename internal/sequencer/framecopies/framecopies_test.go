package framecopies

import (
	"bytes"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
)

// A rig is a leader with the followers near and far, which share one Store.
type rig struct {
	*Sender
	store Store
	sent  map[string]chan *protocol.Raft
	data  []byte // the entry
}

var first, second = bytes.Repeat([]byte("first "), 100), bytes.Repeat([]byte("second"), 100)

func (r *rig) Send(to string, message any) { r.sent[to] <- message.(*protocol.Raft) }

func (r *rig) PostUnfinished(to string, message any, finish func()) {
	finish()
	r.Send(to, message)
}

// withRig runs a test after the frames first and second have been put into an entry.
func withRig(t *testing.T, test func(*testing.T, *rig)) {
	synctest.Test(t, func(t *testing.T) {
		r := &rig{sent: map[string]chan *protocol.Raft{"near": make(chan *protocol.Raft, 9), "far": make(chan *protocol.Raft, 9)}}
		r.Sender, r.data = NewSender(r), slices.Concat([]byte("head"), first, []byte("gap"), second, []byte("tail"))
		var frames []*Frame
		for _, requests := range [][]byte{first, second} {
			frames = append(frames, NewFrame(time.Now(), &protocol.Submit{Requests: requests, CopiedTo: []string{"near", "far"}}))
		}
		r.NoteEntry(7, 2, r.data, frames)
		test(t, r)
	})
}

func (r *rig) sendEntry(to string, term uint64) {
	r.Sender.Send(to, &protocol.Raft{Message: []byte{1}, Entries: []protocol.Entry{{Index: 7, Term: term, Data: r.data}}})
}

func (r *rig) copyTo(follower string, frames ...[]byte) {
	for _, frame := range frames {
		digest, _ := r.store.Keep(time.Now(), "gateway", frame)
		r.Hear(time.Now(), follower, &protocol.HasFrame{Digest: digest})
	}
}

// expectEntry checks that a follower gets the whole entry after that wait, from a message that lacks so many bytes.
func (r *rig) expectEntry(t *testing.T, follower string, wait time.Duration, omitted int) {
	t.Helper()
	began := time.Now()
	envelope := <-r.sent[follower]
	if got := len(r.data) - protocol.PayloadBytes(envelope); got != omitted || time.Since(began) != wait {
		t.Errorf("%d bytes were omitted after %v, want %d after %v", got, time.Since(began), omitted, wait)
	}
	if r.store.Restore(time.Now(), envelope); len(envelope.Entries) != 1 || !bytes.Equal(envelope.Entries[0].Data, r.data) {
		t.Errorf("the follower has got %+v", envelope.Entries)
	}
}

func TestAnAppendOmitsJustTheFramesThatItsFollowerHolds(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		r.sendEntry("far", 2)
		r.Sender.Send("far", new(protocol.Raft)) // A heartbeat stays behind the entry.
		r.sendEntry("near", 2)
		time.Sleep(time.Millisecond)
		r.copyTo("near", first, second)
		r.copyTo("far", []byte("not what the leader has got"), second)
		r.expectEntry(t, "near", 0, len(first)+len(second))
		r.expectEntry(t, "far", maxWait-time.Millisecond, len(second))
		<-r.sent["far"]

		r.sendEntry("near", 2)
		r.expectEntry(t, "near", 0, 0)
	})
}

func TestNothingIsOmittedFromAnotherEntryOrForAnOldCopy(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		r.copyTo("near", first, second)
		r.sendEntry("near", 3)
		r.expectEntry(t, "near", 0, 0)
		time.Sleep(wordLife + 1)
		r.sendEntry("near", 2)
		r.expectEntry(t, "near", 0, 0)
	})
}

func TestAnAppendThatCannotBeRestoredIsLost(t *testing.T) {
	for name, harm := range map[string]func(*rig, *protocol.Entry){
		"the follower has restarted": func(r *rig, _ *protocol.Entry) { r.store = Store{} },
		"a frame is misplaced":       func(_ *rig, e *protocol.Entry) { e.Omitted[0].After-- },
		"a frame is beyond the end":  func(_ *rig, e *protocol.Entry) { e.Omitted[1].After = 1 << 63 },
	} {
		withRig(t, func(t *testing.T, r *rig) {
			r.copyTo("near", first, second)
			r.sendEntry("near", 2)
			envelope := <-r.sent["near"]
			harm(r, &envelope.Entries[0])
			if r.store.Restore(time.Now(), envelope); envelope.Message != nil || envelope.Entries != nil {
				t.Errorf("%s, and Raft would get %+v", name, envelope)
			}
		})
	}
}

func TestAGatewayThatFloodsTheStoreDisplacesNoCopy(t *testing.T) {
	var store Store
	now, large := time.Now(), make([]byte, maxGatewayBytes/4)
	for i := range 5 {
		if _, isKept := store.Keep(now, "flooder", large); isKept != (i < 4) {
			t.Errorf("copy %d is kept: %t", i, isKept)
		}
	}
	if _, isKept := store.Keep(now, "other", first); !isKept {
		t.Error("another gateway's copy is refused")
	}
	if store.expire(now.Add(copyLife + 1)); len(store.bytes)+len(store.copies.byDigest)+len(store.copies.byAge) > 0 {
		t.Error("old copies are still held")
	}
}
