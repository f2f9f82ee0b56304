package copies

import (
	"bufio"
	"context"
	"errors"
	"io"
	"path/filepath"
	"sync"
	"sync/atomic"

	"github.com/keelhaul/keelhaul/internal/core/evm"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/rollup/blockstore"
	"github.com/keelhaul/keelhaul/promise"
)

// A checkpoint has only nonces and balances. So an EVM chain also keeps a copy of its engine's state after some final block, and so
// does each keeper. Neither prunes a block from its own copy's on. Without a copy, that is every block.

// StateFileName is the name of that copy, at the chain and at a keeper.
const StateFileName = "state.v1"

// A StateFile is the copy of an engine's state in one directory. Any goroutine may use it.
type StateFile struct {
	fsys   disk.FS
	path   string
	saving sync.Mutex
	block  atomic.Pointer[blockstore.ID]
}

// NewStateFile returns a StateFile, which counts as missing until Load has been called.
func NewStateFile(fsys disk.FS, dir string) *StateFile {
	f := &StateFile{fsys: fsys, path: filepath.Join(dir, StateFileName)}
	f.block.Store(new(blockstore.ID))
	return f
}

// Block returns the block after which the state was copied, or the zero ID if there is no intact copy.
func (f *StateFile) Block() blockstore.ID { return *f.block.Load() }

func peekStateBlock(in *bufio.Reader) (blockstore.ID, error) {
	head, err := evm.PeekStateHead(in)
	return blockstore.ID{Number: promise.BlockNumber(head.Number), Hash: head.Hash}, err
}

// Load checks the whole file. One that is missing or damaged is no error.
func (f *StateFile) Load() error {
	f.saving.Lock()
	defer f.saving.Unlock()
	err := f.Read(func(id blockstore.ID, _ *bufio.Reader) error {
		f.block.Store(&id)
		return nil
	})
	if IsLost(err) {
		return nil
	}
	return err
}

// Read passes the copy to read. After an error that IsLost, the copy counts as missing.
func (f *StateFile) Read(read func(blockstore.ID, *bufio.Reader) error) error {
	known, isIntact := f.block.Load(), false
	err := disk.ReadFileOn(f.fsys, f.path, func(in *bufio.Reader) error {
		isIntact = true
		id, err := peekStateBlock(in)
		if err != nil {
			return err
		}
		return read(id, in)
	})
	if !isIntact && IsLost(err) {
		f.block.CompareAndSwap(known, new(blockstore.ID))
	}
	return err
}

// Serve serves the transfer protocol.EngineState.
func (f *StateFile) Serve(_ []byte, w io.Writer) error {
	if f.Block().Number == 0 {
		return nil
	}
	return f.Read(func(_ blockstore.ID, in *bufio.Reader) error {
		_, err := in.WriteTo(w)
		return err
	})
}

// maxStateBytes bounds the transfer of a copy. That is over a billion accounts and slots.
const maxStateBytes = 64 << 30

// Save replaces the copy with the one that in holds, once all of that has arrived. It does nothing if in is empty, or if isWanted
// refuses its block. A failure of the disk is a DiskError.
func (f *StateFile) Save(in *bufio.Reader, isWanted func(blockstore.ID) bool) error {
	id, err := peekStateBlock(in)
	if errors.Is(err, io.EOF) {
		return nil
	}
	f.saving.Lock()
	defer f.saving.Unlock()
	if err != nil || !isWanted(id) {
		return err
	}
	source := &peerReader{in: in, left: maxStateBytes}
	err = disk.WriteFileOn(f.fsys, f.path, func(w io.Writer) error {
		_, err := io.Copy(w, source)
		return err
	})
	if source.failed != nil {
		return source.failed
	}
	if err == nil {
		f.block.Store(&id)
	}
	return OwnDisk(err)
}

// IsOlderThan reports whether a copy after that block would be a later one.
func (f *StateFile) IsOlderThan(id blockstore.ID) bool { return f.Block().Number < id.Number }

// Fetch is Save for the copy of another node.
func (f *StateFile) Fetch(ctx context.Context, fetch Fetch, from string, isWanted func(blockstore.ID) bool) error {
	return fetch(ctx, from, protocol.EngineState, nil, func(in *bufio.Reader) error { return f.Save(in, isWanted) })
}

// rules returns the keeper's chain.
func (k *Keeper) rules() *genesis.Chain {
	if chain := k.Genesis.ChainByName(k.Chain); chain >= 0 {
		return &k.Genesis.Chains[chain]
	}
	return new(genesis.Chain)
}

// firstNeeded returns the block from which on a rebuild needs all, for the accounts and for an engine.
func (k *Keeper) firstNeeded() promise.BlockNumber {
	first := promise.BlockNumber(k.checkpoint.Load())
	if k.rules().IsEVM() {
		return min(first, k.state.Block().Number)
	}
	return first
}

// ServeState serves the transfer protocol.EngineState.
func (k *Keeper) ServeState(argument []byte, w io.Writer) error {
	if !k.isLoaded.Load() {
		return errLoading
	}
	return k.state.Serve(argument, w)
}

// fetchState fetches a later copy of an EVM chain's state, if a peer has one.
func (k *Keeper) fetchState(ctx context.Context, fetch Fetch, peer string) error {
	if !k.rules().IsEVM() {
		return nil
	}
	return k.state.Fetch(ctx, fetch, peer, k.state.IsOlderThan)
}
