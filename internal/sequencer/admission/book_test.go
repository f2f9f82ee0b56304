package admission

import (
	"bytes"
	"cmp"
	"errors"
	"maps"
	"math/big"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/holiman/uint256"
	"pgregory.net/rapid"

	"github.com/keelhaul/keelhaul/internal/core/accounts"
	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/checkpoint"
	"github.com/keelhaul/keelhaul/internal/platform/checkpoint/memlog"
	"github.com/keelhaul/keelhaul/internal/platform/flatmap"
	"github.com/keelhaul/keelhaul/promise"
)

const (
	ferrow, quay = 0, 1
	gwei         = 1e9
	plainPenalty = 10 * 21_000 * gwei // the default penalty multiple times the fee of a plain transfer
)

// A rig is a book of two chains, whose blocks hold four plain transfers. It plays the leader, who supplies the block
// windows and the settlement status.
type rig struct {
	rapid.TB
	*Book
	genesis *genesis.Genesis
	windows []BlockWindow
	status  SettlementStatus

	log      [][]byte // by index; the first entry has index 1
	logFirst uint64   // the entries before this one have been dropped
	disk     memlog.Disk
	store    *checkpoint.Store
}

// newRig returns a rig with the chains Ferrow and Quay, whose block windows start at block 5. Its genesis differs from
// the default: a block has 90,000 gas, an account starts with 1 ether and may fill a whole block, and there are no
// surcharges. The changes are applied after these settings.
func newRig(t rapid.TB, changes ...func(*genesis.Genesis)) *rig {
	g := genesis.Default(time.Unix(1000, 0))
	g.Chains = g.Chains[:2]
	g.AccountGasShareBps = 10_000
	g.InitialBalance = genesis.Ether(1)
	g.Chains[ferrow].GasLimit = 90_000
	g.Chains[quay].GasLimit = 90_000
	g.BacklogSurcharge, g.RecipientSurcharge = 0, 0 // Prices have tests of their own.
	for _, change := range changes {
		change(g)
	}
	r := &rig{
		TB:      t,
		genesis: g,
		windows: []BlockWindow{{First: 5, SealHeight: 10, Healthy: true}, {First: 5, SealHeight: 11, Healthy: true}},
	}
	r.log = make([][]byte, 1)
	r.logFirst = 1
	r.disk = memlog.NewDisk(len(Streams))
	r.restart()
	r.status = SettlementStatus{Escrow: g.Escrow, Chains: make([]ChainFinality, 2)}
	r.sendStatus()
	return r
}

// A spend is a transaction. The book trusts the gateway for its sender, so it needs no real signature.
type spend struct {
	chain      int
	from, to   byte
	nonce, gas uint64
	value      *uint256.Int
	data       int
	price      uint64 // 1 gwei if zero
	feeCap     uint64 // the price if zero
}

// request returns a request with one leg for each spend, and a MaxBlocksAhead of 3. Each leg has at least 21,000 gas.
func (r *rig) request(spends ...spend) *protocol.Request {
	request := &protocol.Request{MaxBlocksAhead: 3}
	for _, s := range spends {
		price := cmp.Or(s.price, gwei)
		raw, _ := types.NewTx(&types.DynamicFeeTx{
			ChainID: new(big.Int).SetUint64(r.genesis.Chains[s.chain].ChainID), Nonce: s.nonce, Gas: max(s.gas, 21_000),
			To:        &common.Address{s.to},
			GasFeeCap: new(big.Int).SetUint64(cmp.Or(s.feeCap, price)),
			GasTipCap: new(big.Int).SetUint64(price - r.genesis.Chains[s.chain].HeaderBaseFee()),
			Value:     s.value.ToBig(), Data: make([]byte, s.data), R: big.NewInt(int64(s.from)),
		}).MarshalBinary()
		request.Txs = append(
			request.Txs, ethtx.Tx{Raw: raw, Hash: crypto.Keccak256Hash(raw), From: common.Address{s.from}},
		)
	}
	return request
}

