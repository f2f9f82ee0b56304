package legrelay

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protobuf"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/transport"
)

// A testNetwork has a node of each role, named after the role, a second sequencer that never answers, and a standby.
type testNetwork struct {
	*config.Network
	t      *testing.T
	offers map[string]transport.Transfer
}

// A port is the Transport of one node.
type port struct {
	*testNetwork
	name string
}

func (p port) Offer(_ string, transfer transport.Transfer) { p.offers[p.name] = transfer }

func (p port) Fetch(ctx context.Context, from, _ string, argument []byte, read func(*bufio.Reader) error) error {
	if p.offers[from] == nil {
		<-ctx.Done()
		return ctx.Err()
	}
	var stream bytes.Buffer
	self, _ := p.Node(p.name)
	out := bufio.NewWriter(&stream)
	if err := errors.Join(p.offers[from](self, argument, out), out.Flush()); err != nil {
		return err
	}
	return read(bufio.NewReader(&stream))
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func newTestNetwork(t *testing.T) *testNetwork {
	g, topology := genesis.Default(time.Now()), config.Topology{Tuning: config.DefaultTuning()}
	g.Chains = g.Chains[:1]
	g.Chains[0].Name = "chain"
	for _, role := range config.Roles {
		topology.Nodes = append(topology.Nodes, config.Node{Name: string(role), Role: role})
	}
	topology.Nodes = append(topology.Nodes, config.Node{Name: "silent", Role: config.Sequencer},
		config.Node{Name: "third", Role: config.Sequencer}, config.Node{Name: "chain.standby", Role: config.ChainRole})
	for i := range topology.Nodes {
		topology.Nodes[i].HTTP, topology.Nodes[i].Peer = "127.0.0.1:1", "127.0.0.1:1"
	}
	n := &testNetwork{must(config.Create(t.TempDir(), g, topology)), t, map[string]transport.Transfer{}}
	n.supplyAs("sequencer")
	Relay(port{n, "settlement"}, n.Network)
	Relay(port{n, "chain.standby"}, n.Network)
	return n
}

func (n *testNetwork) supplyAs(name string) {
	Supply(port{n, name}, n.Network, must(n.Identity(name)), func(want *protocol.WantOverdueLegs) (*protocol.OverdueLegs, error) {
		return &protocol.OverdueLegs{Legs: []protocol.Legs{{After: want.From, Txs: [][]byte{[]byte("a true leg")}}}}, nil
	})
}

// fetch returns how many answers a node takes from a relay.
func (n *testNetwork) fetch(asker, relay string) (answers int, err error) {
	err = Fetch(n.t.Context(), port{n, asker}, n.Network, must(n.Identity(asker)), relay, n.Genesis.Chains[0].ChainID,
		protocol.Cursor{Block: 7}, func(*protocol.OverdueLegs) { answers++ })
	return answers, err
}

func TestAMemberOrATwinRelaysLegsOnlyToTheirChainAndAtABoundedRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC))) // The bubble begins too early for a genesis.
		n := newTestNetwork(t)
		for _, relay := range []string{"settlement", "chain.standby"} {
			if answers, err := n.fetch("chain", relay); answers != 1 || err != nil {
				t.Errorf("through %s, %d answers came, and %v", relay, answers, err)
			}
		}
		for _, source := range []string{"settlement", "sequencer"} {
			if _, err := n.fetch("gateway", source); !errors.Is(err, transport.ErrForbidden) {
				t.Errorf("a gateway that asks %s gets %v", source, err)
			}
		}
		n.supplyAs("silent")
		n.supplyAs("third")
		if answers, err := n.fetch("chain", "settlement"); answers != 3 || err != nil {
			t.Errorf("with all sequencers up, %d answers came, and %v", answers, err)
		}
		if _, err := n.fetch("chain", "settlement"); !errors.Is(err, errTooSoon) {
			t.Errorf("a second question at once gets %v", err)
		}
	})
}

func TestARelayCannotForgeLegs(t *testing.T) {
	type forgery func(n *testNetwork, want *protocol.WantOverdueLegs, ask func() *protocol.SignedLegs) *protocol.SignedLegs
	for name, forge := range map[string]forgery{
		"another leg": func(_ *testNetwork, want *protocol.WantOverdueLegs, ask func() *protocol.SignedLegs) *protocol.SignedLegs {
			signed := ask()
			fake := &protocol.OverdueLegs{Legs: []protocol.Legs{{After: want.From, Txs: [][]byte{[]byte("a fake leg")}}}}
			signed.Encoded = protobuf.Encode(must(encrypt(want.Key, fake)))
			return signed
		},
		"its own signature": func(n *testNetwork, want *protocol.WantOverdueLegs, ask func() *protocol.SignedLegs) *protocol.SignedLegs {
			signed := ask()
			signed.Certificate, signed.Signature = must(n.Identity("settlement")).Sign(signed.Text(n.Genesis.Hash(), want))
			return signed
		},
		"an earlier answer": func(_ *testNetwork, want *protocol.WantOverdueLegs, ask func() *protocol.SignedLegs) *protocol.SignedLegs {
			want.Nonce++
			return ask()
		},
		"another question": func(_ *testNetwork, want *protocol.WantOverdueLegs, ask func() *protocol.SignedLegs) *protocol.SignedLegs {
			want.From.Block++
			return ask()
		},
	} {
		n := newTestNetwork(t)
		n.offers["settlement"] = func(_ config.Node, argument []byte, w io.Writer) error {
			want, signed := new(protocol.WantOverdueLegs), new(protocol.SignedLegs)
			must(want, protobuf.Decode(argument, want))
			read := func(in *bufio.Reader) error { return protobuf.Read(in, signed) }
			return protobuf.Write(w, forge(n, want, func() *protocol.SignedLegs {
				return must(signed, port{n, "settlement"}.Fetch(t.Context(), "sequencer", "", protobuf.Encode(want), read))
			}))
		}
		if answers, err := n.fetch("chain", "settlement"); answers > 0 || !errors.Is(err, ErrForged) {
			t.Errorf("with %s, %d answers are taken, and the error is %v", name, answers, err)
		}
	}
}

func TestOnlyItsChainCanReadALegThatIsNotDue(t *testing.T) {
	n := newTestNetwork(t)
	for owner, wantErr := range map[string]error{"chain": nil, "settlement": transport.ErrForbidden} {
		want, signed, legs := &protocol.WantOverdueLegs{ChainID: n.Genesis.Chains[0].ChainID}, new(protocol.SignedLegs), new(protocol.OverdueLegs)
		key := must(addKey(n.Network, must(n.Identity(owner)), want))
		read := func(in *bufio.Reader) error { return protobuf.Read(in, signed) }
		err := port{n, "settlement"}.Fetch(t.Context(), "sequencer", "", protobuf.Encode(want), read)
		if !errors.Is(err, wantErr) || bytes.Contains(signed.Encoded, []byte("a true leg")) {
			t.Fatalf("with a key of %s, the relay sees %q, and %v", owner, signed.Encoded, err)
		}
		if err == nil && len(must(decrypt(key, must(legs, protobuf.Decode(signed.Encoded, legs)).Encrypted)).Legs) != 1 {
			t.Error("the chain cannot read its leg")
		}
	}
}
