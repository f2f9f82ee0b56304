package sequencer

import (
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog"
	"github.com/keelhaul/keelhaul/internal/sequencer/framecopies"
)

// This file connects a node to package framecopies.

// prepare runs on the goroutine that reads from a peer, and returns the messages for the event loop.
func (h *nodeHost) prepare(from string, messages []any) []any {
	return h.frameChecker.receive(from, slices.DeleteFunc(messages, func(message any) (isHandled bool) {
		switch m := message.(type) {
		case *protocol.FrameCopy:
			h.keepCopy(from, m)
			return true
		case *protocol.HasFrame:
			h.appends.Hear(time.Now(), from, m)
			return true
		case *protocol.Signatures:
			h.signer.kept.AddShared(m.Kept)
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
	f := h.parse(m.Requests)
	f.takeHints(m.Hints)
	h.keepHints(f)
	h.free(f)
}

// Proposing is part of Host.
func (h *nodeHost) Proposing(at raftlog.EntryID, data []byte, checks []*Check) {
	h.checkQueued()
	var copied []*framecopies.Frame
	for _, check := range checks {
		if check != nil && check.copied != nil {
			copied = append(copied, check.copied)
		}
	}
	if len(copied) > 0 {
		h.appends.NoteEntry(at.Index, at.Term, data, copied)
	}
}
