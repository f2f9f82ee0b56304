package raftlog

import (
	"bufio"
	"context"
	"io"

	"github.com/keelhaul/keelhaul/internal/core/protobuf"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/node"
	"github.com/keelhaul/keelhaul/internal/platform/transport"
)

// listTransfer names the transfer that takes a ListRequest, and returns a ListAnswer.
const listTransfer = "replica-list"

// A ListRequest is what the operator asks of one replica. The zero value asks only for the list.
type ListRequest struct {
	Change *Change `pb:"1"`
	// OnlyCheck makes the replica say whether it would refuse the change, and not start it.
	OnlyCheck bool `pb:"2"`
}

// A ListAnswer is a replica's state just before it handled a ListRequest.
type ListAnswer struct {
	List      protocol.ReplicaList `pb:"1"`
	IsSettled bool                 `pb:"2"` // the replica leads, and has committed both the list and an entry of its term
	Term      uint64               `pb:"3"`
	Refusal   string               `pb:"4"` // why the change was refused, or empty
}

// Send sends the request to a replica, which accepts it only from the operator's transport.
func (request ListRequest) Send(ctx context.Context, operator *transport.Transport, to string) (*ListAnswer, error) {
	answer := new(ListAnswer)
	read := func(in *bufio.Reader) error { return protobuf.Read(in, answer) }
	return answer, operator.Fetch(ctx, to, listTransfer, protobuf.Encode(&request), read)
}

// OfferList makes a node answer ListRequests. current runs on the event loop, and returns the node's replica.
func OfferList(n *node.Node, current func() *Replica) {
	n.Transport.Offer(listTransfer, func(asker config.Node, argument []byte, w io.Writer) error {
		if asker.Name != config.OperatorName {
			return transport.ErrForbidden
		}
		var request ListRequest
		if err := protobuf.DecodeWhole(argument, &request); err != nil {
			return err
		}
		var answer *ListAnswer
		if err := n.Call(context.Background(), func() { answer = request.Handle(current()) }); err != nil {
			return err
		}
		return protobuf.Write(w, answer)
	})
}

// Handle carries out the request at a replica, on that replica's goroutine.
func (request ListRequest) Handle(r *Replica) *ListAnswer {
	answer := &ListAnswer{List: *r.list, IsSettled: r.isListSettled(), Term: r.Term()}
	var err error
	switch {
	case request.Change == nil:
	case request.OnlyCheck:
		err = r.checkChange(*request.Change)
	default:
		err = r.changeList(*request.Change)
	}
	if err != nil {
		answer.Refusal = err.Error()
	}
	return answer
}
