package machine

import (
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/promise"
)

// There is one rule for sealing, with or without a standby. A node seals a block that is due once the block is complete
// (complete.go). It seals any other only when waiting longer would break the promises that it holds, or can keep no
// promise any more. So a block is late while the sequencers cannot vouch for it, and short only after an outage of about
// the grace period. Waits are counted in settlement blocks, as deadlines are. See journal/one-rule-for-sealing.md.

const (
	// A node that has been waiting seals a block once mostSpareBlocks are left until its deadline, or fewer with a short
	// grace period, and an eighth of a long one, whose blocks may be quick.
	// Finality takes finalityBlocks, the node may hear of a block late, and the members must copy it.
	mostSpareBlocks = 4
	finalityBlocks  = 2
	// gracesForTwin is how many grace periods a node waits for a twin that has more legs. Only the twin knows their
	// deadlines, which are later than usual in a bundle with a slower chain, and after a pause of settlement.
	gracesForTwin = 2
	// listeningTime is how long a node listens after a start, a pause or an outage of settlement, before it believes that
	// it has heard whatever its sockets, its twin and the sequencers had to say.
	listeningTime = time.Second
	// longestSteadyLag bounds the wait for a status that a node puts down to its disk, and not to a pause.
	longestSteadyLag = 2 * maxSaveWait
)

// sealEvidence is all that the rule for sealing depends on.
type sealEvidence struct {
	due      promise.BlockNumber // the last block whose time has come
	complete promise.BlockNumber // the last block of which the node has every leg that was or will be promised
	expired  promise.BlockNumber // the last block that can no longer be final within its grace period

	// held is the last block in which the node has legs. All earlier ones are complete. Its promises need it to be final
	// by settlement heights from deadline to lastDeadline.
	held                   promise.BlockNumber
	deadline, lastDeadline uint64
	// sealing is how many settlement blocks the engine may need once the held block is closed. It runs the legs while
	// that is open, so an earlier close would gain nothing for those.
	sealing uint64

	height      uint64 // settlement's, in the last status
	unheard     uint64 // how many blocks a slow disk or link costs; see settlementPace.blocksLost
	grace       uint64 // the grace period, in settlement blocks
	hasListened bool   // for listeningTime
	twinHasMore bool   // the twin has legs that this node lacks, and should be the first to give up
}

// lastSealable returns the last block that may be sealed.
func (e sealEvidence) lastSealable() promise.BlockNumber {
	last := max(e.complete, e.expired)
	if e.height < e.lastDeadline && e.deadline <= e.height+e.spareBlocks() {
		last = max(last, e.held)
	}
	return min(last, e.due)
}

// spareBlocks returns how many settlement blocks before a deadline the node stops waiting.
func (e sealEvidence) spareBlocks() uint64 {
	if !e.hasListened {
		return finalityBlocks
	}
	spare := max(min(mostSpareBlocks, (max(e.grace, 1)-1)/2), finalityBlocks+1, e.grace/8)
	if e.twinHasMore {
		spare--
	}
	return spare + e.unheard + e.sealing
}

// sealDue applies the rule for sealing.
func (c *Chain) sealDue(now time.Time) {
	c.noteClosed()
	c.sealThrough(c.sealEvidence(now).lastSealable())
	if c.phase == catchingUp && c.hasCaughtUp(now) {
		c.phase, c.caughtUp = sealing, true
	}
}

func (c *Chain) sealEvidence(now time.Time) sealEvidence {
	e := sealEvidence{
		due:      max(c.lastToSeal(now), c.finality.accepted), // The twin's clock may be ahead of this one.
		complete: c.lastComplete(),
	}
	if c.phase == trailing { // The twin has sealed the next blocks, so no promise depends on this node's.
		return e
	}
	s, g, pace := c.state, c.state.genesis, &c.finality.pace
	patience := g.GraceBlocks
	if c.twinHasMore() {
		patience *= gracesForTwin
	}
	e.expired = min(pace.dueSince(patience-1), g.BlockAt(s.chain, c.clock.ms(now)-int64(patience-finalityBlocks)*g.SettlementBlockMs))
	if n := len(s.unsealed); n > 0 {
		b := s.unsealed[n-1]
		e.held, e.deadline, e.lastDeadline = b.Header.Number, b.deadline, b.lastDeadline
		if s.Rules().IsEVM() {
			e.sealing = g.BlocksToSeal(b.Header.GasUsed) // Until the seal, GasUsed is the sum of the legs' limits.
		}
	}
	e.height, e.grace = c.finality.height, g.GraceBlocks
	e.unheard = pace.blocksLost(g)
	e.hasListened, e.twinHasMore = pace.hasListened(now), c.twinHasMore()
	return e
}

