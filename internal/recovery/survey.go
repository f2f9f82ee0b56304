// Package recovery brings a network back when its nodes cannot do so themselves, and makes the backups for that. It is
// for the commands recover and backup, and no running node imports it. docs/recovery.md is its manual.
//
// A recovery has three steps. survey.go opens whatever has survived, and provenance.go finds out whose it is. plan.go
// decides between a new settlement group and a successor, from the record that merge.go puts together; successor.go
// makes a successor's genesis. apply.go writes the result, and install.go puts it in place. Package inventory says which
// files are written anew, and which are copied.
//
// Invariants:
//   - Only Apply and Resume write, and they erase nothing but what an interrupted Apply has left.
//   - The genesis stays only if the merged record provably has every block that any node has published.
//   - Nothing is put in place until all is written. From then on, a rerun finishes the same result and makes no other.
package recovery

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/keelhaul/keelhaul/internal/chain/salvage"
	"github.com/keelhaul/keelhaul/internal/chain/store"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/anchor"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/platform/inventory"
	"github.com/keelhaul/keelhaul/internal/platform/manifest"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/archive"
	"github.com/keelhaul/keelhaul/internal/record/verdictstore"
	"github.com/keelhaul/keelhaul/internal/rollup/pagestore"
	"github.com/keelhaul/keelhaul/internal/settlement"
)

// linkDepth is down to which level below a named directory symbolic links are followed. Deeper ones are a copied host's own,
// and would lead all over this machine.
const linkDepth = 5

// Sources say where to look for the remains of a network.
type Sources struct {
	FS disk.FS
	// Network must have its inheritance loaded.
	Network *config.Network
	// Dirs are data directories, backups, archives and directories of anchors, or directories that hold such.
	Dirs []string
	// Without lists directories to leave out.
	Without []string
}

// A Survey is all that has survived of a network, opened for reading.
type Survey struct {
	Sources
	// DataDirs lists the directories of this network's nodes that were found.
	DataDirs []string

	notes    *config.Notes
	seen     config.Seen
	records  []*verdictstore.Copy
	mended   map[uint64]mendedBlock // by number
	archives []archive.File
	logs     []memberLog
	anchors  map[string]anchor.Point           // the highest of each member
	logEnds  map[string]protocol.Basis         // of the anchor of each member's log
	stamps   map[string][]anchor.Stamp         // of all anchors of each member
	chains   map[string][]*salvage.StoppedDisk // by the chain's name
	nodeDirs map[string][]string               // the data directories of each node
	engines  []engineDir
	unopened []chainDir
	// archiveOracles names the oracles that prune nothing.
	archiveOracles []string
	// strayGateways has the data directories of gateways that the configuration does not list.
	strayGateways []string
	// importRoots has the configurations and backups, and imports the directory of the state that each chain has brought.
	importRoots []string
	imports     map[string]string
	// chainsSeen has the chains of every list that was found.
	chainsSeen []genesis.Chain
	pages      pagestore.Collection
	// cashbook is the newest that the pages of all disks give together, and that a member has signed. It may be nil.
	cashbook *pagestore.Run
	// doubted has the certificates that do not count, and have signed for a later block than cashbook.
	doubted []doubtedSigner

	// published is the last block that the stores and archives show some member to have published.
	published uint64
	// unusedDisk, unless it is empty, is a directory of the predecessor with later blocks of a chain than this network has inherited.
	unusedDisk string
	// hasSuccessor is true if the anchors show that a successor of this network has run.
	hasSuccessor bool

	visited   map[string]bool // by realPath
	fruitless []string        // those of Dirs in which nothing was found
	foreign   []string        // the directories of other networks
	unclaimed []string        // the directories that have a node's data, and no readable manifest
	strangers []string        // the configurations whose orders do not count, since they have none of the operator's keys
	findings  [][2]string     // a path, and what is there
}

// A memberLog is the Raft log in a member's data directory.
type memberLog struct {
	*settlement.StoppedLog
	member string
	// isCurrent is false for the log of an earlier group, whose last entries may never have become blocks.
	isCurrent bool
}

// Inspect opens the sources. What is damaged or of another network is noted and left out. The caller must call Close.
func Inspect(sources Sources) (*Survey, error) {
	notes, err := sources.Network.ReadNotes(sources.FS)
	if err != nil {
		return nil, err
	}
	s := &Survey{
		Sources:  sources,
		notes:    notes,
		anchors:  map[string]anchor.Point{},
		stamps:   map[string][]anchor.Stamp{},
		chains:   map[string][]*salvage.StoppedDisk{},
		visited:  map[string]bool{},
		logEnds:  map[string]protocol.Basis{},
		nodeDirs: map[string][]string{},
		imports:  map[string]string{},
	}
	s.listImports(sources.Network.Dir)
	if err := s.adoptSeen(sources.Network); err != nil {
		return nil, err
	}
	for _, dir := range sources.Without {
		if _, err := s.FS.ReadDir(dir); err != nil {
			return nil, err
		}
		s.visited[realPath(dir)] = true
	}
	for i := 0; i < len(sources.Dirs) && err == nil; i++ {
		err = s.searchNamed(filepath.Clean(sources.Dirs[i]))
	}
	if err == nil {
		s.readChainsFile()
		err = errors.Join(s.inspectCashbook(), s.openChains(s.withChainsSeen(s.Network.Genesis)))
	}
	if err != nil {
		s.Close()
		return nil, fmt.Errorf("%w; make it readable, or leave it out with --without", err)
	}
	return s, nil
}

