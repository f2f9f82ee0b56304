package sim

import (
	"cmp"
	"errors"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	shell "github.com/keelhaul/keelhaul/internal/platform/node"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/settlement"
)

// memberElection is the election timeout of settlement's Raft log.
const memberElection = 500 * time.Millisecond

// errWouldBlock is returned where the real code would wait. The host then tries the checkpoint again.
var errWouldBlock = errors.New("the record has not reached the checkpoint")

// A memberNode hosts a settlement member, and stands in for its block writer.
type memberNode struct {
	*replica
	follower
	core     *settlement.Member
	pending  []*settlement.PendingBlock // pending holds the blocks that wait to be applied and stored.
	height   uint64                     // height is that of the state machine, which may be ahead of the record.
	wanted   uint64                     // wanted is the height that a peer's checkpoint needs the record to have.
	election time.Duration              // if not zero, it replaces memberElection
}

func (m *memberNode) startCore() shell.Actor {
	m.pending = nil
	m.height = 0
	m.wanted = 0
	m.core = nil
	m.resume()
	machine := settlement.NewMachine(m.Genesis, m)
	m.open(cmp.Or(m.election, memberElection), settlement.TolerableDelay, machine)
	m.core = settlement.NewMember(m.Network, m.Name, machine, m.log, m)
	m.fillRecord()
	if m.hasAnchors {
		return unwitnessedMember{m.core, m.log}
	}
	return m.core
}

func (m *memberNode) ready() bool { return m.core.Ready() }

func (m *memberNode) WriteBlock(block *settlement.PendingBlock) {
	m.pending = append(m.pending, block)
	m.height = block.Number
	m.after(m.diskDelay(), func() {
		oldest := m.pending[0]
		m.pending = m.pending[1:]
		if oldest.Number == m.state.Height+1 {
			m.add(must(record.BuildBlock(oldest.Number, oldest.TimeMs, m.state.Hash, &oldest.Body)))
		}
	})
}

func (m *memberNode) SkipTo(height uint64) { m.height = height }

func (m *memberNode) SettlementStatus() *protocol.SettlementStatus { return m.status }

func (m *memberNode) Registry() *genesis.Registry { return m.state.Rules().Registry() }

func (m *memberNode) WaitDurable(height uint64) error {
	if m.state.Height < height {
		return errWouldBlock
	}
	m.store.synced = len(m.store.blocks)
	return nil
}

func (m *memberNode) FetchDurable(height uint64) error {
	if m.core == nil {
		return nil
	}
	m.wanted = height
	return m.WaitDurable(height)
}

// fillRecord keeps fetching from other members the blocks that this member's Raft log can no longer produce.
func (m *memberNode) fillRecord() {
	if m.state.Height < max(m.height, m.wanted) && len(m.pending) == 0 {
		m.pull()
	}
	m.after(pullEvery, m.fillRecord)
}

func (m *memberNode) crash() {
	m.replica.crash()
	m.follower.crash()
}

func (m *memberNode) copyDisk() func() {
	restoreLog, restoreRecord := m.replica.copyDisk(), m.follower.copyDisk()
	return func() {
		restoreLog()
		restoreRecord()
	}
}

func (m *memberNode) damage() { pick(m.random, 60, m.replica.damage, m.follower.damage)() }
