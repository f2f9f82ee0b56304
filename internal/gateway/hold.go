package gateway

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
)

const (
	// maxHold is the longest that a request waits for a chain's restart. Its other time limits then begin, so it is still
	// answered as soon as one that waits in the book.
	maxHold = 3500 * time.Millisecond
	// maxHeldUnits leaves most of the backlog to the other chains.
	maxHeldUnits = maxBacklog / 4
)

// A restartHold keeps back the requests for a chain that is restarting, which the leader could only refuse. They have
// not been sent, so nothing is retried. A later request of the same sender on the same chain stays behind them (G12).
// It also keeps those whose terms need a first heartbeat. recoveryQueue.mu guards it.
type restartHold struct {
	chainIDs []uint64        // the chains that are restarting
	heard    *heardHeartbeat // nil until a leader has been heard
	held     []*pendingRequest
	legs     map[senderOnChain]int // counts the legs of held
	units    atomic.Int64          // Any goroutine may read it.
}

type senderOnChain struct {
	sender  common.Address
	chainID uint64
}

// keep takes the requests that must wait out of a batch whose senders are recovered, and returns the rest.
func (h *restartHold) keep(batch []*pendingRequest) []*pendingRequest {
	if len(h.chainIDs) == 0 && len(h.held) == 0 && !slices.ContainsFunc(batch, func(p *pendingRequest) bool { return p.awaitsLeader }) {
		return batch
	}
	return slices.DeleteFunc(batch, func(p *pendingRequest) bool {
		if p.err != nil || !(p.awaitsLeader || h.namesRestartingChain(p) || h.followsHeld(p)) {
			return false
		}
		h.held = append(h.held, p)
		h.count(p, 1)
		return true
	})
}

func (h *restartHold) namesRestartingChain(p *pendingRequest) bool {
	legs := p.request.Txs
	if p.kind == protocol.KindQuote {
		legs = p.request.Drafts
	}
	for i := range legs {
		if slices.Contains(h.chainIDs, legs[i].ChainID) {
			return true
		}
	}
	return false
}

func (h *restartHold) followsHeld(p *pendingRequest) bool {
	for i := range p.request.Txs {
		if tx := &p.request.Txs[i]; h.legs[senderOnChain{tx.From, tx.ChainID}] > 0 {
			return true
		}
	}
	return false
}

func (h *restartHold) count(p *pendingRequest, sign int) {
	if h.legs == nil {
		h.legs = map[senderOnChain]int{}
	}
	h.units.Add(int64(sign) * p.units)
	for i := range p.request.Txs {
		key := senderOnChain{p.request.Txs[i].From, p.request.Txs[i].ChainID}
		if h.legs[key] += sign; h.legs[key] == 0 {
			delete(h.legs, key)
		}
	}
}

// isDue reports whether the oldest request may or must go on.
func (h *restartHold) isDue(now time.Time) bool {
	if len(h.held) == 0 {
		return false
	}
	oldest := h.held[0]
	mustWait := h.namesRestartingChain(oldest) || oldest.awaitsLeader && h.heard == nil
	return !mustWait || now.Sub(oldest.arrived) >= maxHold || h.units.Load() > maxHeldUnits
}

// takeDue returns at most limit requests that go on, oldest first.
func (h *restartHold) takeDue(now time.Time, limit int) (due []*pendingRequest) {
	for len(due) < limit && h.isDue(now) {
		p := h.held[0]
		h.held[0], h.held = nil, h.held[1:]
		h.count(p, -1)
		if h.heard != nil {
			h.heard.fixTerms(p.request, p.arrived)
		} else if p.awaitsLeader {
			p.err = errNoLeaderYet
		}
		p.awaitsLeader = false
		p.arrived = p.arrived.Add(min(now.Sub(p.arrived), maxHold))
		due = append(due, p)
	}
	return due
}

// noteRestarts tells the queue which chains the leader's last heartbeat has called restarting. It runs on the event loop.
func (g *gateway) noteRestarts() {
	var chainIDs []uint64
	chains, slots := g.node.Net.Current().Chains, g.Slots()
	for i := range min(len(chains), len(slots)) {
		if slots[i].Restarting {
			chainIDs = append(chainIDs, chains[i].ChainID)
		}
	}
	g.recovery.mu.Lock()
	defer g.recovery.mu.Unlock()
	g.recovery.hold.chainIDs, g.recovery.hold.heard = chainIDs, g.lastHeartbeat.Load()
}
