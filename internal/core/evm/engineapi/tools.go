package engineapi

import (
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
)

// These are the engine's own JSON-RPC methods for results, trials and traces.
const (
	// MethodResultsAfter takes an api.ResultCursor, or null for the present end of the results, and the number and the hash of the
	// last final block. It returns an api.ResultsPage, once that has any news or after ResultsWait.
	MethodResultsAfter = "eth_resultsAfter"
	// MethodTryBundle takes a BundleTrial, and returns an api.TriedBundle.
	MethodTryBundle = "eth_tryBundle"
	// MethodEstimateCalls takes a sender and some api.PlannedCall, and returns an api.Estimate for each. It runs them at "pending".
	MethodEstimateCalls = "eth_estimateCalls"
	// MethodHaveCode takes some addresses, and reports whether any has code after the legs that have run. It runs no EVM.
	MethodHaveCode = "eth_haveCode"
	// MethodHaveNonces is the same for nonces, and answers for each address. One with a nonce and no code never gets any.
	MethodHaveNonces = "eth_haveNonces"
	// MethodUseTool takes the name of eth_simulateV1, debug_traceCall or debug_traceTransaction, its parameters, and whether it is
	// to run at "pending", whichever block those name.
	MethodUseTool = "eth_useTool"
)

const (
	// MaxToolBytes bounds the data in a trace, a simulation or a tried bundle.
	MaxToolBytes = 8 << 20
	// CodeTooLarge is the JSON-RPC error code of one that exceeds a limit. Its message says which.
	CodeTooLarge = -38102
)

// A BundleTrial is some signed transactions that are to run in a row, and to leave no trace.
type BundleTrial struct {
	Txs []hexutil.Bytes
	// Parent is the hash of the sealed block on whose state they run, or nil for the state at "pending".
	Parent *common.Hash
	// Number and Time are those of the block in which they run. At "pending", one that is not after the last open block stands for that.
	Number, Time uint64
	// SeenTime, unless it is 0, is the time that the contracts see.
	SeenTime uint64
}

// A FirstOpen is the first block that a new leg can get. eth_atPending, MethodEstimateCalls and MethodUseTool take one, or null,
// as their last parameter. "pending" is then in that block, if the last leg is in an earlier one.
type FirstOpen struct{ Number, Time uint64 }
