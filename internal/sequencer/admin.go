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
	// adminTransfer takes the RLP of an Order, and gives that of a Condition.
	adminTransfer = "admin"
	orderTimeout  = 3 * time.Second
)

// An AdminRequest is what the operator asks of one replica. The zero Order asks only for its Condition.
type AdminRequest struct {
	Pause      *admission.Pause `rlp:"nil"`
	HandOver   bool
	To         string // with HandOver; empty for the best replica
	OverrideAt uint64 // the time of the decision, in Unix seconds
}

// A AdminStatus is a replica's state as it took an Order.
type AdminStatus struct {
	Name    string
	Serving bool
	Epoch   promise.Epoch
	Last    raftlog.EntryID
}

// Send gives the order to a replica. Only the operator's mesh may.
func (o AdminRequest) Send(ctx context.Context, operator *transport.Transport, to string) (c AdminStatus, err error) {
	argument, _ := rlp.EncodeToBytes(&o) // has no field that can fail
	err = operator.Fetch(ctx, to, adminTransfer, argument, func(in *bufio.Reader) error { return rlp.Decode(in, &c) })
	return c, err
}

func (h *nodeHost) obey(asker config.Node, argument []byte, w io.Writer) error {
	if asker.Name != config.OperatorName {
		return transport.ErrForbidden
	}
	var order AdminRequest
	if err := rlp.DecodeBytes(argument, &order); err != nil {
		return err
	}
	var condition AdminStatus
	done := make(chan error, 1)
	h.Post(func(time.Time) {
		s := h.sequencer
		condition = AdminStatus{h.Name, s.Serving(), promise.Epoch(s.Replica.Term()), s.Replica.Last()}
		s.carryOut(&order, done)
	})
	select {
	case err := <-done:
		if err != nil {
			return err
		}
		return rlp.Encode(w, &condition)
	case <-time.After(orderTimeout):
		return errors.New("the order is not confirmed, and may or may not take effect; give it again")
	}
}

func (s *Sequencer) carryOut(o *AdminRequest, done chan<- error) {
	switch {
	case o.Pause != nil:
		if err := s.Pause(*o.Pause, func() { done <- nil }); err != nil {
			done <- err
		}
	case o.HandOver:
		done <- s.Replica.HandOver(o.To)
	case o.OverrideAt > 0:
		done <- s.Override(time.Unix(int64(o.OverrideAt), 0))
	default:
		done <- nil
	}
}
