package audit

import (
	"time"

	"github.com/keelhaul/keelhaul/internal/testing/history"
	"github.com/keelhaul/keelhaul/internal/testing/workload"
)

// clockSlack allows for a client's clock that is ahead of the sequencer's.
const clockSlack = history.Time(100 * time.Millisecond / time.Microsecond)

// nonces follows every sender on every chain. A lane is one such pair. The run's accounts are new, and nobody else
// has their keys, so each lane starts at 0.
type nonces struct {
	*auditor
	landed []uint32 // by lane: the next nonce, counting the legs that landed

	// Few lanes are ever in these.
	gaps     map[int]gap
	doubtful map[int]uint32 // nonces below this may have been promised without the client's knowledge
}

// A gap is open from a missed leg until the sender goes on from the chain's nonce.
type gap struct {
	since history.Time // the missed seal
	next  uint32       // the next nonce, counting the legs that were promised behind it
}

func newNonces(a *auditor) *nonces {
	return &nonces{auditor: a, landed: make([]uint32, a.Workload.Accounts*len(a.Genesis.Chains)), gaps: map[int]gap{}, doubtful: map[int]uint32{}}
}

func (n *nonces) lane(r *history.Request, leg *history.Leg) int {
	return int(r.Sender)*len(n.Genesis.Chains) + int(leg.Chain)
}

// doubt notes a request that may or may not have been admitted.
func (n *nonces) doubt(r *history.Request) {
	for i := range r.Legs {
		lane := n.lane(r, &r.Legs[i])
		n.doubtful[lane] = max(n.doubtful[lane], r.Legs[i].Nonce+1)
	}
}

// follow takes the promised legs in sequence.
func (n *nonces) follow(r *history.Request, leg *history.Leg, landing landing) {
	lane, name := n.lane(r, leg), n.Genesis.Chains[leg.Chain].Name
	open, hasGap := n.gaps[lane]
	fresh := leg.Nonce == n.landed[lane] || leg.Nonce > n.landed[lane] && leg.Nonce <= n.doubtful[lane]
	switch {
	case fresh:
		delete(n.gaps, lane)
		open = gap{since: n.Seal(leg)}
	case r.Kind == workload.Conflict && (!hasGap || leg.Nonce != open.next):
		n.violate(NoiseRefused, "%s got promise %d, for a nonce on %s that was taken", describe(r), r.Receipt.Sequence, name)
		return
	case !hasGap || leg.Nonce != open.next || landing == landed:
		n.violate(ContiguousNonces, "promise %d has nonce %d on %s, where account %d had reached %d", r.Receipt.Sequence, leg.Nonce, name, r.Sender, n.landed[lane])
		open = gap{since: n.Seal(leg)}
	case r.Scheduled > open.since+clockSlack:
		n.violate(NoSurePenalty, "%s got promise %d, though its leg on %s had missed the seal at %s", describe(r), r.Receipt.Sequence, name, open.since.Duration())
	}
	switch landing {
	case landed:
		n.landed[lane] = leg.Nonce + 1
		delete(n.gaps, lane)
	case missed:
		n.gaps[lane] = gap{open.since, leg.Nonce + 1}
	case unknown:
		n.doubtful[lane] = max(n.doubtful[lane], leg.Nonce+1)
	}
}
