package protocol

import (
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/evm"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/page"
	"github.com/keelhaul/keelhaul/internal/core/role"
	"github.com/keelhaul/keelhaul/promise"
)

// finalityRoutes lists the messages that take promises and blocks to settlement, and say what is final.
var finalityRoutes = []Route{
	{9, WantStatements{}, settlement, sequencer},
	{10, Statements{}, sequencer, settlement},
	{11, PostBlocks{}, chain, settlement},
	{12, WantSettlementStatus{}, []role.Role{role.Sequencer, role.Chain}, settlement},
	{13, SettlementStatus{}, settlement, []role.Role{role.Sequencer, role.Chain}},
	{15, RelayedSettlementStatus{}, replicated, []role.Role{role.Sequencer, role.Chain}},
	{18, Relay{}, settlement, settlement},
	{410, NoStatus{}, settlement, sequencer},
	{470, ReachedSettlement{}, sequencer, sequencer},
}

// WantStatements asks for the promise log from a sequence number on. Settlement's leader sends it to each sequencer in
// turn. Sequence numbers start at 1.
type WantStatements struct {
	From promise.Sequence `pb:"1"`
	// WithEnd asks for Statements.End, even if there is no statement to send.
	WithEnd bool `pb:"2"`
	// IsAhead says that the statements before From are not committed yet. The answer must then be no jump, which
	// would skip them if their entry were lost.
	IsAhead bool `pb:"95"`
}

// Statements holds consecutive committed promises, of at most about 4 MiB. First is the sequence number that was
// asked for, except across an override. In that case First is higher, and Jump says that no promise lies between.
// A jump comes before the first promise after it, and so without statements.
type Statements struct {
	First promise.Sequence `pb:"1"`
	Jump  bool             `pb:"2"`
	// Runs are byte slices that each hold some whole statements, as wire.AppendStatement encodes them. The slices are
	// in order, and are kept apart so that the sender's event loop need not copy them.
	Runs  [][]byte       `pb:"3"`
	Basis Basis          `pb:"4"`
	End   *PromiseLogEnd `pb:"5"`
	// FromLeader says that the sender leads, and had better be spared.
	FromLeader bool `pb:"95"`
}

// A PromiseLogEnd says that every promise beyond Last is made with a settlement status of at least Height, and so
// counts on no escrow whose withdrawal had been announced by then. Last is 0 if every promise is recorded.
type PromiseLogEnd struct {
	Last   promise.Sequence `pb:"1"`
	Height uint64           `pb:"2"`
}

// A Header describes a sealed rollup block.
type Header struct {
	ChainID     uint64              `pb:"1"`
	Number      promise.BlockNumber `pb:"2"`
	ParentHash  common.Hash         `pb:"3"` // Genesis.Hash for block 0
	TxRoot      common.Hash         `pb:"4"` // Keccak of the block's hashes, in order
	StateDigest common.Hash         `pb:"5"` // accounts.Table.Digest after the block
	GasUsed     uint64              `pb:"6"`
	// GasLimit is 0 if it is the chain's first. See SetParameters.
	GasLimit     uint64         `pb:"45" rlp:"optional"`
	FeeRecipient common.Address `pb:"46" rlp:"optional"`
	// Executed is the Ethereum header of an EVM chain's block, whose hash is then that header's. Its extra data is TxRoot.
	Executed genesis.EncodedHeader `pb:"55" rlp:"optional"`
	// DelayMs is how much later the block seals on account of gaps. See genesis.Gap.
	DelayMs uint64 `pb:"50" rlp:"optional"`
	// Payments is what the block pays at its seal. Under release 3, every block has them.
	Payments genesis.EncodedPayments `pb:"105" rlp:"optional"`
}

// A RollupBlock is what settlement keeps of a block. A void position has the zero hash.
type RollupBlock struct {
	Header Header        `pb:"1"`
	Hashes []common.Hash `pb:"2"`
	Body   []byte        `pb:"55"` // an evm.Body, on an EVM chain
}

// PostBlocks offers consecutive sealed blocks to settlement's leader. The chain posts the blocks again until a
// SettlementStatus includes them. It then sends them to every member, and the others pass them on to the leader.
type PostBlocks struct {
	Blocks []RollupBlock `pb:"1"`
}