// apply logs an entry and decides it. It returns the answers that a signer would give.
func (r *rig) apply(e Entry) (decisions []Decision) {
	e.Windows = r.windows
	r.log = append(r.log, e.Encode())
	r.Apply(r.last(), r.decode(r.last().Index), func(frame *Decisions) {
		for _, d := range frame.List {
			decisions = append(decisions, r.answer(frame, d))
		}
	})
	return decisions
}

// last returns the ID of the last entry in the log. Every entry has term 1.
func (r *rig) last() checkpoint.EntryID {
	return checkpoint.EntryID{Index: uint64(len(r.log) - 1), Term: 1}
}

// decode returns the log's entry at index.
func (r *rig) decode(index uint64) *Entry {
	e, err := DecodeEntry(r.log[index])
	if err != nil {
		r.Fatal(err)
	}
	return e
}

// answer replaces a decision with the request's earlier promise, if the archive has one.
func (r *rig) answer(frame *Decisions, d Decision) Decision {
	if d.Earlier == nil {
		return d
	}
	sequence, found := frame.FindEarlier(d.Earlier, d.AnySalt)
	if !found {
		return d
	}
	batch, err := frame.Archive.Batch(sequence)
	if err != nil {
		r.Fatalf("promise %d is indexed, and cannot be read: %v", sequence, err)
	}
	if !d.Matches(batch, int(sequence-batch.First)) {
		if batch.clockMs < d.earlierSinceMs {
			return d
		}
		r.Fatalf("promise %d is another request's", sequence)
	}
	return Decision{Number: uint64(sequence), Batch: batch, IsCopy: d.IsCopy}
}

// ask applies an entry that holds only the given request, and returns the decision.
func (r *rig) ask(request *protocol.Request) Decision {
	return r.apply(Entry{Frames: [][]byte{protocol.AppendRequest(nil, request)}})[0]
}

// sendStatus applies the status of a new settlement block, which records every promise, and finishes the cleanup.
func (r *rig) sendStatus() {
	r.status.Height++
	r.status.Recorded = r.NextSequence - 1
	r.apply(Entry{Settlement: &r.status})
	for r.Busy() {
		r.apply(Entry{})
	}
}

// finalize makes a block final with that inclusion.
func (r *rig) finalize(chain int, inclusion protocol.Inclusion) {
	c := &r.status.Chains[chain]
	c.Final = inclusion.Block
	inclusion.FinalAt = cmp.Or(inclusion.FinalAt, r.status.Height+1)
	c.Inclusions = append(c.Inclusions, inclusion)
	r.sendStatus()
}

// size counts the keys of a map by iterating over them.
func size[K flatmap.Key, V any](m *flatmap.Map[K, V]) int { return len(maps.Collect(m.All())) }

// promiseOf returns the promise of a decision, which must not be a refusal.
func promiseOf(d Decision) (p promise.Promise) {
	d.Batch.Promise(int(d.Sequence()-d.Batch.First), &p)
	return p
}

// promised sends one request, and fails the test unless it gets a promise.
func (r *rig) promised(spends ...spend) promise.Promise {
	r.Helper()
	d := r.ask(r.request(spends...))
	if d.Batch == nil {
		r.Fatalf("refused: %v", d.Refusal)
	}
	return promiseOf(d)
}

// refused sends one request, and fails the test unless it is refused for that reason and leaves the book unchanged.
func (r *rig) refused(want refusal.Reason, request *protocol.Request) Decision {
	r.Helper()
	r.apply(Entry{})
	before := r.Fingerprint()
	d := r.ask(request)
	if d.Refusal != want || before != r.Fingerprint() {
		r.Fatalf("got %s; want %s, and no trace", d.Refusal.String(), want.String())
	}
	return d
}

// entry is the rig's checkpoint.EntrySource.
func (r *rig) entry(index uint64) (term uint64, data []byte, err error) {
	if index < r.logFirst || index >= uint64(len(r.log)) {
		return 0, nil, errors.New("the log has no such entry")
	}
	return 1, r.log[index], nil
}

