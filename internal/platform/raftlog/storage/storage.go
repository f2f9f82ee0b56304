// Package storage holds one replica's log, hard state and checkpoints: the format of the entries, the part of the log that
// is in [Memory], the [Files] on a disk, and the [Anchor] outside them.
// It knows nothing of other replicas, and decides nothing about elections.
//
// After a crash or damage, the parts of a directory may not fit each other. Opening it yields a checkpoint and a log of
// one history, which may be shorter than what was written.
package storage

import (
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
)

// A HardState is the replica's term, and the raft ID that the replica voted for in that term.
type HardState struct {
	Term uint64 `pb:"1"`
	Vote uint64 `pb:"2"`
}

// Stored is what a disk holds when a replica starts. After a crash or damage, the parts may be inconsistent with each
// other.
type Stored struct {
	HardState   HardState
	Checkpoint  EntryID
	List        *protocol.ReplicaList // List is the checkpoint's list of replicas, or nil if it has none.
	First, Next uint64                // First and Next bound the log: it holds the entries First to Next-1.
	// TermStarts has, in order, the first entry that the replica has had of each term up to the checkpoint.
	TermStarts []EntryID
	// Read returns one of the log's entries. Load calls Read, and does not keep it.
	Read func(index uint64) (*pb.Entry, error)
	// Anchor is nil if the replica keeps none. Otherwise its Redo has been carried out.
	Anchor *Anchor
}

// continues reports whether the log continues the checkpoint.
func (s *Stored) continues() (bool, error) {
	c := s.Checkpoint
	if s.First == 0 || s.First > c.Index || c.Index >= s.Next {
		return s.First == c.Index+1, nil
	}
	entry, err := s.Read(c.Index)
	return err == nil && entry.GetTerm() == c.Term, err
}

// A Write is one change to the disk. Its fields take effect in order, and a zero field does nothing.
type Write struct {
	HardState *HardState  // HardState replaces the stored hard state.
	Adopt     bool        // Adopt replaces the replica's own checkpoint with the fetched one.
	Reset     uint64      // Reset drops every entry, and is the index of the next one.
	Entries   []*pb.Entry // Entries replace the log from the first one's index on.

	// Base and Notes are for the anchor. Base is the entry before Entries or, if there are none, the log's last.
	Base  EntryID
	Notes Notes
}
