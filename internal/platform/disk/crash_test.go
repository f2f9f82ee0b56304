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

// A crashRunner runs operations on a file system, and crashes during some of them.
type crashRunner struct {
	t      *rapid.T
	fsys   *memfs.FS
	random *rand.Rand
	check  func(afterPowerCut *memfs.FS)
}

func newCrashRunner(t *rapid.T, check func(afterPowerCut *memfs.FS)) *crashRunner {
	random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
	return &crashRunner{t: t, fsys: memfs.New(), random: random, check: check}
}

// checkPowerCut checks what a power cut could leave at this moment.
func (m *crashRunner) checkPowerCut() {
	survivals := []float64{0, 0.5, 0.8}
	m.check(m.fsys.PowerCut(survivals[m.random.IntN(len(survivals))], m.random.Uint64()))
}

// survives runs an operation, and checks what a power cut would leave before each of the operation's changes. Sometimes
// it really kills the process or cuts the power. It then returns false, and m.fsys is what the next process finds.
func (m *crashRunner) survives(operation func() error) bool {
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

// crash kills the process or cuts the power, at random.
func (m *crashRunner) crash() {
	if m.random.IntN(2) == 0 {
		m.t.Log("the process is killed")
		m.fsys = m.fsys.Restart()
		return
	}
	m.t.Log("the power is cut")
	m.fsys = m.fsys.PowerCut(0.5, m.random.Uint64())
}

func (m *crashRunner) must(err error) {
	if err != nil {
		m.t.Fatal(err)
	}
}

// content returns random bytes. A few lengths recur, and some of those end on a page boundary, so that stale bytes
// often lie just where new ones are expected.
func (m *crashRunner) content() []byte {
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
	*crashRunner
	log     *disk.Log
	options disk.Options
	records map[uint64][]byte

	oldest    uint64 // The records before oldest are durably pruned.
	wanted    uint64 // The records from wanted on have not been pruned.
	synced    uint64 // The records before synced are durable.
	next      uint64 // The records from next on were never written, or are durably dropped.
	resetting bool   // resetting is set during a Reset, which may leave any run of the records, or none.
}

func (c *crashingLog) openLog(fsys *memfs.FS) (*disk.Log, error) {
	options := c.options
	options.FS, options.SegmentBytes = fsys, 10_000
	return disk.Open("node/data/log", options)
}

func (c *crashingLog) checkRecovery(fsys *memfs.FS) {
	log, err := c.openLog(fsys)
	c.must(err)
	defer log.Close()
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

// open retries until Open finishes without a crash. Everything that Open finds must be durable from then on.
func (c *crashingLog) open() {
	if c.log != nil {
		c.log.Close() // Close may fail, because a crash leaves some files closed.
	}
	for opened := false; !opened; {
		opened = c.survives(func() (err error) {
			c.log, err = c.openLog(c.fsys)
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

func (c *crashingLog) sync(*rapid.T) {
	if c.try(c.log.Sync) {
		c.synced = c.next
	}
}

func (c *crashingLog) truncate(t *rapid.T) {
	number := rapid.Uint64Range(c.wanted, c.next).Draw(t, "number")
	c.synced = min(c.synced, number)
	if c.try(func() error { return c.log.TruncateFrom(number) }) {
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
		noLoss := func() error { return errors.New("a crash was taken for damage") }
		c.options = rapid.SampledFrom([]disk.Options{{}, {KeepHoles: true}, {OnLoss: noLoss}}).Draw(t, "options")
		c.crashRunner = newCrashRunner(t, c.checkRecovery)
		c.open()
		t.Repeat(map[string]func(*rapid.T){
			"append":          c.append,
			"append and sync": func(t *rapid.T) { c.append(t); c.sync(t) },
			"sync":            c.sync,
			"truncate":        c.truncate,
			"prune":           c.prune,
			"reset":           c.reset,
			"crash":           func(*rapid.T) { c.crash(); c.open() },
			"":                func(*rapid.T) { c.checkPowerCut() },
		})
		c.must(c.log.Close())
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
		var m *crashRunner
		read := func(fsys *memfs.FS) []byte {
			content, err := readFile(fsys, path)
			m.must(err)
			if !slices.ContainsFunc(allowed, func(version []byte) bool { return bytes.Equal(version, content) }) {
				t.Fatalf("the file has %d bytes, and is none of the %d versions that it may be",
					len(content), len(allowed))
			}
			return content
		}
		m = newCrashRunner(t, func(fsys *memfs.FS) { read(fsys) })
		// A process may act on what it reads after MakeDir, so what it reads must be durable.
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
		var m *crashRunner
		m = newCrashRunner(t, func(fsys *memfs.FS) {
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
