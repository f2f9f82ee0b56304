package settlement

import (
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
)

// A detour is the follower through which a node last asked for the status, and the time at which it did.
type detour struct {
	follower string
	at       time.Time
}

// relay is a follower's side of protocol.Relay. It passes on messages from chains and sequencers to the leader, and the
// leader's messages to them. Each message takes at most one detour, so none can go round in circles.
func (m *Member) relay(from string, message any) {
	up := &protocol.Relay{Node: from}
	switch message := message.(type) {
	case *protocol.Relay:
		if message.WantStatements != nil {
			m.net.Send(message.Node, message.WantStatements)
		}
		if message.Status != nil {
			m.net.Send(message.Node, &protocol.RelayedSettlementStatus{Status: message.Status})
		}
		return
	case *protocol.PostBlocks:
		up.Post = message
	case *protocol.Statements:
		up.Statements = message
	case *protocol.WantSettlementStatus:
		if !message.ViaFollowers {
			return
		}
		up.WantStatus = message
	default:
		return
	}
	if leader := m.log.Leader(); leader != "" && leader != m.name {
		m.net.Send(leader, up)
	}
}

// takeRelay is the leader's side of protocol.Relay.
func (m *Member) takeRelay(now time.Time, follower string, relay *protocol.Relay) {
	switch {
	case relay.Post != nil:
		m.takePost(relay.Node, relay.Post)
	case relay.Statements != nil:
		m.takeStatements(relay.Node, relay.Statements)
	case relay.WantStatus != nil && m.ready:
		m.detours[relay.Node] = detour{follower, now}
		status := m.answerWantStatus(now, relay.Node, relay.WantStatus)
		m.net.Send(follower, &protocol.Relay{Node: relay.Node, Status: status})
	}
}

// askForStatements asks a sequencer, through a follower while that sequencer asks for the status through one.
func (m *Member) askForStatements(now time.Time, sequencer string, want *protocol.WantStatements) {
	if d := m.detours[sequencer]; now.Sub(d.at) < protocol.RelayAfter {
		m.net.Send(d.follower, &protocol.Relay{Node: sequencer, WantStatements: want})
		return
	}
	m.net.Send(sequencer, want)
}
