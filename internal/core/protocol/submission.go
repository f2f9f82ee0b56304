package protocol

import (
	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/promise"
)

// submissionRoutes lists the messages that take requests from a gateway to the leader, and answers back.
var submissionRoutes = []Route{
	{1, Heartbeat{}, sequencer, gateway},
	{2, Submit{}, gateway, sequencer},
	{3, Answer{}, sequencer, gateway},
	{24, HeartbeatAck{}, gateway, sequencer},
	{400, Delivered{}, sequencer, gateway},
}

// Heartbeat goes regularly from each sequencer to each gateway. A gateway submits to the leader with the highest epoch.
type Heartbeat struct {
	Epoch promise.Epoch `pb:"1"`
	// Counter rises with each heartbeat. A gap shows that the link lost messages in an outage too short for an
	// election.
	Counter uint64     `pb:"2"`
	Leading bool       `pb:"3"`
	Slots   []OpenSlot `pb:"4"` // by chain; from a leader only
	// OldestWaiting is this gateway's oldest frame that still waits for the log, if any. That frame is delayed, not
	// lost.
	OldestWaiting FrameID `pb:"5"`
	// Interval is the sender's time, in a unit that only the sender knows.
	Interval uint64 `pb:"6"`
	// Signer is the address of the key with which a leader signs.
	Signer common.Address `pb:"7"`
	// Log is the era in which the sender's log began.
	Log Era `pb:"8"`
	// Held is the latest Held.Basis that settlement is known to have.
	Held Basis `pb:"9"`
	// RegistryVersion is that of the sender's list of chains.
	RegistryVersion uint64 `pb:"45"`
	// NextSequence is that of the sender's book, or 0 if the sender cannot serve a SequencedTransfer.
	NextSequence promise.Sequence `pb:"115"`
	// Fence is the first sequence number since the last override, and Recorded the last one of the sender's log that the record
	// is known to have. Release 6 sends neither.
	Fence    promise.Sequence `pb:"800"`
	Recorded promise.Sequence `pb:"801"`
	// NeedsUpgrade says that the sender's book admits nothing, because its rules are older than those of release 5.
	NeedsUpgrade bool `pb:"330"`
	// HasRelease6 says that the sender's book takes the requests that Request.NeedsRelease6 describes.
	HasRelease6 bool `pb:"320"`
	// HasRelease7 says the same of Request.NeedsRelease7.
	HasRelease7 bool `pb:"730"`
	// RoundTripUs is what the slower round trips between the sender and this gateway have lately taken.
	RoundTripUs uint64 `pb:"480"`
	// HandsOver says that the sender is passing the lead on, or has just done so.
	HandsOver bool `pb:"481"`
	// IsOutbid says that the sender will hand over within about a second, unless it gets quicker.
	IsOutbid bool `pb:"610"`
	// Grant is what this gateway may have under way. A leader of release 6 sends none.
	Grant Grant `pb:"790"`
}

// HeartbeatAck answers a Heartbeat. It lets a leader notice that it has lost gateways which a follower still reaches.
// It repeats two fields of the Heartbeat.
type HeartbeatAck struct {
	Interval uint64 `pb:"1"`
	Leading  bool   `pb:"2"`
	// Submitted counts the gateway's requests since its start. IsBackedUp says that it has all under way that it may.
	Submitted  uint64 `pb:"480"`
	IsBackedUp bool   `pb:"481"`
	// Load is what the grants follow. A gateway of release 6 sends none, and heeds no grant.
	Load Load `pb:"790"`
}

// A FrameID identifies a Submit: the gateway's incarnation, its session, and the frame's number in that session.
type FrameID struct {
	Incarnation uint64 `pb:"1"`
	Session     uint64 `pb:"2"`
	Frame       uint64 `pb:"3"`
}

// An OpenSlot is a chain's open block, as keelhaul_slots shows it.
type OpenSlot struct {
	OpenBlock         promise.BlockNumber `pb:"1"`
	GasLeft           uint64              `pb:"2"`
	Accepting         bool                `pb:"3"`
	MinGasPrice       uint64              `pb:"4"`  // admits a plain transfer to a recipient that is not in demand
	SuggestedGasPrice uint64              `pb:"5"`  // admits a transfer to any recipient, with room for the price to rise
	MaxPenalty        uint256.Int         `pb:"6"`  // the largest penalty on sale
	CommitCursor      Cursor              `pb:"7"`  // the end of the chain's promised legs; not in keelhaul_slots
	TimeMs            uint64              `pb:"8"`  // the leader's clock, by which requests expire
	ClosedUntilMs     uint64              `pb:"9"`  // at TimeMs, the blocks that seal by this time are past their cut-off
	OpenSinceMs       uint64              `pb:"10"` // a time by which the last of those blocks had certainly closed
	Restarting        bool                `pb:"40"` // the chain should soon be back, so gateways hold its requests
	// FinalBlock is the chain's last block whose credits the book counts.
	FinalBlock promise.BlockNumber `pb:"105"`
	// LastLostBlock is the last block for which a log before an override may have made promises, or 0.
	LastLostBlock promise.BlockNumber `pb:"320"`
	// ChainLeadMs is by how much the chain's clock is ahead of TimeMs, if that is over ClockToleranceMs.
	ChainLeadMs uint64 `pb:"420"`
	// Closure says why the chain is not Accepting, unless the leader is of release 6.
	Closure Closure `pb:"731"`
}

