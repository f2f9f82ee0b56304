package sequencer

import (
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog"
	"github.com/keelhaul/keelhaul/internal/sequencer/admission"
)

// A request may wait in the book, and get its outcome in a later entry. The book knows nothing of sessions, so the
// leader remembers where to send that outcome. A new leader learns it when the gateway sends the request again.

// reviewInterval is how often the leader has the book look at its waiting requests.
const reviewInterval = 25 * time.Millisecond

// A returnAddress is the session of a gateway in which a waiting request was last sent.
type returnAddress struct {
	gatewayIncarnation
	session uint64
}

// needsReview reports whether the next entry should have the book look at its waiting requests.
func (in *intake) needsReview() bool {
	count, anyIsReady := in.keeper.book.Waiting()
	isDue := in.now.Sub(in.reviewedAt) >= reviewInterval
	// A review gets an entry of its own only if none is in flight, so that it takes no place from frames on a slow disk.
	isIdle := in.keeper.undecided() == 0
	return count > 0 && (isDue && len(in.queue) > 0 || isIdle && (isDue || anyIsReady))
}

// noteWaiting remembers where to answer the requests of a frame that wait.
func (s *sessions) noteWaiting(frame *Reply, waiting []protocol.Origin) {
	for _, origin := range waiting {
		s.waiting[origin] = returnAddress{gatewayIncarnation{frame.Gateway, frame.Submit.Incarnation}, frame.Submit.Session}
	}
}

// waitsEnded gives the outbox a reply for each session whose requests have waited.
func (s *Sequencer) waitsEnded(at raftlog.EntryID, ended *admission.Decisions) {
	var addresses []returnAddress
	var shares []*admission.Decisions
	for i, origin := range ended.Waited {
		address, known := s.sessions.takeWaiting(origin)
		if !known || !s.awaits(at) {
			continue
		}
		n := slices.Index(addresses, address)
		if n < 0 {
			share := *ended
			share.List, share.Waited = nil, nil
			n, addresses, shares = len(addresses), append(addresses, address), append(shares, &share)
		}
		shares[n].List = append(shares[n].List, ended.List[i])
		shares[n].Waited = append(shares[n].Waited, origin)
	}
	for n, to := range addresses {
		frame := protocol.FirstWaitedFrame + shares[n].Waited[0].Number
		submit := &protocol.Submit{Incarnation: to.incarnation, Session: to.session, Frame: frame}
		s.outbox.add(&Reply{Gateway: to.gateway, Submit: submit}, shares[n])
	}
}

func (s *sessions) takeWaiting(origin protocol.Origin) (address returnAddress, known bool) {
	address, known = s.waiting[origin]
	delete(s.waiting, origin)
	return address, known
}

// endsWaits reports whether a reply has the outcomes of requests that have waited, rather than those of a frame.
func (r *Reply) endsWaits() bool { return r.Submit.Frame >= protocol.FirstWaitedFrame }
