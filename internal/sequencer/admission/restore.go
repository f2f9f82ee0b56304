package admission

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/params"
	"github.com/ethereum/go-ethereum/rlp"
	"golang.org/x/sync/errgroup"

	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/wire"
	"github.com/keelhaul/keelhaul/internal/platform/checkpoint"
	"github.com/keelhaul/keelhaul/promise"
)

// entryReaders is how many goroutines read the entries of the open legs.
const entryReaders = 4

// Restore returns the book that a checkpoint holds. It reads the accounts, the statements and the open legs
// concurrently. It returns an error if the checkpoint is damaged, or if its book violates an invariant.
func Restore(g *genesis.Genesis, in *checkpoint.Reader) (*Book, error) {
	b := New(g)
	head := savedHead{Totals: b.totals, Chains: make([]savedChain, len(g.Chains))}
	if len(in.Data) > 0 {
		var err error
		if b.Rules, err = head.decode(in.Data, g); err != nil {
			return nil, fmt.Errorf("read the book's checkpoint: %w", err)
		}
	}
	g = g.With(head.Registry)
	b.adopt(g)
	b.totals = head.Totals
	b.origins = head.Origins
	if head.Early != nil {
		b.early = *head.Early
	}
	if head.Admitted != nil {
		b.admitted = head.Admitted.restore()
	}
	b.limits = newBudgetLimits(g, &b.Escrow)
	for i, c := range b.chains {
		if head.Chains[i].Totals.Dropped {
			b.accounts.Drop(c.accounts)
		}
	}

	var parts errgroup.Group
	parts.Go(func() error { return b.accounts.Load(in.Streams[accountsStream]) })
	parts.Go(func() error { return b.restorePromises(in.Streams[statementsStream], &head) })
	parts.Go(func() error { return b.restoreLegs(in, &head) })
	parts.Go(func() error { return b.restoreWaiting(in, head.Waiting) })
	if err := parts.Wait(); err != nil {
		return nil, err
	}
	b.accountCount = b.accounts.Count()
	b.linkLegs()
	b.boundTime()
	for i, c := range b.chains {
		b.draining.Add(i)
		if c.closing() {
			b.closing.Add(i)
		}
	}
	if err := b.verify(); err != nil {
		return nil, fmt.Errorf("verify the checkpoint: %w", err)
	}
	return b, nil
}

// decode reads a head. It looks at the version first, because the rest may have another form under unknown rules.
func (h *savedHead) decode(data []byte, g *genesis.Genesis) (Rules, error) {
	fields, _, listErr := rlp.SplitList(data)
	version, _, versionErr := rlp.SplitUint64(fields)
	rules, rulesErr := knownRules(version)
	err := cmp.Or(listErr, versionErr, rulesErr, rlp.DecodeBytes(data, h))
	if chains := len(g.With(h.Registry).Chains); err == nil && len(h.Chains) != chains {
		err = fmt.Errorf("it has %d chains, and the genesis has %d", len(h.Chains), chains)
	}
	return rules, err
}

// restorePromises loads the archive, the broken requests and the open batches, and reserves their penalties again.
func (b *Book) restorePromises(in checkpoint.Records, head *savedHead) error {
	batches, broken, err := b.archive.load(in, head.FirstOpen)
	if err != nil {
		return fmt.Errorf("load statements: %w", err)
	}
	for _, r := range broken {
		if r.Sequence >= b.Fence && r.ExpiresMs > b.ClockMs {
			b.broken.add(r)
		}
	}
	b.broken.takeUnsaved()

	var p promise.Promise
	open := wire.Reader{Rest: head.Open}
	for _, batch := range batches {
		counts := open.Take(uint64(batch.Count()))
		batch.firstCount = b.openLegs.next()
		b.openLegs.counts = append(b.openLegs.counts, counts...)
		for i, openLegs := range counts {
			if openLegs != released {
				beneficiary, penalty := batch.reservation(i)
				b.collateral.reserve(&beneficiary, &penalty)
				batch.Promise(i, &p)
				b.noteJoinedBundle(&p)
			}
		}
	}
	sweptTooMany := len(batches) > 0 && head.SweptCount >= uint64(batches[0].Count())
	if open.Err != nil || open.More() || sweptTooMany {
		return errors.New("the stored statements are not those of the checkpoint")
	}
	if len(batches) > 0 {
		batches[0].sweptCount = int(head.SweptCount)
	}
	b.batches = batches
	return nil
}

// restoreWaiting reads the waiting requests from the log. They are saved in the log's order.
func (b *Book) restoreWaiting(in *checkpoint.Reader, saved []savedWaiter) error {
	var group [prefetchGroup]protocol.Request
	for len(saved) > 0 {
		next := txRef{entry: saved[0].Entry}
		entry, err := readEntry(in, next.entry)
		if err != nil {
			return fmt.Errorf("load waiting requests: %w", err)
		}
		for _, frame := range entry.Frames {
			for requests := (wire.Reader{Rest: frame}); requests.More(); {
				for _, r := range protocol.ReadRequests(&requests, group[:]) {
					if len(saved) > 0 && saved[0].ref() == next && b.canWait(&r, saved[0].Cause) {
						b.waiting.restore(saved[0], &r)
						saved = saved[1:]
					}
					next.number += uint32(len(r.Txs))
				}
			}
		}
		if len(saved) > 0 && saved[0].Entry <= next.entry {
			return fmt.Errorf("a waiting request is not in entry %d of the log", saved[0].Entry)
		}
	}
	return nil
}

