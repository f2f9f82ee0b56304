package chain

import (
	"context"
	"syscall"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
)

type failingEngine struct {
	Engine
	err error
}

func (e *failingEngine) Err() error { return e.err }

func TestRequestsAreHeldWhileGethRestartsAndRefusedIfItHangsOrStaysDown(t *testing.T) {
	r := newReadyRig(t)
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
		{0, context.DeadlineExceeded, protocol.Staying, true},
	} {
		r.now, engine.err = r.now.Add(step.after), step.err
		if intent := r.intent(r.now); intent != step.intent || r.isStalled(r.now) != step.isStalled {
			t.Errorf("step %d: the intent is %v, and stalled is %t", i, intent, r.isStalled(r.now))
		}
	}
}

func TestAChainTakesNoPromisesWhileMostMembersLackSpace(t *testing.T) {
	r := newReadyRig(t)
	r.keepers = newKeepers([]string{"a", "b", "c"})
	r.keepers.note("a", &protocol.Copied{LacksSpace: true})
	want(t, "stalled by one member", r.isStalled(r.now), false)
	r.keepers.note("b", &protocol.Copied{LacksSpace: true})
	want(t, "stalled by two", r.isStalled(r.now), true)
	r.keepers.note("a", new(protocol.Copied))
	want(t, "stalled once one has room again", r.isStalled(r.now), false)
}

func TestADeadMemberHasNoSpaceToOffer(t *testing.T) {
	r := newReadyRig(t)
	r.keepers = newKeepers([]string{"a", "b", "c"})
	r.keepers.note("a", &protocol.Copied{Last: 50})
	want(t, "stalled while no disk is full", r.isStalled(r.now), false)
	r.keepers.note("b", &protocol.Copied{Last: 50, LacksSpace: true})
	want(t, "stalled while the third has never reported", r.isStalled(r.now), true)
	r.keepers.note("c", &protocol.Copied{Last: 20})
	want(t, "stalled while its report is old", r.isStalled(r.now), true)
	r.keepers.note("c", &protocol.Copied{Last: 49})
	want(t, "stalled once it is back", r.isStalled(r.now), false)
}
