package e2e

import (
	"context"
	"math/big"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/e2e/harness"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/testing/devnet"
	"github.com/keelhaul/keelhaul/promise"
)

// A watcher is a user who looks for outages in order to buy penalties that are sure to be paid. The network in these
// tests has a small budget for penalties, so that a few hundred requests reach the budget. Amounts are in milliether.
const (
	ordinaryPenalty = 50  // ordinaryPenalty is the highest penalty that is not large, by default.
	largePenalty    = 100 // largePenalty is the network's maxPenalty.
	chainBudget     = 100 * largePenalty
	largeBudget     = chainBudget / 4
	ordinaryBudget  = chainBudget - largeBudget

	// lossMemoryBlocks is the default number of settlement blocks in which a lost budget is restored.
	lossMemoryBlocks = 300

	milliether = params.Ether / 1000
	// Large penalties must go off sale within silenceLimit if a chain stops answering, and within finalityLimit if its
	// blocks stop becoming final.
	silenceLimit, finalityLimit = 100 * time.Millisecond, 3 * time.Second
)

// startWatchedNetwork starts a network with an escrow of 1,000 ether, a maximum penalty of largePenalty milliether and
// a grace period of 24 settlement blocks. It also returns a client of the first gateway.
func startWatchedNetwork(t *testing.T) (*harness.Network, *gateway) {
	network := harness.Start(t, devnet.Options{Genesis: func(g *genesis.Genesis) {
		g.Escrow, g.MaxPenalty = genesis.Ether(1000), uint256.NewInt(largePenalty*milliether)
		g.GraceBlocks = 24
	}})
	return network, connect(t, network.Gateway(0))
}

// offers signs requests that each carry the given penalty, and each come from a new address.
func (g *gateway) offers(chain, count int, penalty uint64) (requests []request) {
	const gasLimit, penaltyMultiple = 100_000, 10
	price := penalty * milliether / penaltyMultiple / gasLimit
	for range count {
		requests = append(requests, bundle(g.newAccount().nextTx(chain, gas(gasLimit), gasPrice(price))))
	}
	return requests
}

// purchase holds the receipts and refusals of some requests.
type purchase struct {
	receipts []*promise.Receipt
	refusals map[string]int
}

// buy sends the requests once, and returns their receipts and refusals.
func (g *gateway) buy(t *testing.T, requests []request) purchase {
	t.Helper()
	answers, err := g.post(requests...)
	check(t, err)
	return purchaseOf(answers)
}

// purchaseOf collects the receipts among the answers, and counts the refusals by reason.
func purchaseOf(answers []answer) purchase {
	p := purchase{refusals: map[string]int{}}
	for _, a := range answers {
		if a.Error == nil {
			p.receipts = append(p.receipts, a.Result)
		} else {
			p.refusals[a.reason()]++
		}
	}
	return p
}

// buyLarge waits until a chain sells maxPenalty, and buys it once.
func (g *gateway) buyLarge(t *testing.T, chain int) *promise.Receipt {
	t.Helper()
	r := g.awaitAnswer(t, g.offers(chain, 1, largePenalty)[0], noRefusal)
	equal(t, "the penalty", r.Promise.Penalty.Uint64(), largePenalty*milliether)
	return r
}

// paidFor waits for the verdicts, and returns what they paid in milliether.
func (g *gateway) paidFor(t *testing.T, receipts []*promise.Receipt) uint64 {
	t.Helper()
	paid := new(big.Int)
	for _, r := range receipts {
		v := g.awaitVerdict(t, r)
		paid.Add(paid, v.Paid.ToInt())
	}
	return paid.Div(paid, big.NewInt(milliether)).Uint64()
}

// noneSold marks the test as failed if anything was sold. The test continues, to find out what the sale costs.
func noneSold(t *testing.T, what string, p purchase) {
	t.Helper()
	if len(p.receipts) > 0 {
		t.Errorf("%d %s were sold; refusals: %v", len(p.receipts), what, p.refusals)
	}
}

// withinBudget checks that paid, in milliether, does not exceed a chain's budget for penalties.
func withinBudget(t *testing.T, what string, paid uint64) {
	t.Helper()
	t.Logf("%s cost %d milliether, of a budget of %d", what, paid, chainBudget)
	if paid > chainBudget {
		t.Errorf("%s cost more than the budget", what)
	}
}

