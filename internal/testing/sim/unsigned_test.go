package sim

import (
	"testing"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/config"
)

// withholdLegs makes the sequencers drop the legs that they send, until release is called.
func (s story) withholdLegs() (release func()) {
	isReleased := false
	for _, sequencer := range s.sequencers {
		sequencer.filterMessage = func(message any) any {
			if _, areLegs := message.(*protocol.Legs); areLegs && !isReleased {
				return nil
			}
			return message
		}
	}
	return func() { isReleased = true }
}

// Guarantees: G19, G22.
func TestAReceiptWhoseLegIsUnsentIsHonoredAfterAShortOutageAndPaidAfterALongOne(t *testing.T) {
	t.Parallel()
	for name, outage := range map[string]func(story, *node, millis){
		"paused": func(s story, n *node, lasts millis) { s.pause(n, lasts) },
		"killed": func(s story, n *node, lasts millis) { s.outage(n, true, lasts) },
	} {
		for _, c := range []struct {
			lasts         millis
			verdict, paid string
		}{{2000, "honored", "0 ether"}, {reopening, "broken", "0.02 ether"}} {
			t.Run(name+" and "+c.verdict, func(t *testing.T) {
				s := story{newTranscriptWithLongGrace(0), t}
				s.expect("start", "ok")
				release := s.withholdLegs()
				s.expect("request alice chains=(quay) at-commit", "promise 1,")
				for _, n := range s.nodesOf(config.Sequencer) {
					outage(s, n, c.lasts)
				}
				release()
				s.runFor(c.lasts)
				s.expect("verdict alice", "oracle-1: "+c.verdict)
				s.expect("paid alice", "oracle-1: "+c.paid)
				s.expect("check", "every rule held")
			})
		}
	}
}

// The sequencers' Pings hide the leg, so its chain seals without it. That block is not final yet.
// Guarantees: G13.
func TestASenderWhoseLegHasMissedIsRefused(t *testing.T) {
	t.Parallel()
	s := newStoryWithLongGrace(t)
	for _, sequencer := range s.sequencers {
		plantUnannouncedLegs(sequencer)
	}
	quay := s.chains[1]
	s.disconnect([]*node{quay.node}, s.nodesOf(config.Settlement), 2000)
	s.expect("request alice chains=(quay) at-commit", "promise 1,")
	alice := s.users["alice"]
	for quay.core.State().Head().Header.Number < alice.receipt.Promise.Legs[0].BlockNumber {
		s.step()
	}
	s.runFor(100)
	next := s.clients.compose([]txKey{{chain: 1, user: alice.keys[0].user}})
	s.clients.send(s.gateways[0], next, protocol.KindPromise)
	if s.runFor(100); next.refused != refusal.SenderRecovering {
		t.Errorf("her next request got the refusal %q", next.refused.String())
	}
}
