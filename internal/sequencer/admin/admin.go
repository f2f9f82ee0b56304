// Package admin is the operator's client for the sequencers: it hands over the leadership, pauses chains and starts an
// override. Each admin request goes over the transport, under the operator's certificate. A method returns without an
// error only once the effect of its request has been seen. The sequencers' side is sequencer.AdminRequest.
package admin

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/registry"
	"github.com/keelhaul/keelhaul/internal/platform/transport"
	"github.com/keelhaul/keelhaul/internal/sequencer"
	"github.com/keelhaul/keelhaul/internal/sequencer/admission"
	"github.com/keelhaul/keelhaul/promise"
)

const (
	// leaderWait is longer than any failover, so a network that has no leader for this long is down.
	leaderWait = 5 * time.Second
	// successorWait allows for the several writes that a hand-over, an election and a first commit take on slow disks.
	successorWait = 10 * time.Second
	// overrideWait allows for an election at settlement, and for the first writes of a new log on slow disks.
	overrideWait = 30 * time.Second
	// slowReplicaWait is how long an override waits for a replica that does not answer, and may be restarting.
	slowReplicaWait = 20 * time.Second
	// pollTimeout bounds one round of asking every replica for its status.
	pollTimeout = 2 * time.Second
	// pollInterval is the delay between two such rounds.
	pollInterval = 50 * time.Millisecond
)

// errOverridePending is the error of an override that settlement may have received. Nothing takes such an override back.
var errOverridePending = errors.New("the outcome is unknown: the override may still take effect; have settlement and " +
	"most sequencers running, watch keelhaul status, and override again if none serves")

// An Operator sends admin requests to the sequencers of one network.
type Operator struct {
	network   *config.Network
	transport *transport.Transport
	// slowReplicaWait is the constant of that name, except in tests.
	slowReplicaWait time.Duration
}

// New returns the Operator of a network, whose configuration directory must hold the operator's certificate.
func New(network *config.Network) (*Operator, error) {
	operatorTransport, err := transport.New(network, config.OperatorName, slog.New(slog.DiscardHandler))
	return &Operator{network, operatorTransport, slowReplicaWait}, err
}

// pollStatuses returns the admin status of each replica that answers, and the errors of the other replicas.
func (o *Operator) pollStatuses(ctx context.Context) ([]sequencer.AdminStatus, error) {
	return o.sendToAll(ctx, sequencer.AdminRequest{})
}

// sendToAll is pollStatuses with a request for every replica.
func (o *Operator) sendToAll(ctx context.Context, request sequencer.AdminRequest) ([]sequencer.AdminStatus, error) {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	names := o.network.Names(config.Sequencer)
	statuses := make([]sequencer.AdminStatus, len(names))
	failures := make([]error, len(names))
	var requests sync.WaitGroup
	for i, name := range names {
		requests.Go(func() { statuses[i], failures[i] = request.Send(ctx, o.transport, name) })
	}
	requests.Wait()
	isEmpty := func(status sequencer.AdminStatus) bool { return status.Name == "" }
	return slices.DeleteFunc(statuses, isEmpty), errors.Join(failures...)
}

// awaitRunningReplicas is pollStatuses, but asks again for a while if a replica does not answer, unless that replica is
// among those to go without. It may be restarting, with a disk that makes the override needless.
func (o *Operator) awaitRunningReplicas(
	ctx context.Context, without []string,
) (statuses []sequencer.AdminStatus, err error) {
	isAwaited := func(name string) bool { return isMissing(name, statuses, without) }
	for deadline := time.Now().Add(o.slowReplicaWait); ; time.Sleep(pollInterval) {
		statuses, err = o.pollStatuses(ctx)
		serves := slices.ContainsFunc(statuses, func(s sequencer.AdminStatus) bool { return s.Serving })
		isOver := time.Now().After(deadline) || ctx.Err() != nil
		if serves || isOver || !slices.ContainsFunc(o.network.Names(config.Sequencer), isAwaited) {
			return statuses, err
		}
	}
}

