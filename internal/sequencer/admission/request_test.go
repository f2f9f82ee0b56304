package admission

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/promise"
)

func TestNoPromiseIsForABlockAfterTheLastAcceptableOne(t *testing.T) {
	r := newRig(t)
	bundle := r.request(spend{chain: ferrow, from: 1}, spend{chain: quay, from: 1})
	bundle.LastBlock = r.windows[ferrow].First - 1
	if d := r.ask(bundle); d.Refusal != refusal.BlockFull {
		t.Errorf("after its last block has closed, the bundle got %+v", d)
	}
	bundle.LastBlock++
	r.windows[quay].First++ // The limit is on the first transaction's chain alone.
	if d := r.ask(bundle); d.Batch == nil {
		t.Errorf("while its last block is open, the bundle got %+v", d)
	}
}

// Guarantees: G12.
func TestACopyOfARefusedRequestIsNotAdmittedBehindALaterRequest(t *testing.T) {
	r := newRig(t)
	first, second := r.request(spend{chain: quay, from: 1}), r.request(spend{chain: ferrow, from: 1})
	first.Origin, second.Origin = protocol.Origin{Run: 7, Number: 1}, protocol.Origin{Run: 7, Number: 2}
	r.apply(Entry{Pauses: []Pause{{Chain: quay, Paused: true}}})
	for range 2 {
		if a, b := r.ask(first), r.ask(second); a.Refusal != refusal.ChainLagging || b.Sequence() != 1 {
			t.Fatalf("with Quay paused, got %+v and %+v", a, b)
		}
	}
	r.apply(Entry{Pauses: []Pause{{Chain: quay}}})
	if err := r.store.Save(r.last(), 1, r.Checkpoint()); err != nil {
		t.Fatal(err)
	}
	r.restart()
	if d := r.ask(first); d.Refusal != refusal.Unavailable {
		t.Errorf("the copy got %+v", d)
	}
	first.Origin.Number = 3
	if d := r.ask(first); d.Batch == nil {
		t.Errorf("the client's next attempt got %+v", d)
	}
}

// TestACopyThatWasOnItsWayIsNotAdmittedAfterARefusalElsewhere has the first gateway's copy reach the log last.
func TestACopyThatWasOnItsWayIsNotAdmittedAfterARefusalElsewhere(t *testing.T) {
	r := newRig(t)
	delayed := r.request(spend{chain: quay, from: 1})
	delayed.ExpiresAtMs = uint64(r.genesis.SealMs(quay, 3))
	retry := *delayed
	delayed.Origin, retry.Origin = protocol.Origin{Run: 7, Number: 1}, protocol.Origin{Run: 8, Number: 1}
	r.apply(Entry{Pauses: []Pause{{Chain: quay, Paused: true}}})
	if d := r.ask(&retry); d.Refusal != refusal.ChainLagging {
		t.Fatalf("with Quay paused, got %+v", d)
	}
	r.apply(Entry{Pauses: []Pause{{Chain: quay}}})
	last := r.apply(Entry{TimeMs: retry.ExpiresAtMs + 1, Frames: [][]byte{protocol.AppendRequest(nil, &retry)}})[0]
	if d := r.ask(delayed); last.Refusal != refusal.Expired || d.Refusal != refusal.Expired {
		t.Errorf("the client's last attempt got %+v, and then the copy got %+v", last, d)
	}
}

func TestAPlainTransactionLeadsToItsNewestPromiseWhateverTheSalt(t *testing.T) {
	r := newRig(t)
	plain, salted := r.request(spend{from: 1}), r.request(spend{from: 1})
	salted.Salt = common.Hash{1}
	promised := r.ask(salted)
	id := promise.RequestID([]common.Hash{plain.Txs[0].Hash}, common.Hash{})
	for _, request := range []*protocol.Request{plain, {Kind: protocol.KindReceipt, ID: id}} {
		if d := r.ask(request); d.Batch != nil {
			t.Errorf("a request for one salt got the promise of another: %+v", d)
		}
		request.AnySalt = true
		if d := r.ask(request); d.Batch == nil || d.Sequence() != promised.Sequence() {
			t.Errorf("a request for any salt got %+v", d)
		}
	}
}
