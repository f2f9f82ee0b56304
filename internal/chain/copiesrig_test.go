package chain

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/core/types"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/rollup/blockstore"
	"github.com/keelhaul/keelhaul/internal/rollup/copies"
	"github.com/keelhaul/keelhaul/promise"
)

// A copiesRig runs a chain's real disk, and a real keeper for each member. Pipes connect them. It needs a synctest
// bubble, in which only the keepers and the feed run by themselves.
type copiesRig struct {
	*diskRig
	disk      *diskStore // nil while the chain is stopped
	restored  *State     // what the disk held at the start
	repairer  *copies.Repairer
	stopFeeds func()
	copyDirs  map[string]string
	stops     map[string]func() // of the keepers that run

	mu      sync.Mutex
	offers  map[string]map[string]func([]byte, io.Writer) error // the transfers of each node that runs
	reports map[string]protocol.Copied
	served  map[string]int // how many bytes the transfers of each name have carried
}

// withCopies runs test on a chain that has no blocks yet.
func withCopies(t *testing.T, test func(*testing.T, *copiesRig)) {
	synctest.Test(t, func(t *testing.T) {
		r := &copiesRig{
			diskRig:  &diskRig{rig: newReadyRig(t), dir: t.TempDir(), segmentBytes: 1 << 20, tuning: config.DefaultTuning()},
			copyDirs: map[string]string{}, stops: map[string]func(){}, reports: map[string]protocol.Copied{},
			offers: map[string]map[string]func([]byte, io.Writer) error{}, served: map[string]int{},
		}
		r.tuning.RetainMiB = 1
		defer func() {
			r.stopChain()
			r.stopKeepers(members...)
		}()
		r.startChain()
		for _, name := range members {
			r.copyDirs[name] = t.TempDir()
		}
		r.startKeepers(members...)
		test(t, r)
	})
}

// fetch is a copies.Fetch.
func (r *copiesRig) fetch(ctx context.Context, from, name string, argument []byte, read func(*bufio.Reader) error) error {
	r.mu.Lock()
	serve := r.offers[from][name]
	r.mu.Unlock()
	if serve == nil {
		return errors.New("connection refused")
	}
	in, out := io.Pipe()
	defer in.Close()
	defer context.AfterFunc(ctx, func() { in.Close() })()
	go func() { out.CloseWithError(serve(argument, out)) }()
	var carried bytes.Buffer
	err := read(bufio.NewReader(io.TeeReader(in, &carried)))
	r.mu.Lock()
	defer r.mu.Unlock()
	r.served[name] += carried.Len()
	return err
}

func (r *copiesRig) offer(node string, transfers map[string]func([]byte, io.Writer) error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.offers[node] = transfers
}

// takeServed returns how many bytes of old blocks have been sent since the last call.
func (r *copiesRig) takeServed() int {
	r.mu.Lock()
	defer r.mu.Unlock()
	defer clear(r.served)
	return r.served[protocol.OldBlocks]
}

// A reporter is the protocol.Sender of one keeper.
type reporter struct {
	rig  *copiesRig
	name string
}

func (s reporter) Send(_ string, message any) {
	s.rig.mu.Lock()
	defer s.rig.mu.Unlock()
	s.rig.reports[s.name] = *message.(*protocol.Copied)
}

func (r *copiesRig) startKeepers(names ...string) {
	for _, name := range names {
		k := copies.NewKeeper(copies.Config{
			Genesis: r.genesis, Tuning: &r.tuning, Chain: r.state.rules().Name, Dir: r.copyDirs[name],
			Fetch: r.fetch, Net: reporter{r, name}, Logger: slog.New(slog.DiscardHandler),
			Final: func() (blockstore.ID, bool) { return blockstore.ID{}, false },
		})
		ctx, cancel := context.WithCancel(context.Background())
		ended := make(chan error)
		go func() { ended <- k.Run(ctx) }()
		r.stops[name] = func() {
			cancel()
			want(r.t, "error of "+name, <-ended, nil)
		}
		r.offer(name, map[string]func([]byte, io.Writer) error{
			protocol.OldBlocks: k.ServeOldBlocks, protocol.ChainCheckpoint: k.ServeCheckpoint,
			protocol.PrunedBefore: k.ServeFloor, protocol.PrunedTables: k.ServeIndex,
		})
	}
	time.Sleep(slot)
}

func (r *copiesRig) stopKeepers(names ...string) {
	for _, name := range names {
		if stop := r.stops[name]; stop != nil {
			r.offer(name, nil)
			delete(r.stops, name)
			stop()
		}
	}
}

// loseKeeper stops a keeper, and empties its disk.
func (r *copiesRig) loseKeeper(name string) {
	r.stopKeepers(name)
	r.copyDirs[name] = r.t.TempDir()
}

func (r *copiesRig) startChain() {
	var err error
	r.disk, r.restored, err = r.open(0)
	want(r.t, "error", err, nil)
	r.disk.fetch = r.fetch
	r.repairer = copies.NewRepairer(r.disk.blocks, r.state.rules(), r.fetch, members)
	ctx, cancel := context.WithCancel(context.Background())
	r.stopFeeds = cancel
	r.offer(r.state.rules().Name, r.disk.transfers(ctx))
}

func (r *copiesRig) stopChain() {
	if r.disk != nil {
		r.offer(r.state.rules().Name, nil)
		r.stopFeeds()
		synctest.Wait()
		want(r.t, "error", r.disk.close(), nil)
		r.disk = nil
	}
}