// isMissing reports whether a sequencer has not answered, and is not among those to go without.
func isMissing(name string, statuses []sequencer.AdminStatus, without []string) bool {
	answered := slices.ContainsFunc(statuses, func(s sequencer.AdminStatus) bool { return s.Name == name })
	return !answered && !slices.Contains(without, name)
}

// awaitLeader waits for a replica that serves in an epoch after the given one. Of several, the newest epoch wins.
func (o *Operator) awaitLeader(
	ctx context.Context, after promise.Epoch, wait time.Duration,
) (leader sequencer.AdminStatus, err error) {
	deadline := time.Now().Add(wait)
	for time.Now().Before(deadline) && ctx.Err() == nil {
		var statuses []sequencer.AdminStatus
		statuses, err = o.pollStatuses(ctx)
		for _, status := range statuses {
			if status.Serving && status.Epoch > max(after, leader.Epoch) {
				leader = status
			}
		}
		if leader.Serving {
			return leader, nil
		}
		time.Sleep(pollInterval)
	}
	return leader, errors.Join(errors.New("no sequencer has taken the lead; see their logs"), err, ctx.Err())
}

// HandOver moves the leadership to the replica named, or to the best one if the name is empty.
func (o *Operator) HandOver(ctx context.Context, to string) (sequencer.AdminStatus, error) {
	old, err := o.awaitLeader(ctx, 0, leaderWait)
	if err != nil || old.Name == to {
		return old, err
	}
	if _, err := (sequencer.AdminRequest{HandOver: true, To: to}).Send(ctx, o.transport, old.Name); err != nil {
		return old, err
	}
	next, err := o.awaitLeader(ctx, old.Epoch, successorWait)
	if err != nil {
		return next, fmt.Errorf("the hand-over is not confirmed, and keelhaul status shows who leads: %w", err)
	}
	wrongSuccessor := to != "" && next.Name != to
	if next.Name == old.Name || wrongSuccessor {
		return next, fmt.Errorf("an election came between, and %s won it; try again", next.Name)
	}
	return next, nil
}

// Pause stops new promises on a chain, or lets them resume. It calls prepare just before the order leaves, and gives up
// if that fails.
func (o *Operator) Pause(ctx context.Context, chain string, paused bool, prepare func() error) error {
	if _, hasNode := o.network.Node(chain); hasNode && o.network.Current().ChainByName(chain) < 0 {
		if err := registry.Fetch(ctx, o.network); err != nil {
			return fmt.Errorf("ask settlement for the chains: %w", err)
		}
	}
	index := o.network.Current().ChainByName(chain)
	if index < 0 || o.network.IsRemoved(chain) {
		return fmt.Errorf("there is no chain %q; use one of %v", chain, o.network.Names(config.ChainRole))
	}
	leader, err := o.awaitLeader(ctx, 0, leaderWait)
	if err != nil {
		return err
	}
	if err := prepare(); err != nil {
		return err
	}
	request := sequencer.AdminRequest{Pause: &admission.Pause{Chain: uint8(index), Paused: paused}}
	_, err = request.Send(ctx, o.transport, leader.Name)
	return err
}

// An OverrideSigner sets the Signature of an order.
type OverrideSigner func(context.Context, *protocol.OverrideOrder) error

// Override makes the sequencers give up their log and start an empty one, and returns its first leader. It does not wait
// for the sequencers that are named in without.
func (o *Operator) Override(ctx context.Context, sign OverrideSigner, without ...string) (sequencer.AdminStatus, error) {
	names := o.network.Names(config.Sequencer)
	for _, name := range without {
		if !slices.Contains(names, name) {
			return sequencer.AdminStatus{}, fmt.Errorf("there is no sequencer %q; use one of %v", name, names)
		}
	}
	if statuses, err := o.awaitRunningReplicas(ctx, without); len(statuses) <= len(names)/2 {
		return sequencer.AdminStatus{}, o.checkOverride(statuses, without, err)
	}
	if leader, err := o.awaitLeader(ctx, 0, leaderWait); err == nil {
		return leader, errServes(leader.Name)
	}
	statuses, pollErr := o.pollStatuses(ctx)
	if err := o.checkOverride(statuses, without, pollErr); err != nil {
		return sequencer.AdminStatus{}, err
	}
	return o.orderOverride(ctx, statuses, sign, without)
}

