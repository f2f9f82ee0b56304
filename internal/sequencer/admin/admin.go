// Package admin is the operator's client for the sequencers: it hands over the leadership, pauses chains and starts an
// override. Each admin request goes over the transport, under the operator's certificate. A method returns without an
// error only once the effect of its request has been seen. The sequencers' side is sequencer.AdminRequest.
package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"strings"
	"sync"
	"syscall"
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
	// successorWait allows for the several writes that a hand-over, an election and a first commit take on slow disks.
	successorWait = 10 * time.Second
	// overrideWait allows for replaying a whole log.
	overrideWait = 2 * time.Minute
	// slowReplicaWait is how long an override waits for a replica that does not answer, and may be restarting.
	slowReplicaWait = 20 * time.Second
	// pollTimeout bounds one round of asking every replica for its status.
	pollTimeout = 2 * time.Second
	// pollInterval is the delay between two such rounds.
	pollInterval = 50 * time.Millisecond
)

// errOverridePending is the error of an override that a replica may have received. Nothing takes such an override back.
var errOverridePending = errors.New("the outcome is unknown: the override may still take effect, for example once " +
	"settlement and the chains run; keep the sequencers that it did not reach stopped, watch keelhaul status, " +
	"and override again if none serves")

// An Operator sends admin requests to the sequencers of one network.
type Operator struct {
	network   *config.Network
	transport *transport.Transport
	hears     func(ctx context.Context, sequencer string) bool
	// slowReplicaWait is the constant of that name, except in tests.
	slowReplicaWait time.Duration
}

// New returns the Operator of a network, whose configuration directory must hold the operator's certificate. The
// function hears reports whether any sequencer hears from the given one.
func New(network *config.Network, hears func(ctx context.Context, sequencer string) bool) (*Operator, error) {
	operatorTransport, err := transport.New(network, config.OperatorName, slog.New(slog.DiscardHandler))
	return &Operator{network, operatorTransport, hears, slowReplicaWait}, err
}

// pollStatuses returns the admin status of each replica that answers, and the errors of the other replicas.
func (o *Operator) pollStatuses(ctx context.Context) ([]sequencer.AdminStatus, error) {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	names := o.network.Names(config.Sequencer)
	statuses := make([]sequencer.AdminStatus, len(names))
	failures := make([]error, len(names))
	var requests sync.WaitGroup
	for i, name := range names {
		requests.Go(func() { statuses[i], failures[i] = sequencer.AdminRequest{}.Send(ctx, o.transport, name) })
	}
	requests.Wait()
	isMissing := func(status sequencer.AdminStatus) bool { return status.Name == "" }
	return slices.DeleteFunc(statuses, isMissing), errors.Join(failures...)
}

// awaitRunningReplicas is pollStatuses, but asks again while a replica does not answer, unless that replica is among
// those to go without. It may have the best log, so if the wait ends first, silent names it unless it is stopped.
func (o *Operator) awaitRunningReplicas(
	ctx context.Context, without []string,
) (statuses []sequencer.AdminStatus, silent []string, err error) {
	for deadline := time.Now().Add(o.slowReplicaWait); ; time.Sleep(pollInterval) {
		statuses, err = o.pollStatuses(ctx)
		silent = slices.DeleteFunc(o.network.Names(config.Sequencer), func(name string) bool {
			answered := slices.ContainsFunc(statuses, func(s sequencer.AdminStatus) bool { return s.Name == name })
			return answered || slices.Contains(without, name)
		})
		if len(silent) == 0 || time.Now().After(deadline) || ctx.Err() != nil {
			return statuses, slices.DeleteFunc(silent, func(name string) bool { return o.isStopped(ctx, name) }), err
		}
	}
}

