package execution

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/keelhaul/keelhaul/internal/core/api"
	"github.com/keelhaul/keelhaul/internal/core/evm/engineapi"
)

func (r *rig) reads() *Reads {
	return &Reads{engine: r.Engine, marks: newMarkCache(), gasCap: 50e6}
}

// A follower reads a rig's results, with a cursor that passes through its text, as a client's does.
type follower struct {
	*rig
	cursor  *api.ResultCursor
	final   uint64
	results []api.PlacedResult
}

// next reads one page, and describes it.
func (f *follower) next() string {
	page := must(f.reads().ResultsAfter(f.t.Context(), f.cursor, hexutil.Uint64(f.final), f.chain.GetCanonicalHash(f.final)))
	f.cursor = new(api.ResultCursor)
	want(f.t, "the cursor's error", f.cursor.UnmarshalText(must(page.Next.MarshalText())), nil)
	var words []string
	if page.RemovedFrom != 0 {
		words = append(words, fmt.Sprintf("removed:%d", page.RemovedFrom))
	}
	for _, result := range page.Results {
		var placed api.PlacedResult
		want(f.t, "the result's error", json.Unmarshal(result.Encoded, &placed), nil)
		words, f.results = append(words, fmt.Sprintf("%d.%d", placed.BlockNumber, placed.Position)), append(f.results, placed)
	}
	if !page.IsAtHead {
		words = append(words, "elsewhere")
	}
	return strings.Join(append(words, fmt.Sprintf("final:%d", page.FinalBlock)), " ")
}

// Guarantees: G60.
func TestAReaderIsToldOfEachChangeOfItsResults(t *testing.T) {
	const logBalance = "60b060981b315f5fa1" // It logs Bob's balance.
	for name, c := range map[string]struct {
		// change returns block 1 as it is sealed, and block 2 as it is then fed.
		change func(one, two engineapi.Block) (_, _ engineapi.Block)
		want   string
	}{
		"nothing changes": {func(one, two engineapi.Block) (_, _ engineapi.Block) { return one, two }, "final:1"},
		"a leg is lost": {func(one, two engineapi.Block) (_, _ engineapi.Block) {
			one.Legs, two.Legs = one.Legs[:1], nil
			return one, two
		}, "removed:1 1.0 final:1"},
		"a leg is void": {func(one, two engineapi.Block) (_, _ engineapi.Block) {
			one.Legs = []engineapi.Leg{one.Legs[0], {}, one.Legs[1]}
			return one, two
		}, "removed:1 1.0 1.2 2.0 final:1"},
		"the block has one more": {func(one, two engineapi.Block) (_, _ engineapi.Block) {
			one.Legs, two.Legs = append(one.Legs, two.Legs...), nil
			return one, two
		}, "removed:1 1.0 1.1 1.2 final:1"},
		"only a log changes": {func(one, two engineapi.Block) (_, _ engineapi.Block) { return paying(one, bob), two }, "removed:2 2.0 final:1"},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.certain = 2
			f := &follower{rig: r}
			r.feed(r.block(1))
			want(t, "the start", f.next(), "final:0")
			one := r.block(1, r.call(&carol, ""), r.call(&carol, ""))
			leg, _ := r.run(logBalance)
			two := r.block(2, leg)
			r.feed(one, two)
			want(t, "the first page", f.next(), "1.0 1.1 2.0 final:0")
			one, two = c.change(one, two)
			r.seal(one)
			r.feed(two)
			f.final = 1
			want(t, "the page after the seal", f.next(), c.want)
			want(t, "the page after that", f.next(), "final:1")
		})
	}
}

// Guarantees: G60.
func TestAReaderIsToldIfOnlyTheReasonOfAFailureChanges(t *testing.T) {
	const revertWithBalance = "60b060981b315f5260205ffd" // It reverts with Bob's balance.
	for _, laterBlocks := range []uint64{0, keptBlocks} {
		for _, isPaid := range []bool{false, true} {
			r := newRig(t)
			r.certain = 2
			one := r.block(1, r.call(&carol, ""))
			leg, _ := r.run(revertWithBalance)
			two := r.block(2, leg)
			r.feed(one, two)
			f := &follower{rig: r, cursor: api.ResultCursorAt(1)}
			want(t, "the first page", f.next(), "1.0 2.0 final:0")
			page := "final:2"
			if isPaid {
				one, page = paying(one, bob), "removed:2 2.0 final:2"
			}
			r.seal(one)
			r.seal(two)
			for i := range laterBlocks { // Block 2 is then read from the database.
				r.seal(r.block(3 + i))
			}
			r.feed(r.block(3 + laterBlocks))
			f.final = 2
			want(t, fmt.Sprintf("the page after %d more blocks", laterBlocks), f.next(), page)
			want(t, "the page after that", f.next(), "final:2")
		}
	}
}

// Guarantees: G60.
func TestANodeThatIsBehindTakesNothingBack(t *testing.T) {
	ahead, behind := newRig(t), newRig(t)
	ahead.certain, behind.certain = 2, 2
	one, two := ahead.block(1, ahead.call(&bob, ""), ahead.call(&bob, "")), ahead.block(2, ahead.call(&bob, ""))
	ahead.feed(one, two)
	f := &follower{rig: ahead, cursor: api.ResultCursorAt(1)}
	want(t, "the first node's page", f.next(), "1.0 1.1 2.0 final:0")
	f.rig = behind
	for _, legs := range []int{1, 2} {
		behind.feed(behind.block(1, one.Legs[:legs]...))
		want(t, "the other's page", f.next(), "elsewhere final:0")
	}
	two.Legs = append(two.Legs, ahead.call(&bob, ""))
	behind.feed(one, two)
	want(t, "its page once it has caught up", f.next(), "2.1 final:0")
}

func TestStoredBlocksGiveTheSameResultsInBoundedPages(t *testing.T) {
	r := newRig(t)
	r.certain = 1
	live := &follower{rig: r, cursor: api.ResultCursorAt(1)}
	var early *api.ResultCursor
	for number := uint64(1); number <= keptBlocks+2; number++ {
		b := r.block(number, engineapi.Leg{})
		for range 3 {
			leg, _ := r.run("614e205fa0") // It logs 20,000 bytes.
			b.Legs = append(b.Legs, leg)
		}
		r.feed(b)
		if live.next(); early == nil {
			early = live.cursor
		}
		r.seal(b)
	}
	r.feed(r.block(keptBlocks + 3))
	late := &follower{rig: r, cursor: api.ResultCursorAt(1), final: keptBlocks}
	want(t, "the first page", late.next(), "1.1 1.2 1.3 2.1 elsewhere final:1")
	for strings.Contains(late.next(), "elsewhere") {
	}
	want(t, "the results", string(must(json.Marshal(late.results))), string(must(json.Marshal(live.results))))
	resumed := &follower{rig: r, cursor: early}
	want(t, "the page after an old cursor", resumed.next(), "2.1 2.2 2.3 3.1 elsewhere final:0")
}

// Guarantees: G60.
func TestFinalBlocksAreStreamedWhileTheExecutorHasABacklog(t *testing.T) {
	r := newRig(t)
	r.feed(r.block(1))
	f := &follower{rig: r}
	want(t, "the start", f.next(), "final:0")
	r.seal(r.block(1, r.call(&bob, ""))) // The executor ends no later plan.
	r.seal(r.block(2, r.call(&bob, "")))
	f.final = 2
	want(t, "the page", f.next(), "1.0 2.0 final:2")
	want(t, "a new reader's start", (&follower{rig: r, final: 2}).next(), "final:2")
}