// WantSettlementStatus asks for a SettlementStatus. Only settlement's leader answers.
type WantSettlementStatus struct {
	// Final is, by chain, the last block that the sender knows to be final. If it is empty, the answer has no
	// Inclusions.
	Final []promise.BlockNumber `pb:"1"`
	// ViaFollowers asks a member that does not lead to pass the question on, and the leader's answer back. The sender
	// sets it unless the leader itself has answered a question of the last RelayAfter.
	ViaFollowers bool   `pb:"2"`
	SentMs       uint64 `pb:"3"` // the sender's clock
	// WithProof asks the leader to find out how far the record goes by now. The answer to a later question then has this
	// one's SentMs as its ProvenMs.
	WithProof bool `pb:"4"`
	// Eras may come from a sequencer. A later status shows the result, so the sender repeats it until one does.
	Eras *EraRequest `pb:"5"`
	// Seen is the highest settlement block that the sender knows of. No log that ends earlier wins a unanimous election.
	Seen uint64 `pb:"6"`
	// Attestation is the newest that a chain has, and proves Seen.
	Attestation *Attestation `pb:"40"`
	// Progress comes from the nodes of a chain that has a standby.
	Progress *NodeProgress `pb:"41"`
	// KeepsPages comes from a chain's node that stores the cashbook. Once the record has pages, no other learns of a payout.
	KeepsPages bool `pb:"301"`
}

// NoStatus answers a sequencer's WantSettlementStatus, at a member that has no status to give. It lets the
// sequencer tell a failover of settlement from a cut.
type NoStatus struct {
	AskedMs uint64 `pb:"1"` // the SentMs of the question
}

// AskedAt is that of SettlementStatus.
func (s *NoStatus) AskedAt(now time.Time) time.Time { return askedAt(now, s.AskedMs) }

// RelayAfter is how long a node goes without a status from settlement's leader before it sets ViaFollowers.
const RelayAfter = 500 * time.Millisecond

// A Relay carries a message between settlement's leader and a follower, for a chain or sequencer that may have no
// working link to the leader. Otherwise deadlines would pass while nobody could post. One of the messages is set.
type Relay struct {
	Node string `pb:"1"` // the chain or sequencer

	// These messages come from Node.
	Post       *PostBlocks           `pb:"2"`
	Statements *Statements           `pb:"3"`
	WantStatus *WantSettlementStatus `pb:"4"`

	// These messages go to Node.
	WantStatements *WantStatements   `pb:"5"`
	Status         *SettlementStatus `pb:"6"`
}

// A SettlementStatus describes the escrow and what is final after one settlement block. Each status is complete in
// itself, so a receiver may miss any of them.
type SettlementStatus struct {
	Height uint64 `pb:"1"`
	// Escrow is the amount that may back promises, whether reserved or free, less debt and announced withdrawals.
	Escrow   *uint256.Int     `pb:"2,required"`
	Recorded promise.Sequence `pb:"3"` // the highest sequence number of the promise log in the record
	Accepted promise.Sequence `pb:"4"` // the highest sequence number that settlement holds, recorded or not
	Chains   []ChainFinality  `pb:"5"`
	Signers  []common.Address `pb:"6"` // the active signers: added and not retired
	// Withdrawing is whether an announced withdrawal has yet to be carried out.
	Withdrawing bool `pb:"7"`

	// Basis is the latest that came with an accepted statement.
	Basis Basis `pb:"8"`
	// AskedMs is the SentMs of the question.
	AskedMs uint64 `pb:"9"`
	// ProvenMs is 0, or the SentMs of an earlier question WithProof. The status then includes every block that had ended
	// when that was sent. AskedMs shows no such thing, since a leader answers for a while after it has been replaced.
	ProvenMs uint64 `pb:"10"`
	// Eras is at least as recent as the rest of the status.
	Eras Eras `pb:"11"`
	// Attestation proves Height. Only a chain that lacks it gets it.
	Attestation *Attestation `pb:"40"`
	// TwinLeg is the last NodeProgress.LastLeg of the other node of the asker's chain.
	TwinLeg Cursor `pb:"41"`
	// TwinIsSilent says that the member has not heard that node lately, so TwinLeg may be out of date.
	TwinIsSilent bool `pb:"125"`
	// HearsTwin tells a node that knows of no other node of its chain that the member has lately heard one.
	HearsTwin bool `pb:"199"`
	// AnnouncedMs says that no later settlement block will make a payment or a change of a chain due by that time. Only
	// a chain gets it. See DuePayments.
	AnnouncedMs uint64 `pb:"137"`
	// Members is the list of settlement's members.
	Members *ReplicaList `pb:"35"`
	// RegistryVersion is the version of the list of chains after this block. Chains follows that list.
	RegistryVersion uint64 `pb:"45"`
	// Release is the release that is in force.
	Release genesis.Release `pb:"60"`
	// Deposits has the hashes of the announced deposits' transfers, one after another. It is empty before release 4.
	Deposits []byte `pb:"131"`
	// Page is the cashbook's last page. It is zero before release 6.
	Page page.ID `pb:"300"`
	// Unheard is by how many blocks Height is ahead of the last that the sequencers are known to have seen, and at least 1. It is 0
	// while no chain has a surety, and from a member of release 6.
	Unheard uint64 `pb:"410"`
}

