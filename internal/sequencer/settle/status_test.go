package settle

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/platform/config"
)

// A scrape of the metrics may come before the first tick, when the sequencer's time is still zero.
func TestAViewWithoutAStatusIsStaleEvenBeforeTheFirstTick(t *testing.T) {
	v := &View{network: &config.Network{Genesis: genesis.Default(time.Now())}}
	if !v.IsStale(time.Time{}) {
		t.Error("promises may be sold")
	}
}
