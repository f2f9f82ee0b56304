package devnet

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/disk"
)

// writeAged writes a file that was last changed age ago.
func writeAged(t *testing.T, path string, content []byte, age time.Duration) {
	t.Helper()
	check(t, os.MkdirAll(filepath.Dir(path), 0o700))
	check(t, os.WriteFile(path, content, 0o600))
	check(t, os.Chtimes(path, time.Time{}, time.Now().Add(-age)))
}

// contents returns the content of every file under dir, by its path within dir.
func contents(t *testing.T, dir string) map[string]string {
	t.Helper()
	found := map[string]string{}
	for _, f := range filesUnder(dir) {
		content, err := os.ReadFile(f.path)
		check(t, err)
		found[f.path[len(dir):]] = string(content)
	}
	return found
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// preallocated returns data followed by the zeros of a preallocated file.
func preallocated(data string) []byte { return append([]byte(data), make([]byte, 3*chunkBytes+5)...) }

func TestEveryRewindGoesBackToTheKeptDisk(t *testing.T) {
	dir := t.TempDir()
	m := &member{Node: Node{Name: "quay", DataDir: DataDir(dir, "quay")}}
	n := &Network{dir: dir}
	n.setMembers([]*member{m})
	segment := func(i int) string { return filepath.Join(m.DataDir, "log", fmt.Sprint(i, ".log")) }
	for i := range 5 {
		writeAged(t, segment(i), preallocated(fmt.Sprint("segment ", i)), time.Duration(5-i)*time.Hour)
	}
	kept := contents(t, m.DataDir)
	check(t, n.KeepDisks())

	for _, do := range []string{wipe, corrupt, kill} {
		// The node prunes, writes to its newest segment in place and starts another.
		check(t, os.Remove(segment(0)))
		writeAged(t, segment(4), bytes.Repeat([]byte("later "), 20), 0)
		writeAged(t, segment(5), nil, 0)
		check(t, n.damageDisk(m, Fault{Do: do}))
		if left := contents(t, m.DataDir); (do == wipe) != (len(left) == 0) {
			t.Fatalf("%s left %d files", do, len(left))
		}
		check(t, n.damageDisk(m, Fault{Do: rewind}))
		if !maps.Equal(contents(t, m.DataDir), kept) {
			t.Fatalf("after %s and rewind, the disk is not the one that was kept", do)
		}
	}
}

func TestCorruptFlipsTheMiddleOfTheNewestData(t *testing.T) {
	dir := t.TempDir()
	check(t, corruptNewest(dir)) // a gateway's disk is empty
	data := string(bytes.Repeat([]byte{1}, 2*chunkBytes+100))
	writeAged(t, filepath.Join(dir, "old"), preallocated(data), 2*time.Hour)
	writeAged(t, filepath.Join(dir, "log", "newest"), preallocated(data), time.Hour)
	writeAged(t, filepath.Join(dir, "log", "unused"), preallocated(""), 0)
	want := contents(t, dir)
	damaged := preallocated(data)
	copy(damaged[len(data)/2:], bytes.Repeat([]byte{0xfe}, 16))
	want["/log/newest"] = string(damaged)

	check(t, corruptNewest(dir))
	if !maps.Equal(contents(t, dir), want) {
		t.Fatal("other bytes were flipped than the middle ones of log/newest")
	}
}

func TestCorruptHitsALogRecordAndNotTheOldBytesOfARecycledFile(t *testing.T) {
	dir := t.TempDir()
	options := disk.Options{SegmentBytes: chunkBytes}
	log, err := disk.Open(dir, options)
	check(t, err)
	data := bytes.Repeat([]byte{1}, chunkBytes)
	check(
		t,
		errors.Join(
			log.Append(data), log.Append(data), log.Prune(1), log.Append(data[:100]), log.Prune(2), log.Close(),
		),
	)
	writeAged(t, filepath.Join(dir, "checkpoint"+disk.RecycledSuffix), data, -time.Hour)
	writeAged(t, filepath.Join(dir, "1.log"+disk.SumsSuffix), data, -time.Hour)

	check(t, corruptNewest(dir))
	log, err = disk.Open(dir, options)
	check(t, err)
	defer log.Close()
	if log.Next() != 2 {
		t.Fatalf("the next record is %d, want the damaged one, 2", log.Next())
	}
}

func TestCorruptLeavesTheKeptCopyIntact(t *testing.T) {
	live := t.TempDir()
	kept := t.TempDir()
	writeAged(t, filepath.Join(live, "checkpoint"), bytes.Repeat([]byte("state "), 20), 0)
	whole := contents(t, live)
	check(t, errors.Join(clone(live, kept), corruptNewest(live)))
	if maps.Equal(contents(t, live), whole) || !maps.Equal(contents(t, kept), whole) {
		t.Fatalf("the disk holds %q, and its copy %q", contents(t, live), contents(t, kept))
	}
}

func TestANetworkDeletesNoDirectoryOfAnother(t *testing.T) {
	for _, name := range []string{"kept", "trash"} {
		dir := t.TempDir()
		writeAged(t, filepath.Join(dir, name, "letter"), nil, 0)
		if _, err := open(Options{Dir: dir}); err == nil || !strings.Contains(err.Error(), "would delete") {
			t.Errorf("beside %s: %v", name, err)
		}
	}
}
