package sequencer

import (
	"sync"

	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/transport"
)

// maxUnsentHintBytes bounds the hints that wait for the next entry. Any more are dropped, which costs only time.
const maxUnsentHintBytes = 4 << 20

// A hintCarrier takes the gateways' hints to whoever checks a frame or delivers its legs. They are not in the log, so
// while followers do that work, the hints go to them ahead of each entry. Its methods are safe for concurrent use.
type hintCarrier struct {
	ethtx.HintCache
	net *transport.Transport

	mu     sync.Mutex
	unsent ethtx.HintPacker
}

// share keeps the hints of a frame, and queues them for the followers.
func (h *hintCarrier) share(txs []ethtx.Tx) {
	keyed := ethtx.KeyHints(len(txs), func(i int) *ethtx.Tx { return &txs[i] })
	h.KeepKeyed(keyed)
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.unsent.Size() < maxUnsentHintBytes {
		h.unsent.Add(keyed)
	}
}

// SendHints is part of Host.
func (h *hintCarrier) SendHints(followers []string) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.passOn(&protocol.Hints{Onward: followers, Packed: h.unsent.Take()})
}

// handleHints runs on the goroutine that reads from the peer.
func (h *hintCarrier) handleHints(m *protocol.Hints) {
	h.passOn(m)
	h.KeepPacked(m.Packed)
}

func (h *hintCarrier) passOn(m *protocol.Hints) {
	if len(m.Onward) > 0 && len(m.Packed) > 0 {
		h.net.Post(m.Onward[0], &protocol.Hints{Onward: m.Onward[1:], Packed: m.Packed})
	}
}
