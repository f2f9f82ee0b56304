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

// Records are what a Store has appended and not lost, as disk.Log offers them.
type Records interface {
	First() uint64
	Next() uint64
	Read(number uint64) ([]byte, error)
}

// A Checkpoint spares a restart the records before Resume. Its accounts include the records before Applied, so
// write it only once those are durable.
type Checkpoint struct {
	Final           protocol.Header
	Resume, Applied uint64
	Sequence        promise.Sequence
	accounts        *accounts.Snapshot
}

// Checkpoint captures s, when the Store's next record is next. The caller must Write it.
func (s *State) Checkpoint(next uint64) *Checkpoint {
	final := s.block(s.final)
	return &Checkpoint{Final: final.Header, Resume: final.resume, Applied: next, Sequence: s.sequence, accounts: s.accounts.Snapshot()}
}

// Write may run on any goroutine, while the state goes on changing.
func (c *Checkpoint) Write(w io.Writer) error {
	defer c.accounts.Release()
	if err := rlp.Encode(w, c); err != nil {
		return err
	}
	return c.accounts.Write(w)
}

// Restore returns the state that a checkpoint, which may be nil, and the records lead to. After an error the disk
// is of no use: empty it, and start from NewState.
func Restore(g *genesis.Genesis, chain int, checkpoint *bufio.Reader, records Records) (*State, error) {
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
	if s.durable = newest.Header.Number; len(s.open) > 0 {
		newest = s.open[len(s.open)-1]
	}
	if table.Digest() != newest.Header.StateDigest {
		return nil, errors.New("the accounts do not match the log")
	}
	return s, nil
}

func (s *State) replay(number uint64, record []byte, execute bool) (err error) {
	h := readHead(&wire.Reader{Rest: record})
	if h.start.Block <= s.final { // A final block's seal may come after the first legs of a later one.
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
	b := s.opened(r.start.Block)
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

// replayLegs adds up to prefetchGroup stored legs to b.
func (s *State) replayLegs(b *block, legs []storedLeg, execute bool) error {
	var room [prefetchGroup]verifiedTx
	txs := room[:len(legs)]
	for i, leg := range legs {
		if len(leg.raw) == 0 {
			continue
		}
		if err := txs[i].Parse(leg.raw); err != nil {
			return err
		}
		txs[i].Hash, txs[i].From, txs[i].valid = leg.hash, leg.from, true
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

// Adopt returns the state at a final block, from what a sequencer sends as protocol.FinalState, if that matches
// the header. An untouched table needs no transfer, so finalState may then be nil. The Store must then hold the
// state's Checkpoint, and no record of a later block.
func Adopt(g *genesis.Genesis, chain int, final protocol.Header, sequence promise.Sequence, finalState *bufio.Reader) (s *State, err error) {
	table := accounts.New(g.InitialBalance)
	if finalState != nil {
		// The block number does not matter: after empty blocks, an earlier state is as good.
		if _, err = finalState.Discard(8); err == nil {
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
