package settlement

import (
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/node"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog"
)

// A joinCheck is the member's actor, extended so that the member stays suspect until the blocks that its disk gives are
// found to be the leader's. A member with the disk of a lost history would otherwise answer, and could be elected, until
// the recordComparer stops it.
//
// It also takes no entries until its last stored block has been compared. Raft would append them to those of another
// history, if the terms are equal, and that mixed log could win a later election.
type joinCheck struct {
	node.Actor
	log     *raftlog.Replica
	machine *Machine
	writer  *blockWriter

	ownEntries uint64 // the last entry that the log had at the start
	height     uint64 // the block to compare, which covers the stored blocks and, once they are applied, ownEntries
	isApplied  bool   // whether ownEntries are applied
	askedAt    time.Time
	passed     bool

	mayAppend bool           // whether a leader has been compared with the last stored block
	held      *protocol.Raft // the latest entries that came before that, or nil
	heldFrom  string
}

func newJoinCheck(actor node.Actor, log *raftlog.Replica, machine *Machine, writer *blockWriter) *joinCheck {
	log.SetStateInDoubt(true)
	return &joinCheck{
		Actor: actor, log: log, machine: machine, writer: writer,
		ownEntries: log.Last().Index, height: writer.Head().Height, mayAppend: writer.Head().Height == 0,
	}
}

func (c *joinCheck) Receive(now time.Time, from string, message any) {
	if envelope, isRaft := message.(*protocol.Raft); isRaft && len(envelope.Entries) > 0 && !c.mayAppend {
		c.held, c.heldFrom = envelope, from // Raft repeats its entries, and so this question is repeated too.
		c.writer.node.Transport.Send(from, &protocol.WantVoterHead{Height: c.writer.Head().Height})
		return
	}
	head, isHead := message.(*protocol.VoterHead)
	if isHead && c.held != nil && from == c.heldFrom {
		c.release(now, head)
		return
	}
	if !isHead || from != c.log.Leader() {
		c.Actor.Receive(now, from, message)
		return
	}
	if c.passed || c.askedAt.IsZero() || head.Height != c.height {
		return // If the leader's record is shorter, it is asked again.
	}
	if own := c.writer.Describe(c.height); own.Differs(*head) {
		c.log.Abort(errOtherRecord)
	} else {
		c.pass()
	}
}

// release passes the held entries on, unless their sender has another block than this disk.
func (c *joinCheck) release(now time.Time, head *protocol.VoterHead) {
	if own := c.writer.Describe(head.Height); own.Height == head.Height && own.Differs(*head) {
		c.log.Abort(errOtherRecord)
		return
	}
	held := c.held
	c.mayAppend, c.held = true, nil
	c.Actor.Receive(now, c.heldFrom, held)
}

func (c *joinCheck) Flush(now time.Time) {
	c.Actor.Flush(now)
	if !c.isApplied && c.log.Applied().Index >= c.ownEntries {
		c.height, c.isApplied = max(c.height, c.machine.Height), true
	}
	switch leader := c.log.Leader(); {
	case c.passed || leader == "":
	case leader == c.writer.node.Name: // It has won a unanimous election, in which the voterCheck has compared.
		c.pass()
	case c.isApplied && c.writer.Head().Height >= max(c.height, c.writer.Reached()) && now.Sub(c.askedAt) >= voterPollInterval:
		c.askedAt = now
		c.writer.node.Transport.Send(leader, &protocol.WantVoterHead{Height: c.height})
	}
}

func (c *joinCheck) pass() {
	c.passed, c.mayAppend, c.held = true, true, nil
	c.log.SetStateInDoubt(false)
}
