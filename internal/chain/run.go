package chain

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/keelhaul/keelhaul/internal/chain/geth"
	apitypes "github.com/keelhaul/keelhaul/internal/core/api"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/platform/node"
	"github.com/keelhaul/keelhaul/promise"
)

// Run runs the simulated chain that n is named after, until ctx ends or its disk fails.
func Run(ctx context.Context, n *node.Node) error { return run(ctx, n, nil) }

// RunWithGeth is Run for an EVM chain.
func RunWithGeth(ctx context.Context, n *node.Node, client geth.Client) error {
	return run(ctx, n, &client)
}

func run(ctx context.Context, n *node.Node, client *geth.Client) error {
	index, err := findOwnChain(ctx, n)
	if err != nil {
		return err
	}
	if err := checkEngine(n, index, client != nil); err != nil {
		return err
	}
	store, state, err := openStore(n, index)
	if err != nil {
		return err
	}
	p := &process{Chain: New(&n.Net.Topology, state, n.Transport, store), disk: store, network: n.Net, rules: state.rules()}
	if marks := store.ages.marks; len(marks) > 0 {
		p.finality.heightOnDisk = marks[len(marks)-1].Height
	}
	p.finality.attestation = store.attestation.newest.Load()
	p.acknowledged.highest.Voucher = store.voucher.newest.Load()
	p.publish()
	p.registerMetrics(n)
	n.Status, n.Leaving = p.status, p.prepareToStop
	p.onLoop, p.saveLegs, n.Prepare = n.Do, store.saveLegs, store.savingAttestations(p.receive)
	n.FollowTopology(p.followTopology)
	reads := &api{
		rules:     p.rules,
		history:   store.history,
		chain:     p.Chain,
		onLoop:    n.PublicCall,
		published: p.published.Load,
		showWait:  showWait,

		currentRules: n.Net.Current,
	}
	methods, runEngine := p.attachEngine(client, reads)
	n.Mux.Handle("/{$}", &jsonrpc.Server{Methods: reads.provingCurrency(reads.awaitingRepair(methods)), Unrepeatable: apitypes.ChangesFilter})
	p.servePublicData(n.Mux)
	serving, stopServing := context.WithCancel(context.Background())
	store.offerTransfers(serving)
	stop := store.start()
	var engine sync.WaitGroup
	engine.Go(func() { runEngine(serving) })
	stopWatching := p.watchForTwin()
	err = n.Run(ctx, p)
	stopWatching()
	stopServing()
	engine.Wait()
	return errors.Join(err, stop())
}

// A process wraps a Chain with what a real node needs and the simulator does not: checkpoints, metrics, and progress
// that other goroutines can read.
type process struct {
	*Chain
	disk      *diskStore
	rules     *genesis.Chain
	network   *config.Network
	published atomic.Pointer[progress]
	inboxes   sync.Map              // the *inbox of each peer, by name
	streaming atomic.Pointer[inbox] // the one that last got legs of the leader's stream
	onLoop    func(func(now time.Time))
	saveLegs  func([]*protocol.Legs) (ok bool)
}

// progress is what other goroutines may know about the chain, as of the event loop's last Flush.
type progress struct {
	Counts
	cursor   protocol.Cursor
	sealed   promise.BlockNumber // the last durable block
	offered  promise.BlockNumber // finality.offered
	shown    promise.BlockNumber
	final    promise.BlockNumber
	provenAt time.Time // finality.provenAt
	caughtUp bool      // Chain.answersReads

	isSealing bool // Chain.Ready
	genesis   *genesis.Genesis
	index     int // the chain's, in genesis
}

// isHeldUp reports whether a sealed block has waited for settlement for a whole slot.
func (p *progress) isHeldUp() bool { return p.sealed > p.shown+1 }

func (c *Chain) progress() progress {
	s := c.state
	return progress{
		c.Counts, s.Cursor(), s.durable, c.finality.offered, s.shown, s.final, c.finality.provenAt, c.answersReads(),
		c.Ready(), s.genesis, s.chain,
	}
}

