package chain

import (
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/accounts"
	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/promise"
)

// keepFinal blocks stay in memory behind the final one, for sequencers and readers who have not yet heard of it.
const keepFinal = 8

// State is a chain's accounts and newest blocks.
//
// A leg executes as it arrives, not at the seal. The result is the same, because the stream never goes back to a
// block that it has left, and so a seal holds up no Pong. The accounts are therefore ahead of every block, and a
// reader works back from them.
type State struct {
	genesis  *genesis.Genesis
	chain    int
	accounts *accounts.Table
	sealed   []*block // consecutive, from the final block or a little before it
	open     []*block // those that hold legs, in order
	final    promise.BlockNumber
	durable  promise.BlockNumber // the last block that may be shown
	sequence promise.Sequence    // the highest promise heard of

	// These two are the room in which take builds a record.
	legs   []storedLeg
	record []byte
}

// A block's header has its Number, GasUsed and StateDigest while it is open, and the rest once it is sealed.
type block struct {
	protocol.RollupBlock
	hash      common.Hash
	transfers transferList
	bytes     uint64
	first     uint64 // its first record
	resume    uint64 // once sealed: the first record that later blocks need
}

// A transfer is what a leg did to the accounts. A balance covered both amounts, so they fit in 128 bits.
type transfer struct {
	from, to     common.Address
	debit, value [2]uint64
}

func widen(amount [2]uint64) *uint256.Int { return &uint256.Int{amount[0], amount[1]} }

func (t *transfer) applyTo(table *accounts.Table) {
	table.Transfer(t.from, t.to, widen(t.debit), widen(t.value))
}

// transfersPerPage fill 8 KiB.
const transfersPerPage = 113

// A transferList grows in pages, so it copies nothing and wastes little.
type transferList [][]transfer

func (list *transferList) add(t transfer) *transfer {
	if n := len(*list); n == 0 || len((*list)[n-1]) == transfersPerPage {
		*list = append(*list, make([]transfer, 0, transfersPerPage))
	}
	page := &(*list)[len(*list)-1]
	*page = append(*page, t)
	return &(*page)[len(*page)-1]
}

// NewState returns a chain's state at its genesis.
func NewState(g *genesis.Genesis, chain int) *State {
	return stateAt(g, chain, protocol.GenesisHeader(g, chain), accounts.New(g.InitialBalance), 0)
}

// stateAt returns the state whose only block is a final one.
func stateAt(g *genesis.Genesis, chain int, final protocol.Header, table *accounts.Table, resume uint64) *State {
	base := &block{RollupBlock: protocol.RollupBlock{Header: final}, hash: final.Hash(), resume: resume}
	return &State{genesis: g, chain: chain, accounts: table, sealed: []*block{base}, final: final.Number, durable: final.Number}
}

// Cursor returns where the chain stands in its stream of legs.
func (s *State) Cursor() protocol.Cursor {
	if len(s.open) == 0 {
		return protocol.Cursor{Block: s.head().Header.Number + 1}
	}
	return s.open[len(s.open)-1].end()
}

func (b *block) end() protocol.Cursor {
	return protocol.Cursor{Block: b.Header.Number, Next: promise.Position(len(b.Hashes))}
}

func (s *State) rules() *genesis.Chain { return &s.genesis.Chains[s.chain] }

func (s *State) head() *block { return s.sealed[len(s.sealed)-1] }

// block returns a sealed block, or nil if it is not in memory.
func (s *State) block(number promise.BlockNumber) *block {
	if i := uint64(number - s.sealed[0].Header.Number); i < uint64(len(s.sealed)) {
		return s.sealed[i]
	}
	return nil
}

func (s *State) held(after promise.BlockNumber) (held []protocol.Cursor) {
	for _, blocks := range [][]*block{s.sealed, s.open} {
		for _, b := range blocks {
			if b.Header.Number > after && len(b.Hashes) > 0 {
				held = append(held, b.end())
			}
		}
	}
	return held
}

// take executes and stores the legs of a message whose After the cursor has reached.
func (s *State) take(legs *Verified, store Store, counts *Counts) {
	s.sequence = max(s.sequence, legs.Sequence)
	total := uint64(len(legs.Txs))
	if legs.Block <= s.head().Header.Number {
		counts.Late += total
		return
	}
	b := s.opened(legs.Block)
	repeats, ok := s.fit(b, legs.Legs)
	if !ok {
		counts.Rejected += total
		return
	}
	if counts.Repeated += uint64(repeats); repeats == len(legs.Txs) {
		return
	}
	txs := legs.from(repeats, s.rules())
	r := run{start: b.end(), gasBefore: b.Header.GasUsed, sequence: s.sequence, legs: s.legs[:0]}
	for group := range slices.Chunk(txs, prefetchGroup) {
		s.prefetchAccounts(group)
		for i := range group {
			r.legs = append(r.legs, s.execute(b, &group[i], counts))
		}
	}
	r.digest = s.accounts.Digest()
	s.record = r.appendTo(s.record[:0])
	s.endRun(b, &r, store.Append(s.record))
	clear(r.legs) // so that the bodies can be freed
	s.legs = r.legs
}

// prefetchGroup legs have their accounts fetched together. The table is far larger than the processor's caches, and
// one leg alone would wait for memory six times in a row.
const prefetchGroup = 16

