package gateway

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/valyala/fastjson"

	"github.com/keelhaul/keelhaul/internal/core/ethtx/txtest"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/promise"
)

func TestABundlesLimitsBecomeMaxBlocksAhead(t *testing.T) {
	genesis := genesis.Default(time.Unix(1000, 0))
	now := time.Unix(1021, 700e6) // Block 10 has sealed, and the cut-off of block 11 has passed.
	tx := txtest.Transfer(genesis.Chains[0].ChainID, 0)
	lastBlocks := map[string]promise.BlockNumber{
		`"blockNumber":"0xb"`: 0xb, `"blockNumber":"0xc"`: 0xc, `"blockNumber":"0xd"`: 0xd,
		`"blockNumber":"0xffff"`: 0xffff, `"maxTimestamp":1030`: 15, `"maxTimestamp":1029,"blockNumber":"0xffff"`: 14,
	}
	// The table below holds the expected maxBlocksAhead, or one of these two values.
	const malformed, lookup = -1, 0
	for members, want := range map[string]int{
		`"revertingTxHashes":[],"minTimestamp":1021,"maxTimestamp":0,"replacementUuid":null`: 3,

		`"blockNumber":"0xb"`: 1, `"blockNumber":"0xc"`: 1, `"blockNumber":"0xd"`: 2, `"blockNumber":"0xffff"`: 8,
		`"maxTimestamp":1030`: 4, `"maxTimestamp":1029,"blockNumber":"0xffff"`: 3,
		`"blockNumber":"0xa"`: lookup, `"maxTimestamp":1021`: lookup,
		`"blockNumber":"latest"`: malformed, `"minTimestamp":1022`: malformed, `"replacementUuid":"a"`: malformed,
	} {
		param := fastjson.MustParse(fmt.Sprintf(`{"txs":["%#x"],%s}`, must(tx.MarshalBinary()), members))
		r, hasSealed, err := readBundle(genesis, []*fastjson.Value{param}, now, 500*time.Millisecond)
		ok := errors.Is(err, refusal.Malformed)
		if want == lookup {
			ok = err == nil && hasSealed
		} else if want > 0 {
			ok = err == nil && !hasSealed && r.MaxBlocksAhead == uint64(want) &&
				r.LastBlock == lastBlocks[members]
		}
		if !ok {
			t.Errorf("%s: got %+v, %v", members, r, err)
		}
	}
}

func TestABundleThatPermitsNoRevertIsRefusedOnAnEVMChain(t *testing.T) {
	g := genesis.Default(time.Now())
	g.Chains[0].UseEVM()
	g.Chains[0].BaseFee = genesis.EVMBaseFee
	tx := txtest.Transfer(g.Chains[0].ChainID, 0)
	for list, want := range map[string]error{"[]": refusal.Malformed, fmt.Sprintf("[%q]", tx.Hash().Hex()): nil, "null": nil} {
		param := fastjson.MustParse(fmt.Sprintf(`{"txs":["%#x"],"revertingTxHashes":%s}`, must(tx.MarshalBinary()), list))
		if _, _, err := readBundle(g, []*fastjson.Value{param}, time.Now(), 0); !errors.Is(err, want) {
			t.Errorf("%s: got %v", list, err)
		}
	}
}

func TestAQuickChainGivesAWalletAllItsBlocks(t *testing.T) {
	g := genesis.Default(time.Now())
	tx := txtest.Transfer(g.Chains[0].ChainID, 0)
	param := fastjson.MustParse(fmt.Sprintf(`{"txs":["%#x"],"blockNumber":"0xffff"}`, must(tx.MarshalBinary())))
	for slotMs, want := range map[int64]uint64{1900: 8, 1000: 8, 250: 0} { // With 250 ms, 0 stands for more than 8.
		g.Chains[0].SlotMs = slotMs
		if r, _, err := readBundle(g, []*fastjson.Value{param}, time.Now(), 0); err != nil || r.MaxBlocksAhead != want {
			t.Errorf("slots of %d ms: got %+v, %v", slotMs, r, err)
		}
	}
}