// save takes a checkpoint, and then drops all but that many of the earlier entries.
func (r *rig) save(keptEntries uint64) {
	at := r.last()
	logFirst := max(r.logFirst, at.Index-min(at.Index, keptEntries))
	if err := r.store.Save(at, logFirst, r.Checkpoint()); err != nil {
		r.Fatal(err)
	}
	r.logFirst = logFirst
}

// restart replaces the book with that of the newest checkpoint, and replays the entries after it.
func (r *rig) restart() {
	var err error
	if r.store, err = checkpoint.Open(r.disk.Logs(), r.entry, r.logFirst); err != nil {
		r.Fatal(err)
	}
	in := r.store.Reader()
	if r.Book, err = Restore(r.genesis, in); err != nil {
		r.Fatal(err)
	}
	if in.At.Index+1 < r.logFirst {
		r.Fatalf("the checkpoint is at entry %d, and the log starts at %d", in.At.Index, r.logFirst)
	}
	for index := in.At.Index + 1; index <= r.last().Index; index++ {
		r.Apply(checkpoint.EntryID{Index: index, Term: 1}, r.decode(index), func(*Decisions) {})
	}
}

// at checks a leg's block and position.
func (r *rig) at(leg promise.Leg, block promise.BlockNumber, position promise.Position) {
	r.Helper()
	if leg.BlockNumber != block || leg.Position != position {
		r.Fatalf("promised block %d position %d; want %d and %d", leg.BlockNumber, leg.Position, block, position)
	}
}

// Guarantees: G9.
func TestASpillClosesTheBlockBehindIt(t *testing.T) {
	r := newRig(t)
	r.at(r.promised(spend{from: 1, gas: 60_000}).Legs[0], 5, 0)
	spilled := r.promised(spend{from: 2}, spend{chain: quay, from: 2}, spend{from: 2, nonce: 1})
	r.at(spilled.Legs[0], 6, 0)
	r.at(spilled.Legs[1], 5, 0)
	r.at(spilled.Legs[2], 6, 1)
	if spilled.Deadline != 10+2+30 || spilled.Penalty.Uint64() != 3*plainPenalty {
		t.Fatalf("deadline %d, penalty %s", spilled.Deadline, spilled.Penalty.Dec())
	}
	urgent := r.request(spend{from: 3})
	urgent.MaxBlocksAhead = 1
	r.refused(refusal.BlockFull, urgent) // Block 5 has room for it.
	r.at(r.promised(spend{from: 3, gas: 90_000}).Legs[0], 7, 0)
	r.refused(refusal.BlockFull, r.request(spend{chain: quay, from: 4}, spend{from: 4}))
	r.refused(refusal.BlockFull, r.request(spend{chain: quay, from: 4, data: 900}))
}

// Guarantees: G9.
func TestOpenPromisesCountAgainstTheSender(t *testing.T) {
	r := newRig(t)
	most := uint256.NewInt(0.6e18)
	r.promised(spend{from: 1, to: 2, value: most})
	if d := r.refused(refusal.NonceTooLow, r.request(spend{from: 1})); d.Number != 1 {
		t.Fatalf("expected nonce %d", d.Number)
	}
	r.refused(refusal.NonceTooHigh, r.request(spend{from: 1, nonce: 2}))
	r.refused(refusal.InsufficientFunds, r.request(spend{from: 1, nonce: 1, value: most}))
	r.refused(refusal.InsufficientFunds, r.request(spend{from: 3, value: most}, spend{from: 3, nonce: 1, value: most}))
	r.refused(refusal.InsufficientFunds, r.request(spend{from: 3, value: new(uint256.Int).SetAllOne()}))

	// It would pay only 1 gwei a gas.
	r.refused(refusal.InsufficientFunds, r.request(spend{from: 3, feeCap: 1e18 / 20_000}))

	onCredit := spend{from: 2, value: genesis.Ether(1)}
	r.refused(refusal.InsufficientFunds, r.request(onCredit))
	r.finalize(ferrow, protocol.Inclusion{Block: 5, End: 1})
	r.at(r.promised(onCredit).Legs[0], 6, 0)
}

