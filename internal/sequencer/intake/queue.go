package intake

import (
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/promise"
)

const (
	// JoinedFrameBytes bounds a frame that is made by joining others. It is about a hundred ordinary requests.
	JoinedFrameBytes = 64 << 10
	// MaxQueueBytes bounds the frames that wait to be proposed. It is 0.6 s of a surge of 300,000 requests a
	// second. Frames beyond the bound are dropped, and their gateways send them again.
	MaxQueueBytes = 128 << 20
)

// A Queue holds the gateways' frames from their arrival until they are proposed. It lasts while a leader serves, and
// for at most one epoch.
type Queue struct {
	sessions *Sessions
	epoch    promise.Epoch

	frames []Frame // oldest first
	bytes  int     // the size of their requests
}

// NewQueue returns an empty queue, and ends all sessions, so that none continues with frames missing.
func NewQueue(sessions *Sessions, epoch promise.Epoch) *Queue {
	sessions.restart(epoch)
	return &Queue{sessions: sessions, epoch: epoch}
}

// Add queues a gateway's frame, or drops the frame if it is out of order or the queue is full.
func (q *Queue) Add(now time.Time, gateway string, unchecked *UncheckedSubmit) {
	m, count := unchecked.Submit, unchecked.RequestCount
	inOrder := q.sessions.advance(now, gateway, m)
	if !inOrder {
		return
	}
	from := gatewayIncarnation{gateway, m.Incarnation}
	if m.Frame == 0 {
		q.dropQueued(from)
	}
	if q.bytes > MaxQueueBytes {
		q.sessions.end(from)
		return
	}
	q.bytes += len(m.Requests)
	if count == 0 {
		count = protocol.CountRequests(m.Requests)
	}
	frame := q.findJoinable(gateway, m, count)
	if frame == nil {
		numbers := *m // A message that has been sent must not change.
		numbers.Requests, numbers.Hints = nil, nil
		q.frames = append(q.frames, Frame{Gateway: gateway, Submit: &numbers, ReceivedAt: now})
		frame = &q.frames[len(q.frames)-1]
	}
	frame.Pieces, frame.Checks = append(frame.Pieces, m.Requests), append(frame.Checks, unchecked.Check)
	frame.Bytes += len(m.Requests)
	frame.RequestCount += count
	frame.Submit.AwaitedChains |= m.AwaitedChains
}

// findJoinable returns the session's previous frame, if that is still queued and both are small, or else nil. Joined
// frames share a signature and an answer, so a gateway can send often at little cost.
func (q *Queue) findJoinable(gateway string, m *protocol.Submit, requestCount int) *Frame {
	for i := len(q.frames) - 1; i >= 0; i-- {
		frame := &q.frames[i]
		if frame.Gateway != gateway || frame.Submit.Incarnation != m.Incarnation {
			continue
		}
		tooLarge := frame.Bytes+len(m.Requests) > JoinedFrameBytes
		tooMany := frame.RequestCount+requestCount > protocol.MaxFrameRequests
		if frame.Submit.Session != m.Session || tooLarge || tooMany {
			return nil
		}
		return frame
	}
	return nil
}

// dropQueued drops the queued frames of a gateway that starts a new session, as if the network had lost them. Nobody
// would read their answers, and on a slow disk the frames would delay their own copies until those timed out too.
func (q *Queue) dropQueued(from gatewayIncarnation) {
	q.frames = slices.DeleteFunc(q.frames, func(queued Frame) bool {
		superseded := from == gatewayIncarnation{queued.Gateway, queued.Submit.Incarnation}
		if superseded {
			q.bytes -= queued.Bytes
		}
		return superseded
	})
}

// Take removes the oldest frame. The queue must not be empty.
func (q *Queue) Take() Frame {
	frame := q.frames[0]
	q.frames[0] = Frame{}
	q.frames = q.frames[1:]
	q.bytes -= frame.Bytes
	return frame
}

// DropAll forgets the queued frames, and ends all sessions.
func (q *Queue) DropAll() {
	q.frames, q.bytes = nil, 0
	q.sessions.restart(q.epoch)
}

// IsEmpty reports whether no frame is queued.
func (q *Queue) IsEmpty() bool { return len(q.frames) == 0 }

// Bytes returns the size of the queued requests.
func (q *Queue) Bytes() int { return q.bytes }

// Frames yields the queued frames, oldest first.
func (q *Queue) Frames(yield func(*Frame) bool) {
	for i := 0; i < len(q.frames) && yield(&q.frames[i]); i++ {
	}
}
