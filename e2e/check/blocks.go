package main

import (
	"maps"
	"math/big"
	"reflect"
	"slices"

	"github.com/ethereum/go-ethereum/common"
)

// checkPrefixes returns the longest of the nodes' lists, and checks under a rule that every other list is a prefix of
// that list. All lists start at the same settlement block.
func checkPrefixes[T any](j *judge, r rule, lists map[string][]T) (longest []T) {
	nodes := slices.Sorted(maps.Keys(lists))
	for _, node := range nodes {
		if len(lists[node]) > len(longest) {
			longest = lists[node]
		}
	}
	for _, node := range nodes {
		for i, item := range lists[node] {
			j.expect(r, reflect.DeepEqual(item, longest[i]),
				"%s shows %.300v, and another %.300v", node, item, longest[i])
		}
	}
	return longest
}

// checkHistory checks that the settlement members agree, that each block follows its parent with no gap in the sequence
// numbers (G8), that each chain shows the blocks that settlement made final (G24, G35), and that no block exceeds its
// gas limit (G9). It fills settlementBlocks, included and finalizedIn.
func (j *judge) checkHistory() {
	j.settlementBlocks = checkPrefixes(j, oneHistory, j.Settlement)
	j.finalizedIn = map[blockID]number{}
	j.included = map[common.Hash]Location{}
	shownByChain := map[blockID]Block{}
	for _, block := range j.Blocks {
		shownByChain[blockID{block.ChainID, block.Number}] = block
	}
	tips := map[number]Header{} // The key is a chain ID.
	for i, s := range j.settlementBlocks {
		if i > 0 {
			parent := j.settlementBlocks[i-1]
			isChild := s.Number == parent.Number+1 && s.ParentHash == parent.Hash
			continuesSequence := s.FirstSequence == parent.FirstSequence+parent.StatementCount
			j.expect(oneHistory, isChild && continuesSequence,
				"settlement block %d does not follow %d", s.Number, parent.Number)
		}
		for _, header := range s.RollupBlocks {
			chain := j.chains[header.ChainID]
			tip, hasTip := tips[header.ChainID]
			tips[header.ChainID] = header
			isChild := header.Number == tip.Number+1 && header.ParentHash == tip.Hash
			j.expect(oneHistory, !hasTip || isChild, "%+v does not follow %+v", header, tip)
			j.expect(capacity, header.GasUsed <= chain.GasLimit, "%+v", header)

			id := blockID{header.ChainID, header.Number}
			block, wasRead := shownByChain[id]
			if !wasRead {
				continue
			}
			j.expect(oneHistory, block.Hash == header.Hash && block.TxRoot == header.TxRoot,
				"%s shows another block than %+v", chain.Name, header)
			j.finalizedIn[id] = s.Number
			for _, leg := range block.Own {
				other, isDuplicate := j.included[leg.TxHash]
				j.expect(includedAsPromised, !isDuplicate, "%s is at %v and at %v", leg.TxHash, other, leg.Location)
				j.included[leg.TxHash] = leg.Location
			}
		}
	}
}

// checkInclusions checks the included transactions against the answers: none was refused (G10), and each is where its
// receipt says (G3). It then checks each account's final nonce and balance against the included transactions (G9)
// and the credited payouts (G50).
func (j *judge) checkInclusions() {
	nonces := map[account][]uint64{}
	spent := sums[account]{}
	for _, h := range j.requests {
		for i, tx := range h.txs {
			location, isIncluded := j.included[tx.Hash()]
			if !h.mayBeAdmitted {
				j.expect(noTrace, !isIncluded && h.receipt == nil,
					"request %d was only ever refused, and is promised or at %v", h.index, location)
			}
			if !isIncluded {
				continue
			}
			if h.receipt != nil {
				promised := h.receipt.Promise.Legs[i]
				j.expect(includedAsPromised, location == promised.Location, "%+v is at %v", promised, location)
			}
			nonces[h.account(i)] = append(nonces[h.account(i)], tx.Nonce())
			spent.add(h.account(i), new(big.Int).Add(j.fee(tx), tx.Value()))
			spent.add(account{*tx.To(), location.ChainID}, new(big.Int).Neg(tx.Value()))
		}
	}
	unread := map[account]bool{}
	for a := range nonces {
		unread[a] = true
	}
	for _, p := range j.Payouts {
		unread[account{p.To, p.ChainID}] = true
	}
	maps.DeleteFunc(unread, func(a account, _ bool) bool { return j.Network.hasLeft(a.chainID) })
	for _, c := range j.credits {
		spent.add(account{c.to, c.block.chainID}, new(big.Int).Neg(c.amount))
	}
	for _, shown := range j.Accounts {
		a := account{shown.Address, shown.ChainID}
		delete(unread, a)
		used := slices.Sorted(slices.Values(nonces[a]))
		areContiguous := len(used) == int(shown.Nonce)
		for i, nonce := range used {
			areContiguous = areContiguous && nonce == uint64(i)
		}
		j.expect(includedAsPromised, areContiguous && spent.equal(a, shown.Spent),
			"the chain shows %+v after the nonces %v, which cost %v", shown, used, spent[a])
	}
	j.expect(completeRecording, len(unread) == 0, "%d accounts were not read", len(unread))
}

// sums adds up amounts by key. The sum of an absent key is zero.
type sums[K comparable] map[K]*big.Int

func (s sums[K]) add(key K, amount *big.Int) {
	if s[key] == nil {
		s[key] = new(big.Int)
	}
	s[key].Add(s[key], amount)
}

func (s sums[K]) equal(key K, amount *big.Int) bool {
	if s[key] == nil {
		return amount.Sign() == 0
	}
	return s[key].Cmp(amount) == 0
}
