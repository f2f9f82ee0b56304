package resolver

import (
	"context"
	"errors"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/promise"
)

// A Fate is what has become of a transaction, or of a promised leg.
type Fate uint8

const (
	// Unknown is the fate that comes with an error.
	Unknown Fate = iota
	// Absent means that it is in no block, and will be in none unless it gets a new promise.
	Absent
	// Open means that its block is not shown yet. The chain may have sealed that block, and be cut off from settlement.
	Open
	// Landed means that it is in a block that is shown or pruned.
	Landed
	// Forgotten means that its chain no longer knows which transactions its block had. Only FatesOfLegs gives it.
	Forgotten
)

// A chain is one chain as a source.
type chain struct {
	*Resolver
	rules *genesis.Genesis
	// index is negative if the gateway has yet to hear of the chain.
	index int
}

func (r *Resolver) chain(id uint64) chain {
	rules := r.net.Current()
	return chain{r, rules, rules.ChainByID(id)}
}

func (c chain) hasNodes() bool { return c.index >= 0 && !c.rules.Chains[c.index].HasLeft() }

func (c chain) read(ctx context.Context, result any, method string, params ...any) error {
	if !c.hasNodes() {
		return refusal.Unavailable.Because("this gateway knows no node of the chain")
	}
	return c.nodesOf(c.index).Read(ctx, result, method, params...)
}

// isDue reports whether a block should have sealed by now.
func (c chain) isDue(block promise.BlockNumber) bool {
	return c.index < 0 || c.sequencers.LatestTime().UnixMilli() >= c.rules.SealMs(c.index, block)
}

// mayHaveSealed reports whether a block is due, be it only by the chain's own clock.
func (c chain) mayHaveSealed(block promise.BlockNumber) bool {
	if c.isDue(block) {
		return true
	}
	latest, isKnown := c.sequencers.ChainTime(c.index)
	return !isKnown || latest.UnixMilli() >= c.rules.SealMs(c.index, block)
}

// legBlock returns the block, whether open, sealed or pruned, in which the chain has a transaction, or 0.
func (c chain) legBlock(ctx context.Context, hash common.Hash, reached ...any) (promise.BlockNumber, error) {
	var block *hexutil.Uint64
	if err := c.read(ctx, &block, "keelhaul_getLegBlock", append([]any{hash}, reached...)...); err != nil || block == nil {
		return 0, err
	}
	return promise.BlockNumber(*block), nil
}

// deliveredLegBlock is legBlock once every leg that was promised before the call has reached the chain,
// or has missed its block. Until then, a transaction that the chain does not know may be on its way.
func (c chain) deliveredLegBlock(ctx context.Context, hash common.Hash) (promise.BlockNumber, error) {
	end, err := c.sequencers.CommitCursor(ctx, c.index)
	if err != nil {
		return 0, err
	}
	return c.legBlockOnceReached(ctx, hash, hexutil.Uint64(end.Block), hexutil.Uint64(end.Next))
}

func (c chain) legBlockOnceReached(ctx context.Context, hash common.Hash, block, position hexutil.Uint64) (_ promise.BlockNumber, err error) {
	poll(ctx, func() (isReached bool) {
		err = c.read(ctx, &isReached, "keelhaul_hasReached", block, position)
		return isReached || err != nil
	})
	if err != nil {
		return 0, err
	}
	return c.legBlock(ctx, hash, block, position) // A standby may answer next, and must have come as far.
}

// promptLegBlock is deliveredLegBlock for a payment that waits. It saves a round trip if the legs have arrived, and costs a read if not.
func (c chain) promptLegBlock(ctx context.Context, hash common.Hash) (found promise.BlockNumber, err error) {
	end, err := c.sequencers.CommitCursor(ctx, c.index)
	if err != nil {
		return 0, err
	}
	block, position := hexutil.Uint64(end.Block), hexutil.Uint64(end.Next)
	var isReached bool
	var errOfFound error
	InParallel(ctx, 2, func(ctx context.Context, question int) {
		if question == 0 {
			err = c.read(ctx, &isReached, "keelhaul_hasReached", block, position)
			return
		}
		ctx, cancel := context.WithTimeout(ctx, sourceTimeout/2) // After a node's refusal, the read would wait for a silent twin.
		defer cancel()
		found, errOfFound = c.legBlock(ctx, hash, block, position)
	})
	switch {
	case err != nil:
		return 0, err
	case isReached && errOfFound == nil:
		return found, nil
	}
	return c.legBlockOnceReached(ctx, hash, block, position)
}

// receiptBlock returns the shown or pruned block that has a transaction, or 0.
func (c chain) receiptBlock(ctx context.Context, hash common.Hash) (promise.BlockNumber, error) {
	var receipt struct{ BlockNumber hexutil.Uint64 }
	err := c.read(ctx, &receipt, "eth_getTransactionReceipt", hash)
	if refusal.IsForgotten(err) { // Either the transaction's block is pruned, or the index of such blocks has a gap.
		if block, err := c.legBlock(ctx, hash); block > 0 || err != nil {
			return block, err
		}
	}
	return promise.BlockNumber(receipt.BlockNumber), err
}