// TestAWatcherGainsLittleWhenAChainStops kills one chain and pauses another, and buys penalties as soon as a user could
// notice. No large penalty is sold, and neither outage costs more than the chain's budget (G14).
// Guarantees: G14.
func TestAWatcherGainsLittleWhenAChainStops(t *testing.T) {
	t.Parallel()
	network, g := startWatchedNetwork(t)
	g.checkHonored(t, g.buyLarge(t, quay), g.buyLarge(t, brindle))

	// watch stops a chain, and buys all penalties on sale as soon as the chain fails to answer within silenceLimit.
	watch := func(do string, chain int) (large, ordinary purchase) {
		largeOffers := g.offers(chain, 40, largePenalty)
		ordinaryOffers := g.offers(chain, 2*chainBudget/ordinaryPenalty, ordinaryPenalty)
		g.awaitLargeOnSale(t, chain)
		inject(t, network, devnet.Fault{Do: do, Target: g.Chains[chain].Name})
		harness.Eventually(t, "the watcher sees the outage", func() error {
			ctx, cancel := context.WithTimeout(t.Context(), silenceLimit)
			defer cancel()
			err := jsonrpc.Call(ctx, g.chainURL(chain), nil, "eth_blockNumber")
			return expect(err != nil, "the chain answers")
		})
		return g.buy(t, largeOffers), g.buy(t, ordinaryOffers)
	}

	largeOfDead, ordinaryOfDead := watch("kill", quay)
	noneSold(t, "large penalties on a dead chain", largeOfDead)
	noneSold(t, "ordinary penalties on a dead chain", ordinaryOfDead)
	largeOfPaused, ordinaryOfPaused := watch("pause", brindle)
	noneSold(t, "large penalties on a paused chain", largeOfPaused)

	t.Run("large penalties do not displace ordinary ones", func(t *testing.T) { fillLargeBudget(t, g, ferrow) })

	withinBudget(t, "the dead chain", g.paidFor(t, slices.Concat(largeOfDead.receipts, ordinaryOfDead.receipts)))
	withinBudget(t, "the paused chain", g.paidFor(t, slices.Concat(largeOfPaused.receipts, ordinaryOfPaused.receipts)))
}

// awaitLargeOnSale waits until a chain offers promises with the maximum penalty.
func (g *gateway) awaitLargeOnSale(t *testing.T, chain int) {
	t.Helper()
	harness.Eventually(t, "keelhaul_slots offers maxPenalty", func() error {
		offered := g.quote(t, chain).MaxPenalty
		return expect(offered.ToInt().Uint64() == largePenalty*milliether, "it offers %v", offered.ToInt())
	})
}

// fillLargeBudget asks, in one JSON-RPC batch, for twice the large penalties that a healthy chain may sell, and then
// for all the ordinary ones. A busy machine can take large penalties off sale for a moment, so fillLargeBudget repeats
// the requests until the large penalties have filled their part of the budget.
func fillLargeBudget(t *testing.T, g *gateway, chain int) {
	const largeFit, ordinaryFit = largeBudget / largePenalty, ordinaryBudget / ordinaryPenalty
	harness.Eventually(t, "the large penalties fill their quarter", func() error {
		answers, err := g.post(slices.Concat(g.offers(chain, 2*largeFit, largePenalty),
			g.offers(chain, ordinaryFit, ordinaryPenalty))...)
		check(t, err)
		large, ordinary := purchaseOf(answers[:2*largeFit]), purchaseOf(answers[2*largeFit:])
		equal(t, "the number of ordinary requests that met exposure_limit", ordinary.refusals["exposure_limit"], 0)

		// The promises of one block are all open at once.
		soldInBlock := map[uint64]int{}
		for _, r := range large.receipts {
			soldInBlock[uint64(r.Promise.Legs[0].BlockNumber)]++
		}
		for block, sold := range soldInBlock {
			check(t, expect(sold <= largeFit,
				"block %d has %d large penalties, and a quarter of the budget is %d", block, sold, largeFit))
		}

		equal(t, "what a healthy chain cost", g.paidFor(t, slices.Concat(large.receipts, ordinary.receipts)), 0)
		filled := len(large.receipts) >= largeFit && len(ordinary.receipts) == ordinaryFit
		return expect(filled, "large ones met %v, and ordinary ones %v", large.refusals, ordinary.refusals)
	})
}

