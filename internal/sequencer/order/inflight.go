package order

import (
	"fmt"
	"time"

	"github.com/keelhaul/keelhaul/internal/sequencer/intake"
)

// A LoggedFrame identifies a frame in the log of one term.
type LoggedFrame struct {
	entry uint64 // the entry's index in the log
	frame int    // the frame's index in the entry
	bytes int    // the frame's length
}

// framesInFlight are the frames that a leader has proposed, and that its book has yet to decide.
type framesInFlight struct {
	list  []proposedFrame // in log order
	bytes int             // the size of their requests
}

type proposedFrame struct {
	frame                   intake.Frame
	logged                  LoggedFrame
	proposedAt, committedAt time.Time
}

func (f *framesInFlight) add(now time.Time, frame intake.Frame, logged LoggedFrame) {
	f.list = append(f.list, proposedFrame{frame: frame, logged: logged, proposedAt: now})
	f.bytes += logged.bytes
}

func (f *framesInFlight) noteCommitted(now time.Time, entry uint64) {
	for i := range f.list {
		if f.list[i].logged.entry == entry {
			f.list[i].committedAt = now
		}
	}
}

// take removes a frame that the book has just decided.
//
// Frames are decided in the order of their proposal, so it is the oldest. Any other frame means a bug that would send
// clients the promises of other requests, so take panics before anything is signed.
func (f *framesInFlight) take(decided LoggedFrame) proposedFrame {
	if len(f.list) == 0 {
		panic(fmt.Sprintf("the book decided the frame %+v, but none is in flight", decided))
	}
	oldest := f.list[0]
	if oldest.logged != decided {
		panic(fmt.Sprintf("the book decided the frame %+v, but the next in flight is %+v", decided, oldest.logged))
	}
	f.list[0] = proposedFrame{}
	f.list = f.list[1:]
	f.bytes -= decided.bytes
	return oldest
}
