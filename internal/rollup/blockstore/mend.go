package blockstore

import (
	"bytes"
	"slices"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/wire"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/platform/store"
	"github.com/keelhaul/keelhaul/promise"
)

// A block that is damaged on every disk is seldom damaged at the same bytes. Its log records have other numbers on each disk, so
// intact ones are matched by their prefixes, and damaged ones by their checksums.

const (
	// interleaving is how far apart two blocks can be whose records are neighbors in a log.
	interleaving = protocol.MaxInclusions
	// MaxRemainsBytes and MaxRemainsRecords bound the Remains of one disk.
	MaxRemainsBytes, MaxRemainsRecords = 256 << 20, 1 << 16
	// maxDamagedRecords bounds the damaged ones among those records, since each is compared with those of the other disks.
	maxDamagedRecords = 512
	// A damaged record is combined with up to maxLikelyCopies of each other disk. The number of combinations lies within these
	// bounds, and is otherwise that which makes combinedBytes.
	maxLikelyCopies, minCombinations, maxCombinations, combinedBytes = 6, 16, 512, 16 << 20
	// maxAssemblies bounds the choices among the records that are held against the block's hash. Only a block that was sealed
	// twice leaves a wrong choice.
	maxAssemblies = 64
)

// Remains are what one disk has of a block, newest first. Some may belong to another block.
type Remains struct {
	Intact  [][]byte
	Damaged []disk.Remains
}

// IsEmpty reports whether nothing is left.
func (r *Remains) IsEmpty() bool { return len(r.Intact)+len(r.Damaged) == 0 }

// RemainsOf returns the records around the damage in the Store's logs that may belong to a block.
func (s *Store) RemainsOf(number promise.BlockNumber) Remains {
	s.changing.Lock()
	defer s.changing.Unlock()
	unlock := s.lock()
	logs, floor := s.logs(), s.floor
	unlock()
	c := collector{number: number}
	for _, l := range slices.Backward(logs) {
		if number >= floor {
			c.collect(l)
		}
	}
	return c.Remains
}

// A collector gathers the Remains of one block.
type collector struct {
	Remains
	number promise.BlockNumber
	bytes  int
}

func (c *collector) collect(l *blockLog) {
	holes := l.Holes()
	end := l.Next() // The records from end on have been looked at.
	for i, hole := range slices.Backward(holes) {
		if !c.mayLieIn(l, hole) {
			continue
		}
		first, next := l.First(), hole.Last+1
		if i > 0 {
			first = holes[i-1].Last + 1
		}
		for next < end && c.isNear(l, next) {
			next++
		}
		for ; next > first && c.isNear(l, next-1); next-- {
			c.take(l, next-1)
			if next <= hole.Last && hole.Last-next == maxDamagedRecords { // A whole file is gone.
				next = min(next, hole.First+1)
			}
		}
		end = next
	}
}

// mayLieIn reports whether the neighbors of a hole allow that it has touched the block.
func (c *collector) mayLieIn(l *blockLog, hole disk.Span) bool {
	before, errBefore := l.part(hole.First - 1)
	after, errAfter := l.part(hole.Last + 1)
	if errBefore != nil || errAfter != nil { // A side log may begin and end with any block.
		return true
	}
	a, b := before.Start.Block, after.Start.Block
	return min(a, b) <= c.number+interleaving && c.number <= max(a, b)+interleaving
}

// isNear reports whether the block may have records beyond this one.
func (c *collector) isNear(l *blockLog, record uint64) bool {
	p, err := l.part(record)
	return err != nil || max(p.Start.Block, c.number)-min(p.Start.Block, c.number) <= interleaving
}

func (c *collector) take(l *blockLog, record uint64) {
	if p, err := l.part(record); err == nil && p.Start.Block != c.number {
		return
	}
	fits := func(record []byte) bool {
		if len(record) == 0 || c.bytes+len(record) > MaxRemainsBytes || len(c.Intact)+len(c.Damaged) == MaxRemainsRecords {
			return false
		}
		c.bytes += len(record)
		return true
	}
	if intact, err := l.Read(record); err == nil && fits(intact) {
		c.Intact = append(c.Intact, intact)
	} else if left := l.Remains(record); len(c.Damaged) < maxDamagedRecords && !isZeros(left.Bytes) && fits(left.Bytes) {
		c.Damaged = append(c.Damaged, left)
	}
}

func isZeros(b []byte) bool { return bytes.Count(b, []byte{0}) == len(b) }

