package history

import (
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/sequencer/admission"
	"github.com/keelhaul/keelhaul/internal/sequencer/book"
	"github.com/keelhaul/keelhaul/internal/sequencer/deliver"
	"github.com/keelhaul/keelhaul/internal/sequencer/settle"
	"github.com/keelhaul/keelhaul/internal/sequencer/timing"
	"github.com/keelhaul/keelhaul/promise"
)

// Every replica's book has every promise, so followers serve the stream of signed promises (stream.go), and neither
// readers nor gateways cost the leader anything. But only the leader knows when the chains have a promise's legs, before
// which the stream does not show it (G53). It therefore tells the followers that have readers how far promises are released.

const (
	// ReleaseLease is for how long after a WantReleases the leader sends the follower each release.
	ReleaseLease = 10 * timing.HeartbeatInterval
	// maxReleaseLag is how far a follower's book may be behind. Beyond that its readers hear nothing, and go elsewhere.
	maxReleaseLag = 100 * time.Millisecond
)

// A Release lets a replica sign the promises of an archive, up to but not including Next.
type Release struct {
	Archive *admission.Archive
	Fence   promise.Sequence // as in admission.Book
	Next    promise.Sequence
	Basis   protocol.Basis
}

// Readers are those of the stream of signed promises, which a Streamer serves.
type Readers interface {
	HasReaders() bool
	Publish(Release)
}

// A Replica is what this package uses of raftlog.Replica.
type Replica interface {
	Leader() string
	CaughtUp() bool
	Current() bool
}

// A Publisher finds out on the leader which promises are released. It works only while some replica has readers.
type Publisher struct {
	replica Replica
	book    *book.View
	tracker *deliver.Tracker
	key     *settle.Key
	tuning  *config.Tuning
	sender  protocol.Sender
	peers   func() []string // the names of the other sequencers

	listener Readers // nil if the host has no readers at any time

	// A serving leader uses these.
	followers []followerLease
	pending   []pendingRelease // oldest first
	released  protocol.Decided // zero until the first release

	// A follower uses these.
	askedAt time.Time
	heard   []heardRelease // those that the book has yet to reach, oldest first
}

// NewPublisher returns a publisher that has released nothing. listener may be nil.
func NewPublisher(
	replica Replica, book *book.View, tracker *deliver.Tracker,
	key *settle.Key, tuning *config.Tuning, sender protocol.Sender, peers func() []string, listener Readers,
) *Publisher {
	return &Publisher{
		replica: replica, book: book, tracker: tracker, key: key, tuning: tuning, sender: sender, peers: peers,
		listener: listener,
	}
}

type followerLease struct {
	name    string
	askedAt time.Time
}

// A pendingRelease waits for the legs of all promises up to an entry. It does not wait for a
// failing chain, which would hold up the promises of all others (G26).
type pendingRelease struct {
	through protocol.Decided
	since   time.Time
	awaited []deliver.AwaitedLegs
}

type heardRelease struct {
	through protocol.Decided
	at      time.Time
}

func (r *Publisher) hasReaders() bool { return r.listener != nil && r.listener.HasReaders() }

// AwaitsLegs reports whether this leader releases promises to some replica's readers.
func (r *Publisher) AwaitsLegs() bool { return r.released.Next > 0 || len(r.pending) > 0 }

// NextSequence returns Heartbeat.NextSequence.
func (r *Publisher) NextSequence() promise.Sequence {
	if !r.maySign() {
		return 0
	}
	return r.book.NextSequence()
}

// Decided returns the promises whose receipts this replica may give, which wait for no chain. It is zero while the replica
// may not sign, or is behind and so may not know of that.
func (r *Publisher) Decided() Release {
	if !r.maySign() || !r.replica.Current() {
		return Release{}
	}
	return Release{r.book.Archive(), r.book.Fence(), r.book.NextSequence(), r.book.Basis()}
}

func (r *Publisher) maySign() bool {
	return r.key.IsActive() && r.replica.CaughtUp() && !r.book.HasDiverged()
}

// HandleWant sends a follower the last release, and for a while each new one.
func (r *Publisher) HandleWant(now time.Time, from string) {
	r.followers = slices.DeleteFunc(r.followers, func(f followerLease) bool { return f.name == from })
	r.followers = append(r.followers, followerLease{from, now})
	if r.released.Next > 0 {
		r.sender.Send(from, &protocol.Released{Through: r.released})
	}
}

// HandleReleased keeps a release of the leader until the book has reached it.
func (r *Publisher) HandleReleased(now time.Time, m *protocol.Released) {
	r.heard = append(r.heard, heardRelease{m.Through, now})
}

// Flush passes on the releases that are due. isServing says whether this replica answers requests.
func (r *Publisher) Flush(now time.Time, isServing bool) {
	r.followers = slices.DeleteFunc(r.followers, func(f followerLease) bool { return now.Sub(f.askedAt) > ReleaseLease })
	hasReaders := r.hasReaders()
	if isServing && (hasReaders || len(r.followers) > 0) {
		r.addPending(now)
		r.releaseDelivered(now)
	} else {
		r.pending, r.released = nil, protocol.Decided{}
	}
	r.publishHeard(now)
	if !hasReaders {
		r.askedAt = time.Time{} // The next reader, which may be a look-up, needs a new release at once.
		return
	}
	if now.Sub(r.askedAt) < timing.HeartbeatInterval {
		return
	}
	r.askedAt = now
	if leader := r.replica.Leader(); slices.Contains(r.peers(), leader) {
		r.sender.Send(leader, new(protocol.WantReleases))
	} else if r.released.Next > 0 {
		r.publish(r.released)
	}
}

// addPending begins to wait for the legs of the promises that the book has made since the last call.
func (r *Publisher) addPending(now time.Time) {
	book, last := r.book, r.released
	if n := len(r.pending); n > 0 {
		last = r.pending[n-1].through
	}
	if book.NextSequence() == last.Next || r.book.IsPartlyDecided() { // See order.Announcer.Announce.
		return
	}
	r.pending = append(r.pending, pendingRelease{r.book.DecidedMessage(), now, r.tracker.Unacknowledged()})
}

// releaseDelivered releases the oldest promises, as far as their chains have the legs or are no longer waited for.
func (r *Publisher) releaseDelivered(now time.Time) {
	before := r.released
	r.tracker.Refresh()
	for ; len(r.pending) > 0; r.pending = r.pending[1:] {
		oldest := &r.pending[0]
		awaitsLegs := timing.Elapsed(oldest.since, now) <= r.tuning.LagLimit && r.tracker.ExpectsSoon(now, oldest.awaited)
		if awaitsLegs {
			break
		}
		r.released = oldest.through
	}
	if r.released == before {
		return
	}
	for _, follower := range r.followers {
		r.sender.Send(follower.name, &protocol.Released{Through: r.released})
	}
	r.publish(r.released)
}

// publishHeard publishes the leader's releases that the book has reached in time.
func (r *Publisher) publishHeard(now time.Time) {
	for ; len(r.heard) > 0; r.heard = r.heard[1:] {
		own, oldest := r.book.DecidedMessage(), r.heard[0].through
		switch {
		case now.Sub(r.heard[0].at) > maxReleaseLag:
		case own.Index < oldest.Index || own.Term < oldest.Term || own.Next < oldest.Next:
			return
		default:
			r.publish(oldest)
		}
	}
}

func (r *Publisher) publish(through protocol.Decided) {
	if book := r.book; r.hasReaders() && r.maySign() {
		r.listener.Publish(Release{book.Archive(), book.Fence(), through.Next, r.book.Basis()})
	}
}
