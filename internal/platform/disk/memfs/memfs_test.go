package memfs

import (
	"bytes"
	"errors"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/internal/platform/disk"
)

func must(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

// writePages fills one page of a file with each of the letters.
func writePages(t *testing.T, m *FS, path, letters string) disk.File {
	f, err := m.OpenFile(path, os.O_RDWR|os.O_CREATE)
	must(t, err)
	var content []byte
	for _, letter := range []byte(letters) {
		content = append(content, bytes.Repeat([]byte{letter}, pageBytes)...)
	}
	_, err = f.WriteAt(content, 0)
	must(t, err)
	return f
}

// describe returns the name of each file in the root, and the first byte of each of the file's pages.
func describe(t *testing.T, m *FS) string {
	paths, err := disk.ListOn(m, ".", "")
	must(t, err)
	for i, path := range paths {
		f, err := m.OpenFile(path, os.O_RDONLY)
		must(t, err)
		paths[i] += "="
		letter := make([]byte, 1)
		for at := int64(0); ; at += pageBytes {
			if _, err := f.ReadAt(letter, at); err != nil {
				break
			}
			paths[i] += string(letter)
		}
	}
	return strings.Join(paths, " ")
}

func TestAPowerCutLeavesAnySubsetOfWhatWasNotSynced(t *testing.T) {
	for name, c := range map[string]struct {
		change func(m *FS)
		want   []string
	}{
		"pages": {
			func(m *FS) { writePages(t, m, "a", "XY") },
			[]string{"a=XY b=z", "a=Xy b=z", "a=xY b=z", "a=xy b=z"},
		},
		"synced pages": {
			func(m *FS) { must(t, writePages(t, m, "a", "XY").Sync()) },
			[]string{"a=XY b=z"},
		},
		"truncation": {
			func(m *FS) { must(t, writePages(t, m, "a", "").Truncate(1)) },
			[]string{"a=x b=z", "a=xy b=z"},
		},
		"synced file": {
			func(m *FS) { must(t, writePages(t, m, "c", "w").Sync()) },
			[]string{"a=xy b=z", "a=xy b=z c=w"},
		},
		"synced name": {
			func(m *FS) { writePages(t, m, "c", "w"); must(t, m.SyncDir(".")) },
			[]string{"a=xy b=z c=", "a=xy b=z c=w"},
		},
		"exchange": {
			func(m *FS) { must(t, m.Exchange("a", "b")) },
			[]string{"a=xy b=z", "a=z b=xy"},
		},
		"two names": {
			func(m *FS) { must(t, m.Rename("a", "c"), m.Remove("b")) },
			[]string{"a=xy", "a=xy b=z", "b=z c=xy", "c=xy"},
		},
	} {
		m := New()
		must(t, writePages(t, m, "a", "xy").Sync(), writePages(t, m, "b", "z").Sync(), m.SyncDir("."))
		c.change(m)
		restarted := m.Restart()
		if got, want := describe(t, restarted), describe(t, m); got != want {
			t.Errorf("%s: a restart left %q, want %q", name, got, want)
		}
		outcomes := map[string]bool{}
		for seed := range uint64(100) {
			outcomes[describe(t, restarted.PowerCut(0.5, seed))] = true
		}
		if got := slices.Sorted(maps.Keys(outcomes)); !slices.Equal(got, c.want) {
			t.Errorf("%s: power cuts left %q, want %q", name, got, c.want)
		}
	}
}

func TestNothingChangesAfterACrash(t *testing.T) {
	m := New()
	m.CrashAt(3)
	f := writePages(t, m, "a", "x")
	for _, err := range []error{f.Sync(), m.SyncDir("."), m.Remove("a")} {
		if !errors.Is(err, ErrCrashed) {
			t.Errorf("a change after the crash gave %v", err)
		}
	}
	if all, synced := describe(t, m.PowerCut(1, 0)), describe(t, m.PowerCut(0, 0)); all != "a=x" || synced != "" {
		t.Errorf("all changes give %q, and the synced ones %q", all, synced)
	}
}