// Mend returns the log records of a block from its remains on several disks, or nil. They match the block's hash.
func (s *Store) Mend(id ID, disks []Remains) [][]byte {
	a := assembly{at: map[promise.Position][][]byte{}, isDeadEnd: map[promise.Position]bool{}}
	ofLength := map[int][][]byte{}
	add := func(record []byte) {
		p := readPrefix(&wire.Reader{Rest: record})
		isKnown := slices.ContainsFunc(a.at[p.Start.Next], func(other []byte) bool { return bytes.Equal(other, record) })
		if p.Start.Block == id.Number && (p.Kind == SealRecord || p.Kind == RunRecord && p.Hashes > 0) && !isKnown {
			a.at[p.Start.Next] = append(a.at[p.Start.Next], record)
			ofLength[len(record)] = append(ofLength[len(record)], record)
		}
	}
	for _, d := range disks {
		for _, record := range d.Intact {
			add(record)
		}
	}
	for i, d := range disks {
		for _, damaged := range d.Damaged[:min(len(d.Damaged), maxDamagedRecords)] {
			// The search takes longest for a record that is intact on the other disks, and so is not among their damaged ones.
			if mayBelongTo(id.Number, &damaged) && !slices.ContainsFunc(ofLength[damaged.Length], damaged.Matches) {
				add(mendRecord(&damaged, slices.Delete(slices.Clone(disks), i, i+1)))
			}
		}
	}
	a.matches = func(records [][]byte) bool { return s.matches(id, records) }
	return a.complete(nil, 0)
}

// mayBelongTo reports whether a damaged record has a header, and does not name a neighbor of the block. If damage has made it name
// one, the other copies do not.
func mayBelongTo(number promise.BlockNumber, r *disk.Remains) bool {
	if r.Length <= 0 || r.Length > len(r.Bytes) {
		return false
	}
	named := EndOf(r.Bytes[len(r.Bytes)-r.Length:]).Block
	return named == 0 || named == number || max(named, number)-min(named, number) > interleaving
}

// mendRecord combines a damaged record with its copies on other disks, or returns nil. Records of one length can be told apart
// only by the checksum, so it tries the likeliest copy of every disk, and then any of one disk, of two, and so on.
func mendRecord(r *disk.Remains, others []Remains) []byte {
	own := r.Bytes[len(r.Bytes)-r.Length:]
	likeliest := [][]byte{own}
	var choices [][][]byte
	for _, d := range others {
		if copies := likelyCopies(own, d.Damaged[:min(len(d.Damaged), maxDamagedRecords)]); len(copies) > 0 {
			likeliest, choices = append(likeliest, copies[0]), append(choices, copies)
		}
	}
	record, triesLeft := store.Combine(likeliest, r.Matches, int(r.ToPage)), min(maxCombinations, max(minCombinations, combinedBytes/r.Length))
	var try func(copies [][]byte, choices [][][]byte, more int)
	try = func(copies [][]byte, choices [][][]byte, more int) {
		if more == 0 {
			record, triesLeft = store.Combine(copies, r.Matches, int(r.ToPage)), triesLeft-1
			return
		}
		for i, ofOneDisk := range choices {
			for _, c := range ofOneDisk {
				if record == nil && triesLeft > 0 && len(choices)-i >= more {
					try(append(copies, c), choices[i+1:], more-1)
				}
			}
		}
	}
	for more := 1; more <= len(choices); more++ {
		try([][]byte{own}, choices, more)
	}
	if record == nil {
		record = store.Rescue(likeliest, r)
	}
	return record
}

// likelyCopies returns the damaged records of one disk that may be copies of own, those with the fewest conflicts first.
func likelyCopies(own []byte, damaged []disk.Remains) (copies [][]byte) {
	type candidate struct {
		bytes     []byte
		conflicts int
	}
	var candidates []candidate
	for _, other := range damaged {
		if other.MayHaveLength(len(own)) {
			theirs := other.Bytes[len(other.Bytes)-len(own):]
			candidates = append(candidates, candidate{theirs, conflicts(own, theirs)})
		}
	}
	slices.SortStableFunc(candidates, func(a, b candidate) int { return a.conflicts - b.conflicts })
	for _, c := range candidates[:min(len(candidates), maxLikelyCopies)] {
		copies = append(copies, c.bytes)
	}
	return copies
}

// conflicts counts the bytes in which two copies differ, without those of a lost sector.
func conflicts(a, b []byte) (count int) {
	for i := range a {
		if a[i] != b[i] && a[i] != 0 && b[i] != 0 {
			count++
		}
	}
	return count
}

// An assembly searches for the records that lead from a block's first position to its seal.
type assembly struct {
	at        map[promise.Position][][]byte // the records that start at each position
	isDeadEnd map[promise.Position]bool     // whether no seal can be reached from a position
	matches   func(records [][]byte) bool
	tries     int
}

func (a *assembly) complete(records [][]byte, next promise.Position) (whole [][]byte) {
	tries := a.tries
	for _, record := range a.at[next] {
		if whole != nil || a.tries == maxAssemblies {
			break
		}
		longer := append(records, record)
		if IsSeal(record) {
			if a.tries++; a.matches(longer) {
				whole = longer
			}
		} else if end := EndOf(record).Next; end > next && !a.isDeadEnd[end] {
			whole = a.complete(longer, end)
		}
	}
	a.isDeadEnd[next] = a.tries == tries
	return whole
}
