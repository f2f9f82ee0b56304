package raftlog

import (
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
)

// SetStamp lets the state machine add fields of its own to each envelope that leaves, which saves it messages.
func (r *Replica) SetStamp(stamp func(*protocol.Raft)) { r.stamp = stamp }

func (r *Replica) stamped(envelope *protocol.Raft) *protocol.Raft {
	if r.stamp != nil {
		r.stamp(envelope)
	}
	return envelope
}

// Now returns the latest time that the caller has passed in.
func (r *Replica) Now() time.Time { return r.now }
