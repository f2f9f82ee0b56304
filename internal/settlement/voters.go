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
//
// Each voter also says how far its disk goes, since the best log may end earlier; see resume.go.

const (
	// voterPollInterval is how often a candidate asks the voters that have yet to agree.
	voterPollInterval = 100 * time.Millisecond
	// voterWarningInterval is the least time between two warnings of a voter with another record, or of lost blocks.
	voterWarningInterval = 5 * time.Second
)

// A LogEnd with one of these IDs answers no search, and its Index is a block. Earlier versions ignore it, whereas a new
// kind of message would break their links.
const (
	reachedID  = iota // It comes before each VoterHead, with the last block that the voter's disk has.
	requiredID        // It goes to the voters of a unanimous election, with the last block that any of them has.
)

// A voterCheck is the member's actor, extended so that it holds up a unanimous election until the voters' records agree.
type voterCheck struct {
	node.Actor
	member *Member
	log    *raftlog.Replica
	writer *blockWriter
	send   func(to string, message any)

	agreed   map[string]bool   // the voters that have agreed since the present vote became unanimous
	reached  map[string]uint64 // by voter, the last block that its disk has
	askedAt  time.Time
	warnedAt time.Time
}

func newVoterCheck(actor node.Actor, member *Member, log *raftlog.Replica, writer *blockWriter) *voterCheck {
	log.SetLogInDoubt(true)
	return &voterCheck{
		Actor: actor, member: member, log: log, writer: writer, send: writer.node.Transport.Send,
		agreed: map[string]bool{}, reached: map[string]uint64{},
	}
}

func (c *voterCheck) Receive(now time.Time, from string, message any) {
	switch m := message.(type) {
	case *protocol.WantVoterHead:
		// A member that has restarted since the election has forgotten what to wait for, and asks before it is trusted.
		if c.log.Leader() == c.writer.node.Name && c.member.lacksFinalBlocks() {
			c.send(from, &protocol.LogEnd{ID: requiredID, Index: c.member.required})
		}
		c.send(from, &protocol.LogEnd{ID: reachedID, Index: c.writer.Reached()})
		c.send(from, new(c.writer.Describe(m.Height)))
	case *protocol.VoterHead:
		c.compare(now, from, m)
	case *protocol.LogEnd:
		c.takeLogEnd(now, from, m)
	default:
		c.Actor.Receive(now, from, message)
	}
}

func (c *voterCheck) takeLogEnd(now time.Time, from string, end *protocol.LogEnd) {
	switch end.ID {
	case reachedID:
		c.reached[from] = end.Index
	case requiredID:
		c.require(now, end.Index)
	default:
		c.Actor.Receive(now, from, end)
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
		c.requireReachedBlocks(now)
		c.log.SetLogInDoubt(false) // This lets only the present vote count.
		c.log.SetLogInDoubt(true)
		clear(c.agreed)
	case now.Sub(c.askedAt) >= voterPollInterval:
		c.askedAt = now
		for _, peer := range c.writer.peers {
			c.send(peer, &protocol.WantVoterHead{Height: c.writer.Head().Height})
		}
	}
	c.requireOfferedBlocks(now)
	c.Actor.Flush(now)
	if c.log.Leading() && c.member.lacksFinalBlocks() && now.Sub(c.warnedAt) > voterWarningInterval {
		c.warnedAt = now
		c.writer.node.Logger.Warn("making no blocks: a member's disk has later blocks, and the next cannot be found; "+
			"see Disaster in docs/operating.md", "next", c.member.machine.Height+1, "last", c.member.required)
	}
}

// requireReachedBlocks has every member wait for the blocks that any of them has had.
func (c *voterCheck) requireReachedBlocks(now time.Time) {
	last := c.writer.Reached()
	for _, reached := range c.reached {
		last = max(last, reached)
	}
	c.require(now, last)
	for _, peer := range c.writer.peers {
		c.send(peer, &protocol.LogEnd{ID: requiredID, Index: last})
	}
}

// requireOfferedBlocks extends a wait to the end of a disk that was put back after the election.
func (c *voterCheck) requireOfferedBlocks(now time.Time) {
	if offered := c.writer.Offered(); c.member.lacksFinalBlocks() && offered > c.member.required {
		c.require(now, offered)
	}
}

// require has this member fetch the blocks up to last, before it answers or ends another.
func (c *voterCheck) require(now time.Time, last uint64) {
	c.member.RequireHeight(last)
	c.writer.wanted.Store(last)
	c.warnedAt = now
}
