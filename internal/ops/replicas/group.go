package replicas

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/ops/monitor"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog"
	"github.com/keelhaul/keelhaul/internal/platform/transport"
)

const (
	// leaderWait is longer than any election of either log.
	leaderWait = 15 * time.Second
	// refusalPatience is how long a refusal must last to count. Just after an election, followers are briefly unknown.
	refusalPatience = 2 * time.Second
	// changeWait allows for a hand-over, an election and two commits on slow disks.
	changeWait   = 30 * time.Second
	callTimeout  = 2 * time.Second
	pollInterval = 100 * time.Millisecond
)

// A Group is the operator's view of the replicas of one role.
type Group struct {
	role      config.Role
	network   *config.Network
	transport *transport.Transport
	monitor   *monitor.Monitor
}

// Open returns the Group of a role. The configuration directory must hold the operator's keys.
func Open(configDir string, role config.Role) (*Group, error) {
	g := &Group{role: role, network: &config.Network{Dir: configDir}}
	return g, g.reload()
}

// Close ends the Group's connections.
func (g *Group) Close() {
	if g.transport != nil {
		g.transport.Close()
	}
}

func (g *Group) reload() (err error) {
	g.Close()
	if g.network, err = config.Load(g.network.Dir); err != nil {
		return err
	}
	g.monitor = monitor.New(g.network, callTimeout)
	g.transport, err = transport.New(g.network, config.OperatorName, slog.New(slog.DiscardHandler))
	return err
}

// awaitLeader returns a replica that leads and has committed its list, and that list. One that has been replaced and
// does not know it yet can commit no change.
func (g *Group) awaitLeader(ctx context.Context) (string, *protocol.ReplicaList, error) {
	ctx, cancel := context.WithTimeout(ctx, leaderWait)
	defer cancel()
	type leader struct {
		name string
		list *protocol.ReplicaList
	}
	names := g.network.Names(g.role)
	found := make(chan leader, len(names))
	for _, name := range names {
		operator := g.transport
		go func() {
			for ; ctx.Err() == nil; rpcclient.Sleep(ctx, pollInterval) {
				if answer, err := ask(ctx, operator, name, raftlog.ListRequest{}); err == nil && answer.IsSettled {
					found <- leader{name, &answer.List}
					return
				}
			}
		}()
	}
	select {
	case first := <-found:
		return first.name, first.list, nil
	case <-ctx.Done():
		return "", nil, fmt.Errorf("none of %v answers as the leader; see keelhaul status", names)
	}
}

func ask(ctx context.Context, operator *transport.Transport, to string, request raftlog.ListRequest) (*raftlog.ListAnswer, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return request.Send(ctx, operator, to)
}

// check returns the reason why the leader would refuse a change, or nil.
func (g *Group) check(ctx context.Context, change raftlog.Change) error {
	if _, err := g.repeat(ctx, raftlog.ListRequest{Change: &change, OnlyCheck: true}); err != nil {
		return fmt.Errorf("nothing was changed: %w", err)
	}
	return nil
}

// change returns the list once a change has been committed.
func (g *Group) change(ctx context.Context, change raftlog.Change) (*protocol.ReplicaList, error) {
	return g.repeat(ctx, raftlog.ListRequest{Change: &change})
}

// repeat sends a request to whichever replica leads, until the request has succeeded or is refused for good.
func (g *Group) repeat(ctx context.Context, request raftlog.ListRequest) (*protocol.ReplicaList, error) {
	var refusedSince time.Time
	for began := time.Now(); time.Since(began) < changeWait; rpcclient.Sleep(ctx, pollInterval) {
		leader, _, err := g.awaitLeader(ctx)
		if err != nil {
			return nil, err
		}
		switch answer, err := ask(ctx, g.transport, leader, request); {
		case err != nil || !answer.IsSettled:
			refusedSince = time.Time{}
		case answer.Refusal == "" && (request.OnlyCheck || request.Change.IsDoneIn(&answer.List)):
			return &answer.List, nil
		case answer.Refusal == "":
			refusedSince = time.Time{}
		case refusedSince.IsZero():
			refusedSince = time.Now()
		case time.Since(refusedSince) > refusalPatience:
			return nil, errors.New(answer.Refusal)
		}
	}
	return nil, errors.New("the change is not confirmed, and may or may not take effect")
}
