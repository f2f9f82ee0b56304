package config

import (
	"crypto/sha256"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
)

// largeFileBytes is the size from which a file is read again only if its size or its time has changed.
const largeFileBytes = 1 << 20

// A watchedFile has the digest of a file's content, which is zero if the file cannot be read.
type watchedFile struct {
	info   fs.FileInfo
	digest [sha256.Size]byte
}

// refresh reports whether the content has changed since the last call.
func (w *watchedFile) refresh(path string) (hasChanged bool) {
	before := *w
	*w = watchedFile{}
	if file, err := os.Open(path); err == nil {
		defer file.Close()
		info, err := file.Stat()
		if old := before.info; err == nil && old != nil && old.Size() >= largeFileBytes &&
			old.Size() == info.Size() && old.ModTime().Equal(info.ModTime()) {
			*w = before
		} else if digest := sha256.New(); err == nil {
			if _, err := io.Copy(digest, file); err == nil {
				*w = watchedFile{info, [sha256.Size]byte(digest.Sum(nil))}
			}
		}
	}
	return w.digest != before.digest
}

// A restartCheck remembers the last result of CanLoadAgain, for which monitoring asks several times a second.
type restartCheck struct {
	mu                             sync.Mutex
	genesis, topology, inheritance watchedFile
	hasOtherGenesis                bool
	node                           string
	canLoad                        bool
}

// CanLoadAgain reports whether a node could restart, on its disk and among its peers, with the directory's files as they
// are now.
func (n *Network) CanLoadAgain(self Node) bool {
	if n.reloader == nil {
		return true
	}
	c := &n.reloader.restart
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.genesis.refresh(filepath.Join(n.Dir, GenesisFile)) {
		g, err := loadGenesis(n.Dir)
		c.hasOtherGenesis = err != nil || g.Hash() != n.Genesis.Hash()
	}
	hasNewTopology := c.topology.refresh(filepath.Join(n.Dir, TopologyFile))
	hasNewInheritance := c.inheritance.refresh(filepath.Join(n.Dir, InheritanceFile))
	if hasNewTopology || hasNewInheritance || c.node != self.Name {
		c.node, c.canLoad = self.Name, n.acceptsTopology(self) && n.acceptsInheritance()
	}
	return c.canLoad && !c.hasOtherGenesis
}

// acceptsTopology compares network.toml with all that a node's disk and its handshakes pin.
func (n *Network) acceptsTopology(self Node) bool {
	again, err := loadWithGenesis(n.Dir, n.Genesis)
	if err != nil {
		return false
	}
	listed, _ := again.Node(self.Name)
	hasFounders := func(role Role) bool { return slices.Equal(again.FoundersOf(role), n.FoundersOf(role)) }
	hasGroup := self.Role != Settlement || again.SettlementGroup == n.SettlementGroup
	return listed.Role == self.Role && hasFounders(Sequencer) && hasFounders(Settlement) && hasGroup
}

// acceptsInheritance reports whether the file still has the inheritance that the node has loaded, if it has loaded one.
func (n *Network) acceptsInheritance() bool {
	s := n.Genesis.Succession
	return s == nil || s.Inheritance() == nil || sha256.Sum256(s.Inheritance()) == n.reloader.restart.inheritance.digest
}
