package chain

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/keelhaul/keelhaul/internal/core/accounts"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/wire"
	"github.com/keelhaul/keelhaul/promise"
)

// A Log gives access to the log records that a Store has appended and still holds. They have the numbers from First up
// to, but not including, Next. disk.Log implements it.
type Log interface {
	First() uint64
	Next() uint64
	Read(number uint64) ([]byte, error)
}

// A Checkpoint is a copy of the state from which a restart replays the log. It may replace the previous checkpoint only
// once the log records before Applied are durable. The exported fields are encoded as RLP, so their order is part of
// the disk format.
type Checkpoint struct {
	// Final is the header of the last final block.
	Final protocol.Header
	// Resume is the first log record that the blocks after Final need. A restart reads the log from there.
	Resume uint64
	// Applied is the first log record that the accounts do not reflect. A restart executes legs from there.
	Applied uint64
	// Sequence is the highest sequence number that the chain had received.
	Sequence promise.Sequence
	// Basis is the latest that had come with legs.
	Basis protocol.Basis `rlp:"optional"`

	accounts *accounts.Snapshot
}

// Checkpoint captures the state. next is the number of the Store's next log record. The caller must call Write on the
// result, which releases the snapshot of the accounts.
func (s *State) Checkpoint(next uint64) *Checkpoint {
	final := s.block(s.final)
	return &Checkpoint{
		Final:    final.Header,
		Resume:   final.resume,
		Applied:  next,
		Sequence: s.sequence,
		Basis:    s.basis,
		accounts: s.accounts.Snapshot(),
	}
}

// Write encodes the checkpoint to w. It may run on any goroutine, while the state goes on changing.
func (c *Checkpoint) Write(w io.Writer) error {
	defer c.accounts.Release()
	if err := rlp.Encode(w, c); err != nil {
		return err
	}
	return c.accounts.Write(w)
}

// ErrNeedsRebuild means that a disk is the chain's own, but has lost a part of what its state follows from.
var ErrNeedsRebuild = errors.New("the state must be rebuilt")

// errFormat is wrapped by the error for data that has the right checksum, and still cannot be decoded.
var errFormat = errors.New("it is not in this version's format; run the version that wrote it")

// Restore loads a checkpoint, which may be nil, and replays the log on top of it. If the two do not fit, the error
// wraps ErrNeedsRebuild, and Restore still returns a state. That state has what a rebuild must keep, and a Chain that
// starts from it rebuilds. After any other error the disk may be intact, and must be left alone.
func Restore(g *genesis.Genesis, chain int, checkpoint *bufio.Reader, records Log) (*State, error) {
	c := Checkpoint{Final: protocol.GenesisHeader(g, chain), Resume: records.First(), Applied: records.First()}
	table := accounts.New(g.Funding())
	if checkpoint != nil {
		err := wire.ReadRLP(checkpoint, &c)
		if err == nil {
			table, err = accounts.Load(checkpoint, g.Funding())
		}
		if err != nil {
			return nil, fmt.Errorf("read the checkpoint: %w: %w", err, errFormat)
		}
	}
	s := stateAt(g, chain, c.Final, table, c.Resume)
	s.sequence, s.basis = c.Sequence, c.Basis
	if err := s.checkOwner(&c.Final); err != nil {
		return nil, err
	}
	var misfit error
	if records.Next() < c.Applied {
		misfit = errors.New("the log ends before the checkpoint")
	}
	// After a misfit the loop goes on, to find the highest sequence number.
	for number := max(c.Resume, records.First()); number < records.Next(); number++ {
		encoded, err := records.Read(number)
		if err != nil {
			return nil, err
		}
		record, err := decodeRecord(encoded)
		if err != nil {
			return nil, fmt.Errorf("read log record %d: %w: %w", number, err, errFormat)
		}
		if record.kind == sealRecord {
			if err := s.checkOwner(&record.header); err != nil {
				return nil, err
			}
		}
		s.notePromisesOf(&record)
		if misfit == nil {
			misfit = s.replay(number, &record, number >= c.Applied)
		}
	}
	newest := s.head()
	s.durable = newest.Header.Number
	if len(s.unsealed) > 0 {
		newest = s.unsealed[len(s.unsealed)-1]
	}
	if misfit == nil && table.Digest() != newest.Header.StateDigest {
		misfit = errors.New("the accounts do not match the log")
	}
	if misfit != nil {
		s.needsRebuild = true
		return s, fmt.Errorf("%w: %w", ErrNeedsRebuild, misfit)
	}
	return s, nil
}

