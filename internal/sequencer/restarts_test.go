package sequencer

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/sequencer/admission"
	"github.com/keelhaul/keelhaul/internal/sequencer/timing"
)

func TestALateReportEndsNoHoldForARestartingChain(t *testing.T) {
	c := newCluster(t)
	leader, chain := c.leader(), c.network.Genesis.Chains[0].Name
	isDown := false
	var report envelope
	c.loses = func(sent envelope) bool {
		if pong, isPong := sent.message.(*protocol.Pong); isPong && sent.from == chain {
			pong.Intent = protocol.Leaving
		} else if isA[*protocol.ChainStatusReport](sent) && sent.to == leader.name {
			report = sent
		}
		return isDown && sent.from == chain
	}
	c.run(150 * time.Millisecond)
	isDown = true
	c.run(500 * time.Millisecond)
	late := report
	c.run(200 * time.Millisecond)
	c.deliver(late)
	if !leader.openSlot(0).Restarting {
		t.Error("the gateways are told to send the requests of a chain that is down")
	}
	c.loses = nil
	c.run(2 * timing.HeartbeatInterval)
	if slot := leader.openSlot(0); slot.Restarting || !slot.Accepting {
		t.Errorf("the chain is back, but its slot is %+v", slot)
	}
}

func TestALeaderBlamesNoChainForItsOwnPause(t *testing.T) {
	for name, story := range map[string]struct {
		silence time.Duration // after the pause
		chain   int           // that is silent; the request names the first
	}{
		"a chain that is slow to answer gets the promise": {150 * time.Millisecond, 0},
		"one that has halted holds up no other for long":  {time.Minute, 1},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			c.propose()
			c.run(timing.HeartbeatInterval)
			c.now = c.now.Add(400 * time.Millisecond)
			answersAt := c.now.Add(story.silence)
			c.loses = func(sent envelope) bool {
				return sent.from == c.network.Genesis.Chains[story.chain].Name && c.now.Before(answersAt)
			}
			c.submitOn(0, 1)
			c.run(c.network.Tuning.LagLimit + 2*timing.HeartbeatInterval) // The reply waits for the next Pong.
			if blocks := c.promisedBlocks(); len(blocks) != 2 {
				t.Errorf("the promised blocks are %v", blocks)
			}
		})
	}
}

func TestTheBookLearnsOfARestartBeforeTheUpgradeIsFinished(t *testing.T) {
	c := newCluster(t)
	leader, chain, isDown := c.leader(), c.network.Genesis.Chains[0].Name, false
	c.loses = func(sent envelope) bool {
		if pong, isPong := sent.message.(*protocol.Pong); isPong && sent.from == chain {
			pong.Intent = protocol.Leaving
		}
		return isDown && sent.from == chain
	}
	c.run(150 * time.Millisecond)
	isDown = true
	c.run(500 * time.Millisecond)
	if len(leader.leadership.proposer.NewEntry(leader.now).Restarting) != 1 {
		t.Fatal("under release 5, an entry does not name the restarting chain")
	}
	c.network.Genesis.Release, leader.settlement.Status().Release = genesis.Release4, genesis.Release4
	leader.Book().Rules = 0
	leader.startLeading() // The old proposer remembers the rules of its last entry.
	if entry := leader.leadership.proposer.NewEntry(leader.now); entry.Rules != admission.Rules9 || len(entry.Restarting) != 1 {
		t.Error("the requests that wait for a restarting chain get chain_lagging (G30)")
	}
}
