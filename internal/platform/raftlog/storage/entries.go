package storage

import (
	"encoding/binary"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/keelhaul/keelhaul/internal/core/protobuf"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/checkpoint"
)

// An EntryID identifies an entry of the log by its index and term.
type EntryID = checkpoint.EntryID

// The last byte of an entry's data gives the entry's kind. The entries that raft itself appends have no data.
const (
	proposalEntry byte = iota // A proposalEntry holds data for the state machine.
	barrierEntry              // A barrierEntry is a recovery barrier, and holds an incarnation.
	listEntry                 // A listEntry holds the list of replicas.
)

// entryOverhead is added to the size of each entry, so that tiny entries count toward the limits too.
const entryOverhead = 64

// SizeOf returns what an entry counts toward limits on bytes.
func SizeOf(entry *pb.Entry) int { return len(entry.Data) + entryOverhead }

// EncodeProposal returns the data of an entry for the state machine. It may overwrite one byte of data's spare capacity.
func EncodeProposal(data []byte) []byte { return append(data, proposalEntry) }

// IsProposal reports whether an entry is for the state machine.
func IsProposal(entry *pb.Entry) bool {
	return len(entry.Data) > 0 && entry.Data[len(entry.Data)-1] == proposalEntry
}

// ProposalOf returns the data that was proposed, given the data that the log stores for the entry.
func ProposalOf(stored []byte) []byte { return slices.Clip(stored[:len(stored)-1]) }

// incarnationBytes is the size of the incarnation in a recovery barrier. The entry's kind follows, in one byte.
const incarnationBytes = 8

// EncodeBarrier returns the data of the recovery barrier for an incarnation.
func EncodeBarrier(incarnation uint64) []byte {
	return append(binary.BigEndian.AppendUint64(nil, incarnation), barrierEntry)
}

// DecodeBarrier returns the incarnation in a recovery barrier. ok is false for any other entry.
func DecodeBarrier(entry *pb.Entry) (incarnation uint64, ok bool) {
	if len(entry.Data) != incarnationBytes+1 || entry.Data[incarnationBytes] != barrierEntry {
		return 0, false
	}
	return binary.BigEndian.Uint64(entry.Data), true
}

// EncodeList returns the data of an entry that sets the list of replicas.
func EncodeList(list *protocol.ReplicaList) []byte { return append(protobuf.Encode(list), listEntry) }

// decodeList returns the list in a list entry, or nil for any other entry.
func decodeList(entry *pb.Entry) *protocol.ReplicaList {
	if size := len(entry.Data); size == 0 || entry.Data[size-1] != listEntry {
		return nil
	}
	list := new(protocol.ReplicaList)
	if protobuf.Decode(ProposalOf(entry.Data), list) != nil || len(list.Voters) == 0 {
		return nil
	}
	list.Since = protocol.Basis{Index: entry.GetIndex(), Term: entry.GetTerm()}
	return list
}
