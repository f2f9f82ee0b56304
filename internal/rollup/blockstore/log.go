package blockstore

import (
	"errors"
	"fmt"
	"slices"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/wire"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/promise"
)

// A blockLog is one log of a Store, with the blocks that have been found in it. The records of different blocks may
// alternate, since a chain gets legs for the next block before it seals.
type blockLog struct {
	*disk.Log
	dir             string
	withdrawnBefore uint64 // the blocks that begin before this record are withdrawn

	next     uint64   // the first record that is not indexed yet
	sealed   []*Block // in the order of their seals
	unsealed []*Block // in the order of their first records
	holes    uint64   // how many records could not be read
	failed   error
	highest  promise.BlockNumber // of any record, even one that belongs to no whole block
}

func newBlockLog(log *disk.Log, dir string) *blockLog {
	return &blockLog{Log: log, dir: dir, next: log.First()}
}

// IsHole reports whether the error of a read means that the log record is damaged or gone.
func IsHole(err error) bool {
	return errors.Is(err, disk.ErrCorrupt) || errors.Is(err, disk.ErrNoRecord)
}

// index reads the records that were appended since the last call, and passes each block that they complete to found.
func (l *blockLog) index(g *genesis.Genesis, found func(*Block)) error {
	for ; l.next < l.Next(); l.next++ {
		b, err := l.indexRecord(g, l.next)
		switch {
		case IsHole(err):
			// A block may have begun anew within the hole, so the parts on its two sides must not be joined.
			l.unsealed = nil
			l.holes++
		case err != nil:
			return fmt.Errorf("index log record %d: %w", l.next, err)
		case b != nil:
			l.sealed = append(l.sealed, b)
			found(b)
		}
		if l.next+1 == l.withdrawnBefore {
			l.unsealed = nil
		}
	}
	return nil
}

// indexRecord adds one record to its block, and returns the block if the record completes it.
func (l *blockLog) indexRecord(g *genesis.Genesis, record uint64) (*Block, error) {
	p, err := l.part(record)
	if err != nil {
		return nil, err
	}
	l.highest = max(l.highest, p.Start.Block)
	if p.Kind == WithdrawalRecord {
		l.withdraw(p.Start.Block)
		return nil, nil
	}
	b := l.blockFor(p)
	if b != nil {
		b.Parts = append(b.Parts, p)
		b.bytes += int64(l.Len(record))
	}
	if p.Kind != SealRecord {
		return nil, nil
	}
	l.unsealed = slices.DeleteFunc(l.unsealed, func(b *Block) bool { return b.Header.Number <= p.Start.Block })
	if b == nil {
		return nil, nil
	}
	encoded, err := l.Read(record)
	if err != nil {
		return nil, err
	}
	seal, err := Decode(encoded)
	if err != nil {
		return nil, err
	}
	b.Header, b.Hash = seal.Header, seal.Header.Hash(g)
	b.withdrawn = record < l.withdrawnBefore
	b.resume = record + 1
	if len(l.unsealed) > 0 {
		b.resume = l.unsealed[0].Parts[0].record
	}
	return b, nil
}

func (l *blockLog) part(record uint64) (Part, error) {
	prefix := make([]byte, prefixBytes)
	err := l.ReadAt(record, prefix, 0)
	return Part{readPrefix(&wire.Reader{Rest: prefix}), l.Log, record}, err
}

// blockFor returns the unsealed block that a part begins or continues. It returns nil if the earlier parts are missing.
func (l *blockLog) blockFor(p Part) *Block {
	if i := l.unsealedAt(p.Start.Block); i >= 0 {
		if b := l.unsealed[i]; Positions(b.Parts) == p.Start.Next {
			return b
		}
		l.unsealed = slices.Delete(l.unsealed, i, i+1)
	}
	if p.Start.Next > 0 {
		return nil
	}
	b := &Block{Header: protocol.Header{Number: p.Start.Block}}
	l.unsealed = append(l.unsealed, b)
	return b
}

// unsealedAt returns the index in l.unsealed of the block with that number, or -1.
func (l *blockLog) unsealedAt(number promise.BlockNumber) int {
	return slices.IndexFunc(l.unsealed, func(b *Block) bool { return b.Header.Number == number })
}

// withdraw withdraws the sealed blocks from first on, and forgets the unsealed ones.
func (l *blockLog) withdraw(first promise.BlockNumber) {
	for _, b := range l.sealed {
		b.withdrawn = b.withdrawn || b.Header.Number >= first
	}
	l.unsealed = nil
}
