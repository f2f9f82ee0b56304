package copies

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/rlp"
	"golang.org/x/sync/errgroup"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/wire"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/rollup/blockstore"
	"github.com/keelhaul/keelhaul/internal/rollup/pagestore"
	"github.com/keelhaul/keelhaul/internal/rollup/prunedindex"
	"github.com/keelhaul/keelhaul/promise"
)

const (
	// redialDelay is the pause before a keeper asks for the feed again.
	redialDelay = 50 * time.Millisecond
	// maxRedialDelay is what that pause grows to, while feeds bring nothing and no node of the chain is heard.
	maxRedialDelay = time.Second
	// upkeepInterval is how often a keeper looks for what it may prune.
	upkeepInterval = 500 * time.Millisecond
	// maxSyncDelay is how long a keeper yields to a slow disk. Finality waits for its fsync.
	maxSyncDelay = 500 * time.Millisecond
	// checkpointRate is the speed at which a checkpoint replaces an older one, in bytes a second.
	checkpointRate = 20 << 20

	// unprunableBytes is more than a chain can have beyond RetainMiB, in blocks that are not final or that follow its
	// checkpoint: nearly a minute of the most that the sequencers deliver by default.
	unprunableBytes = 2 << 30
	// accountBytes is more than an account takes in a checkpoint.
	accountBytes = 96
)

// Config says which chain a Keeper copies, and how.
type Config struct {
	Genesis *genesis.Genesis
	Tuning  *config.Tuning
	Chain   string // the name of the chain
	Dir     string
	Fetch   Fetch
	Net     protocol.Sender
	Logger  *slog.Logger
	// Final returns the chain's last final block by the record. That is not known while this node catches up.
	Final func() (final blockstore.ID, isKnown bool)
	// Pages is this node's cashbook. Without it, the copy takes everything.
	Pages *pagestore.Store
	// Name is this keeper's, and Peers returns the other keepers.
	Name  string
	Peers func() []string
	// LoadTurn, if set, passes one token among a node's keepers. Only its holder reads what its copy held before the
	// start, because all of them at once would hold up the disk's fsyncs for a second.
	LoadTurn chan struct{}
}

// A Keeper keeps the copy of one chain.
type Keeper struct {
	Config
	store      *blockstore.Store
	index      *prunedindex.Index // nil until isLoaded
	kept       blockstore.FirstKept
	state      *StateFile
	feeders    *feeders
	outages    outageWatch
	slackBytes int64 // unprunableBytes, except in tests

	manifest   atomic.Pointer[Manifest]      // the last that the chain has sent
	checkpoint atomic.Uint64                 // the block of the copy's checkpoint, or 0 if it has none
	repaired   atomic.Pointer[blockstore.ID] // the final block of the last repair that has succeeded, or nil
	isLoaded   atomic.Bool                   // whether the blocks from before the start are indexed
	isFull     atomic.Bool                   // whether the copy has reached its bound, and takes no more
	isFed      atomic.Bool                   // whether a feed is open, from a node that has been checked against settlement
	isHeard    atomic.Bool                   // whether a node of the chain has sent a message since the last dial for a feed
	holding    holding
	unbroken   unbrokenBlocks                      // what canRebuild need not look at again; for the goroutine that completes the copy
	rechecks   struct{ checkpoint, state recheck } // for the same goroutine
	// hasAskedInVain is set while the chain is away, and no other keeper has what the copy lacks.
	hasAskedInVain atomic.Bool
}

// NewKeeper returns a Keeper that does nothing before Run.
func NewKeeper(c Config) *Keeper {
	options := blockstore.LogOptions(c.Tuning.RetainMiB << 20)
	options.CachedSegments = 2 // A copy is read only to rebuild its chain.
	options.MaxSyncDelay = maxSyncDelay
	k := &Keeper{Config: c, store: blockstore.New(c.Genesis, filepath.Join(c.Dir, BlocksDir), options)}
	k.slackBytes, k.feeders = unprunableBytes, newFeeders(c.Chain)
	k.state = NewStateFile(disk.OS, c.Dir)
	k.manifest.Store(new(Manifest))
	return k
}

