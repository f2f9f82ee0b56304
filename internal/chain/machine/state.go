package machine

import (
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/chain/engine"
	"github.com/keelhaul/keelhaul/internal/core/accounts"
	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/rollup/blockstore"
	"github.com/keelhaul/keelhaul/promise"
)

// keptBehindFinal is how many blocks before the final block stay in memory. They serve sequencers and RPC clients that
// have not yet learned of the newest final block.
const keptBehindFinal = 8

// State holds a chain's accounts and its newest blocks.
//
// A leg is executed when it arrives, not when its block is sealed. The result is the same, because the stream of legs
// never returns to a block that it has left. A seal therefore has little work to do, and delays no Pong. In exchange,
// the accounts are ahead of every sealed block, and AccountAt has to undo later transfers.
type State struct {
	// latestRules is nil, or has a later list of chains than genesis. promisedGasLimit is the highest Legs.PeakGasLimit.
	latestRules      *genesis.Genesis
	promisedGasLimit uint64
	// due is from the latest settlement status. It is nil before release 3.
	due *protocol.DuePayments
	// bookedPayouts, unless it is nil, is how many payouts the chain may have credited. See cashbook.go.
	bookedPayouts *uint64

	genesis  *genesis.Genesis
	chain    int // the chain's index in the genesis
	accounts *accounts.Table
	sealed   []*Block            // consecutive blocks, from the final block or a little before it; never empty
	unsealed []*Block            // the unsealed blocks that hold legs, in order
	closed   promise.BlockNumber // the last block that takes no more legs; the engine may have yet to execute it
	final    promise.BlockNumber // the last block that is known to be final
	durable  promise.BlockNumber // the last block that is fsynced or final, and so may be posted
	shown    promise.BlockNumber // the last block that settlement has accepted, and that clients may therefore see
	sequence promise.Sequence    // the highest sequence number that the chain has received
	basis    protocol.Basis      // the latest that came with legs or a Ping
	// saved is how far the legs are known to be fsynced, and syncing how far they will be after the last Store.Sync.
	saved, syncing protocol.Cursor
	rebuilt        uint64 // as in Checkpoint
	latest         latestPayments
	// needsRebuild marks a state that could not be restored. Only its final, sequence and basis are valid.
	needsRebuild bool

	// legBuffer and recordBuffer are the scratch space in which acceptLegs builds a log record.
	legBuffer    []blockstore.Leg
	recordBuffer []byte
}

// A Block is a block in memory. Until the block is sealed, its header lacks ParentHash and TxRoot.
type Block struct {
	protocol.RollupBlock
	Hash         common.Hash  // set at the seal
	transfers    transferList // what the block's legs did to the accounts
	digestBefore uint256.Int  // until the seal; see digests.go
	payments     []payment    // until the block is final
	withdrawals  [][]byte     // for payments.Payments
	bytes        uint64       // the total size of the block's transactions
	deadline     uint64       // the settlement height by which the block must be final; 0 if unknown
	lastDeadline uint64       // the height until which being final still keeps some promise of the block
	firstRecord  uint64       // the number of the block's first log record
	resume       uint64       // the first log record that later blocks need; set at the seal

	// A block of an EVM chain has these until it is final.
	legs      []blockstore.Leg
	execution *engine.Execution // set at the seal
}

// A Transfer is what one leg did to the accounts: the sender lost debit, and the recipient gained value. The sender's
// balance covered both amounts, so each fits in 128 bits.
type Transfer struct {
	From, To     common.Address
	debit, value [2]uint64
}

// TransferOf returns what a leg does to the accounts.
func TransferOf(tx *ethtx.Tx, rules *genesis.Chain) Transfer {
	_, debit := tx.Cost(rules.HeaderBaseFee())
	if rules.IsEVM() { // The block's credits will say who gets the value.
		return Transfer{From: tx.From, debit: [2]uint64(debit[:])}
	}
	return Transfer{tx.From, tx.To, [2]uint64(debit[:]), [2]uint64(tx.Value[:])}
}

// widen converts a 128-bit amount to 256 bits.
func widen(amount [2]uint64) *uint256.Int { return &uint256.Int{amount[0], amount[1]} }

func (t *Transfer) applyTo(table *accounts.Table) {
	table.Transfer(t.From, t.To, widen(t.debit), widen(t.value))
}

// transfersPerPage is the number of 72-byte transfers that fit in a page of 8 KiB.
const transfersPerPage = 113

