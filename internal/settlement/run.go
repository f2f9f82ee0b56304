package settlement

import (
	"context"
	"errors"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/rlp"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/platform/node"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog"
	"github.com/keelhaul/keelhaul/internal/platform/transport"
	"github.com/keelhaul/keelhaul/internal/record/verdictstore"
	"github.com/keelhaul/keelhaul/internal/rollup/copies"
)

const (
	electionTimeout = time.Second
	// maxSyncDelay is far below the time after which a leader with a slow disk hands over its leadership.
	maxSyncDelay = electionTimeout / 10
	// logRatio is how many times faster a sequencer's log grows than a member's. A member keeps that much less of its
	// log.
	logRatio = 4
)

// LeaderLag says when settlement's leader makes way for one with better links. Each block takes a commit, and one is
// due every second. The patience outlasts any sudden delay that a leader survives, since it steps down anyway once it
// has heard no majority for 2.5 s.
var LeaderLag = raftlog.LagLimit{RoundTrip: time.Second, Patience: 3 * time.Second}

// Run runs a settlement member.
func Run(ctx context.Context, n *node.Node) error {
	// The stored settlement blocks refer to bytes in the Raft log's files, and opening the log may truncate those
	// files. So the log is opened first, and the record is checked afterwards.
	logBytes := n.Net.Tuning.LogMiB << 20 / logRatio
	options := raftlog.Options{LogBytes: logBytes, MaxSyncDelay: maxSyncDelay}
	files, stored, err := raftlog.OpenFiles(disk.OS, n.DataDir, options)
	if err != nil {
		return err
	}
	store, err := verdictstore.Open(ctx, n.Net, n.Name, n.DataDir, n.Logger)
	if err != nil {
		return err
	}
	files.LendTo(store)
	peers := slices.DeleteFunc(n.Net.Names(config.Settlement), func(name string) bool { return name == n.Name })
	writer := newBlockWriter(n, store, files, peers)
	machine := NewMachine(n.Net.Genesis, writer)
	// A checkpoint waits for the record to be durable, so it is taken less often than a sequencer's.
	c := raftlog.Config{
		ElectionTimeout: electionTimeout,
		Lag:             LeaderLag,
		CheckpointEvery: time.Minute,
		CheckpointBytes: logBytes / 2,
		MemoryBytes:     int(logBytes / 12),
	}
	log, err := raftlog.Start(n, c, files, stored, machine)
	if err != nil {
		return errors.Join(err, store.Close())
	}
	member := NewMember(n.Net, n.Name, machine, log, n.Transport)

	store.ProveWith(func(ctx context.Context) (uint64, error) { return findEnd(ctx, n, member) })
	n.Leaving = func(time.Time) bool { return log.PrepareToStop() }
	n.Status = func() (bool, map[string]any) {
		status := store.Status()
		status["leader"], status["unheard"] = log.Leading(), log.Unheard()
		return store.Ready() && !store.Stale(), status
	}
	api := &actionAPI{store: store, timeout: SubmitTimeout(n.Net.Genesis)}
	api.forward = func(ctx context.Context, action *protocol.ForwardedAction) {
		_ = n.PublicCall(ctx, func() { // The action API forwards a lost action again.
			if leader := log.Leader(); leader == n.Name {
				member.Receive(time.Now(), n.Name, action)
			} else if leader != "" {
				n.Transport.Send(leader, action)
			}
		})
	}
	methods := store.Methods()
	maps.Copy(methods, api.methods())
	n.Mux.Handle("/{$}", jsonrpc.Handler(methods))
	store.ServeRecord(n.Mux, n.Net)
	store.RegisterMetrics(n.Metrics)
	n.Gauge("keelhaul_settlement_leader", "1 if this member leads.", nil, node.OneIf(log.Leading))
	n.Gauge(
		"keelhaul_settlement_backlog_blocks",
		"Blocks that have ended, and that this member has yet to store and judge.",
		nil,
		func() float64 { return max(0, float64(member.height)-float64(store.Head().Height)) },
	)
	offerTransfers(n, store)
	stopKeepers := copies.Host(n, n.Net.Names(config.ChainRole))
	defer stopKeepers()
	checked := newJoinCheck(newVoterCheck(readinessCheck{member, store}, member, log, writer), log, machine, writer)
	actor := &recordComparer{Actor: checked, log: log, writer: writer}
	return store.RunWithNode(ctx, n, actor, writer.run)
}

// findEnd is the verdictstore.EndFinder of a member.
func findEnd(ctx context.Context, n *node.Node, member *Member) (uint64, error) {
	found := make(chan uint64, 1)
	n.Post(func(now time.Time) { member.FindEnd(now, rand.Uint64(), func(height uint64) { found <- height }) })
	select {
	case height := <-found:
		return height, nil
	case <-ctx.Done():
		return 0, ctx.Err()
	}
}

// A readinessCheck is the member's actor, extended so that the store answers queries exactly while the member is ready.
type readinessCheck struct {
	*Member
	store *verdictstore.Store
}

func (r readinessCheck) Flush(now time.Time) {
	r.Member.Flush(now)
	r.store.SetReady(r.Ready())
}

// offerTransfers lets other members fetch the record.
func offerTransfers(n *node.Node, store *verdictstore.Store) {
	n.Transport.Offer(recordTransfer, func(asker config.Node, argument []byte, w io.Writer) error {
		var from uint64
		if asker.Role != config.Settlement || rlp.DecodeBytes(argument, &from) != nil {
			return transport.ErrForbidden
		}
		return store.WriteStream(w, from)
	})
	n.Transport.Offer(spanTransfer, func(asker config.Node, argument []byte, w io.Writer) error {
		var span verdictstore.Span
		if asker.Role != config.Settlement || rlp.DecodeBytes(argument, &span) != nil {
			return transport.ErrForbidden
		}
		return store.WriteSpan(w, span)
	})
}
