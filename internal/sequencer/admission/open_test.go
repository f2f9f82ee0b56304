package admission

import (
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/promise"
)

func (r *rig) wantOpen(sender byte, want ...promise.Sequence) {
	r.Helper()
	var got []promise.Sequence
	for open, from := r.OpenPromises(nil), promise.Sequence(0); from < open.Next; {
		page, isComplete := open.Of(common.Address{sender}, from, open.Next, 1, 1<<20)
		if !isComplete || len(page.Sequences) > 1 {
			r.Fatalf("a page of sender %d has %v, and whether it is complete is %t", sender, page.Sequences, isComplete)
		}
		got, from = append(got, page.Sequences...), page.Next
	}
	if !slices.Equal(got, want) {
		r.Fatalf("sender %d has the open promises %v; want %v", sender, got, want)
	}
}

func (r *rig) wantOpenUnknown() {
	r.Helper()
	if page, isComplete := r.OpenPromises(nil).Of(common.Address{9}, 0, r.NextSequence, 10, 1<<20); isComplete {
		r.Fatalf("the book takes %v for all open promises", page.Sequences)
	}
}

// Guarantees: G54.
func TestASendersPromisesAreOpenUntilTheirVerdicts(t *testing.T) {
	r := newRig(t)
	r.promised(spend{from: 1})
	r.promised(spend{from: 1, nonce: 1, chain: ferrow}, spend{from: 2, chain: quay})
	r.promised(spend{from: 3, chain: quay}, spend{from: 2, chain: ferrow})
	r.wantOpen(1, 1, 2)
	r.wantOpen(2, 2, 3)
	r.wantOpen(4)

	r.status.Chains[ferrow].Final, r.status.Chains[ferrow].Inclusions = 5, []protocol.Inclusion{{Block: 5, End: 3, FinalAt: 2}}
	r.apply(Entry{Settlement: &r.status})
	r.wantOpen(1, 1, 2) // The record lacks the statements.
	r.sendStatus()
	r.wantOpen(1, 2)
	r.wantOpen(2, 2, 3) // Its own leg of the second is final.

	r.save(0)
	r.restart()
	r.wantOpenUnknown()
	r.status.Height = 100
	r.sendStatus()
	r.wantOpen(2)

	r.apply(Entry{Override: &Override{NextSequence: 1000, Closed: []promise.BlockNumber{9, 9}}})
	r.wantOpenUnknown()
}

// Guarantees: G54.
func TestAChainThatHasLeftHoldsUpNoListOfOpenPromises(t *testing.T) {
	r := newRig(t)
	r.changeChains(func(chains []genesis.Chain) []genesis.Chain {
		chains[quay].ClosedAt, chains[quay].RemovedAt = 1e6, 1e6+2 // A successor keeps its predecessor's heights.
		return chains
	})
	r.apply(Entry{Override: &Override{NextSequence: 1000, Closed: []promise.BlockNumber{9, 9}}})
	r.wantOpenUnknown()
	r.status.Chains[ferrow].Final = 9
	r.sendStatus()
	r.wantOpen(1)
}

func TestABeneficiaryIsNoSender(t *testing.T) {
	r := newRig(t)
	request := r.request(spend{from: 1})
	request.Beneficiary = common.Address{2}
	r.ask(bind(request, 0))
	r.wantOpen(1, 1)
	r.wantOpen(2)
}

// Guarantees: G26.
func TestAHaltedChainMakesNoListOfOpenPromisesDearer(t *testing.T) {
	r := newRig(t)
	r.promised(spend{from: 1, chain: quay})
	open := r.OpenPromises(nil)
	for round := range uint64(10) {
		r.promised(spend{from: 2, nonce: round})
		open = r.OpenPromises(open)
		r.finalize(ferrow, protocol.Inclusion{Block: r.windows[ferrow].First, End: 1})
		r.windows[ferrow].First++
		open = r.OpenPromises(open)
	}
	last := r.promised(spend{from: 2, nonce: 10})
	open = r.OpenPromises(open)
	if len(r.batches) != 12 || len(open.batches) != 2 {
		t.Errorf("a search reads %d of the book's %d batches", len(open.batches), len(r.batches))
	}
	for sender, want := range map[byte]promise.Sequence{1: 1, 2: last.Sequence} {
		if page, _ := open.Of(common.Address{sender}, 0, open.Next, 10, 1<<20); !slices.Equal(page.Sequences, []promise.Sequence{want}) {
			t.Errorf("sender %d has the open promises %v", sender, page.Sequences)
		}
	}
}

func TestAListOfOpenPromisesReadsNoBatchOfOtherSenders(t *testing.T) {
	r := newRig(t)
	r.promised(spend{from: 1})
	own := r.promised(spend{from: 2})
	r.batches[0].statements = nil // Reading it would panic.
	r.wantOpen(2, own.Sequence)
}
