package recovery

import (
	"bufio"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/platform/inventory"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
	"github.com/keelhaul/keelhaul/internal/platform/manifest"
	"github.com/keelhaul/keelhaul/internal/platform/transport"
	"github.com/keelhaul/keelhaul/internal/record/verdictstore"
	"github.com/keelhaul/keelhaul/internal/rollup/blockstore"
	"github.com/keelhaul/keelhaul/internal/rollup/copies"
)

const (
	// backupRole is the role in a backup's manifest. No node has it, so none starts on a backup.
	backupRole config.Role = "backup"
	// chunkTimeout limits the wait for one block of the record.
	chunkTimeout = 10 * time.Second
	// backupAttempts allows for a link that drops, and for members that prune a block between two transfers.
	backupAttempts = 3
	// retryPause lies between two attempts.
	retryPause = time.Second
)

// A backup copies the record and the chains from the members of a running network.
type backup struct {
	network *config.Network
	dir     string
	fetch   copies.Fetch
	record  *verdictstore.Store
	// members are asked in this order. The first is the last one that was ready, and so has recent copies.
	members []string
	// passedOver is how many of the last members were not ready when the record was copied.
	passedOver int
	// reached is the last copied block that was made before beganMs. Later ones come all the time, and so show no progress.
	reached, beganMs uint64
}

// Backup writes all that is final into the empty directory dir: the record, and each chain's accounts and retained
// blocks. It needs the operator's certificate. It plans a whole recovery from the result, and returns its last block.
func Backup(ctx context.Context, network *config.Network, dir string) (head *verdictstore.Head, err error) {
	peers, err := transport.New(network, config.OperatorName, slog.New(slog.DiscardHandler))
	if err != nil {
		return nil, err
	}
	defer peers.Close()
	lock, err := claimForBackup(network, dir)
	if err != nil {
		return nil, err
	}
	defer lock.Close()
	b := &backup{network: network, dir: dir, fetch: peers.Fetch, members: network.Names(config.Settlement)}
	err = b.retry(ctx, func() (err error) {
		head, err = b.attempt(ctx)
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("the backup is incomplete; run the same command again: %w", err)
	}
	if succession := network.Genesis.Succession; succession != nil {
		if err := writeFile(disk.OS, filepath.Join(dir, config.InheritanceFile), succession.Inheritance()); err != nil {
			return nil, err
		}
	}
	// The genesis comes last, and marks the backup as complete.
	return head, writeFile(disk.OS, filepath.Join(dir, config.GenesisFile), network.GenesisText())
}

// retry repeats an attempt until it succeeds, or has failed backupAttempts times since the record last got further. A member finds
// a damaged block only as it sends it, and then repairs it. So each such block may cost an attempt.
func (b *backup) retry(ctx context.Context, attempt func() error) error {
	b.beganMs = uint64(time.Now().UnixMilli())
	for failures := 1; ; failures++ {
		before := b.reached
		err := attempt()
		if b.reached > before {
			failures = 1
		}
		if err == nil || ctx.Err() != nil || failures == backupAttempts {
			return err
		}
		rpcclient.Sleep(ctx, retryPause)
		b.beginWith(1 % len(b.members)) // The first member's copies may be stale all the same.
	}
}

// PrepareBackup fails unless Backup could begin in dir.
func PrepareBackup(network *config.Network, dir string) error {
	lock, err := claimForBackup(network, dir)
	if err != nil {
		return err
	}
	return lock.Close()
}

// claimForBackup locks a directory that is empty, or holds an incomplete backup of this network.
func claimForBackup(network *config.Network, dir string) (io.Closer, error) {
	if err := disk.MakeDir(disk.OS, dir); err != nil {
		return nil, err
	}
	lock, err := disk.TryLockDir(dir)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", dir, err)
	}
	owner := manifest.Of(network, config.Node{Role: backupRole})
	entries, err := disk.OS.ReadDir(dir)
	state, foreign := owner.Check(disk.OS, dir)
	entries = slices.DeleteFunc(entries, func(e fs.DirEntry) bool { return e.Name() == manifest.StagedFile })
	if err == nil && len(entries) > 0 && (foreign != nil || state == manifest.Unclaimed || !lacksGenesis(network, dir)) {
		err = fmt.Errorf("%s is not empty; give each backup a directory of its own", dir)
	}
	if err == nil {
		err = owner.Write(disk.OS, dir)
	}
	if err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return lock, nil
}

