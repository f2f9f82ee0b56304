package main

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"net/netip"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/fdlimit"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/rawdb"
	"github.com/ethereum/go-ethereum/core/tracing"
	"github.com/ethereum/go-ethereum/eth"
	"github.com/ethereum/go-ethereum/eth/catalyst"
	"github.com/ethereum/go-ethereum/eth/ethconfig"
	"github.com/ethereum/go-ethereum/eth/tracers"
	_ "github.com/ethereum/go-ethereum/eth/tracers/native" // It registers its tracers.
	"github.com/ethereum/go-ethereum/ethdb"
	"github.com/ethereum/go-ethereum/node"
	"github.com/ethereum/go-ethereum/p2p"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/keelhaul/keelhaul/engine/damage"
	"github.com/keelhaul/keelhaul/engine/execution"
	"github.com/keelhaul/keelhaul/engine/pruning"
	"github.com/keelhaul/keelhaul/engine/statecopy"
	"github.com/keelhaul/keelhaul/internal/core/evm"
	"github.com/keelhaul/keelhaul/internal/core/evm/engineapi"
)

// A library is go-ethereum without peers. It stores the sealed blocks in geth's own format, and answers the reads of those.
type library struct {
	node *node.Node
	eth  *eth.Ethereum
	// portClosed is closed once the node has stopped to serve.
	portClosed stopSignal
}

// A stopSignal is a service of a node that does nothing but say when it is stopped.
type stopSignal chan struct{}

func (stopSignal) Start() error { return nil }

func (s stopSignal) Stop() error {
	close(s)
	return nil
}

// openLibrary opens the database in the working directory, and locks it.
func (p *process) openLibrary(genesis *statecopy.Genesis, listen netip.AddrPort) (*library, error) {
	handles, err := fdlimit.Current()
	if err != nil {
		return nil, err
	}
	settings := node.DefaultConfig
	settings.Name, settings.DataDir, settings.IPCPath = "geth", ".", "./"+engineapi.RPCSocket
	settings.P2P = p2p.Config{NoDiscovery: true, NoDial: true}
	settings.AuthAddr, settings.AuthPort, settings.JWTSecret = listen.Addr().String(), int(listen.Port()), engineapi.JWTFile
	stack, err := node.New(&settings)
	if err != nil {
		return nil, err
	}
	if err := errors.Join(removeLeftovers(), chooseDatabase(p.handover)); err != nil {
		return nil, errors.Join(err, stack.Close())
	}
	if err := damage.WatchCrashes(crashFile); err != nil {
		p.stopAt(err)
	}
	watcher := &damage.Watcher{Dir: stack.ResolvePath(filepath.Base(databaseDir)), Note: p.note, Stop: p.stopAt}
	watcher.WatchFiles()
	c := ethconfig.Defaults
	if c.Genesis, err = genesis.Prepare(databaseDir); err != nil {
		return nil, errors.Join(err, stack.Close())
	}
	c.NetworkId, c.SyncMode = genesis.Config.ChainID.Uint64(), ethconfig.FullSync
	// In any other mode, a kill loses the states of the last 128 blocks or more, and a flush makes open readers fail.
	// Package pruning deletes the old ones.
	c.StateScheme, c.NoPruning, c.TransactionHistory = rawdb.HashScheme, true, 0
	c.LogNoHistory = true // The library's index of logs cannot be pruned with the blocks, and took a ninth of the processor time.
	c.DatabaseCache, c.TrieCleanCache, c.TrieDirtyCache, c.SnapshotCache, c.DatabaseHandles = 512, 64, 0, 205, handles/2
	c.Miner.GasCeil, c.EngineMaxReorgDepth, c.RPCEVMTimeout = evm.HeaderGasLimit, 0, engineapi.ReadTimeout
	c.EthDiscoveryURLs, c.SnapDiscoveryURLs, c.TxPool.NoLocals = nil, nil, true
	backend, err := p.startWatched(stack, &c, watcher)
	if err == nil {
		err = genesis.MarkScheme(backend.ChainDb()) // Release 6 did not, and keelhaul leave may hand this database on.
	}
	if err != nil {
		return nil, errors.Join(err, stack.Close())
	}
	backend.SetSynced() // Otherwise the Engine API would not go back to an earlier block.
	l := &library{stack, backend, make(stopSignal)}
	stack.RegisterLifecycle(l.portClosed) // The last service is stopped first, right after the servers.
	return l, nil
}

