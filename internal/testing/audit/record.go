package audit

import (
	"iter"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/testing/history"
	"github.com/keelhaul/keelhaul/promise"
)

// A record reads the history's settlement blocks, as far as the promises judged so far need them.
type record struct {
	*auditor
	pull func() (*history.Settlement, bool)

	summaries []summary // one for each height, from first on
	first     uint64
	finals    map[rollupBlock]finality
	pages     map[uint64]*page                     // by sequence number divided by pageSize
	broken    map[promise.Sequence]*history.Broken // the broken verdicts that the audit has not checked yet
}

// A summary is what is kept of a settlement block.
type summary struct {
	hash, digest common.Hash
	timeMs       int64
	paid         uint256.Int // the total paid by this block and all earlier blocks
}

// rollupBlock identifies a block of one chain.
type rollupBlock struct {
	chain  int
	number promise.BlockNumber
}

// A finality holds the settlement height at which a rollup block became final, and that rollup block's hash.
type finality struct {
	height uint64
	hash   common.Hash
}

const pageSize = 4096

// A page is a bitmap of which of pageSize sequence numbers have a verdict. It keeps the verdicts' settlement heights
// only until the audit has passed the page.
type page struct {
	judged  [pageSize / 64]uint64
	heights *[pageSize]uint64
}

func newRecord(a *auditor, blocks iter.Seq[*history.Settlement]) *record {
	r := &record{
		auditor: a,
		finals:  map[rollupBlock]finality{},
		pages:   map[uint64]*page{},
		broken:  map[promise.Sequence]*history.Broken{},
	}
	// The iterator needs no call of stop, because Check reads every stream to its end.
	r.pull, _ = iter.Pull(blocks)
	return r
}

// summary returns the summary of the settlement block at height, or nil if that block has not been read.
func (r *record) summary(height uint64) *summary {
	if height < r.first || height-r.first >= uint64(len(r.summaries)) {
		return nil
	}
	return &r.summaries[height-r.first]
}

// readThrough reads the settlement blocks up to height, and reports whether the history reaches that far.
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

// read checks the next settlement block, and indexes its final blocks and its verdicts.
func (r *record) read(block *history.Settlement) {
	if len(r.summaries) == 0 {
		r.first = block.Height
	} else if parent := r.summaries[len(r.summaries)-1]; parent.hash != block.ParentHash {
		r.violate(Finality, "settlement block %d does not build on the one before", block.Height)
	}
	for _, final := range block.Final {
		key := rollupBlock{int(final.Chain), final.Number}
		if earlier, ok := r.finals[key]; ok {
			r.violate(Finality, "%s block %d is final in settlement blocks %d and %d",
				r.Genesis.Chains[key.chain].Name, key.number, earlier.height, block.Height)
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

// note records that a promise was judged at height. A second verdict violates G1.
func (r *record) note(sequence promise.Sequence, height uint64) {
	p := r.pages[uint64(sequence/pageSize)]
	i := sequence % pageSize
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

// checkLookups checks the verdicts that were requested one by one against those that came with the block (G34).
func (r *record) checkLookups(block *history.Settlement) {
	for _, got := range block.Lookups {
		status := "honored"
		want := new(history.Broken)
		if broken := r.broken[got.Sequence]; broken != nil {
			status = "broken"
			want = broken
		}
		samePayment := got.Paid == want.Paid && slices.Equal(got.MissedLegs, want.MissedLegs)
		if got.Status != status || got.Height != block.Height || !samePayment {
			r.violate(OraclesAgree,
				"promise %d is %s in settlement block %d, but by its hash it is %s in block %d, with %s paid for legs %v",
				got.Sequence, status, block.Height, got.Status, got.Height, got.Paid.Dec(), got.MissedLegs)
		}
	}
}

// finalAt returns the settlement height at which a rollup block became final, or never.
func (r *record) finalAt(chain int, number promise.BlockNumber) uint64 {
	if final, ok := r.finals[rollupBlock{chain, number}]; ok {
		return final.height
	}
	return never
}

// verdict returns the height at which a promise was judged, or never, and the verdict if the promise was broken. It
// must be called in order of sequence number.
func (r *record) verdict(receipt *history.Receipt) (uint64, *history.Broken) {
	number := receipt.Sequence / pageSize
	i := receipt.Sequence % pageSize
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
