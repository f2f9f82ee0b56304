package admission

import (
	"testing"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/promise"
)

func TestTheBookRemembersABrokenPromiseWhoseRequestExpiresMuchLater(t *testing.T) {
	r := newRig(t)
	early, near, unsent := r.untilBlock(1, 100), r.untilBlock(2, 6), r.untilBlock(3, 100)
	r.ask(early)
	r.ask(near)
	r.save(100)
	r.restart()
	r.windows[ferrow].First, r.windows[ferrow].Due = 6, 5
	r.finalize(ferrow, protocol.Inclusion{Block: 5})
	r.save(100)
	r.restart()
	r.windows[ferrow].First = 101
	r.apply(Entry{ElapsedMs: 10 * retryWindowMs})
	for _, request := range []*protocol.Request{early, near, unsent} {
		lookUp := &protocol.Request{Kind: protocol.KindReceipt, ID: request.DeriveID()}
		e := Entry{Windows: r.windows, Frames: [][]byte{protocol.AppendRequest(protocol.AppendRequest(nil, request), lookUp)}}
		r.log = append(r.log, e.Encode())
		r.Apply(r.last(), r.decode(r.last().Index), func(frame *Decisions) {
			if d := frame.List; d[0].Refusal != refusal.Expired || d[0].MayHaveBroken != (request == early) || d[1].MayHaveBroken != (request == early) {
				t.Errorf("the request of %s got %+v", request.Txs[0].From, d)
			}
		})
	}
}

func TestTheBookTellsWhenItWasOverridden(t *testing.T) {
	r := newRig(t)
	atMs := uint64(r.genesis.SealMs(ferrow, 5))
	r.apply(Entry{Override: &Override{NextSequence: 1000, Closed: []promise.BlockNumber{0, 0}}, TimeMs: atMs})
	if d := r.ask(&protocol.Request{Kind: protocol.KindReceipt}); d.OverriddenAtMs != atMs {
		t.Errorf("got %d, want %d", d.OverriddenAtMs, atMs)
	}
}

// isNeverPromised returns the book's word on a request that has expired.
func (r *rig) isNeverPromised(request *protocol.Request) (word bool) {
	e := Entry{Windows: r.windows, Frames: [][]byte{protocol.AppendRequest(nil, request)}}
	r.log = append(r.log, e.Encode())
	r.Apply(r.last(), r.decode(r.last().Index), func(frame *Decisions) { word = frame.List[0].NeverPromised })
	return word
}

func TestTheBookRulesOutABrokenPromiseOnlyIfItKnowsAll(t *testing.T) {
	r := newRig(t)
	early, near, unsent := r.untilBlock(1, 100), r.untilBlock(2, 6), r.untilBlock(3, 100)
	r.ask(early)
	r.ask(near)
	if !r.isNeverPromised(r.untilBlock(3, 1)) {
		t.Error("the book doubts, although no promise has broken")
	}
	r.windows[ferrow].First, r.windows[ferrow].Due = 6, 5
	r.finalize(ferrow, protocol.Inclusion{Block: 5})
	r.save(100)
	r.restart()
	r.windows[ferrow].First = 101
	r.apply(Entry{ElapsedMs: 10 * retryWindowMs})
	for i, request := range []*protocol.Request{early, near, unsent} {
		if word := r.isNeverPromised(request); word != (request == unsent) {
			t.Errorf("request %d was never promised: %t", i, word)
		}
	}
	r.OverriddenIn = 1
	if r.isNeverPromised(unsent) {
		t.Error("the book vouches for what an override may have lost")
	}
	r.OverriddenIn, r.UnbrokenSinceMs = 0, 0
	if r.isNeverPromised(unsent) {
		t.Error("the book vouches for the promises of release 4")
	}
}

func (r *rig) untilBlock(from byte, last promise.BlockNumber) *protocol.Request {
	request := r.request(spend{from: from})
	request.Blocks = []protocol.BlockRange{{ChainID: r.genesis.Chains[ferrow].ChainID, Max: last}}
	return request
}
