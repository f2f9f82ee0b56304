package disk_test

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"io/fs"
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/platform/disk/memfs"
)

// A machine runs operations on a file system, and crashes in some of them.
type machine struct {
	t      *rapid.T
	fsys   *memfs.FS
	random *rand.Rand
	check  func(afterPowerCut *memfs.FS)
}

func newMachine(t *rapid.T, check func(afterPowerCut *memfs.FS)) *machine {
	random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
	return &machine{t: t, fsys: memfs.New(), random: random, check: check}
}

// checkPowerCut checks what a power cut could leave at this moment.
func (m *machine) checkPowerCut() {
	survivals := []float64{0, 0.5, 0.8}
	m.check(m.fsys.PowerCut(survivals[m.random.IntN(len(survivals))], m.random.Uint64()))
}

// survives runs an operation, and checks a power cut before each of its changes. Now and then it really kills the
// process or cuts the power. It then reports false, and m.fsys is what the next process finds.
func (m *machine) survives(operation func() error) bool {
	const never = 1 << 30
	crashAt := never
	if m.random.IntN(5) == 0 {
		crashAt = 1 + m.random.IntN(8)
	}
	m.fsys.CrashAt(crashAt)
	m.fsys.Observe(m.checkPowerCut)
	err := operation()
	if !errors.Is(err, memfs.ErrCrashed) {
		m.must(err)
		return true
	}
	m.crash()
	return false
}

func (m *machine) crash() {
	if m.random.IntN(2) == 0 {
		m.t.Log("the process is killed")
		m.fsys = m.fsys.Restart()
		return
	}
	m.t.Log("the power is cut")
	m.fsys = m.fsys.PowerCut(0.5, m.random.Uint64())
}

func (m *machine) must(err error) {
	if err != nil {
		m.t.Fatal(err)
	}
}

// content returns bytes that no other call does. A few lengths recur, and some of them end on a page's boundary,
// so that stale bytes often lie just where new ones are expected.
func (m *machine) content() []byte {
	const pageLessHeader = 4096 - 8
	lengths := []int{8, 100, pageLessHeader, pageLessHeader, 5000, 4096 + pageLessHeader}
	content := make([]byte, lengths[m.random.IntN(len(lengths))])
	for i := range content {
		content[i] = byte(m.random.Uint32())
	}
	return content
}

// A crashingLog is a Log, and the bounds on what a crash may leave of it.
type crashingLog struct {
	*machine
	log     *disk.Log
	lender  *disk.Log // synced only by a Cut, and often pruned
	records map[uint64][]byte

	oldest    uint64 // the records before it are durably pruned
	wanted    uint64 // the records from it on have not been pruned
	synced    uint64 // the records before it are durable
	next      uint64 // the records from it on were never written, or are durably cut
	resetting bool   // a Reset is under way, which may leave any run of the records, or none
}

func openLogs(fsys *memfs.FS) (log, lender *disk.Log, err error) {
	if lender, err = disk.Open("node/data/lender", disk.Options{FS: fsys, SegmentBytes: 6000}); err != nil {
		return nil, nil, err
	}
	if log, err = disk.Open("node/data/log", disk.Options{FS: fsys, SegmentBytes: 10_000}); err != nil {
		lender.Close()
		return nil, nil, err
	}
	return log, lender, nil
}

func (c *crashingLog) checkRecovery(fsys *memfs.FS) {
	log, lender, err := openLogs(fsys)
	c.must(err)
	defer log.Close()
	defer lender.Close()
	c.checkBounds(log)
}

func (c *crashingLog) checkBounds(log *disk.Log) {
	first, next := log.First(), log.Next()
	if c.resetting && first == next {
		return
	}
	if !c.resetting && (first > c.wanted || next < c.synced) {
		c.t.Fatalf("the log has %d to %d, but %d to %d are synced and wanted", first, next, c.wanted, c.synced)
	}
	if first < c.oldest || next > c.next {
		c.t.Fatalf("the log has %d to %d, but only %d to %d may be there", first, next, c.oldest, c.next)
	}
	var record []byte
	for number := first; number < next; number++ {
		var err error
		record, err = log.ReadInto(number, record)
		c.must(err)
		if !bytes.Equal(record, c.records[number]) {
			c.t.Fatalf("record %d is not the one that was last written", number)
		}
	}
}

