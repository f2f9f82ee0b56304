package accounts

import (
	"errors"
	"math"
	"math/bits"
	"sync"
	"sync/atomic"
)

// inParallel calls work once for each number below stripeCount, each on a goroutine, and waits for all.
func inParallel(work func(worker int)) {
	var workers sync.WaitGroup
	for worker := range stripeCount {
		workers.Go(func() { work(worker) })
	}
	workers.Wait()
}

// shareOf returns a worker's part of the rows from first up to end.
func shareOf(worker int, first, end uint32) (from, to uint32) {
	size := (end-first)/stripeCount + 1
	return min(first+uint32(worker)*size, end), min(first+uint32(worker+1)*size, end)
}

// allocate returns memory that the kernel has already supplied, which takes about as long as filling it. Goroutines gain
// from doing that together only if each has huge pages of its own, so each allocates all that it needs at once.
func allocate[T any](count uint32) []T {
	items := make([]T, count)
	clear(items)
	return items
}

// reserve gives an empty directory the pages for that many rows.
func (d *directory) reserve(rows uint32) {
	d.pages = make(rowPages, (rows+pageRows-1)/pageRows)
	inParallel(func(worker int) {
		from, to := shareOf(worker, 0, uint32(len(d.pages)))
		pages := allocate[[pageRows]holder](to - from)
		for i := range pages {
			d.pages[from+uint32(i)] = &pages[i]
		}
	})
}

// reserve gives an empty index the segments that it would have after that many additions. By chance a segment may get a
// few percent more than maxSegmentRows, which still fit.
func (x *index) reserve(rows uint32) {
	x.depth = uint8(bits.Len64(uint64(rows) * 3 / 2 / maxSegmentRows))
	x.segments = make([]segment, 1<<x.depth)
	rowsBefore := func(place int) float64 { // This inverts addressHash.spread.
		return float64(rows) * (2 - math.Sqrt(4-3*float64(place)/float64(len(x.segments))))
	}
	var firsts []int
	for first := 0; first < len(x.segments); {
		size := 1 << min(bits.TrailingZeros(uint(first)), int(x.depth))
		for size > 1 && rowsBefore(first+size)-rowsBefore(first) > maxSegmentRows {
			size /= 2
		}
		x.segments[first].depth = x.depth - uint8(bits.TrailingZeros(uint(size)))
		firsts, first = append(firsts, first), first+size
	}
	inParallel(func(worker int) {
		from, to := shareOf(worker, 0, uint32(len(firsts)))
		buckets := allocate[[segmentBuckets]bucket](to - from)
		for n, first := range firsts[from:to] {
			s := segment{buckets: &buckets[n], depth: x.segments[first].depth}
			for i := range 1 << (x.depth - s.depth) {
				x.segments[first+i] = s
			}
		}
	})
}

// waveRows is how many rows indexAll hashes before it inserts them.
const waveRows = 1 << 19

type hashedRow struct {
	hash       addressHash
	row, place uint32
}

// indexAll builds the index of a directory whose rows have just been loaded. In each wave, every goroutine first hashes a
// part of the rows, and then fills a part of the segments.
func (d *directory) indexAll() error {
	x := &d.index
	x.reserve(d.rows)
	var hashed [stripeCount][stripeCount][]hashedRow // by the goroutine that hashes, and the one that inserts
	var unused [stripeCount][]uint32
	var hasTwice atomic.Bool
	for first := uint32(0); first < d.rows; first += waveRows {
		inParallel(func(worker int) {
			lists := hashed[worker]
			for row, end := shareOf(worker, first, min(first+waveRows, d.rows)); row < end; row++ {
				if d.reuse != nil && !d.isUsed(row) {
					unused[worker] = append(unused[worker], row)
					continue
				}
				h := hashOf(d.address(row))
				place := x.firstPlace(h)
				inserter := place / 64 % stripeCount // Neighbors in x.segments share a line of the cache.
				lists[inserter] = append(lists[inserter], hashedRow{h, row, uint32(place)})
			}
			hashed[worker] = lists
		})
		inParallel(func(worker int) {
			for i := range hashed {
				if !d.insertAll(hashed[i][worker]) {
					hasTwice.Store(true)
				}
				hashed[i][worker] = hashed[i][worker][:0]
			}
		})
	}
	if hasTwice.Load() {
		return errors.New("an address has two rows")
	}
	for _, rows := range unused {
		for _, row := range rows {
			d.freeRow(row)
		}
	}
	return nil
}

// insertAll adds rows to the index, and reports whether their addresses were all new.
func (d *directory) insertAll(rows []hashedRow) bool {
	for i, r := range rows {
		d.index.prefetch(rows[min(i+prefetchAhead, len(rows)-1)].hash)
		if _, found := d.index.find(r.hash, func(other uint32) bool { return *d.address(other) == *d.address(r.row) }); found {
			return false
		}
		d.index.segments[r.place].insert(r.hash, r.row)
	}
	return true
}
