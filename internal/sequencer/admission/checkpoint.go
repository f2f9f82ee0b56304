package admission

import (
	"maps"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/keelhaul/keelhaul/internal/core/wire"
	"github.com/keelhaul/keelhaul/internal/platform/checkpoint"
	"github.com/keelhaul/keelhaul/promise"
)

// A checkpoint stores each part of the book by how long it lives:
//
//   - Accounts last for ever, and few change in a second. They are a stream of increments: see accounts.Set.
//   - Statements last a minute, and never change. They are a stream too: see Archive.
//   - Open legs last seconds, and their transactions are in the log already. The head has only where they lie.
//   - The rest is small, and is in the head in full.
//
// What can be derived is left out: the senders, the recipients' shares and the collateral.

// Streams names the streams of the book's checkpoints.
var Streams = []string{"accounts", "statements"}

const accountsStream, statementsStream = 0, 1

type savedHead struct {
	Version    uint64
	Totals     totals
	FirstOpen  promise.Sequence // the sequence number with which Book.batches begins
	SweptCount uint64           // of the first of those
	Open       []byte           // Book.openLegs
	Chains     []savedChain
}

type savedChain struct {
	Totals     chainTotals
	Blocks     []savedBlock
	Recovering []common.Address // A mark can outlive the leg that caused it, so it cannot be derived.
}

type savedBlock struct {
	Totals blockTotals
	// Legs has three numbers for each leg that is not closed: how far its sequence number and its entry lie beyond the
	// previous leg's, and its number in that entry.
	Legs []byte
}

// A capturedHead is a head whose legs have yet to be encoded.
type capturedHead struct {
	savedHead
	legs [][]legList // by chain and block
}

// Checkpoint captures the book without copying anything large. The result saves it, on any goroutine. It must be
// called once, and before the next capture.
func (b *Book) Checkpoint() checkpoint.Saver {
	b.FinishEntry()
	head, increment, archive := b.captureHead(), b.accounts.Capture(), b.archive
	statements := archiveSave{next: b.NextSequence, oldestNeeded: head.FirstOpen, clockMs: b.ClockMs, broken: b.broken.takeUnsaved()}
	return func(streams []*checkpoint.Appender) ([]byte, []uint64, error) {
		increment.Write(streams[accountsStream])
		archive.save(streams[statementsStream], statements)
		data, entries := head.encode()
		return data, entries, nil
	}
}

func (b *Book) captureHead() *capturedHead {
	head := &capturedHead{savedHead: savedHead{Version: rulesVersion, Totals: b.totals, FirstOpen: b.NextSequence}}
	if len(b.batches) > 0 {
		head.FirstOpen, head.SweptCount = b.batches[0].First, uint64(b.batches[0].sweptCount)
	}
	head.Open = slices.Clone(b.openLegs.counts)
	for _, c := range b.chains {
		saved := savedChain{Totals: c.chainTotals, Recovering: slices.Collect(maps.Keys(c.marked))}
		var legs []legList
		for _, block := range c.blocks {
			saved.Blocks = append(saved.Blocks, savedBlock{Totals: block.blockTotals})
			legs = append(legs, block.legs)
		}
		head.Chains = append(head.Chains, saved)
		head.legs = append(head.legs, legs)
	}
	return head
}

// encode also returns the entries that the open legs lie in.
func (h *capturedHead) encode() (data []byte, entries []uint64) {
	for i := range h.Chains {
		slices.SortFunc(h.Chains[i].Recovering, common.Address.Cmp)
		for j, legs := range h.legs[i] {
			block := &h.Chains[i].Blocks[j]
			var previous leg
			for position := block.Totals.Closed; position < legs.count; position++ {
				l := legs.at(position)
				block.Legs = wire.AppendUint(block.Legs, uint64(l.sequence-previous.sequence))
				block.Legs = wire.AppendUint(block.Legs, l.ref.entry-previous.ref.entry)
				block.Legs = wire.AppendUint(block.Legs, uint64(l.ref.number))
				if l.ref.entry != previous.ref.entry {
					entries = append(entries, l.ref.entry)
				}
				previous.sequence, previous.ref = l.sequence, l.ref
			}
		}
	}
	slices.Sort(entries)
	data, _ = rlp.EncodeToBytes(&h.savedHead) // has no field that can fail
	return data, slices.Compact(entries)
}

// Fingerprint returns a hash of all that decides the book's future, the derived parts included. Two books that have
// applied the same entries have the same, whatever checkpoints they went through. It reads the whole book.
func (b *Book) Fingerprint() common.Hash {
	b.FinishEntry()
	var sum common.Hash
	// Parts are combined without regard to their order, since that of a hash table differs between processes.
	add := func(part ...any) {
		encoded, _ := rlp.EncodeToBytes(part) // has no field that can fail
		for i, b := range crypto.Keccak256(encoded) {
			sum[i] ^= b
		}
	}
	head, _ := b.captureHead().encode()
	add(head, &b.collateral.reserved, &b.limits.ordinary)
	for _, batch := range b.batches {
		add(appendBatch(nil, batch))
	}
	for id, expiresMs := range b.broken.expiry {
		if expiresMs > b.ClockMs {
			add(id, expiresMs)
		}
	}
	for address, open := range b.collateral.beneficiaries.All() {
		add(address, &open)
	}
	for _, c := range b.chains {
		add(c.ChainID, c.accounts.Digest())
		for address, s := range c.senders.All() {
			add(c.ChainID, address, s.nonce, &s.debit, s.legs)
		}
		if number, used := c.tail(); used.gas > 0 && number > c.Final {
			add(c.ChainID, used.gas, used.bytes, c.busiest)
		}
	}
	return sum
}
