// Package rules judges promises. A State is a pure function of the genesis and the settlement record. Together with the
// packages ledger, transit and record, this package is all that a third party must audit.
//
// Read it together with internal/record/README.md. A comment that says "step N" means that step of the page's section
// "The rules".
//   - state.go has the State, its checkpoint, and the two limits that the section defines first.
//   - apply.go has ApplyBlock, which runs steps 1 to 7, and the code of all steps but step 3.
//   - actions.go has step 3: claims, conflicts and operator transactions.
//   - keys.go replaces the operator's key and retires signers, in step 3.
//   - chains.go adds, changes and removes chains, in steps 3 and 4.
//   - money.go moves ether between the ledger and the chains, and inclusions.go keeps what the sequencers must learn.
//   - withdrawals.go finds users' withdrawals in final blocks, and their promises.
//   - cashbook.go writes the money part of the State as pages, and paid.go lists what has been paid.
//   - splits.go judges the reports of split bundles, in step 3, and lostsplits.go those across an override.
//   - skips.go keeps the receipts claimable that an override has lost, and late.go judges claims beyond every window.
//   - outages.go spares the sureties the penalties of the sequencers' outages.
//   - oldreleases.go has the rules of releases 1 to 4 that differ, for replays.
//   - evidence.go looks legs and statements up in the record, for steps 3 and 4 and for queries.
//   - successor.go judges a predecessor's receipts, by the inheritance that bequeath.go makes; see internal/recovery/README.md.
//
// The code has a few words that internal/record/README.md does not use:
//   - A tracked promise (step 4) is one that the State remembers by its hash. It is forgotten
//     once neither a claim nor its statement can bring it back.
//   - The History is the earlier blocks of the record, as far as the node retains them.
//   - The evidence is all that the rules may consult: the State, the History and the block that is being applied.
//   - An inclusion says which positions of a final rollup block hold a transaction. No rule reads inclusions.
//
// Invariants:
//   - The rules read no clock, flag or map order, and ask the History for no block older than the look-back. So the
//     verdicts and the digest depend on the genesis and the record alone, and not on what a node happens to retain.
//   - A promise is identified by its hash, and is judged once, whether its statement or a claim comes first.
//   - No content of a well-formed block can make the rules overflow or panic.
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
	"github.com/keelhaul/keelhaul/internal/core/page"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/wire"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/ledger"
	"github.com/keelhaul/keelhaul/internal/record/transit"
	"github.com/keelhaul/keelhaul/promise"
)

// maxDeadlineLead returns how far, in settlement blocks, an honest deadline can lie ahead of the record. It is 90 by
// default. The formula is at the top of "The rules".
func maxDeadlineLead(g *genesis.Genesis) uint64 {
	// The farthest promised seal is MaxBlocksAhead slots away, plus some slack. The sum, 15 slots, is part of the
	// rules.
	const slackSlots = 7
	const slots = genesis.MaxBlocksAhead + slackSlots
	untilSeal := blocksIn(g, slots*g.SlotMs)
	// One grace period follows the seal. A second one allows for a sequencer whose settlement status is stale.
	return 2*g.GraceBlocks + untilSeal
}

// retiredKeyLead returns how far, in settlement blocks, a retired key's registration extends beyond the end of its
// listing. It is 210 by default, and covers every deadline that a client accepts while it knows the key as listed.
func retiredKeyLead(g *genesis.Genesis) uint64 {
	// maxDeadlineLead covers the slots and the two grace periods that a client accepts. The rest is counted in time.
	const (
		listAgeMs   = 30_000 // A client's list of signers may be this old when a receipt arrives.
		fastClockMs = 30_000 // The client's clock may be this far ahead.
		toleranceMs = 30_000 // The client accepts a seal this much later than it asked for, in case its clock is slow.
		slackMs     = 30_000
		totalMs     = listAgeMs + fastClockMs + toleranceMs + slackMs // The sum, 120 s, is part of the rules.
	)
	return maxDeadlineLead(g) + blocksIn(g, totalMs)
}

// LookbackBlocks returns how many settlement blocks the rules may look back: the "lookback" of "The rules".
func LookbackBlocks(g *genesis.Genesis) uint64 { return g.ClaimWindow + maxDeadlineLead(g) }

