package protocol

import (
	"github.com/keelhaul/keelhaul/promise"
)

// RollupFingerprints names a transfer like RollupBlocks, whose reply is the RLP of a RollupFingerprint for each final
// block that the member remembers. It remembers them long after it has pruned them.
const RollupFingerprints = "rollup-fingerprints"

// A RollupFingerprint is the Fingerprint of one of a chain's final blocks.
type RollupFingerprint struct {
	Number      promise.BlockNumber
	Fingerprint uint64
}