// notePromisesOf keeps what a log record says of the promises that the chain had received.
func (s *State) notePromisesOf(record *decodedRecord) {
	s.sequence = max(s.sequence, record.sequence)
	if record.run != nil {
		s.basis = s.basis.Max(record.run.basis)
	}
}

// checkOwner checks that a header from the disk is this chain's.
func (s *State) checkOwner(header *protocol.Header) error {
	if header.ChainID != s.rules().ChainID {
		return fmt.Errorf("it holds the blocks of chain %d, and not of %s; give each chain its own directory",
			header.ChainID, s.rules().Name)
	}
	return nil
}

// replay applies one log record to the blocks, and checks that the record follows from those before it. execute is
// false if the accounts already reflect the record.
func (s *State) replay(number uint64, record *decodedRecord, execute bool) error {
	switch {
	case record.kind == rebuildRecord:
		return errors.New("no checkpoint follows the last rebuild")
	case record.start.Block <= s.final:
		// The log records of a final block can lie after Resume, since a block's seal may follow a later block's legs.
		return nil
	case record.kind == sealRecord:
		s.seal(func([]byte) uint64 { return number })
		if s.head().Header != record.header {
			return fmt.Errorf("the seal in log record %d does not follow from the records before it", number)
		}
		return nil
	}
	r := record.run
	b := s.unsealedBlock(r.start.Block)
	if r.start != b.end() || r.start.Compare(s.Cursor()) < 0 {
		return fmt.Errorf("the legs in log record %d do not follow those before them", number)
	}
	for group := range slices.Chunk(r.legs, prefetchGroup) {
		if err := s.replayLegs(b, group, execute); err != nil {
			return err
		}
	}
	s.endRun(b, r, number)
	return nil
}

// replayLegs adds at most prefetchGroup stored legs to b. It does not verify the stored hashes and senders again.
func (s *State) replayLegs(b *block, legs []storedLeg, execute bool) error {
	var buffer [prefetchGroup]verifiedTx
	txs := buffer[:len(legs)]
	for i, leg := range legs {
		if len(leg.raw) == 0 {
			continue
		}
		if err := txs[i].Parse(leg.raw); err != nil {
			return err
		}
		txs[i].Hash = leg.hash
		txs[i].From = leg.from
		txs[i].valid = true
	}
	s.prefetchAccounts(txs)
	for i := range txs {
		if !txs[i].valid {
			b.Hashes = append(b.Hashes, common.Hash{})
			continue
		}
		t := b.add(&txs[i].Tx, s.rules())
		if execute {
			t.applyTo(s.accounts)
		}
	}
	return nil
}

// ImportState returns the state at a final block. It reads the accounts from finalState, which a sequencer sends in the
// transfer protocol.FinalState, and fails unless they match the header. finalState may be nil if no account has changed
// since the genesis. Afterwards the Store must hold the state's Checkpoint, and replay no log record from before it.
func ImportState(
	g *genesis.Genesis, chain int, final protocol.Header, sequence promise.Sequence, finalState *bufio.Reader,
) (s *State, err error) {
	table := accounts.New(g.Funding())
	if finalState != nil {
		if table, err = readFinalState(g, finalState); err != nil {
			return nil, err
		}
	}
	return stateWith(g, chain, final, sequence, table)
}

// readFinalState reads the transfer protocol.FinalState. It starts with a block number, which is skipped. Only the digest
// has to match, and the accounts of an earlier block are just as good if the blocks since then were empty.
func readFinalState(g *genesis.Genesis, in *bufio.Reader) (*accounts.Table, error) {
	const blockNumberBytes = 8
	if _, err := in.Discard(blockNumberBytes); err != nil {
		return nil, err
	}
	return accounts.Load(in, g.Funding())
}

// stateWith returns the state at a final block, if table has that block's accounts.
func stateWith(
	g *genesis.Genesis, chain int, final protocol.Header, sequence promise.Sequence, table *accounts.Table,
) (*State, error) {
	if table.Digest() != final.StateDigest {
		return nil, fmt.Errorf("the accounts are not those of final block %d", final.Number)
	}
	s := stateAt(g, chain, final, table, 0)
	s.sequence = sequence
	return s, nil
}