// Append and Sync make the rig a Store that writes to the real disk.
func (r *copiesRig) Append(record []byte) uint64 { return r.disk.Append(record) }

func (r *copiesRig) Sync(done func()) {
	want(r.t, "error", r.disk.log.Sync(), nil)
	r.rig.Sync(done)
}

// paymentOf returns the one transaction of a block. About 60 of them fill the rig's retention.
func paymentOf(number promise.BlockNumber) []byte {
	return alice.pay(uint64(number-1), func(tx *types.DynamicFeeTx) { tx.Gas, tx.Data = 1e6, make([]byte, 16<<10) })
}

// publish tells the keepers of the chain's progress, and gives them time to act on it.
func (r *copiesRig) publish() {
	r.disk.publish(r.progressForKeepers())
	time.Sleep(slot)
}

// sealCopied seals the next block, and checks that every running keeper reports it.
func (r *copiesRig) sealCopied(tx []byte) {
	r.t.Helper()
	r.Chain.store = r
	r.legs(r.sealed()+1, 0, tx)
	b := r.seal()
	wantHashes(r.t, b.Hashes, tx)
	r.publish()
	r.mu.Lock()
	defer r.mu.Unlock()
	for name := range r.stops {
		want(r.t, "the last block that "+name+" reports", r.reports[name].Hash, b.hash)
	}
}

// grow makes that many more blocks final.
func (r *copiesRig) grow(blocks int) {
	r.t.Helper()
	for range blocks {
		r.sealCopied(paymentOf(r.sealed() + 1))
		r.settlementStatus(r.sealed(), r.sealed())
		r.disk.noteFinal(uint64(r.sealed()), r.state.finalID())
	}
	r.publish()
}

// checkpoint writes a checkpoint, and prunes.
func (r *copiesRig) checkpoint() {
	err := r.disk.writeCheckpoint(context.Background(), r.state.Checkpoint(r.disk.log.Next()), math.Inf(1))
	want(r.t, "error", errors.Join(err, r.disk.indexAndPrune()), nil)
	r.publish()
}

// tryRebuild lets the chain, which has just started, try one rebuild. If that succeeds, the rig goes on from its state.
func (r *copiesRig) tryRebuild() error {
	own := r.restored
	target := RebuildTarget{r.state.finalID(), own.finalID(), members, own.sequence, own.basis}
	state, err := r.disk.rebuild(context.Background(), target)
	if err == nil {
		want(r.t, "the accounts", state.accounts.Digest(), r.state.head().Header.StateDigest)
		want(r.t, "the highest sequence number", state.sequence, r.state.sequence)
		r.disk.resume(state)
		r.state = state
		r.Counts.Rebuilds++
	}
	return err
}

// loseChain restarts the chain on an empty disk, and rebuilds that.
func (r *copiesRig) loseChain() {
	r.t.Helper()
	r.stopChain()
	r.dir = r.t.TempDir()
	r.startChain()
	want(r.t, "error of the rebuild", r.tryRebuild(), nil)
}

// readPayment looks up a block's transaction by its hash, and reads it.
func (r *copiesRig) readPayment(number promise.BlockNumber) error {
	h, raw := r.disk.history, paymentOf(number)
	at, found, err := h.find(hashOf(raw))
	if !found || at.block != number {
		return cmp.Or(err, errors.New("not found"))
	}
	b, err := h.block(number)
	if err != nil {
		return err
	}
	run, err := h.readRun(b, b.parts[0])
	if err == nil && (!bytes.Equal(run.Legs[0].Raw, raw) || run.Legs[0].From != alice.address) {
		return errors.New("another transaction")
	}
	return err
}

// wantPayments lets the chain repair its history. It checks that the disk has every block from first on, also after a
// restart without the keepers' help.
func (r *copiesRig) wantPayments(first promise.BlockNumber) {
	r.t.Helper()
	want(r.t, "error", r.disk.repairHistory(context.Background(), r.repairer), nil)
	for range 2 {
		for number := first; number <= r.state.final; number++ {
			want(r.t, fmt.Sprint("error for block ", number), r.readPayment(number), nil)
		}
		r.stopChain()
		r.startChain()
		want(r.t, "restored", !r.restored.needsRebuild && r.restored.head().hash == r.state.head().hash, true)
	}
}

// copyOf returns a copy of a directory.
func copyOf(t *testing.T, dir string) string {
	copied := t.TempDir()
	want(t, "error", os.CopyFS(copied, os.DirFS(dir)), nil)
	return copied
}

// eachFile calls visit with the path and the content of each file under dir.
func eachFile(t *testing.T, dir string, visit func(path string, content []byte)) {
	want(t, "error", filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := os.ReadFile(path)
		visit(path, content)
		return err
	}), nil)
}

// wipeSector overwrites the start of a block's first log record, with its length and checksum, wherever dir has it.
func wipeSector(t *testing.T, dir string, number promise.BlockNumber) {
	hash, wiped := hashOf(paymentOf(number)), false
	eachFile(t, dir, func(path string, content []byte) {
		if at := bytes.Index(content, hash[:]); at >= 0 {
			clear(content[max(0, at-25):][:512])
			want(t, "error", os.WriteFile(path, content, 0o644), nil)
			wiped = true
		}
	})
	want(t, "wiped", wiped, true)
}
