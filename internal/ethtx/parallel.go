package ethtx

import (
	"runtime"
	"sync"

	"github.com/keelhaul/keelhaul/internal/lanes/secp256k1"
)

// RecoverInParallel is RecoverAll on as many cores as get at least four passes, or a quarter of a millisecond.
func RecoverInParallel(txs []*Tx, errs []error) {
	pass := 1
	if secp256k1.InLanes() {
		pass = secp256k1.Lanes
	}
	cores := max(1, min(len(txs)/(4*pass), runtime.GOMAXPROCS(0)))
	share := (len(txs) + cores*pass - 1) / (cores * pass) * pass
	var others sync.WaitGroup
	for len(txs) > share {
		theirs, theirErrs := txs[:share], errs[:share]
		others.Go(func() { RecoverAll(theirs, theirErrs) })
		txs, errs = txs[share:], errs[share:]
	}
	RecoverAll(txs, errs)
	others.Wait()
}
