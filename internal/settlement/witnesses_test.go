package settlement

import (
	"context"
	"errors"
	"log/slog"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/page"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/transport"
	"github.com/keelhaul/keelhaul/internal/platform/waiver"
)

func TestWhichWitnessesAnElectionNeedsAndBelieves(t *testing.T) {
	type seen = map[string]uint64
	const elects, waits, refuses = "elects", "waits", "refuses"
	const forged, bare = 99, 50 // Every other height comes with a genuine attestation.
	// The record lacks the addition of c2, and the topology the removal of c3.
	rules := &genesis.Genesis{Chains: []genesis.Chain{{Name: "c1"}, {Name: "c3", ClosedAt: 1, RemovedAt: 2}}}
	topology := new(config.Topology)
	for name := range strings.FieldsSeq("s1 s2 s3 c1 c1.standby c2 c3 o1") {
		role := map[byte]config.Role{'s': config.Sequencer, 'c': config.ChainRole, 'o': config.Oracle}[name[0]]
		topology.Nodes = append(topology.Nodes, config.Node{Name: name, Role: role})
	}
	for name, c := range map[string]struct {
		reach                 uint64
		silent, clearedByPeer string
		seen                  seen
		want                  string
	}{
		"everybody answers":              {reach: 10, want: elects},
		"a removed chain is silent":      {reach: 10, silent: "c3", want: elects},
		"an oracle is silent":            {reach: 10, silent: "o1", want: waits},
		"a sequencer is silent":          {reach: 10, silent: "s3", want: waits},
		"a standby is silent":            {reach: 10, silent: "c1.standby", want: waits},
		"an added chain is silent":       {reach: 10, silent: "c2", want: waits},
		"another member has cleared it":  {reach: 10, silent: "c2", clearedByPeer: "c2", want: elects},
		"both nodes of one chain lie":    {reach: 10, seen: seen{"c1": bare, "c1.standby": bare}, want: waits},
		"one chain forges":               {reach: 10, seen: seen{"c1": forged}, want: waits},
		"a chain that lies is waived":    {reach: 10, seen: seen{"c1": forged}, clearedByPeer: "c1", want: elects},
		"a claim that the log reaches":   {reach: forged, seen: seen{"c1": forged, "c2": bare}, want: elects},
		"a new network is complete":      {want: elects},
		"one sequencer knows more":       {reach: 10, seen: seen{"s3": 11}, want: refuses},
		"one chain knows more":           {reach: 10, seen: seen{"c1": 11}, want: refuses},
		"a waived oracle knows more":     {reach: 10, seen: seen{"o1": 11}, clearedByPeer: "o1", want: refuses},
		"a new network lacks some nodes": {silent: "s3 c1 c1.standby o1", want: waits},
		"it lacks most sequencers":       {silent: "s2 s3", want: waits},
		"it lacks most chains":           {silent: "c1 c1.standby c2", want: waits},
	} {
		isGenuine := func(a *protocol.Attestation) bool { return a.Height != forged }
		w := newWitnesses(topology, func() *genesis.Genesis { return rules }, isGenuine)
		for _, node := range topology.Nodes {
			w.hear(node.Name, 0, nil)
		}
		w.forget()
		for _, node := range topology.Nodes {
			if height := c.seen[node.Name]; height == bare {
				w.hear(node.Name, height, nil)
			} else if !slices.Contains(strings.Fields(c.silent), node.Name) {
				w.hear(node.Name, height, &protocol.Attestation{Height: height})
			}
		}
		reports := map[string]*protocol.DiskReport{"peer": {Cleared: strings.Fields(c.clearedByPeer)}}
		got, err := elects, w.check(reports, c.reach)
		if errors.As(err, new(errSilent)) {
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
	raised, predecessor := *attestorOf(c, "settlement-2").attest(&protocol.SettlementStatus{Height: 7}), attestorOf(c, "settlement-2")
	raised.Height++
	predecessor.network[0]++
	booked := &protocol.SettlementStatus{Height: 7, Recorded: 5, Page: page.ID{Height: 6, Hash: common.Hash{1}}}
	changed := func(change func(*protocol.Attestation)) *protocol.Attestation {
		a := attestorOf(c, "settlement-2").attest(booked)
		change(a)
		return a
	}
	judge := attestorOf(c, "settlement-1")
	for name, attestation := range map[string]*protocol.Attestation{
		"a chain's":         attestorOf(c, c.Genesis.Chains[0].Name).attest(&protocol.SettlementStatus{Height: 7}),
		"another network's": attestorOf(other, "settlement-2").attest(&protocol.SettlementStatus{Height: 7}),
		"a predecessor's":   predecessor.attest(&protocol.SettlementStatus{Height: 7}),
		"a raised":          &raised,
		"another page's":    changed(func(a *protocol.Attestation) { a.Page.Hash[0]++ }),
		"no page's":         changed(func(a *protocol.Attestation) { a.Page, a.Recorded = page.ID{}, 0 }),
		"another number's":  changed(func(a *protocol.Attestation) { a.Recorded++ }),
		"an empty":          {Height: 7},
	} {
		if judge.isGenuine(attestation) {
			t.Errorf("%s attestation is believed", name)
		}
	}
	if !judge.isGenuine(attestorOf(c, "settlement-2").attest(&protocol.SettlementStatus{Height: 7})) {
		t.Error("a member's attestation is not believed")
	}
}

// testify stands in for the sequencer and the chain as witnesses, until the test ends. They report c.seen. It also
// waives the oracle, which shows no certificate, since it shares its process with other nodes.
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
	operator, err := transport.New(c.Network, config.OperatorName, slog.New(slog.DiscardHandler))
	must(c.t, err)
	context.AfterFunc(ctx, func() { operator.Close() })
	go func() {
		for ; ctx.Err() == nil; time.Sleep(3 * reportInterval) {
			_, _ = waiver.Waiver{Witnesses: []string{"oracle-1"}}.Send(ctx, operator, members[0]) // It may be down.
		}
	}()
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
	time.Sleep(7 * electionTimeout)
	c.stop(everyone...)
	if anchors, _ := filepath.Glob(c.path("anchors/*.anchor")); len(anchors) > 0 {
		t.Fatal("the members have made a block")
	}
	c.data = old
	c.start(everyone...)
	c.agree()
}
