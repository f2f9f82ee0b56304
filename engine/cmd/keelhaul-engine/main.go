// Command keelhaul-engine executes the legs of one node of an EVM chain. `keelhaul engine` prepares its directory, and
// starts it there.
//
// This program links go-ethereum's library, of which one file is under the GPL. So it has a module of its own, and is
// distributed under version 3 of the GPL, which is in the file COPYING at the root of the repository.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"net/netip"
	netrpc "net/rpc"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"
	"time"

	"github.com/ethereum/go-ethereum/log"

	"github.com/keelhaul/keelhaul/engine/damage"
	"github.com/keelhaul/keelhaul/engine/execution"
	"github.com/keelhaul/keelhaul/engine/pruning"
	"github.com/keelhaul/keelhaul/engine/statecopy"
	"github.com/keelhaul/keelhaul/internal/core/evm/engineapi"
	"github.com/keelhaul/keelhaul/internal/platform/heap"
)

// garbageBytes is about two seconds' worth at 5,000 transfers a second. The executor must help with each collection.
const garbageBytes = 768 << 20

func main() {
	dir := flag.String("datadir", "", "the directory that `keelhaul engine` has prepared")
	var listen netip.AddrPort
	flag.TextVar(&listen, "listen", listen, "the address of the Engine API")
	onlyChecks := flag.Bool("check", false, "only read the whole database, and fail if it is damaged")
	flag.Parse()
	if *onlyChecks {
		if err := damage.CheckAll(filepath.Join(*dir, databaseDir)); err != nil {
			fmt.Fprintln(os.Stderr, "keelhaul-engine:", err)
			os.Exit(1)
		}
		return
	}
	heap.Configure(heap.Settings{GarbageBytes: garbageBytes})
	// With warnings, the library logs each call that reverts, with a reason of any length.
	log.SetDefault(log.NewLogger(withoutFreezerErrors{log.NewTerminalHandlerWithLevel(os.Stderr, slog.LevelError, false)}))
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	defer stop()
	if err := supervise(func(p *process) error { return p.run(ctx, *dir, listen) }); err != nil {
		fmt.Fprintln(os.Stderr, "keelhaul-engine:", err)
		os.Exit(1)
	}
}

func (p *process) run(ctx context.Context, dir string, listen netip.AddrPort) (err error) {
	if dir == "" || !listen.IsValid() {
		return errors.New("start this program with `keelhaul engine`")
	}
	// The path of a socket has at most 107 bytes, so the sockets are named relative to the directory.
	if err := os.Chdir(dir); err != nil {
		return err
	}
	text, err := os.ReadFile(engineapi.GenesisFile)
	if err != nil {
		return err
	}
	var genesis statecopy.Genesis
	if err := json.Unmarshal(text, &genesis); err != nil {
		return fmt.Errorf("read %s: %w", engineapi.GenesisFile, err)
	}
	l, err := p.openLibrary(&genesis, listen)
	if err != nil {
		return err
	}
	defer func() {
		if err == nil { // A start that has failed may have closed the database.
			err = l.save()
		}
	}()

	pruner, err := pruning.Open(l.eth.BlockChain(), l.eth.ChainDb())
	if err != nil {
		return err
	}
	defer pruner.Close()
	engine := execution.New(l.eth.BlockChain(), l.eth.ChainDb(), pruner)
	engine.OnDamage = p.stopAt
	defer engine.Start()()
	socket, err := serveLegs(engine) // The sockets come first, so that an engine which answers on its port is whole.
	if err != nil {
		return err
	}
	defer socket.Close()
	states := &stateServer{library: l, genesis: &genesis, tries: execution.Tries(engine), restored: make(chan struct{})}
	stopStates, err := states.serve()
	if err != nil {
		return err
	}
	defer stopStates()
	if err := l.serve(engine, conditionService{pruner, p.damage}); err != nil {
		return err
	}
	select {
	case <-states.restored:
		p.restart(handover{Damage: p.damage(), IsEmpty: l.eth.BlockChain().CurrentBlock().Number.Sign() == 0})
	case <-ctx.Done():
		l.stopServing()
	}
	return nil
}

// openSocket opens a socket in the working directory, for this user only.
func openSocket(name string) (net.Listener, error) {
	if err := os.Remove(name); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	socket, err := net.Listen("unix", name)
	if err != nil {
		return nil, err
	}
	if err := os.Chmod(name, 0o600); err != nil {
		return nil, errors.Join(err, socket.Close())
	}
	return socket, nil
}

// serveLegs serves the methods of package engineapi.
func serveLegs(engine *execution.Engine) (net.Listener, error) {
	server := netrpc.NewServer()
	if err := server.Register(engine); err != nil {
		return nil, err
	}
	socket, err := openSocket(engineapi.LegsSocket)
	if err != nil {
		return nil, err
	}
	go func() {
		for {
			if conn, err := socket.Accept(); err == nil {
				go server.ServeConn(conn)
			} else if errors.Is(err, net.ErrClosed) {
				return
			} else {
				time.Sleep(acceptPause)
			}
		}
	}()
	return socket, nil
}

// acceptPause follows a connection that could not be accepted, as when the process has no descriptor left.
const acceptPause = 100 * time.Millisecond
