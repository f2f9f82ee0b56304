package main

import (
	"testing"

	"github.com/alecthomas/kong"
)

func TestEveryCommandThatTakesConfigAlsoTakesDir(t *testing.T) {
	for _, command := range kong.Must(new(cli)).Model.Leaves(false) {
		takes := map[string]bool{}
		for _, group := range command.AllFlags(false) {
			for _, flag := range group {
				takes[flag.Name] = true
			}
		}
		if takes["config"] && !takes["dir"] {
			t.Errorf("%s takes only --config", command.FullPath())
		}
	}
}
