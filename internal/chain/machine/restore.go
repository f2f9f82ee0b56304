package machine

import (
	"bufio"
	"errors"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/chain/engine"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/payments"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/rollup/blockstore"
)

// A Log gives access to the log records that a Store has appended and still holds. They have the numbers from First up
// to, but not including, Next. disk.Log implements it.
type Log interface {
	First() uint64
	Next() uint64
	Read(number uint64) ([]byte, error)
}

// ErrNeedsRebuild means that a disk is the chain's own, but has lost a part of what its state follows from.
var ErrNeedsRebuild = errors.New("the state must be rebuilt")

// ErrFormat is wrapped by the error for data that has the right checksum, and still cannot be decoded.
var ErrFormat = errors.New("it is not in this version's format; run the version that wrote it")

// Restore loads a checkpoint, which may be nil, and replays the log on top of it. If the two do not fit, the error
// wraps ErrNeedsRebuild, and Restore still returns a state. That state has what a rebuild must keep, and a Chain that
// starts from it rebuilds. After any other error the disk may be intact, and must be left alone.
func Restore(g *genesis.Genesis, chain int, checkpoint *bufio.Reader, records Log) (*State, error) {
	c, s, err := readCheckpoint(g, chain, checkpoint)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", err, ErrFormat)
	}
	if err := s.checkOwner(&s.Head().Header); err != nil {
		return nil, err
	}
	var misfit error
	if records.Next() < c.Applied {
		misfit = errors.New("the log ends before the checkpoint")
	}
	// After a misfit the loop goes on, to find the highest sequence number.
	for number := max(c.Resume, records.First()); number < records.Next(); number++ {
		encoded, err := records.Read(number)
		if blockstore.IsHole(err) {
			misfit = err
			continue
		}
		if err != nil {
			return nil, err
		}
		record, err := blockstore.Decode(encoded)
		if err != nil {
			return nil, fmt.Errorf("read log record %d: %w: %w", number, err, ErrFormat)
		}
		if record.Kind == blockstore.SealRecord {
			if err := s.checkOwner(&record.Header); err != nil {
				return nil, err
			}
		}
		s.notePromisesOf(&record)
		if misfit == nil {
			misfit = s.replay(number, &record, number >= c.Applied)
		}
	}
	s.durable = s.Head().Header.Number
	if misfit == nil && !s.accountsMatchLog() {
		misfit = errors.New("the accounts do not match the log")
	}
	if misfit != nil {
		s.needsRebuild = true
		return s, fmt.Errorf("%w: %w", ErrNeedsRebuild, misfit)
	}
	return s, nil
}

// accountsMatchLog reports whether the accounts have the digest of the newest block. That must be a sealed one
// if credits may have come after the last legs.
func (s *State) accountsMatchLog() bool {
	if sealed := s.measureDigests(); len(s.unsealed) == 0 || s.creditsAtSeals() {
		return sealed == s.Head().Header.StateDigest
	}
	return s.accounts.Digest() == s.unsealed[len(s.unsealed)-1].Header.StateDigest
}

// notePromisesOf keeps what a log record says of the promises that the chain had received.
func (s *State) notePromisesOf(record *blockstore.Record) {
	s.sequence = max(s.sequence, record.Sequence)
	if record.Run != nil {
		s.basis = s.basis.Max(record.Run.Basis)
	}
}

// checkOwner checks that a header from the disk is this chain's.
func (s *State) checkOwner(header *protocol.Header) error {
	if header.ChainID != s.Rules().ChainID {
		return fmt.Errorf("it holds the blocks of chain %d, and not of %s; give each chain its own directory",
			header.ChainID, s.Rules().Name)
	}
	return nil
}