// A State is the state of the commitment game after one settlement block. It is not safe for concurrent use.
type State struct {
	savedState
	genesis  *genesis.Genesis
	domain   promise.Domain
	lookback uint64
	// tracked indexes Tracked by promise hash.
	tracked map[common.Hash]*trackedPromise
	// slashed holds the pairID of every conflict that has counted, so that no pair of batches counts twice.
	slashed map[common.Hash]struct{}
	ether   etherCount
	paid    paidList
	page    []byte // see Page
	inherited
}

// savedState is the part of a State that a checkpoint holds unchanged. The order of its fields is a disk format.
type savedState struct {
	Genesis  common.Hash      // the genesis hash, which identifies the network
	Height   uint64           // the number of the last block that was applied
	Hash     common.Hash      // the hash of that block
	Digest   common.Hash      // the digest of step 7 after that block
	Recorded promise.Sequence // the last sequence number that the record's statements have passed
	Chains   []chainTip       // in the order of the registry
	Ledger   *ledger.Ledger

	// Open holds the open promises that are untracked (step 4), by sequence number. Each is encoded as its sequence
	// number, 1 if its penalty is reserved or else 0, and its statement. There can be a million open promises, so they
	// are kept as bytes, which the garbage collector need not scan.
	Open []byte
	// Tracked holds the tracked promises (step 4), in the order of arrival. A promise stays here after its verdict,
	// until judgeTracked forgets it.
	Tracked []*trackedPromise
	// Slashes holds the pending slashes of step 5, oldest first.
	Slashes []slash

	Signers     []signer            // every key that is or was a signer
	OperatorTxs []record.OperatorTx // the operator transactions that took effect, by nonce

	Tally

	// Funds has what is left of each predecessor's fund, and OldPayments the verdicts of the predecessors' promises that
	// this network has judged broken. Only a successor has them.
	Funds       []uint256.Int    `rlp:"optional"`
	OldPayments []record.Verdict `rlp:"optional"`

	// Registry is nil while the chains are those of the genesis.
	Registry *genesis.Registry `rlp:"optional,nil"`
	// Transit is nil before release 3.
	Transit *transit.Transit `rlp:"optional,nil"`
	// Splits is nil until a block has been applied under release 3.
	Splits *splitState `rlp:"optional,nil"`
	// Skips is nil until a block has been applied under release 5.
	Skips *skipState `rlp:"optional,nil"`
	// Presumed is that of record.Inheritance, with this network's additions.
	Presumed []record.PresumedPayment `rlp:"optional"`
	// PaidFrom is what PaidSince returns, and LastPage names the cashbook's last page. Both are zero before release 6.
	PaidFrom uint64  `rlp:"optional"`
	LastPage page.ID `rlp:"optional"`
	// Tree is nil until a block has begun under release 6.
	Tree *record.Tree `rlp:"optional,nil"`
	// Outages is nil until a chain has a surety under release 6.
	Outages *outageState `rlp:"optional,nil"`
}

// A Tally counts promises since the genesis.
type Tally struct {
	Pending, Honored, Broken uint64
	Paid                     uint256.Int // the penalties paid at verdicts, without later repayments of debts
}

// A chainTip is what the State keeps of one chain's final blocks.
type chainTip struct {
	// Final is the newest final block. It is kept with its hashes, so that it outlives pruning.
	Final record.Rollup
	// Inclusions says, for each of the newest non-empty final blocks, which positions hold a transaction. The
	// sequencers learn from it which of their legs were included. No rule reads it.
	Inclusions []protocol.Inclusion
	// Stated is the place after the furthest leg that a recorded statement has named.
	Stated protocol.Cursor
	// Awaiting holds the final blocks that await statements (step 4), oldest first. They are kept with their hashes,
	// because nothing bounds how late a statement comes: the sequencers may be down for longer than the look-back.
	Awaiting []finalRollup
	// Credited sums the credits of all inclusions since release 3, and CreditsAfter is that of protocol.ChainFinality.
	Credited     uint256.Int         `rlp:"optional"`
	CreditsAfter promise.BlockNumber `rlp:"optional"`
	// Overdue has, from release 6 on, the legs of broken promises whose blocks are not final yet.
	Overdue []promise.Leg `rlp:"optional"`
}

