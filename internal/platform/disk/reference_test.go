package disk

import (
	"bytes"
	"crypto/rand"
	"errors"
	"os"
	"testing"

	"pgregory.net/rapid"
)

func randomBytes(length int) []byte {
	p := make([]byte, length)
	rand.Read(p)
	return p
}

// appendSource appends a record that ends in content to the source log, and returns a Part that locates content there.
func appendSource(t interface{ Fatal(...any) }, source *Log, content []byte) Part {
	number := source.Next()
	must(t, source.Append([]byte("term 1"), content))
	return Part{content, source.Locate(number, []byte("term 1"), content)}
}

func TestReferencedBytesAreNotWrittenAndOutliveTheSourceLog(outer *testing.T) {
	rapid.Check(outer, func(t *rapid.T) {
		dir, sourceDir := outer.TempDir(), outer.TempDir()
		l, err := Open(dir, Options{})
		must(t, err)
		source, err := Open(sourceDir, Options{SegmentBytes: 2 * pageBytes})
		must(t, err)
		var parts []Part
		var record []byte
		own := 0
		for _, length := range rapid.SliceOfN(rapid.IntRange(minReferenceBytes, 2*pageBytes), 1, 6).Draw(t, "lengths") {
			part := Part{Bytes: randomBytes(length)}
			if rapid.Bool().Draw(t, "referenced") {
				part = appendSource(t, source, part.Bytes)
			} else {
				own += length
			}
			parts, record = append(parts, part), append(record, part.Bytes...)
		}
		must(t, l.AppendWithReferences(parts))
		written := l.last().end()
		if written > headerBytes+tableBytes(len(parts))+int64(own) || l.Size() < int64(len(record)) {
			t.Fatalf("of %d bytes %d are its own, but %d were written, and the size is %d",
				len(record), own, written, l.Size())
		}
		for range 3 {
			must(t, errors.Join(source.Append(make([]byte, 2*pageBytes)), source.Prune(source.Next())))
		}
		must(t, errors.Join(source.Close(), os.RemoveAll(sourceDir)))
		if rapid.Bool().Draw(t, "reopen") {
			must(t, l.Close())
			l, err = Open(dir, Options{ReadOnly: rapid.Bool().Draw(t, "read only")})
			must(t, err)
		}
		defer l.Close()
		from := rapid.IntRange(0, len(record)-1).Draw(t, "from")
		part := make([]byte, rapid.IntRange(1, len(record)-from).Draw(t, "size"))
		got, err := l.Read(0)
		must(t, errors.Join(err, l.ReadAt(0, part, int64(from))))
		if !bytes.Equal(got, record) || !bytes.HasPrefix(record[from:], part) {
			t.Fatal("the record came back changed")
		}
	})
}

func TestDamageInTheSourceLogLeavesTheLaterReferencedBytesAlone(t *testing.T) {
	dir, sourceDir := t.TempDir(), t.TempDir()
	l, err := Open(dir, Options{})
	must(t, err)
	source, err := Open(sourceDir, Options{})
	must(t, err)
	kept := appendSource(t, source, randomBytes(100))
	damaged := appendSource(t, source, randomBytes(100))
	later := appendSource(t, source, randomBytes(100))
	must(t, l.AppendWithReferences([]Part{later}))
	_, err = source.last().file.WriteAt([]byte{^damaged.Bytes[0]}, damaged.Location.offset)
	must(t, errors.Join(err, l.Close(), source.Close()))

	source, err = Open(sourceDir, Options{})
	must(t, err)
	defer source.Close()
	must(t, source.Append(randomBytes(1000)))
	if got, err := source.Read(0); !bytes.HasSuffix(got, kept.Bytes) || source.Next() != 2 {
		t.Errorf("the source log does not go on from its first record: %v", err)
	}
	l, err = Open(dir, Options{})
	must(t, err)
	defer l.Close()
	if got, err := l.Read(0); !bytes.Equal(got, later.Bytes) {
		t.Errorf("the referring record is lost: %v", err)
	}
}

// A lateLinker simulates a Link that has resolved the old name, and is then delayed before it adds the new name.
// meanwhile runs during the delay, and returns the path that the file has by then.
type lateLinker struct {
	FS
	meanwhile func() (newPath string)
}

func (f lateLinker) Link(_, to string) error { return f.FS.Link(f.meanwhile(), to) }

func TestAFileThatIsReusedWhileItIsBeingLinkedLendsNothing(t *testing.T) {
	source, err := Open(t.TempDir(), Options{SegmentBytes: pageBytes})
	must(t, err)
	defer source.Close()
	part := appendSource(t, source, randomBytes(pageBytes))
	writeOver := func() string {
		page := make([]byte, pageBytes)
		must(t, errors.Join(source.Append(page), source.Prune(1), source.Append(page)))
		if !source.last().reused {
			t.Fatal("the source log has not reused its first file")
		}
		return source.last().file.Name()
	}
	l, err := Open(t.TempDir(), Options{FS: lateLinker{OS, writeOver}})
	must(t, err)
	defer l.Close()

	must(t, l.AppendWithReferences([]Part{part}))
	if got, err := l.Read(0); !bytes.Equal(got, part.Bytes) {
		t.Errorf("the record came back changed: %v", err)
	}
}

func TestLocateFindsOnlyTheRightRecord(t *testing.T) {
	source, err := Open(t.TempDir(), Options{})
	must(t, err)
	defer source.Close()
	part := appendSource(t, source, randomBytes(100))
	for name, location := range map[string]Location{
		"another prefix": source.Locate(0, []byte("term 2"), part.Bytes),
		"other bytes":    source.Locate(0, nil, randomBytes(100)),
		"a later record": source.Locate(1, nil, part.Bytes),
	} {
		if location != (Location{}) {
			t.Errorf("%s is at %v", name, location)
		}
	}
}

func TestDamageToReferencedBytesIsFoundAndPruningFreesThem(t *testing.T) {
	dir, options := t.TempDir(), Options{SegmentBytes: pageBytes}
	l, err := Open(dir, options)
	must(t, err)
	source, err := Open(t.TempDir(), options)
	must(t, err)
	defer source.Close()
	wantLinks := func(want int) {
		t.Helper()
		if links, err := List(dir, linkSuffix); len(links) != want {
			t.Fatalf("the links are %q, want %d; error: %v", links, want, err)
		}
	}
	for range 4 {
		must(t, l.AppendWithReferences([]Part{appendSource(t, source, randomBytes(pageBytes))}))
	}
	must(t, l.Prune(1))
	wantLinks(3)

	_, err = source.segments[2].file.WriteAt([]byte("damage"), 100)
	must(t, err)
	if _, err := l.Read(2); !errors.Is(err, ErrCorrupt) {
		t.Errorf("reading a damaged record: %v", err)
	}
	must(t, errors.Join(l.Close(), os.WriteFile(dir+"/stray"+linkSuffix, nil, 0o644)))
	l, err = Open(dir, options)
	must(t, err)
	defer l.Close()
	if l.First() != 1 || l.Next() != 2 {
		t.Errorf("the log has %d to %d, want 1 to 2", l.First(), l.Next())
	}
	wantLinks(2)
}