// open tries until Open gets through without a crash. All that it finds must be durable from then on.
func (c *crashingLog) open() {
	if c.log != nil {
		c.log.Close() // It may fail after a crash, which leaves some files closed.
		c.lender.Close()
	}
	for opened := false; !opened; {
		opened = c.survives(func() (err error) {
			c.log, c.lender, err = openLogs(c.fsys)
			return err
		})
	}
	c.checkBounds(c.log)
	c.oldest, c.wanted = c.log.First(), c.log.First()
	c.synced, c.next = c.log.Next(), c.log.Next()
	c.resetting = false
}

// try runs an operation, and reopens the log if the machine crashed in it.
func (c *crashingLog) try(operation func() error) (finished bool) {
	finished = c.survives(operation)
	if !finished {
		c.open()
	}
	return finished
}

func (c *crashingLog) append(t *rapid.T) {
	for range rapid.IntRange(1, 8).Draw(t, "records") {
		record := c.content()
		c.records[c.next] = record
		c.next++
		c.try(func() error { return c.log.Append(record) })
	}
}

// borrow appends records of which some parts are borrowed. The lender then goes on, and reuses what files it can.
func (c *crashingLog) borrow(t *rapid.T) {
	for range rapid.IntRange(1, 4).Draw(t, "records") {
		parts := make([]disk.Part, rapid.IntRange(1, 3).Draw(t, "parts"))
		var record []byte
		for i := range parts {
			parts[i].Bytes = c.content()
			record = append(record, parts[i].Bytes...)
		}
		c.records[c.next] = record
		c.next++
		c.try(func() error {
			if err := c.lend(parts); err != nil {
				return err
			}
			if err := c.log.AppendWithReferences(parts); err != nil {
				return err
			}
			switch c.random.IntN(8) {
			case 0:
				return c.lender.Reset(0)
			case 1: // as a new leader replaces entries that were never committed
				uncommitted := c.lender.Next()
				return errors.Join(c.lender.Append(c.content()), c.lender.Append(c.content()), c.lender.Cut(uncommitted))
			}
			return nil
		})
	}
}

// lend gives most of the parts a place in the lender, which may have pruned it again by the end.
func (c *crashingLog) lend(parts []disk.Part) error {
	for i := range parts {
		number, prefix := c.lender.Next(), []byte("prefix")
		if err := errors.Join(c.lender.Append(prefix, parts[i].Bytes), c.lender.Prune(number-min(number, 1))); err != nil {
			return err
		}
		if c.random.IntN(4) > 0 {
			parts[i].Location = c.lender.Locate(number, prefix, parts[i].Bytes)
		}
	}
	return nil
}

func (c *crashingLog) sync(*rapid.T) {
	if c.try(c.log.Sync) {
		c.synced = c.next
	}
}

func (c *crashingLog) cut(t *rapid.T) {
	number := rapid.Uint64Range(c.wanted, c.next).Draw(t, "number")
	c.synced = min(c.synced, number)
	if c.try(func() error { return c.log.Cut(number) }) {
		c.next = number
	}
}

func (c *crashingLog) prune(t *rapid.T) {
	c.wanted = rapid.Uint64Range(c.wanted, c.next).Draw(t, "number")
	if c.try(func() error { return c.log.Prune(c.wanted) }) {
		c.oldest = c.log.First()
	}
}

func (c *crashingLog) reset(t *rapid.T) {
	first := rapid.Uint64Range(0, c.next+5).Draw(t, "first")
	c.resetting = true
	if c.try(func() error { return c.log.Reset(first) }) {
		c.oldest, c.wanted, c.synced, c.next = first, first, first, first
		c.resetting = false
	}
}

