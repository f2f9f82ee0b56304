package whole

import (
	"os"
	"path"
	"slices"

	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/disk/memfs"
	"github.com/keelhaul/keelhaul/internal/testing/sim/kernel"
)

// dataOnDisk is where a node's data directory lies on its machine's disk.
const dataOnDisk = "/data"

// diskLosses take away what nodes had synced.
var diskLosses = []fault{
	{"empty disk", lost, (*world).emptyDisks},
	{"old disk", lost, (*world).putBackDisks},
	{"damaged disk", lost, func(w *world, i *incident) {
		w.cutPower(i)
		w.damageDisks(i)
	}},
	{"damage under a running node", impaired, (*world).damageDisks},
}

// A snapshot is a copy of every machine's disks, all taken in one instant.
type snapshot map[*kernel.Disk]*memfs.FS

func (w *world) takeSnapshot() {
	copies := snapshot{}
	for _, n := range w.nodes {
		for _, d := range []*kernel.Disk{n.machine.Disk, n.machine.Home} {
			copies[d] = d.FS.PowerCut(1, 0)
		}
	}
	w.snapshots = append(w.snapshots, copies)
	w.tell("snapshot %d of all disks", len(w.snapshots)-1)
}

func (w *world) replaceDisks(i *incident, diskOf func(*node) *memfs.FS) {
	w.cutPower(i)
	for _, n := range i.nodes {
		n.machine.Disk.FS, n.failure = diskOf(n), nil
		n.lostDataAt = w.now()
	}
}

func replacement(name string, diskOf func(*node) *memfs.FS) fault {
	return fault{name, lost, func(w *world, i *incident) { w.replaceDisks(i, diskOf) }}
}

// losesAnchor decides whether a node loses its home directory too. Only one member ever does, because nobody can notice
// a rollback that takes the anchors of all members that knew a block.
func (w *world) losesAnchor(n *node) bool {
	loses := n == w.of(config.Settlement)[1] && w.random.IntN(2) == 0
	if loses {
		w.tell("the anchor of %s goes with its disk", n)
	}
	return loses
}

func (w *world) emptyDisks(i *incident) {
	w.replaceDisks(i, func(n *node) *memfs.FS {
		if w.losesAnchor(n) {
			n.machine.Home.FS = memfs.New()
		}
		return memfs.New()
	})
}

// putBackDisks gives the victims their disks of one snapshot, or each of another.
func (w *world) putBackDisks(i *incident) {
	index := w.random.IntN(len(w.snapshots))
	isMixed := w.random.IntN(3) == 0
	w.replaceDisks(i, func(n *node) *memfs.FS {
		if isMixed {
			index = w.random.IntN(len(w.snapshots))
		}
		w.tell("%s gets its disk of snapshot %d", n, index)
		if w.losesAnchor(n) {
			n.machine.Home.FS = w.snapshots[index][n.machine.Home].Restart()
		}
		return w.snapshots[index][n.machine.Disk].Restart()
	})
}

func (w *world) damageDisks(i *incident) {
	for _, n := range i.nodes {
		n.mayFail, n.lostDataAt = true, w.now()
		files := filesIn(n.machine.Disk.FS, dataOnDisk)
		for range min(len(files), oneOf(w.random, 1, 1, 3, 10)) {
			w.damageFile(n, oneOf(w.random, files...))
		}
	}
}

// damageFile flips a bit, zeroes a sector, or cuts the file short.
func (w *world) damageFile(n *node, name string) {
	const sectorBytes = 512
	file := must(n.machine.Disk.FS.OpenFile(name, os.O_RDWR))
	defer file.Close()
	// Files are made longer than their content, so the place is drawn from the sectors that hold something.
	var used []int64
	sector := make([]byte, sectorBytes)
	for at, empty := int64(0), 0; empty < 64; at += sectorBytes {
		count, _ := file.ReadAt(sector, at)
		if empty++; slices.ContainsFunc(sector[:count], func(b byte) bool { return b != 0 }) {
			used, empty = append(used, at), 0
		}
	}
	if len(used) == 0 {
		return
	}
	at := oneOf(w.random, oneOf(w.random, used...), oneOf(w.random, used...), used[len(used)-1])
	count, _ := file.ReadAt(sector, at)
	kind := oneOf(w.random, "a flipped bit", "a flipped bit", "a sector of zeros", "its end")
	switch kind {
	case "a flipped bit":
		sector[w.random.IntN(count)] ^= 1 << w.random.IntN(8)
	case "a sector of zeros":
		clear(sector)
	default:
		count = 0
		check(file.Truncate(at))
	}
	must(file.WriteAt(sector[:count], at))
	check(file.Sync())
	w.hasDamagedDisks = true
	n.hasDamagedRecord = n.hasDamagedRecord || path.Dir(name) == dataOnDisk+"/record"
	w.tell("%s on %s gets %s at %d", name, n, kind, at)
}

// filesIn returns the paths of the files below dir that are not empty.
func filesIn(fsys *memfs.FS, dir string) (files []string) {
	entries, _ := fsys.ReadDir(dir) // An empty disk has no such directory.
	for _, entry := range entries {
		name := path.Join(dir, entry.Name())
		if entry.IsDir() {
			files = append(files, filesIn(fsys, name)...)
		} else if must(fsys.Stat(name)).Size > 0 {
			files = append(files, name)
		}
	}
	return files
}

// mayHaveLostRecordBlock reports whether damage may have hit the members' last copy of a settlement block.
func (w *world) mayHaveLostRecordBlock() bool {
	members := w.of(config.Settlement)
	return slices.ContainsFunc(members, func(n *node) bool { return n.hasDamagedRecord }) &&
		!slices.ContainsFunc(members, func(n *node) bool { return !n.hasLostData() })
}

func (w *world) mostMembersHaveLostData() bool {
	return w.isMajority(w.nodes.where(func(n *node) bool { return n.hasLostData() }), config.Settlement)
}

// contentOf reads a file up to the zeros that make it longer than its content.
func contentOf(fsys *memfs.FS, name string) (content []byte) {
	file := must(fsys.OpenFile(name, os.O_RDONLY))
	defer file.Close()
	for part := make([]byte, 256<<10); ; {
		count, _ := file.ReadAt(part, int64(len(content))) // It fails only at the end.
		if !slices.ContainsFunc(part[:count], func(b byte) bool { return b != 0 }) {
			return content
		}
		content = append(content, part[:count]...)
	}
}
