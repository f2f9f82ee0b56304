package sequencer

import (
	"fmt"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/sequencer/admission"
)

const (
	// entrySpacing is how long frames gather for the next entry while another entry is in flight, unless the next entry
	// fills up first. The wait needs no timer, because under such load the event loop is never idle for long.
	entrySpacing = 600 * time.Microsecond
	// fullEntryBytes is the size of a full entry, which takes no further frame.
	fullEntryBytes = 256 << 10
	// loneEntryBytes replaces fullEntryBytes while the disks are so slow that only one entry is in flight.
	loneEntryBytes = 1 << 20
	// joinedFrameBytes bounds a frame that is made by joining others. It is about a hundred ordinary requests.
	joinedFrameBytes = 64 << 10
	// maxEntriesInFlight bounds the entries that are proposed and not yet decided.
	maxEntriesInFlight = 16
	// maxBytesInFlight keeps large requests from making commits so slow that legs would miss their chosen blocks.
	maxBytesInFlight = 4 << 20
	// logBurst is the burst that the log's rate limit allows: the leader may propose at once as many bytes as the rate
	// allows in this time. See chargeLog.
	logBurst = 500 * time.Millisecond
	// minLogRate is the lowest value of the log's rate limit, in bytes a second.
	minLogRate = 32 << 20
	// maxQueueBytes bounds the frames that wait to be proposed. One second of full load, which is 40,000 requests, is
	// 27 MB. Frames beyond the bound are dropped, and their gateways send them again.
	maxQueueBytes = 64 << 20
)

// handleSubmit queues a gateway's frame, or drops the frame if it is out of order or the queue is full.
func (s *Sequencer) handleSubmit(gateway string, m *protocol.Submit) {
	serving := s.serving
	if serving == nil {
		return
	}
	inOrder := s.sessions.advance(s.now, gateway, m)
	if !inOrder {
		return
	}
	from := gatewayIncarnation{gateway, m.Incarnation}
	if m.Frame == 0 {
		serving.dropQueued(from)
	}
	if serving.queuedBytes > maxQueueBytes {
		s.sessions.end(from)
		return
	}
	serving.queuedBytes += len(m.Requests)
	count := protocol.CountRequests(m.Requests)
	joined := serving.joinLast(gateway, m, count)
	if !joined {
		serving.queue = append(serving.queue, &Reply{Gateway: gateway, Submit: m, Received: s.now, requestCount: count})
	}
}

// joinLast appends a frame to the session's previous frame, if that is still queued and both are small, and reports
// whether it did so. Joined frames share a signature and an answer, so a gateway can send often at little cost.
func (serving *servingState) joinLast(gateway string, m *protocol.Submit, requestCount int) bool {
	for _, reply := range slices.Backward(serving.queue) {
		last := reply.Submit
		if reply.Gateway != gateway || last.Incarnation != m.Incarnation {
			continue
		}
		tooLarge := len(last.Requests)+len(m.Requests) > joinedFrameBytes
		tooMany := reply.requestCount+requestCount > protocol.MaxFrameRequests
		if last.Session != m.Session || tooLarge || tooMany {
			return false
		}
		if !reply.isJoined { // A message that has been sent must not change, so the reply gets a copy.
			reply.Submit = new(*last)
			reply.Submit.Requests = slices.Clip(last.Requests)
			reply.isJoined = true
		}
		reply.Submit.Requests = append(reply.Submit.Requests, m.Requests...)
		reply.requestCount += requestCount
		return true
	}
	return false
}

// dropQueued drops the queued frames of a gateway that starts a new session, as if the network had lost them. Nobody
// would read their answers, and on a slow disk the frames would delay their own copies until those timed out too.
func (serving *servingState) dropQueued(from gatewayIncarnation) {
	serving.queue = slices.DeleteFunc(serving.queue, func(reply *Reply) bool {
		superseded := from == gatewayIncarnation{reply.Gateway, reply.Submit.Incarnation}
		if superseded {
			serving.queuedBytes -= len(reply.Submit.Requests)
		}
		return superseded
	})
}

// propose appends entries to the log for as long as the log has room and there is something to put in them.
func (s *Sequencer) propose() {
	for s.serving != nil {
		mayTakeRequests := !s.signerInactive() && !s.stopping
		if !mayTakeRequests || !s.mayPropose() || !s.logHasRoom() {
			return
		}
		proposed := s.proposeNext()
		if !proposed {
			return
		}
	}
}

// proposeNext proposes one entry, and reports whether there was a reason to: queued frames, a new settlement height, a
// request of the operator, or cleanup that the book does only when it gets an entry.
func (s *Sequencer) proposeNext() bool {
	serving := s.serving
	needsOverride := !serving.overrideProposed && s.overridePending()
	hasOperatorWork := len(serving.accountsChunks) > 0 || len(serving.pauses) > 0 || needsOverride
	needsSettlement := s.settlement.Height >= serving.nextSettlementHeight || hasOperatorWork
	needsCleanup := serving.mayProposeCleanup && s.undecided() == 0 && s.book.Busy()
	if len(serving.queue) == 0 && !needsSettlement && !needsCleanup {
		return false
	}
	entry := s.newEntry()
	s.addOperatorWork(entry, needsOverride)
	if needsSettlement {
		entry.Settlement = s.settlement.ForBook()
		serving.nextSettlementHeight = s.settlement.Height + 1
	}
	fullBytes := fullEntryBytes
	if s.leadership.disksAreVerySlow() {
		fullBytes = loneEntryBytes
	}
	entry.Frames = serving.dequeue(s.now, s.Replica.Last().Index+1, fullBytes)
	s.chargeLog(entry.Frames)
	serving.proposedAt = s.now
	serving.mayProposeCleanup = false
	s.proposeEntry(entry)
	return true
}