// AskedAt returns when the question was sent, for its sender, who gets the answer now. A link that lags delivers a
// steady flow of answers, and only this time shows how late they are.
// It is never after now, even if the clock has been set back.
func (s *SettlementStatus) AskedAt(now time.Time) time.Time { return askedAt(now, s.AskedMs) }

func askedAt(now time.Time, askedMs uint64) time.Time {
	return now.Add(-now.Sub(time.UnixMilli(int64(askedMs))).Abs())
}

// ReachedSettlement tells the other sequencers that settlement has just answered the sender, while a chain has a surety. A leader
// that is cut off alone then sees no outage coming (G20).
type ReachedSettlement struct{}

// RelayedSettlementStatus passes each new status on to the other sequencers, so that the leader needs no connection to
// settlement (G20). It is also how a follower of settlement passes on its leader's status; see Relay.
type RelayedSettlementStatus struct {
	Status *SettlementStatus `pb:"1,required"`
	// AgeMs is how long ago the relaying sequencer asked for the status. The receiver cannot tell from AskedMs, which is
	// by another clock.
	AgeMs uint64 `pb:"2"`
}

// MaxInclusions is how many of a chain's newest non-empty blocks a SettlementStatus can describe. The sequencers never
// have promises in more than that many of a chain's blocks that are not final.
const MaxInclusions = 64

// A ChainFinality is settlement's knowledge of one chain.
type ChainFinality struct {
	Final      promise.BlockNumber `pb:"1"`
	FinalHash  common.Hash         `pb:"2"`
	Accepted   promise.BlockNumber `pb:"3"` // the last block that settlement holds, perhaps for its next block
	Inclusions []Inclusion         `pb:"4"` // the final blocks after After that have positions or credits
	After      promise.BlockNumber `pb:"5"` // from WantSettlementStatus.Final
	// AcceptedHash is the hash of block Accepted.
	AcceptedHash common.Hash `pb:"6"`
	// CreditsAfter is the last block whose credits settlement has forgotten, although a book may lack them.
	CreditsAfter promise.BlockNumber `pb:"105"`
	// Due is sent only to the chain's own nodes.
	Due *DuePayments `pb:"106"`
	// Surety is what is left of the chain's surety, or nil if it has never had one.
	Surety *uint256.Int `pb:"107"`
	// Arriving has the pending payouts that the chain credits next, so that a request which spends one can wait for it.
	Arriving evm.Credits `pb:"108"`
}

// An Inclusion says which positions of a final block hold a transaction: all those before End, except Voids.
type Inclusion struct {
	Block promise.BlockNumber `pb:"1"`
	End   promise.Position    `pb:"2"`
	Voids []promise.Position  `pb:"3"`
	// FinalAt is the settlement block that made the block final.
	FinalAt uint64 `pb:"4"`
	// Credits is what the block's payments, and its execution on an EVM chain, have added to balances.
	Credits evm.Credits `pb:"55" rlp:"optional"`
}
