package report

import "github.com/keelhaul/keelhaul/internal/testing/history"

// Leader is what one request costs the leading sequencer, in the two resources that more machines do not add to.
type Leader struct {
	BytesOut     float64 `json:"bytesOut"`     // sent to other nodes, before TLS
	SerialMicros float64 `json:"serialMicros"` // the busy time of the busiest serial stage
}

// leaderCosts sums the counters of the sequencers, over the intervals in which they answered requests.
type leaderCosts struct{ requests, bytes, loop, link, book float64 }

func (c *leaderCosts) add(grown *history.Usage, share float64) {
	if grown.Requests > 0 {
		c.requests += share * float64(grown.Requests)
		c.bytes += share * float64(grown.PeerBytes)
		c.loop += share * float64(grown.LoopBusy)
		c.link += share * float64(grown.LinkBusy)
		c.book += share * float64(grown.BookBusy)
	}
}

func (c *leaderCosts) perRequest() Leader {
	if c.requests == 0 {
		return Leader{}
	}
	return Leader{BytesOut: c.bytes / c.requests, SerialMicros: max(c.loop, c.link, c.book) / c.requests}
}
