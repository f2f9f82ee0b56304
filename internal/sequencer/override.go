package sequencer

import (
	"slices"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/sequencer/epochs"
	"github.com/keelhaul/keelhaul/internal/sequencer/order"
)

// OrderOverride passes the operator's order on to settlement, once. It leaves nothing behind that could take effect
// later, so the operator repeats the order until the replicas are on a new log.
func (s *Sequencer) OrderOverride(order *protocol.OverrideOrder) {
	s.settlement.Ask(s.now, &protocol.EraRequest{Reached: max(s.eras.Reached(), order.Replaces), Override: order})
}

// leaveLog has the host replace this replica with one on the override's log.
//
// The book first decides whatever the rest of the log proves to be decided. An entry proves that of the entries up to
// its Decided even if it was never committed itself, because its leader's log was the same up to there.
func (s *Sequencer) leaveLog() {
	override := s.eras.Known().Override
	s.logger.Warn("an override has ended this log; its files stay, and an empty log begins", "era", override.Era)
	s.stopServing()
	s.sendGatewayHeartbeats()
	for at, data := range s.Replica.Unapplied() {
		s.keeper.Hold(at, data, order.Proposal{})
	}
	inherited := s.book.Unrecorded()
	if len(inherited) == 0 { // The log may have ended before settlement had what it inherited.
		inherited = s.log.Inherited
	}
	s.host.BeginLog(epochs.Log{
		Era:       override.Era,
		Voters:    override.Voters,
		IsFounder: slices.Contains(override.Founders, s.Replica.Trust().Incarnation),
		Inherited: inherited,
	})
}
