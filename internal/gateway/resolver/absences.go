package resolver

import (
	"bufio"
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"maps"
	"path/filepath"
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/disk"
)

// A gateway that restarts cannot ask an absent oracle whether it prunes. So it saves what it knows of one, while that is away.

const (
	// absencesName is that of the file, in a gateway's data directory.
	absencesName = "absent-oracles"
	// The file is renewed every absencesRenewal, and not believed after absencesLife: the oracle may have become an archive unseen.
	absencesRenewal, absencesLife = time.Minute, 10 * time.Minute
)

// An absenceFile has the retentions of the oracles that did not answer, by their URLs.
type absenceFile struct {
	path       string
	SavedAt    time.Time
	Retentions map[string]retention
}

// openAbsences returns the file in a directory. It is empty if it is missing, outdated or unreadable. Without a directory, nothing is saved.
func openAbsences(dir string) (*absenceFile, error) {
	if dir == "" {
		return new(absenceFile), nil
	}
	f := &absenceFile{path: filepath.Join(dir, absencesName)}
	err := disk.ReadFile(f.path, func(in *bufio.Reader) error { return json.NewDecoder(in).Decode(f) })
	if err != nil || time.Since(f.SavedAt).Abs() > absencesLife {
		f.Retentions = nil
	}
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	return f, err
}

// save writes the file if its content has changed, or needs renewing.
func (f *absenceFile) save(absent map[string]retention) error {
	if f.path == "" || maps.Equal(absent, f.Retentions) && (len(absent) == 0 || time.Since(f.SavedAt) < absencesRenewal) {
		return nil
	}
	next := absenceFile{f.path, time.Now(), absent}
	err := disk.WriteFile(f.path, func(out io.Writer) error { return json.NewEncoder(out).Encode(next) })
	if err == nil {
		*f = next
	}
	return err
}
