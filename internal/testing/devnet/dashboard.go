package devnet

import (
	"context"
	"path/filepath"
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/config"
)

// Controls carries out the dashboard's buttons through the control socket of a local network. It implements
// dashboard.TestNetwork.
type Controls struct {
	dir     string
	network *config.Network
}

// ControlsOf returns the controls of the local network whose directory holds the given configuration.
func ControlsOf(network *config.Network) Controls {
	return Controls{filepath.Dir(network.Dir), network}
}

// IsRunning reports whether a process owns the network, and so can be asked for faults.
func (c Controls) IsRunning() bool { return Runs(c.dir) }

// KillLeader kills the leading sequencer, and restarts it after the duration.
func (c Controls) KillLeader(duration time.Duration, applied func(nodes []string)) error {
	return InjectAt(context.Background(), c.dir, Fault{Do: kill, Target: "leader"}, duration, applied)
}

// LagChain delays a chain by the duration, and ends the fault after the same duration.
func (c Controls) LagChain(chain string, duration time.Duration, applied func(nodes []string)) error {
	fault := Fault{Do: lag, Target: chain, Ms: int(duration.Milliseconds())}
	return InjectAt(context.Background(), c.dir, fault, duration, applied)
}
