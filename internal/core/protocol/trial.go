package protocol

import (
	"math"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/wire"
	"github.com/keelhaul/keelhaul/promise"
)

// A Demand is a request's option mustSucceed.
type Demand uint8

// These are the demands.
const (
	// MayRevert asks for no trial.
	MayRevert Demand = iota
	// MustSucceed accepts, on a busy chain, that other legs come between the trial and the promise.
	MustSucceed
	// MustSucceedExactly accepts no leg in between.
	MustSucceedExactly
)

// A Trial is what a gateway has found by running a request's legs on the promised state of its EVM chains. The book executes
// nothing. It admits the request only if the trial has succeeded, and still holds.
type Trial struct {
	// HasFailed is also set if no trial could be made. The book then only looks for another refusal, or an earlier promise.
	HasFailed bool
	// IsLast says that the gateway will make no further trial, unless the request waits. Only a request that may wait has it.
	IsLast  bool
	Watches Watch
	Chains  []TriedChain
}

// A Watch says which later legs on its chains outdate a trial. Another block than the tried one always does.
type Watch uint8

// These are the watches.
const (
	WatchAll        Watch = iota
	WatchContracts        // those of WatchRecipients, and the legs that name one of TriedChain.Contracts anywhere
	WatchRecipients       // the legs that have the recipient of one of the request's own
	WatchNone
)

// A TriedChain says on which state a request's legs on one chain were tried.
type TriedChain struct {
	ChainID uint64
	// After is the end of the legs that the state had.
	After Cursor
	// Block is the one in which the legs ran.
	Block promise.BlockNumber
	// Contracts are the first that have logged something, such as a pool and its tokens.
	Contracts []common.Address
}

// MaxTriedContracts bounds TriedChain.Contracts.
const MaxTriedContracts = 8

// MaxTrialsAfterWaitMs bounds how long after the longest wait in the book a gateway still sends a request that it has tried again.
const MaxTrialsAfterWaitMs = 4500

const trialHasFailed, trialIsLast = 1, 2

func appendTrial(b []byte, t *Trial) []byte {
	b = wire.AppendUint(wire.AppendUint(b, flagIf(t.HasFailed, trialHasFailed)|flagIf(t.IsLast, trialIsLast)), uint64(t.Watches))
	b = wire.AppendUint(b, uint64(len(t.Chains)))
	for _, c := range t.Chains {
		for _, n := range [...]uint64{c.ChainID, uint64(c.After.Block), uint64(c.After.Next), uint64(c.Block), uint64(len(c.Contracts))} {
			b = wire.AppendUint(b, n)
		}
		for _, address := range c.Contracts {
			b = append(b, address[:]...)
		}
	}
	return b
}

func readTrial(in *wire.Reader) *Trial {
	flags := in.UpTo(trialHasFailed | trialIsLast)
	t := &Trial{HasFailed: flags&trialHasFailed != 0, IsLast: flags&trialIsLast != 0, Watches: Watch(in.UpTo(uint64(WatchNone)))}
	for range in.UpTo(promise.MaxLegs) {
		c := TriedChain{
			ChainID: in.Uint(),
			After:   Cursor{promise.BlockNumber(in.Uint()), promise.Position(in.UpTo(math.MaxUint32))},
			Block:   promise.BlockNumber(in.Uint()),
		}
		for range in.UpTo(MaxTriedContracts) {
			c.Contracts = append(c.Contracts, in.Address())
		}
		t.Chains = append(t.Chains, c)
	}
	return t
}
