package admin

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"path/filepath"
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/sequencer"
)

const (
	// lastOverrideFile, in the configuration directory, has the date of the last override that was ordered from there.
	// It is the only trace of an override that every node has lost.
	lastOverrideFile = "last-override"
	// unknownEraSeconds is how far an override is dated after that one, if the clock cannot say how long ago it was. A
	// second is worth 2^20 sequence numbers, so this skips 318 days at full load.
	unknownEraSeconds = 1 << 20
	// repeatSeconds is how far a right clock may be behind the noted date. Overrides that are ordered at about the same
	// time each get a date a few seconds after the one before.
	repeatSeconds = 30
)

// chooseOverrideDate returns the date for an override, in Unix seconds, and notes it for the next. If the note cannot
// be read or written it only warns, because a directory that is read-only must not keep the network down.
func (o *Operator) chooseOverrideDate(now time.Time, statuses []sequencer.AdminStatus) uint64 {
	path := filepath.Join(o.network.Dir, lastOverrideFile)
	var last uint64
	err := disk.ReadFile(path, func(in *bufio.Reader) error { return binary.Read(in, binary.BigEndian, &last) })
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		slog.Warn("cannot read the date of the last override", "error", err)
	}
	date := max(sequencer.OverrideTime(now, statuses), last+1)
	if last > 0 && now.Unix()+repeatSeconds < int64(last) {
		date = max(date, last+unknownEraSeconds)
	}
	err = disk.WriteFile(path, func(out io.Writer) error { return binary.Write(out, binary.BigEndian, date) })
	if err != nil {
		slog.Warn("cannot note the date of this override", "error", err)
	}
	return date
}