// Submit carries one frame of requests. Within a session, the leader accepts frames only in the order 0, 1, 2 and so
// on. A higher session of the same gateway ends the lower ones. So whenever a frame may have been lost, the gateway
// starts a new session and sends all its unanswered requests again. An older copy can then neither reorder the requests
// nor be admitted after a refusal.
type Submit struct {
	Incarnation uint64        `pb:"1"`
	Session     uint64        `pb:"2"`
	Frame       uint64        `pb:"3"`
	Epoch       promise.Epoch `pb:"4"`
	Requests    []byte        `pb:"5"` // the requests one after another, as AppendRequest encodes them
	// Hints is optional, and has an ethtx.Hint for each transaction of Requests. It does not enter the log.
	Hints []byte `pb:"25"`
	// GivenUpAtMs, unless it is 0, is a time on the leader's clock by which the gateway has given up the frame. The leader
	// drops a frame that comes later, because its clients may have been refused elsewhere since.
	GivenUpAtMs uint64 `pb:"185"`
	// AwaitedChains are those of the requests whose clients wait for the delivery of their legs. The leader sends those
	// legs at once, and keeps the gateway informed with Delivered.
	AwaitedChains ChainFilter `pb:"400"`
}

// A ChainFilter is a set of chain IDs that may seem to have more members than it was given. The zero value is empty.
type ChainFilter uint64

// ChainFilterOf returns the filter that has one chain.
func ChainFilterOf(chainID uint64) ChainFilter { return 1 << (chainID % 64) }

// MayHave reports false only for a chain that is not in the set.
func (f ChainFilter) MayHave(chainID uint64) bool { return f&ChainFilterOf(chainID) != 0 }

// Delivered tells a gateway how far some chains have their legs on disk. The leader sends it when that changes, and with
// each Heartbeat, for some seconds after a Submit with AwaitedChains.
type Delivered struct {
	Epoch            promise.Epoch   `pb:"1"`
	Chains           []DeliveredLegs `pb:"2"`
	SettlementHeight uint64          `pb:"3"` // the highest that the leader knows
}

// DeliveredLegs says that a chain has the legs before a cursor, or has sealed their blocks.
type DeliveredLegs struct {
	ChainID uint64 `pb:"1"`
	End     Cursor `pb:"2"`
}

// Answer gives an outcome for each request of a frame, once the frame is committed. The leader may join the session's
// next frames to that frame. Their outcomes then follow in the same Answer.
//
// A request that already has an old promise needs that promise's batch to be signed again, which is costly. Such a
// request's outcome is Deferred, so that it delays no other. A second Answer, with Late set, has only those outcomes.
// Late here has nothing to do with a late entry.
//
// A request that waits in the book gets a ticket in place of its outcome. The outcome follows in an Answer that names
// the ticket, and that stands for a frame of its own from then on. It counts only in the session of the ticket, because
// a later session has sent the request again.
type Answer struct {
	Incarnation uint64        `pb:"1"`
	Session     uint64        `pb:"2"`
	Frame       uint64        `pb:"3"`
	Late        bool          `pb:"4"`
	Outcomes    []Outcome     `pb:"5"`
	Batches     []SignedBatch `pb:"6"`
	// Tickets has the ticket of each outcome, if the outcomes are those of requests that have waited.
	Tickets []uint64 `pb:"7"`
	// Unheld is the entry that settlement must hold before no older log can undo a refusal of this answer, or zero if
	// settlement holds it already.
	Unheld Basis `pb:"8"`
	// IsRevised says that a later entry than the requests' own had a part in their outcomes.
	IsRevised bool `pb:"9"`
	// MayBeUndelivered is always set. Without it, a gateway of release 6 would not wait for the delivery of legs.
	MayBeUndelivered bool `pb:"400"`
	// End comes with each first answer that has the outcome of a query.
	End *BookEnd `pb:"401"`
}

// A BookEnd says how far a leader's book has come. That of a query's answer covers every receipt which had left any
// gateway when the query was made.
type BookEnd struct {
	NextSequence  promise.Sequence `pb:"1"`
	CommitCursors []Cursor         `pb:"2"` // by chain
}

