// Package sim runs a whole network in one goroutine, on virtual time, with an in-memory network and in-memory disks,
// and checks what happens against the guarantees of docs/guarantees.md. A seed determines the whole run, so a run can
// be replayed exactly. To keep that true, nothing here may read the real clock or depend on the order of a map.
//
// The deterministic part of each role, its core, is the real code: the gateway's Forwarder, the Sequencer with its
// Replica, Book and Signer, the Chain, settlement's Member and Machine, and the oracle's rules. Only the I/O around the
// cores is simulated: the event loop, the transport, files, bulk transfers, and the stores of blocks.
//
// Read the transcripts in testdata first. Each follows one failure step by step; see TestTranscripts.
//
// # Scenarios
//
// Run plays one of three scenarios. Each stays within the limits of the guarantees.
//
//   - Failovers: one sequencer at a time is killed (two of five at once), paused, isolated, disconnected from the
//     chains, retired, or given a slow or lost disk. The tuning is the default, and all other nodes are healthy.
//     Besides the other rules, no promise may break and no answer may take more than 500 ms. A link that fails in
//     only one direction is not among these faults, because it may cost penalties.
//   - Storm: any faults hit any nodes, and overlap. Promises may break, and must then be paid. A disk is harmed if it
//     is empty, old or damaged, and counts as harmed until its replica is trusted again. In each replicated log, either
//     only a minority of disks is harmed at a time, or one intact disk holds the leader's entire log. Clocks are up to
//     3 s off, and jump only at a restart. Three worlds in four have anchors. There, a majority of one log then
//     restarts alone, and must serve.
//   - Disaster: a storm that harms no disk is followed by the loss of a majority of the sequencers' disks, and by the
//     operator's override. Either the operator overrides at once, by way of the sequencers in reach, or settlement
//     knows every promise, and the sequencers must wait for the override by themselves. Without an override,
//     Keelhaul cannot notice a lost promise that no other node knows. Lost promises are claimed, and must be judged and
//     paid like any other, but a request from before the override may be decided again.
//
// RunStalls plays a second family of scenarios, in which all sequencers stall, pause or die at once.
//
// No node lies, and checksums reveal all damage to a disk. After the faults have healed, every replica must be trusted,
// a request must be honored on every chain, every promise must have its verdict, and no collateral may stay reserved.
//
// # Files
//
//   - sim.go, scenarios.go, stalls.go and faults.go choose the network and the faults of a run.
//   - world.go, node.go and network.go simulate time, processes and links.
//   - gateway.go, sequencer.go, chain.go, settlement.go and follower.go host the cores. replica.go hosts a Raft log,
//     and anchors.go its anchor.
//   - clients.go and users.go make the load.
//   - judge.go lists the rules and checks the replicated logs. promises.go checks what clients receive, verdicts.go
//     checks the record, and allowed_breaks.go checks which promises an interruption may break.
package sim

import (
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"github.com/ethereum/go-ethereum/crypto"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/platform/config"
)

// A Result is the outcome of one run.
type Result struct {
	// Violations has the first violation of each rule.
	Violations []Violation
	// Counts says how often each kind of event happened, such as a fault, a refusal or a verdict.
	Counts map[string]int
	// Trace is a digest of every message delivery and of the record. Two runs that differ have different traces.
	Trace uint64
}

// Run plays a seed. If logOutput is not nil, it receives the faults and the nodes' logs.
func Run(seed uint64, logOutput io.Writer) Result { return newWorld(seed, logOutput).play() }

// A scenario is the course of one run, between a healthy start and the recovery at the end.
type scenario uint8

const (
	failovers scenario = iota
	storm
	disaster

	// The scenarios up to stormWithStalls are those of RunStalls. isInterruption depends on their order.
	stalledDisks
	slowDisks
	stallAndNewLeader
	stallAndDeadLeader
	allKilled
	allPaused
	stormWithStalls
	stormWithDiskFaults
)

// String returns the scenario's name.
func (s scenario) String() string {
	return [...]string{
		"failovers", "storm", "disaster",
		"stalled disks", "slow disks", "stall and new leader", "stall and dead leader",
		"all killed", "all paused", "storm with stalls",
		"storm with disk faults",
	}[s]
}