// fateOfLeg returns the fate of a transaction that was promised for a block. If it has landed, which may be under another
// promise, landedIn says where.
func (c chain) fateOfLeg(
	ctx context.Context, hash common.Hash, block promise.BlockNumber,
) (_ Fate, landedIn promise.BlockNumber, err error) {
	var shown hexutil.Uint64
	if block > 0 {
		if err := c.read(ctx, &shown, "eth_blockNumber"); err != nil {
			return Unknown, 0, err
		}
	}
	if promise.BlockNumber(shown) < block {
		return Open, 0, nil
	}
	if landedIn, err = c.receiptBlock(ctx, hash); landedIn > 0 {
		return Landed, landedIn, nil
	}
	if block > 0 && (err == nil || errors.Is(err, refusal.Pruned)) {
		err = c.checkKnowsFrom(ctx, block)
	}
	if err != nil {
		return Unknown, 0, err
	}
	return Absent, 0, nil
}

var errBeyondIndex = refusal.Pruned.Because("the chain no longer knows which transactions the block had")

// checkKnowsFrom fails unless the chain knows the transactions of a block and of all later ones. Its index of pruned blocks
// has a horizon, and may have gaps.
func (c chain) checkKnowsFrom(ctx context.Context, block promise.BlockNumber) error {
	var isIndexed bool
	err := c.read(ctx, nil, "eth_getHeaderByNumber", hexutil.Uint64(block))
	if !errors.Is(err, refusal.Pruned) || c.read(ctx, &isIndexed, "keelhaul_isIndexedFrom", hexutil.Uint64(block)) != nil {
		return err
	}
	if !isIndexed {
		return errBeyondIndex
	}
	return nil
}

// provenFateOfLeg is fateOfLeg, except that it waits for a block that is due. Open ends a wallet's resends, so it must not
// be said of a leg that has missed.
func (c chain) provenFateOfLeg(ctx context.Context, hash common.Hash, block promise.BlockNumber) (Fate, error) {
	fate, _, err := c.fateOfLeg(ctx, hash, block)
	if fate != Open || !c.isDue(block) {
		return fate, err
	}
	if err := c.nodesOf(c.index).AwaitBlock(ctx, block); errors.Is(err, refusal.Lost) {
		return Unknown, err
	} else if err != nil {
		return Unknown, refusal.Unavailable.Because("block %d is due, and not shown", block)
	}
	fate, _, err = c.fateOfLeg(ctx, hash, block)
	return fate, err
}

// fateOf returns the fate of a transaction whose promise is not at hand, if it has any.
func (c chain) fateOf(ctx context.Context, tx *ethtx.Tx, mayBeOnItsWay bool) (Fate, error) {
	block, err := c.legBlock(ctx, tx.Hash)
	if err != nil {
		return c.orLatestPayment(ctx, tx, Unknown, err)
	}
	if block == 0 {
		// The receipt, which geth has for longer than the index, and the latest payment tell only of old blocks. So they need
		// not wait for the legs that are on their way.
		var old, latest Fate
		var errOfOld, errOfLatest error
		asking, stop := context.WithCancel(ctx)
		defer stop()
		InParallel(asking, 3, func(ctx context.Context, question int) {
			switch {
			case question == 0:
				old, _, errOfOld = c.fateOfLeg(ctx, tx.Hash, 0)
			case question == 1:
				latest, errOfLatest = c.orLatestPayment(ctx, tx, Absent, nil)
			case mayBeOnItsWay:
				if block, err = c.promptLegBlock(ctx, tx.Hash); block > 0 || err != nil {
					stop()
				}
			}
		})
		switch {
		case err != nil:
			return c.orLatestPayment(ctx, tx, Unknown, err)
		case block > 0:
		case latest != Absent && (old == Absent || refusal.IsForgotten(errOfOld)):
			return latest, errOfLatest
		default:
			return old, errOfOld
		}
	}
	fate, err := c.provenFateOfLeg(ctx, tx.Hash, block)
	return c.orLatestPayment(ctx, tx, fate, err)
}

// orLatestPayment corrects a fate that is Absent or forgotten, if the transaction is its sender's latest payment. The chain
// knows that however old the block is.
func (c chain) orLatestPayment(ctx context.Context, tx *ethtx.Tx, fate Fate, err error) (Fate, error) {
	if fate != Absent && !refusal.IsForgotten(err) {
		return fate, err
	}
	var isLatest bool
	doubt := c.read(ctx, &isLatest, "keelhaul_isLatestPayment", tx.From, tx.Hash, hexutil.Uint64(tx.Nonce))
	if doubt != nil {
		return Unknown, doubt
	}
	if isLatest {
		return Landed, nil
	}
	return fate, err
}

// nextNonce returns a sender's next nonce after the shown blocks.
func (c chain) nextNonce(ctx context.Context, sender common.Address) (uint64, error) {
	var next hexutil.Uint64
	err := c.read(ctx, &next, "eth_getTransactionCount", sender, "latest")
	return uint64(next), err
}
