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
	"github.com/keelhaul/keelhaul/internal/platform/node"
	"github.com/keelhaul/keelhaul/internal/testing/workload"
)

// A Fault is one of the faults that workloads/README.md describes. Do names the action, such as "kill", and Target
// names the nodes that it strikes. Ms and Percent say how bad some faults are.
type Fault struct {
	Do      string  `json:"do"`
	Target  string  `json:"target"`
	Ms      int     `json:"ms,omitempty"`
	Percent float64 `json:"percent,omitempty"`
}

// These are the values of Fault.Do.
const (
	kill     = "kill"
	wipe     = "wipe"
	rewind   = "rewind"
	corrupt  = "corrupt"
	pause    = "pause"
	stall    = "stall"
	isolate  = "isolate"
	cut      = "cut"
	lag      = "lag"
	power    = "power"
	fsync    = "fsync"
	distance = "distance"
	loss     = "loss"
	starve   = "starve"
)

func (f Fault) damagesDisk() bool { return f.Do == wipe || f.Do == rewind || f.Do == corrupt }
func (f Fault) kills() bool       { return f.Do == kill || f.Do == power || f.damagesDisk() }
func (f Fault) pauses() bool      { return f.Do == pause }
func (f Fault) starves() bool     { return f.Do == starve }

// Notice returns how long after the call of Inject the fault strikes.
func (f Fault) Notice() time.Duration {
	if f.Do == power {
		return node.PowerCutNotice
	}
	return 0
}

// hasFault reports whether a fault of the given kind is in force on m. The caller holds n.mu.
func (m *member) hasFault(kind func(Fault) bool) bool {
	return slices.ContainsFunc(m.faults, func(f *Fault) bool { return kind(*f) })
}

// Inject applies f, and returns the names of the nodes that it hit. Faults may overlap: a node is restarted or resumed
// when the last fault that keeps it down is undone. An undo that restarts a node returns once the process has started,
// not once it is ready. After Stop, undo does nothing.
func (n *Network) Inject(ctx context.Context, f Fault) (targets []string, undo func(context.Context) error, err error) {
	if strings.Contains(f.Target, "leader") || strings.Contains(f.Target, "follower") {
		n.noteLeader(ctx)
	}
	hit, killed, err := n.applyFault(&f)
	if err != nil {
		return nil, nil, err
	}
	if f.Do == power {
		n.cutPower(ctx, hit, killed)
	}
	for _, p := range killed {
		if !p.await(time.Now().Add(time.Minute)) {
			err = errors.Join(err, fmt.Errorf("process %d outlived SIGKILL; is its disk stuck?", p.pid))
		}
	}
	for _, m := range hit {
		targets = append(targets, m.Name)
		if err == nil {
			err = n.damageDisk(m, f)
		}
	}
	err = errors.Join(err, n.postFaults(ctx, n.affectedBy(f, hit)))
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
			if f.Do != power {
				p.signal(syscall.SIGKILL)
			}
			killed = append(killed, p)
		case f.starves():
			go n.starve(m, f)
		case f.pauses():
			p.pause()
		}
	}
	return hit, killed, nil
}

// chooseTargets returns the nodes that f would hit, or why f cannot be applied. The caller holds n.mu.
func (n *Network) chooseTargets(f Fault) ([]*member, error) {
	if err := (workload.Fault{Do: f.Do, Ms: f.Ms, Percent: f.Percent}).CheckAction(""); err != nil {
		return nil, err
	}
	switch {
	case !n.serving:
		return nil, errors.New("the network is stopping")
	case !n.Config.Genesis.Testing:
		return nil, errors.New("this network was not made for testing, and takes no faults")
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

func (n *Network) undo(ctx context.Context, f *Fault, hit []*member) (err error) {
	for _, m := range hit {
		err = errors.Join(err, n.release(m, f))
	}
	return errors.Join(err, n.postFaults(ctx, n.affectedBy(*f, hit)))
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

// starvePeriod is the time in which a starved node runs once, and is stopped once.
const starvePeriod = 20 * time.Millisecond

// starve stops m for a share of each period, as a quota of processor time does, until f is undone.
func (n *Network) starve(m *member, f *Fault) {
	withheld := time.Duration(f.Percent / 100 * float64(starvePeriod))
	signal := func(sig syscall.Signal) (isInForce bool) {
		n.mu.Lock()
		defer n.mu.Unlock()
		isInForce = n.serving && slices.Contains(m.faults, f)
		if !m.hasFault(Fault.pauses) && (isInForce || sig == syscall.SIGCONT) {
			m.process.signal(sig)
		}
		return isInForce
	}
	for signal(syscall.SIGSTOP) {
		time.Sleep(withheld)
		signal(syscall.SIGCONT)
		time.Sleep(starvePeriod - withheld)
	}
}
