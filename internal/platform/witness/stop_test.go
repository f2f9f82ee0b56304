package witness

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"
)

func TestAStopOutlastsItsProcessAndDamage(t *testing.T) {
	dir := t.TempDir()
	open := func(isSet bool, objector string) *Stop {
		t.Helper()
		s, err := OpenStop(dir, slog.New(slog.DiscardHandler))
		if err != nil || s.IsSet != isSet || s.Objector != objector {
			t.Fatalf("got %+v and %v, want %t and %q", s, err, isSet, objector)
		}
		return s
	}
	open(false, "").Set("")
	open(true, "").Set("ferrow")
	open(true, "ferrow").Set("quay")
	open(true, "ferrow")
	if err := os.WriteFile(filepath.Join(dir, stopFile), []byte("damaged bytes"), 0o600); err != nil {
		t.Fatal(err)
	}
	open(true, "")
}
