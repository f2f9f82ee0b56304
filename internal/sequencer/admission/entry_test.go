package admission

import (
	"math"
	"reflect"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/rlp"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
)

func FuzzBlockWindowsDecodeAsByReflection(f *testing.F) {
	held := []protocol.Cursor{{Block: 7, Next: math.MaxUint32}, {Block: 300}}
	for _, windows := range [][]BlockWindow{
		nil,
		{{}},
		{{First: 1, SealHeight: 1 << 40, Healthy: true, HeldAfter: 3, Due: 200, Held: held}, {Due: 9}},
		{{Executed: protocol.Executed{Sealed: 5}}, {Credited: protocol.Credited{After: 4, Through: 5, Sums: "sums"}}},
	} {
		encoded, _ := rlp.EncodeToBytes(windows)
		f.Add(encoded)
		for i := range encoded {
			changed := slices.Clone(encoded)
			changed[i]++
			f.Add(changed)
		}
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var got BlockWindows
		var want []BlockWindow
		err := rlp.DecodeBytes(data, &got)
		wellFormed := rlp.DecodeBytes(data, &want) == nil && len(want) <= genesis.MaxChains
		if (err == nil) != wellFormed {
			t.Fatalf("%x: got the error %v; well formed: %t", data, err, wellFormed)
		}
		for i := range want {
			if len(want[i].Held) == 0 {
				want[i].Held = nil
			}
		}
		if wellFormed && !reflect.DeepEqual([]BlockWindow(got), want) {
			t.Fatalf("%x: got %v, want %v", data, got, want)
		}
	})
}
