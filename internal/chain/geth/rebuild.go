package geth

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
	"github.com/keelhaul/keelhaul/internal/rollup/blockstore"
	"github.com/keelhaul/keelhaul/internal/rollup/copies"
	"github.com/keelhaul/keelhaul/promise"
)

// A copy of a state has no earlier blocks, receipts or states, and an engine may be the only one that has those. So a copy replaces
// an engine's blocks only if no node has those that lead on from them. See journal/engine-rebuilds.md.

// restartLimit is how long the engine may take to start on an imported copy.
const restartLimit = 30 * time.Second

var errRepairing = errors.New("it needs older blocks, which this node is fetching from its copies")

// A gap is what lies between an engine and the block that it must reach.
type gap struct {
	// shared is the last block whose state the engine has, and that the chain has too, if isShared.
	shared, target promise.BlockNumber
	isShared       bool
	// isEmpty is set if the engine has no block but the first.
	isEmpty bool
}

// chooseStart returns the block from which the engine goes on. It first gives the engine a copy of that block's state, if need be.
func (e *Engine) chooseStart(ctx context.Context, g gap) (promise.BlockNumber, error) {
	isRepaired := e.Disk.HasFetchedBlocks() // That comes first, or the last block could arrive between the two looks.
	leadsOn := g.isShared && e.hasBlocks(g.shared, g.target)
	limit := e.limitAfterLoss(time.Now(), g.target)
	isLong := e.isReplayLong(0, g.target, limit)
	// Only an engine that has nothing to lose, and that would break promises otherwise, takes the quickest way.
	isHurried := g.isEmpty && isLong && !e.Disk.IsArchive()
	switch {
	case !isHurried && leadsOn:
		return g.shared, nil
	case !isHurried && !isRepaired:
		return 0, errRepairing
	}
	first := e.firstStateFor(g.target)
	if first != nil && !isHurried {
		return e.restore(ctx, first)
	}
	// A copy that spares the engine little is not worth the earlier blocks.
	isWorthwhile := func(id blockstore.ID) bool {
		return e.leadsTo(id, g.target) && (!leadsOn || e.isReplayLong(0, id.Number, limit))
	}
	found, err := e.findCopy(ctx, isWorthwhile)
	switch {
	case found:
		return e.restore(ctx, e.Disk.State())
	case leadsOn:
		return g.shared, nil
	case first != nil:
		return e.restore(ctx, first)
	}
	return 0, cmp.Or(err, errNoSharedState)
}

// hasBlocks reports whether this node has all blocks after one number, up to another.
func (e *Engine) hasBlocks(after, last promise.BlockNumber) bool {
	for last > after && e.blocks.Current(last) != nil {
		last--
	}
	return last <= after
}

// leadsTo reports whether a block is one of the chain's, from which this node's blocks lead to a target.
func (e *Engine) leadsTo(id blockstore.ID, target promise.BlockNumber) bool {
	own := e.blocks.Current(id.Number)
	return own != nil && own.Hash == id.Hash && id.Number <= target && e.hasBlocks(id.Number, target)
}

// firstStateFor returns the oldest of the first states from which this node's blocks lead to a target, or nil.
func (e *Engine) firstStateFor(target promise.BlockNumber) *copies.StateFile {
	for _, file := range e.Disk.FirstStates() {
		id := file.Block()
		isBrought := id.Number == e.start() && id != blockstore.ID{}
		if isBrought && e.hasBlocks(id.Number, target) || e.leadsTo(id, target) {
			return file
		}
	}
	return nil
}

// findCopy reports whether the node's copy is a wanted one, after it has asked the keepers for one if it was not.
func (e *Engine) findCopy(ctx context.Context, isWanted func(blockstore.ID) bool) (found bool, err error) {
	if !isWanted(e.Disk.State().Block()) {
		err = e.Disk.FetchState(ctx, isWanted)
	}
	return isWanted(e.Disk.State().Block()), err
}

// skipFalseBlock takes the engine past a block that it cannot repeat, because a damaged engine has sealed it. What is final stays
// so, and its state can come only from that engine: as a copy that its node has made, or from its database, if that lies aside here.
func (e *Engine) skipFalseBlock(ctx context.Context, number, target promise.BlockNumber) (promise.BlockNumber, error) {
	isWanted := func(id blockstore.ID) bool { return id.Number >= number && e.leadsTo(id, target) }
	found, _ := e.findCopy(ctx, isWanted)
	if !found && e.Condition().HasAside {
		const lostBlocks = 16 // is more than the engine can have lost as it stopped
		final, _ := e.Disk.StateWanted()
		for last := min(final.Number, target); !found && last >= number && last+lostBlocks > final.Number; last-- {
			b := e.blocks.Current(last)
			found = b != nil && e.saveCopy(ctx, b.ID(), isWanted) == nil && isWanted(e.Disk.State().Block())
		}
	}
	if !found {
		rpcclient.Sleep(ctx, 5*pollInterval) // Each keeper reads its whole copy for each question.
		return 0, errFalseBlock(number)
	}
	e.logger.Warn("the engine cannot repeat a sealed block, and goes on from a copy of a later state", "block", number)
	return e.restore(ctx, e.Disk.State())
}

// restore replaces all that the engine holds with a copy, and returns that copy's block once the engine has started on it.
func (e *Engine) restore(ctx context.Context, file *copies.StateFile) (promise.BlockNumber, error) {
	var restored blockstore.ID
	began := time.Now()
	err := file.Read(func(id blockstore.ID, in *bufio.Reader) error {
		restored = id
		return e.Client.ImportState(ctx, in)
	})
	if err != nil {
		return 0, err
	}
	ctx, cancel := context.WithTimeout(ctx, restartLimit)
	defer cancel()
	for ctx.Err() == nil {
		kept, keptErr := e.Client.Kept(ctx) // An engine that lacks the state of block 0 has that head too.
		head, err := e.Client.BlockAt(ctx, "latest")
		if err == nil && keptErr == nil && head.Hash == restored.Hash && kept.States == uint64(restored.Number) {
			e.logger.Info("the engine has been rebuilt from a copy of its state", "block", restored.Number, "took", time.Since(began))
			return restored.Number, nil
		}
		rpcclient.Sleep(ctx, pollInterval/5)
	}
	return 0, fmt.Errorf("wait for it to start on a copy of its state: %w", ctx.Err())
}
