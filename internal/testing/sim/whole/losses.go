package whole

import (
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/promise"
)

// isBeyondRepair reports whether a node says that it lacks a block, and has asked the others for it in vain.
func isBeyondRepair(err error) bool {
	return refusalIn(err).Reason == "unavailable" && strings.Contains(err.Error(), "could not repair")
}

var holeInRecord = regexp.MustCompile(`lacks settlement blocks (\d+) to (\d+)`)

// isGoneEverywhere reports whether an error names a settlement block that no member and no oracle can give, after faults
// that took data from all members and damaged the record of one.
func (w *world) isGoneEverywhere(err error) bool {
	hole := holeInRecord.FindStringSubmatch(err.Error())
	if hole == nil || !isBeyondRepair(err) || !w.mayHaveLostRecordBlock() {
		return false
	}
	for height := must(strconv.Atoi(hole[1])); height <= must(strconv.Atoi(hole[2])); height++ {
		if !slices.ContainsFunc(slices.Concat(w.of(config.Settlement), w.of(config.Oracle)), func(n *node) bool {
			return !n.hasLostData() || call(n.URL(), nil, "keelhaul_getSettlementBlock", hexutil.Uint64(height)) == nil
		}) {
			return true
		}
	}
	return false
}

// mayHaveLostEveryCopy reports whether a chain and most members have lost data since a block was due.
func (w *world) mayHaveLostEveryCopy(chain *node, block promise.BlockNumber) bool {
	seal := w.sealOf(promise.Leg{ChainID: chain.chainID(), BlockNumber: block})
	losers := w.everyNode().where(func(n *node) bool { return n.hasLostData() && n.lostDataAt >= seal })
	return len(chain.twins().without(losers)) < len(chain.twins()) && w.isMajority(losers, config.Settlement)
}

// unlessGone returns an error of a read of a chain's block, unless the chain prunes or no copy of the block is left.
func (w *world) unlessGone(chain *node, block promise.BlockNumber, err error) error {
	switch {
	case w.prunes && refusalIn(err).Reason == "pruned":
		w.judge.counts["reads of pruned blocks"]++
	case isBeyondRepair(err) && w.mayHaveLostEveryCopy(chain, block):
		w.judge.expect(noCopyIsLeft, nothingLost, "%s does not give block %d: %v", chain, block, err)
	default:
		return err
	}
	return nil
}

// mayHaveUndone reports whether a recovery has said, after a leg's seal, that it undoes blocks, and the leg's chain may
// have lost every copy of one.
func (w *world) mayHaveUndone(leg promise.Leg) bool {
	return w.sealOf(leg) < w.undidBlocksAt && w.mayHaveLostEveryCopy(w.nodeOfChain(leg.ChainID), 0)
}
