package moving

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/ethereum/go-ethereum/accounts/keystore"
	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/chain/geth"
	"github.com/keelhaul/keelhaul/internal/core/evm/engineapi"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
	"github.com/keelhaul/keelhaul/internal/rollup/blockstore"
	"github.com/keelhaul/keelhaul/internal/rollup/copies"
	"github.com/keelhaul/keelhaul/promise"
)

// A Departure makes a directory for stock geth from one disk of an EVM chain. It needs no running node, and changes no disk.
type Departure struct {
	Genesis *genesis.Genesis
	Chain   int
	// From is the data directory of a stopped node, or a member's or a backup's copy. ImportDir is as in config.Network.
	From, ImportDir string
	// Final is the chain's last final block, or nil if that is unknown. From must have it, unless MayLoseBlocks.
	Final         *blockstore.ID
	MayLoseBlocks bool
	// Confirm, unless it is nil, is called before the long part of the work, and again before Out appears. An error stops both.
	Confirm func(context.Context) error
	// Program is the engine's.
	Program string
	// Out must not exist. It appears at once, when it is whole.
	Out string
	// Progress is called now and then with the last block that has been executed, and the last of all.
	Progress func(reached, last promise.BlockNumber)
}

// A Result describes the new directory.
type Result struct {
	// FeeRecipient is the account to which geth --dev pays fees. Its key is in the directory.
	FeeRecipient common.Address
	// First is its first block with receipts and logs, and Last the chain's last block in the network. Some more lead to Head.
	First, Last promise.BlockNumber
	Head        geth.BlockID
	// Doubts describes the ether that its blocks move to or from the ledger, if those may not be final.
	Doubts []string
}

// Run makes the new directory.
func (d *Departure) Run(ctx context.Context) (result Result, err error) {
	if _, err := os.Lstat(d.Out); !errors.Is(err, os.ErrNotExist) {
		return result, fmt.Errorf("%s exists, and may have later blocks; name a new directory", d.Out)
	}
	draft := d.Out + ".draft"
	if err := errors.Join(os.RemoveAll(draft), os.MkdirAll(draft, 0o700)); err != nil {
		return result, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(draft)) }()
	copied, engineDir := filepath.Join(draft, "blocks"), filepath.Join(draft, "engine")
	h, err := d.copyBlocks(copied)
	if err == nil && d.Confirm != nil {
		err = d.Confirm(ctx)
	}
	if err == nil {
		result, err = d.execute(ctx, copied, engineDir, h)
	}
	for _, own := range []string{engineapi.LegsSocket, engineapi.StateSocket, engineapi.JWTFile} {
		err = errors.Join(err, os.RemoveAll(filepath.Join(engineDir, own)))
	}
	if err == nil {
		result.FeeRecipient, err = drawDevKey(engineDir)
	}
	if err == nil && d.Confirm != nil {
		err = d.Confirm(ctx)
	}
	if err == nil {
		err = errors.Join(os.Chmod(engineDir, 0o700), os.Rename(engineDir, d.Out))
	}
	if err != nil {
		return result, err
	}
	return result, disk.OS.SyncDir(filepath.Dir(d.Out))
}

// drawDevKey gives geth --dev a key of its own, without a password. It would otherwise pay all fees to a key that everybody knows.
func drawDevKey(dir string) (common.Address, error) {
	keys := filepath.Join(dir, "keystore")
	if err := os.RemoveAll(keys); err != nil { // The engine has none.
		return common.Address{}, err
	}
	account, err := keystore.StoreKey(keys, "", keystore.LightScryptN, keystore.LightScryptP)
	if err != nil {
		return common.Address{}, err
	}
	file, err := os.Open(account.URL.Path)
	if err != nil {
		return common.Address{}, err
	}
	return account.Address, errors.Join(file.Sync(), file.Close(), disk.OS.SyncDir(keys), disk.OS.SyncDir(dir))
}

// execute runs an engine in a new directory, until that has all blocks and those that end the chain's time in the network.
func (d *Departure) execute(ctx context.Context, copied, dir string, h history) (result Result, err error) {
	last := h.last
	blocks, states := blockstore.New(d.Genesis, filepath.Join(copied, copies.BlocksDir), disk.Options{}), &stoppedDisk{
		state: copies.NewStateFile(disk.OS, copied), first: copies.NewStateFile(disk.OS, cmp.Or(h.importDir, d.ImportDir)),
	}
	defer blocks.Close()
	if err := errors.Join(blocks.Load(), states.state.Load()); err != nil {
		return result, err
	}
	for b := blocks.Confirm(last); b != nil; {
		b = blocks.Confirm(b.Parent())
	}
	lacksFirstState := d.Genesis.Chains[d.Chain].HasBroughtState() && h.importDir == ""
	if lacksFirstState || blocks.CompleteFrom(last.Number) > 1 {
		old, err := d.oldEngine()
		if err == nil && old != "" {
			err = d.adoptEngine(ctx, old, dir)
		}
		if err != nil {
			return result, err
		}
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	client, stop, err := d.startEngine(ctx, dir)
	if err != nil {
		return result, err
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
	result = Result{Last: last.Number, Doubts: h.doubts}
	if result.Head, err = engine.SealFarewell(ctx, last); err != nil {
		return result, err
	}
	kept, err := client.Kept(ctx)
	result.First = promise.BlockNumber(kept.Blocks)
	return result, err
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
func (*stoppedDisk) KeepAsFirstState(blockstore.ID, *bufio.Reader) error        { return nil }
func (*stoppedDisk) HasFetchedBlocks() bool                                     { return true }
func (*stoppedDisk) StateWanted() (blockstore.ID, bool)                         { return blockstore.ID{}, false }
func (*stoppedDisk) FetchState(context.Context, func(blockstore.ID) bool) error { return nil }
func (*stoppedDisk) Retention() engineapi.Retention                             { return engineapi.Retention{} }
func (*stoppedDisk) IsArchive() bool                                            { return true }

func (d *stoppedDisk) FirstStates() []*copies.StateFile {
	_ = d.first.Load() // A file that cannot be read names no block.
	return []*copies.StateFile{d.first}
}
