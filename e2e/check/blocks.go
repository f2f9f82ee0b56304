package main

import (
	"maps"
	"math/big"
	"reflect"
	"slices"

	"github.com/ethereum/go-ethereum/common"
)

// longest returns the longest of the nodes' lists, which all start at one block, and checks the others against it.
func longest[T any](t *trial, r rule, lists map[string][]T) (best []T) {
	nodes := slices.Sorted(maps.Keys(lists))
	for _, node := range nodes {
		if len(lists[node]) > len(best) {
			best = lists[node]
		}
	}
	for _, node := range nodes {
		for i, item := range lists[node] {
			t.expect(r, reflect.DeepEqual(item, best[i]), "%s shows %.300v, and another %.300v", node, item, best[i])
		}
	}
	return best
}

func (t *trial) checkHistory() {
	t.history = longest(t, oneHistory, t.Settlement)
	t.final, t.landed = map[Place]number{}, map[common.Hash]Place{}
	shown, tips := map[Place]Block{}, map[number]Header{}
	for _, b := range t.Blocks {
		shown[Place{b.ChainID, b.Number, 0}] = b
	}
	for i, s := range t.history {
		if i > 0 {
			before := t.history[i-1]
			follows := s.Number == before.Number+1 && s.ParentHash == before.Hash && s.FirstSequence == before.FirstSequence+before.StatementCount
			t.expect(oneHistory, follows, "settlement block %d does not follow %d", s.Number, before.Number)
		}
		for _, h := range s.RollupBlocks {
			tip, known := tips[h.ChainID]
			tips[h.ChainID] = h
			t.expect(oneHistory, !known || h.Number == tip.Number+1 && h.ParentHash == tip.Hash, "%+v does not follow %+v", h, tip)
			t.expect(capacity, h.GasUsed <= t.chains[h.ChainID].GasLimit, "%+v", h)
			if b, read := shown[Place{h.ChainID, h.Number, 0}]; read {
				t.expect(oneHistory, b.Hash == h.Hash && b.TxRoot == h.TxRoot, "%s shows another block than %+v", t.chains[h.ChainID].Name, h)
				t.final[Place{h.ChainID, h.Number, 0}] = s.Number
				for _, leg := range b.Own {
					other, twice := t.landed[leg.TxHash]
					t.expect(onlyInPlace, !twice, "%s is at %v and at %v", leg.TxHash, other, leg.Place)
					t.landed[leg.TxHash] = leg.Place
				}
			}
		}
	}
}

// checkLandings holds what landed against the answers, and the chains' accounts against what landed.
func (t *trial) checkLandings() {
	nonces, spent := map[account][]uint64{}, sums[account]{}
	for _, s := range t.stories {
		for i, tx := range s.txs {
			place, landed := t.landed[tx.Hash()]
			if !s.inDoubt {
				t.expect(noTrace, !landed && s.receipt == nil, "request %d was only ever refused, and is promised or at %v", s.index, place)
			}
			if !landed {
				continue
			}
			if s.receipt != nil {
				t.expect(onlyInPlace, place == s.receipt.Promise.Legs[i].Place, "%+v is at %v", s.receipt.Promise.Legs[i], place)
			}
			nonces[s.account(i)] = append(nonces[s.account(i)], tx.Nonce())
			spent.add(s.account(i), new(big.Int).Add(t.fee(tx), tx.Value()))
		}
	}
	t.expect(evidence, len(t.Accounts) >= len(nonces), "only %d of %d accounts were read", len(t.Accounts), len(nonces))
	for _, shown := range t.Accounts {
		a := account{shown.Address, shown.ChainID}
		used := slices.Sorted(slices.Values(nonces[a]))
		whole := len(used) == int(shown.Nonce)
		for i, nonce := range used {
			whole = whole && nonce == uint64(i)
		}
		t.expect(onlyInPlace, whole && spent.equal(a, shown.Spent.ToInt()), "the chain shows %+v after the nonces %v, which cost %v", shown, used, spent[a])
	}
}

// sums adds up amounts by key.
type sums[K comparable] map[K]*big.Int

func (s sums[K]) add(key K, amount *big.Int) {
	if s[key] == nil {
		s[key] = new(big.Int)
	}
	s[key].Add(s[key], amount)
}

func (s sums[K]) equal(key K, amount *big.Int) bool {
	s.add(key, new(big.Int))
	return s[key].Cmp(amount) == 0
}
