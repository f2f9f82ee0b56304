package protocol

// raftRoutes lists the messages that the replicas of one log exchange.
var raftRoutes = []Route{
	{0, Raft{}, replicated, replicated},
}

// Raft wraps a message of etcd's raft with the facts that replicas need in order to treat a restarted replica as
// suspect. See package raftlog.
type Raft struct {
	LogID         uint64 `pb:"1"` // see raftlog.Config.LogID
	Incarnation   uint64 `pb:"2"` // the sender's incarnation
	ToIncarnation uint64 `pb:"3"` // the receiver's incarnation, as far as the sender knows
	Suspect       bool   `pb:"4"` // the sender has not caught up since it started
	CanLead       bool   `pb:"5"` // the sender could lead at once
	Leading       bool   `pb:"6"` // the sender leads; Raft itself does not announce that a leader steps down
	Voting        bool   `pb:"7"` // a vote of the sender waits for the sender's disk
	Unheard       bool   `pb:"8"` // the sender has had no message from the receiver for several election timeouts

	// Term and Commit are the sender's term and commit index.
	Term   uint64 `pb:"10"`
	Commit uint64 `pb:"11"`
	// DurableIndex and DurableTerm are the last entry on the sender's disk.
	DurableIndex uint64 `pb:"12"`
	DurableTerm  uint64 `pb:"13"`
	Installed    uint64 `pb:"14"` // the index of the last checkpoint that the sender got from a peer
	Watermark    uint64 `pb:"15"` // see raftlog.Trust.Watermark

	// Beat is the sender's time, in a unit that only the sender knows. Echo is the last Beat that the sender got from
	// ToIncarnation, and HeldUs is how many microseconds ago that was.
	Beat   uint64 `pb:"16"`
	Echo   uint64 `pb:"17"`
	HeldUs uint64 `pb:"30"`
	// WriteUs is how many microseconds a write of the sender's log has lately taken.
	WriteUs uint64 `pb:"34"`
	// StalledUs is for how long the sender's oldest write has waited, or 0 if that is under an election timeout.
	StalledUs uint64 `pb:"700"`

	// Gateways and DelayUs, with CanLead, are what the sender could deliver as the leader: whom it would serve, and what a
	// receipt would take. Outbids says that it finds this to be more than the receiver could.
	Gateways uint64 `pb:"31"`
	DelayUs  uint64 `pb:"32"`
	Outbids  bool   `pb:"33"`
	// ToGatewaysUs is the gateways' part of DelayUs. Favored and ShortOfCores are from the sender's raftlog.Reach.
	// UsualWriteUs is what its quickest recent write took.
	Favored      bool   `pb:"481"`
	UsualWriteUs uint64 `pb:"482"`
	ToGatewaysUs uint64 `pb:"483"`
	ShortOfCores bool   `pb:"610"`

	// ListDigest stands for the voters in the sender's list, and is 0 if that list has never changed. NonVoter says that
	// the sender is not among them.
	ListDigest uint64 `pb:"35"`
	NonVoter   bool   `pb:"36"`
	ToTerm     uint64 `pb:"37"` // the receiver's term, as far as the sender knows

	// HoldersDigest stands for the holders that the sender knows, and is never 0. Holders lists them, unless the
	// receiver has the same. Succeeds is the incarnation among them that holds the sender's own name, or 0.
	HoldersDigest uint64   `pb:"210"`
	Holders       []Holder `pb:"211"`
	Succeeds      uint64   `pb:"212"`

	// PermitIndex is a follower's early permit, which counts as a Permit in the round PermitRound; see WantPermit.
	PermitRound uint64 `pb:"420"`
	PermitIndex uint64 `pb:"421"`

	// These fields are from the sender's anchor; see raftlog.Trust.
	Intact        bool   `pb:"440"` // the sender is Suspect, and has forgotten nothing
	VouchesForEnd bool   `pb:"441"` // its anchor was neither lost nor disowned
	Owed          Basis  `pb:"442"`
	KnownCommit   Basis  `pb:"443"`
	Writes        uint64 `pb:"444"` // how many writes of this process are durable
	// HeardIncarnation and HeardWrites are the last that the sender has heard of a trusted process with the receiver's name.
	HeardIncarnation uint64 `pb:"445"`
	HeardWrites      uint64 `pb:"446"`

	Message []byte  `pb:"18"` // the encoded raft message; empty if only the fields above are sent
	Entries []Entry `pb:"19"` // Message's entries, kept apart so that the sender's event loop need not copy them
}

// A Holder is the process for which the latest recovery barrier under a replica's name was proposed.
type Holder struct {
	Name        string `pb:"1"`
	Incarnation uint64 `pb:"2"`
	Barrier     Basis  `pb:"3"` // at or shortly before that barrier, which need not be committed
}

// An Entry is one entry of a Raft log.
type Entry struct {
	Term uint64 `pb:"1"`
	Data []byte `pb:"2"`
}
