package raftlog

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/platform/checkpoint"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/platform/node"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog/storage"
	"github.com/keelhaul/keelhaul/internal/platform/transport"
	"github.com/keelhaul/keelhaul/internal/testing/devnet"
)

// A fillingFS has no room for a new directory once full is set. A fetched checkpoint needs one, and the log does not.
type fillingFS struct {
	disk.FS
	full bool
}

func (f *fillingFS) Mkdir(dir string) error {
	if f.full {
		return syscall.ENOSPC
	}
	return f.FS.Mkdir(dir)
}

// An emptyMachine has no state, and must be given no entry.
type emptyMachine struct{ StateMachine }

func (emptyMachine) Restore(*checkpoint.Reader) (func(), error) { return func() {}, nil }
func (emptyMachine) Checkpoint() (EntryID, checkpoint.Saver)    { return EntryID{}, nil }

func TestAFollowerWithNoRoomForACheckpointStops(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	port, release, err := devnet.ReservePorts()
	check(err)
	defer release()
	g := genesis.Default(time.Now())
	g.Chains = g.Chains[:1]
	one, three := []string{"127.0.0.1"}, []string{"127.0.0.1", "127.0.0.1", "127.0.0.1"}
	topology := config.Topology{Tuning: config.DefaultTuning()}
	topology.Nodes, err = devnet.Place(g, map[config.Role][]string{
		config.Gateway: one, config.Sequencer: three, config.ChainRole: one, config.Settlement: one, config.Oracle: one,
	}, port)
	check(err)
	network, err := config.Create(t.TempDir(), g, topology)
	check(err)

	peer, _ := network.Node("sequencer-2")
	listener, err := net.Listen("tcp", peer.Peer)
	check(err)
	defer listener.Close()
	source, err := transport.New(network, peer.Name, slog.New(slog.DiscardHandler))
	check(err)
	defer source.Close()
	source.Offer(checkpointTransfer, func(_ config.Node, _ []byte, w io.Writer) error {
		_, err := io.WriteString(w, "the start of a checkpoint")
		return err
	})
	go source.Serve(listener, func(string, []any) {})

	n, err := node.Open(network.Dir, "sequencer-1", t.TempDir(), config.Sequencer)
	check(err)
	fs := &fillingFS{FS: disk.OS}
	files, stored, err := storage.OpenFiles(fs, n.DataDir, storage.Options{Streams: []string{"short", "long"}, LogBytes: 20 << 10})
	check(err)
	replica, err := Start(n, Config{ElectionTimeout: time.Hour}, files, stored, emptyMachine{})
	check(err)
	fs.full = true
	replica.host.FetchCheckpoint(Fetch{From: peer.Name})

	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	if err := n.Run(ctx, replica); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("the follower ended with: %v", err)
	}
}
