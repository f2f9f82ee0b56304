package client

import (
	"cmp"
	"context"
	"fmt"
	"math/big"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/promise"
)

// Options restrict the promise that a request accepts. The zero value asks for the defaults.
type Options struct {
	// MaxBlocksAhead is how many blocks of each chain the request accepts, from the one that is open at the call, or
	// from the chain's Min in Blocks if that is later. With 1, it accepts only that block, however often it is retried.
	// Zero means the default: the three blocks that are next when the request is admitted.
	MaxBlocksAhead uint64
	// Blocks limits the blocks on some of the request's chains. Once a Max has closed, the request ends in ErrExpired. The
	// client fills in the other bounds, unless the transactions are bound already. A Max that it chooses closes about 16 s
	// after the request is first sent, or else after the limits that are given.
	Blocks []BlockRange
	// ExpiresIn is how long after the call the request may still be admitted. It then ends in ErrExpired. It does not
	// depend on this machine's clock being right. Zero means no limit.
	ExpiresIn time.Duration
	// ExpiresAt is the same limit as a time on the sequencers' clock. If both are set, the earlier counts.
	ExpiresAt time.Time
	// MinPenalty is the lowest penalty that the request accepts, in wei. Without it, the request accepts less than its
	// fees would buy if no more is on sale: see Network.LeastPenalty.
	MinPenalty *big.Int
	// Penalty is the cover wanted, in wei. The request gets exactly that, or with MinPenalty at most that. A Pipeline
	// raises the price of the calls that have no Tip until their fees buy it.
	Penalty *big.Int
	// Beneficiary is who is paid if the promise breaks. Zero means the first transaction's sender. Any other address
	// needs that transaction to be bound: see Bind.
	Beneficiary common.Address
	// Binding says whether a Pipeline binds the transactions that it signs.
	Binding Binding
	// Salt is part of the request ID. Use a new salt to get a new promise for transactions whose promise was broken.
	Salt common.Hash
	// WaitFor says when the receipt comes. It is no term of the promise, so a repeat may name another stage.
	WaitFor ReceiptStage `json:",omitzero"`
	// Result asks for each leg's Result, for which the receipt waits up to 250 ms. Future.Results and PromiseWithResults return
	// them. It is no term of the promise.
	Result bool `json:",omitzero"`
	// MustSucceed has the legs tried on the promised state, and the request refused with ErrWouldRevert, at no cost, if one fails there.
	// It is no term of the promise: no penalty covers a revert, and a bound leg does not commit to it.
	MustSucceed Demand `json:",omitzero"`
	// OnSigned is called each time that the client has signed the request, before it sends that version. Keep the argument
	// in order to cancel, replace or repeat the request, also while it waits. If OnSigned fails, that version is not sent.
	OnSigned func(Request) error `json:"-"`
}

// A Demand says how sure a request must be that its legs succeed. The zero Demand accepts a revert.
type Demand string

const (
	// Likely tries to get a promise with no other leg between the trial and it. On a busy chain, another leg may come in between
	// after all, and make it revert.
	Likely Demand = "likely"
	// Exact admits it only if no leg at all has come in between. On a busy chain, it ends in ErrContended.
	Exact Demand = "exact"
)

// demands has the option mustSucceed of each Demand.
var demands = map[Demand]any{"": nil, Likely: true, Exact: "exact"}

// A ReceiptStage is how far a promise must have come before its receipt is returned.
type ReceiptStage string

const (
	// Committed means that most sequencers have the request on disk. It is the default. The promise breaks, and is paid, if
	// no sequencer that knows of it reaches its chains before the deadline.
	Committed ReceiptStage = "committed"
	// Delivered means that the chains have the legs on disk too, and so honor the promise even if all sequencers vanish. While a
	// chain is slow or down, the request waits, and may end in ErrOutcomeUnknown although it has a promise.
	Delivered ReceiptStage = "delivered"
)

// A BlockRange is the blocks that a request accepts on one chain, inclusive. A bound of zero is no bound.
type BlockRange struct {
	ChainID  uint64
	Min, Max promise.BlockNumber
}

func (o Options) clone() Options {
	o.Blocks, o.MinPenalty, o.Penalty = slices.Clone(o.Blocks), cloneAmount(o.MinPenalty), cloneAmount(o.Penalty)
	return o
}

// leastPenalty returns the lowest penalty that the options accept, or nil if they name none.
func (o *Options) leastPenalty() *big.Int {
	switch {
	case o.MinPenalty != nil && o.MinPenalty.Sign() != 0:
		return o.MinPenalty
	case o.MinPenalty != nil && o.Penalty != nil:
		return big.NewInt(1)
	}
	return o.Penalty
}

// checkCover refuses penalties that no request can have.
func (o *Options) checkCover() error {
	least := o.leastPenalty()
	if most := cmp.Or(o.Penalty, least); least != nil && (least.Sign() <= 0 || most.Cmp(least) < 0 || most.BitLen() > 256) {
		return fmt.Errorf("%w: a penalty is above zero, below 2^256, and not below the minimum penalty", ErrMalformed)
	}
	return nil
}

