package e2e

import (
	"context"
	"errors"
	"math/big"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/keelhaul/keelhaul/e2e/harness"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/testing/devnet"
	"github.com/keelhaul/keelhaul/promise"
)

// longGrace is a grace period, in settlement blocks, that lets a test pause settlement. Promising continues for half of
// the grace period.
const longGrace = 300

// inject applies a fault until undo is called or the test ends.
func inject(t *testing.T, network *harness.Network, f devnet.Fault) (targets []string, undo func()) {
	t.Helper()
	targets, release, err := network.Inject(t.Context(), f)
	check(t, err)
	undo = func() { check(t, release(context.Background())) }
	t.Cleanup(undo)
	return targets, undo
}

// awaitReady waits until each of the nodes reports that it is ready.
func awaitReady(t *testing.T, nodes []devnet.Node) {
	t.Helper()
	for _, node := range nodes {
		harness.Eventually(t, node.Name+" is ready", func() error {
			status, err := node.Status(t.Context())
			return errors.Join(err, expect(status.Ready, "its status is %+v", status))
		})
	}
}

// lastSealed returns a chain's last durable block. Clients see that block only once it has reached settlement.
func lastSealed(t *testing.T, network *harness.Network, chain int) promise.BlockNumber {
	t.Helper()
	nodes, name := network.Nodes(), network.Config.Genesis.Chains[chain].Name
	i := slices.IndexFunc(nodes, func(n devnet.Node) bool { return n.Name == name })
	status, err := nodes[i].Status(t.Context())
	check(t, err)
	return promise.BlockNumber(status.Sealed)
}

// noRefusal is the reason of an answer that is a receipt.
const noRefusal = ""

// awaitAnswer repeats a request until the request is refused for the given reason. With the reason noRefusal, it waits
// until the request is promised, and returns the receipt. A forbidden reason on the way fails the test.
func (g *gateway) awaitAnswer(t *testing.T, r request, reason string, forbidden ...string) *promise.Receipt {
	t.Helper()
	var got answer
	harness.Eventually(t, "the answer changes", func() error {
		answers, err := g.post(r)
		if err != nil {
			return err
		}
		got = answers[0]
		check(t, expect(!slices.Contains(forbidden, got.reason()), "the request got %s", got.reason()))
		return expect(got.reason() == reason, "the reason is %q, want %q", got.reason(), reason)
	})
	return got.Result
}

// awaitAccepting waits until keelhaul_slots shows that a chain does, or does not, accept requests.
func (g *gateway) awaitAccepting(t *testing.T, chain int, want bool) {
	t.Helper()
	harness.Eventually(t, "keelhaul_slots changes", func() error {
		slot := call[[]struct{ Accepting bool }](t, g.url, "keelhaul_slots")[chain]
		return expect(slot.Accepting == want, "%s has accepting %v", g.Chains[chain].Name, slot.Accepting)
	})
}

// TestAShortLagDelaysAReceiptAndItsBlock delays a leg until after its block is due. A client can wait for the leg (G22),
// and the block does. So the leg cannot have missed, and its sender is served before the block is final (G13).
func TestAShortLagDelaysAReceiptAndItsBlock(t *testing.T) {
	t.Parallel()
	network := harness.Start(t, devnet.Options{Genesis: func(g *genesis.Genesis) { g.GraceBlocks = longGrace }})
	g := connect(t, network.Gateway(0))
	a := g.newAccount()
	// Settlement is paused so that the block does not become final yet.
	_, resume := inject(t, network, devnet.Fault{Do: "pause", Target: "settlement"})
	lagged := bundle(a.nextTx(ferrow), a.nextTx(quay))
	heal := admitAsQuayLags(t, network, g, lagged)
	g.promise(t, lagged) // A client that does not wait for the delivery has the receipt meanwhile (G26).
	heal()
	next := g.awaitAnswer(t, bundle(a.nextTx(quay)), noRefusal, "sender_recovering")
	resume()
	g.checkHonored(t, g.promise(t, lagged), next)
}

