package sim

import (
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/oracle/record"
	"github.com/keelhaul/keelhaul/internal/oracle/rules"
	"github.com/keelhaul/keelhaul/internal/oracle/verdictstore"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	shell "github.com/keelhaul/keelhaul/internal/platform/node"
	"github.com/keelhaul/keelhaul/promise"
)

const pullEvery = 100

// A follower keeps the record, and the real fold of it, for a settlement member or an oracle. It is that fold's
// rules.History.
type follower struct {
	owner   *node
	store   recordDisk
	state   *rules.State
	view    *protocol.SettlementStatus
	pulling bool
}

type recordDisk struct {
	blocks     []ruled // from block 1
	synced     int
	checkpoint []byte
}

type ruled struct {
	*record.Block
	ruling *record.BlockVerdicts
}

func (d *recordDisk) cut(height int) { d.blocks, d.synced = slices.Clip(d.blocks[:height]), height }

// resume folds the stored blocks again, from the checkpoint if it fits them.
func (f *follower) resume() {
	g := f.owner.Genesis
	f.state, f.pulling = rules.NewState(g), false
	if f.store.checkpoint != nil {
		if state := must(rules.Restore(g, f.store.checkpoint)); state.Height <= uint64(len(f.store.blocks)) {
			f.state = state
		}
	}
	for _, b := range f.store.blocks[f.state.Height:] {
		f.fold(b.Block)
	}
	f.view = f.state.SettlementStatus()
}

func (f *follower) fold(b *record.Block) ruled {
	judged := ruled{b, must(f.state.ApplyBlock(b, f))}
	f.owner.judge.folded(f, judged)
	return judged
}

// add ignores any block but the next.
func (f *follower) add(b *record.Block) {
	if b.Number != f.state.Height+1 {
		return
	}
	f.store.blocks = append(f.store.blocks, f.fold(b))
	if f.view = f.state.SettlementStatus(); chance(f.owner.random, 10) {
		f.store.synced, f.store.checkpoint = len(f.store.blocks), f.state.Checkpoint()
	}
}

// pull takes what some member has beyond the head. A member then syncs, as its keeper does.
func (f *follower) pull() {
	if f.pulling {
		return
	}
	f.pulling = true
	member := oneOf(f.owner.random, f.owner.members)
	var blocks []ruled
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

func (f *follower) Position(chainID uint64, block promise.BlockNumber, position promise.Position) (common.Hash, uint64, error) {
	for _, b := range slices.Backward(f.store.blocks) {
		for i := range b.Rollups {
			if r := &b.Rollups[i]; r.Header.ChainID == chainID && r.Header.Number == block {
				return r.At(position), b.Number, nil
			}
		}
	}
	return common.Hash{}, 0, nil
}

func (f *follower) Retired(promiseHash common.Hash) (record.Verdict, bool) {
	for _, b := range f.store.blocks {
		for _, verdict := range b.ruling.Retired {
			if verdict.PromiseHash == promiseHash {
				return verdict, true
			}
		}
	}
	return record.Verdict{}, false
}

func (f *follower) crash() {
	f.store.cut(f.store.synced + f.owner.random.IntN(len(f.store.blocks)-f.store.synced+1))
}

func (f *follower) copyDisk() func() {
	d := f.store
	d.cut(len(d.blocks))
	return func() { f.store = d }
}

func (f *follower) damage() { f.store.cut(f.owner.random.IntN(len(f.store.blocks) + 1)) }

// An oracleNode is a follower and nothing else.
type oracleNode struct {
	*node
	follower
	pulled millis
}

func (o *oracleNode) boot() shell.Actor {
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
