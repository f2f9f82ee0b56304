package chain

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/core/wire"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/promise"
)

// history finds sealed blocks and their transactions in the log. It follows the log by itself, away from the
// event loop, so it is built in the same way at a start, after a rebuild and as blocks seal. It does not know
// which blocks are durable: its callers do.
type history struct {
	log     *disk.Log
	genesis *genesis.Genesis
	chain   int

	mu     sync.Mutex
	next   uint64   // the first record not yet followed
	blocks []*entry // consecutive and whole
	open   []*entry // runs whose seal is still to come
	bytes  int64    // of the blocks' records
	index  index
	floor  promise.BlockNumber // the last block that a restart does not need
	failed error               // a record was followed only in part, so nothing here can be believed
}

// An entry never changes once it is among the blocks.
type entry struct {
	header protocol.Header
	hash   common.Hash
	pieces []piece
	bytes  int64
	resume uint64 // the first record that later blocks need
}

// size is that of the block's hashes. The stored bytes would change with a rebuild, which brings no bodies.
func (e *entry) size() (bytes uint64) {
	for _, p := range e.pieces {
		bytes += uint64(p.hashes) * common.HashLength
	}
	return bytes
}

// A piece is a record with some of a block's hashes.
type piece struct {
	record uint64
	head
}

func newHistory(log *disk.Log, g *genesis.Genesis, chain int) *history {
	return &history{log: log, genesis: g, chain: chain, next: log.First()}
}

// erase empties the log.
func (h *history) erase() error {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.next, h.blocks, h.open, h.bytes, h.index, h.floor, h.failed = h.log.Next(), nil, nil, 0, index{}, 0, nil
	return h.log.Reset(h.next)
}

func (h *history) checkpointed(final promise.BlockNumber) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.floor = final
}

// tidy follows the log to its end, and prunes the blocks that are beyond either bound.
func (h *history) tidy(now time.Time, tuning *config.Tuning) error {
	h.mu.Lock()
	defer h.mu.Unlock()
	if err := h.follow(); err != nil {
		return err
	}
	expired := h.genesis.BlockAt(h.chain, now.Add(-tuning.RetainFor).UnixMilli())
	var last *entry
	for len(h.blocks) > 0 && h.blocks[0].header.Number < h.floor && (h.bytes > tuning.RetainMiB<<20 || h.blocks[0].header.Number <= expired) {
		last, h.blocks[0], h.blocks = h.blocks[0], nil, h.blocks[1:]
		h.bytes -= last.bytes
	}
	if last == nil {
		return nil
	}
	h.index.forgetBefore(last.header.Number + 1)
	return h.log.Prune(last.resume)
}

func (h *history) follow() error {
	for ; h.failed == nil && h.next < h.log.Next(); h.next++ {
		if err := h.add(h.next); err != nil {
			h.failed = fmt.Errorf("index record %d: %w", h.next, err)
		}
	}
	return h.failed
}

func (h *history) add(record uint64) error {
	start := make([]byte, headBytes)
	if err := h.log.ReadAt(record, start, 0); err != nil {
		return err
	}
	p := piece{record, readHead(&wire.Reader{Rest: start})}
	at := slices.IndexFunc(h.open, func(e *entry) bool { return e.header.Number == p.start.Block })
	if at < 0 {
		at, h.open = len(h.open), append(h.open, &entry{header: protocol.Header{Number: p.start.Block}})
	}
	e := h.open[at]
	e.pieces, e.bytes = append(e.pieces, p), e.bytes+int64(h.log.Len(record))
	if p.kind != sealRecord {
		return nil
	}
	h.open = slices.Delete(h.open, at, at+1)
	if e.resume = record + 1; len(h.open) > 0 {
		e.resume = h.open[0].pieces[0].record
	}
	if e.pieces[0].start.Next > 0 { // Pruning took this block's first runs, so history starts after it.
		h.blocks, h.bytes = nil, 0
		return nil
	}
	rest := make([]byte, max(0, h.log.Len(record)-p.size()))
	if err := errors.Join(h.log.ReadAt(record, rest, int64(p.size())), rlp.DecodeBytes(rest, &e.header)); err != nil {
		return err
	}
	hashes, err := h.hashes(e)
	if err != nil {
		return err
	}
	e.hash = e.header.Hash()
	h.index.addBlock(e.header.Number, e.hash, hashes)
	h.blocks, h.bytes = append(h.blocks, e), h.bytes+e.bytes
	return nil
}

// oldest returns the block from which the history is whole.
func (h *history) oldest() (promise.BlockNumber, error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if err := h.follow(); err != nil || len(h.blocks) == 0 || h.blocks[0].header.Number == 1 {
		return 0, err
	}
	return h.blocks[0].header.Number, nil
}

// block returns a block that has been sealed.
func (h *history) block(number promise.BlockNumber) (*entry, error) {
	if number == 0 {
		header := protocol.GenesisHeader(h.genesis, h.chain)
		return &entry{header: header, hash: header.Hash()}, nil
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if err := h.follow(); err != nil {
		return nil, err
	}
	if len(h.blocks) == 0 || uint64(number-h.blocks[0].header.Number) >= uint64(len(h.blocks)) {
		return nil, refusal.Pruned.Because("block %d", number)
	}
	return h.blocks[number-h.blocks[0].header.Number], nil
}

func (h *history) find(hash common.Hash) (p place, found bool, err error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	err = h.follow()
	p, found = h.index.find(hash)
	return p, found, err
}

// hashes returns a block's list, by position.
func (h *history) hashes(e *entry) ([]common.Hash, error) {
	list := make([]common.Hash, 0, e.size()/common.HashLength)
	var buffer []byte
	for _, p := range e.pieces {
		buffer = slices.Grow(buffer[:0], p.size())[:p.size()-headBytes]
		if err := h.log.ReadAt(p.record, buffer, headBytes); err != nil {
			return nil, e.explain(err)
		}
		for hash := range slices.Chunk(buffer, common.HashLength) {
			list = append(list, common.Hash(hash))
		}
	}
	return list, nil
}

// bodies returns the legs of one piece of a block.
func (h *history) bodies(e *entry, p piece) (*run, error) {
	if p.kind != runRecord {
		return nil, refusal.Pruned.Because("block %d was rebuilt from settlement, which keeps only hashes", e.header.Number)
	}
	record, err := h.log.Read(p.record)
	if err != nil {
		return nil, e.explain(err)
	}
	return decodeRun(record)
}

func (e *entry) explain(err error) error {
	if errors.Is(err, disk.ErrNoRecord) {
		return refusal.Pruned.Because("block %d", e.header.Number)
	}
	return err
}
