package machine

import (
	"time"

	"github.com/ethereum/go-ethereum/common"

	"errors"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/rollup/blockstore"
	"github.com/keelhaul/keelhaul/promise"
)

const (
	// StatusInterval is how often the chain asks the settlement members for the settlement status.
	StatusInterval = 100 * time.Millisecond
	// repostTimeout is how long the chain waits for settlement to accept posted blocks before it posts them again.
	// It waits timePerHash longer for each of their hashes, which is what a link of 10 MB/s needs.
	repostTimeout = 400 * time.Millisecond
	timePerHash   = 3 * time.Microsecond
	// maxPostBlocks and maxPostHashes keep a PostBlocks message to about a megabyte. The message ends with the block
	// that reaches either limit.
	maxPostBlocks = 4096
	maxPostHashes = 1 << 15
)

// finality is the state of the chain's exchange with settlement, in which the chain posts its blocks and learns which
// of them are final.
type finality struct {
	members  []string            // the names of the settlement members
	askedAt  time.Time           // when the chain last asked for the settlement status
	leader   string              // the member that last answered as settlement's leader
	heardAt  time.Time           // when the chain asked the question that it answered
	height   uint64              // the settlement height in the last status, which a follower may have passed on
	release  genesis.Release     // the release in force in that status
	heightAt time.Time           // when the chain asked the latest question that was answered
	provenAt time.Time           // a time at which no later block than the state's was final
	accepted promise.BlockNumber // the last block that settlement's leader holds, final or not
	posted   promise.BlockNumber // the last block that was sent to settlement's leader
	repostAt time.Time           // when to give that post up for lost
	// offered is the last block that the node or its twin is known to have posted to anyone. So it may be final.
	offered   promise.BlockNumber
	announced announcements
	pace      settlementPace
	questions protocol.ProofQuestions

	attestation  *protocol.Attestation // the newest, or nil
	heightOnDisk uint64                // a settlement height that the disk had noted when the chain started
	oldSince     time.Time             // since when every status has lacked something that the chain knows, or zero
	behindSince  time.Time             // when a Ping first had a higher height, or zero if height has risen since

	heightInPings   uint64    // the highest Ping.SettlementHeight
	heightInPingsAt time.Time // when it last rose

	relay        string    // the follower that passed on the answer to the newest question
	relayedAt    time.Time // when it did
	relayAskedAt time.Time // when the chain asked that question
}

// A RebuildTarget names the final block that a rebuild must reach, and the nodes to fetch it from.
type RebuildTarget struct {
	blockstore.ID
	// Known is the last of the chain's own blocks that is known to be final.
	Known blockstore.ID
	// Keepers is in the order in which to ask.
	Keepers []string
	// Sequence is the highest sequence number that the chain has received. The rebuilt disk must keep it.
	Sequence promise.Sequence
	// Basis is the latest that came with legs. The rebuilt disk must keep it too.
	Basis protocol.Basis
}

// Release returns the release in force by the last settlement status, or 0.
func (c *Chain) Release() genesis.Release { return c.finality.release }

// requestSettlementStatus asks every member for the settlement status, at most once in each StatusInterval.
func (c *Chain) requestSettlementStatus(now time.Time) {
	f := &c.finality
	interval := StatusInterval
	if c.proofWanted.Load() && f.offered > c.state.shown { // A read of the latest block is waiting.
		interval = proofInterval
	}
	if now.Sub(f.askedAt).Abs() < interval {
		return
	}
	f.askedAt = now
	withProof := c.proofWanted.Swap(false) || c.needsProofToSeal()
	want := &protocol.WantSettlementStatus{
		ViaFollowers: !f.hearsLeader(now), SentMs: uint64(now.UnixMilli()), WithProof: withProof,
		Seen: f.seen(), Attestation: f.attestation, Progress: c.progressForMembers(), KeepsPages: true,
	}
	f.questions.Note(now, want)
	for _, member := range f.members {
		c.net.Send(member, want)
	}
}

// seen returns the highest settlement block that the chain knows of.
func (f *finality) seen() uint64 { return max(f.height, f.heightOnDisk) }