// FirstWaitedFrame is the lowest Frame of an Answer with Tickets. No session sends that many frames.
const FirstWaitedFrame = 1 << 63

// An Outcome is a refusal, a receipt, or the answer to a query.
type Outcome struct {
	Deferred  bool           `pb:"1"` // the outcome follows in a Late answer
	IsRepeat  bool           `pb:"2"` // the promise was won by another request, not by this one or a copy of it
	Refusal   refusal.Reason `pb:"3"`
	Chain     uint8          `pb:"4"` // the chain's index, if a refusal concerns one chain
	Leg       uint8          `pb:"5"` // the index of the transaction whose nonce is refused
	Number    uint64         `pb:"6"` // read it with Sequence, Ticket, NextNonce, MinGasPrice or OpenBlock; or SenderHasCode
	Batch     uint16         `pb:"7"` // the index of the promise's batch in Answer.Batches
	Statement []byte         `pb:"8"` // wire.AppendStatement; empty if there is no promise
	Proof     []common.Hash  `pb:"9"` // the Merkle proof, if the batch comes without its tree
	// WaitMs, if it is not 0, means that the request waits in the book, for at most that much longer.
	WaitMs uint32 `pb:"10"`
	// Amount is the answer to a balance query or, with refusal.PenaltyTooLow, the penalty that the fees buy.
	Amount *uint256.Int `pb:"11"`
	// Quote is the answer to a request for one.
	Quote *Quote `pb:"110"`
	// Nonces comes with the refusal of a request for a promise.
	Nonces Nonces `pb:"170"`
	// MayHaveBroken and OverriddenAtMs come with refusal.Expired, and with a look-up that finds no receipt. The first says
	// that a promise from before Request.NearItsEndMs may have broken. The second is the time of the last override, or 0
	// if no lost log can have promised the request.
	MayHaveBroken  bool   `pb:"185"`
	OverriddenAtMs uint64 `pb:"186"`
	// NeverPromised comes with refusal.Expired if the book rules out even a promise that has broken.
	NeverPromised bool `pb:"260"`
	// IsSpent comes with refusal.NonceTooLow and NoncesUnsettled if a final block has used the nonce of Leg.
	IsSpent bool `pb:"730"`
	// FinalNonce comes with the answer to a nonce query. Final blocks have used all of the sender's nonces below it.
	FinalNonce uint64 `pb:"731"`
}

// Nonces is what the book knows of the nonces of a request that it refuses.
type Nonces uint8

const (
	// NoncesUnchecked means that no book has said anything of them.
	NoncesUnchecked Nonces = iota
	// NoncesFree proves that none of the request's transactions is promised or in a block.
	NoncesFree
	// NoncesTaken means that one of them is promised or spent, to that transaction or to another.
	NoncesTaken
	// NoncesUnknown means that the book has promised none of them, but lacks a chain's accounts, as after an override.
	NoncesUnknown
	// NoncesUnsettled is NoncesTaken for a sender whose next nonce counts a leg that may have missed its block.
	NoncesUnsettled
)

// Ticket returns the number by which a later Answer names the request. It is valid only with WaitMs.
func (o *Outcome) Ticket() uint64 { return o.Number }

// Sequence returns the promise's sequence number. It is valid only for an outcome with a Statement.
func (o *Outcome) Sequence() promise.Sequence { return promise.Sequence(o.Number) }

// NextNonce returns the nonce that the sender must use next. It is valid only for the answer to a nonce query and for
// a refusal of a nonce.
func (o *Outcome) NextNonce() uint64 { return o.Number }

// MinGasPrice returns the gas price that the request had to offer. It is valid only with refusal.Underpriced.
func (o *Outcome) MinGasPrice() uint64 { return o.Number }

// OpenBlock returns the block that the request's legs on Chain would have got. It is valid only with refusal.Contended.
func (o *Outcome) OpenBlock() promise.BlockNumber { return promise.BlockNumber(o.Number) }

// SenderHasCode is the Number of a refusal.Unsupported that concerns the sender of Leg, and not its recipient.
const SenderHasCode = 1

// BlocksHaveClosed is the Number of a refusal.Unavailable of a request whose blocks on Chain closed on its way to the book.
const BlocksHaveClosed = 1

// A SignedBatch is all that the receipts of a batch share.
type SignedBatch struct {
	Batch     promise.Batch     `pb:"1"`
	Tree      []byte            `pb:"2"` // promise.Tree, flat; empty for the batch of an earlier frame
	Signature promise.Signature `pb:"3"`
}

// FlattenTree returns a tree in the form of SignedBatch.Tree.
func FlattenTree(tree promise.Tree) []byte {
	flat := make([]byte, 0, len(tree)*common.HashLength)
	for i := range tree {
		flat = append(flat, tree[i][:]...)
	}
	return flat
}
