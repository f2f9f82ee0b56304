package witness

import (
	"bufio"
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"path/filepath"

	"github.com/keelhaul/keelhaul/internal/platform/disk"
)

// stopFile lies beside a log that has lost history, and holds the name of the witness that proved it.
const stopFile = "history-lost"

// A Stop remembers that a witness has proven a log to lack what was committed. It lasts as long as that log, since the
// witness may be away at the next start, or no longer have its proof. The zero value is not set, and stores nothing.
type Stop struct {
	IsSet bool
	// Objector is that witness, or "" if this replica does not know it.
	Objector string

	store func()
}

// OpenStop returns the Stop of the log in a directory.
func OpenStop(dir string, logger *slog.Logger) (*Stop, error) {
	s, path := new(Stop), filepath.Join(dir, stopFile)
	s.store = func() {
		err := disk.WriteFile(path, func(out io.Writer) error {
			_, err := io.WriteString(out, s.Objector)
			return err
		})
		if err != nil {
			logger.Error("cannot store that history was lost, so a restart would forget it", "error", err)
		}
	}
	err := disk.ReadFile(path, func(in *bufio.Reader) error {
		name, err := io.ReadAll(in)
		s.Objector = string(name)
		return err
	})
	if s.IsSet = err == nil || errors.Is(err, disk.ErrCorrupt); s.IsSet || errors.Is(err, fs.ErrNotExist) {
		return s, nil
	}
	return nil, err
}

// Set durably sets the Stop. The first objector that is named stays.
func (s *Stop) Set(objector string) {
	if s.IsSet && (s.Objector != "" || objector == "") {
		return
	}
	s.IsSet, s.Objector = true, objector
	if s.store != nil {
		s.store()
	}
}
