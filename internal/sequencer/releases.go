package sequencer

import (
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/sequencer/admission"
	"github.com/keelhaul/keelhaul/promise"
)

// Every replica's book has every promise, so followers serve the stream of signed promises (sequenced.go), and neither
// readers nor gateways cost the leader anything. But only the leader knows when the chains have a promise's legs, before
// which no signature may leave. It therefore tells the followers that have readers how far promises are released.

const (
	// releaseLease is for how long after a WantReleases the leader sends the follower each release.
	releaseLease = 10 * heartbeatInterval
	// maxReleaseLag is how far a follower's book may be behind. Beyond that its readers hear nothing, and go elsewhere.
	maxReleaseLag = 100 * time.Millisecond
)

// A release lets a replica sign the promises of an archive, up to but not including next.
type release struct {
	archive *admission.Archive
	fence   promise.Sequence // as in admission.Book
	next    promise.Sequence
	basis   protocol.Basis
}

// A releaseListener is a Host that serves the stream of signed promises.
type releaseListener interface {
	hasReaders() bool
	publish(release)
}

// A releaser finds out on the leader which promises are released. It works only while some replica has readers.
type releaser struct {
	*environment
	keeper *bookkeeper
	chains *chainMonitor
	outbox *outbox
	key    *signerKey

	listener releaseListener // nil if the host has no readers at any time

	// A serving leader uses these.
	followers []followerLease
	pending   []pendingRelease // oldest first
	released  protocol.Decided // zero until the first release

	// A follower uses these.
	askedAt time.Time
	heard   []heardRelease // those that the book has yet to reach, oldest first
}

type followerLease struct {
	name    string
	askedAt time.Time
}

// A pendingRelease waits for the legs of all promises up to an entry. Unlike a receipt it does not wait for a
// failing chain, which would hold up the promises of all others (G26).
type pendingRelease struct {
	through protocol.Decided
	since   time.Time
	awaited []awaitedLegs
}

type heardRelease struct {
	through protocol.Decided
	at      time.Time
}

func newReleaser(s *Sequencer) *releaser {
	r := &releaser{environment: s.environment, keeper: s.keeper, chains: s.chains, outbox: s.outbox, key: s.key}
	r.listener, _ = s.host.(releaseListener)
	return r
}

func (r *releaser) hasReaders() bool { return r.listener != nil && r.listener.hasReaders() }

// nextSequence returns Heartbeat.NextSequence.
func (r *releaser) nextSequence() promise.Sequence {
	if !r.maySign() {
		return 0
	}
	return r.keeper.book.NextSequence
}

func (r *releaser) maySign() bool {
	hasActiveKey := r.key.settlement.status != nil && !r.key.isInactive()
	return hasActiveKey && r.Replica.CaughtUp() && !r.keeper.hasDiverged()
}

func (r *releaser) receive(from string, message any) {
	switch m := message.(type) {
	case *protocol.WantReleases:
		r.followers = slices.DeleteFunc(r.followers, func(f followerLease) bool { return f.name == from })
		r.followers = append(r.followers, followerLease{from, r.now})
		if r.released.Next > 0 {
			r.host.Send(from, &protocol.Released{Through: r.released})
		}
	case *protocol.Released:
		if from != r.Replica.Leader() {
			return
		}
		r.heard = append(r.heard, heardRelease{m.Through, r.now})
		if m.Through.Index > r.keeper.leaderDecided.Index {
			r.keeper.handleDecided(&m.Through)
		}
	}
}

// flush passes on the releases that are due. isServing says whether this replica answers requests.
func (r *releaser) flush(isServing bool) {
	r.followers = slices.DeleteFunc(r.followers, func(f followerLease) bool { return r.now.Sub(f.askedAt) > releaseLease })
	hasReaders := r.hasReaders()
	if isServing && (hasReaders || len(r.followers) > 0) {
		r.addPending()
		r.releaseDelivered()
	} else {
		r.pending, r.released = nil, protocol.Decided{}
	}
	r.publishHeard()
	if !hasReaders || r.now.Sub(r.askedAt) < heartbeatInterval {
		return
	}
	r.askedAt = r.now
	if leader := r.Replica.Leader(); slices.Contains(r.peers, leader) {
		r.host.Send(leader, new(protocol.WantReleases))
	} else if r.released.Next > 0 {
		r.publish(r.released)
	}
}

// addPending begins to wait for the legs of the promises that the book has made since the last call.
func (r *releaser) addPending() {
	book, last := r.keeper.book, r.released
	if n := len(r.pending); n > 0 {
		last = r.pending[n-1].through
	}
	if book.NextSequence == last.Next || r.keeper.partlyDecided { // See announcer.announce.
		return
	}
	pending := pendingRelease{through: r.keeper.decidedMessage(), since: r.now}
	for chain := range r.chains.links {
		if end := book.CommitCursor(chain); r.chains.links[chain].ack.Compare(end) < 0 {
			pending.awaited = append(pending.awaited, awaitedLegs{chain: chain, end: end})
		}
	}
	r.pending = append(r.pending, pending)
}

// releaseDelivered releases the oldest promises, as far as their chains have the legs or are no longer waited for.
func (r *releaser) releaseDelivered() {
	before := r.released
	clear(r.outbox.deliveries)
	for ; len(r.pending) > 0; r.pending = r.pending[1:] {
		oldest := &r.pending[0]
		awaitsLegs := elapsed(oldest.since, r.now) <= r.network.Tuning.LagLimit && slices.ContainsFunc(oldest.awaited, r.outbox.expectsSoon)
		if awaitsLegs || !r.outbox.isAnchored(oldest.through.Next) {
			break
		}
		r.released = oldest.through
	}
	if r.released == before {
		return
	}
	for _, follower := range r.followers {
		r.host.Send(follower.name, &protocol.Released{Through: r.released})
	}
	r.publish(r.released)
}

// publishHeard publishes the leader's releases that the book has reached in time.
func (r *releaser) publishHeard() {
	for ; len(r.heard) > 0; r.heard = r.heard[1:] {
		own, oldest := r.keeper.decidedMessage(), r.heard[0].through
		switch {
		case r.now.Sub(r.heard[0].at) > maxReleaseLag:
		case own.Index < oldest.Index || own.Term < oldest.Term || own.Next < oldest.Next:
			return
		default:
			r.publish(oldest)
		}
	}
}

func (r *releaser) publish(through protocol.Decided) {
	if book := r.keeper.book; r.hasReaders() && r.maySign() {
		r.listener.publish(release{book.Archive(), book.Fence, through.Next, r.keeper.basis})
	}
}