// Guarantees: G9.
func TestABusyRecipientIsRefusedAndNeverSpilled(t *testing.T) {
	r := newRig(t, func(g *genesis.Genesis) { g.AccountGasShareBps = 5000 })
	r.promised(spend{from: 1, to: 9}, spend{from: 2, to: 9})
	r.refused(refusal.AccountBusy, r.request(spend{from: 3, to: 9}))
	r.at(r.promised(spend{from: 3, to: 8}).Legs[0], 5, 2)
}

func TestPenaltiesAreReservedUntilTheVerdict(t *testing.T) {
	r := newRig(t, func(g *genesis.Genesis) {
		g.Escrow = uint256.NewInt(4 * plainPenalty)
		g.BeneficiaryExposureBps = 5000
	})
	greedy := r.request(spend{from: 1})
	greedy.MinPenalty.SetUint64(plainPenalty + 1)
	r.refused(refusal.PenaltyTooLow, greedy)
	r.promised(spend{from: 1}, spend{from: 1, nonce: 1})
	r.refused(refusal.ExposureLimit, r.request(spend{chain: quay, from: 1}))
	r.promised(spend{from: 2})
	halted := r.promised(spend{chain: quay, from: 3})
	r.refused(refusal.CollateralExhausted, r.request(spend{chain: quay, from: 4}))

	r.finalize(ferrow, protocol.Inclusion{Block: 5, End: 3})
	for r.Height < halted.Deadline {
		if reserved := r.Reserved(); reserved.Uint64() != plainPenalty {
			t.Fatalf("%s reserved at height %d", reserved.Dec(), r.Height)
		}
		r.sendStatus()
	}
	if reserved := r.Reserved(); !reserved.IsZero() {
		t.Fatalf("%s reserved after the deadline", reserved.Dec())
	}
	r.refused(refusal.NonceTooLow, r.request(spend{chain: quay, from: 3, to: 1})) // The leg may still be included.
}

// Guarantees: G13.
func TestASenderStopsWhenALegIsUnacknowledgedAtItsSeal(t *testing.T) {
	r := newRig(t)
	r.promised(spend{from: 1})
	r.promised(spend{from: 2})
	r.windows[ferrow].First = 6
	r.promised(spend{from: 2, nonce: 1})
	r.windows[ferrow] = BlockWindow{First: 6, HeldAfter: 4, Due: 5, Held: []protocol.Cursor{{Block: 5, Next: 1}}}
	r.refused(refusal.SenderRecovering, r.request(spend{from: 2, nonce: 2}))
	r.promised(spend{from: 1, nonce: 1}, spend{chain: quay, from: 2})

	r.finalize(ferrow, protocol.Inclusion{Block: 5, End: 1})
	r.refused(refusal.SenderRecovering, r.request(spend{from: 2, to: 1}))
	r.finalize(ferrow, protocol.Inclusion{Block: 6, End: 2, Voids: []promise.Position{0}})
	r.promised(spend{from: 2, to: 1}, spend{from: 1, nonce: 2})

	r.windows[ferrow].First = 0
	r.refused(refusal.ChainLagging, r.request(spend{chain: quay, from: 5}, spend{from: 5}))
}

// Guarantees: G6.
func TestARequestKeepsItsPromiseForAMinute(t *testing.T) {
	r := newRig(t)
	first := r.promised(spend{from: 1})
	r.finalize(ferrow, protocol.Inclusion{Block: 5, End: 1})
	r.apply(Entry{ElapsedMs: 60_000})
	r.save(0)
	again := r.promised(spend{from: 1})
	found := promiseOf(r.ask(&protocol.Request{Kind: protocol.KindReceipt, ID: first.RequestID}))
	if again.Hash() != first.Hash() || found.Hash() != first.Hash() {
		t.Fatal("the same request got another promise")
	}
	halfID := first.RequestID
	halfID[31]++
	if r.ask(&protocol.Request{Kind: protocol.KindReceipt, ID: halfID}).Batch != nil {
		t.Fatal("another id found the promise")
	}
	r.apply(Entry{ElapsedMs: retryWindowMs})
	r.save(0)
	r.refused(refusal.NonceTooLow, r.request(spend{from: 1}))
	if len(r.archive.index.tables)+len(r.archive.recent)+len(r.archive.stored)+len(r.batches) > 0 ||
		r.Statements(1, 1000) != nil {
		t.Fatal("the promise was never forgotten")
	}
}

