package ratelimit

import (
	"bufio"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/fairqueue"
)

// newNetwork returns a network with one node of each role, which is named after the role.
func newNetwork(t *testing.T) *config.Network {
	genesis, topology := genesis.Default(time.Now()), config.Topology{Tuning: config.DefaultTuning()}
	genesis.Chains = genesis.Chains[:1]
	genesis.Chains[0].Name = string(config.ChainRole)
	for _, role := range config.Roles {
		name := string(role)
		node := config.Node{Name: name, Role: role, HTTP: name + ":1", Peer: name + ":2"}
		topology.Nodes = append(topology.Nodes, node)
	}
	network, err := config.Create(t.TempDir(), genesis, topology)
	if err != nil {
		t.Fatal(err)
	}
	return network
}

// A testPort is a node's guarded port, which answers 200 to nodes that have no limits, and 403 to everybody else.
type testPort struct {
	t       *testing.T
	network *config.Network
	role    config.Role
	address string
	// witness is the last caller's name, by CallingWitness.
	witness *atomic.Pointer[string]
}

func serveNode(t *testing.T, network *config.Network, role config.Role, guard *PortGuard) *testPort {
	listener, listenErr := net.Listen("tcp", "127.0.0.1:0")
	identity, err := network.Identity(string(role))
	if err := errors.Join(listenErr, err); err != nil {
		t.Fatal(err)
	}
	witness := new(atomic.Pointer[string])
	server := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		witness.Store(new(CallingWitness(r.Context()).Name))
		if !Of(r.Context()).viaNode {
			w.WriteHeader(http.StatusForbidden)
		}
	})}
	guard.Schedule(fairqueue.NewScheduler(1)) // With only one turn, a turn that is not given back stops the port.
	guard.AcceptNodes(config.Node{Name: string(role), Role: role}, identity)
	go guard.Serve(server, listener, nil)
	t.Cleanup(func() { server.Close() })
	return &testPort{t, network, role, listener.Addr().String(), witness}
}

func serveMember(t *testing.T) *testPort {
	return serveNode(t, newNetwork(t), config.Settlement, NewPortGuard(config.DefaultLimits(), nil))
}

// settingsOf returns the TLS settings of a caller that accepts any receiver, so that only the receiver can refuse.
func (p *testPort) settingsOf(network *config.Network, caller config.Role) *tls.Config {
	identity, err := network.Identity(string(caller))
	if err != nil {
		p.t.Fatal(err)
	}
	settings := identity.TLS()
	settings.InsecureSkipVerify, settings.VerifyConnection = true, nil
	return settings
}

// dial opens a connection, which is plain if settings is nil.
func (p *testPort) dial(settings *tls.Config) net.Conn {
	conn, err := net.Dial("tcp", p.address)
	if err != nil {
		p.t.Fatal(err)
	}
	p.t.Cleanup(func() { conn.Close() })
	conn.SetDeadline(time.Now().Add(time.Minute))
	if settings == nil {
		return conn
	}
	return tls.Client(conn, settings)
}

// noAnswer is the status of a request whose connection has failed.
const noAnswer = 0

// statusOn writes a request that claims to be relayed, and returns the status of the answer.
func statusOn(conn net.Conn) int {
	r := httptest.NewRequest(http.MethodPost, "/", nil)
	r.Header.Set(clientHeader, "somebody")
	r.Write(conn)
	response, err := http.ReadResponse(bufio.NewReader(conn), r)
	if err != nil {
		return noAnswer
	}
	response.Body.Close()
	return response.StatusCode
}

func TestOnlyACertificateOfANodeThatHasReasonToCallLiftsTheLimits(t *testing.T) {
	member := serveMember(t)
	chain := serveNode(t, member.network, config.ChainRole, NewPortGuard(config.DefaultLimits(), nil))
	as := func(caller config.Role) *tls.Config { return member.settingsOf(member.network, caller) }
	padded := as(config.Gateway)
	padded.NextProtos = slices.Repeat([]string{"padding"}, 4000)
	member.dial(nil) // A client that stays silent holds up nobody.
	for name, test := range map[string]struct {
		port     *testPort
		settings *tls.Config
		want     int
	}{
		"a gateway at a member":           {member, as(config.Gateway), http.StatusOK},
		"a gateway at a chain":            {chain, as(config.Gateway), http.StatusOK},
		"an oracle at a member":           {member, as(config.Oracle), http.StatusOK},
		"an oracle at a chain":            {chain, as(config.Oracle), http.StatusForbidden},
		"a chain at a member":             {member, as(config.ChainRole), http.StatusForbidden},
		"a plain client":                  {member, nil, http.StatusForbidden},
		"a client without a certificate":  {member, &tls.Config{InsecureSkipVerify: true}, noAnswer},
		"a gateway of another network":    {member, member.settingsOf(newNetwork(t), config.Gateway), noAnswer},
		"a gateway with a long handshake": {member, padded, noAnswer},
	} {
		conn := test.port.dial(test.settings)
		for range 20 {
			if got := statusOn(conn); got != test.want {
				t.Fatalf("%s gets the status %d, want %d", name, got, test.want)
			}
		}
	}
}

func TestAMemberKnowsAChainAsAWitnessAlthoughItLiftsNoLimit(t *testing.T) {
	member := serveMember(t)
	for caller, want := range map[config.Role]string{config.ChainRole: "chain", config.Oracle: "oracle", config.Sequencer: ""} {
		statusOn(member.dial(member.settingsOf(member.network, caller)))
		if got := *member.witness.Load(); got != want {
			t.Errorf("a %s is the witness %q", caller, got)
		}
	}
}

func TestARemovedGatewayLosesItsHTTPConnections(t *testing.T) {
	port := serveMember(t)
	settings := port.settingsOf(port.network, config.Gateway)
	conn := port.dial(settings)
	if status := statusOn(conn); status != http.StatusOK {
		t.Fatalf("the gateway is refused with %d", status)
	}
	port.network.LearnRemoved([]string{"gateway"})
	if _, err := conn.Read(make([]byte, 1)); os.IsTimeout(err) {
		t.Error("the connection is still open")
	}
	if status := statusOn(port.dial(settings)); status != noAnswer {
		t.Errorf("a new connection gets the status %d", status)
	}
}
