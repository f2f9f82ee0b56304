package settlement

import (
	"slices"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/record"
)

// The rules decide which chains there are, and each member's BlockWriter applies them in its own time. Every Machine must
// accept the same rollup blocks, so the leader puts each new list in an entry.

// adopt makes the machine follow the chains of a registry, unless it has a later one. r may be nil.
func (m *Machine) adopt(r *genesis.Registry) {
	if m.genesis = m.genesis.With(r); m.genesis.RegistryVersion > 0 {
		m.Registry = m.genesis.Registry()
	}
	for chain := len(m.Chains); chain < len(m.genesis.Chains); chain++ {
		header := protocol.StartHeader(m.genesis, chain)
		m.Chains = append(m.Chains, chainEnd{Number: header.Number, Hash: header.Hash(m.genesis)})
	}
	m.taken = extended(m.taken, len(m.Chains))
}

// extended returns a list with zero values appended, up to a length.
func extended[T any](list []T, length int) []T {
	return append(list, make([]T, max(0, length-len(list)))...)
}

// newRegistry returns the writer's list of chains if the machine lacks it, and otherwise nil.
func (m *Member) newRegistry() *genesis.Registry {
	if r := m.machine.writer.Registry(); r.Version > m.machine.genesis.RegistryVersion {
		return r
	}
	return nil
}

// needsPromiseLogEnd reports whether a withdrawal or a closed chain waits for the record to have some promises, or a surety
// depends on it.
func (m *Member) needsPromiseLogEnd() bool {
	isLeaving := func(c genesis.Chain) bool { return c.IsLeaving() }
	return m.machine.writer.SettlementStatus().Withdrawing || slices.ContainsFunc(m.machine.genesis.Chains, isLeaving) || m.hasSurety()
}

// hasSurety reports whether the rules watch for outages of the sequencers, which no surety pays for.
func (m *Member) hasSurety() bool {
	status := m.machine.writer.SettlementStatus()
	return status.Release >= genesis.Release6 &&
		slices.ContainsFunc(status.Chains, func(c protocol.ChainFinality) bool { return c.Surety != nil })
}

// ownActions returns the actions with which settlement itself ends the open block.
func (m *Member) ownActions() (actions [][]byte) {
	if m.mustHoldWithdrawals() {
		actions = append(actions, []byte(record.Hold))
	}
	height := m.completeness.height
	mayLeave := func(c genesis.Chain) bool { return c.IsLeaving() && c.ClosedAt <= height }
	if slices.ContainsFunc(m.machine.genesis.Chains, mayLeave) || m.hasSurety() {
		actions = append(actions, record.Complete(height))
	}
	if m.asksForSnapshot() {
		actions = append(actions, []byte(record.Snapshot))
	}
	return actions
}

// Registry implements BlockWriter.
func (w *blockWriter) Registry() *genesis.Registry { return w.store.Head().Rules.Registry() }

// Chains returns the latest list of chains that the log has.
func (l *StoppedLog) Chains() []genesis.Chain { return l.machine.genesis.Chains }
