// Package forwardertest plays the leader in tests of the Forwarder. Each request in those tests ends with its own
// number, as eight big-endian bytes.
package forwardertest

import (
	"encoding/binary"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/wire"
	"github.com/keelhaul/keelhaul/promise"
)

// LeaderHeartbeat returns the heartbeat of the leader of an epoch.
func LeaderHeartbeat(epoch promise.Epoch) *protocol.Heartbeat {
	return &protocol.Heartbeat{Epoch: epoch, Leading: true}
}

// RequestNumbers returns the numbers of the frame's requests.
func RequestNumbers(s *protocol.Submit) (all []uint64) {
	for in := (wire.Reader{Rest: s.Requests}); in.More(); {
		data := in.Bytes()
		all = append(all, binary.BigEndian.Uint64(data[len(data)-8:]))
	}
	return all
}

// Answer gives each request its own number as the outcome.
func Answer(s *protocol.Submit) *protocol.Answer {
	a := &protocol.Answer{Incarnation: s.Incarnation, Session: s.Session, Frame: s.Frame}
	for _, n := range RequestNumbers(s) {
		a.Outcomes = append(a.Outcomes, protocol.Outcome{Number: n})
	}
	return a
}
