package history

import "github.com/keelhaul/keelhaul/internal/platform/config"

// Usage is one sample of the resources that a process has used.
type Usage struct {
	At                     Time
	Node, Role             string
	MemoryBytes, DiskBytes uint64

	// CPU, WrittenBytes and Buckets count from the process's start.
	CPU          Time
	WrittenBytes uint64 // to disk
	Buckets      []Bucket

	// SentBytes and ReceivedBytes count the whole host's traffic. They are zero unless the node has the host to itself.
	SentBytes, ReceivedBytes uint64

	// Stolen is the CPU time that a virtual machine wanted and was not given. Only a load generator reports it.
	Stolen Time `rlp:"optional"`

	// These count from the process's start: the requests that it has answered as the sequencers' leader, the bytes that
	// it has sent to other nodes, and how long its event loop and its busiest link have worked.
	Requests  uint64 `rlp:"optional"`
	PeerBytes uint64 `rlp:"optional"`
	LoopBusy  Time   `rlp:"optional"`
	LinkBusy  Time   `rlp:"optional"`
	BookBusy  Time   `rlp:"optional"`
}

// A Bucket counts how often a stage took at most Within. A stage's buckets are in ascending order, and the last has no
// bound.
type Bucket struct {
	Stage  uint8 // index in Stages
	Within Time  // zero for no bound
	Count  uint64
}

// Stages are the parts of a request's latency that nodes measure. Histories store indexes into this list, so its order
// must not change.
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
	{config.Sequencer, "check", "keelhaul_sequencer_check_seconds"},
	{config.Sequencer, "permit", "keelhaul_sequencer_permit_seconds"},
}
