package pipeline

import "time"

const (
	// A backlog may take all that arrives in burstTime, and has growthTime to reach that size. The leader's longest pause
	// is added to both.
	burstTime, growthTime = 300 * time.Millisecond, 600 * time.Millisecond
	// It must then shrink by one unit for every answeredPerShrink that are answered, and by one more for every
	// refusedPerShrink that are refused. So the harder a flood is, the sooner its queue is short.
	answeredPerShrink, refusedPerShrink = 16, 3
	// longestExcuse is the time in which a slow leader makes way (G58).
	longestExcuse = 3 * time.Second
)

// A standing follows a backlog from the moment when requests began to queue, and holds the gateway's one rule for overload:
// a backlog may grow for a short time, and must then shrink. What it has beyond that is overload. The backlog is the queue
// together with what has left it and has no answer, so a change of the leader's grant does not count.
//
// So a load that the network can serve is not refused, because its queue empties. The leader's longest pause does not
// count, and so neither does a failover, whatever its length. Nor does the time in which a slow leader is about to make way.
// See journal/standing-queue.md.
type standing struct {
	since time.Time
	// answeredAt is when requests were last answered, and longestPause is the longest that none were, until then.
	answeredAt   time.Time
	longestPause time.Duration
	// burst is the size to which the backlog may grow. ceiling is the size that it reached, less what it has had to shrink.
	burst   int64
	ceiling float64
	// limit is the leader's protocol.Grant.BacklogUnits. In a steep flood it ends the growth early, so that no request waits for seconds.
	limit int64
	// refusedAt is when a request was last refused, and heldAt when a long queue last waited for the leader.
	refusedAt, heldAt time.Time
	// firstExcusedAt and excusedAt are when the leader first and last excused this backlog, with protocol.Heartbeat.IsOutbid.
	firstExcusedAt, excusedAt time.Time
}

// restartIfCalm is called while the queue is empty. That does not show that the load can be served if refusals have emptied
// it, or if it is so only between two waves.
func (s *standing) restartIfCalm(now time.Time, backlog int64) {
	if !s.isRefusing(now) && now.Sub(s.heldAt) > burstTime {
		*s = standing{since: now, answeredAt: now, burst: backlog, limit: s.limit}
	}
}

func (s *standing) isRefusing(now time.Time) bool { return now.Sub(s.refusedAt) <= burstTime }

// age returns for how long the queue has stood, apart from its longest pause. It is 0 during that pause, unless the queue
// is known to be overload.
func (s *standing) age(now time.Time) time.Duration {
	switch {
	case s.isRefusing(now):
		return growthTime
	case now.Sub(s.answeredAt) > s.longestPause:
		return 0
	}
	return min(now.Sub(s.since)-s.longestPause, now.Sub(s.excusedAt))
}

// excuse records that the leader is about to make way. One that says so again and again may yet stay (bug 3181).
func (s *standing) excuse(now time.Time) {
	if s.firstExcusedAt.IsZero() {
		s.firstExcusedAt = now
	}
	if now.Sub(s.firstExcusedAt) < longestExcuse {
		s.excusedAt = now
	}
}

// accept records that units have joined the queue, and brought the backlog to that size.
func (s *standing) accept(now time.Time, units, backlog int64) {
	age := s.age(now)
	if age < burstTime {
		s.burst += units
	}
	if age < growthTime {
		s.ceiling = max(s.ceiling, float64(backlog))
	}
}

func (s *standing) refuse(now time.Time, units int64) {
	s.refusedAt = now
	s.ceiling -= float64(units) / refusedPerShrink
}

// expire records that units have left the queue because they were overdue. That makes no room for others.
func (s *standing) expire(units int64) { s.ceiling -= float64(units) }

// answer records that the leader has answered some units.
func (s *standing) answer(now time.Time, units int64) {
	s.longestPause = max(s.longestPause, now.Sub(s.answeredAt))
	s.answeredAt = now
	if s.age(now) >= growthTime {
		s.ceiling -= float64(units) / answeredPerShrink
	}
}

func (s *standing) allowedBacklog(now time.Time) int64 {
	limit := int64(MaxBacklog)
	if s.limit > 0 && now.Sub(s.excusedAt) > burstTime {
		limit = max(s.limit, int64(s.ceiling))
	}
	switch age := s.age(now); {
	case age < burstTime:
		return limit
	case age < growthTime:
		return min(s.burst, limit)
	}
	return int64(s.ceiling)
}
