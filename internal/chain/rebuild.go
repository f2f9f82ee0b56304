package chain

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/keelhaul/keelhaul/internal/core/accounts"
	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/wire"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/promise"
)

// rebuildBackoff is the pause after a failed rebuild. Without the pause, the chain would fetch a sequencer's accounts
// again at every settlement status.
const rebuildBackoff = 250 * time.Millisecond

// errOtherHistory stops the chain. Settlement has gone back to a backup, so the disk may have the only copy of what was
// lost, and must not show any of it as final.
var errOtherHistory = errors.New("this disk holds final blocks that are not settlement's; " +
	"keep a copy, and see Disaster in docs/operating.md")

// Rebuild implements Store. The work runs on the goroutine for long jobs.
func (d *diskStore) Rebuild(target RebuildTarget, done func(*State)) {
	d.jobs <- func(ctx context.Context) error {
		started := time.Now()
		state, err := d.rebuild(ctx, target)
		if errors.Is(err, errOtherHistory) {
			return errOtherHistory
		}
		if err != nil {
			d.node.Logger.Warn("cannot rebuild yet", "block", target.Number, "error", err)
			time.Sleep(rebuildBackoff)
			d.node.Post(func(time.Time) { done(nil) })
			return nil
		}
		d.node.Logger.Info("rebuilt", "block", target.Number, "took", time.Since(started))
		d.node.Post(func(time.Time) {
			d.grownBytes = 0
			d.noteCheckpoint(target.Number)
			done(state)
		})
		return nil
	}
}

// rebuild brings the log to the target, and returns the state there, with accounts from a sequencer. It only appends: a
// rebuild record withdraws the blocks that are not known to be final, the final blocks follow, and the checkpoint comes
// last. After a failure or a crash, the next rebuild goes on from the blocks that this one has brought.
func (d *diskStore) rebuild(ctx context.Context, target RebuildTarget) (*State, error) {
	var final protocol.Header
	err := d.fetchBlocks(ctx, target, target.Number, target.Number, func(b *protocol.RollupBlock) error {
		final = b.Header
		return nil
	})
	if err != nil || final.Hash(d.history.genesis) != target.Hash {
		return nil, cmp.Or(err, fmt.Errorf("settlement sent another block %d than its final one", target.Number))
	}
	state, err := d.fetchState(ctx, target, final)
	if err != nil {
		return nil, err
	}
	if err := d.appendFinalBlocks(ctx, target); err != nil {
		return nil, err
	}
	state.basis = target.Basis
	state.head().resume = d.log.Next()
	return state, d.writeCheckpoint(ctx, state.Checkpoint(d.log.Next()), math.Inf(1))
}

// appendFinalBlocks makes the history end with the target. Its new blocks get all the transactions that can be found.
func (d *diskStore) appendFinalBlocks(ctx context.Context, target RebuildTarget) error {
	agreed, err := d.lastAgreedBlock(ctx, target)
	if err != nil {
		return err
	}
	spare := newSpareBodies(d.history.genesis)
	if agreed < target.Number {
		if b, err := d.history.block(agreed); err == nil {
			spare.headers[agreed] = []protocol.Header{b.header}
		}
		if err := spare.addOwn(d.log, agreed+1); err != nil {
			return err
		}
		setAside, err := disk.Open(d.setAsidePath(), disk.Options{ReadOnly: true})
		if err == nil {
			defer setAside.Close()
			err = spare.addOwn(setAside, agreed+1)
		}
		if err != nil && !errors.Is(err, disk.ErrNoRecord) {
			return err
		}
		if err := d.fetchBodies(ctx, spare); err != nil {
			return err
		}
		target.Members = d.byOldestBlock(ctx, target, agreed+1)
	}
	if err := d.log.Append(encodeRebuild(agreed+1, target.Sequence)); err != nil {
		return err
	}
	return d.appendBlocksAfter(ctx, target, agreed, spare)
}

