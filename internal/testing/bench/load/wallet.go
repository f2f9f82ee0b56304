package load

import (
	"slices"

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

// A request is one that has not ended.
type request struct {
	*history.Request
	call    []byte // up to the id
	message []byte
	rewound uint16 // by leg: the sender has gone back to this nonce or an earlier one since
}

// A wallet numbers the transactions of one connection's senders, and keeps their requests in order until they end.
// It has no I/O and no clock.
type wallet struct {
	nonces  nonces
	pending []*request // by id, from first; nil once ended, except that the first never is
	first   uint64
	unsent  uint64 // the id from which requests have not been written to the present connection
}

// number gives the legs of r their nonces. Only a valid request uses them up.
func (w *wallet) number(r *history.Request) {
	for i := range r.Legs {
		next := w.nonces.of(r.Sender, r.Legs[i].Chain)
		if r.Legs[i].Nonce = *next; r.Kind == workload.Valid {
			*next++
		}
	}
}

func (w *wallet) add(r *history.Request, call []byte) {
	id := w.first + uint64(len(w.pending))
	w.pending = append(w.pending, &request{Request: r, call: call, message: finishCall(call, id)})
}

// awaiting reports whether the present connection owes an answer.
func (w *wallet) awaiting() bool { return w.unsent > w.first }

// nextUnsent returns the next request to write, or nil.
func (w *wallet) nextUnsent() *request {
	for w.unsent-w.first < uint64(len(w.pending)) {
		r := w.pending[w.unsent-w.first]
		if w.unsent++; r != nil {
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
		w.pending, w.first = w.pending[1:], w.first+1
	}
	w.unsent = max(w.unsent, w.first)
	return r
}

// A denial is a refusal. Chain and expected go with the two nonce reasons.
type denial struct {
	reason   refusal.Reason
	chain    int
	expected uint32
}

// refused takes the sender of r back to the nonces that r left unused. It decides leg by leg: a bundle that was
// refused for standing behind a gap on one chain is the first to leave a gap on its others.
func (w *wallet) refused(r *request, d denial) {
	if r.Kind != workload.Valid {
		return
	}
	for i, leg := range r.Legs {
		named := int(leg.Chain) == d.chain
		switch next := w.nonces.of(r.Sender, leg.Chain); {
		case r.rewound&(1<<i) != 0:
		case named && d.reason == refusal.NonceTooLow:
			*next = max(*next, d.expected)
		case named && d.reason == refusal.NonceTooHigh:
			w.goBack(r.Sender, leg.Chain, min(leg.Nonce, d.expected))
		default:
			w.goBack(r.Sender, leg.Chain, leg.Nonce)
		}
	}
}

func (w *wallet) goBack(sender uint32, chain uint8, nonce uint32) {
	*w.nonces.of(sender, chain) = nonce
	for _, r := range w.pending {
		if r == nil || r.Sender != sender {
			continue
		}
		if i := slices.IndexFunc(r.Legs, func(l history.Leg) bool { return l.Chain == chain }); i >= 0 && r.Legs[i].Nonce >= nonce {
			r.rewound |= 1 << i
		}
	}
}
