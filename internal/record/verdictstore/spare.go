package verdictstore

const (
	// minFreeBytes stays free on any disk. It is twice the amount at which the alert DiskLow fires.
	minFreeBytes = 16 << 30
	// maxSpareBytes bounds what grows with the blocks: their indexes take about 300 MB of memory, and they are in 16,000 files.
	maxSpareBytes = 1 << 40
	// maxYieldBytes is how much one pruning gives back unless the disk is low. The space of a pruned file shows as free only
	// seconds later, so a larger step would be taken twice.
	maxYieldBytes = 1 << 30
)

// A spareSpace lets an oracle keep the blocks that late claims need, in the part of its disk that nothing else uses.
type spareSpace struct {
	// percent is how full the file system may become.
	percent uint8
	measure func() (free, total uint64, err error)
}

// allows returns how many bytes blocks may take that now take size. A disk that cannot be measured gets no more and no less.
func (s *spareSpace) allows(size int64) int64 {
	free, total, err := s.measure()
	if err != nil {
		return size
	}
	room := int64(free) - int64(max(total/100*uint64(100-s.percent), minFreeBytes))
	if free >= minFreeBytes/2 {
		room = max(room, -maxYieldBytes)
	}
	return min(size+room, maxSpareBytes)
}
