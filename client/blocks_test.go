//go:build linux

package client

import (
	"cmp"
	"encoding/json"
	"errors"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
	"github.com/keelhaul/keelhaul/promise"
)

// readCases reads a table that the SDK's tests read too.
func readCases[T any](t *testing.T, name string) (cases []T) {
	text, err := os.ReadFile("../promise/testdata/" + name)
	if err := errors.Join(err, json.Unmarshal(text, &cases)); err != nil {
		t.Fatal(err)
	}
	return cases
}

func rangesOf(rows [][3]uint64) (ranges []BlockRange) {
	for _, row := range rows {
		ranges = append(ranges, BlockRange{row[0], promise.BlockNumber(row[1]), promise.BlockNumber(row[2])})
	}
	return ranges
}

// At the reading, the sequencers' clock shows 700 s, and block 41 of chain 1 closes in 500 ms. Chain 2 has slots of 500 ms, and chain 3 of 12 s.
func TestTheClientNamesTheBlocksThatItsCallerLeavesOut(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		n := network
		n.Chains = []Chain{{ChainID: 1}, {ChainID: 2, Slot: 500 * time.Millisecond}, {ChainID: 3, Slot: 12 * time.Second}}
		for _, c := range readCases[struct {
			Name                   string
			AfterMs, ExpiresAtMs   int64
			OpenBlock              promise.BlockNumber
			HasNoLeader, IsUndated bool
			Chains                 []uint64
			Blocks, Want           [][3]uint64
		}](t, "blocks.json") {
			reading := &clockReading{arrived: time.Now()}
			for id, open := range []promise.BlockNumber{cmp.Or(c.OpenBlock, 41), 164, 7} {
				reading.slots = append(reading.slots, Slot{
					ChainID: uint64(id + 1), OpenBlock: open, Accepting: !c.HasNoLeader,
					Time: time.UnixMilli(700_000), ClosedUntil: started.Add(81_500 * time.Millisecond),
				})
			}
			o := Options{Blocks: rangesOf(c.Blocks)}
			if c.ExpiresAtMs > 0 {
				o.ExpiresAt = time.UnixMilli(c.ExpiresAtMs)
			}
			if c.Chains == nil {
				c.Chains = []uint64{1}
			}
			got := reading.nameBlocks(&n, o, !c.IsUndated, c.Chains, reading.arrived.Add(time.Duration(c.AfterMs)*time.Millisecond))
			if !slices.Equal(got.Blocks, rangesOf(c.Want)) {
				t.Errorf("%s: got %v, want %v", c.Name, got.Blocks, c.Want)
			}
		}
	})
}

func TestARequestWithoutOptionsHasTheSameBlocksInEveryCopy(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		g := newTimedGateway(t, refusal.OutcomeUnknown, refusal.Unavailable, refusal.Expired)
		c := clientOf(g.url)
		c.clockFailed.Store(nil)
		if _, err := c.Promise(t.Context(), txs, Options{}); !errors.Is(err, ErrExpired) {
			t.Fatalf("got %v, want expired", err)
		}
		var blocks []struct{ Min, Max hexutil.Uint64 }
		sent := g.wantEqualCopies(t).Blocks
		if err := json.Unmarshal(sent, &blocks); err != nil || len(blocks) != 2 || blocks[1].Min == 0 || blocks[1].Max < 508 || blocks[1].Max > 520 {
			t.Errorf("while block 501 was open, the request accepted %s", sent)
		}
	})
}

func TestARefusedBundleIsRepeatedWithTheBlocksThatItIsBoundTo(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		g := newTimedGateway(t, refusal.BlockFull)
		c := clientOf(g.url)
		pipeline := c.Pipeline(t.Context(), key)
		pipeline.nonces["ferrow"] = 0
		refused := pipeline.Send(Options{}, Call{Chain: "ferrow"}, Call{Chain: "ferrow"})
		for range 2 {
			if _, err := c.Promise(t.Context(), refused.Txs(), Options{}); !errors.Is(err, ErrBlockFull) {
				t.Fatalf("got %v, want block_full", err)
			}
		}
		if g.wantEqualCopies(t).Blocks == nil {
			t.Error("the bundle names no blocks")
		}
	})
}

func TestARepeatGetsAPromiseThatIsOlderThanItsOwnBlocks(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := clientOf(gateway(t, "keelhaul_promise", receipt()))
		slot := Slot{OpenBlock: 510, Accepting: true, Time: time.Now(), ClosedUntil: network.Seal(promise.Leg{BlockNumber: 509})}
		other := slot
		slot.ChainID, other.ChainID = 1, 2
		c.clock.Store(&clockReading{time.Now(), []Slot{slot, other}})
		if _, err := c.Promise(t.Context(), txs, Options{}); err != nil {
			t.Error(err)
		}
	})
}

func TestAnAbsentNonceIsNotReadAsZero(t *testing.T) {
	for nonce, isUnknown := range map[string]bool{`,"expectedNonce":"0x0"`: false, "": true} {
		sent := new(rpcclient.Error)
		err := json.Unmarshal([]byte(`{"data":{"reason":"nonce_too_low"`+nonce+`}}`), sent)
		if got, _ := errors.AsType[*Error](publicError(sent)); err != nil || got.NonceUnknown != isUnknown {
			t.Errorf("got %#v, %v", got, err)
		}
	}
}

func TestOnlyAPromiseWhoseLegsHaveAllMissedIsCalledBroken(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		p := receipt().Promise
		for _, c := range []struct {
			legs []LegFate
			want Stage
		}{{[]LegFate{LegMissed, LegMissed}, StageBroken}, {[]LegFate{LegMissed, LegOpen}, StagePaid}, {[]LegFate{LegLanded, LegMissed}, StagePaid}} {
			status, err := clientOf(gateway(t, "keelhaul_getTransactionStatus", object{
				"stage": "broken", "paid": "0x1", "legs": c.legs, "receipt": object{"promise": json.RawMessage(p.AppendJSON(nil))},
			})).TransactionStatus(t.Context(), txs[0].Hash())
			if err != nil || status.Stage != c.want {
				t.Errorf("with the legs %v: %+v, %v", c.legs, status, err)
			}
		}
	})
}