// byOldestBlock returns the target's members, starting with the one that retains the most blocks from first on.
// A member with a new disk has only the recent ones.
func (d *diskStore) byOldestBlock(ctx context.Context, target RebuildTarget, first promise.BlockNumber) []string {
	argument, _ := rlp.EncodeToBytes([]promise.BlockNumber{first, target.Number}) // Integers always encode.
	best, oldest := 0, target.Number+1
	for i := 0; i < len(target.Members) && oldest > first; i++ {
		var b protocol.RollupBlock
		readFirst := func(in *bufio.Reader) error { return wire.ReadRLP(in, &b) }
		err := d.fetch(ctx, target.Members[i], protocol.RollupBlocks, argument, readFirst)
		if err == nil && b.Header.Number < oldest {
			best, oldest = i, b.Header.Number
		}
	}
	return slices.Concat(target.Members[best:], target.Members[:best])
}

// appendBlocksAfter appends the final blocks after last. Those that settlement has pruned come from the chain's own
// logs, if those have all of their hashes.
func (d *diskStore) appendBlocksAfter(
	ctx context.Context, target RebuildTarget, last promise.BlockNumber, spare *spareBodies,
) error {
	add := func(b *protocol.RollupBlock) error {
		last = b.Header.Number
		return d.appendBlock(b, spare.legsOf(b, &d.node.Net.Genesis.Chains[d.chain]), target.Sequence)
	}
	return d.fetchBlocks(ctx, target, last+1, target.Number, func(b *protocol.RollupBlock) error {
		for _, header := range spare.ancestorsOf(b.Header, last) {
			own := protocol.RollupBlock{Header: header, Hashes: spare.hashesOf(header.Number)}
			if protocol.TxRoot(own.Hashes) != header.TxRoot {
				continue
			}
			if err := add(&own); err != nil {
				return err
			}
		}
		return add(b)
	})
}

// lastAgreedBlock returns the newest block of the history that is known to be final, and so are all before it. It
// fails with errOtherHistory if settlement has another block in the place of one that a whole disk holds as final.
func (d *diskStore) lastAgreedBlock(ctx context.Context, target RebuildTarget) (promise.BlockNumber, error) {
	newest, err := d.history.newest()
	if newest = min(newest, target.Number); err != nil || newest == 0 {
		return 0, err
	}
	agreed, err := d.lastAgreedAfter(ctx, target, min(target.Known, newest), newest)
	if errors.Is(err, errOtherHistory) && target.own.needsRebuild {
		// The log may have lost its end, and with it the record that withdrew those blocks.
		return d.lastAgreedAfter(ctx, target, 0, newest)
	}
	return agreed, err
}

// lastAgreedAfter is lastAgreedBlock for a history that ends at newest, and is believed to be final up to known. That
// belief stands unless a member contradicts it, since the disk may have the only copy of those transactions.
func (d *diskStore) lastAgreedAfter(
	ctx context.Context, target RebuildTarget, known, newest promise.BlockNumber,
) (agreed promise.BlockNumber, err error) {
	check := func(final protocol.RollupFingerprint) error {
		own, err := d.history.block(final.Number)
		if err == nil && protocol.Fingerprint(own.hash) == final.Fingerprint {
			agreed = max(agreed, final.Number)
		} else if err == nil && final.Number <= known {
			return errOtherHistory
		}
		return nil
	}
	checkHash := func(number promise.BlockNumber, hash common.Hash) error {
		return check(protocol.RollupFingerprint{Number: number, Fingerprint: protocol.Fingerprint(hash)})
	}
	compare := func(b *protocol.RollupBlock) error {
		parentErr := checkHash(b.Header.Number-1, b.Header.ParentHash)
		return cmp.Or(parentErr, checkHash(b.Header.Number, b.Header.Hash(d.history.genesis)))
	}
	// The newest block nearly always agrees, and then no other has to be fetched.
	last := min(newest+1, target.Number)
	err = d.fetchBlocks(ctx, target, newest, last, compare)
	if err == nil && agreed < newest {
		err = d.fetchBlocks(ctx, target, known+1, last, compare)
	}
	if err == nil && agreed == 0 { // Settlement may have pruned all those blocks.
		err = d.fetchFingerprints(ctx, target, known, newest, check)
	}
	if err == nil && agreed < known {
		d.node.Logger.Warn("no member remembers this disk's last final block; keeping the blocks up to it", "block", known)
	}
	return max(agreed, known), err
}

