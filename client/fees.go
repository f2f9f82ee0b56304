package client

import (
	"cmp"
	"context"
	"errors"
	"math/big"
	"time"

	"github.com/ethereum/go-ethereum/params"
)

// DefaultMaxGasPrice is the MaxGasPrice of a Call that sets none, in wei. At that price a plain transfer costs
// 0.021 ether.
const DefaultMaxGasPrice = 1000 * params.GWei

// raisedPriceLife is how long a suggestion above the base fee is followed. It bounds how long a client overpays
// after a chain has calmed down.
const raisedPriceLife = 2 * time.Second

// suggestions are the gas prices that the gateways last suggested.
type suggestions struct {
	prices map[uint64]uint64 // by chain id
	asked  time.Time
}

// suggestedPrice returns the gas price to offer on a chain. A suggestion of the base fee is followed until a
// request is underpriced, so a client of uncongested chains asks only once.
func (c *Client) suggestedPrice(ctx context.Context, chain Chain) uint64 {
	known := c.suggestions.Load()
	outdated := known != nil && known.prices[chain.ChainID] > chain.BaseFee && time.Since(known.asked) >= raisedPriceLife
	if known == nil || outdated {
		shared, _, _ := c.renewals.Do("suggestions", func() (any, error) { return c.askForSuggestions(ctx), nil })
		known = shared.(*suggestions)
	}
	return max(chain.BaseFee, known.prices[chain.ChainID])
}

// askForSuggestions never fails. Without an answer the client offers base fees, and learns prices from refusals.
func (c *Client) askForSuggestions(ctx context.Context) *suggestions {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	slots, _ := c.Slots(ctx)
	fresh := &suggestions{prices: map[uint64]uint64{}, asked: time.Now()}
	for _, slot := range slots {
		fresh.prices[slot.ChainID] = slot.SuggestedGasPrice
	}
	c.suggestions.Store(fresh)
	return fresh
}

func (c *Call) maxGasPrice() uint64 { return cmp.Or(c.MaxGasPrice, DefaultMaxGasPrice) }

// fees returns a call's tip and fee cap. A call that sets no tip offers at least floor, up to its MaxGasPrice.
func (c *Client) fees(ctx context.Context, call Call, chain Chain, floor uint64) (tip, feeCap *big.Int) {
	if call.Tip != nil {
		return call.Tip, new(big.Int).Add(call.Tip, new(big.Int).SetUint64(chain.BaseFee))
	}
	price := min(max(c.suggestedPrice(ctx, chain), floor), call.maxGasPrice())
	return new(big.Int).SetUint64(price - min(price, chain.BaseFee)), new(big.Int).SetUint64(price)
}

// withHeadroom returns what to offer after a refusal that asked for price, which may rise further meanwhile.
func withHeadroom(price uint64) uint64 {
	return max(price, price+price/2) // The sum may overflow.
}

// toSignAgain returns the requests that were underpriced and may pay more, with those that were refused only for
// the nonces that these left unused. It raises floors, by chain id, to what the refusals asked.
func toSignAgain(requests []*Future, floors map[uint64]uint64) (again []*Future) {
	hasGap := map[uint64]bool{} // by chain id
	for _, future := range requests {
		refusal, refused := errors.AsType[*Error](future.err)
		switch {
		case !refused:
			continue
		case refusal.Reason == ErrUnderpriced && future.mayPay(refusal.ChainID, refusal.MinGasPrice):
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

// mayPay reports whether the request offered less than price on that chain, and every call that did may offer it.
func (f *Future) mayPay(chainID, price uint64) bool {
	offeredLess := false
	for i, tx := range f.request.Txs {
		if tx.ChainId().Uint64() != chainID || tx.GasFeeCapIntCmp(new(big.Int).SetUint64(price)) >= 0 {
			continue
		}
		if f.calls[i].Tip != nil || f.calls[i].maxGasPrice() < price {
			return false
		}
		offeredLess = true
	}
	return offeredLess
}
