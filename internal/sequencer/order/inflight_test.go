package order

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/sequencer/intake"
)

func TestAReplyThatDoesNotMatchItsFrameIsNeverSigned(t *testing.T) {
	// Each case plants a bug in the frames in flight. The first entry has two frames and the second entry has one,
	// all of the same length.
	decided := []LoggedFrame{{entry: 1, frame: 0, bytes: 1}, {entry: 1, frame: 1, bytes: 1}, {entry: 2, frame: 0, bytes: 1}}
	type list = []proposedFrame
	for name, corrupt := range map[string]func(list) list{
		"two frames of an entry are swapped":    func(w list) list { return list{w[1], w[0], w[2]} },
		"the frames of two entries are swapped": func(w list) list { return list{w[2], w[1], w[0]} },
		"a frame is duplicated":                 func(w list) list { return list{w[0], w[0], w[1], w[2]} },
		"all frames are lost":                   func(list) list { return nil },
		"the length differs": func(w list) list {
			w[0].logged.bytes++
			return w
		},
	} {
		t.Run(name, func(t *testing.T) {
			var inFlight framesInFlight
			for i, logged := range decided {
				inFlight.add(time.Time{}, intake.Frame{RequestCount: i}, logged)
			}
			inFlight.list = corrupt(inFlight.list)
			defer func() {
				if message := fmt.Sprint(recover()); !strings.Contains(message, "the book decided the frame") {
					t.Errorf("the mismatch was not noticed; the panic is %s", message)
				}
			}()
			for i, logged := range decided {
				if got := inFlight.take(logged).frame.RequestCount; got != i {
					t.Errorf("frame %d would get the decisions of frame %d", got, i)
				}
			}
		})
	}
}
