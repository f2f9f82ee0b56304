package main

import (
	"cmp"
	"context"
	"crypto/ecdsa"
	"encoding/binary"
	"encoding/json"
	"math/big"
	"math/rand/v2"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"
)

// This file follows "Bound bundles" in docs/api.md.

var bindingAddress = common.HexToAddress("0x4b65656c6861756c2e426f756e6442756e646c65")

const bindingGas = 4300

// withBinding returns the fields of a transfer, with that key in a binding.
func withBinding(tx *types.Transaction, key common.Hash) *types.DynamicFeeTx {
	return &types.DynamicFeeTx{
		ChainID: tx.ChainId(), Nonce: tx.Nonce(), To: tx.To(), Value: tx.Value(), Gas: tx.Gas(),
		GasFeeCap: tx.GasFeeCap(), GasTipCap: tx.GasTipCap(),
		AccessList: types.AccessList{{Address: bindingAddress, StorageKeys: []common.Hash{key}}},
	}
}

// bundleHash returns the key that binds all of one sender's transfers to a request without limits on blocks or time.
func bundleHash(r *Request, sender common.Address, txs []*types.Transaction) common.Hash {
	penalty := common.BigToHash(new(big.Int).SetUint64(uint64(r.Penalty)))
	packed := slices.Concat(cmp.Or(r.Beneficiary, sender).Bytes(), penalty[:], penalty[:], binary.BigEndian.AppendUint64(nil, 0))
	for _, tx := range txs {
		digest := types.LatestSignerForChainID(tx.ChainId()).Hash(types.NewTx(withBinding(tx, common.Hash{})))
		packed = slices.Concat(packed, sender[:], digest[:], make([]byte, 16))
	}
	return crypto.Keccak256Hash(packed)
}

// coldAddress returns the beneficiary that a sender names.
func coldAddress(sender common.Address) common.Address {
	return crypto.PubkeyToAddress(coldKey(sender).PublicKey)
}

// coldKey returns the key of coldAddress. Anyone can work it out, which risks only penalties of under a gwei each.
func coldKey(sender common.Address) *ecdsa.PrivateKey {
	return crypto.ToECDSAUnsafe(crypto.Keccak256(sender[:]))
}

// takesTerms reports whether the network has given a quote, and so holds bindings.
func (s *sender) takesTerms(ctx context.Context, chain Chain) bool {
	if !s.hasQuote.Load() {
		leg := map[string]any{"chainId": chain.ChainID, "to": s.address, "gas": params.TxGas}
		_, err := post(ctx, s.url(s.gateway), "keelhaul_quote", map[string]any{"legs": []any{leg}})
		s.hasQuote.CompareAndSwap(false, err == nil)
	}
	return s.hasQuote.Load()
}

// signOnTerms is sign for a bound request that names its penalty and beneficiary. It first plays the holder of another
// such request, who drops a leg or changes a term.
func (s *sender) signOnTerms(ctx context.Context, chains []Chain) signedRequest {
	terms := Request{Penalty: number(2 + rand.IntN(params.GWei)), Beneficiary: coldAddress(s.address)}
	hijacked := s.compose(terms, chains)
	switch {
	case len(chains) > 1:
		hijacked.Txs = hijacked.Txs[:len(chains)-1]
	case rand.N(2) == 0:
		hijacked.Beneficiary[0]++
	default:
		hijacked.Penalty--
	}
	s.recordCall(ctx, s.add(hijacked), s.url(s.gateway), methodPromise, hijacked.Request)
	return s.add(s.compose(terms, chains))
}

// beneficiary returns who must be paid if the request's promise breaks.
func (j *judge) beneficiary(h *requestHistory) common.Address {
	return cmp.Or(j.Requests[h.index].Beneficiary, h.sender)
}

// checkBindings checks that exactly those requests get bundle_required whose legs are bound to another (G48).
func (j *judge) checkBindings() {
	for _, h := range j.requests {
		list := h.txs[0].AccessList()
		isHijacked := len(list) > 0 && !slices.Contains(list[0].StorageKeys, bundleHash(&j.Requests[h.index], h.sender, h.txs))
		for _, call := range h.calls {
			if call.Method == methodPromise && call.isDecided() && !h.hadSpentNonce(call) && !j.hadLostNonce(h, call) {
				refusal, _ := json.Marshal(call.Refusal) // It has only numbers and text.
				j.expect(staysBound, isHijacked == (call.outcome() == "bundle_required"),
					"request %d got %s at %s, %s; bound to another: %t", h.index, call.outcome(), timeOfDay(call.Answered), refusal, isHijacked)
			}
		}
	}
}

// hadSpentNonce reports whether a call got nonce_too_low, which goes before all other reasons, with a next nonce that one
// of the request's legs is indeed below. checkNonces requires that some request has used that nonce.
func (h *requestHistory) hadSpentNonce(call Call) bool {
	a, next, _ := reportedNonce(h, call)
	for i, tx := range h.txs {
		if call.outcome() == "nonce_too_low" && h.account(i) == a && number(tx.Nonce()) < next {
			return true
		}
	}
	return false
}

// hadLostNonce is hadSpentNonce for a refusal that names no next nonce, which checkNonces allows only in trouble. Another
// request must then have had the nonce of a leg on the refusal's chain, and may have been admitted before the answer.
func (j *judge) hadLostNonce(h *requestHistory, call Call) bool {
	if call.outcome() != "nonce_too_low" || call.Refusal.Data.ExpectedNonce != nil {
		return false
	}
	named := account{h.sender, call.Refusal.Data.ChainID}
	return slices.ContainsFunc(j.requests, func(rival *requestHistory) bool {
		if rival == h || !rival.mayBeAdmitted || !rival.sent.Before(call.Answered) {
			return false
		}
		for i, own := range h.txs {
			for k, other := range rival.txs {
				if h.account(i) == named && rival.account(k) == named && own.Nonce() == other.Nonce() {
					return true
				}
			}
		}
		return false
	})
}
