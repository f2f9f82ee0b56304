package devnet

import (
	"context"
	"errors"
	"io"
	"net/url"
	"reflect"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/node"
	"github.com/keelhaul/keelhaul/internal/platform/transport"
)

// A postedFault is the fault that was last posted to a process. A restarted node starts with no faults.
type postedFault struct {
	node.Fault
	process process
}

// wantedFault combines the faults in force on m into one, because each post to /fault replaces the previous post. The
// caller holds n.mu.
func (n *Network) wantedFault(m *member) (want node.Fault) {
	want.Paths = n.pathsTo(m)
	for _, f := range m.faults {
		switch f.Do {
		case isolate:
			want.Block = append(want.Block, m.Role)
		case cut:
			want.Block = append(want.Block, config.ChainRole)
		case lag:
			want.Delay = config.Sequencer
			want.Ms = max(want.Ms, f.Ms)
		case stall:
			want.Stall = true
		case fsync:
			want.SyncMs = max(want.SyncMs, f.Ms)
		case power:
			want.PowerCut = true
		}
	}
	return want
}

// pathsTo returns the long or lossy ways to m. Such a fault lies between its targets and all other nodes, or between any
// two nodes if its target is all. Of several, the worst counts. The caller holds n.mu.
func (n *Network) pathsTo(m *member) (paths map[string]transport.Path) {
	for _, peer := range n.members() {
		var path transport.Path
		for _, f := range slices.Concat(m.faults, peer.faults) {
			isBetween := slices.Contains(m.faults, f) != slices.Contains(peer.faults, f) || f.Target == "all"
			if isBetween && f.Do == distance {
				path.RoundTripMs = max(path.RoundTripMs, f.Ms)
			} else if isBetween && f.Do == loss {
				path.LossPercent = max(path.LossPercent, f.Percent)
			}
		}
		if path != (transport.Path{}) && m.Role != Engine {
			if paths == nil {
				paths = map[string]transport.Path{}
			}
			paths[peer.Name] = path
		}
	}
	return paths
}

// affectedBy returns the members that must be told of a fault which has hit some.
func (n *Network) affectedBy(f Fault, hit []*member) []*member {
	if f.Do == distance || f.Do == loss {
		return n.members()
	}
	return hit
}

// postFaults calls postFault for all of members at once.
func (n *Network) postFaults(ctx context.Context, members []*member) error {
	var posts errgroup.Group
	for _, m := range members {
		posts.Go(func() error { return n.postFault(ctx, m) })
	}
	return posts.Wait()
}

// cutPower has the members lose their unsynced writes and end. One that cannot do so, as when it is paused, is killed.
func (n *Network) cutPower(ctx context.Context, members []*member, processes []process) {
	const timeToUndoWrites = 20 * time.Second
	var cuts sync.WaitGroup
	for i, m := range members {
		cuts.Go(func() {
			strikes := time.Now().Add(node.PowerCutNotice)
			_ = n.postFault(ctx, m) // posted shows whether the node has heard.
			m.postMu.Lock()
			if m.posted.PowerCut {
				strikes = strikes.Add(timeToUndoWrites)
			}
			m.postMu.Unlock()
			processes[i].await(strikes)
			processes[i].signal(syscall.SIGKILL)
		})
	}
	cuts.Wait()
}

// postFault posts to m the faults that a node applies to itself: those of its disk and its network. If the node is down, paused,
// dying or not listening yet, monitor posts them later.
func (n *Network) postFault(ctx context.Context, m *member) error {
	m.postMu.Lock()
	defer m.postMu.Unlock()
	n.mu.Lock()
	want := n.wantedFault(m)
	p, isAwake := m.process, m.process.alive() && !m.isPaused()
	n.mu.Unlock()
	if m.posted.process != p {
		m.posted = postedFault{process: p}
	}
	if reflect.DeepEqual(want, m.posted.Fault) || !isAwake || m.Role == Engine {
		return nil
	}
	err := httpJSON(ctx, m.faultURL(n.Config), want, nil)
	if err == nil {
		m.posted.Fault = want
	} else if errors.Is(err, syscall.ECONNREFUSED) || errors.Is(err, syscall.ECONNRESET) || errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

// Kill has the node, which may be on another host, send itself SIGKILL.
func (n Node) Kill(ctx context.Context, network *config.Network) error {
	return httpJSON(ctx, n.faultURL(network), node.Fault{Kill: true}, nil)
}

func (n Node) faultURL(network *config.Network) string {
	if network.FaultKey == "" {
		return n.URL + "/fault"
	}
	return n.URL + "/fault?" + url.Values{config.FaultKeyParameter: {network.FaultKey}}.Encode()
}
