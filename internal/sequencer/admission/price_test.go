package admission

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
)

const bigGas = 1 << 24

// newMarket returns a rig with the default block size and prices, and rich senders.
func newMarket(t *testing.T) *rig {
	return newRig(t, func(g *genesis.Genesis) {
		defaults := genesis.Default(time.Unix(1000, 0))
		g.Chains = defaults.Chains[:2]
		g.InitialBalance = defaults.InitialBalance
		g.AccountGasShareBps = defaults.AccountGasShareBps
		g.BacklogSurcharge = defaults.BacklogSurcharge
		g.RecipientSurcharge = defaults.RecipientSurcharge
	})
}

// A stuffer buys space on Ferrow at the lowest price that the book will take.
type stuffer struct {
	*rig
	nonce uint64
	shape spend
	legs  int
	// oneRecipient sends every leg to the same address. Otherwise the recipients take turns.
	oneRecipient bool
}

// buy asks for one bundle, and returns what that cost. It returns 0 if the bundle would cost more than limit.
func (s *stuffer) buy(limit float64) (wei float64) {
	price := s.genesis.Chains[ferrow].BaseFee
	for {
		var spends []spend
		for i := range uint64(s.legs) {
			leg := s.shape
			leg.from = 200
			leg.nonce = s.nonce + i
			leg.price = price
			if !s.oneRecipient {
				leg.to = byte(leg.nonce)
			}
			spends = append(spends, leg)
		}
		request := s.request(spends...)
		request.MaxBlocksAhead = genesis.MaxBlocksAhead
		cost := float64(price) * float64(s.shape.gas) * float64(s.legs)
		if cost > limit {
			return 0
		}
		switch d := s.ask(request); d.Refusal {
		case refusal.None:
			s.nonce += uint64(s.legs)
			return cost
		case refusal.Underpriced:
			if d.Number <= price {
				s.Fatalf("%d wei was refused, and the minimum is %d", price, d.Number)
			}
			price = d.Number
		default:
			return 0
		}
	}
}

// Guarantees: G15.
func TestTenEtherABlockShutsNobodyOut(t *testing.T) {
	for name, s := range map[string]*stuffer{
		"by gas":                   {shape: spend{gas: bigGas}, legs: 16},
		"by gas, in small pieces":  {shape: spend{gas: bigGas}, legs: 1},
		"by bytes":                 {shape: spend{gas: 1_350_000, data: 130_000}, legs: 16},
		"a share":                  {shape: spend{gas: 15_600_000}, legs: 8, oneRecipient: true},
		"a share, in small pieces": {shape: spend{gas: bigGas / 2}, legs: 1, oneRecipient: true},
	} {
		t.Run(name, func(t *testing.T) {
			s.rig = newMarket(t)
			var honestNonce, highest uint64
			for range 8 {
				left := 10e18
				for cost := s.buy(left); cost > 0; cost = s.buy(left) {
					left -= cost
					price := s.Slot(ferrow, &s.windows[ferrow]).SuggestedGasPrice
					p := s.promised(spend{from: 1, nonce: honestNonce, price: price})
					if p.Penalty.Gt(s.genesis.LargePenalty) {
						t.Fatalf("a transfer at the suggested %d wei has a large penalty", price)
					}
					honestNonce++
					highest = max(highest, price)
				}
				s.windows[ferrow].First++
			}
			if highest < 10*gwei {
				t.Fatalf("the suggested price rose only to %d wei, so the stuffer was too weak", highest)
			}
		})
	}
}

