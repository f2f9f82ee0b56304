package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/waiver"
)

// waiverWait allows for an election of the members, and then for one of the sequencers.
const waiverWait = 20 * time.Second

// Waive lets restarted members and sequencers elect their leaders without some witnesses. It returns once settlement
// has a leader, and so have the sequencers. If one of those is waived, they are left out if they all are down, or if the members
// have waited. It reports whether any election has waited for one of the witnesses, and fails as soon as the replicas wait only
// for something else.
func (o *Operator) Waive(ctx context.Context, witnesses ...string) (wasAwaited bool, err error) {
	waivesSequencer := false
	for _, name := range witnesses {
		n, _ := o.network.Node(name)
		isWitness := slices.Contains([]config.Role{config.Sequencer, config.ChainRole, config.Oracle}, n.Role)
		if !isWitness && !slices.Contains(o.UnlistedChains(ctx), name) {
			return false, fmt.Errorf("there is no sequencer, chain or oracle %q; keelhaul status names the nodes that are awaited", name)
		}
		waivesSequencer = waivesSequencer || n.Role == config.Sequencer
	}
	leave := waiver.Waiver{Witnesses: witnesses}
	for deadline := time.Now().Add(waiverWait); ; time.Sleep(pollInterval) {
		members, sequencers := o.sendWaiver(ctx, leave, config.Settlement), o.sendWaiver(ctx, leave, config.Sequencer)
		wasAwaited = wasAwaited || members.wasAwaited || sequencers.wasAwaited
		waiting := members
		if members.err == nil && !(waivesSequencer && (wasAwaited || !sequencers.hasAnswered)) {
			waiting = sequencers
		}
		switch {
		case waiting.err != nil && waiting.problem != "" && !wasAwaited:
			return false, fmt.Errorf("no election waits for %s as a witness, so a waiver changes nothing; %s",
				strings.Join(witnesses, " or "), waiting.problem)
		case waiting.err == nil || ctx.Err() != nil || time.Now().After(deadline):
			return wasAwaited, waiting.err
		}
	}
}

// UnlistedChains returns the running chains that the network.toml of some replica lacks, as far as the replicas answer.
func (o *Operator) UnlistedChains(ctx context.Context) []string {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	names := slices.Concat(o.network.Names(config.Settlement), o.network.Names(config.Sequencer))
	answers := make([][]string, len(names))
	var requests sync.WaitGroup
	for i, name := range names {
		requests.Go(func() { answers[i], _ = waiver.UnlistedChains(ctx, o.transport, name) })
	}
	requests.Wait()
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(answers...))))
}

// A waiverOutcome sums up what the replicas of one role have answered to a waiver.
type waiverOutcome struct {
	err         error  // nil if most of them have a leader
	hasAnswered bool   // some replica has taken the waiver
	wasAwaited  bool   // some election has waited for a waived witness
	problem     string // why some replica has long had no leader, or empty
}

// sendWaiver sends a waiver to all replicas of a role.
func (o *Operator) sendWaiver(ctx context.Context, leave waiver.Waiver, role config.Role) (outcome waiverOutcome) {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	names := o.network.Names(role)
	answers, failures := make([]waiver.Answer, len(names)), make([]error, len(names))
	var requests sync.WaitGroup
	for i, name := range names {
		requests.Go(func() { answers[i], failures[i] = leave.Send(ctx, o.transport, name) })
	}
	requests.Wait()
	for i, answer := range answers {
		outcome.hasAnswered = outcome.hasAnswered || failures[i] == nil
		if failures[i] != nil || answer.HasLeader {
			continue
		}
		failures[i] = fmt.Errorf("%s has the waiver, but still no leader; keelhaul status says why", names[i])
		isWaived := func(name string) bool { return slices.Contains(leave.Witnesses, name) }
		outcome.wasAwaited = outcome.wasAwaited || slices.ContainsFunc(answer.Awaited, isWaived)
		if answer.Problem != "" {
			outcome.problem = names[i] + ": " + answer.Problem
		}
	}
	outcome.err = unlessMostSucceed(failures)
	return outcome
}

// unlessMostSucceed joins the replicas' results, unless most are nil.
func unlessMostSucceed(results []error) error {
	failures := slices.DeleteFunc(slices.Clone(results), func(err error) bool { return err == nil })
	if 2*len(failures) < len(results) {
		return nil
	}
	return errors.Join(failures...)
}
