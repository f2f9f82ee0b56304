package promise

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/valyala/fastjson"
)

func TestTheCompactReaderAgreesWithTheParser(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	number := func() uint64 { return random.Uint64() >> random.UintN(65) }
	hash := func() common.Hash { return common.Hash{0: byte(random.Uint64()), 31: byte(random.Uint64())} }
	isReadAlike := func(text []byte) bool {
		var compact, parsed Receipt
		if !compact.readCompact(text) {
			return false
		}
		v, err := fastjson.ParseBytes(text)
		if err != nil || parsed.FromJSON(v) != nil || !reflect.DeepEqual(compact, parsed) {
			t.Fatalf("%s is read as %+v, where the parser gives %+v", text, compact, parsed)
		}
		return true
	}
	for _, size := range [][2]int{{0, 0}, {1, 0}, {2, 3}, {MaxLegs, MaxProofLength}, {MaxLegs + 1, 1}, {1, MaxProofLength + 1}} {
		r := Receipt{
			Promise:   Promise{Sequence: Sequence(number()), RequestID: hash(), Beneficiary: common.Address{3}, Deadline: number()},
			Batch:     Batch{Epoch(number()), Sequence(number()), 1<<32 - 1, hash()},
			Signature: Signature{0: 1, 64: 27},
		}
		r.Promise.Penalty.SetUint64(number())
		for range size[0] {
			r.Promise.Legs = append(r.Promise.Legs, Leg{number(), BlockNumber(number()), 1<<32 - 1, hash()})
		}
		for range size[1] {
			r.Proof = append(r.Proof, hash())
		}
		text := r.AppendJSON(nil)
		if fits := size[0] <= MaxLegs && size[1] <= MaxProofLength; isReadAlike(text) != fits {
			t.Errorf("a receipt with %d legs and %d hashes should be read: %t", size[0], size[1], fits)
		}
		for i := 0; i < len(text) && size[0]+size[1] <= 5; i++ {
			isReadAlike(text[:i])
			isReadAlike(slices.Concat(text[:i], text[i+1:]))
			for _, character := range []byte(`0Fg"\,] `) {
				isReadAlike(slices.Concat(text[:i], []byte{character}, text[i:]))
				isReadAlike(slices.Concat(text[:i], []byte{character}, text[i+1:]))
			}
		}
	}
}
