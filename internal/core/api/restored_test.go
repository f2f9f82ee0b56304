package api

import "testing"

func TestOnlyANodeThatLostAFilterHoldsItAsRestored(t *testing.T) {
	var running, restarted FilterTable
	running.Merge("id", &Filter{Blocks: true})
	for version := range uint64(2) {
		restored := &Filter{Blocks: true, Version: 1 + version, IsRestored: true}
		if f := running.Merge("id", restored); f.IsRestored || f.Version != restored.Version {
			t.Errorf("the node that made the filter holds %+v", f)
		}
		if f := restarted.Merge("id", restored); !f.IsRestored {
			t.Errorf("the node that restarted holds %+v", f)
		}
	}
}
