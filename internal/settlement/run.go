package settlement

import (
	"context"
	"errors"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/rlp"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/oracle/record"
	"github.com/keelhaul/keelhaul/internal/oracle/verdictstore"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/platform/node"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog"
	"github.com/keelhaul/keelhaul/internal/platform/transport"
	"github.com/keelhaul/keelhaul/promise"
)

const (
	election = time.Second
	// logPatience is far below the time after which a leader with a slow disk hands over.
	logPatience = election / 10
	// A member's log grows at a quarter of the rate of a sequencer's, so it keeps a quarter as much.
	logRatio = 4
)

// Run is a settlement member.
func Run(ctx context.Context, n *node.Node) error {
	// The record borrows from the log's files, and opening the log may cut them. So the record is checked afterwards.
	logBytes := n.Net.Tuning.LogMiB << 20 / logRatio
	files, stored, err := raftlog.OpenFiles(disk.OS, n.DataDir, raftlog.Options{LogBytes: logBytes, MaxSyncDelay: logPatience})
	if err != nil {
		return err
	}
	follower, err := verdictstore.Open(ctx, n.Net, n.Name, n.DataDir, n.Logger)
	if err != nil {
		return err
	}
	peers := slices.DeleteFunc(n.Net.Names(config.Settlement), func(name string) bool { return name == n.Name })
	keeper := newKeeper(n, follower, files, peers)
	machine := NewMachine(n.Net.Genesis, keeper)
	// A checkpoint waits for the record to be durable, so it is taken less often than a sequencer's.
	c := raftlog.Config{ElectionTimeout: election, CheckpointEvery: time.Minute, CheckpointBytes: logBytes / 2, MemoryBytes: int(logBytes / 12)}
	log, err := raftlog.Start(n, c, files, stored, machine)
	if err != nil {
		return errors.Join(err, follower.Close())
	}
	member := NewMember(n.Net.Genesis, n.Net.Names(config.Sequencer), machine, log, n.Transport)

	n.Leaving = func(time.Time) bool { return log.Retire() }
	n.Status = func() (bool, map[string]any) {
		status := follower.Status()
		status["leader"] = log.Leading()
		return follower.Ready(), status
	}
	desk := &desk{follower: follower, offer: func(ctx context.Context, offer *protocol.ForwardedAction) {
		_ = n.PublicCall(ctx, func() { // The desk offers again what is lost.
			if leader := log.Leader(); leader == n.Name {
				member.Receive(time.Now(), n.Name, offer)
			} else if leader != "" {
				n.Transport.Send(leader, offer)
			}
		})
	}}
	methods := follower.Methods()
	maps.Copy(methods, desk.methods())
	n.Mux.Handle("/{$}", jsonrpc.Handler(methods))
	follower.ServeRecord(n.Mux)
	follower.RegisterMetrics(n.Metrics)
	n.Gauge("keelhaul_settlement_leader", "1 if this member leads.", nil, node.OneIf(log.Leading))
	n.Gauge("keelhaul_settlement_backlog_blocks", "Blocks that are cut, and that this member has yet to store and judge.", nil,
		func() float64 { return max(0, float64(member.height)-float64(follower.Head().Height)) })
	offerTransfers(n, follower)
	return follower.RunWithNode(ctx, n, gate{member, follower}, keeper.run)
}

// A gate lets the follower answer exactly while the member is ready.
type gate struct {
	*Member
	follower *verdictstore.Store
}

func (g gate) Flush(now time.Time) {
	g.Member.Flush(now)
	g.follower.SetReady(g.Ready())
}

func offerTransfers(n *node.Node, follower *verdictstore.Store) {
	n.Transport.Offer(feedTransfer, func(asker config.Node, argument []byte, w io.Writer) error {
		var from uint64
		if asker.Role != config.Settlement || rlp.DecodeBytes(argument, &from) != nil {
			return transport.ErrForbidden
		}
		return follower.WriteStream(w, from)
	})
	n.Transport.Offer(protocol.RollupBlocks, func(asker config.Node, argument []byte, w io.Writer) error {
		var span struct{ From, To promise.BlockNumber }
		if asker.Role != config.ChainRole || rlp.DecodeBytes(argument, &span) != nil {
			return transport.ErrForbidden
		}
		return follower.Rollups(n.Net.Genesis.ChainByName(asker.Name), span.From, span.To, func(r *record.Rollup) error {
			return rlp.Encode(w, r.Block())
		})
	})
}
