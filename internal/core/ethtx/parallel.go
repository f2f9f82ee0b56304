package ethtx

import (
	"runtime"
	"sync"

	"github.com/keelhaul/keelhaul/internal/platform/batchcrypto/secp256k1"
)

// ShareBytes is how many bytes of transactions take about half a millisecond to hash.
const ShareBytes = 128 << 10

// RecoverInParallel does what RecoverAll does, on several cores. It uses only as many cores as get a quarter to a half
// of a millisecond of work each.
func RecoverInParallel(txs []*Tx, errs []error) {
	sizes := secp256k1.BackendBatchSizes()
	share, bytes := sizes.Share, 1
	if len(txs) > 0 && txs[0].Hint.isGiven() {
		share = sizes.ConfirmedShare
	}
	for _, tx := range txs {
		bytes += len(tx.Raw)
	}
	RecoverInShares(txs, errs, min(share, max(1, len(txs)*ShareBytes/bytes)))
}

// RecoverInShares does what RecoverAll does, on as many cores as get at least leastShare transactions each.
func RecoverInShares(txs []*Tx, errs []error, leastShare int) {
	sizes := secp256k1.BackendBatchSizes()
	// While all of Go's threads compute, none of them notices that a socket has data.
	threads := runtime.GOMAXPROCS(0)
	cores := max(1, min(len(txs)/leastShare, threads-min(2, threads/3)))
	// Each core's share is rounded up to whole passes of the backend.
	share := (len(txs) + cores*sizes.Pass - 1) / (cores * sizes.Pass) * sizes.Pass
	var others sync.WaitGroup
	for len(txs) > share {
		theirs, theirErrs := txs[:share], errs[:share]
		others.Go(func() { RecoverAll(theirs, theirErrs) })
		txs, errs = txs[share:], errs[share:]
	}
	RecoverAll(txs, errs)
	others.Wait()
}
