package engineapi

// StateSocket serves HTTP, in the engine's directory. "GET /HASH" returns a copy of the state after that block. "PUT /" checks
// a copy, replaces all that the engine holds with it, and restarts the engine. "DELETE /aside" empties AsideDir.
const StateSocket = "state.ipc"

// AsideDir, in the engine's directory, holds the databases that were damaged or replaced. A copy of a state may come from them.
const AsideDir = "geth/aside"

// KeptStates is how many of the latest states an engine keeps at least.
const KeptStates = 128

// A Retention says what an engine may prune. The zero Retention keeps everything.
type Retention struct {
	// FirstBlock is the first block that must stay.
	FirstBlock uint64
	// SpareBytes is how much the engine writes before it looks for old states, unless its state is larger than that.
	SpareBytes uint64
	// FinalEnd, unless it is 0, is the block after the last final one. The state of that final block stays, as do all later ones.
	FinalEnd uint64
}

// Kept says what an engine has pruned, and is the result of its JSON-RPC method eth_kept. Each number rises before anything is
// deleted. So a read is whole if what it needed is still kept after it.
type Kept struct {
	// Blocks is the first block that has its transactions and receipts, and States the first that has its state.
	Blocks, States uint64
}

// A Condition is the result of the engine's JSON-RPC method eth_condition.
type Condition struct {
	Kept
	// Damage is the last read of the disk that has failed since the engine was started, or empty.
	Damage string
	// HasAside is set if AsideDir holds a database.
	HasAside bool
}
