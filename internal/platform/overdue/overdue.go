// Package overdue tells when work that another node has taken on should be given to somebody else.
package overdue

import "time"

// A Watch times the progress toward a moving goal, such as the end of a log, by one sample at a time.
type Watch[G any] struct {
	// Goal is where the moving goal stood when the last sample was met.
	Goal   G
	waited time.Duration
}

// Observe is given the time since its last call, whether Goal has been met, and where the moving goal stands now. It
// returns for how long Goal has gone unmet.
func (w *Watch[G]) Observe(passed time.Duration, isMet bool, next G) (waited time.Duration) {
	if w.waited += passed; isMet {
		*w = Watch[G]{Goal: next}
	}
	return w.waited
}

const (
	// maxSlack leaves time for the work to move twice within a block's cut-off margin.
	maxSlack = 60 * time.Millisecond
	// slackFading is how many times longer than its own length a Slack takes to fade.
	slackFading = 100
)

// A Slack lengthens a timeout that has lately expired. Moving work means sending some of it twice, so on a network that
// is merely busy it must move seldom.
type Slack struct{ time.Duration }

// Grow about doubles the timeout, of which the slack is a part.
func (s *Slack) Grow(timeout time.Duration) { s.Duration = min(s.Duration+timeout, maxSlack) }

// Fade is given the time since its last call.
func (s *Slack) Fade(passed time.Duration) { s.Duration = max(s.Duration-passed/slackFading, 0) }
