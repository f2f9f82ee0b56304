package recovery

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/rlp"

	"github.com/keelhaul/keelhaul/internal/core/page"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/platform/manifest"
	"github.com/keelhaul/keelhaul/internal/record/rules/rulestest"
	"github.com/keelhaul/keelhaul/internal/rollup/pagestore"
)

// certifiedNetwork returns a network with the nodes of a world, and with real certificates.
func certifiedNetwork(t *testing.T) *config.Network {
	w := newWorld(t, members...)
	network, err := config.Create(filepath.Join(t.TempDir(), configDir), rulestest.SmallGenesis(), w.network().Topology)
	w.must(err)
	return network
}

func TestOnlyAListedMemberVouchesForTheCashbookOnAChainsDisk(t *testing.T) {
	network, other := certifiedNetwork(t), certifiedNetwork(t)
	id, encoded := (&page.Page{Header: page.Header{Height: 7, IsSnapshot: true}}).Encode()
	attest := func(of *config.Network, signer string, height uint64) *protocol.Attestation {
		identity, err := of.Identity(signer)
		rulestest.Must(t, err)
		a := &protocol.Attestation{Height: height, Page: id, Recorded: 3}
		a.Certificate, a.Signature = identity.Sign(a.Text(network.Genesis.Hash()))
		return a
	}
	raised := attest(network, members[0], 7)
	raised.Height = 9
	listed := &config.Network{Dir: network.Dir, Genesis: network.Genesis, Topology: network.Topology}
	listed.Nodes = slices.DeleteFunc(slices.Clone(listed.Nodes), func(n config.Node) bool { return n.Name == members[2] })
	ferrow, _ := network.Node("ferrow")

	for name, c := range map[string]struct {
		ofPage, newest *protocol.Attestation
		height         uint64
	}{
		"a member's":                         {attest(network, members[0], 7), nil, 7},
		"a member's, and its later one":      {attest(network, members[0], 7), attest(network, members[1], 9), 9},
		"a former member's, and a later one": {attest(network, members[2], 7), attest(network, members[1], 9), 9},
		"a member's, and a raised one":       {attest(network, members[0], 7), raised, 7},
		"a member's that is not listed":      {attest(network, members[2], 7), nil, 0},
		"the chain's own":                    {attest(network, ferrow.Name, 7), nil, 0},
		"another authority's":                {attest(other, members[0], 7), nil, 0},
	} {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			var pages pagestore.Collection
			signed, err := pagestore.NewSigned(c.ofPage, encoded)
			rulestest.Must(t, err)
			pages.Add(signed)
			run, err := pages.Newest(func(*protocol.Attestation) (bool, error) { return true, nil })
			rulestest.Must(t, err)
			rulestest.Must(t, run.Write(disk.OS, dir))
			rulestest.Must(t, manifest.Of(listed, ferrow).Write(disk.OS, dir))
			if c.newest != nil {
				saved, err := rlp.EncodeToBytes(c.newest)
				rulestest.Must(t, err)
				rulestest.Must(t, os.WriteFile(filepath.Join(dir, "attestation"), saved, 0o600))
			}

			s, err := Inspect(Sources{FS: disk.OS, Network: listed, Dirs: []string{dir}})
			rulestest.Must(t, err)
			defer s.Close()
			var height uint64
			if s.cashbook != nil {
				height = s.cashbook.Height
			}
			if height != c.height {
				t.Errorf("the cashbook is vouched for at block %d, want %d", height, c.height)
			}
		})
	}
}
