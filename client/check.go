package client

import (
	"cmp"
	"fmt"
	"math/big"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/promise"
)

// maxClockSkew is how far this machine's clock may differ from the clocks of the chains. The oracle's rule for retired
// keys counts on this value: see retiredKeyLead in internal/oracle/rules.
const maxClockSkew = 30 * time.Second

// errUnfairTimes marks a receipt whose blocks or deadline do not match the client's estimate of the time.
var errUnfairTimes = fmt.Errorf("%w: its times are unfair", promise.ErrInvalidReceipt)

// Check verifies offline that the receipt binds the operator and that it answers the request. The promise must have the
// request's transactions as its legs, the first transaction's sender as its beneficiary, the full penalty and a fair
// deadline. If request.Answered is zero, Check does not check how far ahead the blocks are, or how much of the claim
// window is left. Every error wraps promise.ErrInvalidReceipt.
func (n *Network) Check(r *promise.Receipt, request Request) error {
	txs := request.Txs
	p := &r.Promise
	hashes := make([]common.Hash, len(txs))
	for i, tx := range txs {
		hashes[i] = tx.Hash()
	}
	if err := n.verify(r, promise.RequestID(hashes, request.Salt)); err != nil {
		return err
	}
	isLegOf := func(leg promise.Leg, tx *types.Transaction) bool {
		return leg.TxHash == tx.Hash() && tx.ChainId().IsUint64() && leg.ChainID == tx.ChainId().Uint64()
	}
	if !slices.EqualFunc(p.Legs, txs, isLegOf) {
		return fmt.Errorf("%w: its legs are not the request's transactions", promise.ErrInvalidReceipt)
	}
	sender, err := types.Sender(types.LatestSignerForChainID(txs[0].ChainId()), txs[0])
	if err != nil || sender != p.Beneficiary {
		return fmt.Errorf("%w: its beneficiary is not the first transaction's sender", promise.ErrInvalidReceipt)
	}
	due := n.Penalty(txs)
	isBelowMinimum := request.MinPenalty != nil && due.Cmp(request.MinPenalty) < 0
	if due.Cmp(p.Penalty.ToBig()) != 0 || isBelowMinimum {
		return fmt.Errorf("%w: its penalty is %s wei, of %s that are due",
			promise.ErrInvalidReceipt, p.Penalty.Dec(), due)
	}
	return n.checkTimes(p, request)
}

// checkTimes rejects a deadline that is so late that the promise is worthless, or so early that the promise cannot be
// claimed. It also rejects blocks that are further ahead than the request allowed.
func (n *Network) checkTimes(p *promise.Promise, request Request) error {
	// maxBlocks bounds block numbers, so that the arithmetic on times cannot overflow.
	const maxBlocks = 1 << 31
	// seal is the time at which the last of the promise's blocks seals.
	var seal time.Time
	for _, leg := range p.Legs {
		if _, known := n.ChainByID(leg.ChainID); !known || leg.BlockNumber > maxBlocks || p.Deadline > maxBlocks {
			return fmt.Errorf("%w: it names a chain or a block that will never be", errUnfairTimes)
		}
		if at := n.Seal(leg); at.After(seal) {
			seal = at
		}
	}
	// An honest deadline is GraceBlocks after the seal. The client allows an error of GraceBlocks in either direction,
	// so the deadline must be from zero to two times GraceBlocks after the seal.
	deadline := int64(p.Deadline)
	heightAtSeal := n.heightAt(seal)
	latest := max(heightAtSeal, int64(n.Settlement.Number)) + 2*int64(n.GraceBlocks)
	if deadline > latest {
		return fmt.Errorf("%w: its deadline is settlement block %d, and should be at most %d",
			errUnfairTimes, deadline, latest)
	}
	knowsHeight := !n.Settlement.Time.IsZero()
	if knowsHeight && deadline < heightAtSeal {
		return fmt.Errorf("%w: its deadline is settlement block %d, and should be at least %d",
			errUnfairTimes, deadline, heightAtSeal)
	}
	if request.Answered.IsZero() {
		return nil
	}
	blocksAhead := min(cmp.Or(request.MaxBlocksAhead, genesis.DefaultBlocksAhead), genesis.MaxBlocksAhead)
	ahead := time.Duration(blocksAhead) * n.Slot
	if seal.Sub(request.Answered) > ahead+maxClockSkew {
		return fmt.Errorf("%w: its last block seals only at %s; if that is soon, set this machine's clock",
			errUnfairTimes, seal)
	}
	// The holder must have at least half of the claim window left in which to claim the promise.
	if knowsHeight && n.heightAt(request.Answered.Add(-maxClockSkew)) > deadline+int64(n.ClaimWindow/2) {
		return fmt.Errorf("%w: most of its claim window has passed; if it is new, set this machine's clock",
			errUnfairTimes)
	}
	return nil
}

// heightAt estimates the height of the settlement chain at time t. Settlement does not make up for the time that it
// loses in an outage, so an estimate that starts from the genesis is only an upper bound.
func (n *Network) heightAt(t time.Time) int64 {
	return int64(n.Settlement.Number) + int64(t.Sub(cmp.Or(n.Settlement.Time, n.GenesisTime))/n.SettlementBlock)
}

// verify checks that the receipt is for the request with that ID, and that one of the network's signers signed it.
func (n *Network) verify(r *promise.Receipt, requestID common.Hash) error {
	if r.Promise.RequestID != requestID {
		return fmt.Errorf("%w: it answers another request", promise.ErrInvalidReceipt)
	}
	return r.Verify(n.Domain, n.Signers)
}

// Penalty returns what a broken promise for txs pays: PenaltyMultiple times their fees, but at most MaxPenalty.
func (n *Network) Penalty(txs []*types.Transaction) *big.Int {
	penalty := new(big.Int)
	for _, tx := range txs {
		chain, _ := n.ChainByID(tx.ChainId().Uint64())
		price := new(big.Int).Add(tx.GasTipCap(), new(big.Int).SetUint64(chain.BaseFee))
		if price.Cmp(tx.GasFeeCap()) > 0 {
			price.Set(tx.GasFeeCap())
		}
		fee := new(big.Int).Mul(price, new(big.Int).SetUint64(tx.Gas()))
		penalty.Add(penalty, fee)
	}
	penalty.Mul(penalty, new(big.Int).SetUint64(n.PenaltyMultiple))
	if penalty.Cmp(n.MaxPenalty) > 0 {
		penalty.Set(n.MaxPenalty)
	}
	return penalty
}
