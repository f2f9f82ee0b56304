package settlement

import (
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
)

const (
	// pollInterval is how often the leader asks a sequencer for statements. It waits that much longer for each MiB that
	// the last answer had, so that a large answer is not fetched twice.
	pollInterval = 25 * time.Millisecond
	// fullAnswerBytes is a threshold: after an answer of at least this size, more statements are probably waiting, so
	// the leader asks again at once.
	fullAnswerBytes = 512 << 10
)

// A poller chooses when to ask for statements, and which sequencer. It asks them in turn, but spares their leader, whose
// link is the busiest, for as long as the others supply statements.
type poller struct {
	dueAt     time.Time
	turn      int
	leader    string // the sequencer that last answered as the leader, or ""
	source    string // the sequencer whose answer was kept last
	lastBytes int    // how much of that answer was new
	asksAgain bool   // whether the next question is for source, out of turn
	// sparesLeader is whether another sequencer has supplied statements since the leader's last turn.
	sparesLeader bool
}

// next returns the sequencer to ask now, or "" if no question is due.
func (p *poller) next(now time.Time, sequencers []string) string {
	if now.Before(p.dueAt) {
		return ""
	}
	p.dueAt = now.Add(pollInterval * time.Duration(1+p.lastBytes>>20))
	if p.asksAgain {
		p.asksAgain = false
		return p.source
	}
	p.turn++
	if sequencers[p.turn%len(sequencers)] == p.leader && p.sparesLeader {
		p.sparesLeader = false
		p.turn++
	}
	return sequencers[p.turn%len(sequencers)]
}

// noteAnswer notes whose answer is kept for the next entry.
func (p *poller) noteAnswer(from string, answer *protocol.Statements) {
	p.source = from
	if answer.FromLeader {
		p.leader = from
	} else if p.leader == from {
		p.leader = ""
	}
}

// noteProposed notes how many bytes of that answer were new. A follower with full answers is asked again, so that no
// time is lost on a dead one. That lasts only until the block ends, because it may be falling behind.
func (p *poller) noteProposed(now time.Time, bytes int, endsBlock bool) {
	p.lastBytes = bytes
	p.sparesLeader = p.sparesLeader || (bytes > 0 && p.source != p.leader)
	if bytes >= fullAnswerBytes {
		p.dueAt, p.asksAgain = now, p.source != p.leader && !endsBlock
	}
}
