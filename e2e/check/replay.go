package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"time"
)

// This file has the player judge the record afresh, with `keelhaul replay` (G34).

// archiveInterval is a fifth of the time for which a scripted schedule's network keeps its record.
const archiveInterval = 20 * time.Second

func (p *player) archiveDir() string { return filepath.Join(p.networkDir, "archive") }

// keepArchive archives the record until the context loading ends, so that the replay can start from the genesis. A
// round may fail while a member loses its disk. The next one makes up for that, or else the replay fails.
func (p *player) keepArchive(loading context.Context) {
	for isLoading := true; isLoading; {
		isLoading = sleep(loading, archiveInterval)
		if err := run(p.keelhaul, "archive", "--dir", p.networkDir, "--out", p.archiveDir()); err != nil {
			fmt.Println("A round of archiving failed:", err)
		}
	}
}

// runReplay replays the record up to the last settlement block whose digest the recorder received from an oracle.
func (p *player) runReplay() error {
	recording, err := loadRecording(filepath.Join(p.outDir, recordingFile))
	if err != nil {
		return err
	}
	var last number
	for _, blocks := range recording.Verdicts {
		for _, block := range blocks {
			last = max(last, block.SettlementBlock)
		}
	}
	output, err := os.Create(filepath.Join(p.outDir, replayFile))
	if err != nil {
		return err
	}
	replay := exec.Command(p.keelhaul, "replay", "--dir", p.networkDir, "--json", fmt.Sprintf("--to=%d", last))
	if p.isScripted {
		replay.Args = append(replay.Args, "--archive", p.archiveDir())
	}
	replay.Stdout = output
	replay.Stderr = os.Stderr
	p.facts.ReplayExit = exitCode(replay.Run())
	return output.Close()
}
