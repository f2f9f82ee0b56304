package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/big"
	"math/rand/v2"
	"time"

	"github.com/ethereum/go-ethereum/params"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/penalty"
)

// DefaultMaxGasPrice is the highest default of a Call's MaxGasPrice, in wei. At that price a plain transfer costs 0.021 ether. The default
// is 1,000 base fees, but at least 100 gwei. This bound holds even if the gateway that was dialed has overstated the base fee.
const DefaultMaxGasPrice = 1000 * params.GWei

// maxBaseFees is twice what a recipient in the highest demand costs, and lowestDefault is that at the usual base fee.
const maxBaseFees, lowestDefault = 1000, 100 * params.GWei

// raisedPriceTTL is how long the client follows a suggested price that is above the base fee. It bounds how long the
// client overpays after congestion has ended.
const raisedPriceTTL = 2 * time.Second

// suggestions are the gas prices that the gateways last suggested.
type suggestions struct {
	prices  map[uint64]uint64 // by chain ID
	fetched time.Time
}

// suggestedPrice returns the gas price to offer on a chain. If the gateways suggest the base fee, the client follows
// that suggestion until a request is refused as underpriced. So a client of uncongested chains fetches suggestions only
// once.
func (c *Client) suggestedPrice(ctx context.Context, chain Chain) uint64 {
	known := c.suggestions.Load()
	isRaised := known != nil && known.prices[chain.ChainID] > chain.BaseFee
	outdated := isRaised && time.Since(known.fetched) >= raisedPriceTTL
	if known == nil || outdated {
		shared, _, _ := c.fetches.Do("suggestions", func() (any, error) { return c.fetchSuggestions(ctx), nil })
		known = shared.(*suggestions)
	}
	return max(chain.BaseFee, known.prices[chain.ChainID])
}

// fetchSuggestions fetches and stores the suggested prices. It never fails: if no gateway answers, the client offers
// base fees, and learns the prices from refusals.
func (c *Client) fetchSuggestions(ctx context.Context) *suggestions {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	slots, _ := c.Slots(ctx)
	fresh := suggestionsOf(slots)
	c.suggestions.Store(fresh)
	return fresh
}

func suggestionsOf(slots []Slot) *suggestions {
	fresh := &suggestions{prices: map[uint64]uint64{}, fetched: time.Now()}
	for _, slot := range slots {
		fresh.prices[slot.ChainID] = slot.SuggestedGasPrice
	}
	return fresh
}

// maxGasPrice returns the highest price at which a call outbids an original, whose price no gateway has chosen.
func (c *Call) maxGasPrice() uint64 { return cmp.Or(c.MaxGasPrice, DefaultMaxGasPrice) }

// maxAskedPrice returns the highest price that a call pays on a gateway's word. No gateway can change a base fee that the Client knows.
func (c *Call) maxAskedPrice(chain Chain) uint64 {
	return cmp.Or(c.MaxGasPrice, chain.DefaultMaxGasPrice())
}

// DefaultMaxGasPrice returns the highest price that a call without a MaxGasPrice pays on the chain because a gateway says so.
func (c Chain) DefaultMaxGasPrice() uint64 {
	return max(lowestDefault, min(c.BaseFee, DefaultMaxGasPrice/maxBaseFees)*maxBaseFees)
}

// checkTip refuses a call whose Tip would take its price over its MaxGasPrice.
func (c *Call) checkTip(chain Chain) error {
	if c.Tip == nil || c.MaxGasPrice == 0 {
		return nil
	}
	price := new(big.Int).Add(c.Tip, new(big.Int).SetUint64(chain.BaseFee))
	if price.Cmp(new(big.Int).SetUint64(c.MaxGasPrice)) > 0 {
		return fmt.Errorf("%w: with its tip a call pays %s wei a gas, which is over its highest gas price", ErrMalformed, price)
	}
	return nil
}

// price returns what a call offers for each gas. A call that sets no tip offers the suggested price, up to its MaxGasPrice,
// or floor if that is higher.
func (c *Client) price(ctx context.Context, call Call, chain Chain, floor uint64) *big.Int {
	if call.Tip != nil {
		return new(big.Int).Add(call.Tip, new(big.Int).SetUint64(chain.BaseFee))
	}
	return new(big.Int).SetUint64(max(min(c.suggestedPrice(ctx, chain), call.maxAskedPrice(chain)), floor))
}