func TestTheBaseFeeBuysTheFirstBlockAndHalfAShare(t *testing.T) {
	r := newMarket(t)
	base := r.genesis.Chains[ferrow].BaseFee
	const tenth = 2e9 / 10
	r.promised(spend{from: 1, to: 9, gas: 2 * tenth, price: base})
	if slot := r.Slot(ferrow, &r.windows[ferrow]); slot.MinGasPrice != base || slot.SuggestedGasPrice != base {
		t.Fatalf("an uncongested chain has %+v", slot)
	}
	crossing := []spend{{from: 2, to: 9, gas: tenth, price: base}, {from: 2, nonce: 1, to: 9, gas: tenth, price: base}}
	r.refused(refusal.Underpriced, r.request(crossing...))
	r.promised(spend{from: 2, to: 9, gas: tenth, price: base}) // The recipient had used under half its share.
	r.refused(refusal.Underpriced, r.request(spend{from: 3, to: 9, price: base}))
	r.promised(spend{from: 3, to: 8, gas: 4 * tenth, price: base})
	r.at(r.promised(spend{from: 4, to: 7, gas: 3 * tenth, price: base}).Legs[0], 5, 3)

	// Half of the second block costs 48 * 0.5^3 base fees on top.
	half := spend{from: 5, to: 6, gas: 5 * tenth, price: 7*base - 1}
	d := r.refused(refusal.Underpriced, r.request(spend{chain: quay, from: 5}, half))
	if d.Number != 7*base || d.Chain != ferrow {
		t.Fatalf("the refusal is %+v", d)
	}
	half.price++
	r.at(r.promised(half).Legs[0], 6, 0)

	quoted := r.Slot(ferrow, &r.windows[ferrow]).MinGasPrice
	r.refused(refusal.Underpriced, r.request(spend{from: 6, price: quoted - 1}))
	r.promised(spend{from: 6, price: quoted})
	r.windows[ferrow].First++
	r.promised(spend{from: 7, price: base})
}

// tenth is a tenth of a block's gas.
const tenth = 2e9 / 10

// newSpilledMarket returns a market in which a spill has left a fifth of the first block unused, and its base fee.
func newSpilledMarket(t *testing.T) (*rig, uint64) {
	r := newMarket(t)
	base := r.genesis.Chains[ferrow].BaseFee
	r.promised(spend{from: 1, to: 1, gas: 4 * tenth, price: base})
	r.promised(spend{from: 2, to: 2, gas: 4 * tenth, price: base})
	r.at(r.promised(spend{from: 3, to: 3, gas: 3 * tenth, price: 3 * base}).Legs[0], 6, 0)
	return r, base
}

func TestTheRoomThatASpillLeavesBehindCostsTheBaseFee(t *testing.T) {
	r, base := newSpilledMarket(t)
	r.save(0)
	r.restart()
	if quoted := r.Slot(ferrow, &r.windows[ferrow]).MinGasPrice; quoted != base {
		t.Fatalf("with a fifth of the first block unused, a transfer costs %d wei", quoted)
	}
	r.at(r.promised(spend{from: 4, to: 4, gas: 2 * tenth, price: base}).Legs[0], 6, 1)
	r.refused(refusal.Underpriced, r.request(spend{from: 5, to: 5, price: base}))
}

func TestRequestsThatPaidTheSurchargeUseNoneOfTheRoomLeftBehind(t *testing.T) {
	r, base := newSpilledMarket(t)
	r.at(r.promised(spend{from: 4, to: 4, gas: 3 * tenth, price: 12 * base}).Legs[0], 6, 1)
	r.at(r.promised(spend{from: 5, to: 5, gas: tenth, price: base}).Legs[0], 6, 2)
	r.save(0)
	r.restart()
	r.at(r.promised(spend{from: 6, to: 6, gas: tenth, price: base}).Legs[0], 6, 3)
	r.refused(refusal.Underpriced, r.request(spend{from: 7, to: 7, price: base}))
}

func TestThePriceInABundlesRefusalAdmitsTheBundle(t *testing.T) {
	r := newMarket(t)
	const percentOfAShare = 1e9 / 100
	r.promised(spend{from: 1, to: 1, gas: 55 * percentOfAShare})
	r.promised(spend{from: 2, to: 2, gas: 60 * percentOfAShare})
	bundle := func(price uint64) []spend {
		return []spend{{from: 3, to: 1, price: price}, {from: 4, to: 2, price: price}}
	}
	d := r.refused(refusal.Underpriced, r.request(bundle(r.genesis.Chains[ferrow].BaseFee)...))
	r.refused(refusal.Underpriced, r.request(bundle(d.Number-1)...))
	r.promised(bundle(d.Number)...)
}
