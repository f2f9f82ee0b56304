package recovery

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/platform/inventory"
	"github.com/keelhaul/keelhaul/internal/platform/manifest"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/verdictstore"
	"github.com/keelhaul/keelhaul/internal/rollup/copies"
)

// A recovered network has the layout of a local one: ROOT/config, and ROOT/data/NODE.
const configDir, dataDir = "config", "data"

// replacedTopology is in a configuration directory only if a recovery has changed that directory in place.
var replacedTopology = fmt.Sprintf(keptName, config.TopologyFile, 1)

// Apply writes the recovered network into root. If the configuration that was inspected lies there, the result takes the
// place of the old directories, which are renamed. Call Resume first, and admit only one caller for each root.
func (p *Plan) Apply(ctx context.Context, root string) error {
	if flags := p.missingConsent(); len(flags) > 0 {
		return fmt.Errorf("nothing was changed, because this plan needs %s", strings.Join(flags, " and "))
	}
	if p.Outcome == Recovered {
		return nil
	}
	in := &installation{fsys: p.record.FS, root: root}
	isInPlace := filepath.Join(root, configDir) == filepath.Clean(p.record.Network.Dir)
	if hasNetwork, err := exists(in.fsys, filepath.Join(root, configDir, config.GenesisFile)); err != nil {
		return err
	} else if hasNetwork && !isInPlace {
		return fmt.Errorf("%s: %w", root, ErrHoldsNetwork)
	}
	if err := in.discardStaged(root, filepath.Join(root, dataDir)); err != nil {
		return err
	}
	if err := p.stageData(ctx, in); err != nil {
		return err
	}
	if err := p.stageConfig(in, isInPlace); err != nil {
		return err
	}
	return in.commit()
}

// ErrHoldsNetwork is the error of Apply for a root that has another configuration, such as an earlier run's result.
var ErrHoldsNetwork = errors.New("it already holds a network")

// stageData writes the directories of the members and the chains. A successor replaces all directories at once,
// because no old one can serve it as it is.
func (p *Plan) stageData(ctx context.Context, in *installation) error {
	dirOf := func(node config.Node) string { return in.stage(filepath.Join(dataDir, node.Name)) }
	nodes := p.next.Of(config.Settlement)
	if p.Outcome == Successor {
		all := in.stage(dataDir)
		dirOf = func(node config.Node) string { return filepath.Join(all, node.Name) }
		if err := p.writeEngines(all); err != nil {
			return err
		}
		for _, node := range p.next.Of(config.Oracle) {
			if slices.Contains(p.record.archiveOracles, node.Name) {
				nodes = append(nodes, node)
			}
		}
		for _, node := range p.next.Of(config.Gateway) {
			if len(p.receiptDirs(node)) > 0 {
				nodes = append(nodes, node)
			}
		}
	}
	for _, node := range p.next.Of(config.ChainRole) {
		chain := p.rules().ChainOfNode(node.Name)
		if !p.rules().Chains[chain].HasLeft() && (p.Outcome == Successor || (p.hasOwnDisk(chain) && len(p.record.nodeDirs[node.Name]) > 0)) {
			nodes = append(nodes, node)
		}
	}
	for _, node := range nodes {
		dir := dirOf(node)
		err := errors.Join(ctx.Err(), disk.MakeDir(in.fsys, dir))
		switch {
		case err != nil:
		case node.Role == config.Gateway:
			err = p.writeReceipts(in.fsys, node, dir)
		case node.Role == config.Settlement:
			err = p.writeMember(in.fsys, dir)
		case node.Role == config.Oracle:
			err = verdictstore.KeepForGood(in.fsys, dir)
		default:
			chain := p.next.Genesis.ChainOfNode(node.Name)
			if err = p.writeChain(in.fsys, chain, dir); err == nil && p.Outcome == NewGroup {
				err = p.chains[chain].WriteUnsettled(in.fsys, dir, p.next.Tuning.RetainMiB<<20)
			} else if err == nil {
				err = p.carried[chain].Write(in.fsys, dir, p.next.Tuning.RetainMiB<<20)
			}
		}
		if err == nil && node.Role != config.Gateway {
			err = p.writePages(in.fsys, dir)
		}
		for _, old := range slices.Backward(p.record.nodeDirs[node.Name]) {
			if err == nil {
				err = inventory.Of(string(node.Role)).Carry(in.fsys, old, dir)
			}
		}
		if err == nil {
			err = manifest.Of(p.next, node).Write(in.fsys, dir)
		}
		if err != nil {
			return fmt.Errorf("write %s: %w", dir, err)
		}
	}
	return nil
}

