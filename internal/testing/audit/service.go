package audit

import (
	"time"

	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/testing/history"
	"github.com/keelhaul/keelhaul/internal/testing/workload"
)

const (
	// maxGap is the longest time without service that G17 allows.
	maxGap = history.Time(3 * time.Second / time.Microsecond)
	// maxGapAfterStall is the second that G19 allows. The bench looks for stalls every 250 ms, so a stall may have
	// lasted that much longer than its last observation.
	maxGapAfterStall = history.Time((time.Second + 250*time.Millisecond) / time.Microsecond)
)

// service checks G17, and G19's limit on time. It looks for gaps: periods in which valid requests were waiting or being
// refused, and none was served.
type service struct {
	*auditor
	outages []*history.Observation // the observed outages that the audit has not reached yet
	stalled bool                   // the current gap follows a stall of the sequencers' disks
	served  history.Time           // the last time at which a request was served, or no service was owed
	wanted  history.Time           // the earliest scheduled time of the requests that have ended since the last service
	latest  history.Time           // the latest time at which a valid request ended
}

func newService(a *auditor, observations []*history.Observation) service {
	s := service{auditor: a, wanted: ^history.Time(0)}
	for _, observation := range observations {
		if observation.Subject == history.Outage || observation.Subject == history.Stall {
			s.outages = append(s.outages, observation)
		}
	}
	return s
}

// note takes the requests in the order in which they ended. A receipt ends a gap. So does a refusal for lack of
// capacity, and so does an outage, during which no service is owed.
func (s *service) note(r *history.Request) {
	if r.Kind != workload.Valid {
		return
	}
	s.wanted = min(s.wanted, r.Scheduled)
	for len(s.outages) > 0 && s.outages[0].At <= r.Done() {
		s.endGap(s.outages[0].At)
		s.stalled = s.outages[0].Subject == history.Stall
		s.outages = s.outages[1:]
	}
	s.latest = max(s.latest, r.Done())
	refusedAsFull := r.Outcome == history.Refused && r.Refusal.Kind() == refusal.NoCapacity
	if r.Outcome == history.Promised || refusedAsFull {
		s.endGap(s.latest)
		s.stalled = false
		s.wanted = ^history.Time(0)
	}
}

// endGap ends the current gap at the given time, and reports a violation if the gap was too long.
func (s *service) endGap(at history.Time) {
	from := max(s.served, s.wanted)
	limit := maxGap
	if s.stalled {
		limit = maxGapAfterStall
	}
	if gap := at.Since(from); gap > limit {
		s.violate(FailoverGap, "there was no receipt for %s, from %s on", gap.Duration(), from.Duration())
	}
	s.served = max(s.served, at)
}
