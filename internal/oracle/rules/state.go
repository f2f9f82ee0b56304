// Package rules judges promises. A State is a pure function of the genesis and the settlement record. With the
// packages ledger and record, it is all that a third party must audit. docs/record.md states the rules.
//
// Invariants:
//   - The fold reads no clock, flag or map order, and no history older than the horizon. So its verdicts and digest
//     depend on the genesis and the record alone, and not on what a node happens to retain.
//   - A promise is known by its hash, and is judged once, whether its statement or a claim comes first.
//   - No content of a well-formed block can make the fold overflow or panic.
package rules

import (
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/rlp"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/oracle/ledger"
	"github.com/keelhaul/keelhaul/internal/oracle/record"
	"github.com/keelhaul/keelhaul/promise"
)

// checkpointVersion is the first byte of a checkpoint.
const checkpointVersion = 1

// reach returns how far, in settlement blocks, an honest deadline can lie ahead of the record: the grace period,
// as much again for a stale view, and the farthest block that is promised, with slack. It is 90 by default.
func reach(g *genesis.Genesis) uint64 {
	const slots = genesis.MaxBlocksAhead + 7
	return 2*g.GraceBlocks + uint64((slots*g.SlotMs+g.SettlementBlockMs-1)/g.SettlementBlockMs)
}

// LookbackBlocks returns how many blocks the fold may look back.
func LookbackBlocks(g *genesis.Genesis) uint64 { return g.ClaimWindow + reach(g) }

// A State is the game after one settlement block. It is not safe for concurrent use.
type State struct {
	saved
	genesis *genesis.Genesis
	domain  promise.Domain
	horizon uint64
	tracked map[common.Hash]*tracked
	slashed map[common.Hash]struct{} // pairs of batches
}

// saved is the part of a State that goes into a checkpoint as it is.
type saved struct {
	Genesis      common.Hash
	Height       uint64
	Hash, Digest common.Hash
	Recorded     promise.Sequence // the promise log's last sequence number
	Chains       []tip
	Ledger       *ledger.Ledger

	// Open holds the statements that await a verdict, other than tracked ones: each as its sequence number, 1 if
	// its penalty is reserved or else 0, and the statement. There can be a million, so they hold no pointers.
	Open    []byte
	Tracked []*tracked // in the order of their arrival
	Slashes []slash    // that wait for their victims to be paid

	Signers        []signer
	Nonce          uint64      // of the operator's next move
	LastOperatorTx common.Hash // the digest of its last

	Tally
}

// A Tally counts promises since the genesis.
type Tally struct {
	Pending, Honored, Broken uint64
	Paid                     uint256.Int // at verdicts
}

// A tip is the end of one chain.
type tip struct {
	Final      record.Rollup // whole, so that it outlives pruning
	Inclusions []protocol.Inclusion
}

// A tracked promise is one that is remembered by its hash, because a search of the promise log within the horizon
// might not find it while it can still come again: it was claimed, or its deadline is unusually far away.
type tracked struct {
	Promise  promise.Promise
	Verdict  record.Verdict
	Reserved bool
}

type slash struct {
	Victims  [2]victim
	Reporter common.Address
	Latest   uint64 // the block after which it waits no longer
}

// A victim is enough of a promise to tell whether it is due.
type victim struct {
	Deadline uint64
	Legs     []promise.Leg
}

type signer struct {
	Address      common.Address
	LastDeadline uint64 // it binds the operator to no promise with a later one
}

// active is the LastDeadline of a signer that has not been retired.
const active = math.MaxUint64

// NewState returns the state at block 0.
func NewState(g *genesis.Genesis) *State {
	s := saved{Genesis: g.Hash(), Hash: g.Hash(), Digest: g.Hash(), Ledger: ledger.New(*g.Escrow, *g.Bond)}
	for chain := range g.Chains {
		s.Chains = append(s.Chains, tip{Final: record.Rollup{Header: protocol.GenesisHeader(g, chain)}})
	}
	for _, address := range g.Signers {
		s.Signers = append(s.Signers, signer{address, active})
	}
	return newState(g, s, nil)
}

func newState(g *genesis.Genesis, from saved, slashed []common.Hash) *State {
	s := &State{
		saved: from, genesis: g, domain: g.Domain(), horizon: LookbackBlocks(g),
		tracked: map[common.Hash]*tracked{}, slashed: map[common.Hash]struct{}{},
	}
	for _, t := range s.Tracked {
		s.tracked[t.Verdict.PromiseHash] = t
	}
	for _, pair := range slashed {
		s.slashed[pair] = struct{}{}
	}
	return s
}

type checkpoint struct {
	State    saved
	Accounts []ledger.Account
	Slashed  []common.Hash
}

// Checkpoint encodes the state. Equal states give equal bytes.
func (s *State) Checkpoint() []byte {
	c := checkpoint{s.saved, s.Ledger.Accounts(), slices.SortedFunc(maps.Keys(s.slashed), common.Hash.Cmp)}
	return append([]byte{checkpointVersion}, record.Encode(&c)...)
}

// Restore decodes a checkpoint of the network g.
func Restore(g *genesis.Genesis, encoded []byte) (*State, error) {
	if len(encoded) == 0 || encoded[0] != checkpointVersion {
		return nil, fmt.Errorf("%w: not a checkpoint of version %d", record.ErrDamaged, checkpointVersion)
	}
	var c checkpoint
	if err := rlp.DecodeBytes(encoded[1:], &c); err != nil {
		return nil, fmt.Errorf("%w: checkpoint: %w", record.ErrDamaged, err)
	}
	if c.State.Genesis != g.Hash() || len(c.State.Chains) != len(g.Chains) {
		return nil, fmt.Errorf("%w: the checkpoint is of another network", record.ErrDamaged)
	}
	c.State.Ledger.Restore(c.Accounts)
	return newState(g, c.State, c.Slashed), nil
}

// SettlementStatus returns what sequencers and chains need to know, with all the landings. It shares nothing that changes.
func (s *State) SettlementStatus() *protocol.SettlementStatus {
	backing := s.Ledger.Backing()
	view := &protocol.SettlementStatus{Height: s.Height, Escrow: &backing, Recorded: s.Recorded}
	for i := range s.Chains {
		header := &s.Chains[i].Final.Header
		view.Chains = append(view.Chains, protocol.ChainFinality{Final: header.Number, FinalHash: header.Hash(), Inclusions: slices.Clone(s.Chains[i].Inclusions)})
	}
	for _, signer := range s.Signers {
		if signer.LastDeadline == active {
			view.Signers = append(view.Signers, signer.Address)
		}
	}
	return view
}

// expiry returns the last block in which a promise with that deadline can be claimed.
func (s *State) expiry(deadline uint64) uint64 {
	return min(deadline, math.MaxUint64-s.genesis.ClaimWindow) + s.genesis.ClaimWindow
}

// liability returns what a broken promise costs: its stated penalty, unless that is beyond any collateral.
func liability(p *promise.Promise) uint256.Int {
	if p.Penalty.Gt(&ledger.MaxAmount) {
		return ledger.MaxAmount
	}
	return p.Penalty
}

// OldestNeeded returns the first block that the rules can still ask the History about.
func (s *State) OldestNeeded() uint64 { return s.OldestNeededAt(s.Height) }

// OldestNeededAt returns what OldestNeeded returned when the state was at the given height.
func (s *State) OldestNeededAt(height uint64) uint64 { return max(height, s.horizon) - s.horizon + 1 }
