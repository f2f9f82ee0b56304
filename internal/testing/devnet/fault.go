package devnet

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/testing/workload"
)

// A Fault is one of the faults that docs/workloads.md describes. Do names the action, such as "kill", and Target names
// the nodes that it strikes. Ms is the delay of a lag, in milliseconds.
type Fault struct {
	Do     string `json:"do"`
	Target string `json:"target"`
	Ms     int    `json:"ms,omitempty"`
}

// These are the values of Fault.Do.
const (
	kill    = "kill"
	wipe    = "wipe"
	rewind  = "rewind"
	corrupt = "corrupt"
	pause   = "pause"
	stall   = "stall"
	isolate = "isolate"
	cut     = "cut"
	lag     = "lag"
)

func (f Fault) damagesDisk() bool { return f.Do == wipe || f.Do == rewind || f.Do == corrupt }
func (f Fault) kills() bool       { return f.Do == kill || f.damagesDisk() }
func (f Fault) pauses() bool      { return f.Do == pause }

// hasFault reports whether a fault of the given kind is in force on m. The caller holds n.mu.
func (m *member) hasFault(kind func(Fault) bool) bool {
	return slices.ContainsFunc(m.faults, func(f *Fault) bool { return kind(*f) })
}

// Inject applies f, and returns the names of the nodes that it hit. Faults may overlap: a node is restarted or resumed
// when the last fault that keeps it down is undone. An undo that restarts a node returns once the process has started,
// not once it is ready. After Stop, undo does nothing.
func (n *Network) Inject(ctx context.Context, f Fault) (targets []string, undo func(context.Context) error, err error) {
	if f.Target == "leader" || f.Target == "follower" {
		n.noteLeader(ctx)
	}
	hit, killed, err := n.applyFault(&f)
	if err != nil {
		return nil, nil, err
	}
	for _, p := range killed {
		if !p.await(time.Now().Add(time.Minute)) {
			err = errors.Join(err, fmt.Errorf("process %d outlived SIGKILL; is its disk stuck?", p.pid))
		}
	}
	for _, m := range hit {
		targets = append(targets, m.Name)
		if err == nil {
			err = errors.Join(n.damageDisk(m, f), n.postFault(ctx, m))
		}
	}
	undo = func(ctx context.Context) error { return n.undo(ctx, &f, hit) }
	if err != nil {
		return nil, nil, errors.Join(fmt.Errorf("%s %s: %w", f.Do, f.Target, err), undo(ctx))
	}
	n.log.Info("fault applied", "do", f.Do, "nodes", targets)
	return targets, undo, nil
}

// applyFault chooses the targets, puts f in force on them and sends f's signal, all under one lock.
func (n *Network) applyFault(f *Fault) (hit []*member, killed []process, err error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if hit, err = n.chooseTargets(*f); err != nil {
		return nil, nil, err
	}
	for _, m := range hit {
		m.faults = append(m.faults, f)
		p := m.locate()
		switch {
		case f.kills():
			p.signal(syscall.SIGKILL)
			killed = append(killed, p)
		case f.pauses():
			p.pause()
		}
	}
	return hit, killed, nil
}

// chooseTargets returns the nodes that f would hit, or why f cannot be applied. The caller holds n.mu.
func (n *Network) chooseTargets(f Fault) ([]*member, error) {
	switch {
	case !n.serving:
		return nil, errors.New("the network is stopping")
	case !n.Config.Genesis.Testing:
		return nil, errors.New("this network was not made for testing, and takes no faults")
	case !slices.Contains(workload.FaultKinds, f.Do):
		return nil, fmt.Errorf("%q is no fault; use one of %s", f.Do, strings.Join(workload.FaultKinds, ", "))
	case f.Do == lag && f.Ms <= 0:
		return nil, errors.New("say how long the lag is, with ms above zero")
	case f.Do == lag && !slices.ContainsFunc(n.of(config.ChainRole), func(m *member) bool { return m.Name == f.Target }):
		return nil, fmt.Errorf("only a chain can lag; name one of %s",
			strings.Join(n.Config.Names(config.ChainRole), ", "))
	}
	hit, err := n.resolve(f)
	if err := errors.Join(err, checkEngineFault(f, hit)); err != nil {
		return nil, err
	}
	// A node that is down can be kept down, or lose its disk. Any other fault needs it running.
	if !f.kills() {
		hit = slices.DeleteFunc(hit, func(m *member) bool { return !m.locate().alive() })
	}
	if len(hit) == 0 {
		return nil, fmt.Errorf("%s finds no target in %q: the nodes are down, or under other faults", f.Do, f.Target)
	}
	return hit, nil
}

// resolve returns the members that f's target names. The caller holds n.mu.
func (n *Network) resolve(f Fault) ([]*member, error) {
	switch f.Target {
	case "leader":
		return slices.DeleteFunc(n.of(config.Sequencer), func(m *member) bool { return m != n.lastLeader }), nil
	case "follower":
		followers := slices.DeleteFunc(n.of(config.Sequencer), func(m *member) bool { return m == n.lastLeader })
		return firstHealthy(followers), nil
	case "sequencers":
		return n.of(config.Sequencer), nil
	case "gateway", "oracle":
		return firstHealthy(n.of(config.Role(f.Target))), nil
	case "settlement":
		if f.damagesDisk() {
			return firstHealthy(n.of(config.Settlement)), nil
		}
		return n.of(config.Settlement), nil
	}
	if i := slices.IndexFunc(n.members(), func(m *member) bool { return m.Name == f.Target }); i >= 0 {
		return []*member{n.members()[i]}, nil
	}
	return nil, fmt.Errorf("%q is no target; use leader, follower, sequencers, gateway, oracle, settlement, or a name in %s",
		f.Target, ClusterFile(n.dir))
}

// firstHealthy returns the first of members that is running and has no fault, if there is one.
func firstHealthy(members []*member) []*member {
	for _, m := range members {
		if len(m.faults) == 0 && m.locate().awake() {
			return []*member{m}
		}
	}
	return nil
}

func (n *Network) undo(ctx context.Context, f *Fault, hit []*member) (err error) {
	for _, m := range hit {
		err = errors.Join(err, n.release(m, f))
	}
	for _, m := range hit {
		err = errors.Join(err, n.postFault(ctx, m))
	}
	return err
}

// release removes f from m, and restarts or resumes m unless another fault keeps it down.
func (n *Network) release(m *member, f *Fault) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	i := slices.Index(m.faults, f)
	if i < 0 {
		return nil
	}
	m.faults = slices.Delete(m.faults, i, i+1)
	n.log.Info("fault undone", "do", f.Do, "node", m.Name)
	switch {
	case f.pauses() && !m.hasFault(Fault.pauses):
		m.locate().signal(syscall.SIGCONT)
	case f.kills() && !m.hasFault(Fault.kills) && !m.locate().alive():
		if err := n.start(m); err != nil {
			return err
		}
		return n.writeClusterFile()
	}
	return nil
}
