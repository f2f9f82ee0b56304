package client

import "slices"

// A request may wait in the sequencers' book for seconds, and its JSON-RPC batch is answered only as a whole. So
// requests share a batch, or wait for one, only if nonces link them.

// A batch holds requests that are linked by their chains, with those of each chain in the order of Send.
type batch struct {
	requests  []*Future
	chains    []string
	dataBytes int
	// nonces holds the next nonce on those of the chains for which it is known.
	nonces map[string]uint64
}

// splitIntoBatches returns the batches that can be sent while the busy chains have one under way, and the requests that
// must wait. No two batches share a chain.
func splitIntoBatches(queue []*Future, busy []string) (batches []*batch, rest []*Future) {
	blocked := slices.Clone(busy)
	for _, f := range queue {
		isLinked := func(b *batch) bool { return f.usesAny(b.chains) }
		var count, dataBytes int
		for _, b := range batches {
			if isLinked(b) {
				count += len(b.requests)
				dataBytes += b.dataBytes
			}
		}
		if f.usesAny(blocked) || count >= maxBatch || dataBytes >= maxBatchBytes {
			blocked, rest = f.addChainsTo(blocked), append(rest, f)
			continue
		}
		joined := &batch{dataBytes: dataBytes}
		for _, b := range batches {
			if isLinked(b) {
				joined.requests = append(b.requests, joined.requests...)
				joined.chains = append(b.chains, joined.chains...)
			}
		}
		joined.requests, joined.chains = append(joined.requests, f), f.addChainsTo(joined.chains)
		for _, call := range f.calls {
			joined.dataBytes += len(call.Data)
		}
		batches = append(slices.DeleteFunc(batches, isLinked), joined)
	}
	return batches, rest
}

func (f *Future) usesAny(chains []string) bool {
	return slices.ContainsFunc(f.calls, func(call Call) bool { return slices.Contains(chains, call.Chain) })
}

func (f *Future) addChainsTo(chains []string) []string {
	for _, call := range f.calls {
		if !slices.Contains(chains, call.Chain) {
			chains = append(chains, call.Chain)
		}
	}
	return chains
}