// Run keeps the copy up to date until ctx ends or the disk fails. It takes new blocks at once, while it still reads the
// old ones, so a large copy does not hold up finality after a restart.
func (k *Keeper) Run(ctx context.Context) error {
	log, err := k.store.FollowNew()
	if err != nil {
		return err
	}
	rules := &k.Genesis.Chains[k.Genesis.ChainByName(k.Chain)]
	repairer := NewRepairer(k.store, rules, k.fetchFromFeeder, []string{k.Chain})
	repairer.Check = k.checkBlock
	workers, ctx := errgroup.WithContext(ctx)
	workers.Go(func() error { return Repeat(ctx, redialDelay, (&follower{Keeper: k, log: log}).followIfDue) })
	workers.Go(func() error {
		return Repeat(ctx, upkeepInterval, func(ctx context.Context) error {
			k.Describe() // Blocks fall due even if nobody asks.
			return k.prune(ctx)
		})
	})
	workers.Go(func() error {
		if err := k.loadInTurn(ctx); err != nil || ctx.Err() != nil {
			return err
		}
		fetch := AsChain(k.Fetch, k.Chain)
		peers := &peerCopier{Keeper: k, fetch: fetch, repairer: NewRepairer(k.store, rules, fetch, nil), log: log}
		peers.repairer.Check = k.checkBlock
		peers.postpone()
		return Repeat(ctx, feedInterval, func(ctx context.Context) error {
			if err := k.recheckFiles(time.Now()); err != nil {
				return err
			}
			if !k.isFed.Load() {
				return onlyDiskError(peers.completeIfDue(ctx))
			}
			defer peers.postpone()
			k.hasAskedInVain.Store(false)
			return onlyDiskError(k.complete(ctx, repairer, log))
		})
	})
	if err := errors.Join(workers.Wait(), k.store.Close(), k.closeIndex()); err != nil {
		return fmt.Errorf("keep the copy of %s: %w", k.Chain, err)
	}
	return nil
}

// checkBlock returns an error if the copy must do without a block, until this node's cashbook has its payouts.
func (k *Keeper) checkBlock(h *protocol.Header) error {
	if k.Pages == nil {
		return nil
	}
	return k.Pages.CheckBlock(k.Genesis.ChainByName(k.Chain), h)
}

// checkCheckpoint returns an error unless this node's cashbook has reached a checkpoint's block.
func (k *Keeper) checkCheckpoint(block promise.BlockNumber) error {
	if k.Pages != nil && block > k.Pages.Booked(k.Genesis.ChainByName(k.Chain)).Final {
		return fmt.Errorf("this disk's cashbook has yet to reach block %d", block)
	}
	return nil
}

func (k *Keeper) checkpointPath() string { return filepath.Join(k.Dir, CheckpointFile) }

// A checkpointHead is the first item of a checkpoint, as far as a keeper understands it.
type checkpointHead struct {
	Final protocol.Header
	Rest  []rlp.RawValue `rlp:"tail"`
}

// IsLost reports whether an error of disk.ReadFile means that the file is missing or damaged.
func IsLost(err error) bool { return errors.Is(err, fs.ErrNotExist) || disk.IsDamage(err) }

func (k *Keeper) loadInTurn(ctx context.Context) error {
	if k.LoadTurn == nil {
		return k.load()
	}
	select {
	case token := <-k.LoadTurn:
		defer func() { k.LoadTurn <- token }()
		return k.load()
	case <-ctx.Done():
		return nil
	}
}

// load reads what the copy held before the start.
func (k *Keeper) load() error {
	var head checkpointHead
	err := disk.ReadFile(k.checkpointPath(), func(in *bufio.Reader) error { return wire.ReadRLP(in, &head) })
	if err != nil && !IsLost(err) {
		return err
	}
	k.checkpoint.Store(uint64(head.Final.Number))
	k.kept.Load(k.Dir)
	if err = errors.Join(k.store.Load(), k.state.Load()); err == nil {
		k.index, err = prunedindex.Open(disk.OS, k.Dir, k.Tuning.IndexBytes())
	}
	k.isLoaded.Store(err == nil)
	return err
}

// complete fetches the checkpoint and the final blocks that the chain has and the copy lacks.
func (k *Keeper) complete(ctx context.Context, repairer *Repairer, log *disk.Log) error {
	m := k.manifest.Load()
	if *m == (Manifest{}) {
		return nil
	}
	k.holding.noteOffer(m.Oldest)
	var err error
	if k.wantsCheckpoint(m) {
		read := func(in *bufio.Reader) error { return k.saveCheckpoint(ctx, in, log) }
		if err = k.checkCheckpoint(m.Checkpoint); err == nil {
			err = k.fetchFromFeeder(ctx, k.Chain, protocol.ChainCheckpoint, nil, read)
		}
	}
	if m.State > k.state.Block().Number {
		err = errors.Join(err, k.fetchState(ctx, k.fetchFromFeeder, k.Chain))
	}
	if k.isFull.Load() {
		return err
	}
	err = errors.Join(err, repairer.Repair(ctx, m.Oldest, m.Final))
	if err == nil {
		err = k.completeIndex(ctx, k.fetchFromFeeder, []string{k.Chain}, m.Oldest, m.Final)
	}
	if err == nil {
		k.proveWhole(m.Final.Number)
	}
	return err
}

