package transport

import (
	"bufio"
	"bytes"
	"io"
	"log/slog"
	"net"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
)

// nextPermit is protocol.Permit in a later release, which has added fields, renamed one and removed the others.
type nextPermit struct {
	Zone    string      `pb:"100"`
	Entries []nextEntry `pb:"101"`
	Epoch   uint64      `pb:"1"`
}

type nextEntry struct {
	Digest [32]byte `pb:"1"`
}

// laterRelease returns a release that has changed one message and added another.
func laterRelease(ahead protocol.Version) *release {
	sequencers := []config.Role{config.Sequencer}
	raftTag := thisRelease.tags[reflect.TypeFor[*protocol.Permit]()]
	return newRelease(protocol.NewestVersion+ahead-1, protocol.NewestVersion+ahead, []protocol.Route{
		{Tag: raftTag, Message: nextPermit{}, From: sequencers, To: sequencers},
		{Tag: 60_000, Message: nextEntry{}, From: sequencers, To: sequencers},
	})
}

// A testPeer is a sequencer that listens on a port of its own.
type testPeer struct {
	*Transport
	inbox    chan any
	logLines chan string
}

func (p *testPeer) Write(line []byte) (int, error) {
	p.logLines <- string(line)
	return len(line), nil
}

// newPeers returns a function that starts the sequencers of one network.
func newPeers(t *testing.T) func(name string, own *release, edit func(*config.Network)) *testPeer {
	dir := createNetwork(t, "127.0.0.1:1").Dir
	listeners := map[string]net.Listener{}
	for _, name := range []string{"sequencer", "replica", "third"} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { listener.Close() })
		listeners[name] = listener
	}
	return func(name string, own *release, edit func(*config.Network)) *testPeer {
		network, err := config.Load(dir)
		if err != nil {
			t.Fatal(err)
		}
		for i, node := range network.Nodes {
			if listener := listeners[node.Name]; listener != nil {
				network.Nodes[i].Peer = listener.Addr().String()
			}
		}
		if edit != nil {
			edit(network)
		}
		p := &testPeer{inbox: make(chan any, queueLength), logLines: make(chan string, queueLength)}
		if p.Transport, err = newOfRelease(own, network, name, slog.New(slog.NewTextHandler(p, nil))); err != nil {
			t.Fatal(err)
		}
		t.Cleanup(p.Close)
		go p.Serve(listeners[name], func(_ string, messages []any) {
			for _, message := range messages {
				p.inbox <- message
			}
		})
		return p
	}
}

// greet returns nil if a peer serves an empty transfer.
func (p *testPeer) greet(t *testing.T, peer string) error {
	return p.Fetch(t.Context(), peer, removalsTransfer, nil, func(in *bufio.Reader) error {
		_, err := io.ReadAll(in)
		return err
	})
}

func TestAReleaseTalksToTheNextOne(t *testing.T) {
	start := newPeers(t)
	old, next := start("sequencer", thisRelease, nil), start("replica", laterRelease(1), nil)
	alsoNext := start("third", laterRelease(1), nil)
	expect := func(p *testPeer, want any) {
		t.Helper()
		if got := <-p.inbox; !reflect.DeepEqual(got, want) {
			t.Fatalf("%s got %#v, want %#v", p.self.Name, got, want)
		}
	}
	added := &nextEntry{Digest: [32]byte{1}}
	changed := &nextPermit{Zone: "north", Entries: []nextEntry{*added}, Epoch: 7}
	for _, to := range []string{"sequencer", "third"} {
		next.Send(to, added)
		next.Send(to, changed)
	}
	expect(old, &protocol.Permit{Term: 7}) // A Disconnected would have come first, had the link ended.
	expect(alsoNext, added)
	expect(alsoNext, changed)
	old.Send("replica", &protocol.Permit{Term: 8, Index: 3})
	expect(next, &nextPermit{Epoch: 8})

	const v = protocol.NewestVersion
	got := []protocol.Version{old.Version("replica"), next.Version("sequencer"), next.Version("third"), old.Version("third")}
	if want := []protocol.Version{v, v, v + 1, 0}; !slices.Equal(got, want) {
		t.Errorf("the agreed versions are %v, want %v", got, want)
	}
}

