// Package protocol lists every message that one node sends another. Any message may be lost, repeated or late;
// each exchange says how it copes. The types here are plain data, so that the same state machines run over TLS
// and in a simulation.
package protocol

import (
	"cmp"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/core/role"
	"github.com/keelhaul/keelhaul/promise"
)

// A Sender sends a pointer to one of this package's messages to a node, by name. It never blocks. Nobody changes
// a message once it is sent.
type Sender interface {
	Send(to string, message any)
}

// A Route says which roles may send a message and to whom. The message's place in Routes is its tag on the wire.
type Route struct {
	Message  any
	From, To []role.Role
}

// Allows reports whether one role may send the message to another. Raft stays within a role, which has its own log.
func (r *Route) Allows(from, to role.Role) bool {
	_, raft := r.Message.(Raft)
	return slices.Contains(r.From, from) && slices.Contains(r.To, to) && (!raft || from == to)
}

// Routes grows only at its end.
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
	{RelayedSettlementStatus{}, sequencer, sequencer},
	{Decided{}, sequencer, sequencer},
	{Resigned{}, sequencer, sequencer},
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

// Between the replicas of one log.

// Raft wraps a message of etcd's raft with what is needed to distrust a restarted disk. See package raftlog.
type Raft struct {
	Incarnation   uint64 // random for each start of the sender
	ToIncarnation uint64 // the start of the receiver that the sender has in mind
	Suspect       bool   // the sender has not caught up since it started
	ForceTrusted  bool   // an operator has said that it counts all the same
	CanLead       bool   // the sender could lead at once
	Leading       bool   // Raft tells nobody when a leader steps down

	Term, Commit              uint64 // the sender's
	DurableIndex, DurableTerm uint64 // the last entry on its disk
	Installed                 uint64 // the index of the last checkpoint that it has taken from a peer

	Message []byte  // empty for a greeting
	Entries []Entry // of Message, kept apart so that the sender's loop need not copy them
}

// An Entry is one step of a replicated log.
type Entry struct {
	Term uint64
	Data []byte
}

// Decided tells the other sequencers that the leader has decided the log up to an entry, so that they may too. Each
// entry says the same of earlier ones, so this matters only for the last few.
type Decided struct{ Index, Term uint64 }

// Resigned comes from a sequencer that led in Term, and no longer does. It decided no entry after Decided, and never
// will. So the next leader may place the later ones anew.
type Resigned struct{ Term, Decided uint64 }

// Between gateways and sequencers.

// Heartbeat is each sequencer's heartbeat to each gateway. A gateway submits to the leader with the highest epoch.
type Heartbeat struct {
	Epoch         promise.Epoch
	Counter       uint64 // counts up, so a gap shows that the link has lost messages, in an outage too short for an election
	Leading       bool
	Slots         []OpenSlot // by chain; from a leader only
	OldestWaiting FrameID    // this gateway's oldest frame that waits for the log, if any. It is late, not lost.
}

// A FrameID names a Submit.
type FrameID struct{ Incarnation, Session, Frame uint64 }

// A OpenSlot is a chain's open block, as keelhaul_slots shows it.
type OpenSlot struct {
	OpenBlock         promise.BlockNumber
	GasLeft           uint64
	Accepting         bool
	MinGasPrice       uint64      // admits a plain transfer to a recipient that is not in demand
	SuggestedGasPrice uint64      // admits a transfer to any recipient, with room for the price to rise
	MaxPenalty        uint256.Int // the largest on sale
}

// Submit carries requests. Within a session the leader takes frames 0, 1, 2… in that order only, and a higher
// session of the same gateway ends the lower ones. So after any doubt, a gateway starts a session and sends all
// its unanswered requests again, and neither their order nor a refusal can be overtaken by an older copy.
type Submit struct {
	Incarnation, Session, Frame uint64
	Epoch                       promise.Epoch
	Requests                    []byte // a run of AppendRequest
}

// Answer gives an outcome for each request of a frame, once the frame is committed. The leader may join the next
// frames of the session to it. Their outcomes then follow in the same Answer.
//
// A request that already has an old promise needs that promise's batch to be signed again, which is costly. Its
// outcome is Deferred, so that it holds up no other. A second Answer, which is Late, has only those outcomes.
type Answer struct {
	Incarnation, Session, Frame uint64
	Late                        bool
	Outcomes                    []Outcome
	Batches                     []SignedBatch
}

