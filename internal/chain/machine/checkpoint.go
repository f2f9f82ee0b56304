package machine

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/ethereum/go-ethereum/rlp"

	"github.com/keelhaul/keelhaul/internal/core/accounts"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/wire"
	"github.com/keelhaul/keelhaul/promise"
)

// A Checkpoint is a copy of the state from which a restart replays the log. It may replace the previous checkpoint only
// once the log records before Applied are durable.
//
// On disk, the RLP of the exported fields comes first, so their order is part of the format. The accounts follow, which
// are ahead of Final. Since version 2 the transfers after Final come next. With those undone the accounts are Final's,
// so a copy of the checkpoint is of use without this log, and can be checked against Final. Each sender's latest
// payment as of Final comes last.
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
	// Rebuilt is the first log record since the last rebuild. The blocks before it may never have become final.
	Rebuilt uint64 `rlp:"optional"`

	accounts *accounts.Snapshot
	later    transferList
	latest   *latestPayments
}

// Checkpoint captures the state. next is the number of the Store's next log record. The caller must call Write on the
// result, which releases the snapshot of the accounts.
func (s *State) Checkpoint(next uint64) *Checkpoint {
	final := s.Block(s.final)
	c := &Checkpoint{
		Final:    final.Header,
		Resume:   final.resume,
		Applied:  next,
		Sequence: s.sequence,
		Basis:    s.basis,
		Rebuilt:  s.rebuilt,
		accounts: s.accounts.Snapshot(),
		latest:   &s.latest,
	}
	s.latest.freeze()
	for _, b := range slices.Concat(s.sealed, s.unsealed) {
		if b.Header.Number > s.final {
			c.later = append(c.later, b.transfers...)
		}
	}
	return c
}

// Write encodes the checkpoint to w. It may run on any goroutine, while the state goes on changing.
func (c *Checkpoint) Write(w io.Writer) error {
	defer c.accounts.Release()
	defer c.latest.thaw()
	if err := rlp.Encode(w, c); err != nil {
		return err
	}
	var rows []uint32
	if err := c.accounts.WriteRows(w, func(row uint32) { rows = append(rows, row) }); err != nil {
		return err
	}
	if err := c.later.write(w); err != nil {
		return err
	}
	return c.latest.write(w, rows)
}

// write encodes each page as an RLP string, and ends with an empty one.
func (list transferList) write(w io.Writer) error {
	var b []byte
	for _, page := range list {
		b = b[:0]
		for _, t := range page {
			b = append(append(b, t.From[:]...), t.To[:]...)
			for _, word := range [...]uint64{t.debit[0], t.debit[1], t.value[0], t.value[1]} {
				b = binary.AppendUvarint(b, word)
			}
		}
		if err := rlp.Encode(w, b); err != nil {
			return err
		}
	}
	return rlp.Encode(w, b[:0])
}

// readPages reads RLP strings up to an empty one, and calls read until each is used up.
func readPages(in *bufio.Reader, read func(page *wire.Reader)) error {
	for {
		var page wire.Reader
		if err := wire.ReadRLP(in, &page.Rest); err != nil || !page.More() {
			return err
		}
		for page.More() {
			read(&page)
		}
		if page.Err != nil {
			return page.Err
		}
	}
}

// readCheckpoint returns a checkpoint and a state that has its accounts and its final block. The input may be nil or
// empty, which stands for the genesis.
func readCheckpoint(g *genesis.Genesis, chain int, in *bufio.Reader) (*Checkpoint, *State, error) {
	c := new(Checkpoint)
	if in == nil || isAtEnd(in) {
		return c, NewState(g, chain), nil
	}
	s, err := c.read(g, chain, in)
	if err != nil {
		return nil, nil, fmt.Errorf("read the checkpoint: %w", err)
	}
	return c, s, nil
}

func (c *Checkpoint) read(g *genesis.Genesis, chain int, in *bufio.Reader) (*State, error) {
	if err := wire.ReadRLP(in, c); err != nil {
		return nil, err
	}
	table, err := accounts.Load(in, g.FundingOf(chain))
	if err != nil {
		return nil, err
	}
	s := stateAt(g, chain, c.Final, table, c.Resume)
	s.sequence, s.basis, s.rebuilt = c.Sequence, c.Basis, c.Rebuilt
	if isAtEnd(in) { // Version 1 ends here.
		return s, nil
	}
	err = readPages(in, func(page *wire.Reader) {
		c.later.add(Transfer{
			From: page.Address(), To: page.Address(),
			debit: [2]uint64{page.Uint(), page.Uint()}, value: [2]uint64{page.Uint(), page.Uint()},
		})
	})
	if err != nil {
		return nil, err
	}
	return s, s.latest.read(in)
}

func isAtEnd(in *bufio.Reader) bool {
	_, err := in.Peek(1)
	return errors.Is(err, io.EOF)
}

// ReadFinalState returns the state at the final block of a checkpoint, which may come from any disk. An empty input
// gives the genesis.
func ReadFinalState(g *genesis.Genesis, chain int, checkpoint *bufio.Reader) (*State, error) {
	c, s, err := readCheckpoint(g, chain, checkpoint)
	if err != nil {
		return nil, err
	}
	for _, page := range c.later {
		for _, t := range page {
			s.accounts.Undo(t.From, t.To, widen(t.debit), widen(t.value))
		}
	}
	if s.accounts.Digest() != s.Head().Header.StateDigest {
		return nil, fmt.Errorf("the checkpoint's accounts are not those of block %d", s.final)
	}
	return s, nil
}
