package settlement

import (
	"encoding/hex"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/crypto"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/checkpoint"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/rules/rulestest"
	"github.com/keelhaul/keelhaul/promise"
)

// askForEras sends a request from a node, and returns the Eras of a status that comes a little later.
func (r *rig) askForEras(from string, request protocol.EraRequest) protocol.Eras {
	r.advance(100*time.Millisecond, nil)
	r.Receive(r.now, from, &protocol.WantSettlementStatus{Eras: &request})
	r.advance(100*time.Millisecond, nil)
	r.Receive(r.now, from, &protocol.WantSettlementStatus{})
	return r.sent[0].(*protocol.SettlementStatus).Eras
}

// signed returns an order that the operator has signed.
func (r *rig) signed(t *testing.T, order protocol.OverrideOrder) *protocol.OverrideOrder {
	must(t, order.Sign(r.genesis, rulestest.OperatorKey))
	return &order
}

func TestEachTicketGetsAnEraOfItsOwn(t *testing.T) {
	r := newRig()
	for i, step := range []struct {
		from    string
		request protocol.EraRequest
		want    protocol.Era
	}{
		{"sequencer-1", protocol.EraRequest{Ticket: 7}, 1},
		{"sequencer-2", protocol.EraRequest{Ticket: 7, Reached: 1}, 1},
		{"sequencer-2", protocol.EraRequest{Ticket: 8}, 2},
		{"sequencer-1", protocol.EraRequest{Ticket: 7}, 3},
		{"sequencer-1", protocol.EraRequest{Ticket: 7, Reached: 9}, 10},
		{"sequencer-1", protocol.EraRequest{Ticket: 9, Reached: protocol.MaxEra}, 10},
		{"sequencer-1", protocol.EraRequest{Ticket: 9, Reached: 1<<64 - 1}, 10},
		{r.genesis.Chains[0].Name, protocol.EraRequest{Ticket: 9}, 10},
	} {
		if eras := r.askForEras(step.from, step.request); eras.Last != step.want {
			t.Fatalf("step %d left era %d, want %d", i, eras.Last, step.want)
		}
	}
}

func TestAnOverrideTakesEffectOnceAndStartsBeyondTheOneBefore(t *testing.T) {
	r := newRig()
	paused := protocol.Held{Basis: protocol.Basis{Index: 5, Term: 1}, Paused: []uint64{r.genesis.Chains[1].ChainID}}
	r.askForEras("sequencer-1", protocol.EraRequest{Held: paused})
	order := protocol.EraRequest{Override: r.signed(t, protocol.OverrideOrder{Founders: []uint64{11, 13}})}
	first := r.askForEras("sequencer-1", order)
	if o := first.Override; o.Era != 1 || o.NextSequence != 1+protocol.MaxUnrecorded || o.Closed[0] != 18 {
		t.Fatalf("the first override is %+v", o)
	}
	order.Held = protocol.Held{Basis: protocol.Basis{Index: 6, Term: 1}} // The old log resumes the chain too late.
	if again := r.askForEras("sequencer-2", order); !reflect.DeepEqual(again, first) || len(again.Held.Paused) != 1 {
		t.Fatalf("a repeated order changed %+v into %+v", first, again)
	}
	second := r.askForEras("sequencer-1", protocol.EraRequest{Reached: 1, Override: r.signed(t, protocol.OverrideOrder{Replaces: 1})})
	if o := second.Override; o.Era != 2 || o.NextSequence != 1+2*protocol.MaxUnrecorded {
		t.Fatalf("the second override is %+v", o)
	}
}

func TestTheCounterOfAnUpgradedLogStartsBeyondEveryDatedTerm(t *testing.T) {
	const lastDatedTerm = (1<<32+1<<28)<<20 - 1
	fromEntry, fromCheckpoint := newRig(), newRig()
	fromEntry.machine.Apply(raftlog.EntryID{Index: 1, Term: 1}, record.Encode(&entry{Version: 3}))
	old := fromCheckpoint.machine.state
	old.Version = oldestVersion
	install, err := fromCheckpoint.machine.Restore(&checkpoint.Reader{Data: record.Encode(&old)})
	must(t, err)
	install()
	for _, r := range []*rig{fromEntry, fromCheckpoint} {
		term := r.askForEras("sequencer-1", protocol.EraRequest{Ticket: 1}).Last.FirstTerm()
		if term <= lastDatedTerm || term >= 1<<53 {
			t.Errorf("the first era begins with term %d", term)
		}
	}
}

