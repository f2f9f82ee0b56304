package watch

import (
	"context"
	"maps"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/testing/history"
	"github.com/keelhaul/keelhaul/promise"
)

// A quantity is a number in the hexadecimal form of JSON-RPC.
type quantity = hexutil.Uint64

// collect writes the next settlement block to the history, after the rollup blocks that it makes final.
func (w *Watcher) collect(ctx context.Context) error {
	var header struct {
		Hash, ParentHash common.Hash
		TimeMs           quantity
		RollupBlocks     []rollupHeader
	}
	err := retry(ctx, w.members, func(url string) error {
		return call(ctx, url, &header, "keelhaul_getSettlementBlock", quantity(w.height))
	})
	if err != nil {
		return err
	}
	block := &history.Settlement{
		Height:     w.height,
		Hash:       header.Hash,
		ParentHash: header.ParentHash,
		TimeMs:     uint64(header.TimeMs),
	}
	for i, rollup := range header.RollupBlocks {
		chain := w.run.Genesis.ChainByID(uint64(rollup.ChainID))
		if chain < 0 {
			continue // The chain has joined since the genesis, and no workload can name it.
		}
		if err := w.collectRollup(ctx, chain, i, &rollup); err != nil {
			return err
		}
		block.Final = append(block.Final, history.Final{
			Chain:  uint8(chain),
			Number: promise.BlockNumber(rollup.Number),
			Hash:   rollup.Hash,
		})
	}
	if err := retry(ctx, w.oracles, func(url string) error { return w.readVerdicts(ctx, url, block) }); err != nil {
		return err
	}
	w.out.Settlement.Add(block)
	w.noteVerdicts(block)
	return nil
}

// readVerdicts fills in a block's digest, verdicts and lookups from the oracle at url, and samples its collateral.
func (w *Watcher) readVerdicts(ctx context.Context, url string, block *history.Settlement) error {
	var verdicts struct {
		Digest  common.Hash
		Honored [][2]quantity
		Broken  []struct {
			Sequence    quantity
			PromiseHash common.Hash
			Beneficiary common.Address
			Paid        uint256.Int
			MissedLegs  []quantity
		}
	}
	if err := call(ctx, url, &verdicts, "keelhaul_getVerdicts", quantity(block.Height)); err != nil {
		return err
	}
	block.Digest = verdicts.Digest
	block.Honored = nil
	block.Broken = nil
	for _, honored := range verdicts.Honored {
		block.Honored = append(block.Honored, history.Range{
			First: promise.Sequence(honored[0]),
			Count: uint64(honored[1]),
		})
	}
	hashes := w.samplesIn(block.Honored)
	for _, b := range verdicts.Broken {
		hashes[promise.Sequence(b.Sequence)] = b.PromiseHash
		block.Broken = append(block.Broken, history.Broken{
			Sequence:    promise.Sequence(b.Sequence),
			PromiseHash: b.PromiseHash,
			Beneficiary: b.Beneficiary,
			Paid:        b.Paid,
			MissedLegs:  numbers(b.MissedLegs),
		})
	}
	sequences := slices.Sorted(maps.Keys(hashes))
	block.Lookups = make([]history.Lookup, len(sequences))
	err := inParallel(maxConcurrentCalls, len(sequences), func(i int) (err error) {
		block.Lookups[i], err = lookUp(ctx, url, sequences[i], hashes[sequences[i]])
		return err
	})
	if err == nil {
		_, err = w.readCollateral(ctx, url)
	}
	return err
}

// samplesIn returns the hashes of the sampled promises whose sequence numbers are in ranges.
func (w *Watcher) samplesIn(ranges []history.Range) map[promise.Sequence]common.Hash {
	w.mu.Lock()
	defer w.mu.Unlock()
	found := map[promise.Sequence]common.Hash{}
	for _, r := range ranges {
		firstSampled := (r.First + sampleEvery - 1) / sampleEvery * sampleEvery
		end := r.First + promise.Sequence(r.Count)
		for sequence := firstSampled; sequence < end; sequence += sampleEvery {
			if hash, ok := w.samples[sequence]; ok {
				found[sequence] = hash
			}
		}
	}
	return found
}

// lookUp requests the verdict on one promise by its hash.
func lookUp(ctx context.Context, url string, sequence promise.Sequence, hash common.Hash) (history.Lookup, error) {
	var verdict struct {
		Status          string
		Paid            uint256.Int
		MissedLegs      []quantity
		SettlementBlock *quantity
	}
	err := call(ctx, url, &verdict, "keelhaul_getVerdict", quantity(sequence), hash)
	lookup := history.Lookup{
		Sequence:   sequence,
		Status:     verdict.Status,
		Paid:       verdict.Paid,
		MissedLegs: numbers(verdict.MissedLegs),
	}
	if verdict.SettlementBlock != nil {
		lookup.Height = uint64(*verdict.SettlementBlock)
	}
	return lookup, err
}

// noteVerdicts updates the watcher's progress with a collected block.
func (w *Watcher) noteVerdicts(block *history.Settlement) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, honored := range block.Honored {
		w.judged = max(w.judged, honored.First+promise.Sequence(honored.Count)-1)
		w.progress.Honored += honored.Count
	}
	for _, broken := range block.Broken {
		w.judged = max(w.judged, broken.Sequence)
		w.progress.Broken++
		w.beneficiaries[broken.Beneficiary] = true
	}
	for _, lookup := range block.Lookups {
		delete(w.samples, lookup.Sequence)
	}
}

// readCollateral adds an oracle's ledger to the history, and returns the settlement height of that ledger.
func (w *Watcher) readCollateral(ctx context.Context, url string) (uint64, error) {
	var ledger struct {
		history.Collateral
		SettlementBlock quantity
	}
	if err := call(ctx, url, &ledger, "keelhaul_collateral"); err != nil {
		return 0, err
	}
	ledger.Height = uint64(ledger.SettlementBlock)
	w.out.Collateral.Add(&ledger.Collateral)
	return ledger.Height, nil
}

func numbers(quantities []quantity) (all []uint64) {
	for _, q := range quantities {
		all = append(all, uint64(q))
	}
	return all
}
