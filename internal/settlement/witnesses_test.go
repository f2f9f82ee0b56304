package settlement

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/transport"
)

func TestWhichWitnessesAnElectionNeedsAndBelieves(t *testing.T) {
	type seen = map[string]uint64
	const reach, elects, waits, refuses = 10, "elects", "waits", "refuses"
	for name, c := range map[string]struct {
		seen   seen
		waited time.Duration
		want   string
	}{
		"nobody, however long":            {nil, time.Hour, waits},
		"too few of each":                 {seen{"s1": 10, "c1": 10}, time.Hour, waits},
		"most sequencers":                 {seen{"s1": 10, "s2": 0}, 0, elects},
		"empty sequencers":                {seen{"s1": 0, "s2": 0}, time.Hour, waits},
		"a new network less a chain":      {seen{"s1": 0, "s2": 0, "c1": 0, "c2": 0}, 0, elects},
		"chains, while sequencers start":  {seen{"c1": 9, "c2": 9}, time.Second, waits},
		"chains, with the operator gone":  {seen{"c1": 9, "c2": 9}, sequencerWait, elects},
		"one chain lies":                  {seen{"s1": 10, "s2": 10, "c1": 99}, 0, elects},
		"one sequencer knows more":        {seen{"s1": 10, "s2": 10, "s3": 11}, 0, refuses},
		"only two of the chains remember": {seen{"s1": 0, "s2": 0, "c1": 11, "c2": 11}, 0, refuses},
	} {
		w := &witnesses{sequencers: []string{"s1", "s2", "s3"}, chains: []string{"c1", "c2", "c3"}, seen: c.seen}
		got := elects
		if err := w.check(w.since.Add(c.waited), reach); errors.Is(err, errAwaitsWitnesses) {
			got = waits
		} else if err != nil && strings.Contains(err.Error(), "keelhaul recover") {
			got = refuses
		}
		if got != c.want {
			t.Errorf("%s: settlement %s, want: %s", name, got, c.want)
		}
	}
}

// testify stands in for the sequencer and the chain as witnesses, until the test ends. They report c.seen.
func (c *cluster) testify() {
	ctx, members := c.t.Context(), c.Names(config.Settlement)
	for _, name := range []string{"sequencer-1", c.Genesis.Chains[0].Name} {
		link, err := transport.New(c.Network, name, slog.New(slog.DiscardHandler))
		must(c.t, err)
		context.AfterFunc(ctx, func() { link.Close() })
		go func() {
			for ; ctx.Err() == nil; time.Sleep(reportInterval) {
				for _, member := range members {
					link.Send(member, &protocol.WantSettlementStatus{Seen: c.seen.Load()})
				}
			}
		}()
	}
}

func TestMembersOnNewMachinesFoundNoSecondRecordBesideASequencerThatKnowsTheFirst(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.agree()
	c.until("there is a block", func() bool { return c.latest("settlement-1").SettlementBlock > 0 })
	c.seen.Store(uint64(c.latest("settlement-1").SettlementBlock))
	c.stop(everyone...)
	old := c.data
	c.data = t.TempDir()
	c.start(everyone...)
	time.Sleep(4 * electionTimeout)
	c.stop(everyone...)
	if anchors, _ := os.ReadDir(c.path("anchors")); len(anchors) > 0 {
		t.Fatal("the members have made a block")
	}
	c.data = old
	c.start(everyone...)
	c.agree()
}
