package recovery

import (
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/promise"
)

// checkHonored fails if an inheritance calls a promise honored whose leg the successor's chain lacks. Its verdicts come from the
// record, so this compares them with the chains' own blocks. A failure is a bug in the recovery.
func (p *Plan) checkHonored(in *record.Inheritance) error {
	estate := &in.Estates[len(in.Estates)-1]
	chains := make([]record.ChainEvidence, len(p.chains))
	for i, remains := range p.chains {
		chains[i].Head = remains.Head().Number
		if known := estate.Chains[i].Known; len(known) > 0 {
			blocks, err := p.blocksAfter(i, max(known[0].First, 1)-1)
			if err != nil {
				return err
			}
			for _, block := range blocks {
				chains[i].Add(block)
			}
		}
	}
	isUndone := func(leg promise.Leg) bool {
		chain := p.rules().ChainByID(leg.ChainID)
		if chain < 0 {
			return true
		}
		isKept, isKnown := chains[chain].Keeps(&leg)
		return isKnown && !isKept
	}
	for number := p.record.state.OldestNeeded(); number <= p.record.state.Height; number++ {
		block, _, err := p.record.read(number)
		if err != nil {
			return err
		} else if block == nil {
			continue
		}
		for stated := range block.Promises {
			if slices.ContainsFunc(stated.Legs, isUndone) && estate.HonoredAt(stated.Sequence, stated.Hash()) > 0 {
				return fmt.Errorf("the successor would call promise %d honored, although its chain lacks a leg; keep all disks, and "+
					"report this bug", stated.Sequence)
			}
		}
	}
	return nil
}

// blocksAfter returns, in order, a chain's surviving blocks after a number.
func (p *Plan) blocksAfter(chain int, after promise.BlockNumber) (blocks []record.HashRun, err error) {
	err = p.chains[chain].BlocksAfter(after, func(number promise.BlockNumber, hashes []common.Hash) {
		blocks = append(blocks, record.NewHashRun(uint64(number), hashes))
	})
	slices.Reverse(blocks)
	return blocks, err
}
