// Package protocol defines every message that one node sends another. Any message may be lost, repeated or delayed, and
// the comments say how each exchange copes with that. The messages are plain data, so that the same state machines run
// over TLS and in the simulation. Nobody may change a message once it is sent.
//
// protocol.go has the routes, and the messages grouped by the roles that exchange them. request.go encodes the requests
// inside a frame, and header.go hashes rollup blocks. docs/concepts.md defines the terms.
package protocol

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/core/role"
	"github.com/keelhaul/keelhaul/promise"
)

// A Sender sends a pointer to one of this package's messages to the node with that name. Send never blocks. Nobody may
// change the message afterwards.
type Sender interface {
	Send(to string, message any)
}

// A Route says which roles may send a message and to whom. The message's place in Routes is its tag on the wire.
type Route struct {
	Message  any
	From, To []role.Role
}

// Allows reports whether one role may send the message to another. Raft messages stay within one role, because each
// replicated role has its own log.
func (r *Route) Allows(from, to role.Role) bool {
	_, raft := r.Message.(Raft)
	crossesLogs := raft && from != to
	return slices.Contains(r.From, from) && slices.Contains(r.To, to) && !crossesLogs
}

// Routes lists every message. Add new routes only at the end, because the index is the message's tag on the wire.
var Routes = []Route{
	{Raft{}, replicated, replicated},
	{Heartbeat{}, sequencer, gateway},
	{Submit{}, gateway, sequencer},
	{Answer{}, sequencer, gateway},
	{Ping{}, sequencer, chain},
	{Pong{}, chain, sequencer},
	{PullLegs{}, chain, sequencer},
	{Legs{}, sequencer, chain},
	{ChainStatusReport{}, sequencer, sequencer},
	{WantStatements{}, settlement, sequencer},
	{Statements{}, sequencer, settlement},
	{PostBlocks{}, chain, settlement},
	{WantSettlementStatus{}, []role.Role{role.Sequencer, role.Chain}, settlement},
	{SettlementStatus{}, settlement, []role.Role{role.Sequencer, role.Chain}},
	{ForwardedAction{}, settlement, settlement},
	{RelayedSettlementStatus{}, replicated, []role.Role{role.Sequencer, role.Chain}},
	{Decided{}, sequencer, sequencer},
	{Resigned{}, sequencer, sequencer},
	{Relay{}, settlement, settlement},
	{WantLogEnd{}, settlement, settlement},
	{LogEnd{}, settlement, settlement},
	{WantHighestSequence{}, sequencer, chain},
	{HighestSequence{}, chain, sequencer},
	{Testimony{}, sequencer, sequencer},
	{HeartbeatAck{}, gateway, sequencer},
	{WantPermit{}, sequencer, sequencer},
	{Permit{}, sequencer, sequencer},
	{LegsAck{}, chain, sequencer},
	{RecordHead{}, settlement, settlement},
	{WantVoterHead{}, settlement, settlement},
	{VoterHead{}, settlement, settlement},
	{WantBookTime{}, sequencer, sequencer},
	{BookTime{}, sequencer, sequencer},
}

var (
	gateway    = []role.Role{role.Gateway}
	sequencer  = []role.Role{role.Sequencer}
	chain      = []role.Role{role.Chain}
	settlement = []role.Role{role.Settlement}
	replicated = []role.Role{role.Sequencer, role.Settlement}
)

// Disconnected is never sent. The transport delivers it when a peer's connection ends, which usually means that the
// peer's process has died. It is a hint for acting sooner than a timeout would.
type Disconnected struct{}

// The following messages pass between the replicas of one log.

