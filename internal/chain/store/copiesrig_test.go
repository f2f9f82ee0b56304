package store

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
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/core/types"

	. "github.com/keelhaul/keelhaul/internal/chain/chaintest"
	"github.com/keelhaul/keelhaul/internal/chain/machine"
	"github.com/keelhaul/keelhaul/internal/chain/machinetest"
	"github.com/keelhaul/keelhaul/internal/core/page"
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
	disk      *Store         // nil while the chain is stopped
	restored  *machine.State // what the disk held at the start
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
			diskRig:  &diskRig{Rig: machinetest.NewReadyRig(t), dir: t.TempDir(), segmentBytes: 1 << 20, tuning: config.DefaultTuning()},
			copyDirs: map[string]string{}, stops: map[string]func(){}, reports: map[string]protocol.Copied{},
			offers: map[string]map[string]func([]byte, io.Writer) error{}, served: map[string]int{},
		}
		r.tuning.RetainMiB = 1
		defer func() {
			r.stopChain()
			r.stopKeepers(Members...)
		}()
		r.startChain()
		for _, name := range Members {
			r.copyDirs[name] = t.TempDir()
		}
		r.startKeepers(Members...)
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
			Genesis: r.Genesis, Tuning: &r.tuning, Chain: r.State.Rules().Name, Dir: r.copyDirs[name],
			Fetch: r.fetch, Net: reporter{r, name}, Logger: slog.New(slog.DiscardHandler),
			Final: func() (blockstore.ID, bool) { return blockstore.ID{}, false },
			Name:  name, Peers: func() []string {
				return slices.DeleteFunc(slices.Clone(Members), func(m string) bool { return m == name })
			},
		})
		ctx, cancel := context.WithCancel(context.Background())
		ended := make(chan error)
		go func() { ended <- k.Run(ctx) }()
		r.stops[name] = func() {
			cancel()
			Want(r.T, "error of "+name, <-ended, nil)
		}
		r.offer(name, map[string]func([]byte, io.Writer) error{
			protocol.OldBlocks: k.ServeOldBlocks, protocol.BlockRemains: k.ServeRemains, protocol.ChainCheckpoint: k.ServeCheckpoint,
			protocol.PrunedBefore: k.ServeFloor, protocol.PrunedTables: k.ServeIndex, protocol.CopiedBefore: k.ServeLastBefore,
		})
	}
	time.Sleep(Slot)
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
	r.copyDirs[name] = r.T.TempDir()
}

func (r *copiesRig) startChain() {
	var err error
	r.disk, r.restored, err = r.open(0)
	Want(r.T, "error", err, nil)
	r.disk.fetch = r.fetch
	r.repairer = copies.NewRepairer(r.disk.Blocks, r.State.Rules(), r.fetch, Members)
	ctx, cancel := context.WithCancel(context.Background())
	r.stopFeeds = cancel
	r.offer(r.State.Rules().Name, r.disk.transfers(ctx))
}

func (r *copiesRig) stopChain() {
	if r.disk != nil {
		r.offer(r.State.Rules().Name, nil)
		r.stopFeeds()
		synctest.Wait()
		Want(r.T, "error", r.disk.Close(), nil)
		r.disk = nil
	}
}

// Append writes the chain's log records to the real disk.
func (r *copiesRig) Append(record []byte) uint64 { return r.disk.Append(record) }

// paymentOf returns the one transaction of a block. About 60 of them fill the rig's retention.
func paymentOf(number promise.BlockNumber) []byte {
	return Alice.Pay(uint64(number-1), func(tx *types.DynamicFeeTx) { tx.Gas, tx.Data = 1e6, make([]byte, 16<<10) })
}

// publish tells the keepers of the chain's progress, and gives them time to act on it.
func (r *copiesRig) publish() {
	r.disk.Publish(r.ProgressForKeepers())
	time.Sleep(Slot)
}

// sealCopied seals the next block, and checks that every running keeper reports it.
func (r *copiesRig) sealCopied(tx []byte) {
	r.T.Helper()
	r.Rig.Store = r
	r.Legs(r.Sealed()+1, 0, tx)
	b := r.Seal()
	Want(r.T, "error", r.disk.log.Sync(), nil)
	WantHashes(r.T, b.Hashes, tx)
	r.publish()
	r.mu.Lock()
	defer r.mu.Unlock()
	for name := range r.stops {
		Want(r.T, "the last block that "+name+" reports", r.reports[name].Hash, b.Hash)
	}
}

