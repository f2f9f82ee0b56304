package sequencer

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"time"

	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog/storage"
	"github.com/keelhaul/keelhaul/internal/sequencer/admission"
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

const (
	// checkpointEvery and checkpointBytes bound the log since the last checkpoint, which a restart must replay. Each
	// checkpoint lists all open legs, so they must not come much more often under load. The log grows by checkpointBytes in
	// a second at 160,000 requests a second.
	checkpointEvery = time.Second
	checkpointBytes = 112 << 20
	// logMemoryDivisor gives the part of the log's size limit that is also kept in memory.
	logMemoryDivisor = 12
)

func logDir(dataDir string, era protocol.Era) string {
	if era == 0 {
		return dataDir
	}
	return filepath.Join(dataDir, fmt.Sprintf(logDirName, era))
}

// latestLog returns the latest log in the data directory.
func (h *nodeHost) latestLog() (log Log, err error) {
	dirs, err := disk.ListDirs(disk.OS, h.DataDir)
	if err != nil {
		return log, err
	}
	for _, dir := range dirs {
		var era protocol.Era
		if _, err := fmt.Sscanf(filepath.Base(dir), logDirName, &era); err == nil && dir == logDir(h.DataDir, era) {
			log.Era = max(log.Era, era)
		}
	}
	if err := h.readFile(fmt.Sprintf(votersFileName, log.Era), &log.Voters); err != nil {
		h.Logger.Warn("cannot read the first voters of the log, and waits for settlement to name them", "error", err)
		log.Voters = nil
	}
	if err := h.readFile(inheritedFile, &log.Inherited); err != nil {
		h.Logger.Warn("cannot read the statements from before the override; unless settlement or another sequencer "+
			"has them, their receipts need a claim", "error", err)
		log.Inherited = nil
	}
	return log, nil
}

// readFile decodes a file of the data directory, if there is one.
func (h *nodeHost) readFile(name string, value any) error {
	err := disk.ReadFile(filepath.Join(h.DataDir, name), func(in *bufio.Reader) error {
		whole, err := io.ReadAll(in) // On a stream, rlp would allocate whatever length a damaged file claims.
		return errors.Join(err, rlp.DecodeBytes(whole, value))
	})
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

func (h *nodeHost) writeFile(name string, value any) error {
	return disk.WriteFile(filepath.Join(h.DataDir, name), func(out io.Writer) error { return rlp.Encode(out, value) })
}

// openLog returns a sequencer on a log's files. It leaves the event loop's state alone.
func (h *nodeHost) openLog(log Log) (*Sequencer, *storage.Files, error) {
	s := New(h.Net, h.Name, log, rand.Uint64(), h, h.Logger)
	s.SignAs(crypto.PubkeyToAddress(h.signer.Key.PublicKey))
	s.voucherKey = deriveVoucherKey(h.signer.Key, h.Net.Genesis.Hash())
	logBytes := h.Net.Tuning.LogMiB << 20
	began := time.Now()
	s.stopwatch = func() time.Duration { return time.Since(began) }
	options := storage.Options{Streams: admission.Streams, LogBytes: logBytes}
	files, stored, err := storage.OpenFiles(disk.OS, logDir(h.DataDir, log.Era), options)
	if err != nil {
		return nil, nil, err
	}
	h.Logger.Info("log checked", "took", time.Since(began).Round(time.Millisecond))
	raftConfig := raftlog.Config{
		LogID:           log.id(),
		Members:         log.Voters,
		Founder:         log.IsFounder,
		ElectionTimeout: h.Net.Tuning.Election,
		TolerableDelay:  TolerableDelay,
		CheckpointEvery: checkpointEvery,
		CheckpointBytes: checkpointBytes,
		SendEnvelope:    h.appends.Send,
		MemoryBytes:     int(logBytes / logMemoryDivisor),
	}
	s.Replica, err = raftlog.Start(h.Node, raftConfig, files, stored, s)
	return s, files, err
}

// BeginLog is part of Host. After a crash at any step, the node either opens the old log and learns of the override
// again, or opens the new one as a suspect replica.
func (h *nodeHost) BeginLog(log Log) {
	old := h.files
	go func() {
		if err := h.replaceLog(old, log); err != nil {
			h.Fail(fmt.Errorf("begin the log of an override; free or replace the disk, and start again: %w", err))
		}
	}()
}

func (h *nodeHost) replaceLog(old *storage.Files, log Log) error {
	if err := old.Close(); err != nil {
		return err
	}
	err := h.writeFile(inheritedFile, log.Inherited)
	if err == nil && len(log.Voters) > 0 {
		err = h.writeFile(fmt.Sprintf(votersFileName, log.Era), log.Voters)
	}
	if err != nil {
		return err
	}
	if err := disk.MakeDir(disk.OS, logDir(h.DataDir, log.Era)); err != nil {
		return err
	}
	s, files, err := h.openLog(log)
	if err == nil {
		h.Post(func(time.Time) {
			s.witnesses.resumeAnchor(h.anchor.latest)
			s.followTopology(h.sequencer.chains.topology)
			h.sequencer, h.files = s, files
		})
	}
	return err
}

// Receive, Tick and Flush make the host the node's actor, on behalf of the sequencer of the latest log.
func (h *nodeHost) Receive(now time.Time, from string, m any) { h.sequencer.Receive(now, from, m) }
func (h *nodeHost) Tick(now time.Time)                        { h.sequencer.Tick(now) }
func (h *nodeHost) Flush(now time.Time) {
	h.sequencer.Flush(now)
	h.noteDecided()
}
