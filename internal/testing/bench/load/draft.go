package load

import (
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/testing/history"
	"github.com/keelhaul/keelhaul/internal/testing/workload"
)

// draftsAtOnce is how many requests are signed together: enough to fill the lanes of the hash, and few enough for the cache.
const draftsAtOnce = 64

// A draft is a request that is made before it is due, with the nonces that its sender will probably have. So little is left
// to do at its time.
type draft struct {
	at      time.Duration
	client  *client
	request *request
}

// draft queues the request for an arrival. It must be signed before it is due.
func (c *client) draft(a workload.Arrival) draft {
	r := newRequest(&a)
	c.mu.Lock()
	defer c.mu.Unlock()
	if !r.isRepeat() {
		c.wallet.foreseeNonces(r.Request)
		c.askForDoubtfulNonces(r)
	}
	c.drafts = append(c.drafts, r)
	return draft{a.At, c, r}
}

func (g *Generator) signDrafts(drafts []draft) {
	requests := make([]*request, 0, draftsAtOnce)
	for some := range slices.Chunk(drafts, draftsAtOnce) {
		requests = requests[:0]
		for _, d := range some {
			if !d.request.isRepeat() {
				requests = append(requests, d.request)
			}
		}
		g.compose(requests...)
	}
}

func newRequest(a *workload.Arrival) *request {
	r := &history.Request{
		Kind:      a.Kind,
		Sender:    a.Sender,
		IsBound:   a.IsBound,
		Scheduled: history.TimeOf(a.At),
		Legs:      make([]history.Leg, len(a.Legs)),
	}
	for i, leg := range a.Legs {
		r.Legs[i].Chain = leg.Chain
		r.Legs[i].Recipient = leg.Recipient
	}
	return &request{Request: r, arrival: a}
}

// isRepeat reports whether r refers to a promised request, which is chosen when r is due.
func (r *request) isRepeat() bool { return r.Kind == workload.Duplicate || r.Kind == workload.Conflict }
