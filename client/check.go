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

// clockSlack is how far this machine's clock may be from the chains'.
const clockSlack = 30 * time.Second

var errUntimely = fmt.Errorf("%w: its times are unfair", promise.ErrInvalidReceipt)

// Check verifies offline that the receipt binds the operator, and that it answers the request: the same legs, the
// first sender as beneficiary, the full penalty and a fair deadline. Its errors wrap promise.ErrInvalidReceipt.
func (n *Network) Check(r *promise.Receipt, request Request) error {
	txs, p := request.Txs, &r.Promise
	hashes := make([]common.Hash, len(txs))
	for i, tx := range txs {
		hashes[i] = tx.Hash()
	}
	if err := n.verify(r, promise.RequestID(hashes, request.Salt)); err != nil {
		return err
	}
	if !slices.EqualFunc(p.Legs, txs, func(leg promise.Leg, tx *types.Transaction) bool {
		return leg.TxHash == tx.Hash() && tx.ChainId().IsUint64() && leg.ChainID == tx.ChainId().Uint64()
	}) {
		return fmt.Errorf("%w: its legs are not the request's transactions", promise.ErrInvalidReceipt)
	}
	if sender, err := types.Sender(types.LatestSignerForChainID(txs[0].ChainId()), txs[0]); err != nil || sender != p.Beneficiary {
		return fmt.Errorf("%w: its beneficiary is not the first transaction's sender", promise.ErrInvalidReceipt)
	}
	if due := n.Penalty(txs); due.Cmp(p.Penalty.ToBig()) != 0 || due.Cmp(cmp.Or(request.MinPenalty, due)) < 0 {
		return fmt.Errorf("%w: its penalty is %s wei, of %s that are due", promise.ErrInvalidReceipt, p.Penalty.Dec(), due)
	}
	return n.checkTimes(p, request)
}

// checkTimes guards against a deadline so late that it binds to nothing, or so early that it cannot be claimed.
func (n *Network) checkTimes(p *promise.Promise, request Request) error {
	const most = 1 << 31 // blocks, so that no sum overflows
	var seal time.Time
	for _, leg := range p.Legs {
		if _, known := n.ChainByID(leg.ChainID); !known || leg.BlockNumber > most || p.Deadline > most {
			return fmt.Errorf("%w: it names a chain or a block that will never be", errUntimely)
		}
		if at := n.Seal(leg); at.After(seal) {
			seal = at
		}
	}
	// The deadline is meant to be GraceBlocks after the seal, and may be as many again off.
	deadline, expected := int64(p.Deadline), n.heightAt(seal)
	if latest := max(expected, int64(n.Settlement.Number)) + 2*int64(n.GraceBlocks); deadline > latest {
		return fmt.Errorf("%w: its deadline is settlement block %d, and should be at most %d", errUntimely, deadline, latest)
	}
	reckoned := !n.Settlement.Time.IsZero()
	if reckoned && deadline < expected {
		return fmt.Errorf("%w: its deadline is settlement block %d, and should be at least %d", errUntimely, deadline, expected)
	}
	if request.Answered.IsZero() {
		return nil
	}
	ahead := time.Duration(min(cmp.Or(request.MaxBlocksAhead, genesis.DefaultBlocksAhead), most)) * n.Slot
	if seal.Sub(request.Answered) > ahead+clockSlack {
		return fmt.Errorf("%w: its last block seals only at %s; if that is soon, set this machine's clock", errUntimely, seal)
	}
	if reckoned && n.heightAt(request.Answered.Add(-clockSlack)) > deadline+int64(n.ClaimWindow/2) {
		return fmt.Errorf("%w: most of its claim window has passed; if it is new, set this machine's clock", errUntimely)
	}
	return nil
}

// heightAt estimates settlement's height. Time that settlement loses in an outage is not made up, so an estimate
// from the genesis is only an upper bound.
func (n *Network) heightAt(t time.Time) int64 {
	return int64(n.Settlement.Number) + int64(t.Sub(cmp.Or(n.Settlement.Time, n.GenesisTime))/n.SettlementBlock)
}

func (n *Network) verify(r *promise.Receipt, requestID common.Hash) error {
	if r.Promise.RequestID != requestID {
		return fmt.Errorf("%w: it answers another request", promise.ErrInvalidReceipt)
	}
	return r.Verify(n.Domain, n.Signers)
}

// Penalty returns what a broken promise over txs pays: a multiple of their fees, up to the cap.
func (n *Network) Penalty(txs []*types.Transaction) *big.Int {
	penalty := new(big.Int)
	for _, tx := range txs {
		price := new(big.Int).Set(tx.GasTipCap())
		chain, _ := n.ChainByID(tx.ChainId().Uint64())
		if price.Add(price, new(big.Int).SetUint64(chain.BaseFee)).Cmp(tx.GasFeeCap()) > 0 {
			price.Set(tx.GasFeeCap())
		}
		penalty.Add(penalty, price.Mul(price, new(big.Int).SetUint64(tx.Gas())))
	}
	if penalty.Mul(penalty, new(big.Int).SetUint64(n.PenaltyMultiple)).Cmp(n.MaxPenalty) > 0 {
		penalty.Set(n.MaxPenalty)
	}
	return penalty
}
