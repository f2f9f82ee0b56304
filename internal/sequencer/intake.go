package sequencer

import (
	"fmt"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/sequencer/admission"
	"github.com/keelhaul/keelhaul/promise"
)

const (
	// entrySpacing is how long frames gather for the next entry while another entry is in flight, unless the next entry
	// fills up first. The wait needs no timer, because under such load the event loop is never idle for long.
	entrySpacing = 900 * time.Microsecond
	// fullEntryBytes is the size of a full entry, which takes no further frame.
	fullEntryBytes = 256 << 10
	// loneEntryBytes replaces fullEntryBytes while the disks are so slow that only one entry is in flight.
	loneEntryBytes = 1 << 20
	// joinedFrameBytes bounds a frame that is made by joining others. It is about a hundred ordinary requests.
	joinedFrameBytes = 64 << 10
	// logBurst is the burst that the log's rate limit allows: the leader may propose at once as many bytes as the rate
	// allows in this time. See chargeLog.
	logBurst = 500 * time.Millisecond
	// minLogRate is the lowest value of the log's rate limit, in bytes a second.
	minLogRate = 32 << 20
	// maxQueueBytes bounds the frames that wait to be proposed. It is 0.6 s of a surge of 300,000 requests a
	// second. Frames beyond the bound are dropped, and their gateways send them again.
	maxQueueBytes = 128 << 20
)

// An intake holds the gateways' frames from their arrival until they are decided, and fills entries with them. It exists
// in the states Serving and Draining, and lasts for at most one epoch.
type intake struct {
	*environment
	keeper     *bookkeeper
	settlement *settlementView
	eras       *eraView
	sessions   *sessions
	proposer   *proposer
	decider    *decider
	load       *loadMeter

	epoch         promise.Epoch
	queue         []*Reply // the frames that wait to be proposed, oldest first
	queuedBytes   int      // the size of their requests
	proposed      []*Reply // the frames that are proposed and not yet decided, in log order
	proposedBytes int      // the size of their requests

	proposedAt time.Time // when the last entry was proposed
	reviewedAt time.Time // when the last entry that reviews the waiting requests was
	// logPaidUntil is when the frames so far would all have been proposed at the log's rate limit; see chargeLog.
	logPaidUntil time.Time
	// nextSettlementHeight is the lowest settlement height that has not been proposed.
	nextSettlementHeight uint64
	// mayProposeCleanup is set by each tick and cleared by each proposal, so cleanup and the closing of blocks get at
	// most one entry in a tick.
	mayProposeCleanup bool

	override *admission.Override // the one that waits to be proposed, or nil
	pauses   pauseQueue
	importer importer
}

// tick does the intake's periodic work.
func (in *intake) tick() {
	in.mayProposeCleanup = true
	in.pauses.confirm(in.eras)
	in.importer.ask(in.decider.chains)
}

// noteDecided is given each of this intake's entries once the book has decided it.
func (in *intake) noteDecided(entry *admission.Entry) {
	in.pauses.noteDecided(len(entry.Pauses), in.keeper.refusalBasis)
	if entry.AccountsChunk != nil {
		in.importer.noteDecided(entry.AccountsChunk)
	}
}

// handleSubmit queues a gateway's frame, or drops the frame if it is out of order or the queue is full.
func (in *intake) handleSubmit(gateway string, frame *UncheckedSubmit) {
	m, count := frame.Submit, frame.RequestCount
	inOrder := in.sessions.advance(in.now, gateway, m)
	if !inOrder {
		return
	}
	from := gatewayIncarnation{gateway, m.Incarnation}
	if m.Frame == 0 {
		in.dropQueued(from)
	}
	if in.queuedBytes > maxQueueBytes {
		in.sessions.end(from)
		return
	}
	in.queuedBytes += len(m.Requests)
	if count == 0 {
		count = protocol.CountRequests(m.Requests)
	}
	reply := in.joinLast(gateway, m, count)
	if reply == nil {
		reply = &Reply{Gateway: gateway, Submit: m, requestCount: count, times: stageTimes{received: in.now}}
		in.queue = append(in.queue, reply)
	}
	reply.checks = append(reply.checks, frame.Check)
}

