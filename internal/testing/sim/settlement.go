package sim

import (
	"errors"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/oracle/record"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	shell "github.com/keelhaul/keelhaul/internal/platform/node"
	"github.com/keelhaul/keelhaul/internal/settlement"
)

const memberElection = 500 * time.Millisecond

// errWouldBlock stands in for waiting. The host tries the checkpoint again.
var errWouldBlock = errors.New("the record has not reached the checkpoint")

// A memberNode is a settlement member, with its settlement.BlockWriter.
type memberNode struct {
	*replica
	follower
	core   *settlement.Member
	cuts   []*settlement.PendingBlock // that wait to be folded
	height uint64                     // the machine's
	wanted uint64                     // that of a peer's checkpoint
}

func (m *memberNode) boot() shell.Actor {
	m.cuts, m.height, m.wanted, m.core = nil, 0, 0, nil
	m.resume()
	machine := settlement.NewMachine(m.Genesis, m)
	m.open(memberElection, machine)
	m.core = settlement.NewMember(m.Genesis, m.Names(config.Sequencer), machine, m.log, m)
	m.fillRecord()
	return m.core
}

func (m *memberNode) ready() bool { return m.core.Ready() }

func (m *memberNode) WriteBlock(cut *settlement.PendingBlock) {
	m.cuts, m.height = append(m.cuts, cut), cut.Number
	m.after(m.diskDelay(), func() {
		cut := m.cuts[0]
		if m.cuts = m.cuts[1:]; cut.Number == m.state.Height+1 {
			m.add(must(record.Seal(cut.Number, cut.TimeMs, m.state.Hash, &cut.Body)))
		}
	})
}

func (m *memberNode) SkipTo(height uint64) { m.height = height }

func (m *memberNode) SettlementStatus() *protocol.SettlementStatus { return m.view }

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

// fillRecord fetches the blocks that the log no longer gives.
func (m *memberNode) fillRecord() {
	if m.state.Height < max(m.height, m.wanted) && len(m.cuts) == 0 {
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
