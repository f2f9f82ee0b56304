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
// intact ones are matched by their prefixes, and damaged ones by their likeness.

const (
	// interleaving is how far apart two blocks can be whose records are neighbors in a log.
	interleaving = protocol.MaxInclusions
	// MaxRemainsBytes and MaxRemainsRecords bound the Remains of one disk.
	MaxRemainsBytes, MaxRemainsRecords = 256 << 20, 1 << 16
	// maxDamagedRecords bounds the damaged ones among those records, since each is compared with those of the other disks.
	maxDamagedRecords = 512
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
	add := func(record []byte) {
		p := readPrefix(&wire.Reader{Rest: record})
		isKnown := slices.ContainsFunc(a.at[p.Start.Next], func(other []byte) bool { return bytes.Equal(other, record) })
		if p.Start.Block == id.Number && (p.Kind == SealRecord || p.Kind == RunRecord && p.Hashes > 0) && !isKnown {
			a.at[p.Start.Next] = append(a.at[p.Start.Next], record)
		}
	}
	for i, d := range disks {
		for _, record := range d.Intact {
			add(record)
		}
		for _, damaged := range d.Damaged[:min(len(d.Damaged), maxDamagedRecords)] {
			add(mendRecord(&damaged, slices.Delete(slices.Clone(disks), i, i+1)))
		}
	}
	a.matches = func(records [][]byte) bool { return s.matches(id, records) }
	return a.complete(nil, 0)
}

// mendRecord combines a damaged record with the one on each other disk that is most like it. It returns nil if that fails.
func mendRecord(r *disk.Remains, others []Remains) []byte {
	if r.Length <= 0 || r.Length > len(r.Bytes) {
		return nil
	}
	own := r.Bytes[len(r.Bytes)-r.Length:]
	copies := [][]byte{own}
	for _, d := range others {
		var best []byte
		mostAlike := -1
		for _, other := range d.Damaged[:min(len(d.Damaged), maxDamagedRecords)] {
			if !other.MayHaveLength(r.Length) {
				continue
			}
			theirs := other.Bytes[len(other.Bytes)-r.Length:]
			if alike := likeness(own, theirs); alike > mostAlike {
				best, mostAlike = theirs, alike
			}
		}
		if best != nil {
			copies = append(copies, best)
		}
	}
	// A disk whose copy is gone has given another record, which must not outvote the rest.
	for left := len(copies); left > 0; left-- {
		candidates := slices.Clone(copies)
		if left < len(copies) {
			candidates = slices.Delete(candidates, left, left+1)
		}
		if record := store.Combine(candidates, r.Matches); record != nil {
			return record
		}
	}
	return nil
}

// likeness counts the bytes in which two copies agree, without those of a lost sector.
func likeness(a, b []byte) (alike int) {
	for i := range a {
		if a[i] == b[i] && a[i] != 0 {
			alike++
		}
	}
	return alike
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
