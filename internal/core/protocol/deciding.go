package protocol

import (
	"github.com/keelhaul/keelhaul/promise"
)

// decidingRoutes lists the messages that keep the sequencers agreed on which entries are decided.
var decidingRoutes = []Route{
	{16, Decided{}, sequencer, sequencer},
	{17, Resigned{}, sequencer, sequencer},
	{25, WantPermit{}, sequencer, sequencer},
	{26, Permit{}, sequencer, sequencer},
}

// Decided informs the followers that the leader has decided the log up to an entry, so that they may do the same. Each
// entry carries that fact about earlier entries, so this message matters only for the last few.
type Decided struct {
	Index uint64 `pb:"1"`
	Term  uint64 `pb:"2"`
	// Next and ClockMs are the next sequence number and the clock of the leader's book after that entry. A follower
	// whose book has other values there holds another history.
	Next    promise.Sequence `pb:"3"`
	ClockMs uint64           `pb:"4"`
}

// Differs reports whether two books have decided the same entry, and are of two different histories.
func (d Decided) Differs(other Decided) bool {
	return d.Index > 0 && d.Index == other.Index && d.Term == other.Term && d != other
}

// Resigned comes from a sequencer that led in Term and has stepped down. That sequencer decided no entry after Decided,
// and never will as that term's leader. So the next leader may place the later entries anew.
type Resigned struct {
	Term    uint64 `pb:"1"`
	Decided uint64 `pb:"2"`
}

// WantPermit tells a sequencer that the leader of Term is about to decide the committed entries up to Index.
type WantPermit struct {
	Term  uint64 `pb:"1"`
	Index uint64 `pb:"2"`
	// Round gives back the early permits of all lower rounds, beyond Index. IsOpen asks for early permits in this round,
	// and Echo is the Clock of the receiver's last Permit.
	Round  uint64 `pb:"420"`
	IsOpen bool   `pb:"421"`
	Echo   uint64 `pb:"422"`
}

// Permit answers a WantPermit, and repeats its Term and Index. Earlier is at least the highest index that the sequencer
// has permitted before, in any term.
type Permit struct {
	Term        uint64 `pb:"1"`
	Index       uint64 `pb:"2"`
	Earlier     uint64 `pb:"3"`
	Incarnation uint64 `pb:"210"` // as in Raft
	Clock       uint64 `pb:"420"` // the sender's time, in a unit that only the sender knows
}
