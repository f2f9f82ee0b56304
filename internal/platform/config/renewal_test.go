package config

import (
	"crypto/x509"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

// networkOfRelease1 returns a network with two authorities, of which only the gateways' has a key.
func networkOfRelease1(t *testing.T) *Network {
	n := smallNetwork(t)
	nodes, gateways := newAuthority("Keelhaul network"), newAuthority(gatewayAuthorityName)
	files := map[string][]byte{
		authorityFile: authorities{nodes.certificate, gateways.certificate}.encode(),
		keyFile(OperatorName, gatewayAuthorityKind): encodeKey(gateways.key),
	}
	for _, owner := range n.certificateOwners() {
		nodes.issue(files, Node{Name: owner.Name}, 0)
	}
	gateways.issue(files, Node{Name: "gateway"}, 0)
	must(0, replaceFiles(n.Dir, files))
	must(0, os.Remove(filepath.Join(n.Dir, keyFile(OperatorName, authorityKind))))
	return n
}

func storedCertificate(n *Network, name string) *x509.Certificate {
	return must(n.readCredentials(name)).certificate.Leaf
}

// accepts reports whether a running node recognizes a certificate, once the node has read its files again.
func accepts(checker *Identity, certificate *x509.Certificate) bool {
	forceReload(checker.network)
	checker.readAt = time.Time{}
	_, err := checker.Recognize(certificate)
	return err == nil
}

func TestAStolenCertificateIsNotValidForEver(t *testing.T) {
	own := must(smallNetwork(t).readCredentials("chain"))
	for years, isValid := range map[int]bool{certificateYears - 1: true, certificateYears + 1: false} {
		later := x509.VerifyOptions{Roots: own.forDiallers, CurrentTime: time.Now().AddDate(years, 0, 0)}
		if _, err := own.certificate.Leaf.Verify(later); (err == nil) != isValid {
			t.Errorf("after %d years, checking the certificate gives %v", years, err)
		}
	}
}

func TestARenewedCertificateReplacesTheEarlierOneOnceThatIsRevoked(t *testing.T) {
	for _, name := range []string{"sequencer", "gateway", OperatorName} {
		n := smallNetwork(t)
		checker, stolen := must(n.Identity("chain")), storedCertificate(n, name)
		must(0, RenewCertificates(n.Dir, name))
		if !accepts(checker, stolen) || !accepts(checker, storedCertificate(n, name)) {
			t.Errorf("during a renewal, one of %s's certificates is refused", name)
		}
		must(0, RevokeEarlierCertificates(n.Dir, name))
		if accepts(checker, stolen) || !accepts(checker, storedCertificate(n, name)) {
			t.Errorf("after the revocation, %s's new certificate is not the only one that is accepted", name)
		}
	}
}

func TestANetworkOfRelease1GetsANewAuthorityWhileItRuns(t *testing.T) {
	n := networkOfRelease1(t)
	checker, old := must(n.Identity("chain")), storedCertificate(n, "sequencer")
	added := must(AddNode(n.Dir, NewNode{Role: Settlement, Host: "other"}))
	if !accepts(checker, old) || !accepts(checker, storedCertificate(n, added.Name)) {
		t.Fatal("an old node or the new one is refused")
	}
	if RevokeEarlierCertificates(n.Dir) == nil || !accepts(checker, old) {
		t.Fatal("an authority was dropped whose certificates are in use")
	}
	must(0, RenewCertificates(n.Dir))
	must(0, RevokeEarlierCertificates(n.Dir))
	if accepts(checker, old) || !accepts(checker, storedCertificate(n, "sequencer")) {
		t.Error("the new authority is not the only one that is trusted")
	}
	if !checker.TLS().Certificates[0].Leaf.Equal(storedCertificate(n, "chain")) {
		t.Error("the running node still shows its old certificate")
	}
	for name := range must(n.ShipmentFor("host")).Files {
		if strings.Contains(name, OperatorName) {
			t.Error("a host is shipped", name)
		}
	}
}

func TestAPeerCannotRevokeANodeOtherThanAGateway(t *testing.T) {
	n := smallNetwork(t)
	n.LearnRemoved([]string{"settlement", OperatorName, "chain<99999999999", "gateway"})
	if removed := n.Removed(); len(removed) != 1 || removed[0] != "gateway" {
		t.Error("a peer has revoked", removed)
	}
}
