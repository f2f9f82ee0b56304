package chains

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/sequencer/admission"
	"github.com/keelhaul/keelhaul/internal/sequencer/book"
)

func TestAReplicaThatStartsLearnsThePeakOfItsPeers(t *testing.T) {
	now := time.Unix(1000, 0)
	replica := func() *WindowChooser {
		state := &book.State{Book: admission.New(genesis.Default(now))}
		w := &WindowChooser{book: state.View(nil, 0)}
		w.AddChain()
		return w
	}
	old, started := replica(), replica()
	const peak = 1e12
	old.gasPricePeaks[0].observe(now, peak)
	for second := 1; second <= peakSeconds; second++ {
		now = now.Add(time.Second)
		started.LearnPeaks(now, old.WithPeaks(now, new(protocol.ChainStatusReport)).PricePeaks)
		old.LearnPeaks(now, started.WithPeaks(now, new(protocol.ChainStatusReport)).PricePeaks)
		if got := started.gasPricePeaks[0].observe(now, 1); (got == peak) != (second < peakSeconds) {
			t.Fatalf("after %d s the price is %d", second, got)
		}
	}
}

func TestTheSuggestedPriceStaysUpForHalfAMinute(t *testing.T) {
	var peak recentPeak
	start := time.Unix(1e9, 0)
	peak.observe(start, 100)
	during := peak.observe(start.Add(29*time.Second), 1)
	after := peak.observe(start.Add(30*time.Second), 1)
	if during != 100 || after != 1 {
		t.Fatalf("the peak is %d after 29 s, and %d after 30 s", during, after)
	}
}
