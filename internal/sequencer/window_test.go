package sequencer

import (
	"testing"
	"time"
)

func TestNoBlockIsOpenBeforeTheGenesisTime(t *testing.T) {
	r := newRig(t)
	r.network.Genesis.TimeMs = r.now.Add(time.Second).UnixMilli()
	r.answerPings()
	r.expectWindow(t, "before the genesis time", false, false)
	r.run(time.Second)
	r.answerPings()
	r.expectWindow(t, "at the genesis time", true, true)
}

func TestASmallSilenceLimitDoesNotStopProposals(t *testing.T) {
	r := newRig(t)
	r.network.Tuning.SilenceLimit = 2 * time.Millisecond
	r.submit("a", 1, 1, 0, 1)
	r.run(time.Second)
	if len(r.host.answered) != 1 {
		t.Fatal("the frame was not answered")
	}
}
