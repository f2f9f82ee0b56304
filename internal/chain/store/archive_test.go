package store

import (
	"slices"
	"testing"

	. "github.com/keelhaul/keelhaul/internal/chain/chaintest"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
)

func TestAnUpgradeDeletesNoHistoryOfAnEVMChain(t *testing.T) {
	for release, isArchive := range map[genesis.Release]bool{genesis.Release5: true, genesis.Release6: false} {
		r := newDiskRig(t)
		d, _, err := r.open(0)
		Want(t, "error", err, nil)
		evm := *r.Genesis
		evm.Chains = slices.Clone(evm.Chains)
		evm.Chains[0].UseEVM()
		d.node.Net = &config.Network{Genesis: &evm, Topology: d.node.Net.Topology}
		for _, inForce := range []genesis.Release{release, genesis.Release7} {
			chains := []protocol.ChainFinality{{FinalHash: r.HashAt(0), AcceptedHash: r.HashAt(0)}}
			r.Deliver("l1", &protocol.SettlementStatus{Chains: chains, Release: inForce, AskedMs: uint64(r.Now.UnixMilli())})
			Want(t, "the release in force", r.Release(), inForce)
			d.Follow(r.Now, r.Chain)
		}
		Want(t, "whether the node keeps its blocks", d.keepsAllBlocks() && IsKeptForGood(r.dir), isArchive)
		Want(t, "error", d.Close(), nil)
	}
}
