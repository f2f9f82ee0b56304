package protocol

import (
	"github.com/keelhaul/keelhaul/promise"
)

// FinalState names the transfer in which a sequencer gives the requesting chain its final accounts. The reply is the
// number of the final block as 8 big-endian bytes, followed by an accounts.Snapshot.
const FinalState = "final-state"

// LoggedTransactions names the transfer in which a sequencer gives the requesting chain all of that chain's
// transactions that its log still holds, promised or not. The reply is a series of RLP lists of raw transactions.
const LoggedTransactions = "logged-transactions"

// RollupFingerprints names a transfer like RollupBlocks, whose reply is the RLP of a RollupFingerprint for each final
// block that the member remembers. It remembers them long after it has pruned them.
const RollupFingerprints = "rollup-fingerprints"

// A RollupFingerprint is the Fingerprint of one of a chain's final blocks.
type RollupFingerprint struct {
	Number      promise.BlockNumber
	Fingerprint uint64
}
