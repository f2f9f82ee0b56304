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

// lend appends a record that ends in content, and returns that as a part to be borrowed.
func lend(t interface{ Fatal(...any) }, lender *Log, content []byte) Part {
	number := lender.Next()
	must(t, lender.Append([]byte("term 1"), content))
	return Part{content, lender.Locate(number, []byte("term 1"), content)}
}

func TestBorrowedBytesAreNotWrittenAndOutliveTheirLender(outer *testing.T) {
	rapid.Check(outer, func(t *rapid.T) {
		dir, lenderDir := outer.TempDir(), outer.TempDir()
		l, err := Open(dir, Options{})
		must(t, err)
		lender, err := Open(lenderDir, Options{SegmentBytes: 2 * pageBytes})
		must(t, err)
		var parts []Part
		var record []byte
		own := 0
		for _, length := range rapid.SliceOfN(rapid.IntRange(minLoanBytes, 2*pageBytes), 1, 6).Draw(t, "lengths") {
			part := Part{Bytes: randomBytes(length)}
			if rapid.Bool().Draw(t, "borrowed") {
				part = lend(t, lender, part.Bytes)
			} else {
				own += length
			}
			parts, record = append(parts, part), append(record, part.Bytes...)
		}
		must(t, l.AppendWithReferences(parts))
		if written := l.last().end(); written > headerBytes+tableBytes(len(parts))+int64(own) || l.Size() < int64(len(record)) {
			t.Fatalf("of %d bytes %d are its own, but %d were written, and the size is %d", len(record), own, written, l.Size())
		}
		for range 3 {
			must(t, errors.Join(lender.Append(make([]byte, 2*pageBytes)), lender.Prune(lender.Next())))
		}
		must(t, errors.Join(lender.Close(), os.RemoveAll(lenderDir)))
		if rapid.Bool().Draw(t, "reopen") {
			must(t, l.Close())
			l, err = Open(dir, Options{ReadOnly: rapid.Bool().Draw(t, "read only")})
			must(t, err)
		}
		defer l.Close()
		from := rapid.IntRange(0, len(record)-1).Draw(t, "from")
		stretch := make([]byte, rapid.IntRange(1, len(record)-from).Draw(t, "size"))
		got, err := l.Read(0)
		must(t, errors.Join(err, l.ReadAt(0, stretch, int64(from))))
		if !bytes.Equal(got, record) || !bytes.HasPrefix(record[from:], stretch) {
			t.Fatal("the record came back changed")
		}
	})
}

// A lateLinker has found the file that it is to link, but is held up before it gives that its new name.
type lateLinker struct {
	FS
	meanwhile func() (newPath string)
}

func (f lateLinker) Link(_, to string) error { return f.FS.Link(f.meanwhile(), to) }

func TestAFileThatIsReusedWhileItIsBeingLinkedLendsNothing(t *testing.T) {
	lender, err := Open(t.TempDir(), Options{SegmentBytes: pageBytes})
	must(t, err)
	defer lender.Close()
	part := lend(t, lender, randomBytes(pageBytes))
	writeOver := func() string {
		must(t, errors.Join(lender.Append(make([]byte, pageBytes)), lender.Prune(1), lender.Append(make([]byte, pageBytes))))
		if !lender.last().reused {
			t.Fatal("the lender has not reused its first file")
		}
		return lender.last().file.Name()
	}
	l, err := Open(t.TempDir(), Options{FS: lateLinker{OS, writeOver}})
	must(t, err)
	defer l.Close()

	must(t, l.AppendWithReferences([]Part{part}))
	if got, err := l.Read(0); !bytes.Equal(got, part.Bytes) {
		t.Errorf("the record came back changed: %v", err)
	}
}

func TestOnlyTheRightRecordLends(t *testing.T) {
	lender, err := Open(t.TempDir(), Options{})
	must(t, err)
	defer lender.Close()
	part := lend(t, lender, randomBytes(100))
	for name, place := range map[string]Location{
		"another prefix": lender.Locate(0, []byte("term 2"), part.Bytes),
		"other bytes":    lender.Locate(0, nil, randomBytes(100)),
		"a later record": lender.Locate(1, nil, part.Bytes),
	} {
		if place != (Location{}) {
			t.Errorf("%s is at %v", name, place)
		}
	}
}

func TestDamageToBorrowedBytesIsFoundAndPruningReturnsThem(t *testing.T) {
	dir, options := t.TempDir(), Options{SegmentBytes: pageBytes}
	l, err := Open(dir, options)
	must(t, err)
	lender, err := Open(t.TempDir(), options)
	must(t, err)
	defer lender.Close()
	wantLinks := func(want int) {
		t.Helper()
		if links, err := List(dir, linkSuffix); len(links) != want {
			t.Fatalf("the links are %q, want %d; error: %v", links, want, err)
		}
	}
	for range 4 {
		must(t, l.AppendWithReferences([]Part{lend(t, lender, randomBytes(pageBytes))}))
	}
	must(t, l.Prune(1))
	wantLinks(3)

	_, err = lender.segments[2].file.WriteAt([]byte("damage"), 100)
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