// A transferList grows one page at a time, so it never copies a transfer and wastes little memory.
type transferList [][]Transfer

func (list *transferList) add(t Transfer) *Transfer {
	if n := len(*list); n == 0 || len((*list)[n-1]) == transfersPerPage {
		*list = append(*list, make([]Transfer, 0, transfersPerPage))
	}
	page := &(*list)[len(*list)-1]
	*page = append(*page, t)
	return &(*page)[len(*page)-1]
}

// NewState returns a chain's state at its genesis. If the chain has brought accounts, it lacks those, and so its header's digest.
func NewState(g *genesis.Genesis, chain int) *State {
	return StateWith(g, chain, accounts.New(g.FundingOf(chain)))
}

// StateWith returns a chain's state at its genesis, given the accounts there.
func StateWith(g *genesis.Genesis, chain int, table *accounts.Table) *State {
	return stateAt(g, chain, protocol.GenesisHeader(g, chain), table, 0)
}

// stateAt returns a state whose only block is the given final block.
func stateAt(g *genesis.Genesis, chain int, final protocol.Header, table *accounts.Table, resume uint64) *State {
	base := &Block{RollupBlock: protocol.RollupBlock{Header: final}, Hash: final.Hash(g), resume: resume}
	s := &State{
		genesis:  g,
		chain:    chain,
		accounts: table,
		sealed:   []*Block{base},
		closed:   final.Number,
		final:    final.Number,
		durable:  final.Number,
	}
	s.noteDelay(final.Number, final.DelayMs)
	return s
}

// Cursor returns how far the chain has got in its stream of legs: the end of the newest open block that holds legs,
// or else the start of the first open block.
func (s *State) Cursor() protocol.Cursor {
	if len(s.unsealed) == 0 || s.unsealed[len(s.unsealed)-1].Header.Number <= s.closed {
		return protocol.Cursor{Block: s.closed + 1}
	}
	return s.unsealed[len(s.unsealed)-1].end()
}

// end returns the cursor after the block's last position.
func (b *Block) end() protocol.Cursor {
	return protocol.Cursor{Block: b.Header.Number, Next: promise.Position(len(b.Hashes))}
}

// Rules returns the chain's entry in the genesis.
func (s *State) Rules() *genesis.Chain { return &s.genesis.Chains[s.chain] }

// Head returns the last sealed block, which may not be durable yet.
func (s *State) Head() *Block { return s.sealed[len(s.sealed)-1] }

// Block returns a sealed block, or nil if it is not in memory.
func (s *State) Block(number promise.BlockNumber) *Block {
	if i := uint64(number - s.sealed[0].Header.Number); i < uint64(len(s.sealed)) {
		return s.sealed[i]
	}
	return nil
}

// FinalID returns the name of the last final block.
func (s *State) FinalID() blockstore.ID {
	return blockstore.ID{Number: s.final, Hash: s.Block(s.final).Hash}
}

// holds reports whether the sealed block with that number is in memory, and has that hash.
func (s *State) holds(number promise.BlockNumber, hash common.Hash) bool {
	b := s.Block(number)
	return b != nil && b.Hash == hash
}

// HeldAfter returns the end of each non-empty block after the given one, whether sealed or not.
func (s *State) HeldAfter(after promise.BlockNumber) (heldAfter []protocol.Cursor) {
	for _, blocks := range [][]*Block{s.sealed, s.unsealed} {
		for _, b := range blocks {
			if b.Header.Number > after && len(b.Hashes) > 0 {
				heldAfter = append(heldAfter, b.end())
			}
		}
	}
	return heldAfter
}