// sealThrough closes the blocks up to last to further legs. Each is sealed as soon as the engine has executed it.
func (c *Chain) sealThrough(last promise.BlockNumber) {
	s := c.state
	closesBlocks := last > s.closed
	s.closed = max(s.closed, last)
	c.sealClosed()
	if closesBlocks && s.Head().Header.Number < s.closed && !c.knowsNextPayments() {
		s.sync(c.store) // The seal may wait for long, and a recovery must find the legs.
	}
}

// hasCaughtUp reports whether a node that has started has the legs of its overdue blocks again, which its disk may have
// lost. A majority of current sequencers can tell. So can any one, once its log has closed a block since that start.
func (c *Chain) hasCaughtUp(now time.Time) bool {
	s := c.state
	blockAt := func(t time.Time) promise.BlockNumber { return s.genesis.BlockAt(s.chain, c.clock.ms(t)) }
	mayLackOverdueLegs := s.Cursor().Block <= blockAt(now) && c.isBehind()
	hasClosedSinceStart := c.closedByLog > blockAt(c.catchUpStart.Add(protocol.MaxCutoff))
	return !mayLackOverdueLegs && (hasClosedSinceStart || c.sources.isMajority((*replica).isCurrent))
}

// settlementPace relates settlement's heights to the chain's own blocks and time.
type settlementPace struct {
	heardAt    time.Time // when the last status came
	heardSince time.Time // since when statuses have come without a break of listeningTime
	// lag is how long before heardAt the latest question was asked that has an answer, and diskLag the part of that which the
	// status has waited for an fsync.
	lag, diskLag time.Duration
	lastFsync    time.Duration // see Chain.NoteFsync
	marks        []dueMark     // one for each height of the last gracesForTwin grace periods, oldest first
}

// A dueMark says that a block was due by a settlement height.
type dueMark struct {
	block  promise.BlockNumber
	height uint64
}

// note takes the mark of a status that has just come. A wait as long as the last one's fsync is no break.
func (p *settlementPace) note(now, askedAt time.Time, mark dueMark, grace uint64) {
	if !p.hears(now.Add(-min(p.diskLag, longestSteadyLag))) {
		p.heardSince = now
	}
	p.heardAt, p.lag = now, max(0, now.Sub(askedAt))
	p.diskLag = min(p.lag, p.lastFsync)
	if n := len(p.marks); n > 0 && p.marks[n-1].height == mark.height {
		p.marks = p.marks[:n-1]
	}
	p.marks = append(p.marks, mark)
	for len(p.marks) > 1 && p.marks[1].height+gracesForTwin*grace <= mark.height {
		p.marks = p.marks[1:]
	}
}

// blocksLost returns how many settlement blocks the lag costs. The last status is that old. A slow disk costs three more fsyncs: one
// until the next status, and one each for the sealed block and its index. The usual spare blocks cover a part of those.
func (p *settlementPace) blocksLost(g *genesis.Genesis) uint64 {
	forDiskMs := max(0, 3*p.diskLag.Milliseconds()-(mostSpareBlocks-finalityBlocks)*g.SettlementBlockMs)
	return uint64((p.lag.Milliseconds() + forDiskMs) / g.SettlementBlockMs)
}

// NoteFsync says how long the disk took to save the attestation of the statuses that follow.
func (c *Chain) NoteFsync(took time.Duration) { c.finality.pace.lastFsync = took }

// dueSince returns the last block that has been due for that many settlement blocks, or 0.
func (p *settlementPace) dueSince(blocks uint64) promise.BlockNumber {
	for _, mark := range slices.Backward(p.marks) {
		if mark.height+blocks <= p.marks[len(p.marks)-1].height {
			return mark.block
		}
	}
	return 0
}

// hears goes by the wall clock, since the monotonic one does not show a suspension of the machine.
func (p *settlementPace) hears(now time.Time) bool {
	return now.Round(0).Sub(p.heardAt) <= listeningTime
}

func (p *settlementPace) hasListened(now time.Time) bool {
	return p.hears(now) && now.Sub(p.heardSince) >= listeningTime
}