// The book's own promise was a deposed leader's: the lost log gave its position to another transaction.
func TestAnOverrideStepsOverWhatWasLostAndImportsWhatWasIncluded(t *testing.T) {
	r := newRig(t)
	r.promised(spend{from: 1})
	r.apply(Entry{Override: &Override{NextSequence: 1000, Closed: []promise.BlockNumber{7, 0}}})
	r.refused(refusal.ChainLagging, r.request(spend{from: 2}))
	r.refused(refusal.ChainLagging, r.request(spend{from: 1})) // and not its old promise

	r.finalize(ferrow, protocol.Inclusion{Block: 5, End: 3, Voids: []promise.Position{1}})
	r.importAccounts(3, 2) // The chain stays closed, because block 7 may yet hold a lost promise.
	r.refused(refusal.ChainLagging, r.request(spend{from: 2}))
	r.status.Chains[ferrow].Final = 7
	r.apply(Entry{Settlement: &r.status})
	r.refused(refusal.NonceTooLow, r.request(spend{from: 2}))
	r.refused(refusal.NonceTooLow, r.request(spend{from: 3}))
	r.at(r.promised(spend{from: 2, nonce: 1}).Legs[0], 8, 0)
	r.at(r.promised(spend{from: 1}).Legs[0], 8, 1)
	if s := r.Book.Statements(1000, 1000); s == nil || s.First != 1000 || s.Jump {
		t.Fatalf("statements after the jump: %+v", s)
	}
}

// importAccounts gives the book Ferrow's accounts, in which each sender has spent a nonce for each time it is listed.
func (r *rig) importAccounts(senders ...byte) {
	table := accounts.New(r.genesis.Funding())
	for _, sender := range senders {
		table.Transfer(common.Address{sender}, common.Address{}, uint256.NewInt(1), new(uint256.Int))
	}
	for row := range uint32(table.Rows()) {
		r.refused(refusal.ChainLagging, r.request(spend{from: 9}))
		r.refused(refusal.Unavailable, &protocol.Request{Kind: protocol.KindNonce, Chain: ferrow})
		r.apply(Entry{AccountsChunk: r.chunkOf(table, row)})
	}
}

func TestAnOverrideImportsMoreBlocksThanAStatusDescribes(t *testing.T) {
	const first, last = 3, 2 * protocol.MaxInclusions // each holds one leg
	r := newRig(t)
	r.apply(Entry{Override: &Override{NextSequence: 1000, Closed: []promise.BlockNumber{last, 0}}})
	c := &r.status.Chains[ferrow]
	for c.Final = last; len(c.Inclusions) < protocol.MaxInclusions; {
		c.Inclusions = append(
			c.Inclusions,
			protocol.Inclusion{
				Block: promise.BlockNumber(last - protocol.MaxInclusions + 1 + uint64(len(c.Inclusions))),
				End:   1,
			},
		)
	}
	r.apply(Entry{Settlement: &r.status})
	r.importAccounts(bytes.Repeat([]byte{1}, last-first+1)...)
	r.at(r.promised(spend{from: 1, nonce: last - first + 1}).Legs[0], last+1, 0)
}