func TestAnEndedLogCannotMakeTheRecordJumpOverTheNewOne(t *testing.T) {
	r := newRig()
	next := r.askForEras("sequencer-1", protocol.EraRequest{Override: r.signed(t, protocol.OverrideOrder{})}).Override.NextSequence
	if r.machine.mayJump(&statements{First: next + 1, Jump: true}) || !r.machine.mayJump(&statements{First: next, Jump: true}) {
		t.Errorf("the record may jump beyond %d, or not to it", next)
	}
}

// These types are messages too, and a new field of a message must not change what disks hold.
func TestErasKeepTheirFormatOnDisk(t *testing.T) {
	held := protocol.Held{Basis: protocol.Basis{Index: 7, Term: 8}, Paused: []uint64{9}}
	override := protocol.Override{Era: 3, NextSequence: 4, Closed: []promise.BlockNumber{5}, Founders: []uint64{6}}
	order := &protocol.OverrideOrder{Replaces: 3, Founders: []uint64{4}}
	for want, value := range map[string]any{
		"cf0102c60304c105c106c5c20708c109": &protocol.Eras{Last: 1, Ticket: 2, Override: override, Held: held},
		"cc0102c5c20708c109c303c104":       &protocol.EraRequest{Reached: 1, Ticket: 2, Held: held, Override: order},
	} {
		if got := hex.EncodeToString(record.Encode(value)); got != want {
			t.Errorf("%T is stored as %s, want %s", value, got, want)
		}
	}
}

func TestChainsThatWereAddedCanBePausedToo(t *testing.T) {
	r := newRig()
	grown := *r.machine.genesis
	grown.Chains = append(slices.Clone(grown.Chains), grown.Chains[0])
	r.machine.genesis = &grown
	if !r.isWellFormed(&protocol.EraRequest{Held: protocol.Held{Paused: make([]uint64, len(grown.Chains))}}) {
		t.Error("a request that pauses every chain is dropped")
	}
}

func TestOnlyTheOperatorOrdersAnOverride(t *testing.T) {
	r := newRig()
	operator, _ := crypto.GenerateKey()
	sequencer, _ := crypto.GenerateKey()
	r.genesis.Operator = crypto.PubkeyToAddress(operator.PublicKey)
	var forged, genuine protocol.OverrideOrder
	must(t, forged.Sign(r.genesis, sequencer))
	must(t, genuine.Sign(r.genesis, operator))
	changed := protocol.OverrideOrder{Voters: []string{"sequencer-1"}, Signature: genuine.Signature}
	for i, order := range []*protocol.OverrideOrder{{}, &forged, &changed, &genuine} {
		eras := r.askForEras("sequencer-1", protocol.EraRequest{Override: order})
		if tookEffect := eras.Override.Era > 0; tookEffect != (order == &genuine) {
			t.Fatalf("that order %d took effect is %t", i, tookEffect)
		}
	}
}

func TestOneSequencerCannotUseUpTheEras(t *testing.T) {
	r := newRig()
	r.askForEras("sequencer-1", protocol.EraRequest{Ticket: 7, Reached: protocol.MaxEra - 1})
	if r.askForEras("sequencer-2", protocol.EraRequest{Ticket: 8}).Ticket != 8 {
		t.Fatal("the other sequencers get no era any more")
	}
	for reached := protocol.Era(erasPerLog - 1); reached < protocol.MaxEra; reached *= 2 {
		r.askForEras("sequencer-1", protocol.EraRequest{Ticket: uint64(reached), Reached: reached})
	}
	r.Receive(r.now, "sequencer-1", &protocol.Statements{First: 2, Jump: true, Basis: protocol.Basis{Term: protocol.MaxEra.FirstTerm()}})
	if r.statements != nil {
		t.Error("statements of the last era are taken")
	}
	order := protocol.EraRequest{Reached: protocol.MaxEra - 1, Override: r.signed(t, protocol.OverrideOrder{})}
	if era := r.askForEras("sequencer-1", order).Override.Era; era != erasPerLog+1 {
		t.Errorf("the override has era %d", era)
	}
	if r.askForEras("sequencer-2", protocol.EraRequest{Ticket: 9}).Ticket != 9 {
		t.Error("the new log gets no era")
	}
}