// startWatched is eth.New with a database that stops the engine at a failed read. The library opens the database itself, and calls
// only one function of ours between that and its first read of a block: the constructor of a tracer.
func (p *process) startWatched(stack *node.Node, c *ethconfig.Config, watcher *damage.Watcher) (*eth.Ethereum, error) {
	var watched reflect.Value
	c.VMTrace = "watch"
	tracers.LiveDirectory.Register(c.VMTrace, func(json.RawMessage) (*tracing.Hooks, error) {
		field := reflect.ValueOf(stack).Elem().FieldByName("databases")
		watched = reflect.NewAt(field.Type(), field.Addr().UnsafePointer()).Elem().MapKeys()[0]
		db := watched.Elem().FieldByName("Database")
		db.Set(reflect.ValueOf(watcher.Database(db.Interface().(ethdb.Database))))
		return nil, nil
	})
	defer watcher.Catch()
	var backend *eth.Ethereum
	err := damage.CheckForHoles(watcher.Dir)
	if err == nil {
		backend, err = eth.New(stack, c)
	}
	if failures := p.FailedStarts; watcher.MayPass(err, &failures) {
		p.note(err)
		time.Sleep(damage.RetryPause)
		p.restart(handover{Damage: p.damage(), FailedStarts: failures})
	}
	if err != nil && !damage.IsOfHost(err) && !isForeignDatabase(err) {
		p.stopAt(err)
	}
	if err == nil && (!watched.IsValid() || watched.Interface() != backend.ChainDb()) {
		return nil, errors.New("this version of go-ethereum has no database whose reads can be watched")
	}
	return backend, err
}

// isForeignDatabase reports whether the library has refused a database that may be sound. Damage has too many errors to list.
func isForeignDatabase(err error) bool {
	_, isOfOtherChain := errors.AsType[*core.GenesisMismatchError](err)
	return isOfOtherChain || strings.HasPrefix(err.Error(), "database version is") || strings.HasPrefix(err.Error(), "incompatible state scheme")
}

// removeLeftovers removes what the library writes without an fsync, and makes anew only if it is missing: a secret that is
// not whole, and its stores of peers and of blobs, which are never used.
func removeLeftovers() error {
	const secretBytes = 32
	if text, err := os.ReadFile(engineapi.JWTFile); err == nil && len(common.FromHex(strings.TrimSpace(string(text)))) != secretBytes {
		if err := os.Remove(engineapi.JWTFile); err != nil {
			return err
		}
	}
	return errors.Join(os.RemoveAll("geth/nodes"), os.RemoveAll("geth/blobpool"))
}

// serve opens the Engine API's port, which also has the namespace "eth", and the socket that has all namespaces.
func (l *library) serve(engine *execution.Engine, condition conditionService) error {
	pending, err := execution.NewReads(engine, l.eth)
	if err != nil {
		return err
	}
	logs := execution.NewLogSearch(l.eth.APIBackend)
	l.node.RegisterAPIs(append(tracers.APIs(l.eth.APIBackend), rpc.API{Namespace: "eth", Service: logs}, rpc.API{Namespace: "eth", Service: pending}))
	l.node.RegisterAPIs([]rpc.API{{Namespace: "eth", Service: condition}})
	if err := catalyst.Register(l.node, l.eth); err != nil {
		return err
	}
	if err := l.node.Start(); err != nil {
		return err
	}
	// The pool gets no transaction, but would recover every sender of each block, which took a sixth of the processor time.
	return l.eth.TxPool().Close()
}

// A conditionService serves eth_kept and eth_condition.
type conditionService struct {
	pruner *pruning.Pruner
	damage func() string
}

func (s conditionService) Kept() engineapi.Kept { return s.pruner.Kept() }

func (s conditionService) Condition() engineapi.Condition {
	return engineapi.Condition{Kept: s.Kept(), Damage: s.damage(), HasAside: len(listAside()) > 0}
}

// withoutFreezerErrors drops the error that the library logs every minute if it cannot move a block into its append-only files,
// because that block has been pruned.
type withoutFreezerErrors struct{ slog.Handler }

func (h withoutFreezerErrors) Handle(ctx context.Context, r slog.Record) error {
	isExpected := false
	r.Attrs(func(a slog.Attr) bool {
		isExpected = r.Message == "Error in block freeze operation" && strings.Contains(a.Value.String(), "missing")
		return !isExpected
	})
	if isExpected {
		return nil
	}
	return h.Handler.Handle(ctx, r)
}

// stopServing closes the port, by which the chain's node tells a restart from a hang. The library's own way to stop goes no further than
// that, since it then waits for ever for the pool.
func (l *library) stopServing() {
	go l.node.Close()
	<-l.portClosed
}

// save writes what spares the next start some work. The process must then exit.
func (l *library) save() error {
	l.eth.BlockChain().Stop()
	return l.eth.ChainDb().SyncKeyValue()
}
