package settlement

import (
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/node"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog"
)

// When most members have restarted, the best log wins a unanimous election. The log of a lost history may look the
// best, because that history reached a later term, and its winner would overwrite blocks that are final. So a member
// wins such an election only once no voter's record contradicts its own. No member can tell which of two records is the
// lost one, so the operator has to take one away.

const (
	// voterPollInterval is how often a candidate asks the voters that have yet to agree.
	voterPollInterval = 100 * time.Millisecond
	// voterWarningInterval is the least time between two warnings of a voter with another record.
	voterWarningInterval = 5 * time.Second
)

// A voterCheck is the member's actor, extended so that it holds up a unanimous election until the voters' records agree.
type voterCheck struct {
	node.Actor
	log    *raftlog.Replica
	writer *blockWriter

	agreed   map[string]bool // the voters that have agreed since the present vote became unanimous
	askedAt  time.Time
	warnedAt time.Time
}

func newVoterCheck(actor node.Actor, log *raftlog.Replica, writer *blockWriter) *voterCheck {
	log.SetLogInDoubt(true)
	return &voterCheck{Actor: actor, log: log, writer: writer, agreed: map[string]bool{}}
}

func (c *voterCheck) Receive(now time.Time, from string, message any) {
	switch m := message.(type) {
	case *protocol.WantVoterHead:
		c.writer.node.Transport.Send(from, new(c.writer.Describe(m.Height)))
	case *protocol.VoterHead:
		c.compare(now, from, m)
	default:
		c.Actor.Receive(now, from, message)
	}
}

// compare notes that a voter agrees, unless its record is of another history.
func (c *voterCheck) compare(now time.Time, voter string, head *protocol.VoterHead) {
	if c.writer.MayContinue(*head) {
		c.agreed[voter] = true
	} else if now.Sub(c.warnedAt) > voterWarningInterval {
		c.warnedAt = now
		c.writer.node.Logger.Warn("not leading: this disk and another member's hold two different records; "+
			"keep a copy of each, and see Disaster in docs/operating.md", "member", voter, "block", head.Height)
	}
}

func (c *voterCheck) Flush(now time.Time) {
	switch {
	case !c.log.DelayedByDoubt():
		clear(c.agreed)
		c.askedAt = time.Time{}
	case len(c.agreed) == len(c.writer.peers):
		c.log.SetLogInDoubt(false) // This lets only the present vote count.
		c.log.SetLogInDoubt(true)
		clear(c.agreed)
	case now.Sub(c.askedAt) >= voterPollInterval:
		c.askedAt = now
		for _, peer := range c.writer.peers {
			c.writer.node.Transport.Send(peer, &protocol.WantVoterHead{Height: c.writer.Head().Height})
		}
	}
	c.Actor.Flush(now)
}
