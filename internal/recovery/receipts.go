package recovery

import (
	"slices"

	"github.com/keelhaul/keelhaul/internal/gateway/unrecorded"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/promise"
)

// This file chooses the old receipts that a successor's gateways claim.

// writeReceipts gives a successor's gateway the receipts that it must claim.
func (p *Plan) writeReceipts(fsys disk.FS, gateway config.Node, dir string) error {
	in, err := record.DecodeInheritance(p.next.Genesis.Succession.Inheritance())
	if err != nil {
		return err
	}
	return unrecorded.Merge(fsys, p.receiptDirs(gateway), dir, func(given *promise.Promise, wasRecorded bool) bool {
		return (!wasRecorded || p.isInDoubt(given)) && !p.isPaidWithoutProof(in, given)
	})
}

// receiptDirs returns the old directories whose receipts a successor's gateway claims. The first gateway also takes those of
// gateways that have been removed, or that were added after this copy of the configuration.
func (p *Plan) receiptDirs(gateway config.Node) []string {
	if gateway.Name != p.next.Of(config.Gateway)[0].Name {
		return p.record.nodeDirs[gateway.Name]
	}
	return slices.Concat(p.record.nodeDirs[gateway.Name], p.record.strayGateways)
}

// isInDoubt reports whether a successor may owe the penalty of a recorded promise without knowing it: the surviving record lacks its
// statement, or does not show one of its blocks to be final and kept.
func (p *Plan) isInDoubt(given *promise.Promise) bool {
	return given.Sequence > p.record.state.Recorded || slices.ContainsFunc(given.Legs, func(leg promise.Leg) bool {
		chain := p.rules().ChainByID(leg.ChainID)
		return chain < 0 || chain >= len(p.shared) || leg.BlockNumber > p.shared[chain]
	})
}

// isPaidWithoutProof reports whether a claim would be paid only because a leg's block has lost its list of transactions. Nearly all
// such promises were honored, and their transactions stay executed, so the claim is left to the holder.
func (p *Plan) isPaidWithoutProof(in *record.Inheritance, given *promise.Promise) (isUnproven bool) {
	var chains []record.ChainEvidence
	for i := range in.Estates {
		if estate := &in.Estates[i]; estate.FirstSequence <= given.Sequence {
			chains = estate.Chains
		}
	}
	for i := range given.Legs {
		leg := &given.Legs[i]
		chain := p.rules().ChainByID(leg.ChainID)
		if chain < 0 || chain >= len(chains) {
			return false
		}
		isKept, isKnown := chains[chain].Keeps(leg)
		if (isKnown && !isKept) || chains[chain].WasLate(leg.BlockNumber, given.Deadline) {
			return false
		}
		isUnproven = isUnproven || !isKnown
	}
	return isUnproven
}
