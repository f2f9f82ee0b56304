// Package history finds a chain's blocks and transactions on its disk, by number and by hash.
package history

import (
	"errors"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/ethereum/go-ethereum/common"

	"github.com/ethereum/go-ethereum/core/types"

	"github.com/keelhaul/keelhaul/internal/core/evm"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/rollup/blockstore"
	"github.com/keelhaul/keelhaul/internal/rollup/copies"
	"github.com/keelhaul/keelhaul/internal/rollup/prunedindex"
	"github.com/keelhaul/keelhaul/promise"
)

// History finds sealed blocks by their number, and blocks and transactions by their hash. It indexes the hashes off the
// event loop, by reading them back, so the index is built in the same way at a start, after a repair and as blocks are
// sealed. history does not know which blocks may be shown, so its callers must check that.
//
// While a block may be missing that a keeper has, history denies nothing: it refuses the lookups that find nothing.
type History struct {
	Blocks  *blockstore.Store
	Pruned  *prunedindex.Index
	Genesis *genesis.Genesis
	Chain   int
	// ErrRepairing is the refusal for whatever may be in a block that a repair will bring.
	ErrRepairing error
	Written      writtenLegs
	Kept         blockstore.FirstKept

	queueMu sync.Mutex          // guards queue; the Store's lock is taken before it
	queue   []*blockstore.Block // the blocks that have become current, and are not indexed yet

	mu           sync.Mutex // guards the fields below; it is taken before the Store's lock
	index        hashIndex
	open         map[promise.BlockNumber]*openLegs
	firstIndexed promise.BlockNumber // earlier blocks do not enter the index
	newest       promise.BlockNumber // the last block in the index
	complete     promise.BlockNumber // the blocks from this one to newest were all there at completeAt; 0 if unknown
	completeAt   uint64              // a value of the Store's Losses

	// repairedAt is the value of the Store's Losses up to which all have been repaired, as far as the keepers could. It
	// is nil until the first repair has ended.
	repairedAt atomic.Pointer[uint64]
	// denied is nil until the first repair.
	denied atomic.Pointer[copies.Denied]
}

// openLegs holds the keys of the transactions in the first parts of an unsealed block.
type openLegs struct {
	parts int
	keys  map[uint64]struct{}
}

// A Block is a sealed block, and says where it lies on the disk.
type Block struct {
	Header protocol.Header
	Hash   common.Hash
	Parts  []blockstore.Part
}

// Size returns the block's size as the RPC reports it, which is the size of its transaction hashes.
func (b *Block) Size() (bytes uint64) { return b.Positions() * common.HashLength }

// Positions returns how many positions the block has, void ones included.
func (b *Block) Positions() uint64 { return uint64(blockstore.Positions(b.Parts)) }

// New returns the history of a Store that has no blocks yet.
func New(blocks *blockstore.Store, pruned *prunedindex.Index, g *genesis.Genesis, chain int) *History {
	h := &History{Blocks: blocks, Pruned: pruned, Genesis: g, Chain: chain}
	h.ErrRepairing = refusal.Unavailable.Because("%s is fetching older blocks from its copies", g.Chains[chain].Name)
	blocks.OnCurrent(func(b *blockstore.Block) {
		h.queueMu.Lock()
		defer h.queueMu.Unlock()
		h.queue = append(h.queue, b)
	})
	return h
}

// Prune indexes the new blocks, and prunes those before floor.
func (h *History) Prune(floor promise.BlockNumber) error {
	// Prune waits for the disk, so mu is not held: readers would wait too, and keep the HTTP port's turns meanwhile.
	if err := h.Blocks.Prune(floor); err != nil {
		return err
	}
	return h.IndexFrom(floor)
}

// IndexFrom indexes the new blocks, and forgets the hashes of those before floor.
func (h *History) IndexFrom(floor promise.BlockNumber) error {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.index.forgetBefore(floor)
	h.firstIndexed = floor
	return h.indexNewBlocks()
}

// indexNewBlocks indexes the legs that are new since the last call. The caller must hold mu.
func (h *History) indexNewBlocks() error {
	// The unsealed blocks come first, so that a block which is sealed in between is not missed.
	if err := errors.Join(h.indexOpenLegs(), h.Blocks.Err()); err != nil {
		return err
	}
	for b := h.nextInQueue(0); b != nil; b = h.nextInQueue(1) {
		if b.Header.Number < h.firstIndexed || h.Blocks.Current(b.Header.Number) != b {
			continue
		}
		hashes, err := h.Blocks.Hashes(b.Parts)
		if errors.Is(err, blockstore.ErrDamaged) || errors.Is(err, blockstore.ErrPruned) {
			continue
		}
		if err != nil {
			return err
		}
		h.index.addBlock(b.Header.Number, b.Hash, hashes)
		h.newest = max(h.newest, b.Header.Number)
	}
	return nil
}