// joinLast appends a frame to the session's previous frame, if that is still queued and both are small, and returns
// its reply, or else nil. Joined frames share a signature and an answer, so a gateway can send often at little cost.
func (in *intake) joinLast(gateway string, m *protocol.Submit, requestCount int) *Reply {
	for _, reply := range slices.Backward(in.queue) {
		last := reply.Submit
		if reply.Gateway != gateway || last.Incarnation != m.Incarnation {
			continue
		}
		tooLarge := len(last.Requests)+len(m.Requests) > joinedFrameBytes
		tooMany := reply.requestCount+requestCount > protocol.MaxFrameRequests
		if last.Session != m.Session || tooLarge || tooMany {
			return nil
		}
		if !reply.isJoined { // A message that has been sent must not change, so the reply gets a copy.
			reply.Submit = new(*last)
			reply.Submit.Requests = slices.Clip(last.Requests)
			reply.isJoined = true
		}
		reply.Submit.Requests = append(reply.Submit.Requests, m.Requests...)
		reply.requestCount += requestCount
		return reply
	}
	return nil
}

// dropQueued drops the queued frames of a gateway that starts a new session, as if the network had lost them. Nobody
// would read their answers, and on a slow disk the frames would delay their own copies until those timed out too.
func (in *intake) dropQueued(from gatewayIncarnation) {
	in.queue = slices.DeleteFunc(in.queue, func(reply *Reply) bool {
		superseded := from == gatewayIncarnation{reply.Gateway, reply.Submit.Incarnation}
		if superseded {
			in.queuedBytes -= len(reply.Submit.Requests)
		}
		return superseded
	})
}

// propose appends entries to the log for as long as the log has room and there is something to put in them.
func (in *intake) propose() {
	for in.proposer.mayPropose() && in.logHasRoom() {
		proposed := in.proposeNext()
		if !proposed {
			return
		}
	}
}

// proposeNext proposes one entry, and reports whether there was a reason to: queued frames, a new settlement height, a
// request of the operator, or what the book does only when it gets an entry: cleanup, reviews and closing blocks.
func (in *intake) proposeNext() bool {
	hasOperatorWork := in.override != nil || len(in.pauses.unproposed) > 0 || len(in.importer.chunks) > 0
	needsSettlement := in.settlement.status.Height >= in.nextSettlementHeight
	needsCleanup := in.mayProposeCleanup && len(in.queue) == 0 && in.keeper.undecided() == 0 &&
		(in.keeper.book.Busy() || in.proposer.hasBlockToClose())
	needsReview := in.needsReview()
	if len(in.queue) == 0 && !needsSettlement && !needsCleanup && !needsReview && !hasOperatorWork {
		return false
	}
	entry := in.proposer.newEntry()
	entry.Override, in.override = in.override, nil
	entry.Pauses = in.pauses.take()
	entry.AccountsChunk = in.importer.take()
	if needsReview {
		entry.ReviewsWaiting, in.reviewedAt = true, in.now
	}
	if needsSettlement {
		entry.Settlement = in.keeper.book.StatusForLog(in.settlement.status)
		in.nextSettlementHeight = in.settlement.status.Height + 1
	}
	fullBytes := fullEntryBytes
	if in.proposer.disksAreVerySlow() {
		fullBytes = loneEntryBytes
	}
	var checks []*Check
	entry.Frames, checks = in.dequeue(in.now, in.Replica.Position().Last.Index+1, fullBytes)
	in.chargeLog(entry.Frames)
	in.proposedAt = in.now
	in.mayProposeCleanup = false
	in.proposer.proposeEntry(entry, checks...)
	return true
}