// hearsLeader reports whether the chain's own link to settlement's leader works, and does not lag.
func (f *finality) hearsLeader(now time.Time) bool {
	return now.Sub(f.heardAt).Abs() < protocol.RelayAfter
}

// receiver returns the member to post to: the leader, unless the link to it fails and a follower's way is quicker. A
// post through a follower shares a link with settlement's Raft messages. The relayed statuses come over that link too,
// so such posts stop as soon as they hold it up.
func (f *finality) receiver(now time.Time) string {
	if !f.hearsLeader(now) && f.hearsRelay(now) && f.relayAskedAt.After(f.heardAt) {
		return f.relay
	}
	return f.leader
}

// hearsRelay reports whether the follower f.relay still passes on statuses.
func (f *finality) hearsRelay(now time.Time) bool {
	return now.Sub(f.relayedAt).Abs() < protocol.RelayAfter
}

// noteRelay notes a status that a follower has passed on, unless another follower is quicker.
func (f *finality) noteRelay(now time.Time, from string, status *protocol.SettlementStatus) {
	if askedAt := status.AskedAt(now); !f.hearsRelay(now) || !askedAt.Before(f.relayAskedAt) {
		f.relay, f.relayedAt, f.relayAskedAt = from, now, askedAt
	}
}

// noteLeader notes a status that came from settlement's leader itself, unless a newer one has overtaken it.
func (f *finality) noteLeader(now time.Time, from string, status *protocol.SettlementStatus) {
	if status.Height < f.height {
		return
	}
	if from != f.leader {
		f.posted = 0 // The new leader may not have received what was posted to the old one.
	}
	f.leader = from
	f.heardAt = status.AskedAt(now)
}

// onSettlementStatus checks the chain's blocks against settlement's final block, and sets the chain's phase by the
// result. The type phase, in chain.go, describes the phases. The check runs on every status and not only at a start,
// because a block that the chain posted before a restart may reach settlement at any time.
func (c *Chain) onSettlementStatus(now time.Time, from string, status *protocol.SettlementStatus) {
	f, s := &c.finality, c.state
	if a := status.Attestation; a != nil && (f.attestation == nil || a.Height > f.attestation.Height) {
		f.attestation = a
	}
	if c.phase == rebuilding || c.phase == forked || s.chain >= len(status.Chains) {
		return
	}
	reported := &status.Chains[s.chain]
	if status.Height < f.height || reported.Final < s.final {
		c.onOldStatus(now, status)
		return
	}
	c.keepers.follow(status.Members)
	f.oldSince = time.Time{}
	c.twin.lastLeg = status.TwinLeg
	if status.HearsTwin { // This node's network.toml may not list it yet.
		c.twin.listedAt = now
		c.twin.mayBeAhead.Store(true)
	}
	c.clock.noteSettlement(now, status, s.genesis)
	c.readClock(now)
	askedMs := c.clock.ms(status.AskedAt(now))
	if askedAt := status.AskedAt(now); askedAt.After(f.heightAt) {
		f.heightAt = askedAt
	}
	f.pace.note(now, f.heightAt, dueMark{s.genesis.BlockAt(s.chain, askedMs), status.Height}, s.genesis.GraceBlocks)
	f.announced.note(askedMs, status, s.latestRules)
	if status.Height > f.height {
		f.behindSince = time.Time{}
	}
	f.height, f.release, s.due = status.Height, status.Release, withFormerTimes(c.clock.ms(now), reported.Due)
	f.accepted = max(reported.Accepted, reported.Final)

	holdsFinalBlock := s.holds(reported.Final, reported.FinalHash)
	holdsAcceptedBlock := f.accepted == reported.Final || s.holds(f.accepted, reported.AcceptedHash)
	switch {
	case !holdsFinalBlock && reported.Final == s.final:
		c.stopAtFork(now)
	case c.mayTrail(reported):
		c.startTrailing(now, reported)
	case c.phase == discarded || !holdsFinalBlock:
		c.markUnchecked(now, discarded)
		// While settlement holds blocks that are not final yet, a rebuild would be out of date at once. But a twin never
		// stops posting.
		if f.accepted == reported.Final || c.HasTwin() {
			c.rebuild(blockstore.ID{Number: reported.Final, Hash: reported.FinalHash})
		}
	case !holdsAcceptedBlock:
		// Settlement holds a block that this disk lacks. That block will be final in a moment, so the chain must not
		// seal or show another block with the same number.
		c.markUnchecked(now, unchecked)
	case c.isOutdated(f.accepted + 1):
		c.markUnchecked(now, discarded)
	default:
		s.Finalize(reported.Final)
		if provenAt := f.questions.ProvenAt(now, status); provenAt.After(f.provenAt) {
			f.provenAt = provenAt
		}
		s.shown = max(s.shown, f.accepted)
		if c.phase == trailing && c.caughtUp {
			c.phase = sealing
		} else if c.phase == unchecked || c.phase == trailing {
			c.phase = catchingUp
			c.catchUpStart = now
		}
	}
}

