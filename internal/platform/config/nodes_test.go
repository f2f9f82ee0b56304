package config

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/keelhaul/keelhaul/internal/platform/disk"
)

// forceReload makes the next lookup read network.toml again, without a wait for reloadInterval.
func forceReload(n *Network) { n.reloader.readAt = time.Time{} }

func addGateway(dir, name, host string, port int) (Node, error) {
	return AddNode(dir, NewNode{Name: name, Role: Gateway, Host: host, HTTPPort: port})
}

func TestAGatewaysNameIsNeverUsedTwice(t *testing.T) {
	n := smallNetwork(t)
	if RemoveNode(n.Dir, "gateway") == nil || RemoveNode(n.Dir, "sequencer") == nil {
		t.Fatal("the last gateway, or a sequencer, was removed")
	}
	first := must(addGateway(n.Dir, must(Load(n.Dir)).NextName(Gateway), "host", 0))
	if first != (Node{Name: "gateway-1", Role: Gateway, HTTP: "host:3"}) {
		t.Fatalf("the new gateway is %+v", first)
	}
	must(0, RemoveNode(n.Dir, first.Name))
	must(0, os.Remove(filepath.Join(n.Dir, keyFile(first.Name, "crt"))))
	if second := must(addGateway(n.Dir, must(Load(n.Dir)).NextName(Gateway), "host", 0)); second.Name != "gateway-2" {
		t.Errorf("after a removal the new gateway is %s", second.Name)
	}

	edited := must(Load(n.Dir))
	edited.Nodes = append(edited.Nodes, first)
	if edited.saveTopology() == nil {
		t.Error("a removed name was entered by hand")
	}

	// An old network.toml is restored, which lacks gateway-2. The certificate of gateway-2 is still valid.
	n.RemovedGateways = []string{first.Name}
	must(0, n.saveTopology())
	if third := must(addGateway(n.Dir, must(Load(n.Dir)).NextName(Gateway), "host", 0)); third.Name != "gateway-3" {
		t.Errorf("after a restore the new gateway is %s", third.Name)
	}
	for _, name := range []string{"gateway-1", "gateway-2", "gateway-3", "sequencer", OperatorName, "../x"} {
		if _, err := addGateway(n.Dir, name, "host", 0); err == nil {
			t.Errorf("a new gateway is named %s", name)
		}
	}
}

func TestABackupDoesNotReissueTheNameOfAGatewayThatNoRunningNodeKnows(t *testing.T) {
	n, backup := smallNetwork(t), filepath.Join(t.TempDir(), "backup")
	must(0, os.CopyFS(backup, os.DirFS(n.Dir)))
	first, second := must(addGateway(n.Dir, "", "host", 0)), must(addGateway(backup, "", "other", 0))
	if first.Name == second.Name {
		t.Fatal("two gateways are named", first.Name)
	}
}

func TestAGatewayIsRecognizedFromItsAdditionUntilItsRemoval(t *testing.T) {
	running := smallNetwork(t)
	checker := must(running.Identity("chain"))
	added := must(addGateway(running.Dir, "", "elsewhere", 0))
	certificate := must(must(Load(running.Dir)).Identity(added.Name)).latest.certificate.Leaf
	if sender, err := checker.Recognize(certificate); err != nil || sender.Role != Gateway {
		t.Fatalf("the new gateway is taken for %+v: %v", sender, err)
	}

	must(0, RemoveNode(running.Dir, added.Name))
	isAccepted := func(checker *Identity) bool {
		forceReload(running)
		_, err := checker.Recognize(certificate)
		return err == nil
	}
	if isAccepted(checker) || isAccepted(must(must(Load(running.Dir)).Identity("chain"))) {
		t.Error("the gateway is accepted after its removal")
	}
	must(0, running.saveTopology())
	if isAccepted(checker) {
		t.Error("an older network.toml has brought the gateway back")
	}
}

func TestTheGatewaysAuthorityCannotCertifyOtherNodes(t *testing.T) {
	n := networkOfRelease1(t)
	chain := must(n.Identity("chain"))
	for _, name := range []string{"sequencer", OperatorName} {
		files := map[string][]byte{}
		must(n.issuerFor(Gateway)).issue(files, Node{Name: name, Role: n.Locate(name).Role}, 0)
		forged := must(tls.X509KeyPair(files[keyFile(name, "crt")], files[keyFile(name, "key")]))
		if node, err := chain.Recognize(forged.Leaf); err == nil {
			t.Errorf("a forged %s that dials is taken for %+v", name, node)
		}

		listener := must(tls.Listen("tcp", "127.0.0.1:0", &tls.Config{Certificates: []tls.Certificate{forged}}))
		defer listener.Close()
		go func() {
			conn := must(listener.Accept())
			defer conn.Close()
			_ = conn.(*tls.Conn).Handshake() // The other end is under test.
		}()
		settings := chain.TLS()
		settings.ServerName = name
		conn := tls.Client(must(net.Dial("tcp", listener.Addr().String())), settings)
		defer conn.Close()
		if conn.Handshake() == nil {
			t.Errorf("a forged %s that is dialled is accepted", name)
		}
	}
}

