package chain

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sort"
	"sync"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/core/wire"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/promise"
)

// history finds sealed blocks and their transactions in the log. It indexes the log off the event loop, by reading the
// log records back, so the index is built in the same way at a start, after a rebuild and as blocks are sealed. history
// does not know which blocks may be shown, so its callers must check that.
type history struct {
	log     *disk.Log
	genesis *genesis.Genesis
	chain   int

	mu       sync.Mutex     // guards the fields below
	next     uint64         // the first log record that is not indexed yet
	blocks   []*storedBlock // sealed blocks in order, each with all its log records; see oldest for gaps
	unsealed []*storedBlock // blocks whose seal record has not been indexed yet
	bytes    int64          // the total size of the log records of blocks
	index    hashIndex
	// checkpointBlock is the final block of the last checkpoint. Only earlier blocks may be pruned.
	checkpointBlock promise.BlockNumber
	// failed is set once a log record could not be indexed completely. Every lookup fails from then on.
	failed error
}

// A storedBlock says where a block lies in the log. A storedBlock never changes once it is in history.blocks, so it may
// be read without the lock.
type storedBlock struct {
	header protocol.Header
	hash   common.Hash
	parts  []blockPart // in the order of the log
	bytes  int64       // the total size of the block's log records
	resume uint64      // the first log record that later blocks need
	// openLegs holds the keys of the block's transactions until the block is sealed and enters the index.
	openLegs map[uint64]struct{}
}

// size returns the block's size as the RPC reports it, which is the size of its transaction hashes. The number of
// stored bytes would not do: a rebuild changes that number.
func (b *storedBlock) size() (bytes uint64) { return b.positions() * common.HashLength }

// positions returns how many positions the block has, void ones included.
func (b *storedBlock) positions() (count uint64) {
	for _, p := range b.parts {
		count += uint64(p.hashes)
	}
	return count
}

// A blockPart is one of a block's log records, with the record's number and prefix.
type blockPart struct {
	record uint64
	recordPrefix
}

func newHistory(log *disk.Log, g *genesis.Genesis, chain int) *history {
	return &history{log: log, genesis: g, chain: chain, next: log.First()}
}

// setCheckpointBlock notes the final block of a checkpoint that is on disk, which allows earlier blocks to be pruned.
func (h *history) setCheckpointBlock(final promise.BlockNumber) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.checkpointBlock = final
}

// indexAndPrune indexes the log to its end, and prunes the blocks up to expired, and more while the history is larger
// than maxBytes. It never prunes what a restart needs.
func (h *history) indexAndPrune(expired promise.BlockNumber, maxBytes int64) error {
	last, err := h.forgetOldBlocks(expired, maxBytes)
	if last == nil {
		return err
	}
	// Prune waits for the disk, so mu is not held: readers would wait too, and keep the HTTP port's turns meanwhile.
	return h.log.Prune(last.resume)
}

// forgetOldBlocks is the part of indexAndPrune that changes the memory. It returns the last block that it forgot.
func (h *history) forgetOldBlocks(expired promise.BlockNumber, maxBytes int64) (last *storedBlock, err error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if err := h.indexNewRecords(); err != nil {
		return nil, err
	}
	for len(h.blocks) > 0 && h.blocks[0].header.Number < h.checkpointBlock {
		tooLarge := h.bytes > maxBytes
		tooOld := h.blocks[0].header.Number <= expired
		if !tooLarge && !tooOld {
			break
		}
		last = h.blocks[0]
		h.blocks[0] = nil // This lets the garbage collector free the block.
		h.blocks = h.blocks[1:]
		h.bytes -= last.bytes
	}
	if last != nil {
		h.index.forgetBefore(last.header.Number + 1)
	}
	return last, nil
}

// indexNewRecords indexes the log records that were appended since the last call. The caller must hold mu.
func (h *history) indexNewRecords() error {
	for ; h.failed == nil && h.next < h.log.Next(); h.next++ {
		if err := h.indexRecord(h.next); err != nil {
			h.failed = fmt.Errorf("index record %d: %w", h.next, err)
		}
	}
	return h.failed
}

// indexRecord adds one log record to its block. A seal record completes the block, which can then be looked up.
func (h *history) indexRecord(record uint64) error {
	start := make([]byte, prefixBytes)
	if err := h.log.ReadAt(record, start, 0); err != nil {
		return err
	}
	p := blockPart{record, readPrefix(&wire.Reader{Rest: start})}
	if p.kind == rebuildRecord {
		h.withdraw(p.start.Block)
		return nil
	}
	at := slices.IndexFunc(h.unsealed, func(b *storedBlock) bool { return b.header.Number == p.start.Block })
	if at < 0 {
		at = len(h.unsealed)
		header := protocol.Header{Number: p.start.Block}
		h.unsealed = append(h.unsealed, &storedBlock{header: header, openLegs: map[uint64]struct{}{}})
	}
	b := h.unsealed[at]
	b.parts = append(b.parts, p)
	b.bytes += int64(h.log.Len(record))
	if p.kind != sealRecord {
		return h.noteOpenLegs(b, p)
	}
	b.openLegs = nil
	h.unsealed = slices.Delete(h.unsealed, at, at+1)
	b.resume = record + 1
	if len(h.unsealed) > 0 {
		b.resume = h.unsealed[0].parts[0].record
	}
	if b.parts[0].start.Next > 0 {
		// Pruning removed this block's first legs, so the history starts after this block.
		h.blocks = nil
		h.bytes = 0
		return nil
	}
	encodedHeader := make([]byte, max(0, h.log.Len(record)-p.payloadOffset()))
	readErr := h.log.ReadAt(record, encodedHeader, int64(p.payloadOffset()))
	decodeErr := rlp.DecodeBytes(encodedHeader, &b.header)
	if err := errors.Join(readErr, decodeErr); err != nil {
		return err
	}
	hashes, err := h.hashes(b)
	if err != nil {
		return err
	}
	b.hash = b.header.Hash(h.genesis)
	h.index.add(h.ethereumHeader(b).Hash(), location{b.header.Number, wholeBlock})
	h.index.addBlock(b.header.Number, b.hash, hashes)
	h.blocks = append(h.blocks, b)
	h.bytes += b.bytes
	return nil
}

