package chain

import (
	"context"
	"path/filepath"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/node"
	"github.com/keelhaul/keelhaul/internal/testing/devnet"
)

func TestAChainSavesItsAttestationBeforeItShowsAFinalBlock(t *testing.T) {
	r, d := newPrunableStore(t)
	defer d.log.Close()
	status := func(height uint64) *protocol.SettlementStatus {
		return &protocol.SettlementStatus{Height: height, Attestation: &protocol.Attestation{Height: height}}
	}
	var onDisk, synced uint64
	receive := d.savingAttestations(func(string, []any) []any {
		if a := loadProof[protocol.Attestation](r.dir, "attestation").newest.Load(); a != nil && d.attestation.durable != nil {
			onDisk, synced = a.Height, d.attestation.durable.Height
		}
		return nil
	})
	for _, step := range []struct {
		message any
		height  uint64
	}{{status(7), 7}, {&protocol.RelayedSettlementStatus{Status: status(9)}, 9}, {status(8), 9}} {
		receive("settlement-1", []any{step.message})
		want(t, "the height on the disk", onDisk, step.height)
		want(t, "the height that is fsynced", synced, step.height)
	}
}

func TestAChainsNodeSavesAnAttestationBeforeItsEventLoopSeesIt(t *testing.T) {
	port, release, err := devnet.ReservePorts()
	want(t, "error", err, nil)
	defer release()
	g, host, topology := genesis.Default(time.Now()), []string{devnet.Loopback}, config.Topology{Tuning: config.DefaultTuning()}
	g.Chains = g.Chains[:1]
	topology.Nodes, err = devnet.Place(g, map[config.Role][]string{
		config.Gateway: host, config.Sequencer: host, config.ChainRole: host, config.Settlement: host, config.Oracle: host,
	}, port)
	want(t, "error", err, nil)
	network, err := config.Create(t.TempDir(), g, topology)
	want(t, "error", err, nil)
	n, err := node.Open(network.Dir, g.Chains[0].Name, filepath.Join(t.TempDir(), "data"), config.ChainRole)
	want(t, "error", err, nil)
	n.AnchorDir = t.TempDir()
	stopped, stop := context.WithCancel(t.Context())
	stop() // Nothing else can then save the attestation.
	want(t, "error", Run(stopped, n), nil)

	n.Prepare("settlement-1", []any{&protocol.SettlementStatus{Height: 7, Attestation: &protocol.Attestation{Height: 7}}})
	if a := loadProof[protocol.Attestation](n.DataDir, "attestation").newest.Load(); a == nil || a.Height != 7 {
		t.Errorf("the disk has the attestation %+v", a)
	}
}
