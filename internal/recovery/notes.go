package recovery

import (
	"bytes"
	"path/filepath"
	"slices"

	"github.com/keelhaul/keelhaul/internal/platform/config"
)

// The operator may have given orders from another copy of its directory, and a backup has the pauses. But another team's disk can
// hold anything. So a source that shares no secret with the operator's directory can only make a plan more careful.

// adoptNotes takes from a backup or a configuration what it knows better than the notes so far. Damage there stops no recovery.
func (s *Survey) adoptNotes(dir string) {
	if realPath(dir) == realPath(s.Network.Dir) {
		return
	}
	source, isOperators := &config.Network{Dir: dir, Genesis: s.Network.Genesis}, s.sharesSecretWith(dir)
	if err := s.adoptSeen(source); err != nil {
		s.note(dir, "notes: %v", err)
	}
	notes, err := source.ReadNotes(s.FS)
	if err != nil {
		s.note(dir, "notes: %v", err)
		return
	}
	for chain, note := range notes.Pauses {
		if own, isNoted := s.notes.Pauses[chain]; (!isNoted || note.TimeMs > own.TimeMs) && (note.Paused || isOperators) {
			s.notes.Pauses[chain] = note
		}
	}
	if isOperators {
		s.adoptOrders(notes)
	} else if len(notes.Orders) > 0 {
		s.strangers = append(s.strangers, dir)
	}
}

// adoptSeen takes a later final block.
func (s *Survey) adoptSeen(source *config.Network) error {
	seen, err := source.ReadSeen(s.FS)
	if seen.Block > s.seen.Block {
		s.seen, s.published = seen, max(s.published, seen.Block)
	}
	return err
}

// adoptOrders takes the later orders, and all keys, from the notes of another copy of the operator's directory.
func (s *Survey) adoptOrders(other *config.Notes) {
	own := s.notes
	for key, order := range other.Orders {
		if order.Genesis == s.Network.Genesis.Hash() && order.Replaces(own.Orders[key]) {
			own.SetOrder(key, order)
		}
	}
	for _, key := range other.Discarded {
		if !slices.Contains(own.Signers, key) {
			own.Discarded = append(own.Discarded, key)
		}
	}
	for _, key := range other.Signers {
		if !slices.Contains(other.Discarded, key) {
			own.AddSigner(key)
		}
	}
	own.Retired, own.Release = append(own.Retired, other.Retired...), max(own.Release, other.Release)
}

// hasSameFile reports whether a directory has a file of the configuration, with the same content.
func (s *Survey) hasSameFile(dir, name string) bool {
	own, err := readFile(s.FS, filepath.Join(s.Network.Dir, name))
	other, _ := readFile(s.FS, filepath.Join(dir, name))
	return err == nil && len(own) > 0 && bytes.Equal(own, other)
}

// sharesSecretWith reports whether a directory has one of the operator's keys that are shipped to no host.
func (s *Survey) sharesSecretWith(dir string) bool {
	return slices.ContainsFunc([]string{".key", ".authority.key"}, func(kind string) bool {
		return s.hasSameFile(dir, filepath.Join(keysDir, config.OperatorName+kind))
	})
}
