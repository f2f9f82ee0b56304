package disk

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sync/atomic"
	"time"
)

// foundDamage is global because all of a process's files share the device.
var foundDamage atomic.Bool

// FoundDamage reports whether any Log of this process has failed to read a record that it had stored or checked. Only a
// restart repairs that.
func FoundDamage() bool { return foundDamage.Load() }

// writeAllowance is how long a read-only log gives another process to finish the record that it is writing.
const writeAllowance = 200 * time.Millisecond

// Damage returns an error if a read-only log ends early, at a record that is damaged or was torn by a crash. Damage
// that leaves no trace of a later record cannot be told from the log's end.
func (l *Log) Damage() error { return l.damage }

// findDamage sets what Damage returns. hasHole says that there are segments which do not continue the log.
func (l *Log) findDamage(hasHole bool) error {
	s := l.last()
	next := s.next()
	if !hasHole {
		if goesOn, err := s.goesOn(); err != nil || !goesOn {
			return err
		}
		l.fsys.Sleep(writeAllowance)
		err := s.openLinks(func(path string) (File, error) { return openToRead(l.fsys, path) })
		if err == nil {
			err = s.scan()
		}
		if err != nil || s.next() > next {
			return err
		}
	}
	l.damage = fmt.Errorf("record %d of %s: %w", next, l.dir, ErrCorrupt)
	return nil
}

// goesOn reports whether another record was begun after the segment's last valid one.
func (s *segment) goesOn() (bool, error) {
	in := &scanBuffer{file: s.file, fileSize: s.allocated}
	// Each write pads its last page with zeros.
	nextPage := pageEnd(s.end())
	padding, err := in.at(s.end(), min(nextPage, s.allocated)-s.end())
	if err != nil || slices.ContainsFunc(padding, func(b byte) bool { return b != 0 }) {
		return true, err
	}
	// The next page may have old bytes of a recycled file. So a record there counts only if a valid one follows it.
	header, err := in.at(nextPage, headerBytes)
	if header == nil {
		return false, err
	}
	end := nextPage + headerBytes + int64(binary.LittleEndian.Uint32(header)&^referencesFlag)
	rest := &segment{file: s.file, first: s.next() + 1, salt: s.salt, links: s.links}
	var buffer []byte
	if found, err := rest.scanRecord(in, end, &buffer); found || err != nil {
		return found, err
	}
	return rest.scanRecord(in, pageEnd(end), &buffer)
}
