package intake

import (
	"iter"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
)

// A Frame is what this stage passes on: requests of one session, whose form has been checked. The checks of their
// senders may still run, and no replica decides the frame before those have passed. Nobody changes a frame once
// Queue.Take has returned it.
type Frame struct {
	Gateway string
	// Submit has the numbers of the first of the frames that were joined, and the AwaitedChains of all. The requests are
	// in Pieces.
	Submit       *protocol.Submit
	Pieces       [][]byte // one for each of the frames that were joined
	Checks       []*Check // likewise
	Bytes        int      // of all pieces
	RequestCount int
	ReceivedAt   time.Time
}

// EndsWaits reports whether the frame only stands for requests that have waited in the book; see Sessions.TakeWaits.
func (f *Frame) EndsWaits() bool { return f.Submit.Frame >= protocol.FirstWaitedFrame }

// FindOldestWaiting returns, for each gateway, the first unanswered frame of the gateway's last session. The stages that
// a frame passes are given from the last to the first.
func FindOldestWaiting(stages ...iter.Seq[*Frame]) map[string]protocol.FrameID {
	oldest := map[string]protocol.FrameID{}
	for _, frames := range stages {
		for frame := range frames {
			m, known := frame.Submit, oldest[frame.Gateway]
			isOtherSession := m.Incarnation != known.Incarnation || m.Session != known.Session
			if isOtherSession && !frame.EndsWaits() {
				oldest[frame.Gateway] = protocol.FrameID{Incarnation: m.Incarnation, Session: m.Session, Frame: m.Frame}
			}
		}
	}
	return oldest
}