func TestReleasesThatAreTwoApartRefuseEachOtherAndSayWhy(t *testing.T) {
	start := newPeers(t)
	old, later := start("sequencer", thisRelease, nil), start("replica", laterRelease(2), nil)
	if err := later.greet(t, "sequencer"); err == nil || !strings.Contains(err.Error(), "upgrade the peer") {
		t.Errorf("the later release got the error %v", err)
	}
	if err := old.greet(t, "replica"); err == nil || !strings.Contains(err.Error(), "too far from this one") {
		t.Errorf("the old release got the error %v", err)
	}
}

func TestADiallerThatOffersNoVersionIsRefused(t *testing.T) {
	start := newPeers(t)
	start("sequencer", thisRelease, nil)
	dialler := newTransport(t, start("replica", thisRelease, nil).network, "third")
	dialler.release, dialler.tls.NextProtos, dialler.tooOld = new(release), nil, nil
	if (&testPeer{Transport: dialler}).greet(t, "sequencer") == nil {
		t.Error("it was served")
	}
}

func TestAReplicaWithAnotherListOfMembersIsRefused(t *testing.T) {
	for name, edit := range map[string]func(*config.Network){
		"one member fewer": func(n *config.Network) { n.Nodes = n.Nodes[:len(n.Nodes)-1] },
		"another order":    func(n *config.Network) { slices.Reverse(n.Nodes) },
	} {
		start := newPeers(t)
		sequencer, odd := start("sequencer", thisRelease, nil), start("replica", thisRelease, edit)
		if odd.greet(t, "sequencer") == nil {
			t.Fatalf("a replica with %s was served", name)
		}
		if line := <-sequencer.logLines; !strings.Contains(line, `ours="[sequencer replica third]"`) {
			t.Errorf("with %s, the log says %s", name, line)
		}
		if err := (&testPeer{Transport: newTransport(t, odd.network, "chain")}).greet(t, "sequencer"); err == nil {
			t.Errorf("a chain with %s was served", name)
		}
	}
}

// filledMessage returns a route's message with another value in each of its fields.
func filledMessage(route protocol.Route) any {
	var count uint64
	var fill func(v reflect.Value)
	fill = func(v reflect.Value) {
		count++
		switch {
		case v.CanUint():
			v.SetUint(count%255 + 1)
		case v.CanInt():
			v.SetInt(-int64(count%127 + 1))
		case v.Kind() == reflect.Bool:
			v.SetBool(true)
		case v.Kind() == reflect.String:
			v.SetString("text")
		case v.Kind() == reflect.Pointer:
			v.Set(reflect.New(v.Type().Elem()))
			fill(v.Elem())
		case v.Kind() == reflect.Struct:
			for _, field := range v.Fields() {
				fill(field)
			}
		default:
			if v.Kind() == reflect.Slice {
				v.Set(reflect.MakeSlice(v.Type(), 2, 2))
			}
			for i := range v.Len() {
				fill(v.Index(i))
			}
		}
	}
	message := reflect.New(reflect.TypeOf(route.Message))
	fill(message.Elem())
	return message.Interface()
}

func TestEveryFieldOfEveryMessageArrives(t *testing.T) {
	for _, route := range protocol.Routes {
		sent := filledMessage(route)
		in := newEnvelopeReader(bytes.NewReader(appendMessage(nil, sent)))
		got, err := in.message(thisRelease, func(*protocol.Route) bool { return true })
		if err != nil || !reflect.DeepEqual(got, sent) {
			t.Errorf("%+v arrives as %+v, with the error %v", sent, got, err)
		}
	}
}
