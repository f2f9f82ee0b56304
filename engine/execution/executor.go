package execution

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/evm"
	"github.com/keelhaul/keelhaul/internal/core/evm/engineapi"
)

// A plan is the last Feed, with all legs of each block. It never changes.
type plan struct {
	version uint64 // counts the feeds
	parent  common.Hash
	blocks  []plannedBlock
	certain int // as in the feed
}

type plannedBlock struct {
	engineapi.Block
	// since is the version from which on the block has had this context, and has only gained legs.
	since uint64
}

// after returns the plan that follows from a feed.
func (p *plan) after(feed *engineapi.Feed) (*plan, error) {
	next := &plan{version: p.version + 1, parent: feed.Parent, certain: feed.Certain}
	for _, open := range feed.Blocks {
		b, last := plannedBlock{open.Block, next.version}, p.block(open.Number)
		if open.Kept > 0 && (last == nil || open.Kept != len(last.Legs)) {
			return nil, errors.New("the feed does not continue the last one")
		}
		if last != nil && open.Kept == len(last.Legs) {
			if b.Legs = append(last.Legs, open.Legs...); b.Context == last.Context {
				b.since = last.since
			}
		}
		next.blocks = append(next.blocks, b)
	}
	return next, nil
}

func (p *plan) block(number uint64) *plannedBlock {
	if len(p.blocks) == 0 || number-p.blocks[0].Number >= uint64(len(p.blocks)) {
		return nil
	}
	return &p.blocks[number-p.blocks[0].Number]
}

// An executor runs the legs of the open blocks. One goroutine uses it.
type executor struct {
	engine *Engine
	sealed *view
	open   []*openBlock // consecutive, from the one after sealed
	// suspects has the accounts and slots that may have changed below the open blocks since their reads were last checked.
	suspects struct {
		accounts map[common.Address]struct{}
		slots    map[slot]struct{}
	}
}

// An openBlock is a block with what it was run on.
type openBlock struct {
	*block
	since uint64 // as in its plannedBlock
	// parentPayments are those that its view has paid at the end of the block before.
	parentPayments evm.Credits
}

var errOutdated = errors.New("the node has sealed another block")

// follow runs all legs of a plan that have yet to run, and returns the state after them.
func (x *executor) follow(ctx context.Context, p *plan) (*view, error) {
	if len(p.blocks) == 0 {
		return nil, errNotFed
	}
	hasMoved := x.sealed == nil || x.sealed.header().Hash() != p.parent
	if hasMoved {
		if err := x.moveTo(p.parent); err != nil {
			return nil, err
		}
	}
	x.keep(len(p.blocks))
	after, payments, hasWaited := x.sealed, evm.Credits(nil), false
	for i := range p.blocks {
		planned := &p.blocks[i]
		if i < len(x.open) && x.open[i].since != planned.since {
			x.keep(i)
		}
		if hasMoved = hasMoved || i == len(x.open) || !slices.Equal(x.open[i].parentPayments, payments); hasMoved {
			if err := x.place(i, planned, after, payments); err != nil {
				return nil, err
			}
		}
		b := x.open[i].block
		if len(b.done()) < len(planned.Legs) {
			x.keep(i + 1) // Only empty blocks follow one that gains legs, unless the node has been rebuilt.
			if isBehind := len(p.blocks)-i > behindBlocks; i > 0 && isBehind && !hasWaited {
				x.awaitSeal(ctx, p.parent)
				hasWaited = true
			}
			if err := x.runRest(ctx, b, planned.Legs, p.parent); err != nil {
				return nil, err
			}
		}
		after, payments = b.below.with(b.state.layer), planned.Payments
	}
	clear(x.suspects.accounts)
	clear(x.suspects.slots)
	return after, nil
}

// A leg that runs before its block's parent is sealed may have to run again, and cannot be stopped. A backlog of slow legs could then take
// twice the time that the bound on gas allows for. So an executor that is behind lets the seals go first, unless they are slow themselves.
const (
	// behindBlocks is how many blocks must follow one whose legs have yet to run.
	behindBlocks    = 2
	defaultSealWait = 500 * time.Millisecond
)