// logHasRoom reports whether the log should take another entry of requests now.
func (in *intake) logHasRoom() bool {
	// An entry that followed late ones, or a backlog of confirmed ones, would have to wait with them. In a stall, its
	// ElapsedMs would also use up the time in which the promises before it answer repeats, before they are even signed.
	placesLateAnew := in.proposer.isPlacingAnew() && !in.keeper.holdsInherited()
	heldUp := placesLateAnew || in.proposer.isDroppingFrames() || in.decider.hasBacklog() || in.proposer.logIsStalled()
	if heldUp || in.logPaidUntil.Sub(in.now) > logBurst || in.Replica.Position().Backlogged {
		return false
	}
	inFlight := in.keeper.undecided()
	if inFlight == 0 {
		return true
	}
	if in.proposer.disksAreVerySlow() {
		return false // An entry that waited for the write before it would take twice as long, and be late.
	}
	pipelineFull := in.load.fillsWindow(inFlight, in.proposedBytes)
	gathered := in.queuedBytes >= fullEntryBytes || in.now.Sub(in.proposedAt) >= entrySpacing
	return gathered && !pipelineFull
}

// chargeLog counts frames against the log's rate limit. Requests that the book will refuse cost their clients nothing,
// and take up the log like any others. So the log takes requests no faster than the chains' blocks could hold them, or
// than minLogRate if that is higher.
func (in *intake) chargeLog(frames [][]byte) {
	bytesPerSecond := max(in.keeper.book.BytesPerSecond(), minLogRate)
	if in.logPaidUntil.Before(in.now) {
		in.logPaidUntil = in.now
	}
	for _, frame := range frames {
		cost := time.Duration(len(frame)) * time.Second / time.Duration(bytesPerSecond)
		in.logPaidUntil = in.logPaidUntil.Add(cost)
	}
}

// A loggedFrame identifies a frame in the log of one term.
type loggedFrame struct {
	entry uint64 // the entry's index in the log
	frame int    // the frame's index in the entry
	bytes int    // the frame's length
}

// dequeue returns the frames for the entry that will get the given index. The frames' replies wait in
// intake.proposed until the entry is decided.
func (in *intake) dequeue(now time.Time, entry uint64, fullBytes int) (frames [][]byte, checks []*Check) {
	entryBytes := 0
	for len(in.queue) > 0 && entryBytes < fullBytes {
		reply := in.queue[0]
		in.queue[0] = nil
		in.queue = in.queue[1:]

		frame := reply.Submit.Requests
		reply.times.proposed = now
		reply.logged = loggedFrame{entry: entry, frame: len(frames), bytes: len(frame)}
		in.proposed = append(in.proposed, reply)
		in.proposedBytes += len(frame)
		in.queuedBytes -= len(frame)
		frames, checks = append(frames, frame), append(checks, reply.checks...)
		entryBytes += len(frame)
	}
	return frames, checks
}

// noteCommitted notes the time for the frames of an entry.
func (in *intake) noteCommitted(entry uint64) {
	for _, reply := range in.proposed {
		if reply.logged.entry == entry {
			reply.times.committed = in.now
		}
	}
}

// takeReply returns the reply of a frame that the book has just decided.
//
// Frames are decided in the order of their proposal, so the reply is the oldest in intake.proposed. Any other frame
// means a bug that would send clients the promises of other requests, so takeReply panics before anything is signed.
func (in *intake) takeReply(decided loggedFrame) *Reply {
	if len(in.proposed) == 0 {
		panic(fmt.Sprintf("the book decided the frame %+v, but no reply is waiting", decided))
	}
	reply := in.proposed[0]
	if reply.logged != decided {
		panic(fmt.Sprintf("the book decided the frame %+v, but the next reply is for %+v", decided, reply.logged))
	}
	in.proposed[0] = nil
	in.proposed = in.proposed[1:]
	in.proposedBytes -= len(reply.Submit.Requests)
	return reply
}
