package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/alecthomas/kong"

	"github.com/keelhaul/keelhaul/internal/ops/monitor"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
	"github.com/keelhaul/keelhaul/internal/sequencer/admin"
)

// The record does not hold the pauses, so a recovery takes them from the notes of the operator and of backups. Only this file writes those. The
// sequencers talk to no tool of a release before 5, which would write none, and finish-upgrade notes what such a tool has
// left. Where an outcome is unknown the note says paused, since a chain that is wrongly open can cost penalties.

// leaderPatience is how long finish-upgrade waits for a leader that can name the pauses. It outlasts any failover.
const leaderPatience = 10 * time.Second

// pauseCmd implements both pause and resume, and tells them apart by the name of the selected command.
type pauseCmd struct {
	Chain string `arg:"" help:"The chain's name."`
}

func (c *pauseCmd) Run(ctx context.Context, parent *adminCmd, command *kong.Context) error {
	network, err := loadNetwork(parent.configDir())
	if err != nil {
		return err
	}
	operator, err := admin.New(network)
	if err != nil {
		return err
	}
	verb := command.Selected().Name
	isPause := verb == "pause"
	noteOrder := func(n *config.Notes) {
		n.Pauses[c.Chain] = config.PauseNote{Paused: isPause, TimeMs: time.Now().UnixMilli()}
	}
	err = operator.Pause(ctx, c.Chain, isPause, func() error {
		if isPause {
			note(network, noteOrder) // While settlement is down, a pause takes effect and is never confirmed.
		} else if err := network.Note(func(*config.Notes) {}); err != nil {
			return fmt.Errorf("%s stays paused, because a recovery would not learn that the pause has ended: %w", c.Chain, err)
		}
		return nil
	})
	if err != nil {
		return err
	}
	fmt.Printf("Promises on %s are %sd.\n", c.Chain, verb)
	if err := network.Note(noteOrder); err != nil {
		return fmt.Errorf("a recovery may undo that, since %s was not updated: %w; mend that and repeat this command, or make a backup",
			config.NotesFile, err)
	}
	return nil
}

// notePauses brings the notes in line with the pauses that the sequencers show, which may have been ordered by an earlier
// release or from another directory. It reports whether it has changed the notes.
func notePauses(notes *config.Notes, overview *monitor.Overview) (hasChanged bool) {
	for _, chain := range overview.Chains {
		noted := notes.Pauses[chain.Name]
		knowsBetter := overview.Leader != "" || noted == config.PauseNote{} // A follower may be far behind.
		if (chain.Paused || noted.Paused) && knowsBetter && noted.TimeMs < overview.TimeMs {
			notes.Pauses[chain.Name], hasChanged = config.PauseNote{Paused: chain.Paused, TimeMs: overview.TimeMs}, true
		}
	}
	return hasChanged
}

// pollPauses asks the nodes for the pauses.
func pollPauses(ctx context.Context, network *config.Network) *monitor.Overview {
	askedMs := time.Now().UnixMilli()
	overview := monitor.New(network, 2*time.Second).Poll(ctx)
	overview.TimeMs = askedMs // A command that ends during the poll knows better.
	return overview
}

// copyPauses writes the pauses into a backup, and into the operator's notes if those lack any.
func copyPauses(network *config.Network, overview *monitor.Overview, backup string) error {
	notes, err := network.ReadNotes(disk.OS)
	if err != nil {
		notes = &config.Notes{Pauses: map[string]config.PauseNote{}}
	}
	if notePauses(notes, overview) {
		if err := network.Note(func(n *config.Notes) { notePauses(n, overview) }); err != nil {
			fmt.Fprintf(os.Stderr, "%s was not updated, so only this backup knows which chains are paused: %v\n", config.NotesFile, err)
		}
	}
	if len(notes.Pauses) == 0 {
		return nil
	}
	return (&config.Network{Dir: backup}).Note(func(n *config.Notes) { n.Pauses = notes.Pauses })
}

// noteAllPauses fails unless a leader has named the pauses, and the notes have them.
func noteAllPauses(ctx context.Context, network *config.Network) error {
	for began := time.Now(); ctx.Err() == nil && time.Since(began) < leaderPatience; rpcclient.Sleep(ctx, 100*time.Millisecond) {
		if overview := pollPauses(ctx, network); overview.Leader != "" {
			return network.Note(func(n *config.Notes) { notePauses(n, overview) })
		}
	}
	return errors.New("no sequencer leads")
}
