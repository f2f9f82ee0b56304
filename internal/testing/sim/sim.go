// Package sim runs a whole network in one goroutine, on virtual time, with an in-memory network and in-memory
// disks, and holds what happens against every guarantee. A seed fixes all of it, and replays exactly.
//
// The cores are the real ones: the gateway's Forwarder, the Sequencer with its Replica, Book and Signer, the Chain,
// settlement's Member and Machine, and the oracle's fold. What stands in for real code is the I/O around them: the
// event loop, the mesh, files and bulk transfers, and the stores of chains and followers.
//
// A seed plays one of three scripts, each within the bounds of what Keelhaul claims:
//
//   - Failovers: one sequencer at a time is killed (two of five at once), paused, isolated, cut from the chains,
//     retired, or given a slow or lost disk, with the default tuning and all else healthy. Besides the other rules, no
//     promise may break and no answer may take more than 500 ms. A link that fails one way only is not among these
//     faults: it may cost penalties.
//   - Storm: any faults on any nodes, overlapping. Promises may break, and must then be paid. Of each replicated log,
//     either a minority of disks is empty, old or damaged at a time, counting each until its replica is trusted again,
//     or one disk that is whole holds the leader's entire log. Clocks are up to 3 s off, and step only at a restart.
//   - Disaster: a storm that harms no disk, then the loss of a majority of the sequencers' disks, and the operator's
//     override. Either the operator overrides every sequencer that the others can reach as it starts, or settlement
//     knows every promise, and the sequencers must wait for the override by themselves. A lost promise that no witness
//     knows, with no override, is beyond what Keelhaul can notice. Lost promises are claimed, and must be judged and
//     paid like any other, but a request from before the override may be decided afresh.
//
// RunStalls plays a second family of scripts, in which all sequencers stand still or die at once. See stalls.go.
//
// No node lies, and damage to a disk is noticed by its checksums. After the faults have healed, every replica must
// be trusted, a request honored on every chain, every verdict reached and every reserve released.
package sim

import (
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/platform/config"
)

// A Result is what one seed came to.
type Result struct {
	Violations []Violation    // the first of each rule
	Counts     map[string]int // of what happened: faults, refusals, verdicts, fetches…
	Trace      uint64         // a digest of every delivery, and of the record
}

// Run plays a seed. If story is not nil, it gets the faults and the nodes' logs.
func Run(seed uint64, story io.Writer) Result { return newWorld(seed, story).play() }

// A script is the course of one run, between a healthy start and the recovery at the end.
type script uint8

const (
	failovers script = iota
	storm
	disaster

	// The scripts of RunStalls.
	stalledDisks
	slowDisks
	stallAndNewLeader
	stallAndDeadLeader
	allKilled
	allPaused
	stormWithStalls
)

func (s script) String() string {
	return [...]string{
		"failovers", "storm", "disaster",
		"stalled disks", "slow disks", "stall and new leader", "stall and dead leader", "all killed", "all paused", "storm with stalls",
	}[s]
}

func (w *world) play() (result Result) {
	defer func() {
		if cause := recover(); cause != nil && cause != errGaveUp {
			w.violate(NoCrash, "%v\n%s", cause, debug.Stack())
		}
		result = Result{w.violations, w.counts, w.trace}
	}()
	w.note("script: "+w.script.String(), "sequencers", len(w.sequencers), "members", len(w.members))
	for _, n := range w.nodes {
		n.keepCopy()
		n.start()
	}
	w.await(w.unhealthy)
	w.clients.active = true
	switch w.script {
	case failovers:
		w.playFailovers()
	case storm:
		// One storm in fifty outlasts the minute after which the book forgets a request.
		w.playStorm(pick(w.plot, 2, millis(80_000), 6000), true)
	case disaster:
		w.playStorm(1500, false)
		w.playDisaster()
		w.playStorm(2000, false)
	case stormWithStalls:
		w.playStorm(6000, true, stallFaults...)
	default:
		w.playStandstills()
	}
	w.await(w.unhealthy)
	w.clients.active = false
	w.await(w.clients.unserved)
	w.await(w.unsettled)
	w.judge.close()
	return result
}

var genesisTime = time.UnixMilli(1_800_000_000_000)

// unit is the penalty of the cheapest transaction that a user sends.
const unit = 2e16

// drawNetwork keeps everything small, so that blocks fill, funds run out and caps bind within seconds.
func drawNetwork(r *rand.Rand, s script) *config.Network {
	g := genesis.Default(genesisTime)
	g.SlotMs, g.SettlementBlockMs, g.GraceBlocks = pick[int64](r, 80, 500, 1000), 250, 20
	g.InitialBalance, g.MaxPenalty, g.BeneficiaryExposureBps = genesis.Ether(4), uint256.NewInt(3*unit), 1500
	if s != disaster && !s.isStandstill() && chance(r, 30) { // The half unit is never paid out, and backs the last request.
		g.Escrow.Mul(uint256.NewInt(unit/2), uint256.NewInt(2*(40+r.Uint64N(100))+1))
		g.ChainExposureBps = 7000
	}
	g.Chains = g.Chains[:pick(r, 70, 2, maxChains)]
	n := &config.Network{Genesis: g, Topology: config.Topology{Tuning: config.DefaultTuning()}}
	for i := range g.Chains {
		c := &g.Chains[i]
		c.GasLimit, c.OffsetMs = userGas*(4+r.Uint64N(24)), r.Int64N(g.SlotMs)
		if s.isStandstill() {
			c.GasLimit *= roomForRushes
		}
		n.Nodes = append(n.Nodes, config.Node{Name: c.Name, Role: config.ChainRole})
	}
	add := func(role config.Role, count int) {
		for i := range count {
			n.Nodes = append(n.Nodes, config.Node{Name: fmt.Sprintf("%s-%d", role, i+1), Role: role})
		}
	}
	add(config.Gateway, 2)
	add(config.Sequencer, pick(r, 70, 3, 5))
	add(config.Settlement, pick(r, 70, 3, 1))
	add(config.Oracle, 2)
	for _, name := range n.Names(config.Sequencer) {
		g.Signers = append(g.Signers, crypto.PubkeyToAddress(keyOf(name).PublicKey))
	}
	g.Operator = common.Address{1}
	return n
}

func chance(r *rand.Rand, percent int) bool { return r.IntN(100) < percent }

// pick returns a with that chance, and otherwise b.
func pick[T any](r *rand.Rand, percent int, a, b T) T {
	if chance(r, percent) {
		return a
	}
	return b
}

func oneOf[T any](r *rand.Rand, list []T) T { return list[r.IntN(len(list))] }

func between(r *rand.Rand, least, most millis) millis {
	return least + millis(r.IntN(int(most-least)+1))
}