func (p *Plan) writeChain(fsys disk.FS, chain int, dir string) error {
	return p.chains[chain].Write(fsys, dir, p.next.Tuning.RetainMiB<<20)
}

func (p *Plan) writeMember(fsys disk.FS, dir string) error {
	end := p.founding.End
	err := verdictstore.Create(fsys, dir, end, func(put func(*record.Block, *record.BlockVerdicts) error) error {
		for number := p.record.firstUnpruned(); number <= end.Height; number++ {
			b, verdicts, err := p.record.read(number)
			if b != nil {
				err = put(b, verdicts)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
	if err == nil && p.Outcome == NewGroup {
		err = verdictstore.MergeRoots(fsys, dir, end.Height, p.record.recordDirs())
	}
	for chain, c := range p.next.Genesis.Running {
		if err == nil {
			err = p.writeChain(fsys, chain, copies.Dir(dir, c.Name))
		}
	}
	if err != nil {
		return err
	}
	return p.founding.Write(fsys, dir)
}

// stageConfig writes the configuration's new files, and if it is not changed in place, copies of the others.
func (p *Plan) stageConfig(in *installation, isInPlace bool) (err error) {
	old := p.record.Network
	sources := map[string]string{} // of the files that are copied
	if !isInPlace {
		if sources, err = p.record.configFiles(in.root); err != nil {
			return err
		}
	}
	for chain, dir := range p.record.imports {
		if dir == old.ImportDir(chain) {
			continue
		}
		paths, err := disk.ListOn(in.fsys, dir, "")
		if err != nil {
			return err
		}
		for _, path := range paths {
			sources[filepath.Join(new(config.Network).ImportDir(chain), filepath.Base(path))] = path
		}
	}
	files := map[string][]byte{}
	maps.Copy(files, p.files)
	if files[config.TopologyFile], err = p.next.TopologyText(old); err != nil {
		return err
	}
	if hadChains, _ := exists(in.fsys, filepath.Join(old.Dir, config.ChainsFile)); hadChains || p.next.Genesis.RegistryVersion > 0 {
		files[config.ChainsFile] = config.ChainsText(p.next.Genesis)
	}
	// The genesis comes last, so a configuration that has the new one is complete.
	names := slices.Compact(slices.Sorted(slices.Values(slices.AppendSeq(slices.Collect(maps.Keys(files)), maps.Keys(sources)))))
	if i := slices.Index(names, config.GenesisFile); i >= 0 {
		names = append(slices.Delete(names, i, i+1), config.GenesisFile)
	}
	for _, name := range names {
		path := in.stage(filepath.Join(configDir, name))
		if content, isNew := files[name]; isNew {
			err = writeFile(in.fsys, path, content)
		} else {
			err = inventory.CopyFile(in.fsys, sources[name], path)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// configFiles returns the paths of the files that a new configuration takes from the old one, by their relative paths. The operator
// may have put the sources there too, or the result.
func (s *Survey) configFiles(result string) (paths map[string]string, err error) {
	others := map[string]bool{realPath(result): true}
	for _, dir := range slices.Concat(s.Dirs, s.Without, s.DataDirs) {
		others[realPath(dir)] = true
	}
	paths = map[string]string{}
	return paths, inventory.Walk(s.FS, s.Network.Dir, func(name string, isDir bool) error {
		path := filepath.Join(s.Network.Dir, name)
		if inventory.Configuration.Find(name).Fate == inventory.Remade || strings.HasSuffix(name, stagedSuffix) || (isDir && others[realPath(path)]) {
			return fs.SkipDir
		}
		if isDir {
			return nil
		}
		file, err := s.FS.OpenFile(path, os.O_RDONLY)
		if errors.Is(err, fs.ErrNotExist) { // It is a link to nothing.
			return nil
		} else if err != nil {
			return err
		}
		paths[name] = path
		return file.Close()
	})
}
