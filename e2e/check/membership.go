package main

import (
	"context"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
)

// This file follows the chains and the signers that come and go during a run, and judges the answers about them.

// followNetwork reads the network twice a second until ctx ends, and calls joined for each new chain.
func (r *recorder) followNetwork(ctx context.Context, joined func(Chain)) {
	for sleep(ctx, 500*time.Millisecond) {
		now, err := await[Network](ctx, r.Gateways, "keelhaul_network")
		if err != nil {
			continue
		}
		var added []Chain
		r.locked(func() { added = r.recording.Network.merge(now) })
		for _, chain := range added {
			joined(chain)
		}
	}
}

// merge adds the chains and the signers of a later answer, and returns the chains that are new. It drops nothing,
// because earlier receipts stay valid.
func (n *Network) merge(later Network) (added []Chain) {
	for _, chain := range slices.Concat(later.Chains, later.RemovedChains) {
		if !hasChain(n.Chains, chain.ChainID) {
			added = append(added, chain)
		}
	}
	n.Chains = slices.Concat(n.Chains, added)
	n.RemovedChains = union(n.RemovedChains, later.RemovedChains)
	n.Signers = union(n.Signers, later.Signers)
	n.RetiredSigners = union(n.RetiredSigners, later.RetiredSigners)
	return added
}

func union[T comparable](known, more []T) []T {
	return slices.Concat(known, slices.DeleteFunc(more, func(item T) bool { return slices.Contains(known, item) }))
}

func hasChain(chains []Chain, id number) bool {
	return slices.ContainsFunc(chains, func(c Chain) bool { return c.ChainID == id })
}

// hasLeft reports whether a chain has been removed.
func (n *Network) hasLeft(chainID number) bool { return hasChain(n.RemovedChains, chainID) }

// maySign reports whether a key is or was a signer, and binds for a promise with that deadline (G39).
func (n *Network) maySign(key common.Address, deadline number) bool {
	isTooLate := func(s RetiredSigner) bool { return s.Address == key && deadline > s.LastDeadline }
	return slices.Contains(n.Signers, key) && !slices.ContainsFunc(n.RetiredSigners, isTooLate)
}

// presentChains returns the chains that have not left, as far as the recorder knows.
func (r *recorder) presentChains() (chains []Chain) {
	r.locked(func() {
		n := &r.recording.Network
		chains = slices.DeleteFunc(slices.Clone(n.Chains), func(c Chain) bool { return n.hasLeft(c.ChainID) })
	})
	return chains
}

// checkUnknownChains allows unknown_chain only for a request that names a chain which has left by the end of the run,
// and on which no later request got a promise (G46).
func (j *judge) checkUnknownChains() {
	lastServed := map[number]time.Time{} // The key is a chain ID.
	for _, h := range j.promised {
		for _, leg := range h.receipt.Promise.Legs {
			if h.sent.After(lastServed[leg.ChainID]) {
				lastServed[leg.ChainID] = h.sent
			}
		}
	}
	for _, h := range j.requests {
		for _, call := range h.calls {
			if call.Method != methodPromise || call.outcome() != "unknown_chain" {
				continue
			}
			namesClosedChain := false
			for leg := range h.txs {
				id := h.account(leg).chainID
				namesClosedChain = namesClosedChain || (j.Network.hasLeft(id) && lastServed[id].Before(call.Answered))
			}
			j.expect(knownChains, namesClosedChain, "request %d got unknown_chain from %s at %s",
				h.index, call.URL, timeOfDay(call.Answered))
		}
	}
}