// blocksAhead returns MaxBlocksAhead as a gateway reads it.
func (o *Options) blocksAhead() uint64 {
	return min(cmp.Or(o.MaxBlocksAhead, genesis.DefaultBlocksAhead), genesis.MaxBlocksAhead)
}

// hasSameLimits reports whether two options limit a request's blocks and time alike.
func (o *Options) hasSameLimits(other *Options) bool {
	return o.MaxBlocksAhead == other.MaxBlocksAhead && slices.Equal(o.Blocks, other.Blocks) &&
		o.ExpiresIn == other.ExpiresIn && o.ExpiresAt.Equal(other.ExpiresAt)
}

// hasSameCover reports whether two options name the same beneficiary and penalties.
func (o *Options) hasSameCover(other *Options) bool {
	isEqual := func(a, b *big.Int) bool { return a == b || a != nil && b != nil && a.Cmp(b) == 0 }
	return o.Beneficiary == other.Beneficiary && isEqual(o.Penalty, other.Penalty) && isEqual(o.MinPenalty, other.MinPenalty)
}

// AbsoluteOptions returns what the options mean for a request for those chains that is made at the time called:
// MaxBlocksAhead is spelled out in Blocks, and ExpiresIn becomes ExpiresAt. Promise and Send do this by themselves. Call
// it only for Bind, or to store the result, so that another process can send the request again within the same limits.
func (c *Client) AbsoluteOptions(ctx context.Context, o Options, called time.Time, chainIDs ...uint64) (Options, error) {
	if o.ExpiresIn < 0 || (!o.ExpiresAt.IsZero() && o.ExpiresAt.UnixMilli() <= 0) {
		return o, fmt.Errorf("%w: ExpiresIn is negative, or ExpiresAt is before 1970", ErrMalformed)
	}
	if o.WaitFor != "" && o.WaitFor != Committed && o.WaitFor != Delivered {
		return o, fmt.Errorf("%w: WaitFor is %q, and not Committed or Delivered", ErrMalformed, o.WaitFor)
	}
	if _, isKnown := demands[o.MustSucceed]; !isKnown {
		return o, fmt.Errorf("%w: MustSucceed is %q, and not Likely or Exact", ErrMalformed, o.MustSucceed)
	}
	if err := o.checkCover(); err != nil {
		return o, err
	}
	if o.MaxBlocksAhead == 0 && o.ExpiresIn == 0 {
		return o, nil
	}
	if err := c.refreshNetworkIfStale(ctx); err != nil { // A gap may have moved the slots.
		return o, err
	}
	clock, err := c.readClock(ctx, chainIDs, called)
	if err != nil {
		return o, err
	}
	o = o.clone()
	if o.ExpiresIn > 0 {
		if expiry := clock.timeAt(called).Add(o.ExpiresIn); o.ExpiresAt.IsZero() || expiry.Before(o.ExpiresAt) {
			o.ExpiresAt = expiry.Truncate(time.Millisecond)
		}
		o.ExpiresIn = 0
	}
	for _, slot := range clock.slots {
		if o.MaxBlocksAhead > 0 && slices.Contains(chainIDs, slot.ChainID) {
			o.countBlocksFrom(slot.ChainID, clock.openBlockAt(c.Network(), slot, called))
		}
	}
	return o, nil
}

// countBlocksFrom narrows a chain's range of blocks to what MaxBlocksAhead allows while that block is open.
func (o *Options) countBlocksFrom(chainID uint64, open promise.BlockNumber) {
	r := o.blocksOn(chainID)
	last := max(open, r.Min) + promise.BlockNumber(o.blocksAhead()) - 1
	r.Max = min(cmp.Or(r.Max, last), last)
}

// maxCutoff is the longest time before its seal at which a block closes.
const maxCutoff = 4 * time.Second

// unmetOption describes an option that a promise does not meet, or returns "" if it meets them all.
func (n *Network) unmetOption(p *promise.Promise, o *Options) string {
	if o.MinPenalty != nil && p.Penalty.CmpBig(o.MinPenalty) < 0 {
		return fmt.Sprintf("its penalty of %s wei is below minPenalty", p.Penalty.Dec())
	}
	if o.Penalty != nil && (p.Penalty.CmpBig(o.leastPenalty()) < 0 || p.Penalty.CmpBig(o.Penalty) > 0) {
		return fmt.Sprintf("its penalty of %s wei is not the one that was asked for", p.Penalty.Dec())
	}
	latestSeal := o.ExpiresAt.Add(maxCutoff + time.Duration(o.blocksAhead())*n.longestSlot(p.Legs))
	for _, leg := range p.Legs {
		excludes := func(r BlockRange) bool {
			return r.ChainID == leg.ChainID && (leg.BlockNumber < r.Min || (r.Max > 0 && leg.BlockNumber > r.Max))
		}
		if slices.ContainsFunc(o.Blocks, excludes) {
			return fmt.Sprintf("its block %d of chain %d is not one that was asked for", leg.BlockNumber, leg.ChainID)
		}
		if !o.ExpiresAt.IsZero() && n.Seal(leg).After(latestSeal) {
			return fmt.Sprintf("its block %d of chain %d was not on offer before the expiry", leg.BlockNumber, leg.ChainID)
		}
	}
	return ""
}
