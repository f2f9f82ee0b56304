package deliver

import (
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/sequencer/book"
	"github.com/keelhaul/keelhaul/internal/sequencer/settle"
	"github.com/keelhaul/keelhaul/promise"
)

// maxWait is how long a gateway is kept informed after its last frame that awaits a delivery. It gives up sooner.
const maxWait = 10 * time.Second

// A Notifier sends protocol.Delivered to the gateways that hold receipts back. It lasts for one epoch.
type Notifier struct {
	epoch      promise.Epoch
	book       *book.View
	tracker    *Tracker
	settlement *settle.View
	sender     protocol.Sender

	waiters []waiter
	hasNews bool
}

// A waiter is a gateway that has lately awaited deliveries.
type waiter struct {
	gateway string
	chains  protocol.ChainFilter
	since   time.Time                // its last such frame
	told    []protocol.DeliveredLegs // as in its last message
}

// NewNotifier returns a notifier that knows no gateway yet.
func NewNotifier(
	epoch promise.Epoch, book *book.View, tracker *Tracker, settlement *settle.View, sender protocol.Sender,
) *Notifier {
	return &Notifier{epoch: epoch, book: book, tracker: tracker, settlement: settlement, sender: sender}
}

// Await notes that a gateway awaits deliveries to some chains.
func (n *Notifier) Await(now time.Time, gateway string, chains protocol.ChainFilter) {
	i := slices.IndexFunc(n.waiters, func(w waiter) bool { return w.gateway == gateway })
	if i < 0 {
		i, n.waiters = len(n.waiters), append(n.waiters, waiter{gateway: gateway})
	}
	n.waiters[i].chains |= chains
	n.waiters[i].since = now
	n.hasNews = true
}

// NoteNews says that the Tracker may know of more legs.
func (n *Notifier) NoteNews() { n.hasNews = true }

// Repeat makes the next Flush tell every waiting gateway, since a message may have been lost.
func (n *Notifier) Repeat(now time.Time) {
	n.waiters = slices.DeleteFunc(n.waiters, func(w waiter) bool { return now.Sub(w.since) > maxWait })
	for i := range n.waiters {
		n.waiters[i].told = nil
	}
	n.hasNews = true
}

// Flush tells each waiting gateway of the deliveries that are new to it.
func (n *Notifier) Flush(now time.Time) {
	if !n.hasNews || len(n.waiters) == 0 {
		return
	}
	n.hasNews = false
	n.tracker.Refresh()
	known := n.book.Genesis().Chains
	for i := range n.waiters {
		w := &n.waiters[i]
		var delivered []protocol.DeliveredLegs
		for chain := range known {
			if id := known[chain].ChainID; w.chains.MayHave(id) {
				delivered = append(delivered, protocol.DeliveredLegs{ChainID: id, End: n.tracker.Delivered(now, chain)})
			}
		}
		if !slices.Equal(delivered, w.told) {
			w.told = delivered
			n.sender.Send(w.gateway, &protocol.Delivered{Epoch: n.epoch, Chains: delivered, SettlementHeight: n.settlement.Height()})
		}
	}
}
