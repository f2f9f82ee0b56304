package whole

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/keelhaul/keelhaul/internal/platform/config"
)

// transitTime is how long after its call a request's blocks may begin to count: the second that docs/api.md allows, and the
// way to a gateway.
const transitTime = time.Second + 50*time.Millisecond

// payInNextBlocks sends a request that names maxBlocksAhead, until its outcome is known. However long a fault holds it up, it
// must get no later block than one of its attempts has asked for.
func (u *users) payInNextBlocks(sender *user, legs nodes) {
	r := u.compose(sender, legs[:1], anyAmount())
	r.limits.MaxBlocksAhead = hexutil.Uint64(1 + rand.N(2))
	chain := u.Genesis.ChainByID(legs[0].chainID())
	var countsFromMs int64
	var asked nodes
	for ; !u.isStopped; time.Sleep(10 * retryPause) {
		gateway := u.anyGateway()
		closedUntilMs, isKnown := closedUntil(gateway, legs[0].chainID())
		if !isKnown && u.isLeaving(r) && !r.hadNoAnswer {
			return
		}
		countsFromMs, asked = max(countsFromMs, closedUntilMs+transitTime.Milliseconds()), append(asked, gateway)
		if !isKnown {
			countsFromMs = unboundedMs
		}
		err := u.send(r, gateway)
		if err == nil {
			r.sender.pass(r)
			r.sender.last = r
			u.judgeBlocksAhead(r, uint64(u.Genesis.BlockAt(chain, countsFromMs)), asked)
		}
		if err == nil || !isUndecided(refusalIn(err).Reason) {
			return
		}
	}
}

// unboundedMs is a time that no story reaches.
const unboundedMs = 1 << 42

// closedUntil returns the time up to which a chain's seals are closed, as a gateway tells it.
func closedUntil(gateway *node, chainID uint64) (ms int64, isKnown bool) {
	var slots []struct{ ChainID, ClosedUntilMs hexutil.Uint64 }
	_ = call(gateway.URL(), &slots, "keelhaul_slots") // Without an answer, it is not known.
	for _, slot := range slots {
		if uint64(slot.ChainID) == chainID {
			return int64(slot.ClosedUntilMs), true
		}
	}
	return 0, false
}

// judgeBlocksAhead checks a request's promise against the last block that was closed when its count began. It passes over a request
// whose arrival a fault may have delayed, and one during which a fault may have moved the cut-offs.
func (u *users) judgeBlocksAhead(r *request, lastClosed uint64, gateways nodes) {
	incidents := u.during(r.sent, u.now())
	if slices.ContainsFunc(incidents, func(i *incident) bool {
		isSlowed := i.harm == impaired && len(i.nodes.of(config.Settlement)) < len(i.nodes)
		return isSlowed || i.harm == misled || i.harm == ordered || len(gateways.without(i.nodes)) < len(gateways)
	}) {
		return
	}
	u.judge.counts["promises that were held against maxBlocksAhead"]++
	last := lastClosed + uint64(r.limits.MaxBlocksAhead)
	if block := r.receipts[0].Promise.Legs[0].BlockNumber; uint64(block) > last {
		u.judge.violate(validAnswers, "the request of %v accepted no block after %d, and got %d, during %v", r.sent, last, block, incidents)
	}
}
