package witness

import (
	"reflect"
	"testing"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
)

type lastMessage struct{ sent any }

func (l *lastMessage) Send(_ string, message any) { l.sent = message }

func TestWhatAGatewayVouchesFor(t *testing.T) {
	at := func(index uint64) protocol.Basis { return protocol.Basis{Term: 2, Index: index} }
	first, later := &protocol.Heartbeat{Epoch: 2, Applied: at(4), LogEnd: at(6)}, &protocol.Heartbeat{Epoch: 2, Applied: at(5), LogEnd: at(9)}
	empty, hangUp := &protocol.Heartbeat{Epoch: 2}, &protocol.Disconnected{}
	a := []string{"a"}
	for name, test := range map[string]struct {
		fromA []any
		want  protocol.PassedOn
	}{
		"only the first log's end counts": {[]any{first, later, &protocol.WantPassedOn{Ticket: 7}}, protocol.PassedOn{Basis: at(6), Sequencers: a}},
		"a has not asked yet":             {[]any{first, hangUp}, protocol.PassedOn{Basis: at(6), Sequencers: a, Unsettled: a}},
		"a has an empty log":              {[]any{empty, hangUp}, protocol.PassedOn{Unsettled: a}},
	} {
		var net lastMessage
		w := New(&net)
		for _, message := range test.fromA {
			w.Receive("a", message)
		}
		w.Receive("b", &protocol.WantPassedOn{Ticket: 7, LogEnd: at(9)})
		if test.want.Ticket = 7; !reflect.DeepEqual(net.sent, &test.want) {
			t.Errorf("%s: the answer is %+v, want %+v", name, net.sent, test.want)
		}
	}
}

func TestAGatewayRequiresNoEntryThatOnlyOneOfThreeSequencersHad(t *testing.T) {
	committed := protocol.Basis{Term: 2, Index: 4}
	var net lastMessage
	w := New(&net)
	w.Receive("a", &protocol.Heartbeat{Epoch: 2, Applied: committed, LogEnd: protocol.Basis{Term: 2, Index: 6}})
	w.Receive("b", &protocol.Heartbeat{Epoch: 2, Applied: committed, LogEnd: committed})
	w.Receive("c", &protocol.Heartbeat{Epoch: 2, Applied: committed, LogEnd: committed})
	for _, restarted := range []string{"a", "b", "c"} {
		w.Receive(restarted, &protocol.WantPassedOn{Ticket: 7, LogEnd: committed})
	}
	if want := (&protocol.PassedOn{Ticket: 7, Basis: committed, Sequencers: []string{"b", "c"}}); !reflect.DeepEqual(net.sent, want) {
		t.Errorf("the answer is %+v, want %+v", net.sent, want)
	}
}