// Whatever is requested and whatever is included, the invariants of the package hold, and a book that is restored from
// a checkpoint at any point is the same book.
// Guarantees: G3.
func TestAnyHistoryKeepsTheInvariants(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		r := newRig(t, func(g *genesis.Genesis) {
			g.Escrow = uint256.NewInt(60 * plainPenalty)
			g.BeneficiaryExposureBps = 3000
			g.LargePenalty = uint256.NewInt(4 * plainPenalty)
			g.BacklogSurcharge = 2
		})
		twin := newRig(t, func(g *genesis.Genesis) { *g = *r.genesis })
		both := func(e Entry) []Decision {
			twin.windows = r.windows
			twin.apply(e)
			return r.apply(e)
		}
		type place struct {
			chain int
			block promise.BlockNumber
		}
		gas := map[place]uint64{}
		counts := map[place]uint32{}
		last := [2]promise.BlockNumber{}
		chains := rapid.IntRange(ferrow, quay)
		finalize := func(chain int, missed func(uint32) uint32) {
			c := &r.status.Chains[chain]
			c.Final = max(c.Final+1, 5)
			r.windows[chain].First = max(r.windows[chain].First, c.Final+1)
			if count := counts[place{chain, c.Final}]; count > 0 {
				c.Inclusions = append(
					c.Inclusions, protocol.Inclusion{Block: c.Final, End: promise.Position(count - missed(count))},
				)
			}
			r.status.Height = r.status.Height + 1
			r.status.Recorded = r.NextSequence - 1
			both(Entry{Settlement: &r.status, ElapsedMs: 9000})
		}
		t.Repeat(map[string]func(*rapid.T){
			"request": func(t *rapid.T) {
				var spends []spend
				for range rapid.IntRange(1, 3).Draw(t, "legs") {
					s := spend{
						chain: chains.Draw(t, "chain"),
						from:  rapid.ByteRange(1, 4).Draw(t, "from"),
						to:    rapid.ByteRange(1, 4).Draw(t, "to"),
					}
					s.nonce = r.chains[s.chain].nextNonce(common.Address{s.from})
					s.gas = rapid.Uint64Range(21_000, 50_000).Draw(t, "gas")
					s.value = uint256.NewInt(rapid.Uint64Range(0, 0.5e18).Draw(t, "value"))
					spends = append(spends, s)
				}
				next := r.NextSequence
				d := both(Entry{Frames: [][]byte{protocol.AppendRequest(nil, r.request(spends...))}})[0]
				if d.Batch != nil && d.Sequence() == next {
					for i, leg := range promiseOf(d).Legs {
						at := place{spends[i].chain, leg.BlockNumber}
						gas[at] += spends[i].gas
						if gas[at] > 90_000 || uint32(leg.Position) != counts[at] || at.block < last[at.chain] {
							t.Fatalf("leg %+v is overbooked or out of order", leg)
						}
						counts[at] = counts[at] + 1
						last[at.chain] = at.block
					}
				}
			},
			"finalize": func(t *rapid.T) {
				finalize(
					chains.Draw(t, "chain"),
					func(count uint32) uint32 { return rapid.Uint32Range(0, count).Draw(t, "missed") },
				)
			},
			"restore": func(t *rapid.T) {
				twin.save(0)
				twin.restart()
			},
			"": func(t *rapid.T) {
				reserved := r.Reserved()
				if r.Fingerprint() != twin.Fingerprint() || reserved != twin.Reserved() ||
					reserved.Gt(r.genesis.Escrow) {
					t.Fatal("the restored book differs, or more than the escrow is reserved")
				}
				for _, c := range r.chains {
					for address, s := range c.senders.All() {
						if balance := c.accounts.Get(address).Balance; s.debit.wide().Gt(&balance) {
							t.Fatalf("%s has promised more than it has", address)
						}
					}
				}
			},
		})
		for chain := range r.chains {
			for r.Final(chain) <= last[chain] {
				finalize(chain, func(uint32) uint32 { return 0 })
			}
		}
		for _, c := range r.chains {
			if c.Budget.Open != (exposure{}) {
				t.Fatalf("%s still counts open penalties: %+v", c.Name, c.Budget.Open)
			}
		}
		reserved := r.Reserved()
		if !reserved.IsZero() ||
			size(r.reservedByBeneficiary())+size(&r.chains[0].senders)+size(&r.chains[1].senders) > 0 {
			t.Fatal("something is still open when every block is final")
		}
	})
}