// checkOverride says why the replicas with these statuses must not be overridden. pollErr is that of pollStatuses.
func (o *Operator) checkOverride(statuses []sequencer.AdminStatus, without []string, pollErr error) error {
	for _, status := range statuses {
		if status.Serving {
			return errServes(status.Name)
		}
	}
	if majority := len(o.network.Names(config.Sequencer))/2 + 1; len(statuses) < majority {
		return fmt.Errorf("an override needs %d sequencers running, if only on empty disks; start or replace these: %w",
			majority, pollErr)
	}
	for _, status := range statuses {
		if status.Leader != "" && isMissing(status.Leader, statuses, without) {
			return fmt.Errorf("nothing was overridden, because %[1]s follows %[2]s, which does not answer here and may "+
				"be serving; to override all the same, add --without %[2]s: %[3]w", status.Name, status.Leader, pollErr)
		}
	}
	return nil
}

// orderOverride has the replicas pass one order on to settlement again and again, until a leader serves on a new log.
func (o *Operator) orderOverride(
	ctx context.Context, statuses []sequencer.AdminStatus, sign OverrideSigner, without []string,
) (sequencer.AdminStatus, error) {
	order := sequencer.PlanOverride(statuses)
	order.Voters = o.network.VotersOfOverride()
	if err := sign(ctx, order); err != nil {
		return sequencer.AdminStatus{}, fmt.Errorf("nothing was overridden: %w", err)
	}
	if err := o.checkStillDue(ctx, order, without); err != nil {
		return sequencer.AdminStatus{}, err
	}
	request := sequencer.AdminRequest{Override: order}
	if !slices.ContainsFunc(statuses, func(s sequencer.AdminStatus) bool { return !s.KnowsSpared }) {
		request.Spared = slices.DeleteFunc(o.network.Names(config.Sequencer), func(name string) bool { return slices.Contains(without, name) })
	}
	ctx, cancel := context.WithTimeout(ctx, overrideWait)
	defer cancel()
	for ; ctx.Err() == nil; time.Sleep(pollInterval) {
		statuses, _ = o.sendToAll(ctx, request) // Those that fail are asked again.
		for _, status := range statuses {
			if status.Serving && status.Log > order.Replaces {
				return status, nil
			}
		}
		if i := slices.IndexFunc(statuses, func(s sequencer.AdminStatus) bool { return s.Serving }); i >= 0 {
			return sequencer.AdminStatus{}, fmt.Errorf("%s serves on the old log again, so the order is not repeated; %w", statuses[i].Name, errOverridePending)
		}
	}
	return sequencer.AdminStatus{}, errOverridePending
}

// checkStillDue repeats the checks of an order that has been signed, which may have taken any time.
func (o *Operator) checkStillDue(ctx context.Context, order *protocol.OverrideOrder, without []string) error {
	statuses, pollErr := o.pollStatuses(ctx)
	if err := o.checkOverride(statuses, without, pollErr); err != nil {
		return err
	}
	for _, status := range statuses {
		if !slices.Contains(order.Founders, status.Incarnation) || status.Log > order.Replaces {
			return fmt.Errorf("nothing was overridden, because %s has started or returned since the order was drawn up, and its disk may "+
				"make that needless; see keelhaul status, and override again if no sequencer serves", status.Name)
		}
	}
	return nil
}

func errServes(name string) error {
	return fmt.Errorf("%s serves, so there is nothing to override", name)
}
