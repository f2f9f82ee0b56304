package recovery

import (
	"bytes"
	"path/filepath"

	"github.com/keelhaul/keelhaul/internal/platform/config"
)

// adoptNotes takes from a backup or a configuration what it knows better than the notes so far: later pauses and their ends, and
// a later final block. The operator may have given orders from another copy of its directory.
func (s *Survey) adoptNotes(dir string) error {
	source := &config.Network{Dir: dir, Genesis: s.Network.Genesis}
	notes, err := source.ReadNotes(s.FS)
	if err != nil {
		return err
	}
	for chain, note := range notes.Pauses {
		if own, isNoted := s.notes.Pauses[chain]; !isNoted || note.TimeMs > own.TimeMs {
			s.notes.Pauses[chain] = note
		}
	}
	seen, err := source.ReadSeen(s.FS)
	if seen.Block > s.seen.Block {
		s.seen, s.published = seen, max(s.published, seen.Block)
	}
	return err
}

// adoptOthersNotes is adoptNotes for a source, in which damage must not stop a recovery.
func (s *Survey) adoptOthersNotes(dir string) {
	if err := s.adoptNotes(dir); err != nil {
		s.note(dir, "notes: %v", err)
	}
}

// hasOwnGenesis reports whether a configuration directory is one of this network.
func (s *Survey) hasOwnGenesis(dir string) bool {
	own, err := readFile(s.FS, filepath.Join(s.Network.Dir, config.GenesisFile))
	other, _ := readFile(s.FS, filepath.Join(dir, config.GenesisFile))
	return err == nil && bytes.Equal(own, other)
}
