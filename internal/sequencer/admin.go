package sequencer

import (
	"bufio"
	"context"
	"errors"
	"io"
	"time"

	"github.com/ethereum/go-ethereum/rlp"

	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog"
	"github.com/keelhaul/keelhaul/internal/platform/transport"
	"github.com/keelhaul/keelhaul/internal/sequencer/admission"
	"github.com/keelhaul/keelhaul/promise"
)

const (
	// adminTransfer names the transfer that takes the RLP of an AdminRequest, and returns the RLP of an AdminStatus.
	adminTransfer = "admin"
	// adminTimeout is how long a replica waits for an admin request to take effect.
	adminTimeout = 3 * time.Second
)

// An AdminRequest is what the operator asks of one replica. The zero value asks only for the AdminStatus.
type AdminRequest struct {
	Pause      *admission.Pause `rlp:"nil"` // if set, pauses or resumes a chain
	HandOver   bool             // makes the leader hand over
	To         string           // the successor in a hand-over, or empty for the best replica
	OverrideAt uint64           // if not 0, starts an override that was decided at this time, in Unix seconds
}

// An AdminStatus is a replica's state just before the replica carried out an AdminRequest.
type AdminStatus struct {
	Name    string
	Serving bool
	Epoch   promise.Epoch
	Last    raftlog.EntryID // the last entry in the replica's log
	// HighestSeen is the highest sequence number that the replica knows to be used or skipped.
	HighestSeen promise.Sequence
}

// Send sends the request to a replica. Replicas accept admin requests only from the operator's transport.
func (r AdminRequest) Send(ctx context.Context, operator *transport.Transport, to string) (AdminStatus, error) {
	argument, _ := rlp.EncodeToBytes(&r) // No field of the request can fail to encode.
	var status AdminStatus
	read := func(in *bufio.Reader) error { return rlp.Decode(in, &status) }
	err := operator.Fetch(ctx, to, adminTransfer, argument, read)
	return status, err
}

// handleAdmin serves adminTransfer. The answer is written only once the request has taken effect.
func (h *nodeHost) handleAdmin(requester config.Node, argument []byte, w io.Writer) error {
	if requester.Name != config.OperatorName {
		return transport.ErrForbidden
	}
	var request AdminRequest
	if err := rlp.DecodeBytes(argument, &request); err != nil {
		return err
	}
	var status AdminStatus
	done := make(chan error, 1)
	h.Post(func(time.Time) {
		s := h.sequencer
		status = AdminStatus{
			Name:        h.Name,
			Serving:     s.Serving(),
			Epoch:       promise.Epoch(s.Replica.Term()),
			Last:        s.Replica.Last(),
			HighestSeen: s.witnesses.highestSeen(),
		}
		s.handleAdminRequest(&request, done)
	})
	select {
	case err := <-done:
		if err != nil {
			return err
		}
		return rlp.Encode(w, &status)
	case <-time.After(adminTimeout):
		return errors.New("the request is not confirmed, and may or may not take effect; send it again")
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
		done <- s.Replica.HandOverPatiently(request.To)
	case request.OverrideAt > 0:
		done <- s.Override(time.Unix(int64(request.OverrideAt), 0))
	default:
		done <- nil
	}
}
