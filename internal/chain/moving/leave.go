package moving

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/chain/geth"
	"github.com/keelhaul/keelhaul/internal/chain/salvage"
	"github.com/keelhaul/keelhaul/internal/core/evm/engineapi"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
	"github.com/keelhaul/keelhaul/internal/rollup/blockstore"
	"github.com/keelhaul/keelhaul/internal/rollup/copies"
	"github.com/keelhaul/keelhaul/promise"
)

// ErrBehind is wrapped by the error for a disk that lacks final blocks.
var ErrBehind = errors.New("final transactions would be undone, and withdrawn ether would be back on the chain")

// A Departure makes a directory for stock geth from one disk of an EVM chain. It needs no running node, and changes no disk.
type Departure struct {
	Genesis *genesis.Genesis
	Chain   int
	// From is the data directory of a stopped node, or a member's or a backup's copy. ImportDir is as in config.Network.
	From, ImportDir string
	// Final is the chain's last final block, which From must have, or nil.
	Final *blockstore.ID
	// Program is the engine's.
	Program string
	// Out must not exist. It appears at once, when it is whole.
	Out string
	// Progress is called now and then with the last block that has been executed, and the last of all.
	Progress func(reached, last promise.BlockNumber)
}

// Run returns the head of the new directory, which is the block after the chain's last.
func (d *Departure) Run(ctx context.Context) (head geth.BlockID, err error) {
	if _, err := os.Lstat(d.Out); !errors.Is(err, os.ErrNotExist) {
		return head, fmt.Errorf("%s exists, and may have later blocks; name a new directory", d.Out)
	}
	draft := d.Out + ".draft"
	if err := errors.Join(os.RemoveAll(draft), os.MkdirAll(draft, 0o700)); err != nil {
		return head, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(draft)) }()
	copied, engineDir := filepath.Join(draft, "blocks"), filepath.Join(draft, "engine")
	last, err := d.copyBlocks(copied)
	if err == nil {
		head, err = d.execute(ctx, copied, engineDir, last)
	}
	for _, own := range []string{engineapi.LegsSocket, engineapi.StateSocket, engineapi.JWTFile} {
		err = errors.Join(err, os.RemoveAll(filepath.Join(engineDir, own)))
	}
	if err == nil {
		err = os.Rename(engineDir, d.Out)
	}
	if err != nil {
		return head, err
	}
	return head, disk.OS.SyncDir(filepath.Dir(d.Out))
}

// copyBlocks checks the sealed blocks, and writes them to a directory with the copy of the state that they need.
func (d *Departure) copyBlocks(dir string) (last blockstore.ID, err error) {
	lock, err := disk.TryLockDir(d.From)
	if err != nil {
		return last, fmt.Errorf("%s: %w; stop its node first", d.From, err)
	}
	defer lock.Close()
	stopped, err := salvage.OpenStopped(disk.OS, d.Genesis, d.Chain, d.From)
	if err != nil {
		return last, err
	}
	defer stopped.Close()
	rules := &d.Genesis.Chains[d.Chain]
	if stopped.Saved.Final.ChainID != rules.ChainID || stopped.Last() == 0 {
		return last, fmt.Errorf("%s has no blocks of %s", d.From, rules.Name)
	}
	history := salvage.Salvage{Genesis: d.Genesis, Chain: d.Chain, Disks: []*salvage.StoppedDisk{stopped}}
	if d.Final != nil {
		if stopped.Last() < d.Final.Number {
			return last, fmt.Errorf("%s ends with block %d, and block %d is final: %w", d.From, stopped.Last(), d.Final.Number, ErrBehind)
		}
		history.Final = map[promise.BlockNumber]common.Hash{d.Final.Number: d.Final.Hash}
	}
	remains, err := history.Run()
	if err != nil {
		return last, err
	}
	if d.Final != nil && remains.LastProven() != d.Final.Number { // A disk that proves a later block is from before a recovery.
		return last, fmt.Errorf("%s is damaged or has another history than the final block %d: %w", d.From, d.Final.Number, ErrBehind)
	}
	header := remains.Head()
	if header.Number < stopped.Last() {
		return last, fmt.Errorf("%s is damaged: its blocks lead only to %d of %d; take another node's directory, or a member's copy",
			d.From, header.Number, stopped.Last())
	}
	return blockstore.ID{Number: header.Number, Hash: header.Hash(d.Genesis)}, remains.Write(disk.OS, dir, config.DefaultTuning().RetainMiB<<20)
}