// replay applies one log record to the blocks, and checks that the record follows from those before it. execute is
// false if the accounts already reflect the record.
func (s *State) replay(number uint64, record *blockstore.Record, execute bool) error {
	switch {
	case record.Kind == blockstore.WithdrawalRecord:
		return errors.New("no checkpoint follows the last rebuild")
	case record.Start.Block <= s.final:
		// The log records of a final block can lie after Resume, since a block's seal may follow a later block's legs.
		return nil
	case record.Kind == blockstore.SealRecord:
		s.sealBlock(s.replayedBlock(record, execute), func([]byte) uint64 { return number })
		if s.Head().Header != record.Header {
			return fmt.Errorf("the seal in log record %d does not follow from the records before it", number)
		}
		return nil
	}
	r := record.Run
	b := s.unsealedBlock(r.Start.Block)
	if r.Start != b.end() || r.Start.Compare(s.Cursor()) < 0 {
		return fmt.Errorf("the legs in log record %d do not follow those before them", number)
	}
	for group := range slices.Chunk(r.Legs, prefetchGroup) {
		if err := s.replayLegs(b, group, execute); err != nil {
			return err
		}
	}
	s.endRun(b, r, number)
	return nil
}

// replayedBlock returns the next block, completed with what only its seal record can tell.
func (s *State) replayedBlock(seal *blockstore.Record, execute bool) *Block {
	b, h := s.nextBlock(), &seal.Header
	b.Header.GasLimit, b.Header.FeeRecipient, b.Header.DelayMs = h.GasLimit, h.FeeRecipient, h.DelayMs
	b.Header.Payments = h.Payments
	if execute && h.Payments != "" { // The fees and the sums must follow from the state.
		stored := payments.Decode(h.Payments)
		b.Header.Payments = s.paymentsWith(b, stored.Payouts, stored.Operator)
	}
	var result *engine.Execution
	if s.Rules().IsEVM() {
		result = &engine.Execution{Outcome: seal.Outcome, Header: h.Executed, GasUsed: h.GasUsed}
	}
	s.addOutcome(b, result, execute)
	if result != nil || h.Payments != "" {
		b.Header.StateDigest = h.StateDigest // The caller checks that of the last block.
	}
	return b
}

// replayLegs adds at most prefetchGroup stored legs to b. It does not verify the stored hashes and senders again.
func (s *State) replayLegs(b *Block, legs []blockstore.Leg, execute bool) error {
	var buffer [prefetchGroup]verifiedTx
	txs := buffer[:len(legs)]
	for i, leg := range legs {
		if len(leg.Raw) == 0 {
			continue
		}
		if err := txs[i].Parse(leg.Raw); err != nil {
			return err
		}
		txs[i].Hash = leg.Hash
		txs[i].From = leg.From
		txs[i].valid = true
	}
	s.prefetchAccounts(txs)
	for i := range txs {
		if !txs[i].valid {
			b.Hashes = append(b.Hashes, common.Hash{})
			continue
		}
		// No digest covers the legs after the last seal, so each must fit its sender's account.
		if tx := &txs[i].Tx; execute && s.creditsAtSeals() && tx.Nonce != s.accounts.Get(tx.From).Nonce {
			return fmt.Errorf("a leg of block %d does not have its sender's nonce", b.Header.Number)
		}
		t := b.add(&txs[i].Tx, s.Rules())
		if execute {
			t.applyTo(s.accounts)
		}
		s.notePayment(b, &txs[i].Tx)
	}
	return nil
}

// ExecuteFinal executes a stored block that is final, and follows the state's last block. It fails unless the result
// has that block's header, the digest of the accounts included. After a failure the state is of no use.
func (s *State) ExecuteFinal(blocks *blockstore.Store, b *blockstore.Block) error {
	for _, part := range b.Parts {
		encoded, err := blocks.Read(part, nil)
		if err != nil {
			return err
		}
		record, err := blockstore.Decode(encoded)
		if err != nil {
			return err
		}
		s.notePromisesOf(&record)
		if err := s.replay(0, &record, true); err != nil {
			return fmt.Errorf("execute block %d: %w", b.Header.Number, err)
		}
	}
	if s.Head().Hash != b.Hash || s.accounts.Digest() != b.Header.StateDigest {
		return fmt.Errorf("block %d does not give the accounts that its header names", b.Header.Number)
	}
	s.Finalize(b.Header.Number)
	return nil
}
