package main

import (
	"testing"

	"github.com/keelhaul/keelhaul/internal/core/api"
	"github.com/keelhaul/keelhaul/internal/ops/monitor"
	"github.com/keelhaul/keelhaul/internal/platform/config"
)

func TestOnlyALeaderThatWasAskedLaterOverrulesTheNoteOfAPause(t *testing.T) {
	const earlier, polled, later = 1, 2, 3
	type note = config.PauseNote
	for name, c := range map[string]struct {
		noted   note
		leader  string
		isShown bool // as paused
		want    bool
	}{
		"a pause without a note":                            {note{}, "a", true, true},
		"a pause after a noted resumption":                  {note{TimeMs: earlier}, "a", true, true},
		"a resumed chain that refuses for another cause":    {note{Paused: true, TimeMs: earlier}, "a", false, false},
		"a pause that was noted during the poll":            {note{Paused: true, TimeMs: later}, "a", false, true},
		"a resumption that was noted during the poll":       {note{TimeMs: later}, "a", true, false},
		"a follower that lacks the pause":                   {note{Paused: true, TimeMs: earlier}, "", false, true},
		"a follower that lacks the resumption":              {note{TimeMs: earlier}, "", true, false},
		"a follower with a pause of which nothing is noted": {note{}, "", true, true},
	} {
		notes := &config.Notes{Pauses: map[string]note{"quay": c.noted}}
		chain := monitor.Chain{ChainHealth: api.ChainHealth{Name: "quay", Paused: c.isShown}}
		notePauses(notes, &monitor.Overview{TimeMs: polled, Leader: c.leader, Chains: []monitor.Chain{chain}})
		if got := notes.Pauses["quay"].Paused; got != c.want {
			t.Errorf("after %s, the chain is noted as paused: %t", name, got)
		}
	}
}