// TestAWatcherGainsLittleWhenBlocksDoNotReachSettlement buys penalties while no block can become final. The outage
// costs at most the chain's budget, which is then restored only gradually (G14).
// Guarantees: G14.
func TestAWatcherGainsLittleWhenBlocksDoNotReachSettlement(t *testing.T) {
	t.Parallel()
	harness.TakeCores(t, harness.BusyNetwork)
	network, g := startWatchedNetwork(t)
	largeOffers := g.offers(otterby, 40, largePenalty)
	ordinaryOffers := g.offers(otterby, 2*chainBudget/ordinaryPenalty, ordinaryPenalty)

	// Somebody buys a large penalty on Quay in the first moments of the outage, before anyone can know of it.
	var early purchase
	var heal func()
	harness.Eventually(t, "a request is quicker than the outage's detection", func() error {
		offer := g.offers(quay, 1, largePenalty)
		g.awaitLargeOnSale(t, otterby)
		_, heal = inject(t, network, devnet.Fault{Do: "cut", Target: "settlement"})
		early = g.buy(t, offer)
		if len(early.receipts) == 0 {
			heal()
		}
		return expect(len(early.receipts) == 1, "it met %v", early.refusals)
	})

	// Otterby's next block seals after the cut, so it cannot become final.
	stuck := lastSealed(t, network, otterby) + 1
	seal := time.UnixMilli(network.Config.Genesis.SealMs(otterby, stuck))
	time.Sleep(time.Until(seal.Add(finalityLimit + silenceLimit)))

	large := g.buy(t, largeOffers)
	noneSold(t, "large penalties", large)
	honest := g.promise(t, bundle(g.newAccount().nextTx(otterby)))
	ordinary := purchaseOf(g.sendUntilDecided(t, g.post, ordinaryOffers...))
	if ordinary.refusals["exposure_limit"] == 0 {
		t.Errorf("%d ordinary penalties did not reach the budget; refusals: %v", len(ordinary.receipts),
			ordinary.refusals)
	}

	paid := g.paidFor(t, slices.Concat(large.receipts, ordinary.receipts, []*promise.Receipt{honest}))
	withinBudget(t, "the outage", paid)
	check(t, expect(paid >= ordinaryBudget-ordinaryPenalty, "the outage was too short to test the budget"))
	equal(t, "what the early buyer was paid", g.paidFor(t, early.receipts), largePenalty)

	// The outage ends. Ferrow has lost nothing, and Quay has lost a large penalty.
	healedAt := g.settlementHeight(t)
	heal()
	g.checkHonored(t, g.buyLarge(t, ferrow), g.promise(t, bundle(g.newAccount().nextTx(quay))))
	g.refuses(t, g.offers(quay, 1, largePenalty)[0], -32003, "exposure_limit")
	offered := g.quote(t, quay).MaxPenalty
	equal(t, "the largest penalty that Quay offers", offered.ToInt().Uint64(), ordinaryPenalty*milliether)

	// Otterby's budget is restored only gradually, so a second outage cannot pay as much at once.
	again := purchaseOf(g.sendUntilDecided(t, g.post,
		g.offers(otterby, ordinaryBudget/ordinaryPenalty, ordinaryPenalty)...))
	restored := (g.settlementHeight(t) - healedAt) * ordinaryBudget / lossMemoryBlocks
	sold := uint64(len(again.receipts)) * ordinaryPenalty
	check(t, expect(paid+sold <= ordinaryBudget+restored,
		"after a loss of %d milliether, %d more were sold, and %d restored", paid, sold, restored))
}

// settlementHeight returns the number of the latest settlement block.
func (g *gateway) settlementHeight(t *testing.T) uint64 {
	t.Helper()
	return uint64(call[struct{ Number hexutil.Uint64 }](t, g.url, "keelhaul_getSettlementBlock", "latest").Number)
}
