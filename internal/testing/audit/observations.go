package audit

import (
	"maps"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/testing/history"
	"github.com/keelhaul/keelhaul/promise"
)

// checkObservations checks the chains' blocks (G35), and what single nodes reported (G34, G35), against the record.
func (a *auditor) checkObservations(observations []*history.Observation) {
	checkFinal := func(chain int, number promise.BlockNumber, hash common.Hash) {
		if final := a.record.finals[rollupBlock{chain, number}]; final.hash != hash {
			a.violate(Finality, "%s gave %s for its final block %d, and settlement has %s",
				a.Genesis.Chains[chain].Name, hash, number, final.hash)
		}
	}
	for _, c := range a.chains {
		for _, number := range slices.Sorted(maps.Keys(c.hashes)) {
			checkFinal(c.index, promise.BlockNumber(number), c.hashes[number])
		}
	}
	for _, s := range observations {
		switch s.Subject {
		case history.FinalBlock:
			checkFinal(int(s.Chain), promise.BlockNumber(s.Number), s.Hash)
		case history.OracleDigest:
			if block := a.record.summary(s.Number); block != nil && block.digest != s.Hash {
				a.violate(OraclesAgree, "after settlement block %d, %s had digest %s and the verdicts came with %s",
					s.Number, s.Node, s.Hash, block.digest)
			}
		case history.Leader:
			a.Epochs[promise.Epoch(s.Number)] = true
		}
	}
}