// play runs the world's scenario from start to finish. It reports a panic as a violation of NoCrash.
func (w *world) play() (result Result) {
	defer func() {
		if cause := recover(); cause != nil && cause != errGaveUp {
			w.violate(NoCrash, "%v\n%s", cause, debug.Stack())
		}
		result = Result{w.violations, w.counts, w.trace}
	}()
	w.note("scenario: "+w.scenario.String(), "sequencers", len(w.sequencers), "members", len(w.members))
	w.startNodes()
	w.clients.active = true
	switch w.scenario {
	case failovers:
		w.playFailovers()
	case storm:
		// One storm in fifty outlasts the minute after which the book forgets a request.
		w.playStorm(pick(w.planRand, 2, millis(80_000), 6000), true)
		if w.hasAnchors {
			w.restartMajority(w.replicas(oneOf(w.planRand, replicated)))
		}
	case disaster:
		w.playStorm(1500, false)
		w.playDisaster()
		w.playStorm(2000, false)
	case stormWithStalls:
		w.playStorm(6000, true, stallFaults...)
	case stormWithDiskFaults:
		w.playStorm(6000, true, diskFaults...)
	default:
		w.playInterruptions()
	}
	w.await(w.unhealthy)
	w.clients.active = false
	w.await(w.clients.unserved)
	w.await(w.unsettled)
	w.judge.checkAtRest()
	return result
}

// startNodes starts every node on an empty disk, and runs until all nodes are ready.
func (w *world) startNodes() {
	for _, n := range w.nodes {
		n.saveDiskCopy()
		n.start()
	}
	w.await(w.unhealthy)
}

// genesisTime is the wall-clock time at which virtual time begins.
var genesisTime = time.UnixMilli(1_800_000_000_000)

// unit is the penalty, in wei, of the cheapest transaction that a user sends.
const unit = 2e16

// smallGenesis returns a genesis with such small limits that funds run out and caps apply within seconds.
func smallGenesis() *genesis.Genesis {
	g := genesis.Default(genesisTime)
	g.SettlementBlockMs = 250
	g.GraceBlocks = 20
	g.InitialBalance = genesis.Ether(4)
	g.MaxPenalty = uint256.NewInt(3 * unit)
	g.BeneficiaryExposureBps = 1500
	return g
}

// drawNetwork returns a random network for a scenario. Its blocks are small, so that they fill.
func drawNetwork(r *rand.Rand, s scenario) *config.Network {
	g := smallGenesis()
	g.SlotMs = pick[int64](r, 80, 500, 1000)
	mayLackCollateral := s != disaster && !s.isInterruption()
	if mayLackCollateral && chance(r, 30) {
		// The escrow is 40 to 139 units and a half. The half unit is never paid out, so it backs the final probe.
		halfUnits := 2*(40+r.Uint64N(100)) + 1
		g.Escrow.Mul(uint256.NewInt(unit/2), uint256.NewInt(halfUnits))
		g.ChainExposureBps = 7000
	}
	g.Chains = g.Chains[:pick(r, 70, 2, maxChains)]
	for i := range g.Chains {
		c := &g.Chains[i]
		c.GasLimit = userGas * (4 + r.Uint64N(24))
		c.SlotMs = oneOf(r, []int64{0, 0, 0, 200, 250, 3 * g.SlotMs})
		c.OffsetMs = r.Int64N(g.Slot(i))
		if s.isInterruption() {
			c.GasLimit *= burstGasFactor
		}
	}
	sequencers := pick(r, 70, 3, 5)
	members := pick(r, 70, 3, 1)
	return newNetwork(g, sequencers, members)
}

// newNetwork returns a network with the chains of g, two gateways, two oracles, and the given numbers of sequencers
// and settlement members. It adds the signers and the operator to g.
func newNetwork(g *genesis.Genesis, sequencers, members int) *config.Network {
	n := &config.Network{Genesis: g, Topology: config.Topology{Tuning: config.DefaultTuning()}}
	for _, c := range g.Chains {
		n.Nodes = append(n.Nodes, config.Node{Name: c.Name, Role: config.ChainRole})
	}
	add := func(role config.Role, count int) {
		for i := range count {
			n.Nodes = append(n.Nodes, config.Node{Name: fmt.Sprintf("%s-%d", role, i+1), Role: role})
		}
	}
	add(config.Gateway, 2)
	add(config.Sequencer, sequencers)
	add(config.Settlement, members)
	add(config.Oracle, 2)
	for _, name := range n.Names(config.Sequencer) {
		g.Signers = append(g.Signers, crypto.PubkeyToAddress(keyOf(name).PublicKey))
	}
	g.Operator = crypto.PubkeyToAddress(keyOf(config.OperatorName).PublicKey)
	return n
}

// chance returns true with the given probability.
func chance(r *rand.Rand, percent int) bool { return r.IntN(100) < percent }

// pick returns a with the given probability, and otherwise b.
func pick[T any](r *rand.Rand, percent int, a, b T) T {
	if chance(r, percent) {
		return a
	}
	return b
}

func oneOf[T any](r *rand.Rand, list []T) T { return list[r.IntN(len(list))] }

// between returns a random time from least to most, both included.
func between(r *rand.Rand, least, most millis) millis {
	return least + millis(r.IntN(int(most-least)+1))
}
