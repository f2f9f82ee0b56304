package protocol

import (
	"encoding/binary"

	"github.com/ethereum/go-ethereum/common"
)

// membersRoutes lists the messages that settlement's members exchange beside their log.
var membersRoutes = []Route{
	{14, ForwardedAction{}, settlement, settlement},
	{19, WantLogEnd{}, settlement, settlement},
	{20, LogEnd{}, settlement, settlement},
	{28, RecordHead{}, settlement, settlement},
	{29, WantVoterHead{}, settlement, settlement},
	{30, VoterHead{}, settlement, settlement},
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