func TestAPowerCutKeepsWhatALogSyncedAndBringsNothingBack(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		c := &crashingLog{records: map[uint64][]byte{}}
		c.machine = newMachine(t, c.checkRecovery)
		c.open()
		t.Repeat(map[string]func(*rapid.T){
			"append":          c.append,
			"append and sync": func(t *rapid.T) { c.append(t); c.sync(t) },
			"borrow":          c.borrow,
			"borrow and sync": func(t *rapid.T) { c.borrow(t); c.sync(t) },
			"sync":            c.sync,
			"cut":             c.cut,
			"prune":           c.prune,
			"reset":           c.reset,
			"crash":           func(*rapid.T) { c.crash(); c.open() },
			"":                func(*rapid.T) { c.checkPowerCut() },
		})
		c.must(errors.Join(c.log.Close(), c.lender.Close()))
	})
}

func writeFile(fsys disk.FS, path string, content []byte) error {
	return disk.WriteFileOn(fsys, path, func(out io.Writer) error {
		_, err := out.Write(content)
		return err
	})
}

// readFile returns nil for a file that is missing.
func readFile(fsys disk.FS, path string) (content []byte, err error) {
	err = disk.ReadFileOn(fsys, path, func(in *bufio.Reader) error {
		content, err = io.ReadAll(in)
		return err
	})
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return content, err
}

func TestAPowerCutLeavesTheOldFileOrTheNewOne(t *testing.T) {
	const dir, path = "node/data", "node/data/file"
	rapid.Check(t, func(t *rapid.T) {
		allowed := [][]byte{nil}
		var m *machine
		read := func(fsys *memfs.FS) []byte {
			content, err := readFile(fsys, path)
			m.must(err)
			if !slices.ContainsFunc(allowed, func(version []byte) bool { return bytes.Equal(version, content) }) {
				t.Fatalf("the file has %d bytes, and is none of the %d versions that it may be", len(content), len(allowed))
			}
			return content
		}
		m = newMachine(t, func(fsys *memfs.FS) { read(fsys) })
		// A process may act on what it reads after MakeDir, so that must be durable.
		start := func(*rapid.T) {
			for started := false; !started; {
				started = m.survives(func() error { return disk.MakeDir(m.fsys, dir) })
			}
			allowed = [][]byte{read(m.fsys)}
		}
		start(t)
		t.Repeat(map[string]func(*rapid.T){
			"write": func(*rapid.T) {
				content := m.content()
				allowed = append(allowed, content)
				if m.survives(func() error { return writeFile(m.fsys, path, content) }) {
					allowed = [][]byte{content}
				}
			},
			"start": start,
			"":      func(*rapid.T) { m.checkPowerCut() },
		})
	})
}

func TestAPowerCutLeavesARemovedTreeWholeOrGone(t *testing.T) {
	const parent, tree = "trees", "trees/old"
	files := []string{tree + "/a", tree + "/b", tree + "/inner/c"}
	rapid.Check(t, func(t *rapid.T) {
		removed := false
		var m *machine
		m = newMachine(t, func(fsys *memfs.FS) {
			dirs, err := disk.ListDirs(fsys, parent)
			m.must(err)
			if len(dirs) == 0 {
				return
			}
			if removed || !slices.Equal(dirs, []string{tree}) {
				t.Fatalf("the directories %q are left; RemoveTree has returned: %v", dirs, removed)
			}
			for _, path := range files {
				if content, err := readFile(fsys, path); string(content) != path {
					t.Fatalf("the tree is there, but %s is not whole: %v", path, err)
				}
			}
		})
		m.must(disk.MakeDir(m.fsys, tree+"/inner"))
		for _, path := range files {
			m.must(writeFile(m.fsys, path, []byte(path)))
		}
		for !removed {
			removed = m.survives(func() error { return disk.RemoveTree(m.fsys, tree) })
		}
		m.checkPowerCut()
		if left, err := disk.ListOn(m.fsys, parent, ""); len(left) > 0 || err != nil {
			t.Fatalf("%q still take up space: %v", left, err)
		}
	})
}
