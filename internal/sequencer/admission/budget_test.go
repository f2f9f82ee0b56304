package admission

import (
	"encoding/binary"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/promise"
)

// A budgetRig's chains have a budget of 100 maximum penalties. That buys 25 large penalties of the maximum size, and
// 300 ordinary ones at the threshold.
type budgetRig struct {
	*rig
}

const (
	ordinaryPrice = 100 * gwei
	largePrice    = 4 * ordinaryPrice
	topOrdinary   = 10 * 21_000 * ordinaryPrice
	topLarge      = 4 * topOrdinary
)

// newBudgetRig returns a rig with an escrow of 100 ether, in which only the chains' budgets for penalties limit the
// requests: blocks and balances are large, and one beneficiary may reserve the whole escrow. A loss is remembered for
// 10 settlement blocks.
func newBudgetRig(t *testing.T) *budgetRig {
	return &budgetRig{rig: newRig(t, func(g *genesis.Genesis) {
		g.Escrow = genesis.Ether(100)
		g.InitialBalance = genesis.Ether(1000)
		g.BeneficiaryExposureBps = 10_000
		g.LargePenalty = uint256.NewInt(topOrdinary)
		g.MaxPenalty = uint256.NewInt(topLarge)
		g.LossMemoryBlocks = 10
		g.Chains[ferrow].GasLimit = 2e9
		g.Chains[quay].GasLimit = 2e9
	})}
}

// buyAll buys promises that name the chains until one is refused, and returns how many it got.
func (r *budgetRig) buyAll(price uint64, chains ...int) (count uint32) {
	for {
		var spends []spend
		for _, chain := range chains {
			nonce := r.chains[chain].nextNonce(common.Address{1})
			spends = append(spends, spend{chain: chain, from: 1, nonce: nonce, price: price / uint64(len(chains))})
		}
		request := r.request(spends...)
		binary.BigEndian.PutUint64(request.Salt[:], uint64(r.NextSequence))
		if d := r.ask(request); d.Refusal == refusal.ExposureLimit {
			return count
		} else if d.Refusal != refusal.None {
			r.Fatal(d.Refusal)
		}
		count++
	}
}

// sells checks that the number of promises made, got, equals want.
func (r *budgetRig) sells(what string, got, want uint32) {
	r.Helper()
	if got != want {
		r.Fatalf("sold %d %s, want %d", got, what, want)
	}
}

// offers checks the largest penalty, in wei, that a chain's slot offers.
func (r *budgetRig) offers(chain int, want uint64) {
	r.Helper()
	if got := r.Slot(chain, &r.windows[chain]).MaxPenalty; !got.Eq(uint256.NewInt(want)) {
		r.Fatalf("the largest penalty on offer is %s, want %d", got.Dec(), want)
	}
}

func TestLargePenaltiesHaveAQuarterOfTheBudgetAndNeedAHealthyChain(t *testing.T) {
	r := newBudgetRig(t)
	r.windows[ferrow].Healthy = false
	r.offers(ferrow, topOrdinary)
	r.sells("large penalties on a troubled chain", r.buyAll(largePrice, quay, ferrow), 0)
	r.windows[ferrow].Healthy = true
	r.offers(ferrow, topLarge)
	r.sells("large penalties", r.buyAll(largePrice, ferrow), 25)
	r.offers(ferrow, topOrdinary)
	r.sells("ordinary penalties", r.buyAll(ordinaryPrice, ferrow), 300)
	r.offers(ferrow, 0)
	r.offers(quay, topLarge)

	r.finalize(ferrow, protocol.Inclusion{Block: 5, End: 325})
	r.apply(Entry{ElapsedMs: largeTurnoverMs})
	r.sells("large penalties after those were honored", r.buyAll(largePrice, ferrow), 25)
}