// Tick runs the chain's timers, and starts a checkpoint if one is due.
func (p *process) Tick(now time.Time) {
	p.Chain.Tick(now)
	p.fetchIfTrailing(now)
	p.disk.keptElsewhere.Store(uint64(p.lastKeptElsewhere()))
	p.disk.voucher.newest.Store(p.acknowledged.voucher())
	if s := p.State(); s != nil {
		p.disk.noteFinal(p.finality.height, s.finalID())
		p.disk.checkpointIfDue(now, s)
	}
}

// Flush answers Pings and publishes the chain's progress.
func (p *process) Flush(now time.Time) {
	p.Chain.Flush(now)
	p.disk.publish(p.progressForKeepers())
	p.publish()
	p.advanceProofs(now)
}

// publish makes the chain's progress visible to other goroutines. It allocates only if the progress has changed.
func (p *process) publish() {
	current := p.progress()
	if last := p.published.Load(); last == nil || *last != current {
		p.published.Store(new(current))
	}
}

// status returns whether the chain is ready, and the chain's own fields of /status.
func (p *process) status() (bool, map[string]any) {
	extra := map[string]any{"phase": p.phase.String(), "sealed": p.state.durable, "final": p.state.final}
	if s := p.State(); s != nil {
		extra["blocks"], extra["copied"] = s.blockUsages(), p.keepers.copiedThrough(s, p.finality.accepted)
	}
	if p.sources.source != nil {
		extra["source"] = p.sources.source.name
	}
	if p.disk.isBeyondRepair.Load() {
		extra["problem"] = errBeyondRepair.Error()
	}
	isRepaired := p.disk.history.isRepaired()
	extra["repairing"], extra["wholeCopies"] = !isRepaired || p.disk.history.isFillingIndex(), p.keepers.wholeCopies()
	if err := p.engine.Err(); err != nil {
		extra["problem"] = err.Error()
		return false, extra
	}
	isCurrent := p.answersReads() && !p.mayTrailUnawares(time.Now())
	return p.Ready() && isCurrent && isRepaired && p.keepers.wereWhole, extra
}

func (p *process) registerMetrics(n *node.Node) {
	counter := func(name, help string, labels prometheus.Labels, read func(*progress) uint64) {
		n.Metrics.NewCounterFunc(prometheus.CounterOpts{Name: name, Help: help, ConstLabels: labels},
			func() float64 { return float64(read(p.published.Load())) })
	}
	for fate, read := range map[string]func(*progress) uint64{
		"executed": func(p *progress) uint64 { return p.Executed },
		"void":     func(p *progress) uint64 { return p.Void },
		"repeated": func(p *progress) uint64 { return p.Repeated },
		"late":     func(p *progress) uint64 { return p.Late },
		"rejected": func(p *progress) uint64 { return p.Rejected },
	} {
		labels := prometheus.Labels{"fate": fate}
		counter("keelhaul_chain_legs_total", "Legs received, by what became of them.", labels, read)
	}
	counter("keelhaul_chain_pulls_total", "Times that a sequencer was asked for legs.", nil,
		func(p *progress) uint64 { return p.Pulls })
	counter("keelhaul_chain_rebuilds_total", "Times that the disk was replaced.", nil,
		func(p *progress) uint64 { return p.Rebuilds })
	n.Metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: "keelhaul_chain_sealed_block", Help: "The last durable block."},
		func() float64 { return float64(p.published.Load().sealed) })
	n.Metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: "keelhaul_chain_final_block", Help: "The last final block."},
		func() float64 { return float64(p.published.Load().final) })
	if n.IsStandby() { // The alert on accounts adds up all nodes.
		return
	}
	n.Gauge("keelhaul_chain_accounts", "Rows in the chain's account table, which every sequencer holds too.", nil,
		func() float64 { return float64(p.state.accounts.Rows()) })
}
