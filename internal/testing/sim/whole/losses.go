package whole

import (
	"bytes"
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
	reason := refusalIn(err).Reason
	return reason == "lost" || reason == "unavailable" && strings.Contains(err.Error(), "could not repair")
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

// readReceivedLegs returns the bytes of the chains' logs of blocks, by the chain's ID.
func (w *world) readReceivedLegs() map[uint64][]byte {
	logs := map[uint64][]byte{}
	for _, chain := range w.of(config.ChainRole) {
		for _, n := range chain.twins() {
			for _, name := range filesIn(n.machine.Disk.FS, dataOnDisk+"/blocks") {
				logs[chain.chainID()] = append(logs[chain.chainID()], contentOf(n.machine.Disk.FS, name)...)
			}
		}
	}
	return logs
}

// wasDropped reports whether a leg was only in a log that the operator gave up. Its seal fell into an outage in which
// most sequencers lost data, nobody was told of its delivery, and no node of its chain had it at the order that ended the outage.
func (w *world) wasDropped(p *judgedPromise, index int) bool {
	leg := p.Legs[index]
	seal := w.sealOf(leg)
	outage := w.during(seal, w.sequencersBackAt(seal))
	order := slices.IndexFunc(outage, func(i *incident) bool { return i.harm == ordered })
	_, wasHeld := w.users.deliveredAt[p.Hash()]
	return order >= 0 && !wasHeld &&
		w.isMajority(w.nodes.where(func(n *node) bool { return n.lostDataAt >= outage[0].began }), config.Sequencer) &&
		!bytes.Contains(outage[order].receivedLegs[leg.ChainID], p.request.parameter().Txs[index])
}
