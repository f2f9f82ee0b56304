package sequencer

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protobuf"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog"
	"github.com/keelhaul/keelhaul/internal/platform/transport"
	"github.com/keelhaul/keelhaul/internal/sequencer/admission"
	"github.com/keelhaul/keelhaul/promise"
)

const (
	// adminTransfer names the transfer that takes an AdminRequest, and returns an AdminStatus.
	adminTransfer = "admin"
	// adminTimeout is how long a replica waits for an admin request to take effect.
	adminTimeout = 3 * time.Second
)

// An AdminRequest is what the operator asks of one replica. The zero value asks only for the AdminStatus.
type AdminRequest struct {
	Pause    *admission.Pause        `pb:"1"` // if set, pauses or resumes a chain
	HandOver bool                    `pb:"2"` // makes the leader hand over
	To       string                  `pb:"3"` // the successor in a hand-over, or empty for the best replica
	Override *protocol.OverrideOrder `pb:"4"` // if set, is passed on to settlement, unless the replica serves
	// Spared names the sequencers that the operator has not given up. A follower of one of those leaves the Override to its leader.
	Spared []string `pb:"5"`
}

// An AdminStatus is a replica's state just before the replica carried out an AdminRequest.
type AdminStatus struct {
	Name        string        `pb:"1"`
	Serving     bool          `pb:"2"`
	Epoch       promise.Epoch `pb:"3"`
	Leader      string        `pb:"4"` // the replica that this one follows, or itself, or empty
	Log         protocol.Era  `pb:"5"` // the era in which the replica's log began
	Incarnation uint64        `pb:"6"`
	// KnowsSpared is false in release 6, which refuses a request with AdminRequest.Spared.
	KnowsSpared bool `pb:"7"`
}

// AdminStatus returns the replica's state for the operator.
func (s *Sequencer) AdminStatus() AdminStatus {
	return AdminStatus{
		Name:        s.Replica.Self,
		Serving:     s.Serving(),
		Epoch:       promise.Epoch(s.Replica.Term()),
		Leader:      s.Replica.Leader(),
		Log:         s.log.Era,
		Incarnation: s.Replica.Trust().Incarnation,
		KnowsSpared: true,
	}
}

// PlanOverride returns the order that ends the latest log of some replicas, and lets them found the next.
func PlanOverride(statuses []AdminStatus) *protocol.OverrideOrder {
	order := new(protocol.OverrideOrder)
	for _, status := range statuses {
		order.Replaces = max(order.Replaces, status.Log)
		order.Founders = append(order.Founders, status.Incarnation)
	}
	return order
}

// Send sends the request to a replica. Replicas accept admin requests only from the operator's transport.
func (r AdminRequest) Send(ctx context.Context, operator *transport.Transport, to string) (AdminStatus, error) {
	var status AdminStatus
	read := func(in *bufio.Reader) error { return protobuf.Read(in, &status) }
	err := operator.Fetch(ctx, to, adminTransfer, protobuf.Encode(&r), read)
	return status, err
}

// handleAdmin serves adminTransfer. The answer is written only once the request has taken effect.
func (h *nodeHost) handleAdmin(requester config.Node, argument []byte, w io.Writer) error {
	if requester.Name != config.OperatorName {
		return transport.ErrForbidden
	}
	var request AdminRequest
	if err := protobuf.DecodeWhole(argument, &request); err != nil {
		return err
	}
	var status AdminStatus
	done := make(chan error, 1)
	h.Post(func(time.Time) {
		status = h.sequencer.AdminStatus()
		h.sequencer.handleAdminRequest(&request, done)
	})
	select {
	case err := <-done:
		if err != nil {
			return err
		}
		return protobuf.Write(w, &status)
	case <-time.After(adminTimeout):
		return errors.New("the request is not confirmed, and may or may not take effect; send it again once settlement and most sequencers run")
	}
}

// handleAdminRequest starts an admin request, and sends at most one result to done, which must have room for it.
func (s *Sequencer) handleAdminRequest(request *AdminRequest, done chan<- error) {
	switch {
	case request.Pause != nil:
		if err := s.Pause(*request.Pause, func() { done <- nil }); err != nil {
			done <- err
		}
	case request.HandOver:
		done <- s.Replica.HandOver(request.To, raftlog.HandOverPatience)
	case request.Override != nil:
		leader := s.Replica.Leader()
		followsSpared := leader != s.Replica.Self && slices.Contains(request.Spared, leader)
		if !s.Serving() && !followsSpared { // The order may have been signed long ago. The status tells the operator.
			s.OrderOverride(request.Override)
		}
		done <- nil
	default:
		done <- nil
	}
}

// Pause stops new promises on a chain, or lets them resume. Open promises are still delivered. The change takes effect
// once it is decided. Pause calls done once settlement holds it too, so that neither a backup nor an override undoes
// it, and never calls done if this replica is deposed first.
func (s *Sequencer) Pause(p admission.Pause, done func()) error {
	switch {
	case !s.Serving():
		return errors.New("this replica does not lead; try again")
	case int(p.Chain) >= s.chains.Count():
		return fmt.Errorf("there is no chain %d; use this network's genesis", p.Chain)
	}
	return s.service.filler.Pause(p, done)
}
