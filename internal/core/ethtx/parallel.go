package ethtx

import (
	"runtime"
	"sync"

	"github.com/keelhaul/keelhaul/internal/platform/batchcrypto/secp256k1"
)

// RecoverInParallel is RecoverAll on as many cores as get about a quarter of a millisecond of work, or more.
func RecoverInParallel(txs []*Tx, errs []error) {
	pace := secp256k1.BackendBatchSizes()
	cores := max(1, min(len(txs)/pace.Share, runtime.GOMAXPROCS(0)))
	share := (len(txs) + cores*pace.Pass - 1) / (cores * pace.Pass) * pace.Pass
	var others sync.WaitGroup
	for len(txs) > share {
		theirs, theirErrs := txs[:share], errs[:share]
		others.Go(func() { RecoverAll(theirs, theirErrs) })
		txs, errs = txs[share:], errs[share:]
	}
	RecoverAll(txs, errs)
	others.Wait()
}