// lacksGenesis reports whether the last file of a backup is missing, or was written only in part.
func lacksGenesis(network *config.Network, dir string) bool {
	found, err := readFile(disk.OS, filepath.Join(dir, config.GenesisFile))
	return errors.Is(err, fs.ErrNotExist) || err == nil && !json.Valid(found) && disk.IsRemnant(found, network.GenesisText())
}

// attempt adds what the directory lacks, and checks the result.
func (b *backup) attempt(ctx context.Context) (head *verdictstore.Head, err error) {
	if b.record, err = verdictstore.Open(ctx, b.network, "", b.dir, slog.New(slog.DiscardHandler)); err != nil {
		return nil, err
	}
	err = b.run(ctx)
	head = b.record.Head()
	if err = errors.Join(err, b.record.Close()); err != nil {
		return nil, err
	}
	return head, checkRestores(ctx, disk.OS, b.network, b.dir, head.Height)
}

// run copies the accounts first, so that none are of a later block than the record has.
func (b *backup) run(ctx context.Context) error {
	forEachChain := func(do func(ctx context.Context, chain int) error) error {
		var chains errgroup.Group
		for i, c := range b.record.Head().Rules.Running {
			chains.Go(func() error {
				if err := do(ctx, i); err != nil {
					return fmt.Errorf("%s: %w", c.Name, err)
				}
				return nil
			})
		}
		return chains.Wait()
	}
	// The record takes long the first time, and the blocks after a checkpoint must not be pruned meanwhile.
	err := b.copyRecord(ctx)
	if err == nil {
		err = forEachChain(b.copyAccounts)
	}
	if err == nil {
		err = b.copyRecord(ctx)
	}
	if err == nil {
		err = forEachChain(func(ctx context.Context, chain int) error { return b.copyBlocks(ctx, chain, b.finalOf(chain)) })
	}
	if err == nil {
		err = errors.Join(b.copyImports(), b.record.FetchRoots(ctx, b.network))
	}
	return err
}

func (b *backup) beginWith(member int) {
	b.members = slices.Concat(b.members[member:], b.members[:member])
}

// fromAnyMember tries the members in turn.
func fromAnyMember(members []string, try func(member string) error) error {
	var failures []error
	for _, member := range members {
		err := try(member)
		if err == nil {
			return nil
		}
		failures = append(failures, fmt.Errorf("%s: %w", member, err))
	}
	return errors.Join(failures...)
}

func (b *backup) copyRecord(ctx context.Context) error {
	return fromAnyMember(b.members, func(member string) error {
		header, err := b.record.Pull(ctx, verdictstore.HTTPSource(b.network, member), chunkTimeout)
		_, last := b.record.Blocks().Range()
		if timeMs, err := b.record.Blocks().TimeOf(last); err == nil && timeMs < b.beganMs {
			b.reached = max(b.reached, last)
		}
		if err == nil && !header.Ready {
			return errors.New("it is not ready")
		} else if err == nil {
			b.passedOver = slices.Index(b.members, member)
			b.beginWith(b.passedOver)
		}
		return err
	})
}