func TestClientsTrustTheCertificatesOfTheCurrentGateways(t *testing.T) {
	small := smallNetwork(t)
	small.Nodes[0].HTTPS = true
	n := must(Create(t.TempDir(), small.Genesis, small.Topology))
	original := must(os.ReadFile(filepath.Join(n.Dir, TrustFile)))
	added := must(addGateway(n.Dir, "", "elsewhere", 443))
	must(n.PublicTLS(added))
	if !bytes.HasPrefix(must(os.ReadFile(filepath.Join(n.Dir, TrustFile))), original) {
		t.Error("the first gateway is no longer trusted")
	}

	must(0, RemoveNode(n.Dir, "gateway"))
	block, rest := pem.Decode(must(os.ReadFile(filepath.Join(n.Dir, TrustFile))))
	if len(rest) > 0 || must(x509.ParseCertificate(block.Bytes)).VerifyHostname("elsewhere") != nil {
		t.Error("the new gateway is not the only one that is trusted")
	}
}

func TestAPasswordProtectsTheKeyOfTheAuthority(t *testing.T) {
	n := smallNetwork(t)
	files := map[string][]byte{}
	issueCertificates(files, n.Topology, "open sesame")
	must(0, replaceFiles(n.Dir, files))
	if block, _ := pem.Decode(files[keyFile(OperatorName, authorityKind)]); block != nil {
		t.Error("whoever reads the operator's directory can certify gateways, without the password")
	}
	if _, err := addGateway(n.Dir, "", "host", 0); err == nil || !strings.Contains(err.Error(), PasswordVariable) {
		t.Errorf("without the password, adding a gateway gives %v", err)
	}
	t.Setenv(PasswordVariable, "open sesame")
	must(addGateway(n.Dir, "", "host", 0))
}

func TestAddingAndRemovingReplicasKeepsTheFounders(t *testing.T) {
	running := smallNetwork(t)
	urls := running.CallURLs(Sequencer)
	added := must(AddNode(running.Dir, NewNode{Role: Sequencer, Host: "other"}))
	if added.Name != "sequencer-1" || added.HTTP != "other:1" || added.Peer != "other:51" {
		t.Fatalf("the new sequencer is %+v", added)
	}
	must(running.SigningKey(added.Name))
	forceReload(running)
	if running.Locate(added.Name) != added || len(urls()) != 2 {
		t.Error("a running node does not find the new sequencer")
	}
	must(0, RemoveNode(running.Dir, "sequencer"))
	if founders := must(Load(running.Dir)).FoundersOf(Sequencer); len(founders) != 1 || founders[0] != "sequencer" {
		t.Error("the founders have become", founders)
	}
}

func TestASuccessorKnowsTheKeysOfAddedSequencers(t *testing.T) {
	n := smallNetwork(t)
	wanted := slices.Clone(n.Genesis.Signers)
	add := func() string {
		name := must(AddNode(n.Dir, NewNode{Role: Sequencer, Host: "other"})).Name
		wanted = append(wanted, crypto.PubkeyToAddress(must(n.SigningKey(name)).PublicKey))
		return name
	}
	removed, rekeyed := add(), add()
	must(0, RemoveNode(n.Dir, removed))
	wanted = append(wanted, must(must(Load(n.Dir)).ReplaceSigningKey(rekeyed)))
	t.Setenv(PasswordVariable, "open sesame")
	add()
	t.Setenv(PasswordVariable, "")

	slices.SortFunc(wanted, common.Address.Cmp)
	if drawn := must(n.DrawnSigners(disk.OS)); !slices.Equal(drawn, wanted) {
		t.Errorf("the signers are %v, and not %v", drawn, wanted)
	}
}

func TestTheLeadZoneMustBeAZone(t *testing.T) {
	zones := map[string]string{"a": "east", "b": "west"}
	for _, c := range []struct {
		zones      map[string]string
		lead, want string
	}{{nil, "", "<nil>"}, {zones, "west", "<nil>"}, {zones, "north", "use one of [east west]"}, {nil, "west", "has no zones"}} {
		topology := Topology{Zones: c.zones, Tuning: Tuning{LeadZone: c.lead}}
		if got := fmt.Sprint(topology.validateLeadZone()); !strings.Contains(got, c.want) {
			t.Errorf("%q among %v gave %s, want %s", c.lead, c.zones, got, c.want)
		}
	}
}
