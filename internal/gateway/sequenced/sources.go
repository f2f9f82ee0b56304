package sequenced

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protobuf"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/fairqueue"
)

const (
	// heartbeatTimeout is for how long after its last heartbeat a sequencer is asked.
	heartbeatTimeout = 400 * time.Millisecond
	// openTimeout bounds the wait for the first message of a transfer, and silenceTimeout for each later one.
	openTimeout, silenceTimeout = time.Second, 200 * time.Millisecond
	// failureMemory is for how long a sequencer that has failed is asked only after the others.
	failureMemory = 10 * time.Second
)

var (
	errNoSource = refusal.Unavailable.Because("no sequencer streams promises now")
	// errEnough is how the reader of a transfer ends it.
	errEnough = errors.New("no more is wanted")
)

// A Fetcher is a transport.Transport.
type Fetcher interface {
	Fetch(ctx context.Context, from, name string, argument []byte, read func(*bufio.Reader) error) error
}

// sources chooses the sequencer for each transfer. It spares the leader while any follower works.
type sources struct {
	fetcher Fetcher

	knownMu sync.Mutex
	known   []source // in a random order, so that the gateways spread over the followers
}

type source struct {
	name              string
	isLeading         bool
	heardAt, failedAt time.Time
}

// Receive notes from a sequencer's heartbeat whether it can stream, and whether it leads. It ignores other messages.
func (s *sources) Receive(now time.Time, from string, message any) {
	m, isHeartbeat := message.(*protocol.Heartbeat)
	if !isHeartbeat || m.NextSequence == 0 {
		return
	}
	s.update(from, func(known *source) { known.heardAt, known.isLeading = now, m.Leading })
}

func (s *sources) update(name string, change func(*source)) {
	s.knownMu.Lock()
	defer s.knownMu.Unlock()
	i := slices.IndexFunc(s.known, func(known source) bool { return known.name == name })
	if i < 0 {
		i = rand.IntN(len(s.known) + 1)
		s.known = slices.Insert(s.known, i, source{name: name})
	}
	change(&s.known[i])
}

// The ranks of sources, best first.
const (
	rankFollower = iota
	rankLeader
	rankFailed
)

func (s source) rank(now time.Time) int {
	switch {
	case now.Sub(s.failedAt) < failureMemory:
		return rankFailed
	case s.isLeading:
		return rankLeader
	}
	return rankFollower
}

// ranked returns the sequencers that can stream, best first.
func (s *sources) ranked(now time.Time) []source {
	s.knownMu.Lock()
	defer s.knownMu.Unlock()
	list := slices.DeleteFunc(slices.Clone(s.known), func(s source) bool { return now.Sub(s.heardAt) > heartbeatTimeout })
	slices.SortStableFunc(list, func(a, b source) int { return cmp.Or(a.rank(now)-b.rank(now), a.failedAt.Compare(b.failedAt)) })
	return list
}

// shouldSpare reports whether a sequencer leads, and a follower could stream in its place.
func (s *sources) shouldSpare(name string) bool {
	now := time.Now()
	list := s.ranked(now)
	leads := slices.ContainsFunc(list, func(s source) bool { return s.name == name && s.isLeading })
	return leads && list[0].rank(now) == rankFollower
}

// fetch passes the wanted messages to take. If a sequencer fails, the next goes on where it stopped. A transfer with no
// end also returns nil in order to move to a follower. The error is refusal.Pruned only if all sequencers say so.
func (s *sources) fetch(ctx context.Context, want protocol.WantSequenced, take func(*protocol.Sequenced) error) error {
	list, pruned := s.ranked(time.Now()), 0
	for _, from := range list {
		switch err := s.transfer(ctx, from.name, &want, take); {
		case err == nil || errors.Is(err, errEnough):
			return nil
		case ctx.Err() != nil:
			return errNoSource
		case errors.Is(err, refusal.Pruned):
			pruned++
		default:
			s.update(from.name, func(known *source) { known.failedAt = time.Now() })
		}
	}
	if pruned > 0 && pruned == len(list) {
		return refusal.Pruned.Because("the sequencers no longer have promise %d; read on in the topic promises", want.From)
	}
	return errNoSource
}

// transfer reads from one sequencer, and advances want.From with each message that take accepts.
func (s *sources) transfer(
	ctx context.Context, from string, want *protocol.WantSequenced, take func(*protocol.Sequenced) error,
) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	silence := time.AfterFunc(openTimeout, cancel)
	defer silence.Stop()
	return s.ask(ctx, from, protocol.SequencedTransfer, want, func(in *bufio.Reader) error {
		for {
			m := new(protocol.Sequenced)
			if err := protobuf.Read(in, m); err != nil {
				return err
			}
			if silence.Stop(); m.IsPruned {
				return refusal.Pruned
			}
			if err := take(m); err != nil {
				return err
			}
			want.From = m.Next
			if (want.End > 0 && m.Next >= want.End) || (want.End == 0 && s.shouldSpare(from)) {
				return nil
			}
			silence.Reset(silenceTimeout)
		}
	})
}

// ask runs a transfer, and gives up the turn of ctx meanwhile.
func (s *sources) ask(
	ctx context.Context, from, name string, want *protocol.WantSequenced, read func(*bufio.Reader) error,
) (err error) {
	fairqueue.Wait(ctx, func() { err = s.fetcher.Fetch(ctx, from, name, protobuf.Encode(want), read) })
	return err
}