// copyAccounts copies a chain's checkpoint. A young chain has none, and its blocks go back to the genesis.
func (b *backup) copyAccounts(ctx context.Context, chain int) error {
	name := b.network.Current().Chains[chain].Name
	dir := copies.Dir(b.dir, name)
	if err := disk.MakeDir(disk.OS, dir); err != nil {
		return err
	}
	if b.network.Current().Chains[chain].IsEVM() {
		if err := b.copyEngineState(ctx, name, dir); err != nil {
			return err
		}
	}
	save := func(in *bufio.Reader) error {
		if _, err := in.Peek(1); err != nil {
			return err
		}
		return disk.WriteFile(filepath.Join(dir, copies.CheckpointFile), func(w io.Writer) error {
			_, err := io.Copy(w, in)
			return err
		})
	}
	// The newer the checkpoint, the fewer blocks must be copied before the members prune them.
	fetch, mayBeReady := copies.AsChain(b.fetch, name), len(b.members)-b.passedOver
	members := append(copies.NewestFirst(ctx, fetch, b.members[:mayBeReady]), b.members[mayBeReady:]...)
	err := fromAnyMember(members, func(member string) error {
		return fetch(ctx, member, protocol.ChainCheckpoint, nil, save)
	})
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

// copyEngineState takes the latest copy of an EVM chain's state that a member gives. A young chain has none, and checkRestores
// tells whether one is missing.
func (b *backup) copyEngineState(ctx context.Context, chain, dir string) error {
	file := copies.NewStateFile(disk.OS, dir)
	if err := file.Load(); err != nil {
		return err
	}
	for _, member := range b.network.Names(config.Settlement) {
		if err := file.Fetch(ctx, copies.AsChain(b.fetch, chain), member, file.IsOlderThan); copies.IsDiskError(err) {
			return err
		}
	}
	return nil
}

func (b *backup) finalOf(chain int) blockstore.ID {
	c := b.record.Head().Chains[chain]
	return blockstore.ID{Number: c.Final, Hash: c.FinalHash}
}

// copyBlocks copies a chain's blocks from final back. It leaves one out only if most members say that they lack it.
func (b *backup) copyBlocks(ctx context.Context, chain int, final blockstore.ID) error {
	g, members := b.network.Current(), b.network.Names(config.Settlement)
	name := g.Chains[chain].Name
	options := blockstore.LogOptions(b.network.Tuning.RetainMiB << 20)
	blocks := blockstore.New(g, filepath.Join(copies.Dir(b.dir, name), copies.BlocksDir), options)
	repairer := copies.NewRepairer(blocks, &g.Chains[chain], copies.AsChain(b.fetch, name), members)
	err := blocks.Load()
	if err == nil {
		err = repairer.Repair(ctx, 1, final)
	}
	if first := blocks.CompleteFrom(final.Number); err == nil && first > 1 {
		err = repairer.CopyIndex(ctx, copies.Dir(b.dir, name), first)
	}
	return errors.Join(err, blocks.Close())
}

// copyImports copies the states that chains have brought, as far as the configuration has them.
func (b *backup) copyImports() error {
	for _, c := range b.record.Head().Rules.Running {
		from, to := b.network.ImportDir(c.Name), (&config.Network{Dir: b.dir}).ImportDir(c.Name)
		if _, err := disk.OS.ReadDir(from); !c.HasBroughtState() || errors.Is(err, fs.ErrNotExist) {
			continue
		}
		if err := inventory.CopyTree(disk.OS, from, to); err != nil {
			return err
		}
	}
	return nil
}

// checkRestores fails unless a backup alone has the record up to a height and all its chains, and gives a successor. Only the
// certificates for new nodes are not tried, which need the operator's whole configuration.
func checkRestores(ctx context.Context, fsys disk.FS, network *config.Network, dir string, height uint64) error {
	alone := &config.Network{Dir: dir, Genesis: network.Genesis, Topology: network.Topology}
	s, err := Inspect(Sources{FS: fsys, Network: alone, Dirs: []string{dir}})
	if err != nil {
		return err
	}
	defer s.Close()
	s.published = height
	p, err := s.gather(ctx, Choices{Successor: true, Now: time.Now(), Random: rand.Reader})
	if err == nil && p.chains == nil { // The record has a gap, and the chains may have some too.
		err = p.salvageChains(ctx, true)
	}
	if err != nil {
		return err
	}
	if len(p.Obstacles) > 0 {
		return errors.New(strings.Join(p.Obstacles, "; "))
	}
	if names := p.stateless(); len(names) > 0 {
		return fmt.Errorf("no member has the state of %s yet, and %s is missing or damaged; use the configuration with which the chain "+
			"was added", names[0], network.ImportDir(names[0]))
	}
	return p.planSuccessor(ctx)
}
