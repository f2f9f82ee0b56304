package wire_test

import (
	"bytes"
	"reflect"
	"testing"

	"pgregory.net/rapid"

	"github.com/keelhaul/keelhaul/internal/core/wire"
	"github.com/keelhaul/keelhaul/internal/testing/fuzztest"
	"github.com/keelhaul/keelhaul/promise"
)

var statements = rapid.Custom(func(t *rapid.T) promise.Promise {
	p := rapid.Make[promise.Promise]().Draw(t, "promise")
	p.Legs = rapid.SliceOfN(rapid.Make[promise.Leg](), 1, promise.MaxLegs).Draw(t, "legs")
	return p
})

func TestARunOfStatementsIsReadBack(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		run := rapid.SliceOfN(statements, 1, 4).Draw(t, "run")
		var in wire.Reader
		for i := range run {
			in.Rest = wire.AppendStatement(in.Rest, &run[i])
		}
		var got promise.Promise
		for _, want := range run {
			in.Statement(&got, want.Sequence)
			if !reflect.DeepEqual(got, want) {
				t.Fatalf("read %+v, want %+v", got, want)
			}
		}
		if in.Err != nil || in.More() {
			t.Fatalf("%d bytes are left: %v", len(in.Rest), in.Err)
		}
	})
}

func TestAStatementCutShortIsMalformed(t *testing.T) {
	p := statements.Example(1)
	whole := wire.AppendStatement(nil, &p)
	for size := range whole {
		in := wire.Reader{Rest: whole[:size]}
		in.Statement(&p, 1)
		if in.Err == nil {
			t.Fatalf("%d bytes of %d are read", size, len(whole))
		}
	}
}

func FuzzStatement(f *testing.F) {
	for seed := range 5 {
		p := statements.Example(seed)
		f.Add(wire.AppendStatement(nil, &p))
	}
	f.Add(bytes.Repeat([]byte{0xff}, 100))
	f.Fuzz(func(t *testing.T, data []byte) {
		var first, second promise.Promise
		in := wire.Reader{Rest: data}
		fuzztest.LimitAllocations(t, data, func() { in.Statement(&first, 1) })
		if in.Err != nil {
			if in.More() {
				t.Fatal("a loop over More would not end")
			}
			return
		}
		in = wire.Reader{Rest: wire.AppendStatement(nil, &first)}
		in.Statement(&second, 1)
		if in.Err != nil || !reflect.DeepEqual(first, second) || len(first.Legs) > promise.MaxLegs {
			t.Fatalf("%+v became %+v: %v", first, second, in.Err)
		}
	})
}
