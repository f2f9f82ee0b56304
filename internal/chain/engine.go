package chain

import (
	"context"
	"fmt"
	"os"
	"path/filepath"

	"github.com/keelhaul/keelhaul/internal/chain/geth"
	"github.com/keelhaul/keelhaul/internal/chain/store"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/platform/node"
)

// checkEngine returns an error unless a node has been given an engine exactly if its chain needs one.
func checkEngine(n *node.Node, chain int, hasGeth bool) error {
	switch isEVM := chain >= 0 && n.Net.Current().Chains[chain].IsEVM(); {
	case isEVM && !hasGeth:
		return fmt.Errorf("%s runs an EVM; start `keelhaul engine` for it, and give --engine and --jwt", n.Name)
	case hasGeth && !isEVM:
		return fmt.Errorf("%s is no node of an EVM chain; leave out --engine and --jwt", n.Name)
	}
	return nil
}

// archiveSuffix follows a node's name in that of an empty file in the configuration, which makes the node an archive.
const archiveSuffix = ".archive"

// keepArchive lets an archive outlast its disks. If any of its directory, its engine's and the configuration marks it as one, all do.
func keepArchive(n *node.Node, client *geth.Client) error {
	if client == nil {
		return nil
	}
	mark := filepath.Join(n.Net.Dir, n.Name+archiveSuffix)
	if _, err := os.Stat(mark); err == nil || client.IsOfArchive() {
		if err := store.KeepForGood(n.DataDir); err != nil {
			return err
		}
	}
	if _, err := os.Stat(mark); err != nil && store.IsKeptForGood(n.DataDir) {
		if err := os.WriteFile(mark, nil, 0o644); err != nil {
			n.Logger.Warn("create this empty file, or the loss of the host's data ends its archive", "file", mark, "error", err)
		}
	}
	return nil
}

// describeEngine adds an EVM chain's fields to those of /status, and reports whether the engine is of this release, and its disk has been sound.
func (p *process) describeEngine(fields map[string]any) (isSound bool) {
	if p.engine == nil {
		return true
	}
	condition := p.engine.Condition()
	fields["archive"], fields["firstBlock"] = p.disk.IsArchive(), condition.Blocks
	if p.engine.IsOutdated() {
		fields["release"] = genesis.Release6 // So no upgrade is finished.
		fields["problem"] = "its engine runs release 6, beside which no block or receipt can be read; restart the engine on this release"
		return false
	}
	if condition.Damage == "" {
		return true
	}
	fields["diskDamaged"] = true
	if fields["problem"] == nil {
		fields["problem"] = fmt.Sprintf("its engine's disk has failed a read (%s); the engine has recovered, so check that disk, "+
			"and restart the engine", condition.Damage)
	}
	return false
}

// attachEngine gives the chain the engine that a client reaches, unless client is nil. It returns the engine's work beside the
// event loop.
func (p *process) attachEngine(client *geth.Client) func(context.Context) {
	if client == nil {
		return func(context.Context) {}
	}
	chain := p.published.Load()
	p.engine = geth.NewEngine(*client, chain.Genesis, chain.Index, p.disk.Blocks, p.node.Logger)
	p.engine.MaxHistoryBytes, p.engine.RetainBytes, p.engine.Disk = p.network.Tuning.EVMHistoryMiB<<20, p.disk.RetainBytes(), p.disk
	p.UseEngine(p.engine)
	return p.engine.Run
}

// feedEngine passes an EVM chain's new legs on to its engine.
func (p *process) feedEngine() {
	if p.engine == nil {
		return
	}
	if outlook := p.Outlook(); outlook != nil {
		p.engine.Follow(outlook)
	}
}