// onOldStatus handles a status that lacks something which the chain knows. Such a status is nearly always stale, so the
// chain asks for a proof that the record goes no further. With that proof, settlement has gone back.
func (c *Chain) onOldStatus(now time.Time, status *protocol.SettlementStatus) {
	f := &c.finality
	if f.oldSince.IsZero() {
		f.oldSince = now
	}
	c.proofWanted.Store(true)
	if f.questions.ProvenAt(now, status).After(f.oldSince) {
		c.stopAtFork(now)
	}
}

// stopAtFork stops the node, because settlement lacks or contradicts what was final.
func (c *Chain) stopAtFork(now time.Time) {
	c.markUnchecked(now, forked)
	c.store.Fail(ErrFork)
}

// markUnchecked enters a phase in which the state is not known to agree with settlement's final block. The chain
// accepts no legs in such a phase, so markUnchecked also stops the stream of legs.
func (c *Chain) markUnchecked(now time.Time, next phase) {
	c.phase = next
	c.caughtUp, c.closedByLog = false, 0
	if ls := &c.sources; ls.source != nil {
		c.stopStream(now, ls.source)
		ls.source = nil
	}
}

// rebuild has the Store rebuild the disk. The rebuilt state is unchecked until the next settlement status agrees with it.
func (c *Chain) rebuild(final blockstore.ID) {
	// Settlement's leader comes first, because it is known to be up.
	keepers := c.keepers.startingWith(c.finality.leader)
	target := RebuildTarget{final, c.state.FinalID(), keepers, c.state.sequence, c.state.basis}
	c.phase = rebuilding
	c.store.Rebuild(target, func(rebuilt *State) {
		if rebuilt == nil {
			c.phase = discarded
			return
		}
		c.state = rebuilt
		c.phase = unchecked
		c.finality.posted = 0
		c.trail.rebuiltTo = final.Number
		c.Counts.Rebuilds++
	})
}

// postBlocks sends settlement's leader the blocks that it lacks, as far as they are durable here and at a quorum of the
// keepers. One message is in flight at a time.
func (c *Chain) postBlocks(now time.Time) {
	f, s := &c.finality, c.state
	inFlight := f.posted > f.accepted && now.Before(f.repostAt)
	receiver := f.receiver(now)
	if f.accepted >= s.durable || inFlight || receiver == "" {
		return
	}
	last := min(s.durable, c.keepers.copiedThrough(s, f.accepted), f.accepted+maxPostBlocks)
	if last == f.accepted || !c.mayPost(f.accepted+1) {
		return
	}
	post, hashes := new(protocol.PostBlocks), 0
	for number := f.accepted + 1; number <= last && hashes < maxPostHashes && c.mayPost(number); number++ {
		b := s.Block(number).forSettlement()
		post.Blocks = append(post.Blocks, b)
		hashes += len(b.Hashes) + (len(b.Body)+len(b.Header.Executed)+len(b.Header.Payments))/common.HashLength
	}
	f.posted = f.accepted + promise.BlockNumber(len(post.Blocks))
	f.offered = max(f.offered, f.posted)
	f.repostAt = now.Add(repostTimeout + time.Duration(hashes)*timePerHash)
	c.net.Send(receiver, post)
}

// ErrFork stops the chain. Under one genesis what is final never changes, so this disk or settlement's have gone back,
// and this one may have the only copy of what was lost.
var ErrFork = errors.New("this disk holds final blocks that settlement does not; " +
	"stop all nodes, keep every disk, and run `keelhaul recover`")