// acceptLegs executes and stores the new legs of a message, and counts the outcome of each leg. The chain's cursor must
// have reached legs.After.
func (s *State) acceptLegs(legs *VerifiedLegs, store appender, counts *Counts) {
	s.sequence = max(s.sequence, legs.Sequence)
	s.basis = s.basis.Max(legs.Basis)
	total := uint64(len(legs.Txs))
	if legs.Block <= s.closed {
		counts.Late += total
		return
	}
	b := s.unsealedBlock(legs.Block)
	repeats, ok := s.countRepeats(b, legs.Legs)
	if !ok {
		counts.Rejected += total
		return
	}
	counts.Repeated += uint64(repeats)
	if repeats == len(legs.Txs) {
		return
	}
	s.promisedGasLimit = max(s.promisedGasLimit, legs.PeakGasLimit)
	if len(b.Hashes) == 0 {
		s.noteDigestBefore(b)
	}
	txs := legs.txsFrom(repeats, s.Rules())
	r := blockstore.Run{Start: b.end(), GasBefore: b.Header.GasUsed, Sequence: s.sequence, Basis: s.basis}
	r.Deadline, r.LastDeadline, r.Legs = legs.Deadline, legs.LastDeadline, s.legBuffer[:0]
	if r.Legs = s.executeAll(r.Legs, b, txs, counts); len(r.Legs) == 0 {
		return
	}
	r.Digest = s.accounts.Digest()
	s.recordBuffer = r.AppendTo(s.recordBuffer[:0])
	recordNumber := store.Append(s.recordBuffer)
	s.endRun(b, &r, recordNumber)
	clear(r.Legs) // This lets the garbage collector free the transaction bodies.
	s.legBuffer = r.Legs
}

// executeAll gives txs the next positions of b, up to the first that must wait, and appends the result to legs.
func (s *State) executeAll(legs []blockstore.Leg, b *Block, txs []verifiedTx, counts *Counts) []blockstore.Leg {
	for group := range slices.Chunk(txs, prefetchGroup) {
		s.prefetchAccounts(group)
		for i := range group {
			if s.mayLackCredits(b, &group[i]) || s.Rules().IsEVM() && b.isFullForEthereum() {
				return legs
			}
			legs = append(legs, s.execute(b, &group[i], counts))
		}
	}
	return legs
}

// prefetchGroup is the number of legs whose accounts are prefetched together. The account table is far larger than the
// processor's caches, and a leg on its own would wait for memory six times in a row.
const prefetchGroup = 16

// prefetchAccounts loads the senders and recipients of txs into the processor's cache. It makes two passes, because the
// address of an account's row is known only once the hash table's slot has been loaded.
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
func (s *State) execute(b *Block, tx *verifiedTx, counts *Counts) blockstore.Leg {
	if !tx.valid || !s.executable(b, &tx.Tx) {
		b.Hashes = append(b.Hashes, common.Hash{})
		counts.Void++
		return blockstore.Leg{}
	}
	b.add(&tx.Tx, s.Rules()).applyTo(s.accounts)
	s.notePayment(b, &tx.Tx)
	counts.Executed++
	return blockstore.Leg{Hash: tx.Hash, From: tx.From, Raw: tx.Raw}
}

// unsealedBlock returns the unsealed block with the given number. If that block has no legs yet, the result is a new
// block that is not part of the state until endRun or seal adds it.
func (s *State) unsealedBlock(number promise.BlockNumber) *Block {
	if i := slices.IndexFunc(s.unsealed, func(b *Block) bool { return b.Header.Number == number }); i >= 0 {
		return s.unsealed[i]
	}
	header := protocol.Header{ChainID: s.Rules().ChainID, Number: number}
	return &Block{RollupBlock: protocol.RollupBlock{Header: header}}
}

// countRepeats returns how many of a message's legs b already holds. ok is false if the message leaves a gap, differs
// from a leg that b holds, adds legs to a block that the stream has left, or has more positions than a block can hold.
func (s *State) countRepeats(b *Block, legs *protocol.Legs) (repeats int, ok bool) {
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
	if repeats == len(legs.Txs) {
		return repeats, true
	}
	positions := uint64(legs.First) + uint64(len(legs.Txs))
	// Every transaction needs at least TxGas.
	maxPositions := min(max(s.maxGas(), legs.PeakGasLimit)/params.TxGas, genesis.MaxPositions)
	return repeats, legs.Block >= s.Cursor().Block && positions <= maxPositions
}

// parameters returns the chain's entry in the latest list of chains that the state has been given.
func (s *State) parameters() *genesis.Chain {
	if s.latestRules != nil {
		return &s.latestRules.Chains[s.chain]
	}
	return s.Rules()
}

// maxGas returns how much gas a block may hold. That is the highest limit that the chain has had, by its own knowledge
// or that of the sequencers.
func (s *State) maxGas() uint64 { return max(s.parameters().PeakGasLimit(), s.promisedGasLimit) }