// awaitSeal waits a while for a plan with another parent.
func (x *executor) awaitSeal(ctx context.Context, parent common.Hash) {
	e := x.engine
	defer e.nudge() // It may have taken the signal of a later plan.
	ctx, cancel := context.WithTimeout(ctx, e.sealWait)
	defer cancel()
	for ctx.Err() == nil && e.plan.Load().parent == parent {
		select {
		case <-e.wake:
		case <-ctx.Done():
		}
	}
}

// keep drops the open blocks but for the first ones.
func (x *executor) keep(blocks int) {
	if blocks < len(x.open) {
		x.open = slices.Clone(x.open[:blocks])
	}
}

// moveTo puts another sealed block below the open ones. It keeps those after it, if it was sealed from those before them.
func (x *executor) moveTo(parent common.Hash) (err error) {
	var below common.Hash // the block that the first open one must have been sealed on
	if x.sealed != nil {
		below = x.sealed.header().Hash()
	}
	if x.sealed, err = x.engine.viewOf(parent); err != nil {
		return err
	}
	for len(x.open) > 0 {
		first := x.open[0]
		sealed := first.sealedAs.Load()
		if sealed == nil || sealed.ParentHash() != below || len(first.done()) != len(sealed.Transactions()) {
			break
		}
		x.suspect(first.below.view)
		for _, w := range sealed.Withdrawals() {
			x.suspects.accounts[w.Address] = struct{}{}
		}
		if x.open, below = slices.Clone(x.open[1:]), sealed.Hash(); below == parent {
			return nil
		}
	}
	x.open = nil
	return nil
}

// suspect notes what the opening of a block has written.
func (x *executor) suspect(opening *view) {
	l := opening.layers[len(opening.layers)-1]
	for address := range l.accounts {
		x.suspects.accounts[address] = struct{}{}
	}
	for at := range l.slots {
		x.suspects.slots[at] = struct{}{}
	}
}

// place puts the open block with index i on the view after its parent. If it has read anything that is different there, it
// starts anew, and so do those after it.
func (x *executor) place(i int, planned *plannedBlock, parent *view, payments evm.Credits) error {
	below, err := parent.opening(planned.Context, payments)
	if err != nil {
		return err
	}
	x.suspect(below)
	if i < len(x.open) {
		b := x.open[i]
		b.busy.Lock()
		x.suspect(b.below.view)
		holds := x.suspectsHold(&b.below, below)
		if holds {
			b.below.view, b.parentPayments = below, payments
		}
		if b.busy.Unlock(); holds {
			return nil
		}
		x.keep(i)
	}
	b, err := newBlock(planned.Context, below)
	if err != nil {
		return err
	}
	x.open = append(x.open, &openBlock{b, planned.since, payments})
	x.engine.update(func() { x.engine.blocks[b.Number] = b })
	return nil
}

// suspectsHold reports whether a view has the values that were read, as far as they may have changed.
func (x *executor) suspectsHold(r *reads, v *view) bool {
	for address := range x.suspects.accounts {
		if was, isRead := r.accounts[address]; isRead {
			if now, err := v.account(address); err != nil || now != was {
				return false
			}
		}
	}
	for at := range x.suspects.slots {
		if was, isRead := r.slots[at]; isRead {
			if now, err := v.Storage(at.address, at.key); err != nil || now != was {
				return false
			}
		}
	}
	return r.hashesHoldIn(v)
}

// runRest runs those of a block's legs that have yet to run. It stops early once the plan has another parent, on which they
// may have to run again.
func (x *executor) runRest(ctx context.Context, b *block, legs []engineapi.Leg, parent common.Hash) error {
	defer x.engine.update(func() {})
	b.busy.Lock()
	defer b.busy.Unlock()
	for _, leg := range legs[len(b.done()):] {
		if ctx.Err() != nil || x.engine.plan.Load().parent != parent {
			return errOutdated
		}
		if err := b.run(leg); err != nil {
			return err
		}
		x.engine.executed.Add(1)
	}
	return nil
}