// nextInQueue drops that many blocks from the queue, and returns the next one, or nil.
func (h *History) nextInQueue(drop int) *blockstore.Block {
	h.queueMu.Lock()
	defer h.queueMu.Unlock()
	if h.queue = h.queue[drop:]; len(h.queue) == 0 {
		h.queue = nil
		return nil
	}
	return h.queue[0]
}

// indexOpenLegs brings h.open up to date.
func (h *History) indexOpenLegs() error {
	open := map[promise.BlockNumber]*openLegs{}
	for _, parts := range h.Blocks.Unsealed() {
		number := parts[0].Start.Block
		legs := h.open[number]
		if legs == nil {
			legs = &openLegs{keys: map[uint64]struct{}{}}
		}
		hashes, err := h.Blocks.Hashes(parts[legs.parts:])
		if err != nil {
			return h.explain(number, err)
		}
		for _, hash := range hashes {
			if hash != (common.Hash{}) {
				legs.keys[keyOf(hash)] = struct{}{}
			}
		}
		legs.parts, open[number] = len(parts), legs
	}
	h.open = open
	return nil
}

// Withdraw is blockstore.Store.Withdraw. Each block enters the index again when it is confirmed.
func (h *History) Withdraw() (withdrawnBefore uint64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.index, h.open, h.newest = hashIndex{}, nil, 0
	h.Written.forgetThrough(math.MaxUint64)
	return h.Blocks.Withdraw()
}

// IsWholeAfter reports whether the history has every leg that was written to the blocks after a final one.
func (h *History) IsWholeAfter(final promise.BlockNumber) bool {
	for number, count := range h.Written.forgetThrough(final) {
		if blockstore.Positions(h.Blocks.Parts(number)) < count {
			return false
		}
	}
	return true
}

// NoteRepaired notes that a repair has ended, which began when the Store had that many losses.
func (h *History) NoteRepaired(losses uint64) { h.repairedAt.Store(&losses) }

// IsRepaired reports whether no repair can bring back a block. It does not block.
func (h *History) IsRepaired() bool {
	at := h.repairedAt.Load()
	return at != nil && *at == h.Blocks.Losses()
}

// CheckRepaired returns a refusal if a repair may yet bring back a block.
func (h *History) CheckRepaired() error {
	if h.IsRepaired() {
		return nil
	}
	return h.ErrRepairing
}

// Oldest returns the first block from which the history is complete. That is the genesis if nothing has been pruned.
// Earlier blocks may be held too, beyond a hole.
func (h *History) Oldest() (promise.BlockNumber, error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	err := h.indexNewBlocks()
	if losses := h.Blocks.Losses(); h.complete == 0 || h.completeAt != losses {
		h.complete, h.completeAt = h.newest, losses
	}
	h.complete = max(h.complete, h.Blocks.Floor())
	for h.complete > 1 && h.Blocks.Current(h.complete-1) != nil {
		h.complete--
	}
	if h.complete <= h.start()+1 {
		return h.start(), err
	}
	return h.complete, err
}

// start returns the number of the chain's first block.
func (h *History) start() promise.BlockNumber { return h.Genesis.Chains[h.Chain].BroughtNumber }

// Earliest returns the first block that has not been pruned, whether or not this node holds it now.
func (h *History) Earliest() (promise.BlockNumber, error) {
	oldest, err := h.Oldest()
	if err != nil || oldest <= h.Blocks.Floor() {
		return oldest, err
	}
	if err := h.CheckRepaired(); err != nil {
		return 0, err
	}
	if first := max(h.Blocks.Floor(), min(h.Blocks.Oldest(), h.Kept.Block())); first > h.start()+1 {
		return first, nil
	}
	return h.start(), nil
}

