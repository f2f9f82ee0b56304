package protocol

import (
	"fmt"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
)

// These small values are also stored or hashed, as RLP, which knows a field only by its place. A field that is added for
// the messages alone needs the tag rlp:"-".
func TestTheValuesThatDisksHoldKeepTheirFields(t *testing.T) {
	for value, want := range map[any]string{
		new(Header):        "ChainID:uint64 Number:uint64 ParentHash:array TxRoot:array StateDigest:array GasUsed:uint64 GasLimit:uint64 FeeRecipient:array Executed:string DelayMs:uint64 Payments:string",
		new(Cursor):        "Block:uint64 Next:uint32",
		new(Basis):         "Index:uint64 Term:uint64",
		new(Inclusion):     "Block:uint64 End:uint32 Voids:slice FinalAt:uint64 Credits:slice",
		new(Eras):          "Last:uint64 Ticket:uint64 Override:struct Held:struct",
		new(Override):      "Era:uint64 NextSequence:uint64 Closed:slice Founders:slice Voters:slice",
		new(Held):          "Basis:struct Paused:slice",
		new(EraRequest):    "Reached:uint64 Ticket:uint64 Held:struct Override:ptr",
		new(OverrideOrder): "Replaces:uint64 Founders:slice Voters:slice",
	} {
		var stored []string
		for f := range reflect.TypeOf(value).Elem().Fields() {
			if f.Tag.Get("rlp") != "-" {
				stored = append(stored, fmt.Sprint(f.Name, ":", f.Type.Kind()))
			}
		}
		if got := strings.Join(stored, " "); got != want {
			t.Errorf("%T is stored as %q, and disks hold %q; that needs a new version of their format", value, got, want)
		}
	}
}

func TestABlockKeepsItsHash(t *testing.T) {
	g := genesis.Default(time.Unix(1e9, 0))
	header := Header{ChainID: g.Chains[1].ChainID, Number: 7, ParentHash: common.Hash{1}, TxRoot: common.Hash{2},
		StateDigest: common.Hash{3}, GasUsed: 21_000}
	if hash := header.Hash(g).Hex(); hash != "0x8c552105a5e0f403e2b90702c408596193fc220d89f7bd0d030836411dff0e17" {
		t.Errorf("the block's hash has become %s", hash)
	}
}
