package intake

import (
	"slices"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/sequencer/admission"
)

// A request may wait in the book, and get its outcome in a later entry. The book knows nothing of sessions, so the
// leader remembers where to send that outcome. A new leader learns it when the gateway sends the request again.

// A returnAddress is the session of a gateway in which a waiting request was last sent.
type returnAddress struct {
	gatewayIncarnation
	session uint64
	awaited protocol.ChainFilter // that of the request's frame
}

// NoteWaiting remembers where to answer the requests of a frame that wait.
func (s *Sessions) NoteWaiting(frame *Frame, waiting []protocol.Origin) {
	m := frame.Submit
	for _, origin := range waiting {
		s.waiting[origin] = returnAddress{gatewayIncarnation{frame.Gateway, m.Incarnation}, m.Session, m.AwaitedChains}
	}
}

// EndedWaits are the outcomes of one session's requests that have waited, and a frame that says where they go.
type EndedWaits struct {
	Frame     Frame
	Decisions *admission.Decisions
}

// TakeWaits divides the outcomes of requests that have waited among their sessions, and forgets those requests.
func (s *Sessions) TakeWaits(ended *admission.Decisions) (shares []EndedWaits) {
	var addresses []returnAddress
	for i, origin := range ended.Waited {
		to, known := s.waiting[origin]
		if !known {
			continue
		}
		delete(s.waiting, origin)
		n := slices.Index(addresses, to)
		if n < 0 {
			share := *ended
			share.List, share.Waited = nil, nil
			submit := &protocol.Submit{Incarnation: to.incarnation, Session: to.session, Frame: protocol.FirstWaitedFrame + origin.Number}
			submit.AwaitedChains = to.awaited
			n, addresses = len(addresses), append(addresses, to)
			shares = append(shares, EndedWaits{Frame{Gateway: to.gateway, Submit: submit}, &share})
		}
		share := shares[n].Decisions
		share.List, share.Waited = append(share.List, ended.List[i]), append(share.Waited, origin)
	}
	return shares
}