// A finalRollup is a rollup block, and the settlement block in which it became final.
type finalRollup struct {
	Rollup  record.Rollup
	FinalAt uint64
	// KeptUntil is the last block that can take the claim of a lost promise with a leg in this one, or 0.
	KeptUntil uint64 `rlp:"optional"`
}

// A trackedPromise is a promise that step 4 tracks by its hash: it was claimed before its statement was recorded, its
// deadline is unusually far away, or its statement came unusually late. The blocks within the look-back might not show
// such a promise, or its verdict, so the State remembers it by its hash.
type trackedPromise struct {
	Promise promise.Promise
	Verdict record.Verdict
	// Reserved is true if the penalty has a reserve in the escrow.
	Reserved bool
	Issuer   issuer `rlp:"optional"`
	// IsUnstated is true, from release 5 on, while only a claim vouches for the promise.
	IsUnstated bool `rlp:"optional"`
	// shownMissed has the legs that the excerpts of a late claim show as missed. Such a promise is judged in the block of
	// its claim, so no checkpoint needs this.
	shownMissed uint16
}

// A slash is a pending slash. A conflict adds it in step 3, and step 5 carries it out.
type slash struct {
	Promises [2]conflictingPromise
	Reporter common.Address
	// CarryOutBy is the settlement block in which the slash is carried out even if its promises are not due.
	CarryOutBy uint64
}

// A conflictingPromise is one of the two promises of a conflict, reduced to the fields that decide whether it is due.
type conflictingPromise struct {
	Deadline uint64
	Legs     []promise.Leg
}

// A signer is a key that is or was registered to sign promises.
type signer struct {
	Address common.Address
	// LastDeadline is the latest deadline for which the key is registered. Receipts with later deadlines are not valid.
	// A retired key is registered for longer than it is listed: see SignerAddresses.
	LastDeadline uint64
}

// active is the LastDeadline of a signer that has not been retired.
const active = math.MaxUint64

// NewState returns the state at block 0.
func NewState(g *genesis.Genesis) *State {
	g = g.Founding()
	s := savedState{Genesis: g.Hash(), Hash: g.Hash(), Digest: g.Hash(), Ledger: ledger.New(*g.Escrow, *g.Bond)}
	for chain := range g.Chains {
		s.Chains = append(s.Chains, chainTip{Final: record.Rollup{Header: protocol.StartHeader(g, chain)}})
	}
	for _, address := range g.Signers {
		s.Signers = append(s.Signers, signer{address, active})
	}
	state := newState(g, &checkpoint{State: s})
	if in := inheritanceOf(g); in != nil {
		state.inherit(in)
	}
	return state
}

// newState builds a State, with its indexes, from what a checkpoint holds.
func newState(g *genesis.Genesis, from *checkpoint) *State {
	s := &State{
		savedState: from.State, genesis: g.With(from.State.Registry), domain: g.Domain(), lookback: LookbackBlocks(g),
		tracked: map[common.Hash]*trackedPromise{}, slashed: map[common.Hash]struct{}{}, paid: newPaidList(from.Paid),
	}
	for _, t := range s.Tracked {
		s.tracked[t.Verdict.PromiseHash] = t
	}
	for _, pair := range from.Slashed {
		s.slashed[pair] = struct{}{}
	}
	if in := inheritanceOf(g); in != nil {
		s.indexInheritance(in)
	}
	s.startTransit(0)
	return s
}

// A checkpoint is the RLP form of a State. The State's maps appear in it as sorted lists.
type checkpoint struct {
	State    savedState
	Accounts []ledger.Account
	Slashed  []common.Hash
	Paid     []record.Verdict `rlp:"optional"`
}

// Checkpoint encodes the state. Equal states give equal bytes.
func (s *State) Checkpoint() []byte { return slices.Concat(s.Snapshot()()...) }

// Snapshot is Checkpoint in two steps, for a caller that holds a lock. The state may change as soon as Snapshot has
// returned. The second step encodes the accounts, of which there may be millions. It returns the checkpoint in parts, so
// that the open promises are not copied again.
func (s *State) Snapshot() (encode func() (parts [][]byte)) {
	saved := record.Encode(&s.savedState)
	accounts, slashed := s.Ledger.AccountsLater(), slices.Collect(maps.Keys(s.slashed))
	version, paid := record.VersionOf(s.Release()), s.paid.verdicts
	return func() [][]byte {
		slices.SortFunc(slashed, common.Hash.Cmp)
		fields := [][]byte{saved, record.Encode(accounts()), record.Encode(slashed)}
		if len(paid) > 0 {
			fields = append(fields, record.Encode(paid))
		}
		return append([][]byte{wire.AppendListHeader([]byte{version}, fields...)}, fields...)
	}
}

