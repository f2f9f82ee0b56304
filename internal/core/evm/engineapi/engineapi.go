// Package engineapi defines what the node of an EVM chain and its engine say to each other, beyond Ethereum's Engine API.
//
// The calls are those of net/rpc, on a Unix socket in the engine's directory. Both programs come from one build, and
// nothing here is stored.
package engineapi

import (
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/evm"
)

// The engine's directory holds these files, beside its database.
const (
	GenesisFile = "genesis.json"
	JWTFile     = "jwt.hex"
	// LegsSocket serves the methods of this package, and RPCSocket serves go-ethereum's, for a node of release 6.
	LegsSocket = "legs.ipc"
	RPCSocket  = "geth.ipc"
)

// These are the methods on LegsSocket.
const (
	// MethodFeed takes a Feed, and returns before its legs have run.
	MethodFeed = "Engine.Feed"
	// MethodAwait returns once all legs have run that were fed before the call.
	MethodAwait = "Engine.Await"
	// MethodResults takes some promise.Leg, and returns an api.EarlyResult for each, once it knows one or after ResultsWait.
	MethodResults = "Engine.Results"
	// MethodProgress returns a Progress.
	MethodProgress = "Engine.Progress"
	// MethodSeal takes an Order, stores its block as the engine's head, and returns a Sealed. The parent may be the head or any
	// ancestor of it whose state is kept.
	MethodSeal = "Engine.Seal"
)

const (
	ResultsWait = 20 * time.Millisecond
	// MaxResultsBytes is the size at which an answer of MethodResults leaves the further results unknown.
	MaxResultsBytes = 1 << 20
)

// None stands for no argument, or no result.
type None struct{}

// ReadTimeout is how long a client's read may run the EVM, and how long it may wait for legs to run.
const ReadTimeout = 2 * time.Second

// These are the JSON-RPC error codes of a read at "pending" while the engine has no such state, and of a search of its logs
// that finds more than MaxPendingLogs, or more data than MaxPendingLogBytes.
const (
	CodeNotReady    = -38100
	CodeTooManyLogs = -38101

	MaxPendingLogs     = 10_000
	MaxPendingLogBytes = 8 << 20
)

// A Leg is the transaction at one position, with the sender that the node has recovered. Raw is empty if the position is void.
type Leg struct {
	From common.Address
	Raw  []byte
}

// A Context is all that a leg can see of its block's header, but for the parent.
type Context struct {
	Number, Time uint64
	Coinbase     common.Address
}

// A Block is what the engine needs to execute a block.
type Block struct {
	Context
	Legs []Leg
	// Payments become the block's withdrawals, which follow its legs.
	Payments evm.Credits
}

// A Feed names every block after the node's last sealed one, up to that of the newest leg. It replaces the Feed before it.
type Feed struct {
	Parent common.Hash
	Blocks []OpenBlock
	// Certain is how many of the first blocks have their final Context, and follow blocks with their final Payments.
	Certain int
}

// An OpenBlock is a block that is not sealed. Its Context and Payments are forecasts.
type OpenBlock struct {
	Block
	// Kept is how many legs the block keeps from the last Feed. Legs has those after them.
	Kept int
}

// A Progress has, by the number of an open block, the sum of the gas limits of its legs that have run, and will not run again.
type Progress map[uint64]uint64

// An Order is a block to seal. Its result depends on no Feed.
type Order struct {
	Block
	Parent common.Hash
	Extra  []byte
	Keep   Retention
}

// Sealed is the result of an Order.
type Sealed struct {
	Header []byte // in RLP
	// FillerNonce is that of the block's first filler, or 0 if it has none.
	FillerNonce uint64
	// Gains says by how much the block's transactions have changed each balance, modulo 2^256.
	Gains map[common.Address]uint256.Int
}
