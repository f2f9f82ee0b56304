package audit

import (
	"time"

	"github.com/keelhaul/keelhaul/internal/testing/history"
	"github.com/keelhaul/keelhaul/internal/testing/workload"
)

// clockSlack allows for a client's clock that is ahead of the sequencer's.
const clockSlack = history.Time(100 * time.Millisecond / time.Microsecond)

// nonces follows the nonce of every sender on every chain. The run's accounts are new, and nobody else has their keys,
// so each nonce starts at 0. The fields are indexed by the result of indexOf.
type nonces struct {
	*auditor
	// included holds the next nonce, counting only the legs that were included.
	included []uint32

	// gaps holds the open nonce gaps. Few senders ever have one.
	gaps map[int]gap
	// maybePromised holds the nonce below which legs may have been promised without the client's knowledge.
	maybePromised map[int]uint32
}

// A gap in a sender's nonces is open from a missed leg until the sender continues from the chain's nonce.
type gap struct {
	since history.Time // the seal of the block that the leg missed
	next  uint32       // the next nonce, counting the legs that were promised after the missed leg
}

func newNonces(a *auditor) *nonces {
	return &nonces{
		auditor:       a,
		included:      make([]uint32, a.Workload.Accounts*len(a.Genesis.Chains)),
		gaps:          map[int]gap{},
		maybePromised: map[int]uint32{},
	}
}

// indexOf returns the index of the pair of r's sender and the leg's chain.
func (n *nonces) indexOf(r *history.Request, leg *history.Leg) int {
	return int(r.Sender)*len(n.Genesis.Chains) + int(leg.Chain)
}

// noteUnknownOutcome records a request that may or may not have been admitted.
func (n *nonces) noteUnknownOutcome(r *history.Request) {
	for i := range r.Legs {
		index := n.indexOf(r, &r.Legs[i])
		n.maybePromised[index] = max(n.maybePromised[index], r.Legs[i].Nonce+1)
	}
}

// checkLeg checks the nonce of a promised leg. It must be called in order of sequence number.
func (n *nonces) checkLeg(r *history.Request, leg *history.Leg, outcome inclusion) {
	index := n.indexOf(r, leg)
	name := n.Genesis.Chains[leg.Chain].Name
	open, hasGap := n.gaps[index]
	followsUnknownOutcome := leg.Nonce > n.included[index] && leg.Nonce <= n.maybePromised[index]
	fresh := leg.Nonce == n.included[index] || followsUnknownOutcome
	continuesGap := hasGap && leg.Nonce == open.next
	switch {
	case fresh:
		delete(n.gaps, index)
		open = gap{since: n.Seal(leg)}
	case r.Kind == workload.Conflict && !continuesGap:
		n.violate(NoiseRefused, "%s got promise %d, for a nonce on %s that was taken",
			describe(r), r.Receipt.Sequence, name)
		return
	case !continuesGap || outcome == included:
		n.violate(ContiguousNonces, "promise %d has nonce %d on %s, where account %d had reached %d",
			r.Receipt.Sequence, leg.Nonce, name, r.Sender, n.included[index])
		open = gap{since: n.Seal(leg)}
	case r.Scheduled > open.since+clockSlack:
		n.violate(NoSurePenalty, "%s got promise %d, though its leg on %s had missed the seal at %s",
			describe(r), r.Receipt.Sequence, name, open.since.Duration())
	}
	switch outcome {
	case included:
		n.included[index] = leg.Nonce + 1
		delete(n.gaps, index)
	case missed:
		n.gaps[index] = gap{open.since, leg.Nonce + 1}
	case unknown:
		n.maybePromised[index] = max(n.maybePromised[index], leg.Nonce+1)
	}
}