// An Outcome is a refusal, a receipt, or the answer to a query.
type Outcome struct {
	Deferred  bool
	Refusal   refusal.Reason
	Chain     uint8         // with a refusal that concerns one chain
	Number    uint64        // one of three numbers; read it with Sequence, NextNonce or MinGasPrice
	Batch     uint16        // index in Answer.Batches, with a promise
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

// Between sequencers and chains.

// A Cursor is a place in a chain's stream of legs: Count legs of Block, and everything before them.
type Cursor struct {
	Block promise.BlockNumber
	Next  promise.Position
}

// Compare orders cursors along the stream.
func (c Cursor) Compare(d Cursor) int {
	return cmp.Or(cmp.Compare(c.Block, d.Block), cmp.Compare(c.Next, d.Next))
}

// Ping goes from every caught-up sequencer to every chain, many times a second. The chain answers once its own
// cursor has reached Mark, so a round trip measures the whole way of a leg, backlog included. A chain's cursor is
// the later of the last leg that it holds and {sealed + 1, 0}.
type Ping struct {
	ID           uint64              // opaque to the chain
	SentMs       uint64              // the sequencer's clock
	CommitCursor Cursor              // the end of what this replica knows to be committed
	Final        promise.BlockNumber // the chain's last block that is final in this replica's book
	Leading      bool
	// SuggestedGasPrice is Slot.SuggestedGasPrice, for the chain to tell wallets.
	SuggestedGasPrice uint64
}

// Pong answers a Ping, and every earlier one of that sequencer.
type Pong struct {
	ID       uint64
	ChainMs  uint64   // the chain's clock
	Held     []Cursor // how many legs each block after Ping.Final holds or was sealed with; empty ones are left out
	Sealed   promise.BlockNumber
	Sequence promise.Sequence // the highest promise that the chain has heard of
}

// PullLegs makes a sequencer stream legs after From, until a Pull with Stop. The leader streams without being asked, and never
// stops; a Pull only moves its place. A chain pulls from another replica when Pings show that it is being left behind.
type PullLegs struct {
	From Cursor
	Stop bool
}

// Legs carries the transactions for positions First, First+1… of Block. A chain takes them only if its cursor
// has reached After, where the stream stood before this message; otherwise something was lost, and it pulls again.
type Legs struct {
	After    Cursor
	Block    promise.BlockNumber
	First    promise.Position
	Sequence promise.Sequence // the promise of the last transaction
	Leading  bool             // the sender is the leader
	Txs      [][]byte
}

// ChainStatusReport tells the other sequencers what one has heard from the chains, so that an acknowledgement to any counts.
type ChainStatusReport struct {
	Next   promise.Sequence // the sequence number that the sender's book has reached
	Chains []ChainStatus
}

// A ChainStatus is what one sequencer knows of one chain.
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

// FinalState names the transfer in which a sequencer gives a chain its final accounts: the number of the final
// block as 8 big-endian bytes, then an accounts.Snapshot. The chain is the one that asks.
const FinalState = "final-state"

// ChainAccounts names the transfer in which a chain gives a sequencer its accounts, after an operator's override.
// The argument is the RLP of a block that must be final, and after which nothing has been promised. The reply is the
// RLP of accounts.Snapshot.Pieces.
const ChainAccounts = "chain-accounts"

// Between settlement and the others.

// WantStatements is settlement's leader asking the sequencers, each in turn, for the promise log from a sequence
// number on. Sequence numbers start at 1.
type WantStatements struct {
	From promise.Sequence
}

// Statements is a run of committed promises, at most about a megabyte. First is the number that was asked for,
// except across an operator's override: then it is higher, and Jump says that nothing lies between.
type Statements struct {
	First promise.Sequence
	Jump  bool
	Runs  [][]byte // consecutive runs of wire.AppendStatement, kept apart so that the sender's loop need not copy them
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

// PostBlocks offers consecutive sealed blocks to settlement's leader. The chain posts them again until a View has them.
type PostBlocks struct {
	Blocks []RollupBlock
}

// WantSettlementStatus asks for a View. Only settlement's leader answers.
type WantSettlementStatus struct {
	Final []promise.BlockNumber // by chain, the last block that the asker knows to be final; empty to ask for no Landings
}

// A SettlementStatus is the state of the game after one settlement block. Each one stands alone, so any may be skipped.
type SettlementStatus struct {
	Height   uint64
	Escrow   *uint256.Int     // that may back promises: reserved or not, less debt and announced withdrawals
	Recorded promise.Sequence // the highest sequence number of the promise log in the record
	Accepted promise.Sequence // the highest that settlement holds, perhaps for its next block
	Chains   []ChainFinality
	Signers  []common.Address `rlp:"optional"` // those that are not retired
}

// RelayedSettlementStatus passes each new View on to the other sequencers, so that a leader need not reach settlement itself.
type RelayedSettlementStatus struct {
	Status *SettlementStatus
}

// MaxInclusions is how many of a chain's newest non-empty blocks settlement can describe in a View. Sequencers never
// have promises in more blocks that are not final.
const MaxInclusions = 64

// A ChainFinality is settlement's knowledge of one chain.
type ChainFinality struct {
	Final      promise.BlockNumber
	FinalHash  common.Hash
	Accepted   promise.BlockNumber // the last block that settlement holds, perhaps for its next block
	Inclusions []Inclusion         // the non-empty final blocks after After, in order
	After      promise.BlockNumber // from WantView.Final
}

// A Inclusion says which positions of a final block hold a transaction: the first Count, less the Voids.
type Inclusion struct {
	Block promise.BlockNumber
	End   promise.Position
	Voids []promise.Position
}

// RollupBlocks names the transfer in which a settlement member gives a chain its final blocks. The argument is the
// RLP of [from, to], and the reply the RLP of each RollupBlock between them that is retained. The newest always is.
const RollupBlocks = "rollup-blocks"

// ForwardedAction passes a claim, proof or move from the settlement member that took it to the leader. The member offers it
// again until it is in the record.
type ForwardedAction struct {
	Action []byte // record.Action.Encode
}

// End returns where a chain's stream stands after these legs.
func (l *Legs) End() Cursor {
	return Cursor{Block: l.Block, Next: l.First + promise.Position(len(l.Txs))}
}

// PayloadBytes returns about how large a message is, for those that can be large. For the others it returns 0.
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
	}
	return bytes
}
