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
	const forged, bare = 99, 50 // Every other height comes with a genuine attestation.
	topology := new(config.Topology)
	for _, name := range []string{"s1", "s2", "s3", "c1", "c2", "c3", "o1"} {
		role := map[byte]config.Role{'s': config.Sequencer, 'c': config.ChainRole, 'o': config.Oracle}[name[0]]
		topology.Nodes = append(topology.Nodes, config.Node{Name: name, Role: role})
	}
	for name, c := range map[string]struct {
		seen   seen
		waited time.Duration
		want   string
	}{
		"nobody, however long":           {nil, time.Hour, waits},
		"too few of each":                {seen{"s1": 10, "c1": 10}, time.Hour, waits},
		"everybody":                      {seen{"s1": 10, "s2": 9, "s3": 0, "c1": 9, "c2": 0, "c3": 9, "o1": 9}, 0, elects},
		"all but an oracle that may run": {seen{"s1": 10, "s2": 9, "s3": 0, "c1": 9, "c2": 0, "c3": 9}, time.Second, waits},
		"most sequencers":                {seen{"s1": 10, "s2": 0}, stragglerWait, elects},
		"empty sequencers":               {seen{"s1": 0, "s2": 0}, time.Hour, waits},
		"a new network less a chain":     {seen{"s1": 0, "s2": 0, "c1": 0, "c2": 0}, stragglerWait, elects},
		"chains, while sequencers start": {seen{"c1": 9, "c2": 9}, sequencerWait, waits},
		"chains, with the operator gone": {seen{"c1": 9, "c2": 9}, sequencerWait + stragglerWait, elects},
		"one chain lies":                 {seen{"s1": 10, "s2": 10, "c1": bare}, stragglerWait, elects},
		"one chain forges":               {seen{"s1": 10, "s2": 10, "c1": forged}, stragglerWait, elects},
		"one sequencer knows more":       {seen{"s1": 10, "s2": 10, "s3": 11}, time.Hour, refuses},
		"one chain knows more":           {seen{"s1": 10, "s2": 10, "c1": 11}, time.Hour, refuses},
		"one oracle knows more":          {seen{"s1": 10, "s2": 10, "o1": 11}, time.Hour, refuses},
		"most chains, of release 1":      {seen{"s1": 0, "s2": 0, "c1": bare, "c2": bare}, time.Hour, refuses},
	} {
		w := newWitnesses(topology, func(a *protocol.Attestation) bool { return a.Height != forged }, time.Now())
		for node, height := range c.seen {
			if w.hear(node, height, nil); height != bare {
				w.hear(node, height, &protocol.Attestation{Height: height})
			}
		}
		var err error
		for waited := time.Duration(0); waited <= c.waited; waited += time.Second {
			err = w.check(w.since.Add(waited), reach)
		}
		got := elects
		if errors.Is(err, errAwaitsWitnesses) {
			got = waits
		} else if err != nil && strings.Contains(err.Error(), "keelhaul recover") {
			got = refuses
		}
		if got != c.want {
			t.Errorf("%s: settlement %s, want: %s", name, got, c.want)
		}
	}
}

func TestOnlyAMemberOfThisNetworkCanAttestAHeight(t *testing.T) {
	t.Parallel()
	c, other := newCluster(t), newCluster(t)
	attestorOf := func(owner *cluster, name string) *attestor {
		identity, err := owner.Identity(name)
		must(t, err)
		return &attestor{network: c.Genesis.Hash(), identity: identity}
	}
	raised, predecessor := *attestorOf(c, "settlement-2").attest(7), attestorOf(c, "settlement-2")
	raised.Height++
	predecessor.network[0]++
	judge := attestorOf(c, "settlement-1")
	for name, attestation := range map[string]*protocol.Attestation{
		"a chain's":         attestorOf(c, c.Genesis.Chains[0].Name).attest(7),
		"another network's": attestorOf(other, "settlement-2").attest(7),
		"a predecessor's":   predecessor.attest(7),
		"a raised":          &raised,
		"an empty":          {Height: 7},
	} {
		if judge.isGenuine(attestation) {
			t.Errorf("%s attestation is believed", name)
		}
	}
	if !judge.isGenuine(attestorOf(c, "settlement-2").attest(7)) {
		t.Error("a member's attestation is not believed")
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
	time.Sleep(stragglerWait + 4*electionTimeout)
	c.stop(everyone...)
	if anchors, _ := os.ReadDir(c.path("anchors")); len(anchors) > 0 {
		t.Fatal("the members have made a block")
	}
	c.data = old
	c.start(everyone...)
	c.agree()
}
