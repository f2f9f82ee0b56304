package node

import (
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/platform/config"
)

func nodeFoundedBy(release genesis.Release) *Node {
	n := &Node{Net: &config.Network{Genesis: genesis.Default(time.Now())}, Logger: slog.New(slog.DiscardHandler)}
	n.Net.Genesis.Release = release
	return n
}

// boundIP returns the address that a node binds for a host.
func boundIP(n *Node, host string) (net.IP, error) {
	listener, err := n.listen(net.JoinHostPort(host, "0"))
	if err != nil {
		return nil, err
	}
	return listener.Addr().(*net.TCPAddr).IP, listener.Close()
}

// Guarantees: G44.
func TestANodeListensOnlyOnTheAddressInItsFile(t *testing.T) {
	addresses, _ := net.InterfaceAddrs()
	var own net.IP
	for _, address := range addresses {
		if ip := address.(*net.IPNet).IP; ip.IsGlobalUnicast() && ip.To4() != nil {
			own = ip
		}
	}
	if own == nil {
		t.Skip("this machine has no address beyond loopback")
	}
	for _, release := range []genesis.Release{genesis.Release6, genesis.Release7} {
		if ip, err := boundIP(nodeFoundedBy(release), own.String()); err != nil || !ip.Equal(own) {
			t.Errorf("in a network of release %d, a node at %s listens on %s: %v", release, own, ip, err)
		}
	}
}

// Guarantees: G30, G44.
func TestOnlyAnOlderNetworkListensEverywhereForAnAddressThatItsHostLacks(t *testing.T) {
	const foreign = "203.0.113.7" // It is reserved for documentation, and is only bound here.
	if ip, err := boundIP(nodeFoundedBy(genesis.Release6), foreign); err != nil || !ip.IsUnspecified() {
		t.Errorf("an upgraded node listens on %s: %v", ip, err)
	}
	n := nodeFoundedBy(genesis.Release7)
	if ip, err := boundIP(n, foreign); err == nil || !strings.Contains(err.Error(), "--listen") {
		t.Errorf("a new node listens on %s: %v", ip, err)
	}
	n.Net.ListenHost = "127.0.0.2"
	for host, want := range map[string]string{foreign: "127.0.0.2", "127.0.0.1": "127.0.0.1"} {
		if ip, err := boundIP(n, host); err != nil || ip.String() != want {
			t.Errorf("with --listen, a node at %s listens on %s: %v", host, ip, err)
		}
	}
}

func TestAJointListenerAcceptsAtEachAddress(t *testing.T) {
	var parts []net.Listener
	for _, host := range []string{"127.0.0.1", "127.0.0.2"} {
		part, err := bind(host, "0")
		if err != nil {
			t.Fatal(err)
		}
		parts = append(parts, part)
	}
	joint := joinListeners(parts)
	for _, part := range parts {
		dialled, err := net.Dial("tcp", part.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		defer dialled.Close()
		accepted, err := joint.Accept()
		if err != nil || accepted.LocalAddr().String() != part.Addr().String() {
			t.Fatalf("%s has not accepted: %v", part.Addr(), err)
		}
		defer accepted.Close()
	}
	if err := joint.Close(); err != nil {
		t.Error(err)
	}
	if _, err := joint.Accept(); err == nil {
		t.Error("a closed listener accepts")
	}
}

// Guarantees: G44.
func TestAFaultNeedsTheNetworksKey(t *testing.T) {
	n := nodeFoundedBy(genesis.Release7)
	n.Net.FaultKey = "KEY"
	// The body is no fault, so a request that gets past the key is refused for that.
	for query, want := range map[string]int{"": http.StatusForbidden, "?fault_key=KEZ": http.StatusForbidden, "?fault_key=KEY": http.StatusBadRequest} {
		answer := httptest.NewRecorder()
		if n.injectFault(answer, httptest.NewRequest("POST", "/fault"+query, strings.NewReader("?"))); answer.Code != want {
			t.Errorf("/fault%s gets %d", query, answer.Code)
		}
	}
}

func TestOfANamesAddressesANodeBindsAllThatItCanAndNeedsOneBeyondLoopback(t *testing.T) {
	// The first stands for the machine's own name in /etc/hosts, and the second for one on a link that is not named.
	local := []netip.Addr{netip.MustParseAddr("127.0.1.1"), netip.MustParseAddr("fe80::1")}
	if listener, err := bindOwn(local, "0", false); listener != nil || err != nil {
		t.Errorf("a node that no other machine can reach listens: %v", err)
	}
	listener, err := bindOwn(append(local, netip.MustParseAddr("127.0.0.2")), "0", true)
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	if joint, isJoint := listener.(*jointListener); !isJoint || len(joint.parts) != 2 {
		t.Errorf("the node listens only on %s", listener.Addr())
	}
}