// fetchFingerprints calls handle for what each member remembers of the final blocks from first to last. A member with a
// new disk remembers little, so all are asked, and a majority must answer.
func (d *diskStore) fetchFingerprints(
	ctx context.Context, target RebuildTarget, first, last promise.BlockNumber,
	handle func(protocol.RollupFingerprint) error,
) error {
	read := func(in *bufio.Reader) error {
		for {
			var final protocol.RollupFingerprint
			if err := wire.ReadRLP(in, &final); errors.Is(err, io.EOF) {
				return nil
			} else if err != nil {
				return err
			}
			if err := handle(final); err != nil {
				return err
			}
		}
	}
	argument, _ := rlp.EncodeToBytes([]promise.BlockNumber{first, last}) // Integers always encode.
	var problems []error
	for _, member := range target.Members {
		if err := d.fetch(ctx, member, protocol.RollupFingerprints, argument, read); err != nil {
			problems = append(problems, err)
		}
	}
	if err := errors.Join(problems...); errors.Is(err, errOtherHistory) || 2*len(problems) >= len(target.Members) {
		return err
	}
	return nil
}

// legsPerRun bounds the run records of a rebuilt block, since a read of one transaction decodes a whole run.
const legsPerRun = 256

// appendBlock appends a final block to the log. An Ethereum receipt states the gas of all earlier transactions, which is
// known up to the first lost leg, and from the block's own gas after the last. The legs between those get runs of their
// own, which count as lost.
func (d *diskStore) appendBlock(b *protocol.RollupBlock, legs []storedLeg, sequence promise.Sequence) error {
	firstLost, afterLost := len(legs), len(legs)
	for i, leg := range legs {
		if leg.isLost() {
			firstLost, afterLost = min(firstLost, i), i+1
		}
	}
	run := legRun{start: protocol.Cursor{Block: b.Header.Number}, sequence: sequence}
	if err := d.appendRuns(&run, legs[:firstLost]); err != nil {
		return err
	}
	if last := (legRun{legs: legs[afterLost:]}); len(last.legs) > 0 {
		var lost []storedLeg
		for _, hash := range b.Hashes[firstLost:afterLost] {
			lost = append(lost, storedLeg{hash: hash})
		}
		if err := d.appendRuns(&run, lost); err != nil {
			return err
		}
		run.gasBefore = b.Header.GasUsed - last.gasAfter()
		if err := d.appendRuns(&run, last.legs); err != nil {
			return err
		}
	}
	return d.log.Append(encodeSeal(&b.Header, run.start.Next, b.Hashes[run.start.Next:]))
}

// appendRuns appends legs to the log from the position and the gas of run on, and advances those.
func (d *diskStore) appendRuns(run *legRun, legs []storedLeg) error {
	for run.legs = range slices.Chunk(legs, legsPerRun) {
		if err := d.log.Append(run.appendTo(nil)); err != nil {
			return err
		}
		run.start.Next += promise.Position(len(run.legs))
		run.gasBefore = run.gasAfter()
	}
	return nil
}

// askInTurn calls ask with each of the names, until it succeeds. If it never does, the result has all its errors.
func askInTurn(names []string, ask func(name string) error) error {
	problems := []error{fmt.Errorf("none of the %d nodes that can be asked has delivered", len(names))}
	for _, name := range names {
		err := ask(name)
		if err == nil {
			return nil
		}
		problems = append(problems, err)
	}
	return errors.Join(problems...)
}

