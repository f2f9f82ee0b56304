package epochs

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"path/filepath"

	"github.com/ethereum/go-ethereum/rlp"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
)

// The files of a network's first log lie in the data directory itself, and those of a log that began with an override
// in a directory era-N. Only the latest log is ever opened, and no log is ever removed.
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

// LatestLog returns the latest log in the data directory.
func LatestLog(dataDir string, logger *slog.Logger) (log Log, err error) {
	dirs, err := disk.ListDirs(disk.OS, dataDir)
	if err != nil {
		return log, err
	}
	for _, dir := range dirs {
		var era protocol.Era
		if _, err := fmt.Sscanf(filepath.Base(dir), logDirName, &era); err == nil && dir == LogDir(dataDir, era) {
			log.Era = max(log.Era, era)
		}
	}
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
