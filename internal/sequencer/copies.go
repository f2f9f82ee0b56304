package sequencer

import (
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog"
	"github.com/keelhaul/keelhaul/internal/sequencer/intake"
)

// This file connects a node to package framecopies.

// prepare runs on the goroutine that reads from a peer, and returns the messages for the event loop.
func (h *nodeHost) prepare(from string, messages []any) []any {
	return h.checker.Receive(from, slices.DeleteFunc(messages, func(message any) (isHandled bool) {
		switch m := message.(type) {
		case *protocol.FrameCopy:
			h.keepCopy(from, m)
			return true
		case *protocol.HasFrame:
			h.appends.Hear(time.Now(), from, m)
			return true
		case *protocol.Signatures:
			h.signer.Kept.AddShared(m.Kept)
			return true
		case *protocol.Raft:
			h.copies.Restore(time.Now(), m)
		}
		return false
	}))
}

func (h *nodeHost) keepCopy(gateway string, m *protocol.FrameCopy) {
	if leader, _ := h.Net.CurrentTopology().Node(m.Leader); leader.Role != config.Sequencer || leader.Name == h.Name {
		return
	}
	if digest, isKept := h.copies.Keep(time.Now(), gateway, m.Requests); isKept {
		h.Transport.Send(m.Leader, &protocol.HasFrame{Digest: digest})
	}
	h.checker.KeepHints(m)
}

// Proposing is part of Host.
func (h *nodeHost) Proposing(at raftlog.EntryID, data []byte, checks []*intake.Check) {
	h.checker.CheckQueued()
	if copied := intake.CopiesOf(checks); len(copied) > 0 {
		h.appends.NoteEntry(at.Index, at.Term, data, copied)
	}
}