// highestDemand returns the highest price that a refusal can make a request's draft pay. A penalty lifts the default limit to the
// price at which the legs on that chain alone buy it, since the book asks that beside a chain's own ether.
func (f *Future) highestDemand(n *Network, d *draft) uint64 {
	o := f.copies.sent
	if d.MaxGasPrice != 0 || o.Penalty == nil || o.Penalty.Cmp(n.MaxPenalty) > 0 {
		return d.maxAskedPrice(d.chain)
	}
	var gas uint64
	for _, other := range f.drafts {
		if other.chain.ChainID == d.chain.ChainID {
			gas += other.paidGas(o.binds(len(f.drafts)))
		}
	}
	price := penalty.Least(n.rates().PriceToBuy(amountOf(o.Penalty), gas), uint256.Int{math.MaxUint64})
	return max(d.maxAskedPrice(d.chain), price.Uint64())
}

// headerBaseFee returns the base fee that the chain's blocks show, to which a transaction's tip is added.
func (c Chain) headerBaseFee() uint64 {
	if c.EVM {
		return genesis.EVMBaseFee
	}
	return c.BaseFee
}

// PaidGas returns the gas for which a transaction surely pays on the chain, and which therefore buys its penalty.
func (c Chain) PaidGas(tx *types.Transaction) uint64 {
	if c.EVM {
		return minGas(tx.Data())
	}
	return tx.Gas()
}

// feeChoices is how many pairs of tip and fee cap uniqueFees chooses from. It must not grow with the base fee, which a
// gateway states: if that overstates it, a call with a Tip overpays by up to feeChoices wei a gas.
const feeChoices = 1 << 24

// uniqueFees returns a tip and a fee cap, chosen at random from those that pay exactly price. A nonce is used again
// after a broken promise or an unknown outcome. Without the random choice, an equal call would then be the very same
// transaction, and one payment would be confirmed for two requests.
func uniqueFees(price *big.Int, baseFee uint64) (tip, feeCap *big.Int) {
	return taggedFees(price, baseFee, rand.Uint64N(feeChoices))
}

// tagOf returns which of the feeChoices a tip and a fee cap are, at whatever price.
func tagOf(tip, feeCap *big.Int) uint64 {
	sum := new(big.Int).Add(tip, feeCap)
	return sum.Mod(sum, big.NewInt(feeChoices)).Uint64()
}

// taggedFees returns the tip and the fee cap that pay exactly price, and of which tagOf gives that tag.
func taggedFees(price *big.Int, baseFee, tag uint64) (tip, feeCap *big.Int) {
	tip = new(big.Int).Sub(price, new(big.Int).SetUint64(baseFee))
	if tip.Sign() < 0 {
		return new(big.Int), price // The transaction will be refused.
	}
	spare := new(big.Int).SetUint64((tag - tagOf(tip, price)) % feeChoices)
	if baseFee < feeChoices {
		// There are too few tips to choose from. A higher cap is not paid either, but the balance must cover it.
		return tip, spare.Add(spare, price)
	}
	// The cap keeps a higher tip from being paid.
	return tip.Add(tip, spare), price
}

// withHeadroom returns what to offer after a refusal that demanded price. It adds half, because the price may rise
// further before the request arrives again.
func withHeadroom(price uint64) uint64 {
	return max(price, price+price/2) // The sum may overflow.
}

// toSignAgain returns the requests that were underpriced and may pay more, and the requests that were refused only
// because the former left a gap in the nonces. It raises floors, the lowest price to offer for each chain ID, to what
// the refusals demanded plus headroom.
func toSignAgain(n *Network, requests []*Future, floors map[uint64]uint64) (again []*Future) {
	hasGap := map[uint64]bool{} // by chain ID
	for _, future := range requests {
		refusal, refused := errors.AsType[*Error](future.err)
		switch {
		case !refused:
			continue
		case (refusal.Reason == ErrUnderpriced || refusal.Reason == ErrAccountLimit) &&
			future.mayPay(n, refusal.ChainID, refusal.MinGasPrice):
			floors[refusal.ChainID] = max(floors[refusal.ChainID], withHeadroom(refusal.MinGasPrice))
		case refusal.Reason == ErrNonceTooHigh && hasGap[refusal.ChainID]:
		default:
			continue
		}
		again = append(again, future)
		for _, tx := range future.request.Txs {
			hasGap[tx.ChainId().Uint64()] = true
		}
	}
	return again
}

// mayPay reports whether some call of the request offered less than price on that chain, and is allowed to offer price.
// A refusal does not say which leg was underpriced, so a leg that may not pay more can be one that need not.
func (f *Future) mayPay(n *Network, chainID, price uint64) bool {
	chain, _ := n.ChainByID(chainID)
	for i, tx := range f.request.Txs {
		offeredLess := tx.ChainId().Uint64() == chainID && chain.pricePaid(tx).Cmp(new(big.Int).SetUint64(price)) < 0
		if offeredLess && f.drafts[i].Tip == nil && f.highestDemand(n, &f.drafts[i]) >= price {
			return true
		}
	}
	return false
}
