// Package replicas adds and removes the sequencers or the settlement members of a running network.
//
// The list of replicas lives in their log (see package raftlog), and network.toml says where to find them. Each step
// looks at what both hold, so an order that was interrupted is finished by giving it again. The leader checks an order
// before any file changes.
package replicas

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/ops/monitor"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog"
)

// absenceLimit is how long a learner may be down while Join waits for it to catch up.
const absenceLimit = 30 * time.Second

// Enlist gives a new replica its entry in network.toml, its keys and its certificate. If an earlier order has left a
// replica that has not joined, Enlist returns that one.
func (g *Group) Enlist(ctx context.Context, wanted config.NewNode) (config.Node, error) {
	_, list, err := g.awaitLeader(ctx)
	if err != nil {
		return config.Node{}, err
	}
	for _, name := range slices.Concat(list.Voters, list.Learners) {
		if _, isListed := g.network.Node(name); !isListed {
			return config.Node{}, fmt.Errorf("this %s lacks %s; use the current file, or remove that node first",
				config.TopologyFile, name)
		}
	}
	if node, isFound := g.unfinished(list, wanted.Name); isFound {
		host, _, _ := net.SplitHostPort(node.HTTP)
		if cmp.Or(wanted.Name, node.Name) != node.Name || cmp.Or(wanted.Host, host) != host {
			return node, fmt.Errorf("%s has been added on %s; repeat that command to its end, or remove that node", node.Name, host)
		}
		return node, nil
	}
	if wanted.Host == "" {
		return config.Node{}, errors.New("name the new node's machine with --host")
	}
	wanted.Role, wanted.Name = g.role, cmp.Or(wanted.Name, g.network.NextName(g.role))
	if err := g.check(ctx, raftlog.Change{Kind: raftlog.AddLearner, Name: wanted.Name}); err != nil {
		return config.Node{}, err
	}
	node, err := config.AddNode(g.network.Dir, wanted)
	if err != nil {
		return node, err
	}
	return node, g.reload()
}

// unfinished returns the replica with that name, or else one whose Join has not returned.
func (g *Group) unfinished(list *protocol.ReplicaList, name string) (config.Node, bool) {
	if node, isListed := g.network.Node(name); isListed && node.Role == g.role {
		return node, true
	}
	promoted, _ := os.ReadFile(g.promotionFile())
	for _, node := range g.network.Of(g.role) {
		if node.Name == string(promoted) || (!list.Votes(node.Name) && !slices.Contains(list.Removed, node.Name)) {
			return node, true
		}
	}
	return config.Node{}, false
}

// promotionFile returns the file that names a replica during its promotion. Without it, an order that was interrupted
// just then would add a second replica when it is repeated.
func (g *Group) promotionFile() string {
	return filepath.Join(g.network.Dir, "joining-"+string(g.role))
}

// Join makes a learner of a replica that Enlist has returned and that runs, and makes it a voter once it is ready. It
// returns the new list.
func (g *Group) Join(ctx context.Context, node config.Node) (*protocol.ReplicaList, error) {
	// A voter may lead at any time, so every node must be able to reach it first.
	if err := g.monitor.AwaitFile(ctx); err != nil {
		return nil, err
	}
	if _, err := g.change(ctx, raftlog.Change{Kind: raftlog.AddLearner, Name: node.Name}); err != nil {
		return nil, err
	}
	if err := g.awaitReady(ctx, node); err != nil {
		return nil, err
	}
	if err := os.WriteFile(g.promotionFile(), []byte(node.Name), 0o644); err != nil {
		return nil, err
	}
	list, err := g.change(ctx, raftlog.Change{Kind: raftlog.Promote, Name: node.Name})
	if err != nil {
		return nil, err
	}
	return list, os.RemoveAll(g.promotionFile())
}

// awaitReady waits for as long as a learner runs and catches up. A member is ready only once it has its copy of every
// chain.
func (g *Group) awaitReady(ctx context.Context, node config.Node) error {
	for seenAt := time.Now(); ctx.Err() == nil; rpcclient.Sleep(ctx, pollInterval) {
		switch state := g.monitor.StateOf(ctx, node); {
		case state == monitor.Ready:
			err := g.monitor.CheckFit(ctx, monitor.Reliance{Nodes: []string{node.Name}, Needed: 1})
			if unfit, isUnfit := errors.AsType[*monitor.UnfitError](err); !isUnfit || unfit.AreReady {
				return err
			}
			seenAt = time.Now() // It has fallen behind again, as in a stall of its disk.
		case state == monitor.NotReady:
			seenAt = time.Now()
		case time.Since(seenAt) > absenceLimit:
			return fmt.Errorf("%s is down; see its log", node.Name)
		}
	}
	return ctx.Err()
}

// IsRunning reports whether a node answers.
func (g *Group) IsRunning(ctx context.Context, node config.Node) bool {
	return g.monitor.IsRunning(ctx, node)
}

// Leave takes a replica off its log's list, and returns the new list. A leader hands over first. The caller then stops
// the node, and ends with config.RemoveNode.
func (g *Group) Leave(ctx context.Context, name string) (*protocol.ReplicaList, error) {
	_, list, err := g.awaitLeader(ctx)
	if err != nil {
		return nil, err
	}
	_, isInFile := g.network.Node(name)
	isOnlyInLog := !isInFile && (list.Has(name) || slices.Contains(list.Removed, name))
	if _, err := g.network.Removable(g.role, name); err != nil && !isOnlyInLog {
		return nil, err
	}
	order := raftlog.Change{Kind: raftlog.Remove, Name: name}
	if err := g.check(ctx, order); err != nil {
		return nil, err
	}
	// The leader knows who has the log. Only the nodes know whether they have all else, such as the chains' copies.
	rest := &protocol.ReplicaList{Voters: slices.DeleteFunc(slices.Clone(list.Voters), func(v string) bool { return v == name })}
	if list.Votes(name) {
		if err := g.monitor.CheckFit(ctx, monitor.Reliance{Nodes: rest.Voters, Needed: rest.Majority(), Leaving: name}); err != nil {
			return nil, fmt.Errorf("nothing was changed, because no majority of %v is ready: %w", rest.Voters, err)
		}
	}
	return g.change(ctx, order)
}
