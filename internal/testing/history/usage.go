package history

import "github.com/keelhaul/keelhaul/internal/platform/config"

// Usage is a sample of one process.
type Usage struct {
	At                     Time
	Node, Role             string
	MemoryBytes, DiskBytes uint64

	// These count from the process's start.
	CPU          Time
	WrittenBytes uint64 // to disk
	Buckets      []Bucket

	// These are its host's, and zero unless it is the only node there.
	SentBytes, ReceivedBytes uint64

	// Only of a load generator: the CPU time that its machine, if virtual, wanted and was not given.
	Stolen Time `rlp:"optional"`
}

// A Bucket counts the times that a stage took at most Within. A stage's buckets ascend to one without a bound.
type Bucket struct {
	Stage  uint8 // index in Stages
	Within Time  // zero for no bound
	Count  uint64
}

// Stages are the parts of a request's latency that nodes measure. Histories hold their indexes.
var Stages = []struct {
	Role         config.Role
	Name, Metric string
}{
	{config.Gateway, "decode", "keelhaul_gateway_decode_seconds"},
	{config.Gateway, "forward", "keelhaul_gateway_forward_seconds"},
	{config.Sequencer, "queue", "keelhaul_sequencer_queue_seconds"},
	{config.Sequencer, "replication", "keelhaul_sequencer_replication_seconds"},
	{config.Sequencer, "fsync", "keelhaul_log_fsync_seconds"},
	{config.Sequencer, "admission", "keelhaul_sequencer_admission_seconds"},
	{config.Sequencer, "signing", "keelhaul_sequencer_signing_seconds"},
	{config.Gateway, "reply", "keelhaul_gateway_reply_seconds"},
}
