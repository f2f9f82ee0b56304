package audit

import (
	"time"

	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/testing/history"
	"github.com/keelhaul/keelhaul/internal/testing/workload"
)

// maxGap is the longest time without service that G17 allows.
const maxGap = history.Time(3 * time.Second / time.Microsecond)

// service checks G17. It looks for gaps: periods in which valid requests were waiting or being refused, and none was
// served.
type service struct {
	*auditor
	outages []history.Time // the observed outages that the audit has not reached yet
	served  history.Time   // the last time at which a request was served, or no service was owed
	wanted  history.Time   // the earliest scheduled time of the requests that have ended since the last service
	latest  history.Time   // the latest time at which a valid request ended
}

func newService(a *auditor, observations []*history.Observation) service {
	s := service{auditor: a, wanted: ^history.Time(0)}
	for _, observation := range observations {
		if observation.Subject == history.Outage {
			s.outages = append(s.outages, observation.At)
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
	for len(s.outages) > 0 && s.outages[0] <= r.Done() {
		s.endGap(s.outages[0])
		s.outages = s.outages[1:]
	}
	s.latest = max(s.latest, r.Done())
	refusedAsFull := r.Outcome == history.Refused && isFull(r.Refusal)
	if r.Outcome == history.Promised || refusedAsFull {
		s.endGap(s.latest)
		s.wanted = ^history.Time(0)
	}
}

// endGap ends the current gap at the given time, and reports a violation if the gap was too long.
func (s *service) endGap(at history.Time) {
	from := max(s.served, s.wanted)
	if gap := at.Since(from); gap > maxGap {
		s.violate(FailoverGap, "there was no receipt for %s, from %s on", gap.Duration(), from.Duration())
	}
	s.served = max(s.served, at)
}

// isFull reports whether a refusal shows that admission works and has no capacity left for the request.
func isFull(reason refusal.Reason) bool {
	switch reason {
	case refusal.BlockFull, refusal.AccountBusy, refusal.Underpriced,
		refusal.CollateralExhausted, refusal.ExposureLimit, refusal.AccountLimit:
		return true
	}
	return false
}
