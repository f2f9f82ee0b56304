package api

// Anyone may GET these paths at a gateway. docs/rollups.md describes them.
const (
	GenesisPath = "/genesis.json"
	ChainsPath  = "/chains.json"

	// A gateway passes these on to a settlement member.
	InheritancePath = "/inheritance"
	RecordPath      = "/record/v1"
	// StoredRecordPath gives blocks as they are stored, for the repair of an oracle's holes.
	StoredRecordPath = RecordPath + "/stored"
	// RootsPath gives the roots of blocks, also of pruned ones, with which an archive bridges its gaps.
	RootsPath = RecordPath + "/roots"

	// A gateway serves these, and an EVM chain's own GenesisPath, below /chain/NAME, and passes them on to the chain's node.
	BlocksPath = "/blocks/v1"
	StatePath  = "/state/v1"
)