// Raft wraps a message of etcd's raft with the facts that replicas need in order to treat a restarted replica as
// suspect. See package raftlog.
type Raft struct {
	Incarnation   uint64 // the sender's incarnation
	ToIncarnation uint64 // the receiver's incarnation, as far as the sender knows
	Suspect       bool   // the sender has not caught up since it started
	ForcedIn      uint64 // the term of the override that has declared the sender trusted anyway, or 0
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

// Decided informs the followers that the leader has decided the log up to an entry, so that they may do the same. Each
// entry carries that fact about earlier entries, so this message matters only for the last few. Any other sequencer
// sends it only before a BookTime, to describe its own book.
type Decided struct {
	Index, Term uint64
	// Next and ClockMs are the next sequence number and the clock of the leader's book after that entry. A follower
	// whose book has other values there holds another history.
	Next    promise.Sequence
	ClockMs uint64
}

// Differs reports whether two books have decided the same entry, and are of two different histories.
func (d Decided) Differs(other Decided) bool {
	return d.Index > 0 && d.Index == other.Index && d.Term == other.Term && d != other
}

// A Basis names a committed entry of the sequencers' log, and comes with promises that no later entry has changed. A
// log that ends before it may reach the same sequence numbers, but with other promises: it may hold their requests, and
// lack the entry that placed those anew.
type Basis struct{ Index, Term uint64 }

// Max returns the later of two entries.
func (b Basis) Max(other Basis) Basis {
	if cmp.Or(cmp.Compare(b.Term, other.Term), cmp.Compare(b.Index, other.Index)) < 0 {
		return other
	}
	return b
}

// Testimony passes on what a witness has just reported, so that a sequencer need not reach every witness itself. A
// witness is a chain's index, or the number of chains for settlement.
type Testimony struct {
	Witness uint8
	HighestSequence
}

// Resigned comes from a sequencer that led in Term and has stepped down. That sequencer decided no entry after Decided,
// and never will as that term's leader. So the next leader may place the later entries anew.
type Resigned struct{ Term, Decided uint64 }

// WantPermit tells a sequencer that the leader of Term is about to decide the committed entries up to Index.
type WantPermit struct{ Term, Index uint64 }

// Permit answers a WantPermit, and repeats its Term and Index. Earlier is at least the highest index that the sequencer
// has permitted before, in any term. Decided is the index of the last entry that its book has decided.
type Permit struct{ Term, Index, Earlier, Decided uint64 }

// WantBookTime asks another sequencer for its BookTime, before a unanimous election.
type WantBookTime struct{}

// BookTime says how recent a book is. OpenBlocks is the sum of the chains' first open blocks, or of the last that
// an import skips. It follows the chains' clocks, and never goes back along a log.
type BookTime struct{ OpenBlocks uint64 }

// The following messages pass between gateways and sequencers.

// Heartbeat goes regularly from each sequencer to each gateway. A gateway submits to the leader with the highest epoch.
type Heartbeat struct {
	Epoch promise.Epoch
	// Counter rises with each heartbeat. A gap shows that the link lost messages in an outage too short for an
	// election.
	Counter uint64
	Leading bool
	Slots   []OpenSlot // by chain; from a leader only
	// OldestWaiting is this gateway's oldest frame that still waits for the log, if any. That frame is delayed, not
	// lost.
	OldestWaiting FrameID
	// Interval is the sender's time, in heartbeat intervals.
	Interval uint64
	// Credited is a settlement block up to which the leader's book has credited every final payment, or 0.
	Credited uint64 `rlp:"optional"`
}

// HeartbeatAck answers a Heartbeat. It lets a leader notice that it has lost gateways which a follower still reaches.
// It repeats two fields of the Heartbeat.
type HeartbeatAck struct {
	Interval uint64
	Leading  bool
	// Basis is the latest that has come with an Answer since the gateway started.
	Basis Basis
}

// A FrameID identifies a Submit: the gateway's incarnation, its session, and the frame's number in that session.
type FrameID struct{ Incarnation, Session, Frame uint64 }

// An OpenSlot is a chain's open block, as keelhaul_slots shows it.
type OpenSlot struct {
	OpenBlock         promise.BlockNumber
	GasLeft           uint64
	Accepting         bool
	MinGasPrice       uint64      // admits a plain transfer to a recipient that is not in demand
	SuggestedGasPrice uint64      // admits a transfer to any recipient, with room for the price to rise
	MaxPenalty        uint256.Int // the largest penalty on sale
	CommitCursor      Cursor      // the end of the chain's promised legs, which keelhaul_slots does not show
}

// Submit carries one frame of requests. Within a session, the leader accepts frames only in the order 0, 1, 2 and so
// on. A higher session of the same gateway ends the lower ones. So whenever a frame may have been lost, the gateway
// starts a new session and sends all its unanswered requests again. An older copy can then neither reorder the requests
// nor be admitted after a refusal.
type Submit struct {
	Incarnation, Session, Frame uint64
	Epoch                       promise.Epoch
	Requests                    []byte // the requests one after another, as AppendRequest encodes them
}

// Answer gives an outcome for each request of a frame, once the frame is committed. The leader may join the session's
// next frames to that frame. Their outcomes then follow in the same Answer.
//
// A request that already has an old promise needs that promise's batch to be signed again, which is costly. Such a
// request's outcome is Deferred, so that it delays no other. A second Answer, with Late set, has only those outcomes.
// A receipt whose chain is slow to acknowledge its legs is Deferred too. A Late answer may defer some of its outcomes
// again, and the next has only those. Late here has nothing to do with a late entry.
type Answer struct {
	Incarnation, Session, Frame uint64
	Late                        bool
	Outcomes                    []Outcome
	Batches                     []SignedBatch
	// Basis is that of the outcomes, unless an earlier Answer to the frame has given it.
	Basis Basis
}

// An Outcome is a refusal, a receipt, or the answer to a query.
type Outcome struct {
	Deferred  bool // the outcome follows in a Late answer
	IsRepeat  bool // the promise was won by another request, and not by this one or an earlier copy of it
	Refusal   refusal.Reason
	Chain     uint8         // the chain's index, if a refusal concerns one chain
	Leg       uint8         // the index of the transaction whose nonce is refused
	Number    uint64        // one of three numbers; read it with Sequence, NextNonce or MinGasPrice
	Batch     uint16        // the index of the promise's batch in Answer.Batches
	Statement []byte        // wire.AppendStatement; empty if there is no promise
	Proof     []common.Hash // the Merkle proof, if the batch comes without its tree
}

// Sequence returns the promise's sequence number. It is valid only for an outcome with a Statement.
func (o *Outcome) Sequence() promise.Sequence { return promise.Sequence(o.Number) }

// NextNonce returns the nonce that the sender must use next. It is valid only for the answer to a nonce query and for
// a refusal of a nonce.
func (o *Outcome) NextNonce() uint64 { return o.Number }

// MinGasPrice returns the gas price that the request had to offer. It is valid only with refusal.Underpriced.
func (o *Outcome) MinGasPrice() uint64 { return o.Number }

// A SignedBatch is all that the receipts of a batch share.
type SignedBatch struct {
	Batch     promise.Batch
	Tree      []byte // promise.Tree, flat; empty for the batch of an earlier frame
	Signature promise.Signature
}

// The following messages pass between sequencers and chains.

// A Cursor is a place in a chain's stream of legs. It comes after all earlier blocks, and after the legs of Block that
// precede position Next. So Next is also the number of those legs.
type Cursor struct {
	Block promise.BlockNumber
	Next  promise.Position
}

// Compare orders cursors along the stream.
func (c Cursor) Compare(d Cursor) int {
	return cmp.Or(cmp.Compare(c.Block, d.Block), cmp.Compare(c.Next, d.Next))
}

// Ping goes from every caught-up sequencer to every chain, many times a second. The chain answers once its own cursor
// has reached CommitCursor, so the round trip measures a leg's whole delay, backlog included. A chain's cursor is the
// end of the last leg that it holds, or the start of its first unsealed block if that is later.
type Ping struct {
	ID           uint64              // opaque to the chain
	SentMs       uint64              // the sequencer's clock
	CommitCursor Cursor              // the end of what this replica knows to be committed
	Final        promise.BlockNumber // the chain's last block that is final in this replica's book
	Leading      bool
	// SuggestedGasPrice is OpenSlot.SuggestedGasPrice, which the chain passes on to wallets.
	SuggestedGasPrice uint64
	// Skipped is the highest sequence number that the last override skipped, or 0. The chain reports it from then on,
	// which keeps a sequencer that has missed the override from making promises on the chain.
	Skipped promise.Sequence
	// Behind is set while CommitCursor may leave out legs whose receipts were signed, as after a restart.
	Behind bool
	// Basis is that of the refusals and pauses that an older log might undo. They bring no legs to carry it.
	Basis Basis
}

// WantHighestSequence asks a chain for a HighestSequence. Sequencers that may all have lost promises send it before
// they elect a leader. Unlike a Ping, it is answered at once, even by a chain that is not ready.
type WantHighestSequence struct{}

// HighestSequence says how far the promises go that a witness has received.
type HighestSequence struct {
	Sequence promise.Sequence // as in Pong
	Basis    Basis            // the latest that came with a promise or a Ping
}

// Pong answers a Ping, and all earlier Pings of the same sequencer.
type Pong struct {
	ID      uint64
	ChainMs uint64 // the chain's clock
	// Held gives the number of legs that each block after Ping.Final holds or was sealed with. It omits empty blocks.
	Held     []Cursor
	Sealed   promise.BlockNumber
	Sequence promise.Sequence // the highest sequence number that the chain has received, in Legs or a Ping
	// Forgotten is the last block whose legs the chain may no longer have in memory. It is final, and Held says nothing
	// about it or about earlier blocks.
	Forgotten promise.BlockNumber
}

// LegsAck tells the sequencer that streams a chain's legs how far the chain has come, sooner than a Pong would.
type LegsAck struct{ Cursor Cursor }

// PullLegs makes a sequencer stream the legs after From, until a PullLegs with Stop arrives. The leader streams without
// being asked and never stops, so PullLegs only moves its cursor. A chain pulls from another replica when Pings show
// that the chain is falling behind.
type PullLegs struct {
	From Cursor
	Stop bool
}

// Legs carries the transactions for the consecutive positions of Block from First on. After is the stream's cursor
// before this message. A chain accepts the legs only if its own cursor has reached After. Otherwise a message was lost,
// and the chain pulls again.
type Legs struct {
	After    Cursor
	Block    promise.BlockNumber
	First    promise.Position
	Sequence promise.Sequence // the promise of the last transaction
	Basis    Basis
	Deadline uint64 // the earliest of the promises in Block
	// LastDeadline is the latest of them, as far as the sender has decided them since it loaded its checkpoint.
	LastDeadline uint64
	Leading      bool // the sender is the leader
	Txs          [][]byte
}

// ChainStatusReport sends the other sequencers what one sequencer has received from the chains. So an acknowledgement
// counts whichever sequencer got it.
type ChainStatusReport struct {
	Next   promise.Sequence // the sequence number that the sender's book has reached
	Chains []ChainStatus
	// Gateways names the gateways that answer the sender's heartbeats quickly.
	Gateways []string
	// HasUsefulGateway is set if some gateway answers them soon enough for its requests to be served.
	HasUsefulGateway bool
	// StolenPercent is how much of the processor time that the sender's machine wanted was withheld by its host.
	StolenPercent uint64
}

// A ChainStatus is what one sequencer knows of one chain. Held, Sealed and Sequence are as in Pong.
type ChainStatus struct {
	Known     bool
	DelayMs   uint64              // the round trip of a leg, or the wait so far if that is longer
	SilentMs  uint64              // the age of the newest Ping that the chain has answered
	ArrivalMs uint64              // the chain's clock when a leg sent now would arrive
	Final     promise.BlockNumber // Held starts after this block
	Held      []Cursor
	Sealed    promise.BlockNumber
	Sequence  promise.Sequence
}

// FinalState names the transfer in which a sequencer gives the requesting chain its final accounts. The reply is the
// number of the final block as 8 big-endian bytes, followed by an accounts.Snapshot.
const FinalState = "final-state"

// LoggedTransactions names the transfer in which a sequencer gives the requesting chain all of that chain's
// transactions that its log still holds, promised or not. The reply is a series of RLP lists of raw transactions.
const LoggedTransactions = "logged-transactions"

// ChainAccounts names the transfer in which a chain gives a sequencer its accounts, after an operator's override.
// The argument is the RLP of a block that must be final, and after which nothing has been promised. The reply is the
// RLP of accounts.Snapshot.Chunks.
const ChainAccounts = "chain-accounts"

// The following messages pass between settlement and the other roles.

// WantStatements asks for the promise log from a sequence number on. Settlement's leader sends it to each sequencer in
// turn. Sequence numbers start at 1.
type WantStatements struct {
	From promise.Sequence
	// WithEnd asks for Statements.End, even if there is no statement to send.
	WithEnd bool
}

// Statements holds consecutive committed promises, of at most about a megabyte. First is the sequence number that was
// asked for, except across an override. In that case First is higher, and Jump says that no promise lies between.
// A jump comes before the first promise after it, and so without statements.
type Statements struct {
	First promise.Sequence
	Jump  bool
	// Runs are byte slices that each hold some whole statements, as wire.AppendStatement encodes them. The slices are
	// in order, and are kept apart so that the sender's event loop need not copy them.
	Runs  [][]byte
	Basis Basis
	End   *PromiseLogEnd `rlp:"nil"`
}

// A PromiseLogEnd says that every promise beyond Last is made with a settlement status of at least Height, and so
// counts on no escrow whose withdrawal had been announced by then. Last is 0 if every promise is recorded.
type PromiseLogEnd struct {
	Last   promise.Sequence
	Height uint64
}

// A Header describes a sealed rollup block.
type Header struct {
	ChainID     uint64
	Number      promise.BlockNumber
	ParentHash  common.Hash // Genesis.Hash for block 0
	TxRoot      common.Hash // Keccak of the block's hashes, in order
	StateDigest common.Hash // accounts.Table.Digest after the block
	GasUsed     uint64
}

// A RollupBlock is what settlement keeps of a block. A void position has the zero hash.
type RollupBlock struct {
	Header Header
	Hashes []common.Hash
}

// PostBlocks offers consecutive sealed blocks to settlement's leader. The chain posts the blocks again until a
// SettlementStatus includes them. It then sends them to every member, and the others pass them on to the leader.
type PostBlocks struct {
	Blocks []RollupBlock
}

// WantSettlementStatus asks for a SettlementStatus. Only settlement's leader answers.
type WantSettlementStatus struct {
	// Final is, by chain, the last block that the sender knows to be final. If it is empty, the answer has no
	// Inclusions.
	Final []promise.BlockNumber
	// ViaFollowers asks a member that does not lead to pass the question on, and the leader's answer back. The sender
	// sets it unless the leader itself has answered a question of the last RelayAfter.
	ViaFollowers bool
	SentMs       uint64 // the sender's clock
	// WithProof asks the leader to find out how far the record goes by now. The answer to a later question then has this
	// one's SentMs as its ProvenMs.
	WithProof bool
}

// RelayAfter is how long a node goes without a status from settlement's leader before it sets ViaFollowers.
const RelayAfter = 500 * time.Millisecond

// A Relay carries a message between settlement's leader and a follower, for a chain or sequencer that may have no
// working link to the leader. Otherwise deadlines would pass while nobody could post. One of the messages is set.
type Relay struct {
	Node string // the chain or sequencer

	// These messages come from Node.
	Post       *PostBlocks           `rlp:"nil"`
	Statements *Statements           `rlp:"nil"`
	WantStatus *WantSettlementStatus `rlp:"nil"`

	// These messages go to Node.
	WantStatements *WantStatements   `rlp:"nil"`
	Status         *SettlementStatus `rlp:"nil"`
}

// A SettlementStatus describes the escrow and what is final after one settlement block. Each status is complete in
// itself, so a receiver may miss any of them.
type SettlementStatus struct {
	Height uint64
	// Escrow is the amount that may back promises, whether reserved or free, less debt and announced withdrawals.
	Escrow   *uint256.Int
	Recorded promise.Sequence // the highest sequence number of the promise log in the record
	Accepted promise.Sequence // the highest sequence number that settlement holds, recorded or not
	Chains   []ChainFinality
	Signers  []common.Address `rlp:"optional"` // the active signers: added and not retired
	// Withdrawing is whether an announced withdrawal has yet to be carried out.
	Withdrawing bool `rlp:"optional"`

	// Basis is the latest that came with an accepted statement.
	Basis Basis `rlp:"optional"`
	// AskedMs is the SentMs of the question.
	AskedMs uint64 `rlp:"optional"`
	// ProvenMs is 0, or the SentMs of an earlier question WithProof. The status then includes every block that had ended
	// when that was sent. AskedMs shows no such thing, since a leader answers for a while after it has been replaced.
	ProvenMs uint64 `rlp:"optional"`
}

// AskedAt returns when the question was sent, for its sender, who gets the answer now. A link that lags delivers a
// steady flow of answers, and only this time shows how late they are.
func (s *SettlementStatus) AskedAt(now time.Time) time.Time { return sentAt(now, s.AskedMs) }

// ProvenAt is AskedAt for the question that ProvenMs names.
func (s *SettlementStatus) ProvenAt(now time.Time) time.Time { return sentAt(now, s.ProvenMs) }

// sentAt returns the time of a SentMs, which is never after now, even if the clock has been set back.
func sentAt(now time.Time, sentMs uint64) time.Time {
	return now.Add(-now.Sub(time.UnixMilli(int64(sentMs))).Abs())
}

// ForBook returns a copy for the sequencers' log, whose format has only the fields up to Withdrawing.
func (s SettlementStatus) ForBook() *SettlementStatus {
	s.Basis, s.AskedMs, s.ProvenMs = Basis{}, 0, 0
	return &s
}

// RelayedSettlementStatus passes each new status on to the other sequencers, so that the leader needs no connection to
// settlement (G20). It is also how a follower of settlement passes on its leader's status; see Relay.
type RelayedSettlementStatus struct {
	Status *SettlementStatus
	// AgeMs is how long ago the relaying sequencer asked for the status. The receiver cannot tell from AskedMs, which is
	// by another clock.
	AgeMs uint64
}

// MaxInclusions is how many of a chain's newest non-empty blocks a SettlementStatus can describe. The sequencers never
// have promises in more than that many of a chain's blocks that are not final.
const MaxInclusions = 64

// A ChainFinality is settlement's knowledge of one chain.
type ChainFinality struct {
	Final      promise.BlockNumber
	FinalHash  common.Hash
	Accepted   promise.BlockNumber // the last block that settlement holds, perhaps for its next block
	Inclusions []Inclusion         // the non-empty final blocks after After, in order
	After      promise.BlockNumber // from WantSettlementStatus.Final
	// AcceptedHash is the hash of block Accepted.
	AcceptedHash common.Hash
}

// An Inclusion says which positions of a final block hold a transaction: all those before End, except Voids.
type Inclusion struct {
	Block promise.BlockNumber
	End   promise.Position
	Voids []promise.Position
	// FinalAt is the settlement block that made the block final.
	FinalAt uint64
}

// RollupBlocks names the transfer in which a settlement member gives a chain its final blocks. The argument is the
// RLP of [from, to], and the reply the RLP of each RollupBlock between them that is retained. The newest always is.
const RollupBlocks = "rollup-blocks"

// RollupFingerprints names a transfer like RollupBlocks, whose reply is the RLP of a RollupFingerprint for each final
// block that the member remembers. It remembers them long after it has pruned them.
const RollupFingerprints = "rollup-fingerprints"

// A RollupFingerprint is the Fingerprint of one of a chain's final blocks.
type RollupFingerprint struct {
	Number      promise.BlockNumber
	Fingerprint uint64
}

// ForwardedAction passes a claim, a conflict or an operator transaction from the settlement member that received it to
// the leader. The member sends the action again until it is in the record.
type ForwardedAction struct {
	Action []byte // record.Action.Encode
	Client uint64 // tells the IP addresses and API keys that sent actions apart, so that they can take turns
}

// WantLogEnd asks another settlement member where its Raft log ends. A member asks in order to prove that it is
// current, and asks again with another ID if it gets too few answers.
type WantLogEnd struct{ ID uint64 }

// LogEnd answers WantLogEnd with the index of the last entry, committed or not. With the IDs 0 and 1, it names a block
// during a unanimous election; see voters.go in the package settlement.
type LogEnd struct{ ID, Index uint64 }

// WantVoterHead asks a member that has voted for the sender, or the leader that the sender joins, how its record
// compares with the sender's, which ends at Height.
type WantVoterHead struct{ Height uint64 }

// VoterHead answers WantVoterHead with the last block that both records have.
type VoterHead struct {
	Height      uint64
	Fingerprint uint64 // that block's Fingerprint, or 0 if the voter does not know it
	EndMs       uint64 // the time of the voter's last block, or 0 if it has none that can be read
}

// Fingerprint returns the start of a block's hash. That tells apart two histories, neither of which is forged.
func Fingerprint(hash common.Hash) uint64 { return binary.BigEndian.Uint64(hash[:]) }

// Differs reports whether two descriptions of one height are known to be of two different blocks.
func (h VoterHead) Differs(other VoterHead) bool {
	return h.Fingerprint != 0 && other.Fingerprint != 0 && h.Fingerprint != other.Fingerprint
}

// RecordHead gives the newest block of the leader's record, so that the other members can compare theirs.
type RecordHead struct {
	Height uint64
	Hash   common.Hash
}

// End returns the cursor after these legs.
func (l *Legs) End() Cursor {
	return Cursor{Block: l.Block, Next: l.First + promise.Position(len(l.Txs))}
}

// PayloadBytes returns the approximate size of a Raft, Submit, Statements or PostBlocks message, or of a Relay that
// carries one. It returns 0 for any other message.
func PayloadBytes(message any) (bytes int) {
	switch m := message.(type) {
	case *Raft:
		for _, entry := range m.Entries {
			bytes += len(entry.Data)
		}
	case *Submit:
		bytes = len(m.Requests)
	case *Statements:
		for _, run := range m.Runs {
			bytes += len(run)
		}
	case *PostBlocks:
		for _, block := range m.Blocks {
			bytes += len(block.Hashes) * common.HashLength
		}
	case *Relay:
		if m.Post != nil {
			bytes = PayloadBytes(m.Post)
		} else if m.Statements != nil {
			bytes = PayloadBytes(m.Statements)
		}
	}
	return bytes
}