func (s *State) prefetchAccounts(txs []verifiedTx) {
	for i := range txs {
		s.accounts.PrefetchSlot(&txs[i].From)
		s.accounts.PrefetchSlot(&txs[i].To)
	}
	for i := range txs {
		s.accounts.PrefetchRow(&txs[i].From)
		s.accounts.PrefetchRow(&txs[i].To)
	}
}

// execute gives a leg the next position of b, which stays void if the leg cannot execute.
func (s *State) execute(b *block, tx *verifiedTx, counts *Counts) storedLeg {
	if !tx.valid || !s.executable(b, &tx.Tx) {
		b.Hashes = append(b.Hashes, common.Hash{})
		counts.Void++
		return storedLeg{}
	}
	b.add(&tx.Tx, s.rules()).applyTo(s.accounts)
	counts.Executed++
	return storedLeg{tx.Hash, tx.From, tx.Raw}
}

// opened returns the open block with that number, or a new one that endRun will add.
func (s *State) opened(number promise.BlockNumber) *block {
	if i := slices.IndexFunc(s.open, func(b *block) bool { return b.Header.Number == number }); i >= 0 {
		return s.open[i]
	}
	return &block{RollupBlock: protocol.RollupBlock{Header: protocol.Header{ChainID: s.rules().ChainID, Number: number}}}
}

// fit returns how many of the legs b already holds. It fails if one of those differs, or if the others do not
// continue the stream.
func (s *State) fit(b *block, legs *protocol.Legs) (repeats int, ok bool) {
	if int(legs.First) > len(b.Hashes) {
		return 0, false
	}
	held := b.Hashes[legs.First:]
	repeats = min(len(held), len(legs.Txs))
	for i, raw := range legs.Txs[:repeats] {
		if held[i] != (common.Hash{}) && held[i] != crypto.Keccak256Hash(raw) {
			return 0, false
		}
	}
	positions := uint64(legs.First) + uint64(len(legs.Txs))
	return repeats, repeats == len(legs.Txs) || legs.Block >= s.Cursor().Block && positions <= s.rules().GasLimit/params.TxGas
}

func (s *State) executable(b *block, tx *ethtx.Tx) bool {
	rules, sender := s.rules(), s.accounts.Get(tx.From)
	maxCost := tx.MaxCost()
	return tx.Nonce == sender.Nonce && !maxCost.Gt(&sender.Balance) &&
		b.Header.GasUsed+tx.Gas <= rules.GasLimit && b.bytes+uint64(len(tx.Raw)) <= rules.ByteLimit()
}

func (b *block) add(tx *ethtx.Tx, rules *genesis.Chain) *transfer {
	_, debit := tx.Cost(rules.BaseFee)
	b.Hashes = append(b.Hashes, tx.Hash)
	b.Header.GasUsed += tx.Gas
	b.bytes += uint64(len(tx.Raw))
	return b.transfers.add(transfer{tx.From, tx.To, [2]uint64(debit[:]), [2]uint64(tx.Value[:])})
}

func (s *State) endRun(b *block, r *run, record uint64) {
	b.Header.StateDigest = r.digest
	if r.start.Next == 0 {
		b.first, s.open = record, append(s.open, b)
		b.Hashes = slices.Grow(b.Hashes, len(s.head().Hashes)) // It will likely be about as full as the last.
	}
}

// seal closes the next block. write stores it, and returns the record's number.
func (s *State) seal(write func(record []byte) uint64) {
	parent := s.head()
	b := s.opened(parent.Header.Number + 1)
	if len(b.Hashes) == 0 {
		b.Header.StateDigest = parent.Header.StateDigest
	} else {
		s.open = slices.Delete(s.open, 0, 1)
	}
	b.Header.ParentHash, b.Header.TxRoot = parent.hash, protocol.TxRoot(b.Hashes)
	b.hash, s.sealed = b.Header.Hash(), append(s.sealed, b)
	b.resume = write(encodeSeal(&b.Header, b.end().Next, nil)) + 1
	if len(s.open) > 0 {
		b.resume = s.open[0].first
	}
}

func (s *State) finalize(number promise.BlockNumber) {
	s.final, s.durable = number, max(s.durable, number)
	if behind := uint64(number - s.sealed[0].Header.Number); behind > keepFinal {
		s.sealed = slices.Delete(s.sealed, 0, int(behind-keepFinal))
	}
}

// accountAt returns a function that works out an account as it was after a block, or nil if that block is not in
// memory. The function scans every later transfer, so it is made to run on any goroutine.
func (s *State) accountAt(address common.Address, number promise.BlockNumber) func() accounts.Account {
	if s.block(number) == nil {
		return nil
	}
	account := s.accounts.Get(address)
	var later [][]transfer
	for _, b := range slices.Concat(s.sealed[number-s.sealed[0].Header.Number+1:], s.open) {
		later = append(later, b.transfers...)
	}
	return func() accounts.Account {
		a := account
		for _, transfers := range later {
			for i := range transfers {
				t := &transfers[i]
				if t.from == address {
					a.Nonce--
					a.Balance.Add(&a.Balance, widen(t.debit))
				}
				if t.to == address {
					a.Balance.Sub(&a.Balance, widen(t.value))
				}
			}
		}
		return a
	}
}