// canWait reports whether a request can have a cause that a checkpoint gives it.
func (b *Book) canWait(r *protocol.Request, c cause) bool {
	hasUnknownChain := slices.ContainsFunc(r.Txs, func(tx ethtx.Tx) bool { return b.indexOf(tx.ChainID) < 0 })
	return !hasUnknownChain && int(c.Leg) < len(r.Txs) && c.State != ended
}

func readEntry(in *checkpoint.Reader, index uint64) (*Entry, error) {
	data, err := in.Entry(index)
	if err != nil {
		return nil, err
	}
	return DecodeEntry(data)
}

// A loggedTx is a transaction as an entry stores it.
type loggedTx struct {
	from common.Address
	raw  []byte
}

// restoreLegs reads the open legs' transactions from the log, and rebuilds each chain's blocks from them.
func (b *Book) restoreLegs(in *checkpoint.Reader, head *savedHead) error {
	txs := make([][]loggedTx, len(in.Entries))
	var readers errgroup.Group
	for reader := range min(entryReaders, len(txs)) {
		readers.Go(func() (err error) {
			for i := reader; i < len(txs) && err == nil; i += entryReaders {
				txs[i], err = transactionsOf(in, in.Entries[i])
			}
			return err
		})
	}
	if err := readers.Wait(); err != nil {
		return fmt.Errorf("load open legs: %w", err)
	}
	find := func(ref txRef) *loggedTx {
		if i, found := slices.BinarySearch(in.Entries, ref.entry); found && int(ref.number) < len(txs[i]) {
			return &txs[i][ref.number]
		}
		return nil
	}
	var chains errgroup.Group
	for i, c := range b.chains {
		chains.Go(func() error { return c.restore(&head.Chains[i], find) })
	}
	return chains.Wait()
}

// transactionsOf lists an entry's transactions, in the order in which Apply numbers them.
func transactionsOf(in *checkpoint.Reader, index uint64) (txs []loggedTx, err error) {
	entry, err := readEntry(in, index)
	if err != nil {
		return nil, err
	}
	var request protocol.Request
	for _, frame := range entry.Frames {
		for requests := (wire.Reader{Rest: frame}); requests.More(); {
			protocol.ReadRequest(&requests, &request)
			for i := 0; i < len(request.Txs) && requests.Err == nil; i++ {
				txs = append(txs, loggedTx{request.Txs[i].From, request.Txs[i].Raw})
			}
		}
	}
	return txs, nil
}

// restore rebuilds the chain's blocks and senders, by placing each open leg again.
func (c *chain) restore(saved *savedChain, find func(txRef) *loggedTx) error {
	c.chainTotals, c.window = saved.Totals, saved.Window
	for _, savedBlock := range saved.Blocks {
		block := c.openBlock(savedBlock.Totals.Number)
		block.blockTotals = savedBlock.Totals
		if uint64(block.Closed) > c.PeakGasLimit()/params.TxGas {
			return fmt.Errorf("block %d of %s has closed more legs than it holds", block.Number, c.Name)
		}
		// Empty legs stand in for the closed ones, so that the open legs keep their positions.
		for range block.Closed {
			block.legs.add(leg{})
		}
		var l leg
		for in := (wire.Reader{Rest: savedBlock.Legs}); in.More(); {
			l.sequence += promise.Sequence(in.Uint())
			l.ref = txRef{entry: l.ref.entry + in.Uint(), number: uint32(in.UpTo(math.MaxUint32))}
			var tx ethtx.Tx
			logged := find(l.ref)
			if in.Err != nil || logged == nil || tx.Parse(logged.raw) != nil {
				return fmt.Errorf("a leg of block %d of %s is not in the log", block.Number, c.Name)
			}
			tx.From = logged.from
			_, debit := tx.Cost(c.HeaderBaseFee())
			s := c.senders.Open(&tx.From)
			if s.legs > 0 && tx.Nonce != s.nonce {
				return fmt.Errorf("%s: promise %d: %w", c.Name, l.sequence, nextNonce)
			}
			c.place(block, s, l, &tx, &debit)
		}
	}
	for _, address := range saved.Recovering {
		c.markRecovering(address)
	}
	return nil
}

// linkLegs gives each open leg its batch.
func (b *Book) linkLegs() {
	var batch *Batch
	for _, c := range b.chains {
		for _, block := range c.blocks {
			for position := block.Closed; position < block.legs.count; position++ {
				l := block.legs.at(position)
				if batch == nil || !batch.Holds(l.sequence) {
					batch = batchOf(b.batches, l.sequence)
				}
				l.batch = batch
			}
		}
	}
}
