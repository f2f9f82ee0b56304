package recovery

import (
	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/recordstore"
)

// A mendedBlock is what came of putting a settlement block together. Both parts are nil if too little was left.
type mendedBlock struct {
	block    *record.Block
	verdicts *record.BlockVerdicts
}

// mend returns a block that no store has intact, from what is left of it in each, or nil.
func (s *Survey) mend(number uint64) (*record.Block, *record.BlockVerdicts) {
	m, wasTried := s.mended[number]
	if !wasTried {
		var stores []*recordstore.Store
		for _, c := range s.records {
			stores = append(stores, c.Store)
		}
		m.block, m.verdicts = recordstore.Mend(stores, number, func(hash common.Hash) bool { return s.vouchesFor(number, hash) })
		if s.mended == nil {
			s.mended = map[uint64]mendedBlock{}
		}
		s.mended[number] = m
	}
	return m.block, m.verdicts
}

// vouchesFor reports whether a checkpoint, an anchor or the mended next block has a hash for a block.
func (s *Survey) vouchesFor(number uint64, hash common.Hash) bool {
	for _, c := range s.records {
		if c.Saved != nil && c.Saved.Height == number && c.Saved.Hash == hash {
			return true
		}
	}
	for _, point := range s.anchors {
		if point.Height == number && point.Hash == hash {
			return true
		}
	}
	next, _ := s.mend(number + 1)
	return next != nil && next.ParentHash == hash
}
