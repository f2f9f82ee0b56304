package sequencer

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/sequencer/admission"
)

func TestAReplicaThatStartsLearnsThePeakOfItsPeers(t *testing.T) {
	env := &environment{now: time.Unix(1000, 0)}
	replica := func() *windowChooser {
		w := &windowChooser{environment: env, keeper: &bookkeeper{book: admission.New(genesis.Default(env.now))}}
		w.addChain()
		return w
	}
	old, started := replica(), replica()
	const peak = 1e12
	old.gasPricePeaks[0].observe(env.now, peak)
	for second := 1; second <= peakSeconds; second++ {
		env.now = env.now.Add(time.Second)
		started.learnPeaks(old.withPeaks(new(protocol.ChainStatusReport)).PricePeaks)
		old.learnPeaks(started.withPeaks(new(protocol.ChainStatusReport)).PricePeaks)
		if got := started.gasPricePeaks[0].observe(env.now, 1); (got == peak) != (second < peakSeconds) {
			t.Fatalf("after %d s the price is %d", second, got)
		}
	}
}