func TestABlockGetsNoMorePositionsThanSettlementAccepts(t *testing.T) {
	r := newRig(t, func(g *genesis.Genesis) { g.Chains[ferrow].GasLimit = 1 << 39 })
	r.ask(r.request(spend{from: 1}))
	c := r.chains[ferrow]
	used := c.blocks[0].used
	for range genesis.MaxPositions - 2 {
		used = used.plus(c.blocks[0].used)
	}
	c.blocks[0].used, used = used, c.blocks[0].used
	if block, _ := c.blockFor(used); block != 5 {
		t.Fatalf("the last position of block 5 goes to block %d", block)
	}
	if block, _ := c.blockFor(used.plus(used)); block != 6 {
		t.Fatalf("a leg beyond the last position goes to block %d", block)
	}
}

func TestAChainWithoutCollateralIsNotAccepting(t *testing.T) {
	r := newRig(t)
	for _, c := range []struct {
		escrow    *uint256.Int
		accepting bool
	}{{genesis.Ether(0), false}, {uint256.NewInt(plainPenalty), false}, {genesis.Ether(1), true}} {
		r.status.Escrow = c.escrow
		r.sendStatus()
		if slot := r.Slot(quay, &r.windows[quay]); slot.Accepting != c.accepting || r.Exhausted(quay) == c.accepting {
			t.Errorf("with %s wei in escrow, the slot is %+v", c.escrow, slot)
		}
	}
}

func TestTheNonceInABundlesRefusalDoesNotCountItsOwnLegs(t *testing.T) {
	r := newRig(t)
	r.promised(spend{from: 1})
	for second, reason := range map[uint64]refusal.Reason{1: refusal.NonceTooLow, 3: refusal.NonceTooHigh} {
		d := r.refused(reason, r.request(spend{from: 1, nonce: 1}, spend{from: 1, nonce: second}))
		if d.Number != 1 || d.Leg != 1 {
			t.Errorf("nonces 1 and %d are refused with the nonce %d, for leg %d", second, d.Number, d.Leg)
		}
	}
}

func TestFullAccountTablesRefuseOnlyWhatWouldAddAnAccount(t *testing.T) {
	r := newRig(t)
	wei := uint256.NewInt(1)
	r.promised(spend{from: 1, to: 2, value: wei})
	r.finalize(ferrow, protocol.Inclusion{Block: 5, End: 1})
	for _, c := range []struct {
		spend
		want refusal.Reason
	}{
		{spend{from: 3, to: 1}, refusal.AccountLimit},
		{spend{from: 1, nonce: 1, to: 3, value: wei}, refusal.AccountLimit},
		{spend{chain: quay, from: 1}, refusal.AccountLimit},
		{spend{from: 1, nonce: 1, to: 3}, refusal.None},
		{spend{from: 2, to: 1, value: wei}, refusal.None},
		{spend{from: 1, to: 2, value: wei}, refusal.None}, // This repeat gets its earlier promise.
	} {
		frame := protocol.AppendRequest(nil, r.request(c.spend))
		if d := r.apply(Entry{AccountsFull: true, Frames: [][]byte{frame}})[0]; d.Refusal != c.want {
			t.Errorf("%+v got %s, want %s", c.spend, d.Refusal.String(), c.want.String())
		}
	}
	r.finalize(ferrow, protocol.Inclusion{Block: 6, End: 2})
	if r.Accounts() != 2 {
		t.Errorf("the book has %d accounts", r.Accounts())
	}
}

func TestASpentNonceIsNamedBeforeOtherReasons(t *testing.T) {
	r := newRig(t)
	r.promised(spend{from: 1})
	r.finalize(ferrow, protocol.Inclusion{Block: 5, End: 1})
	spent := spend{from: 1, to: 1}
	r.refused(refusal.NonceTooLow, r.request(spend{chain: quay, from: 2, nonce: 7}, spent))
	r.windows[ferrow].First = 0
	if d := r.refused(refusal.NonceTooLow, r.request(spent)); d.Chain != ferrow || d.Number != 1 {
		t.Errorf("the refusal names nonce %d on chain %d", d.Number, d.Chain)
	}
	r.refused(refusal.ChainLagging, r.request(spend{from: 1, nonce: 1}))
}
