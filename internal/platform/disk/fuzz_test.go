package disk

import (
	"bufio"
	"errors"
	"os"
	"testing"

	"github.com/keelhaul/keelhaul/internal/testing/fuzztest"
)

func FuzzSegmentsAndFiles(f *testing.F) {
	dir := f.TempDir()
	l, err := Open(dir, Options{})
	if err != nil {
		f.Fatal(err)
	}
	err = errors.Join(l.Append([]byte("keel")), l.Append([]byte("haul")))
	size := l.Size()
	path := l.last().file.Name()
	err = errors.Join(err, l.Close())
	seed, readErr := os.ReadFile(path)
	if err := errors.Join(err, readErr); err != nil {
		f.Fatal(err)
	}
	f.Add(seed[:size])
	f.Fuzz(func(t *testing.T, content []byte) {
		if err := os.WriteFile(path, content, 0o644); err != nil {
			t.Fatal(err)
		}
		fuzztest.LimitAllocations(t, content, func() {
			_ = ReadFile(path, func(*bufio.Reader) error { return nil })
			l, err := Open(dir, Options{ReadOnly: true})
			if err != nil {
				t.Fatal(err)
			}
			defer l.Close()
			for number := l.First(); number < l.Next(); number++ {
				if _, err := l.Read(number); err != nil {
					t.Fatalf("Open kept a record that cannot be read: %v", err)
				}
			}
		})
	})
}