// noteOpenLegs adds the transactions of one part of an unsealed block to the block's openLegs.
func (h *history) noteOpenLegs(b *storedBlock, p blockPart) error {
	hashes, err := h.hashes(&storedBlock{header: b.header, parts: []blockPart{p}})
	for _, hash := range hashes {
		if hash != (common.Hash{}) {
			b.openLegs[keyOf(hash)] = struct{}{}
		}
	}
	return err
}

// withdraw forgets the blocks from first on. Their hashes stay in the index, whose matches are confirmed anyway.
func (h *history) withdraw(first promise.BlockNumber) {
	kept, _ := h.search(first)
	for _, b := range h.blocks[kept:] {
		h.bytes -= b.bytes
	}
	h.blocks = slices.Delete(h.blocks, kept, len(h.blocks))
	h.unsealed = nil
}

// oldest returns the first block from which the history is complete. That is the genesis if nothing has been pruned.
// Earlier blocks may be held too, if the chain was rebuilt from a disk that ended before settlement's oldest block.
func (h *history) oldest() (promise.BlockNumber, error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if err := h.indexNewRecords(); err != nil || len(h.blocks) == 0 {
		return 0, err
	}
	missingBefore := func(i int) uint64 { return uint64(h.blocks[i].header.Number) - uint64(i) - 1 }
	missing := missingBefore(len(h.blocks) - 1)
	if missing == 0 {
		return 0, nil
	}
	afterLastGap := sort.Search(len(h.blocks), func(i int) bool { return missingBefore(i) == missing })
	return h.blocks[afterLastGap].header.Number, nil
}

// block returns a sealed block, or a refusal.Pruned error if the history does not hold the block.
func (h *history) block(number promise.BlockNumber) (*storedBlock, error) {
	if number == 0 {
		header := protocol.GenesisHeader(h.genesis, h.chain)
		return &storedBlock{header: header, hash: header.Hash(h.genesis)}, nil
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if err := h.indexNewRecords(); err != nil {
		return nil, err
	}
	i, found := h.search(number)
	if !found {
		return nil, refusal.Pruned.Because("block %d", number)
	}
	return h.blocks[i], nil
}

// search returns where a block is, or would be, in h.blocks. The caller must hold mu.
func (h *history) search(number promise.BlockNumber) (i int, found bool) {
	return slices.BinarySearchFunc(h.blocks, number, func(b *storedBlock, number promise.BlockNumber) int {
		return cmp.Compare(b.header.Number, number)
	})
}

// newest returns the last sealed block that the history holds, or 0 if it holds none.
func (h *history) newest() (promise.BlockNumber, error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if err := h.indexNewRecords(); err != nil || len(h.blocks) == 0 {
		return 0, err
	}
	return h.blocks[len(h.blocks)-1].header.Number, nil
}

// find looks up a block hash or a transaction hash. The result may be a false match, so the caller must confirm it.
func (h *history) find(hash common.Hash) (p location, found bool, err error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	err = h.indexNewRecords()
	p, found = h.index.find(hash)
	return p, found, err
}

// legBlock returns the block, sealed or not, that has a transaction. As with find, the result may be a false match.
func (h *history) legBlock(hash common.Hash) (number promise.BlockNumber, found bool, err error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	err = h.indexNewRecords()
	for _, b := range h.unsealed {
		if _, found := b.openLegs[keyOf(hash)]; found {
			return b.header.Number, true, err
		}
	}
	p, found := h.index.find(hash)
	return p.block, found && p.position != wholeBlock, err
}

// hashes returns a block's transaction hashes by position. A void position has the zero hash.
func (h *history) hashes(b *storedBlock) ([]common.Hash, error) {
	list := make([]common.Hash, 0, b.positions())
	var buffer []byte
	for _, p := range b.parts {
		buffer = slices.Grow(buffer[:0], p.payloadOffset())[:p.payloadOffset()-prefixBytes]
		if err := h.log.ReadAt(p.record, buffer, prefixBytes); err != nil {
			return nil, b.prunedIfMissing(err)
		}
		for hash := range slices.Chunk(buffer, common.HashLength) {
			list = append(list, common.Hash(hash))
		}
	}
	return list, nil
}

// readRun returns the legs in one part of a block, with their transaction bodies.
func (h *history) readRun(b *storedBlock, p blockPart) (*legRun, error) {
	if p.kind == runRecord {
		record, err := h.log.Read(p.record)
		if err != nil {
			return nil, b.prunedIfMissing(err)
		}
		if run, err := decodeRun(record); err != nil || !slices.ContainsFunc(run.legs, storedLeg.isLost) {
			return run, err
		}
	}
	return nil, refusal.Pruned.Because(
		"this chain lost block %d with its disk, and no other node still had its transactions", b.header.Number)
}

// prunedIfMissing turns the error for a missing log record into a refusal that says that the block was pruned.
func (b *storedBlock) prunedIfMissing(err error) error {
	if errors.Is(err, disk.ErrNoRecord) {
		return refusal.Pruned.Because("block %d", b.header.Number)
	}
	return err
}