// TestALagBreaksABundleAndItIsPaidOnce makes one of a bundle's two legs miss its block. The whole penalty is paid once,
// even if the holder also claims it (G2).
// Guarantees: G2.
func TestALagBreaksABundleAndItIsPaidOnce(t *testing.T) {
	t.Parallel()
	network := harness.Start(t, devnet.Options{Genesis: func(g *genesis.Genesis) { g.GraceBlocks = 12 }})
	g := connect(t, network.Gateway(0))
	a := g.newAccount()
	r, heal := promiseAsQuayLags(t, network, g, bundle(a.nextTx(ferrow), a.peekTx(quay)))
	g.awaitAccepting(t, quay, false)
	answers, err := g.post(bundle(g.newAccount().nextTx(quay)))
	check(t, err)
	equal(t, "the answer for Quay", answers[0].reason(), "chain_lagging")
	elsewhere := g.promise(t, bundle(g.newAccount().nextTx(brindle)))

	heal()
	afresh := bundle(a.nextTx(quay))
	equal(t, "whether the leg on Ferrow was included", g.isIncluded(t, r.Promise.Legs[0]), true)
	equal(t, "whether the leg on Quay was included", g.isIncluded(t, r.Promise.Legs[1]), false)
	v := g.awaitVerdict(t, r)
	check(t, expect(v.Status == "broken" && slices.Equal(v.MissedLegs, []hexutil.Uint64{1}), "the verdict is %+v", v))
	equal(t, "the payment", v.Paid.ToInt().String(), r.Promise.Penalty.Dec())

	call[any](t, g.url, "keelhaul_claim", r)
	g.checkHonored(t, elsewhere, g.awaitAnswer(t, afresh, noRefusal))
	equal(t, "the beneficiary's balance", g.paidTo(t, a), r.Promise.Penalty.Dec())
	g.awaitCollateral(t, new(big.Int).Sub(ether(1_000_000), r.Promise.Penalty.ToBig()))
}

// admitAsQuayLags makes Quay lag by 60 s, and has the request admitted before the sequencers detect the lag. Quay lacks
// the leg, so no receipt is given. If the request is refused, admitAsQuayLags ends the lag and tries again. The caller ends
// the lag with heal.
func admitAsQuayLags(t *testing.T, network *harness.Network, g *gateway, r request) (heal func()) {
	harness.Eventually(t, "a request is quicker than the lag's detection", func() error {
		g.awaitAccepting(t, quay, true)
		_, heal = inject(t, network, devnet.Fault{Do: "lag", Target: "quay", Ms: 60_000})
		answers, err := g.post(r.delivered())
		check(t, err)
		check(t, expect(answers[0].Result == nil, "a receipt was given while Quay lacked its leg"))
		isAdmitted := answers[0].reason() == "outcome_unknown"
		if !isAdmitted {
			heal()
		}
		return expect(isAdmitted, "%w", answers[0].Error)
	})
	return heal
}

// promiseAsQuayLags is admitAsQuayLags, and returns the receipt once Quay has sealed the block without the second leg. A client
// that waits for the delivery must get no receipt, and be told that the promise has broken (G22).
func promiseAsQuayLags(
	t *testing.T, network *harness.Network, g *gateway, r request,
) (receipt *promise.Receipt, heal func()) {
	heal = admitAsQuayLags(t, network, g, r)
	harness.Eventually(t, "a client that waits for the delivery hears of the miss", func() error {
		answers, err := g.post(r.delivered())
		if err != nil {
			return err
		}
		check(t, expect(answers[0].Result == nil, "a receipt came as delivered, although Quay lacks its leg"))
		check(t, expect(answers[0].reason() != "promise_broken", "the leg on Ferrow is taken for missed"))
		return expect(strings.Contains(answers[0].Error.Message, "has broken"), "%w", answers[0].Error)
	})
	receipt = g.awaitAnswer(t, r, noRefusal)
	harness.Eventually(t, "the promised block of Quay seals", func() error {
		sealed := lastSealed(t, network, quay)
		return expect(sealed >= receipt.Promise.Legs[1].BlockNumber, "the last block is %d", sealed)
	})
	return receipt, heal
}

