package protocol

import (
	"cmp"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/promise"
)

// deliveryRoutes lists the messages that take legs from the sequencers to the chains.
var deliveryRoutes = []Route{
	{4, Ping{}, sequencer, chain},
	{5, Pong{}, chain, sequencer},
	{6, PullLegs{}, chain, sequencer},
	{7, Legs{}, sequencer, chain},
	{8, ChainStatusReport{}, sequencer, sequencer},
	{27, LegsAck{}, chain, sequencer},
}

// A Cursor is a place in a chain's stream of legs. It comes after all earlier blocks, and after the legs of Block that
// precede position Next. So Next is also the number of those legs.
type Cursor struct {
	Block promise.BlockNumber `pb:"1"`
	Next  promise.Position    `pb:"2"`
}

// Compare orders cursors along the stream.
func (c Cursor) Compare(d Cursor) int {
	return cmp.Or(cmp.Compare(c.Block, d.Block), cmp.Compare(c.Next, d.Next))
}

// Ping goes from every caught-up sequencer to every chain, many times a second. The chain answers once its own cursor
// has reached CommitCursor, so the round trip measures a leg's whole delay, backlog included. A chain's cursor is the
// end of the last leg that it holds, or the start of its first unsealed block if that is later.
type Ping struct {
	ID           uint64              `pb:"1"` // opaque to the chain
	SentMs       uint64              `pb:"2"` // the sequencer's clock
	CommitCursor Cursor              `pb:"3"` // the end of what this replica knows to be committed
	Final        promise.BlockNumber `pb:"4"` // the chain's last block that is final in this replica's book
	Leading      bool                `pb:"5"`
	// SuggestedGasPrice is OpenSlot.SuggestedGasPrice, which the chain passes on to wallets.
	SuggestedGasPrice uint64 `pb:"6"`
	// Skipped is the highest sequence number that the last override skipped, or 0. The chain reports it from then on,
	// which keeps a sequencer that has missed the override from making promises on the chain.
	Skipped promise.Sequence `pb:"7"`
	// Behind is set while CommitCursor may leave out legs whose receipts were signed, as after a restart.
	Behind bool `pb:"8"`
	// Sequencers is the sender's list of the sequencers.
	Sequencers *ReplicaList `pb:"35"`
	// Closed is a block up to which no leg will follow CommitCursor, or 0. Both come from the decided log alone, so
	// this holds however old the Ping is, and whoever leads by now.
	Closed promise.BlockNumber `pb:"40"`
	// SettlementHeight is the highest that the sender knows, or 0.
	SettlementHeight uint64 `pb:"70"`
	// Unfunded has the senders for which the leader wants Pong.Credited, at most MaxCreditedSenders.
	Unfunded []common.Address `pb:"652"`
}

// Pong answers a Ping, and all earlier Pings of the same sequencer.
type Pong struct {
	ID      uint64 `pb:"1"`
	ChainMs uint64 `pb:"2"` // the chain's clock
	// Held gives the number of legs that each block after Ping.Final holds or was sealed with. It omits empty blocks.
	Held     []Cursor            `pb:"3"`
	Sealed   promise.BlockNumber `pb:"4"`
	Sequence promise.Sequence    `pb:"5"` // the highest sequence number that the chain has received, in Legs or a Ping
	// Forgotten is the last block whose legs the chain may no longer have in memory. It is final, and Held says nothing
	// about it or about earlier blocks.
	Forgotten promise.BlockNumber `pb:"6"`
	Intent    Intent              `pb:"40"`
	// Stalled says that the node takes legs, but that its engine or a disk keeps it from making them final now.
	// StalledBy says which, unless the node is of release 6.
	Stalled   bool    `pb:"55"`
	StalledBy Closure `pb:"731"`
	// CutOff says that settlement goes on without this node. So its twin's blocks become final, whatever this one holds.
	CutOff bool `pb:"70"`
	// Saved says how much of that is on disk.
	Saved *Saved `pb:"400"`
	// Executed is nil unless the node has an EVM, and an engine that works.
	Executed *Executed `pb:"651"`
	// Credited is nil unless the node has an EVM, and the Ping names senders.
	Credited *Credited `pb:"652"`
}

// MaxCreditedSenders bounds a Credited, which goes into the log.
const MaxCreditedSenders = 64

// Credited says what the sealed blocks of an EVM chain that follow After, up to Through, have credited to some senders.
type Credited struct {
	After   promise.BlockNumber `pb:"1"`
	Through promise.BlockNumber `pb:"2"`
	// Sums is an evm.Credits with each of the senders, also if it has got nothing.
	Sums string `pb:"3"`
}

// Executed says how far an EVM chain has got through its legs.
type Executed struct {
	Sealed promise.BlockNumber `pb:"1"` // the last block that the engine has sealed
	Gas    uint64              `pb:"2"` // how much gas of the later blocks counts as done
}

