package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/waiver"
)

// waiverWait allows for an election of the members, and then for one of the sequencers.
const waiverWait = 20 * time.Second

// Waive lets restarted members and sequencers elect their leaders without some witnesses. It returns once settlement
// has a leader, and so have the sequencers, unless one of them is waived: they cannot do without each other.
func (o *Operator) Waive(ctx context.Context, witnesses ...string) error {
	needsSequencers := true
	for _, name := range witnesses {
		n, _ := o.network.Node(name)
		isWitness := slices.Contains([]config.Role{config.Sequencer, config.ChainRole, config.Oracle}, n.Role)
		if !isWitness && !slices.Contains(o.UnlistedChains(ctx), name) {
			return fmt.Errorf("there is no sequencer, chain or oracle %q; keelhaul status names the nodes that are awaited", name)
		}
		needsSequencers = needsSequencers && n.Role != config.Sequencer
	}
	leave := waiver.Waiver{Witnesses: witnesses}
	for deadline := time.Now().Add(waiverWait); ; time.Sleep(pollInterval) {
		err := o.sendWaiver(ctx, leave, config.Settlement)
		if ofSequencers := o.sendWaiver(ctx, leave, config.Sequencer); err == nil && needsSequencers {
			err = ofSequencers
		}
		if err == nil || ctx.Err() != nil || time.Now().After(deadline) {
			return err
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

// sendWaiver sends a waiver to all replicas of a role, and returns an error unless most of them have a leader.
func (o *Operator) sendWaiver(ctx context.Context, leave waiver.Waiver, role config.Role) error {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	names := o.network.Names(role)
	failures := make([]error, len(names))
	var requests sync.WaitGroup
	for i, name := range names {
		requests.Go(func() {
			var hasLeader bool
			if hasLeader, failures[i] = leave.Send(ctx, o.transport, name); failures[i] == nil && !hasLeader {
				failures[i] = fmt.Errorf("%s has the waiver, but still no leader; keelhaul status says why", name)
			}
		})
	}
	requests.Wait()
	return unlessMostSucceed(failures)
}

// unlessMostSucceed joins the replicas' results, unless most are nil.
func unlessMostSucceed(results []error) error {
	failures := slices.DeleteFunc(slices.Clone(results), func(err error) bool { return err == nil })
	if 2*len(failures) < len(results) {
		return nil
	}
	return errors.Join(failures...)
}