// TestPromisesOutliveFaults injects one fault after another, each while a promise is open. The promise must be honored
// and remembered (G1, G6). Unless all sequencers are down, new promises must be made during the fault.
// Guarantees: G1.
func TestPromisesOutliveFaults(t *testing.T) {
	t.Parallel()
	network := harness.Start(t, devnet.Options{})
	g := connect(t, network.Gateway(1)) // The fault target "gateway" means the other one.
	a := g.newAccount()
	for _, f := range []devnet.Fault{
		{Do: "kill", Target: "leader"},
		{Do: "pause", Target: "leader"},
		{Do: "isolate", Target: "leader"},
		{Do: "cut", Target: "leader"},
		{Do: "wipe", Target: "follower"},
		{Do: "rewind", Target: "leader"},
		{Do: "corrupt", Target: "follower"},
		{Do: "kill", Target: "gateway"},
		{Do: "wipe", Target: "oracle"},
		{Do: "wipe", Target: "settlement"},
		{Do: "rewind", Target: "brindle"},
	} {
		ok := t.Run(f.Do+" "+f.Target, func(t *testing.T) {
			request := bundle(a.nextTx(ferrow), a.nextTx(quay))
			open := g.promise(t, request)
			check(t, network.KeepDisks())
			since := g.promise(t, bundle(a.nextTx(ferrow)))
			targets, undo := inject(t, network, f)
			equal(t, "the number of targets", len(targets), 1)

			meanwhile := g.promise(t, bundle(a.nextTx(ferrow), a.nextTx(quay)))
			if f.Target == "leader" && f.Do != "cut" {
				check(t, expect(meanwhile.Batch.Epoch > open.Batch.Epoch,
					"epoch %d goes on without its leader", open.Batch.Epoch))
			}
			samePromise(t, g, request, open)
			g.checkHonored(t, open, since, meanwhile)
			undo()
			awaitReady(t, network.Nodes())
		})
		if !ok {
			return
		}
	}
	t.Run("kill sequencers", func(t *testing.T) { testKillAllSequencers(t, network, g) })
}

// testKillAllSequencers checks that a restart of all sequencers forgets no promise and skips no sequence number.
func testKillAllSequencers(t *testing.T, network *harness.Network, g *gateway) {
	a := g.newAccount()
	request := bundle(a.nextTx(brindle))
	before := g.promise(t, request)
	g.checkHonored(t, before)
	targets, undo := inject(t, network, devnet.Fault{Do: "kill", Target: "sequencers"})
	equal(t, "the number of targets", len(targets), 3)
	_, _, err := network.Inject(t.Context(), devnet.Fault{Do: "pause", Target: "follower"})
	check(t, expect(err != nil, "a fault found a follower among the dead"))

	held := bundle(a.nextTx(brindle))
	answers, err := g.post(held)
	check(t, err)
	check(t, expect(answers[0].Error != nil && answers[0].Error.Code == -32002,
		"with no sequencer, the answer is %+v", answers[0]))

	undo()
	samePromise(t, g, request, before)
	after := g.promise(t, held)
	equal(t, "the next sequence number", after.Promise.Sequence, before.Promise.Sequence+1)
	g.checkHonored(t, after)
}

// TestAStallOfAllSequencersHoldsUpReceiptsAndAStalledNodeCanStop checks that no receipt is signed while no sequencer
// can write (G5), and that a node with a stalled disk still exits on SIGTERM.
func TestAStallOfAllSequencersHoldsUpReceiptsAndAStalledNodeCanStop(t *testing.T) {
	t.Parallel()
	network := harness.Start(t, devnet.Options{})
	g := connect(t, network.Gateway(0))
	g.promise(t, bundle(g.newAccount().nextTx(ferrow)))
	stall := devnet.Fault{Do: "stall", Target: "sequencers"}
	_, endFirst := inject(t, network, stall)
	_, endSecond := inject(t, network, stall)
	endFirst()
	held := bundle(g.newAccount().nextTx(quay))
	answers, err := g.post(held)
	check(t, err)
	check(t, expect(answers[0].Result == nil, "a receipt came while no sequencer could write"))

	endSecond()
	g.awaitAnswer(t, bundle(g.newAccount().nextTx(brindle)), noRefusal)

	for _, target := range []string{"oracle", "quay", "settlement", "leader"} {
		names, _ := inject(t, network, devnet.Fault{Do: "stall", Target: target})
		nodes := network.Nodes()
		stopped := nodes[slices.IndexFunc(nodes, func(n devnet.Node) bool { return n.Name == names[0] })]
		check(t, syscall.Kill(stopped.PID, syscall.SIGTERM))
		harness.Eventually(t, stopped.Name+" ends", func() error {
			return expect(syscall.Kill(stopped.PID, 0) == syscall.ESRCH, "its process is still there")
		})
	}
}
