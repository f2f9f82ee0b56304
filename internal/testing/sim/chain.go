package sim

import (
	"bufio"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/chain"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	shell "github.com/keelhaul/keelhaul/internal/platform/node"
	"github.com/keelhaul/keelhaul/promise"
)

// A chainNode hosts one chain, and implements chain.Store for it.
type chainNode struct {
	*node
	chain int
	core  *chain.Chain
	disk  chainDisk
	// fetches counts the fetches of accounts, so that the sequencers are asked in turn.
	fetches int
}

// A chainDisk is a chain's write-ahead log and its checkpoint. It implements chain.Log.
type chainDisk struct {
	first      uint64 // first is the number of records[0].
	synced     uint64 // synced is the number of the first log record that a crash may lose.
	records    [][]byte
	checkpoint []byte
}

func (d *chainDisk) First() uint64 { return d.first }
func (d *chainDisk) Next() uint64  { return d.first + uint64(len(d.records)) }

func (d *chainDisk) Read(number uint64) ([]byte, error) { return d.records[number-d.first], nil }

// truncate drops the log records from next on, and counts the others as synced.
func (d *chainDisk) truncate(next uint64) {
	d.records = slices.Clip(d.records[:next-d.first])
	d.synced = next
}

// erase drops the checkpoint and all log records, but continues their numbering.
func (d *chainDisk) erase() { *d = chainDisk{first: d.Next(), synced: d.Next()} }

func (c *chainNode) startCore() shell.Actor {
	var checkpoint *bufio.Reader
	if c.disk.checkpoint != nil {
		checkpoint = reader(c.disk.checkpoint)
	}
	state, err := chain.Restore(c.Genesis, c.chain, checkpoint, &c.disk)
	isExplained := c.harmed && errors.Is(err, chain.ErrNeedsRebuild)
	if err != nil && !isExplained {
		c.violate(NoCrash, "%s cannot read its own disk: %v", c.Name, err)
		state = chain.NewState(c.Genesis, c.chain)
	}
	c.core = chain.New(&c.Topology, state, c, c)
	c.saveCheckpoints()
	return c.core
}

func (c *chainNode) ready() bool { return c.core.Ready() }

func (c *chainNode) Append(record []byte) uint64 {
	c.disk.records = append(c.disk.records, slices.Clone(record))
	return c.disk.Next() - 1
}

func (c *chainNode) Sync(done func()) {
	next := c.disk.Next()
	c.after(c.diskDelay(), func() {
		c.disk.synced = max(c.disk.synced, next)
		done()
	})
}

// saveCheckpoints saves checkpoints at random intervals, and prunes the log as far as each checkpoint allows.
func (c *chainNode) saveCheckpoints() {
	c.after(between(c.random, 200, 3000), func() {
		if state := c.core.State(); state != nil {
			d := &c.disk
			checkpoint := state.Checkpoint(d.Next())
			keep := max(d.first, checkpoint.Resume)
			*d = chainDisk{keep, d.Next(), d.records[keep-d.first:], written(checkpoint.Write)}
		}
		c.saveCheckpoints()
	})
}

// Repost does nothing, because a simulated disk keeps no final blocks.
func (c *chainNode) Repost(chain.Repost) {}

// Rebuild fetches a final header from a settlement member and, unless no account has changed yet, the accounts from a
// sequencer. It passes the resulting state to done, or nil if a transfer failed.
func (c *chainNode) Rebuild(target chain.RebuildTarget, done func(*chain.State)) {
	member := c.byName[target.Members[0]].program.(*memberNode)
	c.fetch(member.node, member.ready, func(ok bool) {
		final := c.judge.final[c.chain][target.Number].Header
		switch own := target.OwnState(final); {
		case ok && own != nil:
			done(c.replaceDisk(own, final))
		case ok && final.StateDigest == (common.Hash{}):
			done(c.adopt(final, target.Sequence, nil))
		case ok && len(target.Sequencers) > 0:
			from := target.Sequencers[c.fetches%len(target.Sequencers)]
			c.fetches++
			c.fetchAccounts(c.byName[from].program.(*sequencerNode), final, target.Sequence, done)
		default:
			done(nil)
		}
	})
}

// fetchAccounts finishes a Rebuild with the accounts that a sequencer's book has for the chain's last final block.
func (c *chainNode) fetchAccounts(
	from *sequencerNode, final protocol.Header, sequence promise.Sequence, done func(*chain.State),
) {
	var accounts []byte
	c.fetch(from.node, func() bool {
		if !from.ready() {
			return false
		}
		block, snapshot := from.core.Book().FinalAccounts(c.chain)
		if snapshot != nil {
			accounts = append(binary.BigEndian.AppendUint64(nil, uint64(block)), written(snapshot.Write)...)
		}
		return snapshot != nil
	}, func(ok bool) {
		if ok {
			done(c.adopt(final, sequence, reader(accounts)))
		} else {
			done(nil)
		}
	})
}

// adopt builds the chain's state at a final block, and replaces the disk's contents with it. It returns nil if the
// accounts are those of another block.
func (c *chainNode) adopt(final protocol.Header, sequence promise.Sequence, accounts *bufio.Reader) *chain.State {
	state, err := chain.ImportState(c.Genesis, c.chain, final, sequence, accounts)
	if err != nil {
		return nil
	}
	return c.replaceDisk(state, final)
}

// replaceDisk replaces the disk's contents with the state at a final block, and returns that state.
func (c *chainNode) replaceDisk(state *chain.State, final protocol.Header) *chain.State {
	c.note("chain rebuilt", "node", c.Name, "block", final.Number)
	c.disk.erase()
	c.disk.checkpoint = written(state.Checkpoint(c.disk.Next()).Write)
	return state
}

// crash keeps the fsynced log records, and a random number of the log records after them.
func (c *chainNode) crash() {
	c.disk.truncate(c.disk.synced + c.random.Uint64N(c.disk.Next()-c.disk.synced+1))
}

func (c *chainNode) copyDisk() func() {
	d := c.disk
	d.truncate(d.Next())
	return func() { c.disk = d }
}

// damage either loses the checkpoint or cuts the log to a random length, with equal probability.
func (c *chainNode) damage() {
	if d := &c.disk; chance(c.random, 50) {
		d.checkpoint = nil
	} else {
		d.truncate(d.first + c.random.Uint64N(d.Next()-d.first+1))
	}
}
