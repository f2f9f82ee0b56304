package sequencer

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

func TestAReplyThatDoesNotMatchItsFrameIsNeverSigned(t *testing.T) {
	// Each case plants a bug in the waiting replies. The first entry has two frames and the second entry has one,
	// all of the same length.
	for name, corrupt := range map[string]func(waiting []*Reply) []*Reply{
		"two frames of an entry are swapped":    func(w []*Reply) []*Reply { return []*Reply{w[1], w[0], w[2]} },
		"the frames of two entries are swapped": func(w []*Reply) []*Reply { return []*Reply{w[2], w[1], w[0]} },
		"a reply is duplicated":                 func(w []*Reply) []*Reply { return []*Reply{w[0], w[0], w[1], w[2]} },
		"all replies are lost":                  func([]*Reply) []*Reply { return nil },
		"the length differs": func(w []*Reply) []*Reply {
			w[0].logged.bytes++
			return w
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.submit("a", 1, 1, 0, 1)
			r.submit("b", 1, 1, 0, 1)
			r.Flush(r.now)
			r.now = r.now.Add(entrySpacing)
			r.submit("a", 1, 1, 1, 1)
			r.Flush(r.now)
			if len(r.intake.proposed) != 3 {
				t.Fatalf("%d frames are proposed, want 3", len(r.intake.proposed))
			}
			r.intake.proposed = corrupt(r.intake.proposed)

			defer func() {
				if message := fmt.Sprint(recover()); !strings.Contains(message, "the book decided the frame") {
					t.Errorf("the mismatch was not noticed; the panic is %s", message)
				}
				if len(r.host.answered) > 0 {
					t.Errorf("%d replies were passed on to be signed", len(r.host.answered))
				}
			}()
			r.run(time.Second)
		})
	}
}

// A processor quota lets a process run at the start of each 100 ms, until the quota is used up.
func TestALeaderThatRunsOnlyInShortTurnsStillPromises(t *testing.T) {
	c := newCluster(t)
	leader := c.leader()
	for turn := range 10 {
		leader.busy = true
		c.run(85 * time.Millisecond)
		leader.busy = false
		c.run(15 * time.Millisecond)
		if turn == 2 {
			c.submitOn(0, 0)
		}
	}
	if promised := len(c.promisedBlocks()); promised != 1 {
		t.Errorf("the leader has made %d promises, want 1", promised)
	}
}
