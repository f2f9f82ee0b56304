package leadership

import "time"

const (
	shortHandicap, longHandicap = 10 * time.Second, time.Minute
	// quickRecovery is the time in which the floors follow a change.
	quickRecovery = 600 * time.Millisecond
	// largestHandicap lets a replica with a handicap still relieve a leader that has a flaw.
	largestHandicap = 360 * time.Millisecond
)

// A handicap keeps trouble that comes and goes from pulling the lead back and forth. A replica that has made way goes on
// offering what it delivered as the leader, for shortHandicap.
//
// If it recovers at once, then leading itself may have made it slow, as a full link does, and the handicap lasts for
// longHandicap. But a fault that happens to end then looks the same. So the first time, a successor that proves quick
// clears the replica of that suspicion. The times are readings of Links.Clock.
type handicap struct {
	delay     time.Duration
	takenAt   time.Duration
	isRepeat  bool          // isRepeat says that the handicap before was taken less than two long ones earlier.
	recovered bool          // recovered says that the replica was quick again within quickRecovery.
	slowAt    time.Duration // slowAt is when a leader was last heard that was no quicker than delay.
	isCleared bool
}

// take begins a new handicap. An attempt to make way that is repeated counts as one.
func (h *handicap) take(now, delay time.Duration) {
	isRepeat := h.delay > 0 && now-h.takenAt < 2*longHandicap && (h.isRepeat || now-h.takenAt >= shortHandicap)
	*h = handicap{delay: min(delay, largestHandicap), takenAt: now, isRepeat: isRepeat, slowAt: now}
}

// hearLeader notes what a successor offers.
func (h *handicap) hearLeader(now, delay time.Duration) {
	if !isClearlyQuicker(delay, h.delay) {
		h.slowAt = now
	}
	h.isCleared = h.isCleared || now-h.slowAt >= longestPatience
}

// at returns the least delay that a follower offers, given the one that it measures.
func (h *handicap) at(now, measured time.Duration) time.Duration {
	age := now - h.takenAt
	h.recovered = h.recovered || (age < quickRecovery && isClearlyQuicker(measured, h.delay))
	if isSuspected := h.recovered && (h.isRepeat || !h.isCleared); age < shortHandicap || (isSuspected && age < longHandicap) {
		return h.delay
	}
	return 0
}
