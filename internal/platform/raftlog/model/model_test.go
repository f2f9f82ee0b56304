package model

import (
	"flag"
	"fmt"
	"slices"
	"testing"
)

var deep = flag.Bool("deep", false, "check larger models too, which takes minutes and several GiB")

// flawed has, for each safeguard, a small model that is unsafe without it.
var flawed = []Model{
	{Replicas: 4, Founders: 3, Terms: 2, Entries: 2, Restarts: 1, Changes: 1, Flaw: ResetWithoutPlaceholder},
	{Replicas: 3, Founders: 1, Terms: 2, Entries: 3, Restarts: 2, Changes: 2, Flaw: IgnoresLaterList},
	{Replicas: 3, Founders: 2, Terms: 2, Entries: 2, Restarts: 2, Changes: 0, Flaw: IgnoresLearnersTerms},
	{Replicas: 4, Founders: 4, Terms: 3, Entries: 3, Restarts: 0, Changes: 2, Flaw: ChangesBeforeOwnCommit},
	{Replicas: 3, Founders: 3, Terms: 2, Entries: 3, Restarts: 1, Changes: 1, Flaw: TrustsAtOnce},
}

func TestTheSearchFindsEachMissingSafeguard(t *testing.T) {
	for _, m := range flawed {
		if states, err := m.Check(); err == nil {
			t.Errorf("%+v is safe in all %d states", m, states)
		} else {
			t.Logf("%+v: %v", m, err)
		}
	}
}

// Guarantees: G31.
func TestTheProtocolIsSafeInEveryState(t *testing.T) {
	models := flawed
	if *deep {
		models = append(models,
			Model{Replicas: 3, Founders: 1, Terms: 3, Entries: 3, Restarts: 3, Changes: 2},
			Model{Replicas: 3, Founders: 2, Terms: 2, Entries: 4, Restarts: 2, Changes: 2},
			Model{Replicas: 4, Founders: 3, Terms: 2, Entries: 2, Restarts: 2, Changes: 0},
			Model{Replicas: 4, Founders: 3, Terms: 2, Entries: 3, Restarts: 1, Changes: 2},
			Model{Replicas: 4, Founders: 4, Terms: 2, Entries: 3, Restarts: 1, Changes: 1},
			Model{Replicas: 5, Founders: 3, Terms: 1, Entries: 4, Restarts: 1, Changes: 2},
			Model{Replicas: 5, Founders: 4, Terms: 2, Entries: 2, Restarts: 1, Changes: 1},
		)
	}
	for _, m := range models {
		m.HasAnchors = true
		if m.Restarts > 1 || (m.Restarts > 0 && *deep) {
			models = append(slices.Clip(models), m)
		}
	}
	for _, m := range models {
		m.Flaw = None
		t.Run(fmt.Sprintf("%+v", m), func(t *testing.T) {
			t.Parallel()
			states, err := m.Check()
			if t.Log(states, "states"); err != nil {
				t.Error(err)
			}
		})
	}
}