// Restore decodes a checkpoint of the network g.
func Restore(g *genesis.Genesis, encoded []byte) (*State, error) {
	if len(encoded) == 0 || record.CheckVersion(encoded[0]) != nil {
		return nil, fmt.Errorf("%w: not a checkpoint of version %d to %d; run the version of keelhaul that wrote it",
			record.ErrForeign, record.Version, record.LatestVersion)
	}
	var c checkpoint
	if err := rlp.DecodeBytes(encoded[1:], &c); err != nil {
		return nil, fmt.Errorf("%w: checkpoint: %w", record.ErrDamaged, err)
	}
	g = g.Founding()
	if c.State.Genesis != g.Hash() || len(c.State.Chains) != len(g.With(c.State.Registry).Chains) {
		return nil, fmt.Errorf("%w: the checkpoint is of another network", record.ErrForeign)
	}
	c.State.Ledger.Restore(c.Accounts)
	return newState(g, &c), nil
}

// HeightOf returns the height of a checkpoint of any network, or 0 if it is not one of this version.
func HeightOf(encoded []byte) uint64 {
	var c checkpoint
	if len(encoded) == 0 || record.CheckVersion(encoded[0]) != nil || rlp.DecodeBytes(encoded[1:], &c) != nil {
		return 0
	}
	return c.State.Height
}

// SettlementStatus returns what sequencers and chains need to know of the state, with all the inclusions. The result
// shares no memory that a later block changes.
func (s *State) SettlementStatus() *protocol.SettlementStatus {
	backing := s.Ledger.Backing()
	status := &protocol.SettlementStatus{Height: s.Height, Escrow: &backing, Recorded: s.Recorded, Release: s.Release()}
	status.RegistryVersion, status.Page = s.genesis.RegistryVersion, s.LastPage
	status.Withdrawing = len(s.Ledger.Withdrawals) > 0
	if status.Release >= genesis.Release4 {
		status.Deposits = s.Transit.AwaitedHashes()
	}
	if s.Outages != nil {
		status.Unheard = max(s.Height-s.Outages.Heard, 1)
	}
	sureties := s.suretiesOnSale()
	for i := range s.Chains {
		header := &s.Chains[i].Final.Header
		status.Chains = append(
			status.Chains,
			protocol.ChainFinality{
				Final:      header.Number,
				FinalHash:  header.Hash(s.genesis),
				Inclusions: slices.Clone(s.Chains[i].Inclusions),

				CreditsAfter: s.Chains[i].CreditsAfter,
			},
		)
		if s.Transit != nil {
			status.Chains[i].Due = s.Transit.Due(s.genesis, i, s.Height)
			status.Chains[i].Arriving = s.Transit.Chains[i].Arriving()
			status.Chains[i].Surety = sureties[i]
		}
	}
	status.Signers = s.signersFor(active)
	return status
}

// Nonce returns the nonce that the next operator transaction must have.
func (s *State) Nonce() uint64 { return uint64(len(s.OperatorTxs)) }

// lastClaimBlock returns deadline + claimWindow, the last block in which a receipt is in time (step 3). The sum
// saturates, because a dishonest operator can sign any deadline.
func (s *State) lastClaimBlock(deadline uint64) uint64 {
	return min(deadline, math.MaxUint64-s.genesis.ClaimWindow) + s.genesis.ClaimWindow
}

// cappedPenalty returns what a broken promise costs: its penalty, but at most 2^128 - 1, so that no sum overflows.
func cappedPenalty(p *promise.Promise) uint256.Int {
	if p.Penalty.Gt(&ledger.MaxAmount) {
		return ledger.MaxAmount
	}
	return p.Penalty
}

// OldestNeeded returns the first block that the rules can still ask the History about.
func (s *State) OldestNeeded() uint64 { return s.OldestNeededAt(s.Height) }

// OldestNeededAt returns what OldestNeeded returned when the state was at the given height.
func (s *State) OldestNeededAt(height uint64) uint64 { return max(height, s.lookback) - s.lookback + 1 }
