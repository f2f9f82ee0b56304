package settlement

import (
	"context"
	"errors"
	"io"
	"maps"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/rlp"

	"github.com/keelhaul/keelhaul/internal/core/protobuf"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/anchor"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/platform/node"
	"github.com/keelhaul/keelhaul/internal/platform/nodecall"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog/storage"
	"github.com/keelhaul/keelhaul/internal/platform/transport"
	"github.com/keelhaul/keelhaul/internal/platform/waiver"
	"github.com/keelhaul/keelhaul/internal/platform/witness"
	"github.com/keelhaul/keelhaul/internal/record/query"
	"github.com/keelhaul/keelhaul/internal/record/verdictstore"
	"github.com/keelhaul/keelhaul/internal/rollup/copies"
	"github.com/keelhaul/keelhaul/internal/rollup/legrelay"
)

const (
	electionTimeout = time.Second
	// maxSyncDelay is far below the time after which a leader with a slow disk hands over its leadership.
	maxSyncDelay = electionTimeout / 10
	// logRatio is how many times faster a sequencer's log grows than a member's. A member keeps that much less of its
	// log.
	logRatio = 4
)

// TolerableDelay is the members' raftlog.Config.TolerableDelay. Each block takes a commit, and one is due every second.
const TolerableDelay = time.Second

// Run runs a settlement member.
func Run(ctx context.Context, n *node.Node) error {
	identity, err := n.Net.Identity(n.Name)
	if err != nil {
		return err
	}
	anchorFile, err := anchor.Open(disk.OS, anchor.Path(n.AnchorDir, n.Net.Genesis.Hash(), n.Name), n.DataDir)
	if err != nil {
		return err
	}
	anchorFile.Stamp = anchor.StampOf(n.Net, n.Name)
	logBytes := n.Net.Tuning.LogMiB << 20 / logRatio
	options := storage.Options{LogBytes: logBytes, MaxSyncDelay: maxSyncDelay, Anchor: raftlog.AnchorPath(n, n.Net.SettlementGroup)}
	files, stored, isLogIncomplete, err := openLog(n.DataDir, options)
	if err != nil {
		return err
	}
	store, err := verdictstore.Open(ctx, n.Net, n.Name, n.DataDir, n.Logger)
	if err != nil {
		return err
	}
	store.ConsultMembers(n.Net, n.Name)
	writer := newBlockWriter(store, n.Logger)
	writer.fetchFromPeers(n)
	machine := NewMachine(n.Net.Genesis, writer)
	own, err := newOwnDisk(n.DataDir, isLogIncomplete, anchorFile, machine, writer)
	if err != nil {
		return errors.Join(err, store.Close())
	}
	// A checkpoint waits for the record to be durable, so it is taken less often than a sequencer's.
	c := raftlog.Config{
		ElectionTimeout: electionTimeout,
		LogID:           n.Net.SettlementGroup,
		TolerableDelay:  TolerableDelay,
		CheckpointEvery: time.Minute,
		CheckpointBytes: logBytes / 2,
		MemoryBytes:     int(logBytes / 12),
	}
	log, err := raftlog.Start(n, c, files, stored, machine)
	if err != nil {
		return errors.Join(err, store.Close())
	}
	member := NewMember(n.Net, n.Name, machine, log, n.Transport)
	member.attestor = &attestor{network: n.Net.Genesis.Hash(), identity: identity, blocks: store.Blocks()}
	pages := openPages(n, member.attestor)
	writer.afterStep = (&pageFeeder{record: store, pages: pages, attestor: member.attestor}).feed
	member.needsSnapshot = pages.NeedsSnapshot
	witnesses := newWitnesses(log, &n.Net.Topology, n.Net.Current, member.attestor.isGenuine, store.Blocks())
	if err := errors.Join(witnesses.waiveAtStart(n.Waived), witnesses.keepStopIn(n.DataDir, n.Logger)); err != nil {
		return errors.Join(err, store.Close(), files.Close())
	}
	electorate := newElectorate(n.Name, own, witnesses, log, store, member)
	waiver.Offer(n, electorate.waive)
	n.Mux.Handle("GET "+protocol.SeenPath, witness.Listen(func(ctx context.Context, from string, seen *protocol.Seen) (uint64, error) {
		var ticket atomic.Uint64 // The call may end before the event loop has run it.
		err := n.PublicCall(ctx, func() { ticket.Store(electorate.hearWitness(from, *seen)) })
		return ticket.Load(), err
	}))
	n.FollowTopology(func(t *config.Topology) {
		member.sequencers = t.NamesAfter(config.Sequencer, member.sequencers)
		witnesses.topology = t
	})
	legrelay.Relay(n.Transport, n.Net)
	offerRecorded(n.Transport, store.Blocks())
	raftlog.OfferList(n, func() *raftlog.Replica { return log })
	queries := query.ForMember(n.Net.Genesis, store)

	queries.ProveWith(func(ctx context.Context) (uint64, error) { return findEnd(ctx, n, member) })
	n.Leaving = func(time.Time) bool { return electorate.hasStopped() || log.PrepareToStop() }
	gate := newCopyGate(time.Now(), hasLargeCopies(n.DataDir))
	finalBlocks := func() []protocol.ChainFinality {
		if !queries.Healthy() {
			return nil
		}
		return writer.SettlementStatus().Chains
	}
	inventory, keepers, stopKeepers := copies.Host(n, finalBlocks, pages, gate.turn)
	defer stopKeepers()
	ports := nodecall.StartProbing(ctx, n.Net, n.Name, config.Settlement, config.Oracle)
	n.Status = func() (bool, map[string]any) {
		status := queries.Status()
		held, hasCopies := inventory()
		status["copies"], status["cashbookPage"] = held, pages.Last().Height
		status["leader"], status["unheard"], status["replicas"] = log.Leading() && !electorate.hasStopped(), log.Contact().Unheard, log.List()
		status["slow"], status["unreachable"] = log.Slowness(), ports.Unreachable()
		if status["problem"] == nil && disk.IsNearlyFull(n.DataDir) {
			status["problem"] = "its disk is nearly full, and no promises are made while that holds for most members; " +
				"make room, or lower tuning.retain_mib"
		}
		if err := pages.Problem(); err != nil && status["problem"] == nil {
			status["problem"] = err.Error()
		}
		if electorate.problem != "" {
			status["problem"] = electorate.problem
		}
		return queries.Healthy() && own.canVouch() && hasCopies, status
	}
	api := &actionAPI{store: store, queries: queries, timeout: SubmitTimeout(n.Net.Genesis)}
	api.keepers = query.Keepers(n.Net)
	api.forward = func(ctx context.Context, action *protocol.ForwardedAction) {
		_ = n.PublicCall(ctx, func() { // The action API forwards a lost action again.
			if leader := log.Leader(); leader == n.Name {
				member.Receive(time.Now(), n.Name, action)
			} else if leader != "" {
				n.Transport.Send(leader, action)
			}
		})
	}
	methods := queries.Methods()
	maps.Copy(methods, api.methods())
	n.Mux.Handle("/{$}", jsonrpc.Handler(methods))
	store.ServeRecord(n.Mux, n.Net, queries.Healthy)
	queries.RegisterMetrics(n.Metrics)
	n.Gauge("keelhaul_settlement_leader", "1 if this member leads.", nil, node.OneIf(log.Leading))
	n.Gauge(
		"keelhaul_settlement_backlog_blocks",
		"Blocks that have ended, and that this member has yet to store and judge.",
		nil,
		func() float64 { return max(0, float64(member.height)-float64(store.Head().Height)) },
	)
	offerTransfers(n, store, queries)
	repair := func(ctx context.Context) error { return store.KeepRepairing(ctx, writer.peers) }
	err = queries.Run(ctx, n, actor{electorate, member, queries, keepers, gate}, writer.run, pages.Run, repair, own.unmarkWhenComplete)
	return errors.Join(err, files.Close())
}

