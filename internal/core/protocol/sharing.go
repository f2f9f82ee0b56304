package protocol

// sharingRoutes lists the messages with which followers take work from a leader under heavy load.
var sharingRoutes = []Route{
	{220, FrameCopy{}, gateway, sequencer},
	{221, Confirmed{}, sequencer, sequencer},
	{222, Deliveries{}, sequencer, sequencer},
	{223, HasFrame{}, sequencer, sequencer},
	{224, WantCheck{}, sequencer, sequencer},
	{225, Checked{}, sequencer, sequencer},
}

// FrameCopy gives a follower the contents of a Submit that has gone to Leader. See package framecopies.
type FrameCopy struct {
	Leader   string `pb:"1"`
	Requests []byte `pb:"2"`
	Hints    []byte `pb:"3"`
}

// A FrameDigest is the SHA-256 of a frame's requests.
type FrameDigest = [32]byte

// HasFrame tells the leader that a follower holds one more copy, which an append may therefore omit.
type HasFrame struct {
	Digest FrameDigest `pb:"1"`
}

// An OmittedFrame belongs in Entry.Data, After so many bytes that follow the previous one, or the start.
type OmittedFrame struct {
	After  uint64      `pb:"1"`
	Digest FrameDigest `pb:"2"`
}

// Confirmed says that an entry is committed, and that the leader is about to decide the log up to it. Unlike Decided, it
// does not wait for the leader's book.
type Confirmed struct {
	Index uint64 `pb:"1"`
	Term  uint64 `pb:"2"`
}

// Deliveries tells a follower how much work the leader of Term shares. The leader repeats it in each heartbeat interval
// while it shares any.
type Deliveries struct {
	Term  uint64 `pb:"1"`
	Level uint8  `pb:"3"`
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