// canRebuild reports whether the copy has every block from its checkpoint, or else from the genesis, up to a final one.
func (k *Keeper) canRebuild(final promise.BlockNumber) bool {
	checkpoint, losses := k.firstNeeded(), k.store.Losses()
	u := &k.unbroken
	if u.after != checkpoint || u.losses != losses {
		*u = unbrokenBlocks{after: checkpoint, last: checkpoint, losses: losses}
	}
	for u.last < final && k.store.Current(u.last+1) != nil {
		u.last++
	}
	return u.last >= final && (checkpoint > 0 || !k.rules().HasBroughtState())
}

// unbrokenBlocks are consecutive blocks that a Store had when it had that many losses.
type unbrokenBlocks struct {
	after, last promise.BlockNumber
	losses      uint64
}

// proveWhole follows a repair that has succeeded. It reports whether the copy is whole.
func (k *Keeper) proveWhole(final promise.BlockNumber) bool {
	if !k.canRebuild(final) {
		return false
	}
	if k.holding.prove(final) {
		k.Logger.Info("a chain's copy is whole", "chain", k.Chain, "block", final)
	}
	return true
}

// saveCheckpoint replaces the copy's checkpoint, once the whole of a later one has arrived.
func (k *Keeper) saveCheckpoint(ctx context.Context, in *bufio.Reader, log *disk.Log) error {
	var head checkpointHead
	if err := wire.ReadRLP(in, &head); err != nil || uint64(head.Final.Number) <= k.checkpoint.Load() {
		return err
	}
	if err := k.checkCheckpoint(head.Final.Number); err != nil {
		return err
	}
	// A limit on accounts that has been lowered removes none.
	maxBytes := accountBytes * min(max(k.Tuning.MaxAccounts, config.DefaultTuning().MaxAccounts), 1<<32)
	source := &peerReader{in: in, left: maxBytes}
	err := disk.WriteFile(k.checkpointPath(), func(w io.Writer) error {
		if k.checkpoint.Load() > 0 {
			w = log.RateLimitedWriter(ctx, w, checkpointRate)
		}
		if err := rlp.Encode(w, &head); err != nil {
			return err
		}
		_, err := io.Copy(w, source)
		return err
	})
	if source.failed != nil {
		return source.failed
	}
	if err == nil {
		k.checkpoint.Store(uint64(head.Final.Number))
	}
	return OwnDisk(err)
}

// A peerReader bounds a transfer, and keeps its error apart from those of the disk.
type peerReader struct {
	in     io.Reader
	left   int64
	failed error
}

func (r *peerReader) Read(p []byte) (int, error) {
	n, err := r.in.Read(p)
	if r.left -= int64(n); r.left < 0 {
		err = errors.New("it is too large; for a checkpoint, raise tuning.max_accounts")
	}
	if !errors.Is(err, io.EOF) {
		r.failed = err
	}
	return n, err
}

// prune frees what the chain has pruned, and more if the chain retains far more than this node's RetainMiB. It never
// frees what a rebuild needs. If the copy exceeds its bound all the same, it refuses the feed.
func (k *Keeper) prune(context.Context) error {
	maxBytes := k.Tuning.RetainMiB<<20 + k.slackBytes
	err := k.indexAndPrune(min(max(k.manifest.Load().Floor, k.store.FirstWithin(maxBytes)), k.firstNeeded()))
	if k.rules().IsEVM() {
		maxBytes = max(maxBytes, k.Tuning.EVMHistoryMiB<<20+k.slackBytes)
	}
	isFull := k.store.Size() > maxBytes+k.slackBytes
	if wasFull := k.isFull.Swap(isFull); isFull && !wasFull {
		k.Logger.Error("a chain's copy is full, and takes no blocks; give all nodes the same tuning.retain_mib",
			"chain", k.Chain)
	}
	return err
}

var errLoading = errors.New("this node is still reading its copy")

// ServeOldBlocks serves the transfer protocol.OldBlocks.
func (k *Keeper) ServeOldBlocks(argument []byte, w io.Writer) error {
	if !k.isLoaded.Load() {
		return errLoading
	}
	return ServeOldBlocks(k.store, argument, w)
}

// ServeCheckpoint serves the transfer protocol.ChainCheckpoint.
func (k *Keeper) ServeCheckpoint(argument []byte, w io.Writer) error {
	if string(argument) == headOnly {
		return rlp.Encode(w, &checkpointHead{Final: protocol.Header{Number: promise.BlockNumber(k.checkpoint.Load())}})
	}
	err := ServeCheckpoint(k.checkpointPath(), w)
	if IsLost(err) {
		k.checkpoint.Store(0)
		return nil
	}
	return err
}