// Close releases the files.
func (s *Survey) Close() {
	for _, c := range s.records {
		c.Close()
	}
	for _, disks := range s.chains {
		for _, d := range disks {
			d.Close()
		}
	}
}

func (s *Survey) note(path, format string, args ...any) {
	s.findings = append(s.findings, [2]string{path, fmt.Sprintf(format, args...)})
}

// tolerate notes an error that says that something is missing or damaged. It returns any other, such as a lack of
// permission, because intact data must not be given up for that.
func (s *Survey) tolerate(path, what string, err error) error {
	isDamage := errors.Is(err, disk.ErrCorrupt) || errors.Is(err, record.ErrDamaged)
	if isDamage || errors.Is(err, disk.ErrNoRecord) || errors.Is(err, verdictstore.ErrNoRecord) {
		s.note(path, "%s: missing or damaged", what)
		return nil
	}
	return fmt.Errorf("%s: %w", path, err)
}

// realPath returns the path of a directory without symbolic links.
func realPath(dir string) string {
	if resolved, err := filepath.EvalSymlinks(dir); err == nil {
		return resolved
	}
	return filepath.Clean(dir)
}

// searchNamed searches a directory that the operator has named, and notes if that gives nothing.
func (s *Survey) searchNamed(dir string) error {
	wasVisited, before := s.visited[realPath(dir)], len(s.findings)+len(s.DataDirs)
	err := s.search(dir, 0)
	isBelow := func(finding [2]string) bool { return strings.HasPrefix(finding[0], dir+string(filepath.Separator)) }
	if !wasVisited && len(s.findings)+len(s.DataDirs) == before && !slices.ContainsFunc(s.findings, isBelow) {
		s.fruitless = append(s.fruitless, dir)
	}
	return err
}

func (s *Survey) search(dir string, depth int) error {
	resolved := realPath(dir)
	if s.visited[resolved] || strings.Contains(filepath.Base(dir), stagedSuffix) {
		return nil
	}
	s.visited[resolved] = true
	entries, err := s.FS.ReadDir(dir)
	if err != nil {
		return err
	}
	if owner, isOwn := s.ownerOf(dir); isOwn {
		return errors.Join(s.openDataDir(dir, owner), s.searchWithin(dir, owner.Role, depth))
	}
	if slices.ContainsFunc(entries, func(e fs.DirEntry) bool { return e.Name() == config.TopologyFile }) {
		if s.listImports(dir); s.hasSameFile(dir, config.GenesisFile) {
			s.adoptNotes(dir)
		}
	}
	if isEngine, err := s.listEngine(dir); isEngine || err != nil {
		return err
	}
	if isKnown, _ := manifest.IsOfNetwork(s.FS, dir, s.Network.Genesis.Hash()); isKnown {
		owner, _ := manifest.Read(s.FS, dir) // Without a role, every directory in it is searched.
		return errors.Join(s.openForeign(dir), s.searchWithin(dir, owner.Role, depth))
	}
	s.noteUnclaimed(dir, entries)
	if err := errors.Join(s.readAnchors(dir), s.listArchive(dir)); err != nil {
		return err
	}
	for _, entry := range entries {
		path := filepath.Join(dir, entry.Name())
		isDir := entry.IsDir()
		if entry.Type()&fs.ModeSymlink != 0 {
			_, err := s.FS.ReadDir(path)
			isDir = err == nil && depth < linkDepth
			if err == nil && !isDir {
				s.note(path, "a link that was not followed; name it to have it searched")
			}
		}
		if isDir {
			if err := s.search(path, depth+1); err != nil {
				return err
			}
		}
	}
	return nil
}

// searchWithin searches the directories in a data directory or a backup that are none of its own, such as another backup.
func (s *Survey) searchWithin(dir string, role config.Role, depth int) error {
	dirs, err := disk.ListDirs(s.FS, dir)
	for _, inner := range dirs {
		if err == nil && !inventory.Of(string(role)).Has(filepath.Base(inner)) {
			err = s.search(inner, depth+1)
		}
	}
	return err
}

// ownerOf returns the manifest of a directory of this network.
func (s *Survey) ownerOf(dir string) (manifest.Manifest, bool) {
	// Check works even if the manifest's content is damaged.
	for _, node := range append([]config.Node{{Role: backupRole}}, s.Network.Nodes...) {
		m := manifest.Of(s.Network, node)
		if state, err := m.Check(s.FS, dir); err == nil && state != manifest.Unclaimed {
			return m, true
		}
	}
	m, err := manifest.Read(s.FS, dir)
	return m, err == nil && m.Network == s.Network.Genesis.Hash()
}

