package sequencer

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/ethereum/go-ethereum/crypto"

	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog/storage"
	"github.com/keelhaul/keelhaul/internal/platform/witness"
	"github.com/keelhaul/keelhaul/internal/sequencer/admission"
	"github.com/keelhaul/keelhaul/internal/sequencer/epochs"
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

// openLog returns a sequencer on a log's files. It leaves the event loop's state alone.
func (h *nodeHost) openLog(log epochs.Log) (*Sequencer, *storage.Files, error) {
	s := New(h.Net, h.Name, log, rand.Uint64(), h, h.Logger)
	s.voucherKeys = h.voucherKeys
	logBytes := h.Net.Tuning.LogMiB << 20
	began := time.Now()
	s.keeper.Stopwatch = func() time.Duration { return time.Since(began) }
	options := storage.Options{
		Streams: admission.Streams, LogBytes: logBytes,
		Anchor: raftlog.AnchorPath(h.Node, log.ID()), CarryBytes: storage.MaxCarryBytes,
	}
	if err := epochs.PruneLogs(h.DataDir, h.Net.Tuning.KeptOldLogs()); err != nil {
		h.Logger.Warn("cannot remove the oldest logs that overrides have left", "error", err)
	}
	files, stored, err := storage.OpenFiles(disk.OS, epochs.LogDir(h.DataDir, log.Era), options)
	if err != nil {
		return nil, nil, err
	}
	if s.historyLost, err = witness.OpenStop(epochs.LogDir(h.DataDir, log.Era), h.Logger); err != nil {
		return nil, files, err
	}
	h.Logger.Info("log checked", "took", time.Since(began).Round(time.Millisecond))
	raftConfig := raftlog.Config{
		LogID:           log.ID(),
		Members:         log.Voters,
		Founder:         log.IsFounder,
		ElectionTimeout: h.Net.Tuning.Election,
		CheckpointEvery: checkpointEvery,
		CheckpointBytes: checkpointBytes,
		MemoryBytes:     int(logBytes / logMemoryDivisor),
	}
	replica, err := raftlog.Start(h.Node, raftConfig, files, stored, s)
	if err != nil {
		return nil, files, err
	}
	s.Attach(replica)
	s.witnesses.Remember(h.oldAnchor.AtStart)
	s.SignAs(crypto.PubkeyToAddress(h.signer.Key.PublicKey))
	return s, files, nil
}

// BeginLog is part of Host. After a crash at any step, the node either opens the old log and learns of the override
// again, or opens the new one as a suspect replica.
func (h *nodeHost) BeginLog(log epochs.Log) {
	old := h.files
	go func() {
		if err := h.replaceLog(old, log); err != nil {
			h.Fail(fmt.Errorf("begin the log of an override; free or replace the disk, and start again: %w", err))
		}
	}()
}

func (h *nodeHost) replaceLog(old *storage.Files, log epochs.Log) error {
	if err := old.Close(); err != nil {
		return err
	}
	if err := log.Create(h.DataDir); err != nil {
		return err
	}
	s, files, err := h.openLog(log)
	if err == nil {
		h.Post(func(time.Time) {
			s.followTopology(h.sequencer.chains.Topology())
			h.sequencer, h.files = s, files
		})
	}
	return err
}