// isStopped reports whether a sequencer's host says that nothing listens at its address, and no sequencer hears from it.
// No answer at all shows nothing, because a node that is cut off for a moment gives none either. Nor does a refusal
// alone, which may come from a firewall, or from an address that the node has left.
func (o *Operator) isStopped(ctx context.Context, name string) bool {
	if o.hears(ctx, name) {
		return false
	}
	node, _ := o.network.Node(name)
	conn, err := (&net.Dialer{Timeout: pollTimeout}).DialContext(ctx, "tcp", node.Peer)
	if err == nil {
		conn.Close()
	}
	return errors.Is(err, syscall.ECONNREFUSED)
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

// Pause stops new promises on a chain, or lets them resume.
func (o *Operator) Pause(ctx context.Context, chain string, paused bool) error {
	index := o.network.Genesis.ChainByName(chain)
	if index < 0 {
		return fmt.Errorf("there is no chain %q; use one of %v", chain, o.network.Names(config.ChainRole))
	}
	leader, err := o.awaitLeader(ctx, 0, leaderWait)
	if err != nil {
		return err
	}
	request := sequencer.AdminRequest{Pause: &admission.Pause{Chain: uint8(index), Paused: paused}}
	_, err = request.Send(ctx, o.transport, leader.Name)
	return err
}

// Override makes the sequencers go on from the best disk that is left, and returns the new leader. It gives up
// the disk of a sequencer that does not answer only if that sequencer is stopped, or is named in without.
func (o *Operator) Override(ctx context.Context, without ...string) (sequencer.AdminStatus, error) {
	names := o.network.Names(config.Sequencer)
	for _, name := range without {
		if !slices.Contains(names, name) {
			return sequencer.AdminStatus{}, fmt.Errorf("there is no sequencer %q; use one of %v", name, names)
		}
	}
	if leader, err := o.awaitLeader(ctx, 0, leaderWait); err == nil {
		return leader, errServes(leader.Name)
	}
	statuses, silent, err := o.awaitRunningReplicas(ctx, without)
	if i := slices.IndexFunc(statuses, func(s sequencer.AdminStatus) bool { return s.Serving }); i >= 0 {
		return statuses[i], errServes(statuses[i].Name) // It was elected during the wait.
	}
	majority := len(names)/2 + 1
	if len(statuses) < majority {
		return sequencer.AdminStatus{}, fmt.Errorf(
			"an override needs %d sequencers running, if only on empty disks; start or replace these: %w",
			majority, err)
	}
	if len(silent) > 0 {
		return sequencer.AdminStatus{}, fmt.Errorf("nothing was overridden, because a sequencer that does not answer "+
			"may still be running, with the best disk; override again once it answers or, if it is off and "+
			"its disk is to be given up, add --without %s: %w", strings.Join(silent, ","), err)
	}
	if err != nil {
		slog.Warn("the override gives up whatever only the sequencers that do not answer hold", "error", err)
	}
	// Only a bare majority gets the override, namely the replicas with the best logs. A leader then needs all of their
	// votes, so only the best log can win. With more replicas, those with empty disks could outvote the best log.
	slices.SortFunc(statuses, func(a, b sequencer.AdminStatus) int {
		return cmp.Or(cmp.Compare(b.Last.Term, a.Last.Term), cmp.Compare(b.Last.Index, a.Last.Index))
	})
	request := sequencer.AdminRequest{OverrideAt: o.chooseOverrideDate(time.Now(), statuses)}
	for _, status := range statuses[:majority] {
		if _, err := request.Send(ctx, o.transport, status.Name); err != nil {
			return status, fmt.Errorf("%w: %w", errOverridePending, err)
		}
	}
	leader, err := o.awaitLeader(ctx, 0, overrideWait)
	if err != nil {
		return leader, fmt.Errorf("%w: %w", errOverridePending, err)
	}
	return leader, nil
}

func errServes(name string) error {
	return fmt.Errorf("%s serves, so there is nothing to override; but if the network was restored from backups, "+
		"stop the gateways at once, and see Restore from backups in docs/operating.md", name)
}