// Lesser returns the report that is less far, or the only one.
func (e *Executed) Lesser(other *Executed) *Executed {
	if e == nil || other != nil && (other.Sealed < e.Sealed || other.Sealed == e.Sealed && other.Gas < e.Gas) {
		return other
	}
	return e
}

// Saved says how far a node has fsynced its legs.
type Saved struct {
	End Cursor `pb:"1"`
	// WaitMs is how long the node's current fsync has taken so far.
	WaitMs uint64 `pb:"2"`
}

// An Intent says whether a chain's node has been asked to stop.
type Intent uint8

const (
	Staying Intent = iota + 1
	Leaving
)

// LegsAck tells the sequencer that streams a chain's legs how far the chain has them on disk, sooner than a Pong would.
type LegsAck struct {
	Cursor Cursor `pb:"1"`
}

// PullLegs makes a sequencer stream the legs after From, until a PullLegs with Stop arrives. The leader streams without
// being asked and never stops, so PullLegs only moves its cursor. A chain pulls from another replica when Pings show
// that the chain is falling behind.
type PullLegs struct {
	From Cursor `pb:"1"`
	Stop bool   `pb:"2"`
}

// Legs carries the transactions for the consecutive positions of Block from First on. After is the stream's cursor
// before this message. A chain accepts the legs only if its own cursor has reached After. Otherwise a message was lost,
// and the chain pulls again.
type Legs struct {
	After    Cursor              `pb:"1"`
	Block    promise.BlockNumber `pb:"2"`
	First    promise.Position    `pb:"3"`
	Sequence promise.Sequence    `pb:"4"` // the promise of the last transaction
	Basis    Basis               `pb:"5"`
	Deadline uint64              `pb:"6"` // the earliest of the promises in Block
	// LastDeadline is the latest of them, as far as the sender has decided them since it loaded its checkpoint.
	LastDeadline uint64   `pb:"7"`
	Leading      bool     `pb:"8"` // the sender is the leader
	Txs          [][]byte `pb:"9"`
	Hints        []byte   `pb:"25"` // optional; an ethtx.Hint for each of Txs
	// PeakGasLimit is the chain's, as the book knows it. The chain may not have heard yet that its limit was raised.
	PeakGasLimit uint64 `pb:"45"`
	// VoucherTag makes a Voucher of Sequence and Basis.
	VoucherTag []byte `pb:"65"`
	// IsUnawaited lets the chain put off its fsync and its LegsAck.
	IsUnawaited bool `pb:"400"`
}

// End returns the cursor after these legs.
func (l *Legs) End() Cursor {
	return Cursor{Block: l.Block, Next: l.First + promise.Position(len(l.Txs))}
}

// ChainStatusReport sends the other sequencers what one sequencer has received from the chains. So an acknowledgement
// counts whichever sequencer got it.
type ChainStatusReport struct {
	Next   promise.Sequence `pb:"1"` // the sequence number that the sender's book has reached
	Chains []ChainStatus    `pb:"2"`
	// UsedMillicores is the processor time that the sender uses, in thousandths of a core.
	UsedMillicores uint64 `pb:"30"`
	// PricePeaks lets a replica that has just started suggest the prices that its peers do.
	PricePeaks []PricePeak `pb:"181"`
}

// A PricePeak is the highest suggested gas price that a chain has recently had, with its Unix time.
type PricePeak struct {
	Chain  uint8  `pb:"1"`
	Price  uint64 `pb:"2"`
	Second uint64 `pb:"3"`
}

// A ChainStatus is what one sequencer knows of one chain. Held, Sealed, Sequence and Saved are as in Pong.
type ChainStatus struct {
	Known     bool                `pb:"1"`
	DelayMs   uint64              `pb:"2"` // the round trip of a leg, or the wait so far if that is longer
	SilentMs  uint64              `pb:"3"` // the age of the newest Ping that the chain has answered
	ArrivalMs uint64              `pb:"4"` // the chain's clock when a leg sent now would arrive
	Final     promise.BlockNumber `pb:"5"` // Held starts after this block
	Held      []Cursor            `pb:"6"`
	Sealed    promise.BlockNumber `pb:"7"`
	Sequence  promise.Sequence    `pb:"8"`
	// Disconnected says that the chain has closed its connections to this sequencer, and has not answered since.
	Disconnected bool `pb:"30"`
	// Stalled says that no node of the chain is known that can seal, and is not cut off. See Pong.
	Stalled   bool    `pb:"55"`
	StalledBy Closure `pb:"731"`
	Saved     *Saved  `pb:"400"`
	// Executed is that of the slower node, since the other may die.
	Executed *Executed `pb:"651"`
}
