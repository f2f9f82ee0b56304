package client

import (
	"context"
	"fmt"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/keelhaul/keelhaul/promise"
)

// Options narrow a request. The zero value asks for the defaults.
type Options struct {
	MaxBlocksAhead uint64      // 1 accepts only the first block that is still open
	MinPenalty     *big.Int    // in wei
	Salt           common.Hash // a new one asks afresh for transactions whose promise broke
}

// Promise asks for one promise over 1 to 16 signed transactions, and checks the receipt with Network.Check. The
// same transactions and salt get the same promise for at least a minute.
func (c *Client) Promise(ctx context.Context, txs []*types.Transaction, options Options) (*promise.Receipt, error) {
	request := struct {
		Txs            []hexutil.Bytes `json:"txs"`
		MaxBlocksAhead hexutil.Uint64  `json:"maxBlocksAhead,omitzero"`
		MinPenalty     *hexutil.Big    `json:"minPenalty,omitzero"`
		Salt           common.Hash     `json:"salt,omitzero"`
	}{nil, hexutil.Uint64(options.MaxBlocksAhead), (*hexutil.Big)(options.MinPenalty), options.Salt}
	for _, tx := range txs {
		raw, err := tx.MarshalBinary()
		if err != nil {
			return nil, fmt.Errorf("%w: %w", ErrMalformed, err)
		}
		request.Txs = append(request.Txs, raw)
	}
	receipt := new(promise.Receipt)
	if err := c.write(ctx, receipt, "keelhaul_promise", request); err != nil {
		return nil, err
	}
	if err := c.networkFor(ctx, receipt).Check(receipt, txs, options.Salt); err != nil {
		return nil, err
	}
	return receipt, nil
}

// GetReceipt returns the verified receipt of a recent request, or nil if there is none. See promise.RequestID.
func (c *Client) GetReceipt(ctx context.Context, requestID common.Hash) (*promise.Receipt, error) {
	var receipt *promise.Receipt
	if err := c.read(ctx, &receipt, "keelhaul_getReceipt", requestID); err != nil || receipt == nil {
		return nil, err
	}
	if err := c.networkFor(ctx, receipt).verify(receipt, requestID); err != nil {
		return nil, err
	}
	return receipt, nil
}

// networkFor asks for the network again if the receipt's signer is new, as after a rotation of keys.
func (c *Client) networkFor(ctx context.Context, r *promise.Receipt) *Network {
	n := c.Network()
	if signer, err := n.Domain.Signer(r.Batch, r.Signature); err == nil && !slices.Contains(n.Signers, signer) && c.refresh(ctx) == nil {
		return c.Network()
	}
	return n
}

// Check verifies offline that the receipt binds the operator, and that it answers the request for txs and salt:
// the same legs, the first sender as beneficiary, and the full penalty. Its errors wrap promise.ErrInvalidReceipt.
func (n *Network) Check(r *promise.Receipt, txs []*types.Transaction, salt common.Hash) error {
	hashes := make([]common.Hash, len(txs))
	for i, tx := range txs {
		hashes[i] = tx.Hash()
	}
	if err := n.verify(r, promise.RequestID(hashes, salt)); err != nil {
		return err
	}
	p := &r.Promise
	if !slices.EqualFunc(p.Legs, txs, func(leg promise.Leg, tx *types.Transaction) bool {
		return leg.TxHash == tx.Hash() && tx.ChainId().IsUint64() && leg.ChainID == tx.ChainId().Uint64()
	}) {
		return fmt.Errorf("%w: its legs are not the request's transactions", promise.ErrInvalidReceipt)
	}
	if sender, err := types.Sender(types.LatestSignerForChainID(txs[0].ChainId()), txs[0]); err != nil || sender != p.Beneficiary {
		return fmt.Errorf("%w: its beneficiary is not the first transaction's sender", promise.ErrInvalidReceipt)
	}
	if due := n.Penalty(txs); due.Cmp(p.Penalty.ToBig()) != 0 {
		return fmt.Errorf("%w: its penalty is %s wei, and should be %s", promise.ErrInvalidReceipt, p.Penalty.Dec(), due)
	}
	return nil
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
		if i := slices.IndexFunc(n.Chains, func(c Chain) bool { return c.ChainID == tx.ChainId().Uint64() }); i >= 0 {
			price.Add(price, new(big.Int).SetUint64(n.Chains[i].BaseFee))
		}
		if price.Cmp(tx.GasFeeCap()) > 0 {
			price.Set(tx.GasFeeCap())
		}
		penalty.Add(penalty, price.Mul(price, new(big.Int).SetUint64(tx.Gas())))
	}
	if penalty.Mul(penalty, new(big.Int).SetUint64(n.PenaltyMultiple)).Cmp(n.MaxPenalty) > 0 {
		penalty.Set(n.MaxPenalty)
	}
	return penalty
}
