// Package admin is the operator's side of the orders that sequencers take. Each goes over the mesh, under the
// operator's certificate, and returns only once its effect has been seen.
package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/transport"
	"github.com/keelhaul/keelhaul/internal/sequencer"
	"github.com/keelhaul/keelhaul/internal/sequencer/admission"
	"github.com/keelhaul/keelhaul/promise"
)

const (
	// leaderWait is longer than any failover, so a network that has no leader for this long is down.
	leaderWait = 5 * time.Second
	// overrideWait allows for replaying a whole log.
	overrideWait = 2 * time.Minute
	surveyLimit  = 2 * time.Second
	surveyRest   = 50 * time.Millisecond
)

// An Operator gives orders to one network.
type Operator struct {
	network *config.Network
	mesh    *transport.Transport
}

// Open needs the operator's certificate in the configuration directory.
func Open(configDir string) (*Operator, error) {
	network, err := config.Load(configDir)
	if err != nil {
		return nil, err
	}
	m, err := transport.New(network, config.OperatorName, slog.New(slog.DiscardHandler))
	return &Operator{network, m}, err
}

// survey returns the conditions of the replicas that answer, and why the others do not.
func (o *Operator) survey(ctx context.Context) ([]sequencer.AdminStatus, error) {
	ctx, cancel := context.WithTimeout(ctx, surveyLimit)
	defer cancel()
	names := o.network.Names(config.Sequencer)
	conditions, failures := make([]sequencer.AdminStatus, len(names)), make([]error, len(names))
	var asks sync.WaitGroup
	for i, name := range names {
		asks.Go(func() { conditions[i], failures[i] = sequencer.AdminRequest{}.Send(ctx, o.mesh, name) })
	}
	asks.Wait()
	return slices.DeleteFunc(conditions, func(c sequencer.AdminStatus) bool { return c.Name == "" }), errors.Join(failures...)
}

// leader waits for a replica that serves in an epoch after the one given.
func (o *Operator) leader(ctx context.Context, after promise.Epoch, wait time.Duration) (leader sequencer.AdminStatus, err error) {
	for deadline := time.Now().Add(wait); time.Now().Before(deadline) && ctx.Err() == nil; time.Sleep(surveyRest) {
		var conditions []sequencer.AdminStatus
		conditions, err = o.survey(ctx)
		for _, c := range conditions {
			if c.Serving && c.Epoch > max(after, leader.Epoch) {
				leader = c
			}
		}
		if leader.Serving {
			return leader, nil
		}
	}
	return leader, errors.Join(errors.New("no sequencer has taken the lead; see their logs"), err, ctx.Err())
}

// HandOver moves the leadership to the replica named, or to the best one if the name is empty.
func (o *Operator) HandOver(ctx context.Context, to string) (sequencer.AdminStatus, error) {
	old, err := o.leader(ctx, 0, leaderWait)
	if err != nil || old.Name == to {
		return old, err
	}
	if _, err := (sequencer.AdminRequest{HandOver: true, To: to}).Send(ctx, o.mesh, old.Name); err != nil {
		return old, err
	}
	next, err := o.leader(ctx, old.Epoch, leaderWait)
	if err == nil && (next.Name == old.Name || to != "" && next.Name != to) {
		err = fmt.Errorf("an election came between, and %s won it; try again", next.Name)
	}
	return next, err
}

// Pause stops new promises on a chain, or lets them resume.
func (o *Operator) Pause(ctx context.Context, chain string, paused bool) error {
	index := o.network.Genesis.ChainByName(chain)
	if index < 0 {
		return fmt.Errorf("there is no chain %q; use one of %v", chain, o.network.Names(config.ChainRole))
	}
	leader, err := o.leader(ctx, 0, leaderWait)
	if err == nil {
		_, err = sequencer.AdminRequest{Pause: &admission.Pause{Chain: uint8(index), Paused: paused}}.Send(ctx, o.mesh, leader.Name)
	}
	return err
}

// Override makes the sequencers go on from the best disk that is left, and returns the new leader.
func (o *Operator) Override(ctx context.Context) (sequencer.AdminStatus, error) {
	if leader, err := o.leader(ctx, 0, leaderWait); err == nil {
		return leader, fmt.Errorf("%s serves, so there is nothing to override", leader.Name)
	}
	conditions, err := o.survey(ctx)
	majority := len(o.network.Of(config.Sequencer))/2 + 1
	if len(conditions) < majority {
		return sequencer.AdminStatus{}, fmt.Errorf("an override needs %d sequencers running, if only on empty disks; start or replace these: %w", majority, err)
	}
	// A bare majority must all agree, so only the best of their logs can win. Any more, and empty disks could
	// outvote it.
	slices.SortFunc(conditions, func(a, b sequencer.AdminStatus) int {
		return cmp.Or(cmp.Compare(b.Last.Term, a.Last.Term), cmp.Compare(b.Last.Index, a.Last.Index))
	})
	order := sequencer.AdminRequest{OverrideAt: uint64(time.Now().Unix())}
	for _, c := range conditions[:majority] {
		if _, err := order.Send(ctx, o.mesh, c.Name); err != nil {
			return c, fmt.Errorf("%w; if the sequencers stay down, override again", err)
		}
	}
	return o.leader(ctx, 0, overrideWait)
}