func (s *Survey) openDataDir(dir string, owner manifest.Manifest) error {
	if owner.Format != manifest.Format {
		return fmt.Errorf("%s was written by another release, in format %d", dir, owner.Format)
	}
	s.DataDirs, s.nodeDirs[owner.Node] = append(s.DataDirs, dir), append(s.nodeDirs[owner.Node], dir)
	switch owner.Role {
	case config.ChainRole:
		name := genesis.ChainNameOfNode(owner.Node)
		saved, err := store.SavedRegistry(s.FS, dir)
		s.chainsSeen = append(s.chainsSeen, slices.DeleteFunc(saved.Chains, func(c genesis.Chain) bool { return c.Name != name })...)
		s.unopened = append(s.unopened, chainDir{path: dir, chain: name})
		return errors.Join(err, s.readPages(dir))
	case config.Gateway:
		if !slices.Contains(s.Network.Names(config.Gateway), owner.Node) {
			s.strayGateways = append(s.strayGateways, dir)
		}
	case config.Oracle:
		isArchive, err := verdictstore.IsKeptForGood(s.FS, dir)
		if isArchive {
			s.archiveOracles = append(s.archiveOracles, owner.Node)
		}
		return errors.Join(err, s.openRecord(dir, owner))
	case backupRole:
		s.listImports(dir)
		s.adoptNotes(dir)
		return errors.Join(s.openRecord(dir, owner), s.listCopies(dir, 0))
	case config.Settlement:
		return errors.Join(s.openRecord(dir, owner), s.readLog(dir, owner), s.readPages(dir), s.listCopies(dir, 0))
	}
	return nil
}

func (s *Survey) openRecord(dir string, owner manifest.Manifest) error {
	c, err := verdictstore.OpenCopy(s.FS, s.Network.Genesis, dir)
	if err != nil {
		return s.tolerate(dir, "record", err)
	}
	s.records = append(s.records, c)
	first, last := c.Range()
	if owner.Role != config.Settlement {
		s.published = max(s.published, last)
	} else if last > 0 {
		s.published = max(s.published, last-1) // A member stores a block before it moves its anchor.
	}
	damaged := 0
	for number := first; number <= last; number++ {
		if _, _, err := readJudged(c, number); err != nil {
			damaged++
		}
	}
	saved := "no checkpoint"
	if c.Saved != nil {
		s.chainsSeen = slices.Concat(c.Saved.Rules().Chains, s.chainsSeen)
		saved = fmt.Sprintf("a checkpoint at %d", c.Saved.Height)
	}
	if last < first {
		s.note(dir, "record: no blocks")
	} else {
		s.note(dir, "record: blocks %d to %d, %d of them damaged, and %s", first, last, damaged, saved)
	}
	return nil
}

func (s *Survey) readLog(dir string, owner manifest.Manifest) error {
	log, err := settlement.ReadLog(s.FS, s.Network.Genesis, dir)
	if err != nil {
		return s.tolerate(dir, "log of "+owner.Node, err)
	}
	l := memberLog{log, owner.Node, owner.Group == s.Network.SettlementGroup}
	s.logs, s.chainsSeen = append(s.logs, l), slices.Concat(log.Chains(), s.chainsSeen)
	remark := ""
	if !l.isCurrent {
		remark = ", and is of another settlement group"
	} else if !l.IsComplete {
		remark = ", and may have lost entries"
	}
	s.note(dir, "log of %s: reaches block %d%s", l.member, l.Height, remark)
	return nil
}

func (s *Survey) readAnchors(dir string) error {
	if hasEnded, err := anchor.HasEnded(s.FS, dir, s.Network.Genesis.Hash()); err != nil {
		return err
	} else if hasEnded {
		s.hasSuccessor = true
		s.note(dir, "a successor of this network has run")
	}
	for _, member := range s.Network.Names(config.Settlement) {
		if err := s.readLogAnchor(dir, member); err != nil {
			return err
		}
		path := anchor.Path(dir, s.Network.Genesis.Hash(), member)
		switch point, stamp, err := anchor.ReadStamped(s.FS, path); {
		case errors.Is(err, fs.ErrNotExist):
		case disk.IsDamage(err):
			s.note(dir, "anchor of %s: missing or damaged", member)
		case err != nil:
			return fmt.Errorf("%s: %w", dir, err)
		default:
			remark := ""
			if stamp != anchor.NoStamp && stamp != anchor.StampOf(s.Network, member) {
				remark = ", from another address or settlement group, so it proves no end"
			}
			s.note(dir, "anchor of %s: block %d%s", member, point.Height, remark)
			s.stamps[member] = append(s.stamps[member], stamp)
			if point.Height >= s.anchors[member].Height {
				s.anchors[member] = point
			}
		}
	}
	return nil
}

// Print lists what was found.
func (s *Survey) Print(w io.Writer) error {
	out := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	for _, finding := range s.findings {
		fmt.Fprintf(out, "%s\t%s\n", finding[0], finding[1])
	}
	if len(s.findings) == 0 {
		fmt.Fprintln(out, "Found nothing of this network.")
		return out.Flush()
	}
	for _, dir := range s.fruitless {
		fmt.Fprintf(out, "%s\tnothing of this network\n", dir)
	}
	return out.Flush()
}
