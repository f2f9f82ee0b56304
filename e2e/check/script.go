package main

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"
)

// This file has the script of the schedule "changes": what the operator does, and which faults strike meanwhile. The
// script is a list of acts. An act begins once every node is ready, so that only its own steps overlap, however slow
// the machine is. The load lasts as long as the script. operator.go carries out the steps.

// A step is one fault or one order of the operator. It returns once the fault is undone, or the order is carried out.
type step func(*player) error

// An act lists steps that begin together.
type act []step

// standbyChain gets a standby in the first of changeActs. No later fault of one of its nodes may break a promise.
const standbyChain = "quay"

// changeActs follow the upgrade. The halt of holm breaks promises, whose penalties are then paid out. A rewind goes
// back to the start of the load, and so to a disk of the old release, with the old list of replicas. Members and
// oracles lose their disks early, while the record is still quick to fetch.
var changeActs = []act{
	{admin("add-standby " + standbyChain), strike("lag", "tallis", 3)},
	{admin("add-sequencer --name sequencer-4"), strike("kill", "gateway-1", 3), strike("kill", "oracle-2", 2)},
	{admin("hand-over --to sequencer-1"), cutOff("tallis", "settlement", 4)},
	{admin("remove-sequencer sequencer-1"), strike("pause", "gateway-2", 3), strike("pause", "oracle-2", 4)},
	{admin("add-chain holm --chain-id 7008"), after(0.3, strike("kill", "leader", 1))},
	{
		admin("add-member --name settlement-4"), strike("wipe", "oracle-1", 1),
		cutOff("leader", "settlement", 4), strike("pause", "brindle", 3),
	},
	{ // The order is refused while the link is cut, and for the 2 s that it may take to come back.
		adminWithin(7*time.Second, "remove-member settlement-4"), strike("cut", "follower", 4),
		cutOff(standbyChain, "settlement", 5), strike("kill", "oracle-2", 12),
	},
	{
		strike("wipe", "leader", 1), strike("wipe", settlementLeader, 1),
		strike("rewind", "oracle-2", 1), strike("isolate", standbyChain, 4),
	},
	{strike("rewind", "settlement-2", 1), strike("rewind", "sequencer-2", 1), strike("pause", standbyChain+".standby", 4)},
	{admin("hand-over --to sequencer-4"), strike("kill", "ferrow", 3)},
	{strike("pause", "leader", 2), strike("kill", settlementLeader, 2), strike("kill", standbyChain, 3)},
	{strike("isolate", "leader", 3), strike("pause", settlementLeader, 3), strike("lag", "almsgate", 3)},
	{strike("wipe", "sequencer-4", 1), strike("isolate", settlementLeader, 4), cutOff("otterby", "sequencer", 3)},
	{strike("wipe", "brindle", 1), strike("wipe", standbyChain+".standby", 1), strike("wipe", "skerry", 1)},
	{strike("rewind", "ferrow", 1), strike("rewind", standbyChain, 1), strike("corrupt", "follower", 1)},
	{admin("remove-chain skerry"), after(0.3, strike("kill", "leader", 1)), strike("cut", "settlement-1", 4)},
	{ // A chain leaves while it is down, so its promises wait for their deadlines, and its payouts are returned.
		strike("kill", "holm", 40), after(6, admin("remove-chain holm")),
		after(9, cutOff("gateway-1", "sequencer", 3)), after(18, strike("wipe", "gateway-2", 2)),
		after(24, strike("kill", "leader", 1)), after(27, strike("kill", settlementLeader, 1)),
	},
}

// outageAct ends the script. It is the only act that takes down more nodes than the network tolerates.
var outageAct = act{strike("kill", "sequencers", 1), strike("kill", "settlement", 1), strike("kill", "oracle-1", 1)}

// calmAct lets the network be for 10 s.
var calmAct = act{after(10, func(*player) error { return nil })}

// playChanges plays the script, from the given second of the load.
func (p *player) playChanges(second float64) error {
	p.sleepUntil(second)
	if err := p.playActs(act{admin("add-chain skerry --chain-id 7007 --slot-ms 500")}); err != nil {
		return err
	}
	for _, program := range slices.Concat(p.oldPrograms, []string{p.keelhaul})[min(1, len(p.oldPrograms)):] {
		if err := p.upgrade(program); err != nil {
			return err
		}
	}
	return p.playActs(slices.Concat(changeActs, []act{calmAct, outageAct, calmAct})...)
}

// upgrade follows "Upgrade" in docs/operating.md. The leader is killed once while the sequencers run two releases, and
// once as the new rules start.
func (p *player) upgrade(program string) error {
	nodes, err := p.nodes()
	if err := errors.Join(err, p.install(program)); err != nil {
		return err
	}
	var acts []act
	for _, role := range []string{"gateway", "sequencer", "settlement", "oracle", "chain"} {
		for _, n := range nodes {
			if n.Role != role {
				continue
			}
			acts = append(acts, act{restart(n.Name)})
			if n.Name == "sequencer-1" {
				acts = append(acts, act{strike("kill", "leader", 1)}, act{(*player).awaitHealth})
			}
		}
	}
	return p.playActs(append(acts, act{admin("finish-upgrade"), whenUpgraded(strike("kill", "leader", 1))})...)
}

// playActs plays acts one after another, and stops at the first that fails.
func (p *player) playActs(acts ...act) error {
	for _, a := range acts {
		var steps sync.WaitGroup
		failures := make([]error, len(a))
		for i, s := range a {
			steps.Go(func() { failures[i] = s(p) })
		}
		steps.Wait()
		if err := errors.Join(append(failures, p.awaitReady())...); err != nil {
			return fmt.Errorf("the script stopped at %.1f s: %w", p.elapsed(), err)
		}
		time.Sleep(time.Second)
	}
	return nil
}

// after returns a step that begins the given number of seconds into its act.
func after(seconds float64, s step) step {
	return func(p *player) error {
		p.sleepUntil(p.elapsed() + seconds)
		return s(p)
	}
}

// admin returns the step that runs `keelhaul admin`, of the release that is installed.
func admin(order string) step { return adminWithin(0, order) }

// adminWithin is admin for an order that is refused while the members lack their link with standbyChain.
func adminWithin(patience time.Duration, order string) step {
	return func(p *player) error {
		args := strings.Fields(order)
		return p.note(args[0], strings.Join(args[1:], " "), func() error {
			for began := time.Now(); ; time.Sleep(time.Second) {
				mayBeRefused := time.Since(began) < patience
				err := run(p.installed(), append([]string{"admin", "--dir", p.networkDir}, args...)...)
				if err == nil || !mayBeRefused || !strings.Contains(err.Error(), "lacks a link with "+standbyChain) ||
					!strings.Contains(err.Error(), "nothing was changed") {
					return err
				}
			}
		})
	}
}
