package load

import (
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/testing/history"
	"github.com/keelhaul/keelhaul/internal/testing/workload"
)

// nonces holds the next nonce of every account on every chain. Each account belongs to one wallet, which alone
// touches its entries.
type nonces struct {
	chains int
	next   []uint32
}

func (n nonces) of(sender uint32, chain uint8) *uint32 {
	return &n.next[int(sender)*n.chains+int(chain)]
}

// A request is a history.Request that has not ended, with the bytes that are sent for it.
type request struct {
	*history.Request
	arrival *workload.Arrival
	// id is history.Request.ID, which is cheaper to compute for many requests at once.
	id common.Hash
	// call is the JSON-RPC call up to its ID, and message is the whole call.
	call    []byte
	message []byte
	// rewound has a bit for each leg. The bit is set if the sender has gone back to that leg's nonce, or to an earlier
	// one, since the request was made.
	rewound uint16
}

// A wallet assigns the nonces of one connection's senders, and keeps their requests in order until they end. It has no
// I/O and no clock.
type wallet struct {
	nonces nonces
	// drafted counts, for an entry of nonces, the valid requests that are signed ahead and have yet to take a nonce from it.
	drafted map[*uint32]uint32
	// doubts has the entries of nonces that may be wrong, and since when.
	doubts map[*uint32]history.Time
	// pending holds the request with ID first+i at index i. An element is nil once its request has ended, but the first
	// element is never nil.
	pending []*request
	first   uint64
	// unsent is the ID from which requests have not been written to the current connection.
	unsent uint64
}

// foreseeNonces gives the legs of r the nonces that they will get, unless a refusal comes in between.
func (w *wallet) foreseeNonces(r *history.Request) {
	for i := range r.Legs {
		next := w.nonces.of(r.Sender, r.Legs[i].Chain)
		r.Legs[i].Nonce = *next + w.drafted[next]
		if r.Kind == workload.Valid {
			w.drafted[next]++
		}
	}
}

// assignNonces gives the legs of r their nonces, and reports whether those were foreseen. Only a valid request uses its
// nonces up.
func (w *wallet) assignNonces(r *history.Request) (wereForeseen bool) {
	wereForeseen = true
	for i := range r.Legs {
		next := w.nonces.of(r.Sender, r.Legs[i].Chain)
		wereForeseen = wereForeseen && r.Legs[i].Nonce == *next
		r.Legs[i].Nonce = *next
		if r.Kind != workload.Valid {
			continue
		}
		*next++
		if count := w.drafted[next]; count > 1 {
			w.drafted[next] = count - 1
		} else {
			delete(w.drafted, next)
		}
	}
	return wereForeseen
}

// add gives r the next ID, and makes it pending.
func (w *wallet) add(r *request) {
	r.message = finishCall(r.call, w.first+uint64(len(w.pending)))
	w.pending = append(w.pending, r)
}

// awaiting reports whether the current connection owes an answer.
func (w *wallet) awaiting() bool { return w.unsent > w.first }

// nextUnsent returns the next request to write, or nil.
func (w *wallet) nextUnsent() *request {
	for w.unsent-w.first < uint64(len(w.pending)) {
		r := w.pending[w.unsent-w.first]
		w.unsent++
		if r != nil {
			return r
		}
	}
	return nil
}

// resend makes every pending request unsent.
func (w *wallet) resend() { w.unsent = w.first }

// take ends the request with that id and returns it, or nil if there is none.
func (w *wallet) take(id uint64) *request {
	if id < w.first || id-w.first >= uint64(len(w.pending)) {
		return nil
	}
	r := w.pending[id-w.first]
	w.pending[id-w.first] = nil
	for len(w.pending) > 0 && w.pending[0] == nil {
		w.pending = w.pending[1:]
		w.first++
	}
	w.unsent = max(w.unsent, w.first)
	return r
}

// refusalDetails holds the reason for a refusal. The chain's index and the expected nonce are set only for the two
// nonce reasons.
type refusalDetails struct {
	reason   refusal.Reason
	chain    int
	expected uint32
}

// refused rewinds the sender of r to the nonces that r left unused. It decides leg by leg: a bundle that was refused
// because of a nonce gap on one chain may be the first to leave a gap on its other chains.
func (w *wallet) refused(r *request, d refusalDetails) {
	if r.Kind != workload.Valid {
		return
	}
	for i, leg := range r.Legs {
		named := int(leg.Chain) == d.chain
		next := w.nonces.of(r.Sender, leg.Chain)
		switch {
		case r.rewound&(1<<i) != 0: // Another refusal has already rewound this leg.
		case named && d.reason == refusal.NonceTooLow:
			*next = max(*next, d.expected)
		case named && d.reason == refusal.NonceTooHigh:
			w.rewind(r.Sender, leg.Chain, min(leg.Nonce, d.expected))
		default:
			w.rewind(r.Sender, leg.Chain, leg.Nonce)
		}
	}
}

// rewind makes nonce the sender's next nonce on the chain. It marks the sender's pending legs from that nonce on, so
// that their refusals do not rewind the sender again. A bundle among them is bound to be refused, so its other chains go back
// too. If they waited for that refusal, a busy sender's new bundles would pass the gap from chain to chain without end.
func (w *wallet) rewind(sender uint32, chain uint8, nonce uint32) {
	*w.nonces.of(sender, chain) = nonce
	var doomed []*request
	for _, r := range w.pending {
		if r == nil || r.Sender != sender {
			continue
		}
		i := slices.IndexFunc(r.Legs, func(l history.Leg) bool { return l.Chain == chain })
		if i >= 0 && r.Legs[i].Nonce >= nonce && r.rewound&(1<<i) == 0 {
			r.rewound |= 1 << i
			doomed = append(doomed, r)
		}
	}
	for _, r := range doomed {
		w.refused(r, refusalDetails{chain: -1})
	}
}
