package config

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/BurntSushi/toml"

	"crypto/rand"
	"crypto/x509"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
)

// createWithHTTPS makes a directory whose first node is a gateway with HTTPS, and whose next three are sequencers.
func createWithHTTPS(t *testing.T) *Network {
	g, topology := genesis.Default(time.UnixMilli(1_800_000_000_000)), Topology{Tuning: DefaultTuning()}
	g.Chains = g.Chains[:1]
	for i, role := range []Role{Gateway, Sequencer, Sequencer, Sequencer, Settlement, Oracle, ChainRole} {
		number := strconv.Itoa(i)
		node := Node{Name: string(role) + "-" + number, Role: role, HTTP: "127.0.0.1:1" + number, HTTPS: role == Gateway}
		if role.HasPeerPort() {
			node.Peer = "127.0.0.1:2" + number
		}
		topology.Nodes, g.Chains[0].Name = append(topology.Nodes, node), node.Name
	}
	return must(Load(must(Create(t.TempDir(), g, topology)).Dir))
}

func TestANodeKnowsThatItCouldNotRestartWithOtherFounders(t *testing.T) {
	n := createWithHTTPS(t)
	for i, c := range []struct {
		canLoad bool
		change  func(*Topology)
	}{
		{false, func(t *Topology) { slices.Reverse(t.Nodes[1:4]) }},
		{true, func(t *Topology) { t.pinFounders(Sequencer); slices.Reverse(t.Nodes[1:4]) }},
		{false, func(t *Topology) { t.SettlementGroup++ }},
	} {
		edited := must(Load(n.Dir)).Topology
		edited.Nodes, edited.Founders = slices.Clone(n.Nodes), nil
		c.change(&edited)
		err := os.WriteFile(filepath.Join(n.Dir, TopologyFile), must(toml.Marshal(edited)), 0o644)
		if err != nil || n.CanLoadAgain(n.Of(Settlement)[0]) != c.canLoad {
			t.Errorf("case %d: that a restart works should be %t (%v)", i, c.canLoad, err)
		}
	}
}

func TestTheKeyOfARemovedStandbyBelongsToNoNode(t *testing.T) {
	n := &Network{Topology: Topology{Nodes: []Node{{Name: "quay"}}}}
	for file, want := range map[string]string{"quay.key": "quay", "quay.standby.key": "", "quay.standby2.crt": ""} {
		if owner := n.ownerOfKey(file); owner != want {
			t.Errorf("%s belongs to %q", file, owner)
		}
	}
}

func TestASequencersSignersIncludeThoseFromBeforeAChangeOfKey(t *testing.T) {
	n := createWithHTTPS(t)
	next := must(n.ReplaceSigningKey("sequencer-1"))
	signers := n.SignersOf("sequencer-1")
	if !slices.Contains(signers, next) || !slices.Contains(signers, n.Genesis.Signers[0]) || slices.Contains(signers, n.Genesis.Signers[1]) {
		t.Errorf("the signers are %v", signers)
	}
}

func TestAGeneratedCertificateForHTTPSIsRenewedOnceItIsDue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := createWithHTTPS(t)
		gateway := n.Nodes[0]
		first := must(n.PublicTLS(gateway)).Certificates[0].Leaf
		for _, isDue := range []bool{false, true} {
			time.Sleep(350 * 24 * time.Hour)
			err := RenewCertificates(n.Dir)
			now := must(n.PublicTLS(gateway)).Certificates[0].Leaf
			if err != nil || IsDueForRenewal(gateway, first) != isDue || now.Equal(first) == isDue {
				t.Fatalf("on %v the certificate lasts until %v: %v", time.Now(), now.NotAfter, err)
			}
			trusted := must(os.ReadFile(filepath.Join(n.Dir, TrustFile)))
			if !bytes.Contains(trusted, encodeCertificate(first.Raw)) || !bytes.Contains(trusted, encodeCertificate(now.Raw)) {
				t.Fatal("clients would not trust the gateway both before and after its restart")
			}
			if n.IsHiddenFromOpenSSL(first) || n.IsHiddenFromOpenSSL(now) {
				t.Fatal("OpenSSL would try only one of the two")
			}
		}
	})
}

func TestARenewalMendsACertificateThatAnOlderOneHidesFromOpenSSL(t *testing.T) {
	n := createWithHTTPS(t)
	gateway, path := n.Nodes[0], filepath.Join(n.Dir, TrustFile)
	served := must(n.PublicTLS(gateway)).Certificates[0]
	older := *served.Leaf
	older.NotAfter = time.Now()
	hiding := encodeCertificate(must(x509.CreateCertificate(rand.Reader, &older, &older, older.PublicKey, served.PrivateKey)))
	if err := os.WriteFile(path, append(hiding, must(os.ReadFile(path))...), 0o600); err != nil || !n.IsHiddenFromOpenSSL(served.Leaf) {
		t.Fatalf("the certificate is not hidden at first: %v", err)
	}
	if err := RenewCertificates(n.Dir); err != nil || n.IsHiddenFromOpenSSL(served.Leaf) {
		t.Errorf("the certificate is still hidden: %v", err)
	}
}