// mayPropose reports whether this replica leads, and may choose block windows. After a pause of its event loop, a
// leader must first give the chains time to answer its pings; see beginFlush.
func (s *Sequencer) mayPropose() bool { return s.Replica.Leading() && !s.now.Before(s.resumeAt) }

// logHasRoom reports whether the log should take another entry of requests now.
func (s *Sequencer) logHasRoom() bool {
	serving := s.serving
	// An entry that followed late ones, or a backlog of confirmed ones, would have to wait with them. In a stall, its
	// ElapsedMs would also use up the time in which the promises before it answer repeats, before they are even signed.
	leader := s.leadership
	heldUp := leader.placingAnew || leader.confirmed > s.decided.Index || s.logIsStalled()
	if heldUp || serving.logPaidUntil.Sub(s.now) > logBurst || s.Replica.Backlogged() {
		return false
	}
	inFlight := s.undecided()
	if inFlight == 0 {
		return true
	}
	if leader.disksAreVerySlow() {
		return false // An entry that waited for the write before it would take twice as long, and be late.
	}
	pipelineFull := inFlight >= maxEntriesInFlight || serving.proposedBytes >= maxBytesInFlight
	gathered := serving.queuedBytes >= fullEntryBytes || s.now.Sub(serving.proposedAt) >= entrySpacing
	return gathered && !pipelineFull
}

// proposeEntry appends an entry to the log. The caller must have checked mayPropose.
func (s *Sequencer) proposeEntry(entry *admission.Entry) {
	s.entryBuffer = entry.Append(s.entryBuffer[:0])
	accepted := s.Replica.Propose(s.entryBuffer)
	if !accepted {
		panic("a leader could not propose") // The waiting replies would no longer match the log.
	}
	leader := s.leadership
	leader.uncommitted = append(leader.uncommitted, proposalTime{at: s.now, commitMargin: leader.commitMargin})
	leader.lastProposed = s.Replica.Last().Index
}

// chargeLog counts frames against the log's rate limit. Requests that the book will refuse cost their clients nothing,
// and take up the log like any others. So the log takes requests no faster than the chains' blocks could hold them, or
// than minLogRate if that is higher.
func (s *Sequencer) chargeLog(frames [][]byte) {
	g := s.network.Genesis
	serving := s.serving
	var bytesPerSlot uint64
	for i := range g.Chains {
		bytesPerSlot += g.Chains[i].ByteLimit()
	}
	bytesPerSecond := max(bytesPerSlot*1000/uint64(g.SlotMs), minLogRate)
	if serving.logPaidUntil.Before(s.now) {
		serving.logPaidUntil = s.now
	}
	for _, frame := range frames {
		cost := time.Duration(len(frame)) * time.Second / time.Duration(bytesPerSecond)
		serving.logPaidUntil = serving.logPaidUntil.Add(cost)
	}
}

// newEntry returns an entry without requests, which has the time since the last entry and the current block windows.
func (s *Sequencer) newEntry() *admission.Entry {
	leader := s.leadership
	passed := s.now.Sub(leader.accountedUntil).Truncate(time.Millisecond)
	leader.accountedUntil = leader.accountedUntil.Add(passed)
	entry := &admission.Entry{
		ElapsedMs:    millis(passed),
		Stale:        s.settlementIsStale(),
		AccountsFull: s.book.Accounts() >= s.network.Tuning.MaxAccounts,
		Decided:      s.decided.Index,
	}
	for chain := range s.chains {
		entry.Windows = append(entry.Windows, s.blockWindow(chain, leader.commitMargin))
	}
	return entry
}

// A loggedFrame identifies a frame in the log of one term.
type loggedFrame struct {
	entry uint64 // the entry's index in the log
	frame int    // the frame's index in the entry
	bytes int    // the frame's length
}

// dequeue returns the frames for the entry that will get the given index. The frames' replies wait in
// serving.proposed until the entry is decided.
func (serving *servingState) dequeue(now time.Time, entry uint64, fullBytes int) (frames [][]byte) {
	entryBytes := 0
	for len(serving.queue) > 0 && entryBytes < fullBytes {
		reply := serving.queue[0]
		serving.queue[0] = nil
		serving.queue = serving.queue[1:]

		frame := reply.Submit.Requests
		reply.Proposed = now
		reply.logged = loggedFrame{entry: entry, frame: len(frames), bytes: len(frame)}
		serving.proposed = append(serving.proposed, reply)
		serving.proposedBytes += len(frame)
		serving.queuedBytes -= len(frame)
		frames = append(frames, frame)
		entryBytes += len(frame)
	}
	return frames
}

// takeReply returns the reply of a frame that the book has just decided.
//
// Frames are decided in the order of their proposal, so the reply is the oldest in serving.proposed. Any other frame
// means a bug that would send clients the promises of other requests, so takeReply panics before anything is signed.
func (serving *servingState) takeReply(decided loggedFrame) *Reply {
	if len(serving.proposed) == 0 {
		panic(fmt.Sprintf("the book decided the frame %+v, but no reply is waiting", decided))
	}
	reply := serving.proposed[0]
	if reply.logged != decided {
		panic(fmt.Sprintf("the book decided the frame %+v, but the next reply is for %+v", decided, reply.logged))
	}
	serving.proposed[0] = nil
	serving.proposed = serving.proposed[1:]
	serving.proposedBytes -= len(reply.Submit.Requests)
	return reply
}
