package chain

import (
	"context"
	"path/filepath"
	"testing"
	"time"

	. "github.com/keelhaul/keelhaul/internal/chain/chaintest"
	"github.com/keelhaul/keelhaul/internal/chain/store"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/platform/node"
	"github.com/keelhaul/keelhaul/internal/testing/devnet"
)

// stoppedNode returns a chain's node whose Run has returned.
func stoppedNode(t *testing.T) *node.Node {
	port, release, err := devnet.ReservePorts()
	Want(t, "error", err, nil)
	defer release()
	g, host, topology := genesis.Default(time.Now()), []string{devnet.Loopback}, config.Topology{Tuning: config.DefaultTuning()}
	g.Chains = g.Chains[:1]
	topology.Nodes, err = devnet.Place(g, map[config.Role][]string{
		config.Gateway: host, config.Sequencer: host, config.ChainRole: host, config.Settlement: host, config.Oracle: host,
	}, port)
	Want(t, "error", err, nil)
	network, err := config.Create(t.TempDir(), g, topology)
	Want(t, "error", err, nil)
	n, err := node.Open(network.Dir, g.Chains[0].Name, filepath.Join(t.TempDir(), "data"), config.ChainRole)
	Want(t, "error", err, nil)
	n.AnchorDir = t.TempDir()
	stopped, stop := context.WithCancel(t.Context())
	stop()
	Want(t, "error", Run(stopped, n), nil)
	t.Cleanup(n.Close)
	return n
}

// A replica closes its anchor only at its exit, and a process that found the anchor in use would replace it.
func TestNoOtherProcessGetsTheDataDirectoryWhileANodeFinishes(t *testing.T) {
	n := stoppedNode(t)
	_, err := disk.TryLockDir(n.DataDir)
	Want(t, "the error of another lock", err, disk.ErrLocked)
}

func TestAChainsNodeSavesAnAttestationBeforeItsEventLoopSeesIt(t *testing.T) {
	n := stoppedNode(t) // Nothing then saves the attestation.
	passed := n.Prepare("settlement-1", []any{&protocol.SettlementStatus{Height: 7, Attestation: &protocol.Attestation{Height: 7}}})
	if a := store.SavedAttestation(disk.OS, n.DataDir); len(passed) > 0 && (a == nil || a.Height != 7) {
		t.Errorf("the status has gone on, and the disk has the attestation %+v", a)
	}
}
