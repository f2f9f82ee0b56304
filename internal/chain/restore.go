package chain

import (
	"bufio"
	"bytes"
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

// Restore loads a checkpoint, which may be nil, and replays the log on top of it. After an error the disk is unusable,
// and the caller must empty the disk and start from NewState.
func Restore(g *genesis.Genesis, chain int, checkpoint *bufio.Reader, records Log) (*State, error) {
	c := Checkpoint{Final: protocol.GenesisHeader(g, chain), Resume: records.First(), Applied: records.First()}
	table := accounts.New(g.InitialBalance)
	if checkpoint != nil {
		err := wire.ReadRLP(checkpoint, &c)
		if err == nil {
			table, err = accounts.Load(checkpoint, g.InitialBalance)
		}
		if err != nil {
			return nil, fmt.Errorf("read the checkpoint: %w", err)
		}
	}
	if records.Next() < c.Applied {
		return nil, errors.New("the log ends before the checkpoint")
	}
	s := stateAt(g, chain, c.Final, table, c.Resume)
	s.sequence = c.Sequence
	for number := max(c.Resume, records.First()); number < records.Next(); number++ {
		record, err := records.Read(number)
		if err == nil {
			err = s.replay(number, record, number >= c.Applied)
		}
		if err != nil {
			return nil, fmt.Errorf("replay record %d: %w", number, err)
		}
	}
	newest := s.head()
	s.durable = newest.Header.Number
	if len(s.unsealed) > 0 {
		newest = s.unsealed[len(s.unsealed)-1]
	}
	if table.Digest() != newest.Header.StateDigest {
		return nil, errors.New("the accounts do not match the log")
	}
	return s, nil
}

// replay applies one log record to the blocks, and checks that the record follows from those before it. execute is
// false if the accounts already reflect the record.
func (s *State) replay(number uint64, record []byte, execute bool) (err error) {
	h := readPrefix(&wire.Reader{Rest: record})
	if h.start.Block <= s.final {
		// The log records of a final block can lie after Resume, since a block's seal may follow a later block's legs.
		return nil
	}
	if h.kind == sealRecord {
		s.seal(func(expected []byte) uint64 {
			if !bytes.Equal(record, expected) {
				err = errors.New("the seal does not follow from the records before it")
			}
			return number
		})
		return err
	}
	r, err := decodeRun(record)
	if err != nil {
		return err
	}
	b := s.unsealedBlock(r.start.Block)
	if r.start != b.end() || r.start.Compare(s.Cursor()) < 0 {
		return errors.New("the legs do not follow those before them")
	}
	for group := range slices.Chunk(r.legs, prefetchGroup) {
		if err := s.replayLegs(b, group, execute); err != nil {
			return err
		}
	}
	s.sequence = max(s.sequence, r.sequence)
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
// since the genesis. Afterwards the Store must hold the state's Checkpoint, and no log record of a later block.
func ImportState(
	g *genesis.Genesis, chain int, final protocol.Header, sequence promise.Sequence, finalState *bufio.Reader,
) (s *State, err error) {
	table := accounts.New(g.InitialBalance)
	if finalState != nil {
		// The transfer starts with a block number, which is skipped. Only the digest has to match, and the accounts of
		// an earlier block are just as good if the blocks since then were empty.
		const blockNumberBytes = 8
		if _, err = finalState.Discard(blockNumberBytes); err == nil {
			table, err = accounts.Load(finalState, g.InitialBalance)
		}
	}
	if err == nil && table.Digest() != final.StateDigest {
		err = fmt.Errorf("the accounts are not those of final block %d", final.Number)
	}
	if err != nil {
		return nil, err
	}
	s = stateAt(g, chain, final, table, 0)
	s.sequence = sequence
	return s, nil
}
