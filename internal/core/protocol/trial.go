package protocol

import (
	"math"

	"github.com/keelhaul/keelhaul/internal/core/wire"
	"github.com/keelhaul/keelhaul/promise"
)

// A Demand is a request's option mustSucceed.
type Demand uint8

// These are the demands.
const (
	// MayRevert asks for no trial.
	MayRevert Demand = iota
	// MustSucceed accepts, on a busy chain, that legs for other recipients come between the trial and the promise.
	MustSucceed
	// MustSucceedExactly accepts no leg in between.
	MustSucceedExactly
)

// A Trial is what a gateway has found by running a request's legs on the promised state of its EVM chains. The book executes
// nothing. It admits the request only if the trial has succeeded, and still holds.
type Trial struct {
	// HasFailed is also set if no trial could be made. The book then only looks for another refusal, or an earlier promise.
	HasFailed bool
	// WatchesAll means that any later leg on one of Chains outdates the trial. Otherwise only a leg does that has the recipient
	// of one of the request's own.
	WatchesAll bool
	Chains     []TriedChain
}

// A TriedChain says on which state a request's legs on one chain were tried.
type TriedChain struct {
	ChainID uint64
	// After is the end of the legs that the state had.
	After Cursor
	// Block is the one in which the legs ran.
	Block promise.BlockNumber
}

func appendTrial(b []byte, t *Trial) []byte {
	b = wire.AppendUint(wire.AppendUint(b, flagIf(t.HasFailed, 1)), flagIf(t.WatchesAll, 1))
	b = wire.AppendUint(b, uint64(len(t.Chains)))
	for _, c := range t.Chains {
		for _, n := range [...]uint64{c.ChainID, uint64(c.After.Block), uint64(c.After.Next), uint64(c.Block)} {
			b = wire.AppendUint(b, n)
		}
	}
	return b
}

func readTrial(in *wire.Reader) *Trial {
	t := &Trial{HasFailed: readFlag(in), WatchesAll: readFlag(in)}
	for range in.UpTo(promise.MaxLegs) {
		t.Chains = append(t.Chains, TriedChain{
			ChainID: in.Uint(),
			After:   Cursor{promise.BlockNumber(in.Uint()), promise.Position(in.UpTo(math.MaxUint32))},
			Block:   promise.BlockNumber(in.Uint()),
		})
	}
	return t
}
