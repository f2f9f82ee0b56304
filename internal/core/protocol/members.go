package protocol

import (
	"github.com/ethereum/go-ethereum/common"
)

// membersRoutes lists the messages that settlement's members exchange beside their log.
var membersRoutes = []Route{
	{14, ForwardedAction{}, settlement, settlement},
	{19, WantLogEnd{}, settlement, settlement},
	{20, LogEnd{}, settlement, settlement},
	{70, DiskReport{}, settlement, settlement},
}

// ForwardedAction passes a claim, a conflict or an operator transaction from the settlement member that received it to
// the leader. The member sends the action again until it is in the record.
type ForwardedAction struct {
	Action []byte `pb:"1"` // record.Action.Encode
	Client uint64 `pb:"2"` // tells the IP addresses and API keys that sent actions apart, so that they can take turns
}

// WantLogEnd asks another settlement member where its Raft log ends. A member asks in order to prove that it is
// current, and asks again with another ID if it gets too few answers.
type WantLogEnd struct {
	ID uint64 `pb:"1"`
}

// LogEnd answers WantLogEnd with the index of the last entry, committed or not.
type LogEnd struct {
	ID          uint64 `pb:"1"`
	Index       uint64 `pb:"2"`
	Incarnation uint64 `pb:"210"` // as in Raft
}

// DiskReport tells the other members what a member's disk holds, ten times a second. They compare their records by it,
// and decide by it whether an election after a restart of most members is safe.
type DiskReport struct {
	Incarnation uint64      `pb:"1"` // as in Raft
	Height      uint64      `pb:"2"` // the last block that the member has judged
	Hash        common.Hash `pb:"3"` // that block's hash
	Highest     uint64      `pb:"4"` // the last block that its record or its anchor has had
	Reach       uint64      `pb:"5"` // the last block that its log ends, committed or not
	IsIntact    bool        `pb:"6"` // its log has lost nothing, it has its anchor, and its record lacks no block that it needs
	IsEmpty     bool        `pb:"7"` // nothing shows that the member has ever had an entry or a block
	SeesFork    bool        `pb:"8"` // its record differs from that of another member
	// Witnessed passes on what the member's witnesses know, since a witness may not reach every member.
	Witnessed Witnessed `pb:"40"`
	// Cleared names the witnesses that are waived, or have answered Ticket with no later block than Highest or Witnessed.
	Cleared []string `pb:"164"`
	Ticket  uint64   `pb:"460"` // as in WantSeen
	// StoppedBy names a node that has proven the record of the sender, who had caught up, to have lost final blocks.
	StoppedBy string `pb:"461"`
}

// Witnessed names a block of the record that a node of another role is believed to have seen.
type Witnessed struct {
	Height uint64 `pb:"1"`
	By     string `pb:"2"`
}

// WantStoredBlocks is the argument of the transfer in which a member gets the blocks for a hole in its record.
type WantStoredBlocks struct {
	First uint64 `pb:"1"`
	Last  uint64 `pb:"2"`
}
