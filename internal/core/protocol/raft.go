package protocol

// raftRoutes lists the messages that the replicas of one log exchange.
var raftRoutes = []Route{
	{0, Raft{}, replicated, replicated},
}

// Raft wraps a message of etcd's raft with the facts that replicas need in order to treat a restarted replica as
// suspect. See package raftlog.
type Raft struct {
	LogID         uint64 // see raftlog.Config.LogID
	Incarnation   uint64 // the sender's incarnation
	ToIncarnation uint64 // the receiver's incarnation, as far as the sender knows
	Suspect       bool   // the sender has not caught up since it started
	CanLead       bool   // the sender could lead at once
	Leading       bool   // the sender leads; Raft itself does not announce that a leader steps down
	Voting        bool   // a vote of the sender waits for the sender's disk
	Unheard       bool   // the sender has had no message from the receiver for several election timeouts
	ToMajority    uint64 // the sender's round trip to a majority, in heartbeat intervals; the maximum if it hears nobody

	Term, Commit              uint64 // the sender's term and commit index
	DurableIndex, DurableTerm uint64 // the last entry on the sender's disk
	Installed                 uint64 // the index of the last checkpoint that the sender got from a peer
	Watermark                 uint64 // see raftlog.Replica.Watermark

	// Beat counts the sender's heartbeat intervals. Echo is the last Beat that the sender got from ToIncarnation.
	Beat, Echo uint64

	Message []byte  // the encoded raft message; empty if only the fields above are sent
	Entries []Entry // Message's entries, kept apart so that the sender's event loop need not copy them
}

// An Entry is one entry of a Raft log.
type Entry struct {
	Term uint64
	Data []byte
}
