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
		var hashes []common.Hash
		for _, c := range s.records {
			stores = append(stores, c.Store)
			if c.Saved != nil && c.Saved.Height == number {
				hashes = append(hashes, c.Saved.Hash)
			}
		}
		for _, point := range s.anchors {
			if point.Height == number {
				hashes = append(hashes, point.Hash)
			}
		}
		m.block, m.verdicts = recordstore.Mend(stores, number, hashes)
		if s.mended == nil {
			s.mended = map[uint64]mendedBlock{}
		}
		s.mended[number] = m
	}
	return m.block, m.verdicts
}