// Block returns a sealed block, or a refusal if the history does not hold the block.
func (h *History) Block(number promise.BlockNumber) (*Block, error) {
	if number == 0 || number == h.start() {
		header := protocol.GenesisHeader(h.Genesis, h.Chain)
		if number < header.Number { // Ethereum's tools tell chains apart by their block 0.
			header.Number, header.Executed = 0, evm.Encode(evm.GenesisHeader(h.Genesis, h.Chain))
		}
		return &Block{Header: header, Hash: header.Hash(h.Genesis)}, nil
	}
	if number < h.start() {
		return nil, refusal.Pruned.Saying("block %d is from before the chain joined this network, with block %d; ask its old node", number, h.start())
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if b := h.Blocks.Current(number); b != nil {
		return &Block{b.Header, b.Hash, b.Parts}, nil
	}
	if err := h.Blocks.Err(); err != nil {
		return nil, err
	}
	if err := h.CheckRepaired(); err != nil && number >= h.Blocks.Floor() {
		return nil, err
	}
	if (number > h.Blocks.Oldest() || number >= h.Kept.Block()) && number >= h.Blocks.Floor() {
		return nil, h.errMissing(number)
	}
	return nil, h.explain(number, blockstore.ErrPruned)
}

// NoteDenied replaces the blocks that every keeper has denied.
func (h *History) NoteDenied(denied copies.Denied) { h.denied.Store(&denied) }

// errMissing is the refusal for a block that this node did not prune, and that no repair has brought.
func (h *History) errMissing(number promise.BlockNumber) error {
	has := func(s prunedindex.Span) bool { return s.First <= number && number < s.End }
	if denied := h.denied.Load(); denied != nil && slices.ContainsFunc(denied.Spans, has) {
		if number < denied.PrunedBefore { // This disk is an old one, and its own pruning has yet to get here.
			return h.explain(number, blockstore.ErrPruned)
		}
		return refusal.Lost.Because("block %d", number)
	}
	return refusal.Unavailable.Because("this node lacks block %d, and could not repair it; a member may still have it", number)
}

// ErrLost is the refusal for a block that is stored without its transactions.
func ErrLost(number promise.BlockNumber) error {
	return refusal.Lost.Because("the transactions of block %d", number)
}

// Find looks up a block hash or a transaction hash. The result may be a false match, so the caller must confirm it.
func (h *History) Find(hash common.Hash) (p location, found bool, err error) {
	p, found, isSealed, err := h.lookUp(hash)
	return p, found && isSealed, err
}

// LegBlock returns the block, sealed or not, that has a transaction. As with find, the result may be a false match.
func (h *History) LegBlock(hash common.Hash) (number promise.BlockNumber, found bool, err error) {
	p, found, _, err := h.lookUp(hash)
	return p.Block, found && p.Position != WholeBlock, err
}

// lookUp looks for a hash in all blocks. It knows no position in a block that is unsealed or pruned.
func (h *History) lookUp(hash common.Hash) (p location, found, isSealed bool, err error) {
	if p, found, isSealed, err = h.lookUpRetained(hash); found || err != nil {
		return p, found, isSealed, err
	}
	oldest, err := h.oldestIndexed()
	if err != nil {
		return p, false, true, err
	}
	block, gaps, err := h.Pruned.Find(hash, oldest)
	switch {
	case gaps == nil:
		return location{Block: block}, block > 0, true, err
	case !h.Pruned.IsHopeless(gaps):
		return p, false, true, h.ErrRepairing
	}
	return p, false, true, refusal.Pruned.Saying("no node knows any longer which transactions blocks %d to %d had, and no other "+
		"block has that hash", gaps[0].First, gaps[len(gaps)-1].End-1)
}

// oldestIndexed returns the block from which on memory has every hash. An archive has earlier blocks.
func (h *History) oldestIndexed() (promise.BlockNumber, error) {
	oldest, err := h.Oldest()
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.firstIndexed > 1 {
		oldest = max(oldest, h.firstIndexed)
	}
	return oldest, err
}

// IsIndexedFrom reports whether lookUp finds every transaction of a block and of all later ones.
func (h *History) IsIndexedFrom(first promise.BlockNumber) (bool, error) {
	oldest, err := h.oldestIndexed()
	return h.Pruned.Knows(prunedindex.Span{First: first, End: oldest}), err
}

// IsFillingIndex reports whether the index of pruned blocks has a gap that other nodes may be able to fill.
func (h *History) IsFillingIndex() bool {
	gaps := h.Pruned.Gaps(prunedindex.Span{End: h.Kept.Block()})
	return gaps != nil && !h.Pruned.IsHopeless(gaps)
}

func (h *History) lookUpRetained(hash common.Hash) (p location, found, isSealed bool, err error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if err := h.indexNewBlocks(); err != nil {
		return p, false, false, err
	}
	for number, legs := range h.open {
		if _, found := legs.keys[keyOf(hash)]; found {
			return location{Block: number}, true, false, nil
		}
	}
	if p, found = h.index.find(hash); found {
		return p, true, true, nil
	}
	return p, false, false, h.CheckRepaired()
}

// Hashes returns a block's transaction hashes by position. A void position has the zero hash.
func (h *History) Hashes(b *Block) ([]common.Hash, error) {
	hashes, err := h.Blocks.Hashes(b.Parts)
	return hashes, h.explain(b.Header.Number, err)
}

// ReadRun returns the legs in one part of a block, with their transaction bodies.
func (h *History) ReadRun(b *Block, p blockstore.Part) (*blockstore.Run, error) {
	encoded, err := h.Blocks.Read(p, nil)
	if err != nil {
		return nil, h.explain(b.Header.Number, err)
	}
	record, err := blockstore.Decode(encoded)
	if err == nil && (record.Run == nil || record.Run.IsLost()) {
		return nil, ErrLost(b.Header.Number)
	}
	return record.Run, err
}

// explain turns the Store's error for a pruned or damaged block into a refusal.
func (h *History) explain(number promise.BlockNumber, err error) error {
	switch {
	case errors.Is(err, blockstore.ErrPruned):
		return refusal.Pruned.Because("block %d", number)
	case errors.Is(err, blockstore.ErrDamaged):
		return h.ErrRepairing
	}
	return err
}

// EthereumHeader returns a block's header as Ethereum's clients see it.
func (h *History) EthereumHeader(b *Block) *types.Header {
	return b.Header.Ethereum(h.Genesis, h.Chain)
}
