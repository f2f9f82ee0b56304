//go:build linux

package client

import (
	"context"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"sync"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/testing/memnet"
	"github.com/keelhaul/keelhaul/promise"
)

// A contest is a case of replacements.json, and the gateway that plays it. The originals have the nonces 0, 1 and so on.
type contest struct {
	Name             string
	Replaces, Breaks bool
	// Answers are those of keelhaul_promise, and Nonces says who uses each nonce. "new" means the transaction that got the
	// receipt, or whose outcome was unknown. "earlier" and "copy" mean one that is given after the originals: a cancellation,
	// or the same payment.
	Answers, Nonces []string
	Winner          Winner
	Originals       []LegFate
	Reason          Reason
	// BroughtNonces, unless it is nil, is the sender's nonce in the state with which the chain has joined.
	BroughtNonces *uint64

	mu        sync.Mutex
	originals []*types.Transaction
	admitted  map[uint64]common.Hash
	// isShort is set once the answer was insufficient_funds. Until then every new transaction must outbid its original.
	isShort bool
}

func (c *contest) promise(p jsonrpc.Params) (any, error) {
	var request struct{ Txs []hexutil.Bytes }
	if err := p.Bind(&request); err != nil {
		return nil, err
	}
	answer := c.Answers[0]
	c.Answers = c.Answers[min(1, len(c.Answers)-1):]
	sent := Request{}
	for _, raw := range request.Txs {
		tx := new(types.Transaction)
		if err := tx.UnmarshalBinary(raw); err != nil {
			return nil, err
		}
		if old := c.originals[tx.Nonce()]; !c.isShort && (tx.GasFeeCapCmp(old) <= 0 || tx.GasTipCapCmp(old) <= 0) {
			return nil, refusal.FeeTooLow
		}
		if sent.Txs = append(sent.Txs, tx); answer == "receipt" || answer == "outcome_unknown" {
			c.admitted[tx.Nonce()] = tx.Hash()
		}
	}
	c.isShort = c.isShort || answer == "insufficient_funds"
	for reason := range refusal.Count {
		if reason.String() == answer {
			return nil, reason
		}
	}
	return receipt(func(p *promise.Promise) {
		p.RequestID, p.Beneficiary, p.Legs = sent.id(), crypto.PubkeyToAddress(key.PublicKey), nil
		p.Penalty.SetFromBig(network.Penalty(sent.Txs))
		for i, tx := range sent.Txs {
			p.Legs = append(p.Legs, promise.Leg{ChainID: 1, BlockNumber: 501, Position: promise.Position(i), TxHash: tx.Hash()})
		}
	}), nil
}

// finalNonce counts the nonces that are used.
func (c *contest) finalNonce(p jsonrpc.Params) (any, error) {
	if string(p[1]) == `"0x0"` {
		return hexutil.Uint64(*c.BroughtNonces), nil
	}
	for nonce, user := range c.Nonces {
		if _, isAdmitted := c.admitted[uint64(nonce)]; user == "free" || user == "new" && !isAdmitted {
			return hexutil.Uint64(nonce), nil
		}
	}
	return hexutil.Uint64(len(c.Nonces)), nil
}

func (c *contest) inclusion(p jsonrpc.Params) (any, error) {
	var hash common.Hash
	err := p.Bind(&hash)
	for nonce, user := range c.Nonces {
		if user == "indexed" && hash == c.originals[nonce].Hash() { // Only the chain's index still has the original.
			return nil, refusal.Pruned
		}
		isGivenLast := (user == "earlier" || user == "copy") && hash == c.originals[len(c.originals)-1].Hash()
		if isGivenLast || user == "original" && hash == c.originals[nonce].Hash() || user == "new" && hash == c.admitted[uint64(nonce)] {
			return object{"blockNumber": "0x1f5"}, err
		}
	}
	return nil, err
}

func (c *contest) serve(t *testing.T) string {
	locked := func(method func(jsonrpc.Params) (any, error)) jsonrpc.Method {
		return func(_ context.Context, p jsonrpc.Params) (any, error) {
			c.mu.Lock()
			defer c.mu.Unlock()
			return method(p)
		}
	}
	verdict, earliest := object{"status": Honored, "paid": "0x0"}, object{"number": "0x1", "timestamp": "0xffffffff"}
	if c.Breaks {
		verdict["status"] = Broken
	}
	if slices.Contains(c.Nonces, "pruned") {
		earliest["number"] = "0x64"
	}
	server := memnet.NewServer(t, handlerOf(jsonrpc.Methods{
		"keelhaul_network": scripted(networkJSON), "keelhaul_slots": scripted([]object{}),
		"keelhaul_promise": locked(c.promise), "keelhaul_getVerdict": scripted(verdict),
		"eth_getTransactionCount": locked(c.finalNonce), "eth_getTransactionReceipt": locked(c.inclusion),
		"eth_getBlockByNumber": scripted(earliest),
	}))
	return server.URL
}

func TestAReplacementSaysWhichTransactionsHaveLanded(t *testing.T) {
	for _, c := range readCases[*contest](t, "replacements.json") {
		t.Run(c.Name, func(t *testing.T) {
			inBubble(t, func(t *testing.T) {
				c.admitted = map[uint64]common.Hash{}
				give := func(nonce uint64, to common.Address, value, feeCap int64) {
					c.originals = append(c.originals, types.MustSignNewTx(key, types.LatestSignerForChainID(common.Big1), &types.DynamicFeeTx{
						ChainID: common.Big1, Nonce: nonce, To: &to, Value: big.NewInt(value), Gas: 21_000,
						GasFeeCap: big.NewInt(feeCap), GasTipCap: big.NewInt(5e8),
					}))
				}
				for nonce := range uint64(len(c.Nonces)) {
					give(nonce, common.Address{1}, 7, 1e9)
				}
				switch c.Nonces[0] {
				case "earlier":
					give(0, crypto.PubkeyToAddress(key.PublicKey), 0, 2e9)
				case "copy":
					give(0, common.Address{1}, 7, 2e9)
				}
				client := clientOf(c.serve(t))
				joined := *client.Network()
				joined.Chains = slices.Clone(joined.Chains)
				joined.Chains[0].BroughtState = c.BroughtNonces != nil
				client.network.Store(&joined)
				replace := func() (*Replacement, error) { return client.Cancel(t.Context(), key, c.originals, 0) }
				if c.Replaces {
					replace = func() (*Replacement, error) { return client.Replace(t.Context(), key, c.originals, Options{}) }
				}
				got, err := replace()
				if reason, _ := errors.AsType[Reason](err); got == nil || reason != c.Reason || (err == nil) != (reason == "") {
					t.Fatalf("got %+v, %v", got, err)
				}
				if got.Winner != c.Winner || !slices.Equal(got.Originals, c.Originals) {
					t.Errorf("got %+v, %v", got, err)
				}
				if last := got.Txs[len(got.Txs)-1]; (last.Value().Sign() > 0) != c.Replaces {
					t.Errorf("the new transaction sends %s wei", last.Value())
				}
				if fates, err := client.Fates(t.Context(), c.originals); fmt.Sprint(fates, err) != fmt.Sprint(c.Originals, nil) {
					t.Errorf("a later look-up says %v, %v", fates, err)
				}
			})
		})
	}
}