// findEnd is the query.EndFinder of a member.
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

// An actor gives the event loop's events to the parts of a member.
type actor struct {
	electorate *electorate
	member     *Member
	queries    *query.Service
	keepers    copies.Listener
	gate       *copyGate
}

func (a actor) Receive(now time.Time, from string, message any) {
	if a.electorate.hasStopped() {
		return
	}
	if want, isQuestion := message.(*protocol.WantSettlementStatus); isQuestion {
		a.keepers(now, from, want.Progress)
	}
	a.electorate.receive(from, message)
	a.member.Receive(now, from, message)
}

func (a actor) Tick(now time.Time) {
	if a.electorate.hasStopped() {
		return
	}
	a.member.Tick(now)
	a.gate.tick(now, a.member.log.Leader() != "")
}

func (a actor) Flush(now time.Time) {
	if a.electorate.flush(now); !a.electorate.hasStopped() {
		a.member.Flush(now)
	}
	a.queries.SetReady(a.member.Ready() && !a.electorate.hasStopped())
}

// offerTransfers lets other members fetch the record.
func offerTransfers(n *node.Node, store *verdictstore.Store, queries *query.Service) {
	n.Transport.Offer(recordTransfer, func(asker config.Node, argument []byte, w io.Writer) error {
		var from uint64
		if asker.Role != config.Settlement || rlp.DecodeBytes(argument, &from) != nil {
			return transport.ErrForbidden
		}
		return store.WriteStream(w, from, queries.Healthy())
	})
	n.Transport.Offer(repairTransfer, func(asker config.Node, argument []byte, w io.Writer) error {
		var want protocol.WantStoredBlocks
		if asker.Role != config.Settlement || protobuf.Decode(argument, &want) != nil {
			return transport.ErrForbidden
		}
		return store.Blocks().Send(w, disk.Span(want))
	})
}
