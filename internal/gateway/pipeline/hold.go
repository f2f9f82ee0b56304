package pipeline

import (
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
)

const (
	// maxHold is the longest that a request waits for a chain's restart. Its other time limits then begin, so it is still
	// answered as soon as one that waits in the book.
	maxHold = 3500 * time.Millisecond
	// maxHeldUnits leaves most of the backlog to the other chains.
	maxHeldUnits = MaxBacklog / 4
)

// A restartHold keeps back the requests for a chain that is restarting, which the leader could only refuse. They have
// not been sent, so nothing is retried. A later request of the same sender on the same chain stays behind them (G12).
// It also keeps those whose terms need a first heartbeat. Pipeline.mu guards it.
type restartHold struct {
	chainIDs []uint64   // the chains that are restarting
	heard    *Heartbeat // nil until a leader has been heard
	held     []*Request
	legs     map[senderOnChain]int // counts the legs of held
	units    int64
}

type senderOnChain struct {
	sender  common.Address
	chainID uint64
}

func accountOf(tx *ethtx.Tx) senderOnChain { return senderOnChain{tx.From, tx.ChainID} }

var errNoLeaderYet = refusal.Unavailable.Because("this gateway has not heard from a leader yet")

// keep takes the requests that must wait out of a batch whose senders are recovered, and returns the rest.
func (h *restartHold) keep(batch []*Request) []*Request {
	if len(h.chainIDs) == 0 && len(h.held) == 0 && !slices.ContainsFunc(batch, func(p *Request) bool { return p.awaitsLeader }) {
		return batch
	}
	return slices.DeleteFunc(batch, func(p *Request) bool {
		if p.err != nil || !(p.awaitsLeader || h.namesRestartingChain(p) || h.followsHeld(p)) {
			return false
		}
		p.state = held
		h.held = append(h.held, p)
		h.count(p, 1)
		return true
	})
}

func (h *restartHold) namesRestartingChain(p *Request) bool {
	legs := p.Terms.Txs
	if p.Terms.Kind == protocol.KindQuote {
		legs = p.Terms.Drafts
	}
	for i := range legs {
		if slices.Contains(h.chainIDs, legs[i].ChainID) {
			return true
		}
	}
	return false
}

func (h *restartHold) followsHeld(p *Request) bool {
	for i := range p.Terms.Txs {
		if h.legs[accountOf(&p.Terms.Txs[i])] > 0 {
			return true
		}
	}
	return false
}

func (h *restartHold) count(p *Request, sign int) {
	if h.legs == nil {
		h.legs = map[senderOnChain]int{}
	}
	h.units += int64(sign) * p.Units
	for i := range p.Terms.Txs {
		key := accountOf(&p.Terms.Txs[i])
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
	return !mustWait || now.Sub(oldest.arrived) >= maxHold || h.units > maxHeldUnits
}

// takeDue returns at most limit requests that go on, oldest first.
func (h *restartHold) takeDue(now time.Time, limit int) (released []*Request) {
	for len(released) < limit && h.isDue(now) {
		p := h.held[0]
		h.held[0], h.held = nil, h.held[1:]
		h.count(p, -1)
		if h.heard != nil {
			h.heard.fixTerms(p.Terms, p.arrived)
		} else if p.awaitsLeader {
			p.err = errNoLeaderYet
		}
		p.awaitsLeader = false
		p.heldFor = min(now.Sub(p.arrived), maxHold)
		p.putOff(p.deadline.Add(p.heldFor))
		released = append(released, p)
	}
	return released
}

// LongestWait returns how long a request can wait in all, for a chain's restart and in the book.
func LongestWait(rules *genesis.Genesis) time.Duration {
	return maxHold + time.Duration(protocol.MaxWaitMs(rules))*time.Millisecond
}
