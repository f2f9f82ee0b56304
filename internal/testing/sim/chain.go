package sim

import (
	"bufio"
	"errors"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/chain/machine"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	shell "github.com/keelhaul/keelhaul/internal/platform/node"
	"github.com/keelhaul/keelhaul/internal/rollup/blockstore"
)

// A chainNode hosts one chain, and implements machine.Store for it.
type chainNode struct {
	*node
	chain int
	core  *machine.Chain
	disk  chainDisk
	// copies stands in for the members' copies. It has the disk as it was when the block with that hash was fsynced.
	copies map[common.Hash]chainDisk
}

// A chainDisk is a chain's write-ahead log and its checkpoint. It implements machine.Log.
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
	state, err := machine.Restore(c.Genesis, c.chain, checkpoint, &c.disk)
	isExplained := c.harmed && errors.Is(err, machine.ErrNeedsRebuild)
	if err != nil && !isExplained {
		c.violate(NoCrash, "%s cannot read its own disk: %v", c.Name, err)
		state = machine.NewState(c.Genesis, c.chain)
	}
	c.core = machine.New(&c.Topology, state, c, c)
	if err == nil {
		c.copyBlocks()
	}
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
		c.copyBlocks()
	})
}

// copyBlocks copies the disk, and reports its blocks in the name of every member.
func (c *chainNode) copyBlocks() {
	if c.copies == nil {
		c.copies = map[common.Hash]chainDisk{}
	}
	var report protocol.Copied
	for _, encoded := range c.disk.records {
		if blockstore.IsSeal(encoded) {
			seal, _ := blockstore.Decode(encoded)
			report = protocol.Copied{Last: seal.Header.Number, Hash: seal.Header.Hash(c.Genesis)}
			c.copies[report.Hash] = c.disk
		}
	}
	for _, member := range c.Names(config.Settlement) {
		c.core.Receive(c.clock(), member, &report)
	}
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

func (c *chainNode) Fail(err error) { c.violate(NoCrash, "%s has stopped: %v", c.Name, err) }

// Rebuild replaces the disk's contents with the state at the target, which it gets from a copy by way of a member.
func (c *chainNode) Rebuild(target machine.RebuildTarget, done func(*machine.State)) {
	member := c.byName[target.Keepers[0]].program.(*memberNode)
	c.fetch(member.node, member.ready, func(ok bool) {
		if !ok {
			done(nil)
			return
		}
		state, err := c.stateFromCopy(target)
		if err != nil {
			c.Fail(err)
			return
		}
		c.note("chain rebuilt", "node", c.Name, "block", target.Number)
		done(state)
	})
}

// stateFromCopy gives the disk a checkpoint of the target, and returns its state.
func (c *chainNode) stateFromCopy(target machine.RebuildTarget) (*machine.State, error) {
	copied := c.copies[target.Hash]
	state, err := machine.ReadFinalState(c.Genesis, c.chain, reader(copied.checkpoint))
	if err != nil {
		return nil, err
	}
	var upToTarget chainDisk
	base := state.Checkpoint(0)
	final := base.Final // No log record has the genesis, which is the target while no block is final.
	for _, encoded := range copied.records {
		if record, _ := blockstore.Decode(encoded); record.Start.Block <= target.Number {
			upToTarget.records, final = append(upToTarget.records, encoded), record.Header
		}
	}
	base.Resume = 0
	state, err = machine.Restore(c.Genesis, c.chain, reader(written(base.Write)), &upToTarget)
	if err != nil {
		return nil, err
	}
	c.disk.erase()
	saved := state.Checkpoint(c.disk.Next())
	saved.Final, saved.Resume = final, c.disk.Next()
	saved.Sequence, saved.Basis = max(saved.Sequence, target.Sequence), saved.Basis.Max(target.Basis)
	if state, err = machine.Restore(c.Genesis, c.chain, reader(written(saved.Write)), &c.disk); err != nil {
		return nil, err
	}
	// Unlike saved, this checkpoint does not list the transfers up to the target as later ones.
	c.disk.checkpoint = written(state.Checkpoint(c.disk.Next()).Write)
	return state, nil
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
