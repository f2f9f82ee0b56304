package audit

import (
	"time"

	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/testing/history"
	"github.com/keelhaul/keelhaul/internal/testing/workload"
)

const maxGap = history.Time(3 * time.Second / time.Microsecond)

// service looks for stretches in which valid requests were waiting or being turned away, and none was served.
type service struct {
	*auditor
	outages []history.Time // still to come
	served  history.Time   // the last service, or the last moment at which none was owed
	wanted  history.Time   // the first scheduled time among the requests that have ended since
	latest  history.Time
}

func newService(a *auditor, sightings []*history.Observation) service {
	s := service{auditor: a, wanted: ^history.Time(0)}
	for _, sighting := range sightings {
		if sighting.Subject == history.Outage {
			s.outages = append(s.outages, sighting.At)
		}
	}
	return s
}

func (s *service) note(r *history.Request) {
	if r.Kind != workload.Valid {
		return
	}
	s.wanted = min(s.wanted, r.Scheduled)
	for ; len(s.outages) > 0 && s.outages[0] <= r.Done(); s.outages = s.outages[1:] {
		s.endStretch(s.outages[0])
	}
	s.latest = max(s.latest, r.Done())
	if r.Outcome == history.Promised || r.Outcome == history.Refused && isFull(r.Refusal) {
		s.endStretch(s.latest)
		s.wanted = ^history.Time(0)
	}
}

func (s *service) endStretch(at history.Time) {
	from := max(s.served, s.wanted)
	if gap := at.Since(from); gap > maxGap {
		s.violate(FailoverGap, "there was no receipt for %s, from %s on", gap.Duration(), from.Duration())
	}
	s.served = max(s.served, at)
}

// isFull reports whether a refusal shows admission at work, with no room to give.
func isFull(reason refusal.Reason) bool {
	switch reason {
	case refusal.BlockFull, refusal.AccountBusy, refusal.Underpriced, refusal.CollateralExhausted, refusal.ExposureLimit:
		return true
	}
	return false
}
