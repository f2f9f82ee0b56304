package disk

import (
	"bytes"
	"errors"
	"slices"
	"testing"
)

func TestOneReadFindsAllRecordsThatAFileHasLost(t *testing.T) {
	log, err := Open(t.TempDir(), Options{KeepHoles: true})
	must(t, err)
	defer log.Close()
	content := bytes.Repeat([]byte{1}, 3000)
	for range 50 {
		must(t, log.Append(content))
	}
	must(t, log.Sync())
	s := log.segments[0]
	must(t, s.file.Truncate(s.records[10].start))
	must(t, log.Append(content))
	if _, err := log.Read(10); !errors.Is(err, ErrCorrupt) {
		t.Fatalf("a lost record gave %v", err)
	}
	if holes := log.Holes(); !slices.Equal(holes, []Span{{10, 49}}) {
		t.Errorf("the holes are %v, want 10 to 49", holes)
	}
}
