package sequencer

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/sequencer/order"
	"github.com/keelhaul/keelhaul/internal/sequencer/timing"
	"github.com/keelhaul/keelhaul/internal/testing/knownbug"
)

func TestNoGatewayGetsTheDecisionsOfAnotherFrame(t *testing.T) {
	r := newRig(t)
	planted := r.leadership.proposer.NewEntry(r.now)
	planted.Frames = [][]byte{{0xff}}
	r.leadership.proposer.ProposeEntry(r.now, planted) // The book decides this frame first, and no gateway has sent it.
	r.now = r.now.Add(order.LongestGathering)
	r.submit("a", 1, 1, 0, 1)
	r.Flush(r.now)
	defer func() {
		if message := fmt.Sprint(recover()); !strings.Contains(message, "but the next in flight is") {
			t.Errorf("the mismatch was not noticed; the panic is %s", message)
		}
		if len(r.host.answered) > 0 {
			t.Errorf("%d replies were passed on to be signed", len(r.host.answered))
		}
	}()
	r.run(time.Second)
}

// A processor quota lets a process run at the start of each 100 ms, until the quota is used up.
func TestALeaderThatRunsOnlyInShortTurnsStillPromises(t *testing.T) {
	c := newCluster(t)
	leader := c.leader()
	for turn := range 10 {
		leader.busy = true
		c.run(85 * time.Millisecond)
		leader.busy = false
		c.run(15 * time.Millisecond)
		if turn == 2 {
			c.submitOn(0, 0)
		}
	}
	if promised := len(c.promisedBlocks()); promised != 1 {
		t.Errorf("the leader has made %d promises, want 1", promised)
	}
}

func TestTheLogTakesRequestsNoFasterThanBlocksCould(t *testing.T) {
	r := newRig(t)
	const frameBytes, blockBytesPerSecond = 1_000_000, 6 * 20_000_000 / 2
	var frames uint64
	for range 4 * time.Second / timing.HeartbeatInterval {
		for r.service.queue.Bytes() < 8*frameBytes {
			r.submit("a", 1, 1, frames, frameBytes)
			frames++
		}
		r.run(timing.HeartbeatInterval)
		for r.Replica.Position().Pending > 0 {
			r.flush()
		}
	}
	logged := len(r.host.answered) * frameBytes
	if logged < 4*blockBytesPerSecond || logged > 4.6*blockBytesPerSecond {
		t.Fatalf("in 4 s the log took %d bytes of refused requests", logged)
	}
}

func TestAnEntrySaysWhenTheAccountTablesAreFull(t *testing.T) {
	r := newRig(t)
	for limit, want := range map[int64]bool{0: true, 1: false} { // The book has no accounts.
		r.network.Tuning.MaxAccounts = limit
		if full := r.leadership.proposer.NewEntry(r.now).AccountsFull; full != want {
			t.Errorf("with a limit of %d, the tables are full: %t", limit, full)
		}
	}
}

func TestAFloodOfRefusedRequestsDelaysNobody(t *testing.T) {
	r := newRig(t)
	knownbug.Expect(t, 43, func() error {
		for frame := range uint64(24) {
			r.submit("a", 1, 1, frame, 2<<20)
		}
		honest := r.submit("b", 1, 1, 0, 1)
		for range 100 { // The disk takes no time, so only the log's rate limit holds the frames back.
			r.flush()
		}
		began := r.now
		for !slices.Contains(r.host.answered, honest) && r.now.Sub(began) < time.Second {
			r.run(timing.HeartbeatInterval)
		}
		if waited := r.now.Sub(began); waited > 0 {
			return fmt.Errorf("a request waits %v behind a flood that pays no fee (G44)", waited)
		}
		return nil
	})
}