// execute runs an engine in a new directory, until that has all blocks and the one that ends the chain's time in the network.
func (d *Departure) execute(ctx context.Context, copied, dir string, last blockstore.ID) (head geth.BlockID, err error) {
	blocks, states := blockstore.New(d.Genesis, filepath.Join(copied, copies.BlocksDir), disk.Options{}), &stoppedDisk{
		state: copies.NewStateFile(disk.OS, copied), first: copies.NewStateFile(disk.OS, d.ImportDir),
	}
	defer blocks.Close()
	if err := errors.Join(blocks.Load(), states.state.Load()); err != nil {
		return head, err
	}
	for b := blocks.Confirm(last); b != nil; {
		b = blocks.Confirm(b.Parent())
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	client, stop, err := d.startEngine(ctx, dir)
	if err != nil {
		return head, err
	}
	defer func() { err = errors.Join(err, stop()) }()
	go func() {
		for rpcclient.Sleep(ctx, 2*time.Second); ctx.Err() == nil; rpcclient.Sleep(ctx, 2*time.Second) {
			if reached, err := client.BlockAt(ctx, "latest"); err == nil {
				d.Progress(promise.BlockNumber(reached.Number), last.Number)
			}
		}
	}()
	engine := geth.NewEngine(client, d.Genesis, d.Chain, blocks, slog.New(slog.DiscardHandler))
	engine.Disk = states
	return engine.SealFarewell(ctx, last)
}

// startEngine returns once an engine answers in a directory.
func (d *Departure) startEngine(ctx context.Context, dir string) (client geth.Client, stop func() error, err error) {
	free, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return client, nil, err
	}
	listen := free.Addr().(*net.TCPAddr).AddrPort()
	command, err := geth.Command(d.Program, dir, listen, d.Genesis, d.Chain)
	if err = errors.Join(err, free.Close()); err != nil {
		return client, nil, err
	}
	var log bytes.Buffer
	command.Stderr = &log
	if err := command.Start(); err != nil {
		return client, nil, err
	}
	var endErr error
	ended := make(chan struct{})
	go func() {
		if err := command.Wait(); err != nil {
			endErr = fmt.Errorf("the engine has failed: %w\n%s", err, &log)
		}
		close(ended)
	}()
	stop = func() error {
		_ = command.Process.Signal(syscall.SIGTERM) // It may have ended already.
		<-ended
		return endErr
	}
	for client = geth.ClientOf(dir, listen); ; {
		if _, err := client.BlockAt(ctx, "latest"); err == nil {
			return client, stop, nil
		}
		select {
		case <-ended:
			return client, nil, errors.Join(errors.New("the engine does not start"), endErr)
		case <-ctx.Done():
			return client, nil, errors.Join(ctx.Err(), stop())
		case <-time.After(20 * time.Millisecond):
		}
	}
}

// A stoppedDisk is a geth.Disk without keepers. Its engine gets as many blocks as it can.
type stoppedDisk struct{ state, first *copies.StateFile }

func (d *stoppedDisk) State() *copies.StateFile                                 { return d.state }
func (*stoppedDisk) KeepAsFirstState() error                                    { return nil }
func (*stoppedDisk) HasFetchedBlocks() bool                                     { return true }
func (*stoppedDisk) StateWanted() (blockstore.ID, bool)                         { return blockstore.ID{}, false }
func (*stoppedDisk) FetchState(context.Context, func(blockstore.ID) bool) error { return nil }
func (*stoppedDisk) Retention() engineapi.Retention                             { return engineapi.Retention{} }
func (*stoppedDisk) IsArchive() bool                                            { return true }

func (d *stoppedDisk) FirstStates() []*copies.StateFile {
	_ = d.first.Load() // A file that cannot be read names no block.
	return []*copies.StateFile{d.first}
}
