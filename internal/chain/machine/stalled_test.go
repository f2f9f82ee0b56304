package machine

import (
	"context"
	"io"
	"syscall"
	"testing"
	"time"

	. "github.com/keelhaul/keelhaul/internal/chain/chaintest"
	"github.com/keelhaul/keelhaul/internal/chain/engine"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
)

type failingEngine struct {
	engine.Engine
	err error
}

func (e *failingEngine) Err() error { return e.err }

func TestRequestsAreHeldWhileGethRestartsAndRefusedIfItHangsOrStaysDown(t *testing.T) {
	r := newReadyRig(t)
	r.Synced() // Only the engine is to fail.
	r.Flush(r.Now)
	engine := &failingEngine{Engine: r.engine}
	r.engine = engine
	for i, step := range []struct {
		after     time.Duration
		err       error
		intent    protocol.Intent
		isStalled bool
	}{
		{0, nil, protocol.Staying, false},
		{0, syscall.ECONNREFUSED, protocol.Leaving, false},
		{farewellTime, syscall.ECONNREFUSED, protocol.Leaving, true},
		{engineRestartLimit, syscall.ECONNREFUSED, protocol.Staying, true},
		{0, nil, protocol.Staying, false},
		{0, io.ErrUnexpectedEOF, protocol.Leaving, false}, // It was killed during a seal.
		{0, nil, protocol.Staying, false},
		{0, context.DeadlineExceeded, protocol.Staying, true},
	} {
		r.Now, engine.err = r.Now.Add(step.after), step.err
		if intent := r.intent(r.Now); intent != step.intent || r.isStalled(r.Now) != step.isStalled {
			t.Errorf("step %d: the intent is %v, and stalled is %t", i, intent, r.isStalled(r.Now))
		}
	}
}

func TestAChainTakesNoPromisesWhileMostMembersLackSpace(t *testing.T) {
	r := newReadyRig(t)
	r.keepers = newKeepers([]string{"a", "b", "c"})
	r.keepers.note("a", &protocol.Copied{LacksSpace: true})
	Want(t, "stalled by one member", r.isStalled(r.Now), false)
	r.keepers.note("b", &protocol.Copied{LacksSpace: true})
	Want(t, "stalled by two", r.isStalled(r.Now), true)
	Want(t, "the cause", r.stalledBy(r.Now), protocol.MembersLackSpace)
	r.keepers.note("a", new(protocol.Copied))
	Want(t, "stalled once one has room again", r.isStalled(r.Now), false)
}

func TestADeadMemberHasNoSpaceToOffer(t *testing.T) {
	r := newReadyRig(t)
	r.keepers = newKeepers([]string{"a", "b", "c"})
	r.keepers.note("a", &protocol.Copied{Last: 50})
	Want(t, "stalled while no disk is full", r.isStalled(r.Now), false)
	r.keepers.note("b", &protocol.Copied{Last: 50, LacksSpace: true})
	Want(t, "stalled while the third has never reported", r.isStalled(r.Now), true)
	r.keepers.note("c", &protocol.Copied{Last: 20})
	Want(t, "stalled while its report is old", r.isStalled(r.Now), true)
	r.keepers.note("c", &protocol.Copied{Last: 49})
	Want(t, "stalled once it is back", r.isStalled(r.Now), false)
}