// fetchState returns the state at the final block. It fetches the accounts from a sequencer, unless the header's digest
// shows that no account has changed since the genesis, or since the chain's own state.
func (d *diskStore) fetchState(ctx context.Context, target RebuildTarget, final protocol.Header) (*State, error) {
	g := d.node.Net.Genesis
	if final.StateDigest == (common.Hash{}) {
		return ImportState(g, d.chain, final, target.Sequence, nil)
	}
	state := target.OwnState(final)
	if state != nil {
		return state, nil
	}
	var older *accounts.Table // the last accounts that came whole, and did not match
	err := askInTurn(target.Sequencers, func(sequencer string) error {
		return d.fetch(ctx, sequencer, protocol.FinalState, nil, func(in *bufio.Reader) error {
			table, err := readFinalState(g, in)
			if err == nil {
				older = table
				state, err = stateWith(g, d.chain, final, target.Sequence, table)
			}
			return err
		})
	})
	if err == nil || older == nil {
		return state, err
	}
	if rollErr := d.rollForward(ctx, target, older); rollErr != nil {
		return nil, errors.Join(err, rollErr)
	}
	return stateWith(g, d.chain, final, target.Sequence, older)
}

// maxRolledBlocks is how far before the target rollForward looks for the block of its accounts. It is five times as long
// as an override keeps a chain closed.
const maxRolledBlocks = 64

// rollForward applies to the accounts of a recent final block the transactions of the later ones. An override drops a
// book's open legs, so the book's accounts lack those that become final afterwards, although its log has them.
func (d *diskStore) rollForward(ctx context.Context, target RebuildTarget, table *accounts.Table) error {
	first, digest := max(target.Number, maxRolledBlocks+1)-maxRolledBlocks, table.Digest()
	found := first == 1 && digest == (common.Hash{}) // The genesis has the zero digest.
	var later []*protocol.RollupBlock
	err := d.fetchBlocks(ctx, target, first, target.Number, func(b *protocol.RollupBlock) error {
		if b.Header.StateDigest == digest {
			found, later = true, nil
		} else if found {
			later = append(later, b)
		}
		return nil
	})
	if err != nil || !found {
		return cmp.Or(err, errors.New("nor are they those of an earlier block"))
	}
	spare, rules := newSpareBodies(d.history.genesis), &d.node.Net.Genesis.Chains[d.chain]
	if err := errors.Join(spare.addOwn(d.log, first), d.fetchBodies(ctx, spare)); err != nil {
		return err
	}
	for _, b := range later {
		legs := spare.legsOf(b, rules)
		if i := slices.IndexFunc(legs, storedLeg.isLost); i >= 0 {
			return fmt.Errorf("no disk has transaction %s of block %d", legs[i].hash, b.Header.Number)
		}
		var executed block
		for _, leg := range legs {
			if tx := new(ethtx.Tx); tx.Parse(leg.raw) == nil { // A void position has no transaction.
				tx.From = leg.from
				executed.add(tx, rules).applyTo(table)
			}
		}
	}
	return nil
}

// fetchBlocks calls handle once for each final block from first to last that settlement retains, in order. If a member
// fails, the next one goes on from the same block.
func (d *diskStore) fetchBlocks(
	ctx context.Context, target RebuildTarget, first, last promise.BlockNumber,
	handle func(*protocol.RollupBlock) error,
) error {
	if first > last {
		return nil
	}
	next := first
	var parent common.Hash // the hash of the block before next, once a block has been handled
	read := func(in *bufio.Reader) error {
		for next <= last {
			var b protocol.RollupBlock
			err := wire.ReadRLP(in, &b)
			if errors.Is(err, io.EOF) && last < target.Number && next == first {
				return nil // The blocks are pruned, which the target never is.
			}
			if err != nil {
				return fmt.Errorf("read block %d: %w", next, err)
			}
			followsParent := next == first || b.Header.ParentHash == parent
			if b.Header.Number < next || !followsParent || b.Header.TxRoot != protocol.TxRoot(b.Hashes) {
				return fmt.Errorf("block %d does not match its parent or its hashes", b.Header.Number)
			}
			if err := handle(&b); err != nil {
				return err
			}
			next, parent = b.Header.Number+1, b.Header.Hash(d.history.genesis)
		}
		return nil
	}
	return askInTurn(target.Members, func(member string) error {
		argument, _ := rlp.EncodeToBytes([]promise.BlockNumber{next, last}) // Integers always encode.
		return d.fetch(ctx, member, protocol.RollupBlocks, argument, read)
	})
}
