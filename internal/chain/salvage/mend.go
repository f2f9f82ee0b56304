package salvage

import (
	"maps"
	"slices"

	"github.com/keelhaul/keelhaul/internal/rollup/blockstore"
)

// mend puts together, in memory, the final blocks that are damaged on every disk.
func (s *Salvage) mend() error {
	var finals []blockstore.ID
	for _, number := range slices.Sorted(maps.Keys(s.Final)) {
		finals = append(finals, blockstore.ID{Number: number, Hash: s.Final[number]})
	}
	for _, d := range s.Disks {
		finals = append(finals, s.idOf(&d.Saved.Final))
	}
	isSeen := map[blockstore.ID]bool{}
	for _, id := range finals {
		for id.Number > s.start() && !isSeen[id] {
			isSeen[id] = true
			b, err := s.findOrMend(id)
			if err != nil {
				return err
			}
			if b != nil {
				id = b.Parent()
			}
		}
	}
	return nil
}

// findOrMend returns nil if too little is left of the block. A mended one counts as being on the first disk that had some of it.
func (s *Salvage) findOrMend(id blockstore.ID) (*blockstore.Block, error) {
	if _, b := s.find(id); b != nil {
		return b, nil
	}
	var holders []*blockstore.Store
	var remains []blockstore.Remains
	for _, d := range s.Disks {
		if left := d.blocks.RemainsOf(id.Number); !left.IsEmpty() && id.Number <= d.limit {
			holders, remains = append(holders, d.blocks), append(remains, left)
		}
	}
	if len(holders) == 0 {
		return nil, nil
	}
	records := holders[0].Mend(id, remains)
	if records == nil {
		return nil, nil
	}
	err := holders[0].Add(id, records)
	return holders[0].Find(id), err
}