// grow makes that many more blocks final.
func (r *copiesRig) grow(blocks int) {
	r.T.Helper()
	for range blocks {
		r.sealCopied(paymentOf(r.Sealed() + 1))
		r.SettlementStatus(r.Sealed(), r.Sealed())
		r.disk.noteFinal(uint64(r.Sealed()), r.State.FinalID())
	}
	r.publish()
}

// checkpoint writes a checkpoint, and prunes.
func (r *copiesRig) checkpoint() {
	err := r.disk.writeCheckpoint(context.Background(), r.State.Checkpoint(r.disk.log.Next()), math.Inf(1))
	Want(r.T, "error", errors.Join(err, r.disk.indexAndPrune()), nil)
	r.publish()
}

// tryRebuild lets the chain, which has just started, try one rebuild. If that succeeds, the rig goes on from its state.
func (r *copiesRig) tryRebuild() error {
	r.noteFinal(page.ID{})
	return r.tryRebuildAsBooked()
}

// noteFinal gives the disk a status in which the state's final block is final, and the cashbook ends with that page.
func (r *copiesRig) noteFinal(last page.ID) {
	r.disk.noteStatus("", &protocol.SettlementStatus{Page: last, Chains: []protocol.ChainFinality{{Final: r.State.LastFinal()}}})
}

// tryRebuildAsBooked is tryRebuild without a new status.
func (r *copiesRig) tryRebuildAsBooked() error {
	own := r.restored
	target := machine.RebuildTarget{ID: r.State.FinalID(), Known: own.FinalID(), Keepers: Members}
	target.Basis, target.Sequence = own.Promises()
	state, err := r.disk.rebuild(context.Background(), target)
	if err == nil {
		Want(r.T, "the accounts", state.Digest(), r.State.Head().Header.StateDigest)
		_, got := state.Promises()
		_, wanted := r.State.Promises()
		Want(r.T, "the highest sequence number", got, wanted)
		r.disk.resume(state)
		r.Resume(state)
		r.Counts.Rebuilds++
	}
	return err
}

// loseChain restarts the chain on an empty disk, and rebuilds that.
func (r *copiesRig) loseChain() {
	r.T.Helper()
	r.stopChain()
	r.dir = r.T.TempDir()
	r.startChain()
	Want(r.T, "error of the rebuild", r.tryRebuild(), nil)
}

// readPayment looks up a block's transaction by its hash, and reads it.
func (r *copiesRig) readPayment(number promise.BlockNumber) error {
	h, raw := r.disk.History, paymentOf(number)
	at, found, err := h.Find(HashOf(raw))
	if !found || at.Block != number {
		return cmp.Or(err, errors.New("not found"))
	}
	b, err := h.Block(number)
	if err != nil {
		return err
	}
	run, err := h.ReadRun(b, b.Parts[0])
	if err == nil && (!bytes.Equal(run.Legs[0].Raw, raw) || run.Legs[0].From != Alice.Address) {
		return errors.New("another transaction")
	}
	return err
}

// wantPayments lets the chain repair its history. It checks that the disk has every block from first on, also after a
// restart without the keepers' help.
func (r *copiesRig) wantPayments(first promise.BlockNumber) {
	r.T.Helper()
	Want(r.T, "error", r.disk.repairHistory(context.Background(), r.repairer), nil)
	for range 2 {
		for number := first; number <= r.State.LastFinal(); number++ {
			Want(r.T, fmt.Sprint("error for block ", number), r.readPayment(number), nil)
		}
		r.stopChain()
		r.startChain()
		Want(r.T, "restored", !r.restored.IsLost() && r.restored.Head().Hash == r.State.Head().Hash, true)
	}
}

// copyOf returns a copy of a directory.
func copyOf(t *testing.T, dir string) string {
	copied := t.TempDir()
	Want(t, "error", os.CopyFS(copied, os.DirFS(dir)), nil)
	return copied
}

// eachFile calls visit with the path and the content of each file under dir.
func eachFile(t *testing.T, dir string, visit func(path string, content []byte)) {
	Want(t, "error", filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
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
	hash, wiped := HashOf(paymentOf(number)), false
	eachFile(t, dir, func(path string, content []byte) {
		if at := bytes.Index(content, hash[:]); at >= 0 {
			clear(content[max(0, at-25):][:512])
			Want(t, "error", os.WriteFile(path, content, 0o644), nil)
			wiped = true
		}
	})
	Want(t, "wiped", wiped, true)
}
