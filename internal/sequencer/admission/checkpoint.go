package admission

import (
	"maps"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/wire"
	"github.com/keelhaul/keelhaul/internal/platform/checkpoint"
	"github.com/keelhaul/keelhaul/promise"
)

// A checkpoint stores each part of the book by how long it lives:
//
//   - Accounts last for ever, and few change in a second. They are a stream of increments: see accounts.Set.
//   - Statements last a minute, and never change. They are a stream too: see Archive.
//   - Open legs and waiting requests last seconds, and are in the log already. The head only refers to them.
//   - The rest is small, and is in the head in full.
//
// What can be derived is left out: the senders, the recipients' shares and the collateral.

// Streams names the streams of the book's checkpoints.
var Streams = []string{"accounts", "statements"}

const accountsStream, statementsStream = 0, 1

// A savedHead is the part of a checkpoint that is written in full each time, as RLP.
type savedHead struct {
	Version    uint64 // Book.Rules
	Totals     totals
	FirstOpen  promise.Sequence // the sequence number with which Book.batches begins
	SweptCount uint64           // Batch.sweptCount of the first batch
	Open       []byte           // Book.openLegs
	Chains     []savedChain
	Origins    origins
	Waiting    []savedWaiter     `rlp:"optional"`
	Registry   *genesis.Registry `rlp:"optional,nil"` // nil until the chains differ from those of the genesis
	Admitted   *savedOrigins     `rlp:"optional,nil"` // nil before Rules9, since release 3 could not read it
	Early      *earlyPromises    `rlp:"optional,nil"` // nil before Rules10
}

type savedChain struct {
	Totals chainTotals
	Blocks []savedBlock
	// Recovering cannot be derived, because a sender may stay recovering after the leg that caused it is closed.
	Recovering []common.Address
	Window     windowTerms `rlp:"optional"`
}

type savedBlock struct {
	Totals blockTotals
	// Legs has three varints for each leg that is not closed: the increase of its sequence number and of its entry's
	// index over the previous leg's, and its number in that entry. For a leg that has waited, the increase of the index
	// may wrap around.
	Legs []byte
}

// A capturedHead is a head whose legs have yet to be encoded.
type capturedHead struct {
	savedHead
	legs [][]legList // by chain and block
}

// Checkpoint captures the book without copying anything large. The returned function saves the capture, on any
// goroutine. That function must be called exactly once, and before the next Checkpoint.
func (b *Book) Checkpoint() checkpoint.Saver {
	b.settle()
	head := b.captureHead()
	admitted := b.admitted.capture(b.ClockMs)
	increment := b.accounts.Capture()
	archive := b.archive
	statements := archiveSave{
		next:         b.NextSequence,
		oldestNeeded: head.FirstOpen,
		clockMs:      b.ClockMs,
		broken:       b.broken.takeUnsaved(),
	}
	return func(streams []*checkpoint.Appender) ([]byte, []uint64, error) {
		increment.Write(streams[accountsStream])
		archive.save(streams[statementsStream], statements)
		if Rules(head.Version) >= Rules9 {
			head.Admitted = admitted()
		}
		data, entries := head.encode()
		return data, entries, nil
	}
}

func (b *Book) captureHead() *capturedHead {
	head := &capturedHead{savedHead: savedHead{Version: uint64(b.Rules), Totals: b.totals, FirstOpen: b.NextSequence}}
	if len(b.batches) > 0 {
		head.FirstOpen = b.batches[0].First
		head.SweptCount = uint64(b.batches[0].sweptCount)
	}
	head.Origins = slices.Clone(b.origins)
	head.Waiting = b.waiting.save()
	head.Early = b.early.capture()
	head.Open = slices.Clone(b.openLegs.counts)
	if b.genesis.RegistryVersion > 0 {
		head.Registry = b.genesis.Registry()
	}
	for _, c := range b.chains {
		saved := savedChain{Totals: c.chainTotals, Recovering: slices.Collect(maps.Keys(c.recovering))}
		if b.Rules >= Rules7 {
			saved.Window = c.window
		}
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

// encode returns the head's bytes, and the indexes of the entries that hold the open legs and the waiting requests.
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
	for _, w := range h.Waiting {
		entries = append(entries, w.Entry)
	}
	slices.Sort(entries)
	data, _ = rlp.EncodeToBytes(&h.savedHead) // No field can fail to encode.
	return data, slices.Compact(entries)
}

// Fingerprint returns a hash of all the state that affects future decisions, the derived parts included. Two books that
// have applied the same entries have the same fingerprint, whatever checkpoints they went through. Fingerprint reads
// the whole book.
func (b *Book) Fingerprint() common.Hash {
	b.settle()
	var sum common.Hash
	// The parts are combined by XOR, because the order of a hash table differs between processes.
	add := func(part ...any) {
		encoded, _ := rlp.EncodeToBytes(part) // No field can fail to encode.
		for i, b := range crypto.Keccak256(encoded) {
			sum[i] ^= b
		}
	}
	head, _ := b.captureHead().encode()
	add(head, &b.collateral.reserved, &b.limits.ordinary)
	for _, batch := range b.batches {
		add(appendBatch(nil, batch))
	}
	for id, r := range b.broken.byID {
		if r.ExpiresMs > b.ClockMs {
			add(id, r.ExpiresMs, r.PromiseHash)
		}
	}
	for address, open := range b.reservedByBeneficiary().All() {
		add(address, &open)
	}
	for _, c := range b.chains {
		add(c.ChainID, c.accounts.Digest())
		for address, s := range c.senders.All() {
			add(c.ChainID, address, s.nonce, s.debit.wide(), s.legs)
		}
		if number, used := c.tail(); used.gas > 0 && number > c.Final {
			add(c.ChainID, used.gas, used.bytes, c.exactRecipientGas().most)
		}
	}
	return sum
}
