// Package machinetest runs a chain's state machine for the tests of the packages around it.
package machinetest

import (
	"bufio"
	"bytes"
	"cmp"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/chain/chaintest"
	"github.com/keelhaul/keelhaul/internal/chain/machine"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/promise"
)

// An Rig runs one chain among its peers. It is the chain's protocol.Sender, Store and Log.
type Rig struct {
	*machine.Chain
	*chaintest.Peers
	// State is the chain's, also while that has not checked it.
	State *machine.State
	// Store takes the log records in place of the peers, unless it is nil.
	Store interface{ Append(record []byte) uint64 }

	rebuilt func(*machine.State) // the callback of the last Rebuild
}

// NewRig returns a chain that has just started, on an empty disk.
func NewRig(t testing.TB) *Rig {
	r := new(Rig)
	r.Peers = chaintest.NewPeers(t, r)
	r.Restart(machine.NewState(r.Genesis, 0))
	return r
}

// NewReadyRig returns a chain that is sealing, and has no legs yet.
func NewReadyRig(t testing.TB) *Rig {
	r := NewRig(t)
	r.Greet()
	chaintest.Want(t, "the chain is ready", r.Ready(), true)
	return r
}

// Restart replaces the chain with one that has just started from a state.
func (r *Rig) Restart(s *machine.State) { r.Chain, r.State = machine.New(r.Topology(), s, r, r), s }

// Resume is restart, after which the chain is sealing.
func (r *Rig) Resume(s *machine.State) {
	counts := r.Counts
	r.Restart(s)
	r.Counts = counts
	r.Greet()
	chaintest.Want(r.T, "the chain is ready", r.Ready(), true)
}

// FinalNumber returns the last final block.
func (r *Rig) FinalNumber() promise.BlockNumber { return r.State.LastFinal() }

// HashAt returns the hash of a sealed block, or zero if that is not in memory.
func (r *Rig) HashAt(number promise.BlockNumber) common.Hash {
	return cmp.Or(r.State.Block(number), new(machine.Block)).Hash
}

// Append implements machine.Store.
func (r *Rig) Append(record []byte) uint64 {
	if r.Store != nil {
		return r.Store.Append(record)
	}
	return r.Peers.Append(record)
}

// Rebuild implements machine.Store.
func (r *Rig) Rebuild(_ machine.RebuildTarget, done func(*machine.State)) { r.rebuilt = done }

// BeginRebuild tells the chain of a final block that it lacks.
func (r *Rig) BeginRebuild() {
	r.SettlementStatusWithHash(r.Sealed()+1, common.Hash{1}, r.Sealed()+1)
	chaintest.Want(r.T, "a rebuild has begun", r.rebuilt != nil, true)
}

// EndRebuild gives the chain the state at the genesis, and makes it seal again.
func (r *Rig) EndRebuild() {
	r.State = machine.NewState(r.Genesis, 0)
	r.rebuilt(r.State)
	r.Greet()
	chaintest.Want(r.T, "the chain is ready", r.Ready(), true)
}

// Seal has a sequencer close the next block, and runs until it is sealed, durable and copied.
func (r *Rig) Seal() *machine.Block {
	next := r.Sealed() + 1
	for r.Deliver("a", &protocol.Ping{Closed: next}); r.Sealed() < next; {
		r.Run(chaintest.Tick)
	}
	r.Synced()
	r.Copied("l1", 1, r.Sealed())
	return r.State.Head()
}

// Sealed returns the number of the last sealed block.
func (r *Rig) Sealed() promise.BlockNumber { return r.State.Head().Header.Number }

// Restore builds a new state from a checkpoint, which may be empty, and the rig's log records.
func (r *Rig) Restore(checkpoint []byte) (*machine.State, error) {
	return machine.Restore(r.Genesis, 0, bufio.NewReader(bytes.NewReader(checkpoint)), r)
}
