package chain

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/keelhaul/keelhaul/internal/chain/geth"
	"github.com/keelhaul/keelhaul/internal/chain/machine"
	"github.com/keelhaul/keelhaul/internal/chain/rpc"
	"github.com/keelhaul/keelhaul/internal/chain/store"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/node"
	"github.com/keelhaul/keelhaul/internal/rollup/legrelay"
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
	if err := keepArchive(n, client); err != nil {
		return err
	}
	identity, err := n.Net.Identity(n.Name)
	if err != nil {
		return err
	}
	store, state, err := store.Open(n, index)
	if err != nil {
		return err
	}
	p := &process{
		Chain: machine.New(&n.Net.Topology, state, n.Transport, store),
		node:  n, disk: store, net: n.Transport, network: n.Net, rules: state.Rules(),
	}
	p.Remember(store.Proofs())
	p.UseCashbook(store.BookedPayouts)
	p.publish()
	p.registerMetrics(n)
	n.Status, n.Leaving = p.status, p.prepareToStop
	n.Prepare = store.SavingAttestations(p.prepare, func(from string, status any, fsync time.Duration) {
		n.Post(func(now time.Time) {
			p.NoteFsync(fsync)
			p.Receive(now, from, status)
		})
	})
	n.FollowTopology(p.FollowTopology)
	runEngine := p.attachEngine(client)
	rpc.Register(n.Mux, rpc.Source{
		Rules: p.rules, CurrentRules: n.Net.Current, Chain: p.Chain, OnLoop: n.PublicCall, Published: p.published.Load,
		History: store.History, CheckpointPath: store.CheckpointPath(), Engine: p.engine, AskTwin: p.twinAsker(),
		ImportDir: n.Net.ImportDir(n.ChainName()),
	})
	serving, stopServing := context.WithCancel(context.Background())
	store.OfferTransfers(serving)
	p.offerFirstBlock()
	stop := store.Start()
	var engine sync.WaitGroup
	engine.Go(func() { runEngine(serving) })
	legrelay.Relay(n.Transport, n.Net)
	engine.Go(func() { p.askRelays(serving, identity) })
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
	*machine.Chain
	node      *node.Node
	disk      *store.Store
	net       protocol.Sender
	rules     *genesis.Chain
	network   *config.Network
	engine    *geth.Engine // nil on a simulated chain
	published atomic.Pointer[machine.Progress]
	// fetchOrders passes the blocks that the node lacks to followTwin.
	fetchOrders chan machine.FetchOrder
	// stopAskedAt is when an orderly stop began, or zero.
	stopAskedAt time.Time
}

// Tick runs the timers of the chain and of its disk.
func (p *process) Tick(now time.Time) {
	p.Chain.Tick(now)
	p.fetchIfTrailing(now)
	p.disk.Follow(now, p.Chain)
}

// Flush answers Pings and publishes the chain's progress.
func (p *process) Flush(now time.Time) {
	p.Chain.Flush(now)
	p.disk.Publish(p.ProgressForKeepers())
	p.publish()
	p.AdvanceProofs(now)
}

// publish makes the chain's progress visible to other goroutines. It allocates only if the progress has changed.
func (p *process) publish() {
	p.feedEngine() // First, so that a read which has seen the progress finds the engine told of it.
	current := p.Progress()
	if last := p.published.Load(); last == nil || *last != current {
		p.published.Store(new(current))
	}
}

// status returns whether the chain is ready, and the chain's own fields of /status.
func (p *process) status() (bool, map[string]any) {
	isFit, fields := p.Describe(time.Now())
	if err := p.disk.Problem(); err != nil && fields["problem"] == nil {
		fields["problem"] = err.Error()
	}
	isRepaired := p.disk.History.IsRepaired()
	fields["repairing"] = !isRepaired || p.disk.History.IsFillingIndex()
	fields["cashbookPage"] = p.disk.Pages.Last().Height
	isSound := p.describeEngine(fields)
	return isFit && isRepaired && isSound, fields
}

func (p *process) registerMetrics(n *node.Node) {
	counter := func(name, help string, labels prometheus.Labels, read func(*machine.Progress) uint64) {
		n.Metrics.NewCounterFunc(prometheus.CounterOpts{Name: name, Help: help, ConstLabels: labels},
			func() float64 { return float64(read(p.published.Load())) })
	}
	for fate, read := range map[string]func(*machine.Progress) uint64{
		"executed": func(p *machine.Progress) uint64 { return p.Executed },
		"void":     func(p *machine.Progress) uint64 { return p.Void },
		"repeated": func(p *machine.Progress) uint64 { return p.Repeated },
		"late":     func(p *machine.Progress) uint64 { return p.Late },
		"rejected": func(p *machine.Progress) uint64 { return p.Rejected },
	} {
		labels := prometheus.Labels{"fate": fate}
		counter("keelhaul_chain_legs_total", "Legs received, by what became of them.", labels, read)
	}
	counter("keelhaul_chain_pulls_total", "Times that a sequencer was asked for legs.", nil,
		func(p *machine.Progress) uint64 { return p.Pulls })
	counter("keelhaul_chain_rebuilds_total", "Times that the disk was replaced.", nil,
		func(p *machine.Progress) uint64 { return p.Rebuilds })
	n.Metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: "keelhaul_chain_sealed_block", Help: "The last durable block."},
		func() float64 { return float64(p.published.Load().Sealed) })
	n.Metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: "keelhaul_chain_final_block", Help: "The last final block."},
		func() float64 { return float64(p.published.Load().Final) })
	n.Metrics.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "keelhaul_chain_finality_wait_blocks",
		Help: "How long the oldest sealed block that is not final has waited, in the time of settlement blocks.",
	}, func() float64 { return float64(p.published.Load().FinalityWait(time.Now())) })
	if n.IsStandby() { // The alert on accounts adds up all nodes.
		return
	}
	n.Gauge("keelhaul_chain_accounts", "Rows in the chain's account table, which every sequencer holds too.", nil,
		func() float64 { return float64(p.AccountRows()) })
}

// Receive gives the chain a message, and before it the list of chains that the message may rest on.
func (p *process) Receive(now time.Time, from string, message any) {
	p.FollowRules(p.network.Current())
	p.Chain.Receive(now, from, message)
}

// prepareToStop is node.Node.Leaving. The node serves on while it writes a checkpoint, which spares its restart most of
// the replay, and only then says that it leaves.
func (p *process) prepareToStop(now time.Time) (isDone bool) {
	if !p.Ready() {
		return true
	}
	if p.stopAskedAt.IsZero() {
		if p.stopAskedAt = now; !p.HasTwin() {
			p.disk.CheckpointBeforeStop(p.State())
		}
	}
	if !p.disk.IsCheckpointing() || now.Sub(p.stopAskedAt) >= lastCheckpointWait {
		p.Leave(now)
	}
	return p.HasSaidFarewell(now)
}

// lastCheckpointWait leaves time for the farewell within the 3 s that a node may take to stop.
const lastCheckpointWait = 2 * time.Second
