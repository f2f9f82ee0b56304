package sim

import (
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	shell "github.com/keelhaul/keelhaul/internal/platform/node"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/rules"
	"github.com/keelhaul/keelhaul/internal/record/verdictstore"
	"github.com/keelhaul/keelhaul/promise"
)

// pullEvery is the time in milliseconds between a follower's requests for new blocks.
const pullEvery = 100

// A follower stores the record for a settlement member or an oracle, and applies the oracle's real rules to it. It
// implements rules.History.
type follower struct {
	owner  *node
	store  recordDisk
	state  *rules.State
	status *protocol.SettlementStatus
	// pulling means that a transfer of blocks is under way.
	pulling bool
}

// A recordDisk is a follower's stored copy of the record.
type recordDisk struct {
	blocks     []judgedBlock // blocks begins with block 1.
	synced     int           // synced is the number of blocks that survive any crash.
	checkpoint []byte
}

// A judgedBlock is a block of the record, with the verdicts that were reached in it.
type judgedBlock struct {
	*record.Block
	verdicts *record.BlockVerdicts
}

// truncate drops the blocks above height, and counts the others as synced.
func (d *recordDisk) truncate(height int) {
	d.blocks = slices.Clip(d.blocks[:height])
	d.synced = height
}

// resume replays the stored blocks after a restart. It starts from the checkpoint, unless that is ahead of the blocks.
func (f *follower) resume() {
	g := f.owner.Genesis
	f.state = rules.NewState(g)
	f.pulling = false
	if f.store.checkpoint != nil {
		if state := must(rules.Restore(g, f.store.checkpoint)); state.Height <= uint64(len(f.store.blocks)) {
			f.state = state
		}
	}
	for _, b := range f.store.blocks[f.state.Height:] {
		f.applyBlock(b.Block)
	}
	f.status = f.state.SettlementStatus()
}

// applyBlock applies a block to the follower's state, and shows the result to the judge.
func (f *follower) applyBlock(b *record.Block) judgedBlock {
	result := judgedBlock{b, must(f.state.ApplyBlock(b, f))}
	f.owner.judge.blockApplied(f, result)
	return result
}

// add applies and stores a block, and sometimes saves a checkpoint. It ignores any block but the next.
func (f *follower) add(b *record.Block) {
	if b.Number != f.state.Height+1 {
		return
	}
	f.store.blocks = append(f.store.blocks, f.applyBlock(b))
	f.status = f.state.SettlementStatus()
	if chance(f.owner.random, 10) {
		f.store.synced = len(f.store.blocks)
		f.store.checkpoint = f.state.Checkpoint()
	}
}

// pull fetches the blocks that a random member has and this follower lacks. A settlement member then syncs them, as its
// real block writer does.
func (f *follower) pull() {
	if f.pulling {
		return
	}
	f.pulling = true
	member := oneOf(f.owner.random, f.owner.members)
	var blocks []judgedBlock
	f.owner.fetch(member.node, func() bool {
		blocks = member.store.blocks[min(len(f.store.blocks), len(member.store.blocks)):]
		return true
	}, func(bool) {
		f.pulling = false
		for _, b := range blocks {
			f.add(b.Block)
		}
		if f.owner.Role == config.Settlement {
			f.store.synced = len(f.store.blocks)
		}
	})
}

func (f *follower) Statement(sequence promise.Sequence) (*promise.Promise, uint64, error) {
	for _, b := range f.store.blocks {
		if p := b.Statement(sequence); p != nil {
			return p, b.Number, nil
		}
	}
	return nil, 0, nil
}

func (f *follower) Position(
	chainID uint64, block promise.BlockNumber, position promise.Position,
) (common.Hash, uint64, error) {
	for _, b := range slices.Backward(f.store.blocks) {
		for i := range b.Rollups {
			if r := &b.Rollups[i]; r.Header.ChainID == chainID && r.Header.Number == block {
				return r.At(position), b.Number, nil
			}
		}
	}
	return common.Hash{}, 0, nil
}

func (f *follower) Block(number uint64) (*record.Block, error) {
	return f.store.blocks[number-1].Block, nil
}

func (f *follower) Forgotten(promiseHash common.Hash) (record.Verdict, bool) {
	for _, b := range f.store.blocks {
		for _, verdict := range b.verdicts.Forgotten {
			if verdict.PromiseHash == promiseHash {
				return verdict, true
			}
		}
	}
	return record.Verdict{}, false
}

// crash keeps the fsynced blocks, and a random number of the blocks after them.
func (f *follower) crash() {
	f.store.truncate(f.store.synced + f.owner.random.IntN(len(f.store.blocks)-f.store.synced+1))
}

func (f *follower) copyDisk() func() {
	d := f.store
	d.truncate(len(d.blocks))
	return func() { f.store = d }
}

// damage cuts the stored blocks to a random length, so fsynced blocks may be lost too.
func (f *follower) damage() { f.store.truncate(f.owner.random.IntN(len(f.store.blocks) + 1)) }

// An oracleNode hosts an oracle, which is a follower and nothing else.
type oracleNode struct {
	*node
	follower
	// pulled is when the oracle last asked for blocks.
	pulled millis
}

func (o *oracleNode) startCore() shell.Actor {
	o.resume()
	return o
}

func (o *oracleNode) ready() bool {
	return int(o.state.Height)+verdictstore.MaxLag >= len(o.judge.record)
}

func (o *oracleNode) Receive(time.Time, string, any) {}
func (o *oracleNode) Flush(time.Time)                {}

func (o *oracleNode) Tick(time.Time) {
	if o.now-o.pulled >= pullEvery {
		o.pulled = o.now
		o.pull()
	}
}
