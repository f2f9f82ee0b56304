package audit

import (
	"iter"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/testing/history"
	"github.com/keelhaul/keelhaul/promise"
)

// A record reads the settlement blocks as far as the promises need them.
type record struct {
	*auditor
	pull func() (*history.Settlement, bool)

	summaries []summary // of consecutive heights, from first
	first     uint64
	finals    map[rollupBlock]finality
	pages     map[uint64]*page
	broken    map[promise.Sequence]*history.Broken // until the promise is judged here too
}

// A summary is what is kept of a settlement block.
type summary struct {
	hash, digest common.Hash
	timeMs       int64
	paid         uint256.Int // by this block and the ones before
}

type rollupBlock struct {
	chain  int
	number promise.BlockNumber
}

type finality struct {
	height uint64
	hash   common.Hash
}

const pageSize = 4096

// A page says which of pageSize sequence numbers have a verdict. It keeps their heights only while they are needed.
type page struct {
	judged  [pageSize / 64]uint64
	heights *[pageSize]uint64
}

func newRecord(a *auditor, blocks iter.Seq[*history.Settlement]) *record {
	r := &record{auditor: a, finals: map[rollupBlock]finality{}, pages: map[uint64]*page{}, broken: map[promise.Sequence]*history.Broken{}}
	r.pull, _ = iter.Pull(blocks) // needs no stop: Check reads every stream to its end
	return r
}

// summary returns what is known of that height, or nil.
func (r *record) summary(height uint64) *summary {
	if height < r.first || height-r.first >= uint64(len(r.summaries)) {
		return nil
	}
	return &r.summaries[height-r.first]
}

// readThrough reports whether the history reaches that height.
func (r *record) readThrough(height uint64) bool {
	for len(r.summaries) == 0 || r.first+uint64(len(r.summaries)) <= height {
		block, ok := r.pull()
		if !ok {
			return false
		}
		r.read(block)
	}
	return true
}

func (r *record) read(block *history.Settlement) {
	if len(r.summaries) == 0 {
		r.first = block.Height
	} else if parent := r.summaries[len(r.summaries)-1]; parent.hash != block.ParentHash {
		r.violate(Finality, "settlement block %d does not build on the one before", block.Height)
	}
	for _, final := range block.Final {
		key := rollupBlock{int(final.Chain), final.Number}
		if earlier, ok := r.finals[key]; ok {
			r.violate(Finality, "%s block %d is final in settlement blocks %d and %d", r.Genesis.Chains[key.chain].Name, key.number, earlier.height, block.Height)
			continue
		}
		r.finals[key] = finality{block.Height, final.Hash}
	}
	for _, honored := range block.Honored {
		for i := range honored.Count {
			r.note(honored.First+promise.Sequence(i), block.Height)
		}
		r.All.Honored += honored.Count
	}
	for i := range block.Broken {
		broken := &block.Broken[i]
		r.note(broken.Sequence, block.Height)
		r.broken[broken.Sequence] = broken
		r.All.Broken++
		r.All.Paid.Add(&r.All.Paid, &broken.Paid)
		r.notePayment(broken)
	}
	r.checkLookups(block)
	r.summaries = append(r.summaries, summary{block.Hash, block.Digest, int64(block.TimeMs), r.All.Paid})
}

func (r *record) note(sequence promise.Sequence, height uint64) {
	p, i := r.pages[uint64(sequence/pageSize)], sequence%pageSize
	if p == nil {
		p = &page{heights: new([pageSize]uint64)}
		r.pages[uint64(sequence/pageSize)] = p
	}
	if p.has(uint64(i)) {
		r.violate(JudgedOnce, "promise %d was judged again in settlement block %d", sequence, height)
		return
	}
	p.judged[i/64] |= 1 << (i % 64)
	if p.heights != nil {
		p.heights[i] = height
	}
}

func (p *page) has(i uint64) bool { return p != nil && p.judged[i/64]&(1<<(i%64)) != 0 }

// checkLookups holds the verdicts that were asked for one by one against those that came in bulk.
func (r *record) checkLookups(block *history.Settlement) {
	for _, got := range block.Lookups {
		status, want := "honored", new(history.Broken)
		if broken := r.broken[got.Sequence]; broken != nil {
			status, want = "broken", broken
		}
		if got.Status != status || got.Height != block.Height || got.Paid != want.Paid || !slices.Equal(got.MissedLegs, want.MissedLegs) {
			r.violate(OraclesAgree, "promise %d is %s in settlement block %d, but by its hash it is %s in block %d, with %s paid for legs %v",
				got.Sequence, status, block.Height, got.Status, got.Height, got.Paid.Dec(), got.MissedLegs)
		}
	}
}

func (r *record) finalAt(chain int, number promise.BlockNumber) uint64 {
	if final, ok := r.finals[rollupBlock{chain, number}]; ok {
		return final.height
	}
	return never
}

// verdict returns the height at which a promise was judged, or never, and the verdict if it was broken.
// It is called in sequence.
func (r *record) verdict(receipt *history.Receipt) (uint64, *history.Broken) {
	number, i := receipt.Sequence/pageSize, receipt.Sequence%pageSize
	if passed := r.pages[uint64(number-1)]; passed != nil {
		passed.heights = nil
	}
	// A statement can be recorded after its deadline, when every sequencer has been down.
	for height := receipt.Deadline; !r.pages[uint64(number)].has(uint64(i)); height++ {
		if height > receipt.Deadline+r.Genesis.ClaimWindow || !r.readThrough(height) {
			return never, nil
		}
	}
	broken := r.broken[receipt.Sequence]
	delete(r.broken, receipt.Sequence)
	return r.pages[uint64(number)].heights[i], broken
}
