package disk

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestAPowerCutLosesExactlyWhatWasNotSynced(t *testing.T) {
	open := func(name string) File {
		f, err := OS.OpenFile(filepath.Join(t.TempDir(), name), os.O_WRONLY|os.O_CREATE)
		if err != nil {
			t.Fatal(err)
		}
		return f
	}
	write := func(f File, text string, offset int64) error {
		_, err := f.WriteAt([]byte(text), offset)
		return err
	}
	log, other := open("log"), open("other")
	before := write(log, "old ", 0)
	cut := ExpectPowerCut()
	err := errors.Join(before, write(other, "never synced", 0), write(log, "synced", 4), log.Sync(),
		write(log, "overwritten and longer", 2), log.Truncate(3), log.Close(), other.Close())
	comingCut.Store(nil)
	lost, strikeErr := cut.Strike()
	if err := errors.Join(err, strikeErr); err != nil || lost != 3 {
		t.Errorf("%d changes were lost, want 3; error: %v", lost, err)
	}
	for f, want := range map[File]string{log: "old synced", other: ""} {
		if got, err := os.ReadFile(f.Name()); string(got) != want {
			t.Errorf("%s holds %q, want %q; error: %v", f.Name(), got, want, err)
		}
	}
}
