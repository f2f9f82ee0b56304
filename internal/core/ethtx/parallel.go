package ethtx

import (
	"runtime"
	"sync"

	"github.com/keelhaul/keelhaul/internal/platform/batchcrypto/secp256k1"
)

// RecoverInParallel does what RecoverAll does, on several cores. It uses only as many cores as get at least about a
// quarter of a millisecond of work each.
func RecoverInParallel(txs []*Tx, errs []error) {
	sizes := secp256k1.BackendBatchSizes()
	cores := max(1, min(len(txs)/sizes.Share, runtime.GOMAXPROCS(0)))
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
