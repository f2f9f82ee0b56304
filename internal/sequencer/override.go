package sequencer

import (
	"slices"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/sequencer/admission"
)

// An override is the operator's decision to go on although promises may be lost. It is one entry in settlement's log,
// and every later status carries it. A replica that gets such a status leaves its log as it is, and its host starts
// another replica, on an empty log. The first entry of that log skips every number and block that an earlier log can
// have promised, and each chain stays closed until those blocks are final and the book has its accounts (import.go).
//
// So no log is chosen as the best, and no doubtful entry is decided. A sequencer that misses the override gets no newer
// status either, and so stays below the numbers and blocks of the new log.

// A Log says which of the sequencers' logs a replica keeps. The zero value is the network's first.
type Log struct {
	// Era is that of the override with which the log began.
	Era protocol.Era
	// Voters are those of that override.
	Voters []string
	// IsFounder is the raftlog.Config.Founder. It does not outlast the process.
	IsFounder bool
	// Inherited are the statements that this disk's earlier logs had decided, and that settlement may still lack.
	Inherited admission.StatementRuns
}

// OrderOverride passes the operator's order on to settlement, once. It leaves nothing behind that could take effect
// later, so the operator repeats the order until the replicas are on a new log.
func (s *Sequencer) OrderOverride(order *protocol.OverrideOrder) {
	s.settlement.ask(&protocol.EraRequest{Reached: max(s.eras.reached(), order.Replaces), Override: order})
}

// isOverridden reports whether an override has ended this replica's log. A replica that has lost the file with its log's
// voters begins that log again.
func (s *Sequencer) isOverridden() bool {
	override := &s.eras.known.Override
	return override.Era > s.log.Era || (override.Era == s.log.Era && !slices.Equal(override.Voters, s.log.Voters))
}

// leaveLog has the host replace this replica with one on the override's log.
//
// The book first decides whatever the rest of the log proves to be decided. An entry proves that of the entries up to
// its Decided even if it was never committed itself, because its leader's log was the same up to there.
func (s *Sequencer) leaveLog() {
	override := &s.eras.known.Override
	s.logger.Warn("an override has ended this log; its files stay, and an empty log begins", "era", override.Era)
	s.stopServing()
	s.sendGatewayHeartbeats()
	for at, data := range s.Replica.Unapplied() {
		s.keeper.hold(at, data, proposal{})
	}
	inherited := s.keeper.book.Unrecorded()
	if len(inherited) == 0 { // The log may have ended before settlement had what it inherited.
		inherited = s.log.Inherited
	}
	s.host.BeginLog(Log{
		Era:       override.Era,
		Voters:    override.Voters,
		IsFounder: slices.Contains(override.Founders, s.Replica.Trust().Incarnation),
		Inherited: inherited,
	})
}

// overridePending reports whether the log began with an override that the book has yet to decide.
func (k *bookkeeper) overridePending() bool { return k.log.Era > 0 && k.book.Fence == 0 }

// lacksOverride reports whether the log cannot begin, because no status has said where. It logs a warning if so.
func (v *eraView) lacksOverride() bool {
	lacks := v.keeper.overridePending() && v.known.Override.Era != v.log.Era
	if lacks {
		v.warn("not serving: settlement does not know the override with which this log began; use keelhaul admin override")
	}
	return lacks
}

// beginWithOverride makes the next entry skip the override's numbers and blocks, and pause what the old log had paused.
func (in *intake) beginWithOverride() {
	known := &in.eras.known
	in.override = &admission.Override{NextSequence: known.Override.NextSequence, Closed: known.Override.Closed}
	for _, id := range known.Held.Paused {
		if chain := in.network.Current().ChainByID(id); chain >= 0 {
			in.pauses.add(admission.Pause{Chain: uint8(chain), Paused: true}, func() {})
		}
	}
}

// statementsBeforeJump answers a promise log that has yet to skip to this log's first number. It gets what earlier
// logs had decided. The jump ends that for every disk, so it waits until the first chain is about to reopen.
func (v *settlementView) statementsBeforeJump(want *protocol.WantStatements) *protocol.Statements {
	if inherited := v.log.Inherited.From(want.From, statementBytes); inherited != nil {
		return inherited
	}
	if book := v.keeper.book; book.HasPassedSkippedBlocks() {
		return &protocol.Statements{First: book.Fence, Jump: true}
	}
	return nil
}
