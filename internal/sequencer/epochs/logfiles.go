package epochs

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"path/filepath"
	"slices"

	"github.com/ethereum/go-ethereum/rlp"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog/storage"
)

// The files of a network's first log lie in the data directory itself, and those of a log that began with an override
// in a directory era-N. Only the latest log is ever opened, and PruneLogs removes the oldest.
const (
	logDirName = "era-%d"
	// inheritedFile holds the RLP of Log.Inherited. It is written before the directory of that log is made.
	inheritedFile = "inherited"
	// votersFileName names the file with the RLP of Log.Voters, if there are any. It is written before the directory too.
	votersFileName = "voters-%d"
)

// LogDir returns the directory of the log that began in an era.
func LogDir(dataDir string, era protocol.Era) string {
	if era == 0 {
		return dataDir
	}
	return filepath.Join(dataDir, fmt.Sprintf(logDirName, era))
}

// listEras returns the era of each log in the data directory, in order. The first is 0, whether or not that log is there.
func listEras(dataDir string) ([]protocol.Era, error) {
	dirs, err := disk.ListDirs(disk.OS, dataDir)
	eras := []protocol.Era{0}
	for _, dir := range dirs {
		var era protocol.Era
		if _, err := fmt.Sscanf(filepath.Base(dir), logDirName, &era); err == nil && dir == LogDir(dataDir, era) {
			eras = append(eras, era)
		}
	}
	slices.Sort(eras)
	return eras, err
}

// PruneLogs removes the logs that overrides have left, except for the newest kept ones.
func PruneLogs(dataDir string, kept int) error {
	eras, err := listEras(dataDir)
	if err != nil {
		return err
	}
	for _, era := range eras[:max(0, len(eras)-1-kept)] {
		if era == 0 {
			err = storage.RemoveFiles(disk.OS, dataDir)
		} else {
			err = disk.RemoveTree(disk.OS, LogDir(dataDir, era))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// LatestLog returns the latest log in the data directory.
func LatestLog(dataDir string, logger *slog.Logger) (log Log, err error) {
	eras, err := listEras(dataDir)
	if err != nil {
		return log, err
	}
	log.Era = eras[len(eras)-1]
	if err := readFile(dataDir, fmt.Sprintf(votersFileName, log.Era), &log.Voters); err != nil {
		logger.Warn("cannot read the first voters of the log, and waits for settlement to name them", "error", err)
		log.Voters = nil
	}
	if err := readFile(dataDir, inheritedFile, &log.Inherited); err != nil {
		logger.Warn("cannot read the statements from before the override; unless settlement or another sequencer "+
			"has them, their receipts need a claim", "error", err)
		log.Inherited = nil
	}
	return log, nil
}

// Create makes the directory of a log that begins with an override, after the files that describe the log.
func (l Log) Create(dataDir string) error {
	err := writeFile(dataDir, inheritedFile, l.Inherited)
	if err == nil && len(l.Voters) > 0 {
		err = writeFile(dataDir, fmt.Sprintf(votersFileName, l.Era), l.Voters)
	}
	if err != nil {
		return err
	}
	return disk.MakeDir(disk.OS, LogDir(dataDir, l.Era))
}

// readFile decodes a file of the data directory, if there is one.
func readFile(dataDir, name string, value any) error {
	err := disk.ReadFile(filepath.Join(dataDir, name), func(in *bufio.Reader) error {
		whole, err := io.ReadAll(in) // On a stream, rlp would allocate whatever length a damaged file claims.
		return errors.Join(err, rlp.DecodeBytes(whole, value))
	})
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

func writeFile(dataDir, name string, value any) error {
	return disk.WriteFile(filepath.Join(dataDir, name), func(out io.Writer) error { return rlp.Encode(out, value) })
}