func TestALossCountsAgainstOnlyItsChainUntilThatHasBeenHealthyForLong(t *testing.T) {
	r := newBudgetRig(t)
	r.sells("bundles", r.buyAll(ordinaryPrice, ferrow, quay), 300)
	r.windows[ferrow].Healthy = false
	r.finalize(quay, protocol.Inclusion{Block: 5, End: 300})
	r.finalize(ferrow, protocol.Inclusion{Block: 5, End: 110, Voids: []promise.Position{1, 2, 3, 4, 5, 6, 7, 8, 9, 10}})
	for range 20 {
		r.sendStatus()
	}
	r.sells("penalties on the chain that kept its legs", r.buyAll(ordinaryPrice, quay), 300)
	r.offers(quay, topLarge)
	r.sells("penalties on the chain that lost 200", r.buyAll(ordinaryPrice, ferrow), 100)

	r.windows[ferrow].Healthy = true
	r.sendStatus()
	r.sells("penalties after one healthy block", r.buyAll(ordinaryPrice, ferrow), 30)
	for range 8 {
		r.sendStatus()
	}
	r.offers(ferrow, topOrdinary)
	r.sendStatus()
	r.offers(ferrow, topLarge)
}

func TestOneLostLargePenaltyEndsTheirSale(t *testing.T) {
	r := newBudgetRig(t)
	r.promised(spend{from: 2, price: ordinaryPrice / 2}, spend{from: 2, nonce: 1, price: ordinaryPrice / 2})
	r.finalize(ferrow, protocol.Inclusion{Block: 5})
	if lost := r.chains[ferrow].Budget.Lost; lost.Uint64() != topOrdinary {
		t.Fatalf("a promise with two missed legs counts as %s", lost.Dec())
	}
	r.offers(ferrow, topLarge)
	r.promised(spend{from: 3, price: ordinaryPrice + 1})
	r.finalize(ferrow, protocol.Inclusion{Block: 6})
	r.offers(ferrow, topOrdinary)
}

func TestPenaltiesPaidAtTheDeadlineStayInTheBudget(t *testing.T) {
	r := newBudgetRig(t)
	r.sells("penalties", r.buyAll(ordinaryPrice, ferrow), 300)
	r.windows[ferrow].Healthy = false
	for r.Height <= r.chains[ferrow].blocks[0].Deadline {
		r.sendStatus()
	}
	r.sells("penalties while the block is not final", r.buyAll(ordinaryPrice, ferrow), 0)
	r.finalize(ferrow, protocol.Inclusion{Block: 5, End: 300})
	r.sells("penalties once it has become final too late", r.buyAll(ordinaryPrice, ferrow), 0)
}

func TestLargePenaltiesSellAtALimitedRate(t *testing.T) {
	r := newBudgetRig(t)
	r.status.Escrow = new(uint256.Int).Mul(uint256.NewInt(topLarge), uint256.NewInt(1_200_000)) // a quarter holds 600
	r.sendStatus()
	r.sells("large penalties at once", r.buyAll(largePrice, ferrow), 25)
	r.apply(Entry{ElapsedMs: 80})
	r.sells("large penalties in the next 80 ms", r.buyAll(largePrice, ferrow), 16)
	r.apply(Entry{ElapsedMs: 60_000})
	r.sells("large penalties after a quiet minute", r.buyAll(largePrice, ferrow), 25)
}

func TestABlockThatWasFinalInTimeIsNoLossHoweverLateTheBookHearsOfIt(t *testing.T) {
	r := newBudgetRig(t)
	p := r.promised(spend{from: 2, price: largePrice})
	r.status.Height = p.Deadline + 10
	r.finalize(ferrow, protocol.Inclusion{Block: 5, End: 1, FinalAt: p.Deadline})
	r.offers(ferrow, topLarge)
}

func TestAMissThatIsFinalAtItsDeadlineIsCounted(t *testing.T) {
	r := newBudgetRig(t)
	// Ferrow's legs use up one entry's steps for closing legs, so the sweep gets to Quay's promise first.
	p := r.promised(spend{chain: quay, from: 2, price: ordinaryPrice})
	for nonce := range uint64(cleanupStepsWhenIdle) {
		r.promised(spend{from: 3, nonce: nonce})
	}
	r.status.Height = p.Deadline - 1
	r.status.Chains[quay].Final = 5
	r.windows[quay].Healthy = false
	r.finalize(ferrow, protocol.Inclusion{Block: 5, End: cleanupStepsWhenIdle, FinalAt: 11})
	if lost := r.chains[quay].Budget.Lost; lost.Uint64() != topOrdinary {
		t.Fatalf("the miss counts as %s", lost.Dec())
	}
}