// executable reports whether tx has the next nonce of a sender without code, is covered by its balance, and fits in b.
func (s *State) executable(b *Block, tx *ethtx.Tx) bool {
	maxGas := s.maxGas()
	sender := s.accounts.Get(tx.From)
	maxCost := tx.MaxCost()
	canPay := !maxCost.Gt(&sender.Balance)
	fitsBlock := b.Header.GasUsed+tx.Gas <= maxGas && b.bytes+uint64(len(tx.Raw)) <= maxGas/genesis.GasPerByte
	return tx.Nonce == sender.Nonce && !sender.BroughtCode && canPay && fitsBlock
}

// add puts tx at the block's next position, and returns the transfer for the caller to apply to the accounts.
func (b *Block) add(tx *ethtx.Tx, rules *genesis.Chain) *Transfer {
	b.Hashes = append(b.Hashes, tx.Hash)
	b.Header.GasUsed += tx.Gas
	b.bytes += uint64(len(tx.Raw))
	b.noteIfWithdrawal(tx, rules)
	return b.transfers.add(TransferOf(tx, rules))
}

// endRun updates b after a run of its legs has been stored in the given log record. A block's first run adds the block
// to the state.
func (s *State) endRun(b *Block, r *blockstore.Run, record uint64) {
	b.Header.StateDigest = r.Digest
	if s.Rules().IsEVM() {
		for _, leg := range r.Legs {
			leg.Raw = slices.Clone(leg.Raw) // It points into a message, which may be far larger.
			b.legs = append(b.legs, leg)
		}
	}
	b.deadline = r.Deadline
	b.lastDeadline = max(b.lastDeadline, r.LastDeadline, r.Deadline)
	if r.Start.Next == 0 {
		b.firstRecord = record
		s.unsealed = append(s.unsealed, b)
		// The block will probably be about as full as the last sealed block.
		b.Hashes = slices.Grow(b.Hashes, len(s.Head().Hashes))
		b.payments = slices.Grow(b.payments, len(s.Head().Hashes))
	}
}

// nextBlock returns the block after the last sealed one, with all of its header that needs no engine. The block must
// get no more legs.
func (s *State) nextBlock() *Block {
	parent := s.Head()
	b := s.unsealedBlock(parent.Header.Number + 1)
	if b.Header.ParentHash == parent.Hash { // It has been waiting for the engine.
		return b
	}
	if len(b.Hashes) == 0 {
		b.Header.StateDigest = parent.Header.StateDigest
	}
	b.Header.ParentHash = parent.Hash
	b.Header.TxRoot = protocol.TxRoot(b.Hashes)
	b.Header.SetParameters(s.parameters())
	b.Header.DelayMs = s.Rules().DelayMs(b.Header.Number)
	b.Header.Payments = s.nextPayments(b)
	return b
}

// sealBlock seals the result of nextBlock. write must store the seal record and return the record's number.
func (s *State) sealBlock(b *Block, write func(record []byte) uint64) {
	if len(b.Hashes) > 0 {
		s.unsealed = slices.Delete(s.unsealed, 0, 1)
	}
	b.Hash = b.Header.Hash(s.genesis)
	s.noteDelay(b.Header.Number, b.Header.DelayMs)
	s.sealed, s.closed = append(s.sealed, b), max(s.closed, b.Header.Number)
	record := blockstore.EncodeSeal(&b.Header, b.end().Next)
	if b.execution != nil {
		record = b.execution.AppendTo(record)
	}
	recordNumber := write(record)
	b.resume = recordNumber + 1
	if len(s.unsealed) > 0 {
		b.resume = s.unsealed[0].firstRecord
	}
}

// Finalize marks a sealed block as final, and drops from memory the blocks that are no longer needed.
func (s *State) Finalize(number promise.BlockNumber) {
	for next := s.final + 1; next <= number; next++ {
		b := s.Block(next)
		s.latest.note(b.payments)
		b.payments, b.legs, b.execution = nil, nil, nil
	}
	s.final = number
	s.durable = max(s.durable, number)
	if behind := uint64(number - s.sealed[0].Header.Number); behind > keptBehindFinal {
		s.sealed = slices.Delete(s.sealed, 0, int(behind-keptBehindFinal))
	}
}

// AcceptReceived takes legs that a disk has kept, if they continue the state's.
func (s *State) AcceptReceived(legs *protocol.Legs, store appender) {
	if at := s.Cursor(); at.Compare(legs.After) >= 0 && at.Compare(legs.End()) < 0 {
		s.acceptLegs(&VerifiedLegs{Legs: legs}, store, new(Counts))
	}
}

// An appender is the part of a Store that takes log records.
type appender interface{ Append(record []byte) uint64 }
