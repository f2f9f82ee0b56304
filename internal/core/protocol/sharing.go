package protocol

// sharingRoutes lists the messages with which followers take work from a leader under heavy load.
var sharingRoutes = []Route{
	{220, RelayedAppend{}, sequencer, sequencer},
	{221, Confirmed{}, sequencer, sequencer},
	{222, Deliveries{}, sequencer, sequencer},
	{223, Hints{}, sequencer, sequencer},
	{224, WantCheck{}, sequencer, sequencer},
	{225, Checked{}, sequencer, sequencer},
}

// RelayedAppend takes a leader's append to a follower by way of other followers. The leader sends it without the
// entries, and the last follower before the addressee adds them from its own log. Unlike Raft, it says nothing of
// anybody's status or clock, so a slow relay never counts against the leader.
type RelayedAppend struct {
	// Onward names the replicas that the message has yet to reach, in order. It is empty for the addressee.
	Onward        []string `pb:"1"`
	Leader        string   `pb:"2"`
	LogID         uint64   `pb:"3"`
	Incarnation   uint64   `pb:"4"` // the leader's
	ToIncarnation uint64   `pb:"5"` // the addressee's
	Message       []byte   `pb:"6"` // as in Raft
	// The entries are those after the index After, up to the one with LastIndex and LastTerm. There may be none.
	After     uint64  `pb:"7"`
	LastIndex uint64  `pb:"8"`
	LastTerm  uint64  `pb:"9"`
	Entries   []Entry `pb:"10"`
}

// Confirmed says that an entry is committed, and that the leader is about to decide the log up to it. Unlike Decided, it
// does not wait for the leader's book.
type Confirmed struct {
	Index uint64 `pb:"1"`
	Term  uint64 `pb:"2"`
}

// Deliveries lists all the chains' nodes to which a follower is to stream legs for the leader of Term. The leader
// repeats it in each heartbeat interval.
type Deliveries struct {
	Term  uint64     `pb:"1"`
	Nodes []Delivery `pb:"2"`
}

// A Delivery names a chain's node, and the end of the legs that it has acknowledged.
type Delivery struct {
	Node string `pb:"1"`
	From Cursor `pb:"2"`
}

// Hints takes the gateways' hints to the followers, ahead of their entry. Each follower passes it to the first of Onward.
type Hints struct {
	Onward []string `pb:"1"`
	Packed []byte   `pb:"2"` // see ethtx.HintPacker
}

// WantCheck asks a follower to check the senders in an entry, once it has the entry.
type WantCheck struct {
	Index uint64 `pb:"1"`
	Term  uint64 `pb:"2"`
}

// Checked answers a WantCheck if all frames have passed. Without it, the leader soon checks the entry itself.
type Checked struct {
	Index uint64 `pb:"1"`
	Term  uint64 `pb:"2"`
}
