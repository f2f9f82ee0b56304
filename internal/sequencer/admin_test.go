package sequencer

import (
	"slices"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protobuf"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/sequencer/admission"
	"github.com/keelhaul/keelhaul/internal/testing/fuzztest"
)

// FuzzAdminRequest checks that any admin request is answered exactly once, and crashes nothing. A request that a book
// cannot apply would be in the log of every replica.
func FuzzAdminRequest(f *testing.F) {
	for _, request := range []AdminRequest{
		{}, {Pause: &admission.Pause{Chain: 1, Paused: true}}, {Pause: &admission.Pause{Chain: 6}},
		{HandOver: true}, {HandOver: true, To: "nobody"}, {Override: &protocol.OverrideOrder{Replaces: 1<<64 - 1}},
	} {
		argument := protobuf.Encode(&request)
		f.Add(argument)
	}
	f.Fuzz(func(t *testing.T, argument []byte) {
		var request AdminRequest
		var err error
		fuzztest.LimitAllocations(t, argument, func() { err = protobuf.DecodeWhole(argument, &request) })
		if err != nil {
			return
		}
		r := newRig(t)
		done := make(chan error, 2)
		r.handleAdminRequest(&request, done)
		r.run(time.Second)
		held := protocol.Held{Basis: r.book.RefusalBasis()}
		r.Receive(r.now, "settlement", &protocol.SettlementStatus{Eras: protocol.Eras{Held: held}})
		r.run(time.Second)
		if len(done) != 1 {
			t.Fatalf("%+v was answered %d times", request, len(done))
		}
	})
}

// Guarantees: G33.
func TestAFollowerPassesNoOverrideOnUnlessItsLeaderIsGivenUp(t *testing.T) {
	for _, isGivenUp := range []bool{false, true} {
		c := newCluster(t)
		leader := c.leader()
		follower := c.replicas[slices.IndexFunc(c.replicas, func(r *replica) bool { return r != leader })]
		request := &AdminRequest{Override: new(protocol.OverrideOrder), Spared: []string{follower.name}}
		if !isGivenUp {
			request.Spared = append(request.Spared, leader.name)
		}
		follower.handleAdminRequest(request, make(chan error, 1))
		isPassedOn := slices.ContainsFunc(c.inFlight, func(e envelope) bool {
			want, isWant := e.message.(*protocol.WantSettlementStatus)
			return isWant && want.Eras != nil && want.Eras.Override != nil
		})
		if isPassedOn != isGivenUp {
			t.Errorf("the leader is given up: %t, and the order is passed on: %t", isGivenUp, isPassedOn)
		}
	}
}
