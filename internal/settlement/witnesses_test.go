package settlement

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net"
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
	"github.com/keelhaul/keelhaul/internal/platform/raftlog"
	"github.com/keelhaul/keelhaul/internal/platform/transport"
	"github.com/keelhaul/keelhaul/internal/platform/waiver"
	"github.com/keelhaul/keelhaul/internal/record/verdictstore"
	"github.com/keelhaul/keelhaul/internal/testing/knownbug"
	"github.com/keelhaul/keelhaul/promise"
)

// A restartedLog is a replica that is in an election with the given ticket, or has a leader if that is 0.
type restartedLog struct {
	ticket   uint64
	isIntact bool
}

func (*restartedLog) Leader() string          { return "" }
func (*restartedLog) Voters() []raftlog.Voter { return nil }

func (l *restartedLog) Trust() raftlog.Trust {
	return raftlog.Trust{TooFewTrusted: l.ticket != 0, Incarnations: l.ticket, HasIntactMajority: l.isIntact}
}

// hashes is a record's index.
type hashes map[uint64]common.Hash

func (h hashes) HashOf(height uint64) (common.Hash, bool) {
	hash, isKnown := h[height]
	return hash, isKnown
}

var aMinuteLater = time.Time{}.Add(time.Minute)

// forged is the only height whose attestations are not genuine.
const forged = 99

// newTestWitnesses returns the witnesses of a member whose election has the ticket 1. The first letter of a node's name gives
// its role. The record has the chain c1, lacks the addition of any other, and has removed c3.
func newTestWitnesses(names string, isIntact bool) (*witnesses, *restartedLog) {
	rules := &genesis.Genesis{Chains: []genesis.Chain{{Name: "c1"}, {Name: "c3", ClosedAt: 1, RemovedAt: 2}}}
	topology, log := new(config.Topology), &restartedLog{1, isIntact}
	for name := range strings.FieldsSeq(names) {
		role := map[byte]config.Role{'s': config.Sequencer, 'c': config.ChainRole, 'o': config.Oracle}[name[0]]
		topology.Nodes = append(topology.Nodes, config.Node{Name: name, Role: role})
	}
	isGenuine := func(a *protocol.Attestation) bool { return a.Height != forged }
	w := newWitnesses(log, topology, func() *genesis.Genesis { return rules }, isGenuine, hashes{10: {10}})
	w.Follow(time.Time{})
	w.Follow(aMinuteLater)
	return w, log
}

const elects, waits, refuses = "elects", "waits", "refuses"

// outcome says what the witnesses make of a log that ends with the given block.
func (w *witnesses) outcome(reach uint64) string {
	w.compare(reach)
	w.cleared(reach)
	if _, err := w.judge(reach, reach == 0); errors.As(err, new(errSilent)) {
		return waits
	} else if err != nil && strings.Contains(err.Error(), "keelhaul recover") {
		return refuses
	}
	return elects
}

// Guarantees: G35.
func TestWhichWitnessesAnElectionNeedsAndBelieves(t *testing.T) {
	type seen = map[string]uint64
	const bare = 50 // Every other height comes with an attestation.
	const nodes = "s1 s2 s3 c1 c1.standby c2 c3 c4 o1 o2"
	for name, c := range map[string]struct {
		reach                 uint64
		silent, clearedByPeer string
		seen                  seen
		// ofAll is the outcome without an intact majority, and ofIntact that with one.
		ofAll, ofIntact string
	}{
		"everybody answers":              {reach: 10, ofAll: elects, ofIntact: elects},
		"a removed chain is silent":      {reach: 10, silent: "c3", ofAll: elects, ofIntact: elects},
		"an oracle is silent":            {reach: 10, silent: "o1", ofAll: waits, ofIntact: elects},
		"a sequencer is silent":          {reach: 10, silent: "s3", ofAll: waits, ofIntact: elects},
		"a standby is silent":            {reach: 10, silent: "c1.standby", ofAll: waits, ofIntact: elects},
		"an added chain is silent":       {reach: 10, silent: "c2", ofAll: waits, ofIntact: elects},
		"a node of each role is silent":  {reach: 10, silent: "s1 c2 o1", ofAll: waits, ofIntact: elects},
		"most voices are silent":         {reach: 10, silent: "c2 c4 o1", ofAll: waits, ofIntact: waits},
		"a standby speaks for its chain": {reach: 10, silent: "c1 c2 o1", ofAll: waits, ofIntact: elects},
		"another member has cleared it":  {reach: 10, silent: "c2", clearedByPeer: "c2", ofAll: elects, ofIntact: elects},
		"both nodes of one chain lie":    {reach: 10, seen: seen{"c1": bare, "c1.standby": bare}, ofAll: waits, ofIntact: elects},
		"one chain forges":               {reach: 10, seen: seen{"c1": forged}, ofAll: waits, ofIntact: elects},
		"bare claims are no agreement":   {reach: 10, silent: "o1", seen: seen{"c2": bare, "c4": forged}, ofAll: waits, ofIntact: waits},
		"a chain that lies is waived":    {reach: 10, seen: seen{"c1": forged}, clearedByPeer: "c1", ofAll: elects, ofIntact: elects},
		"a claim that the log reaches":   {reach: forged, seen: seen{"c1": forged, "c2": bare}, ofAll: elects, ofIntact: elects},
		"one sequencer knows more":       {reach: 10, seen: seen{"s3": 11}, ofAll: refuses, ofIntact: refuses},
		"one chain knows more":           {reach: 10, seen: seen{"c1": 11}, ofAll: refuses, ofIntact: refuses},
		"a waived oracle knows more":     {reach: 10, seen: seen{"o1": 11}, clearedByPeer: "o1", ofAll: refuses, ofIntact: refuses},

		"a new network is complete":          {ofAll: elects},
		"it lacks a chain and an oracle":     {silent: "c1 c1.standby o1", ofAll: elects},
		"it lacks a sequencer":               {silent: "s3", ofAll: waits},
		"it lacks most voices":               {silent: "c1 c1.standby c2 o1", ofAll: waits},
		"one chain knows that it is not new": {seen: seen{"c2": 1}, ofAll: refuses},
	} {
		for isIntact, want := range map[bool]string{false: c.ofAll, true: c.ofIntact} {
			w, _ := newTestWitnesses(nodes, isIntact)
			for node := range strings.FieldsSeq(nodes) {
				w.hear(node, protocol.Seen{Ticket: 7}) // an answer from an earlier election
				if height := c.seen[node]; height == bare {
					w.hear(node, protocol.Seen{Ticket: 1, Height: height})
				} else if !slices.Contains(strings.Fields(c.silent), node) {
					w.hear(node, protocol.Seen{Ticket: 1, Height: height, Attestation: &protocol.Attestation{Height: height}})
				}
			}
			w.hearPeer(&protocol.DiskReport{Cleared: strings.Fields(nodes)}, 7)
			w.hearPeer(&protocol.DiskReport{Cleared: strings.Fields(c.clearedByPeer)}, 1)
			if got := w.outcome(c.reach); got != want && want != "" {
				t.Errorf("%s: with an intact majority (%t), settlement %s, want: %s", name, isIntact, got, want)
			}
		}
	}
}

// Guarantees: G35.
func TestEmptyMembersPassOverNoSilentHalfOfTheVoices(t *testing.T) {
	for answering, want := range map[string]string{"s1 c1 o1": waits, "s1 c1 o1 o2": elects, "s1 c1 c2 o1": elects} {
		w, _ := newTestWitnesses("s1 c1 c2 o1 o2", false)
		for node := range strings.FieldsSeq(answering) {
			w.hear(node, protocol.Seen{Ticket: 1})
		}
		if got := w.outcome(0); got != want {
			t.Errorf("with answers of %s, settlement %s, want: %s", answering, got, want)
		}
	}
}

// Guarantees: G35.
func TestAWitnessThatReturnsAndKnowsBetterStopsAMember(t *testing.T) {
	attested := func(height uint64, hash byte) protocol.Seen {
		return protocol.Seen{Attestation: &protocol.Attestation{Height: height, Hash: common.Hash{hash}}}
	}
	for name, c := range map[string]struct {
		from  string
		seen  protocol.Seen
		stops bool
	}{
		"a chain with the same block":            {"c1", attested(10, 10), false},
		"a chain with another block":             {"c1", attested(10, 1), true},
		"a chain with a later block":             {"c1", attested(13, 1), true},
		"a block that the member will soon have": {"c1", attested(12, 1), false},
		"a forged proof":                         {"c1", attested(forged, 1), false},
		"a chain without a proof":                {"c1", protocol.Seen{Height: 10, Hash: common.Hash{1}}, false},
		"an absent oracle with the same block":   {"o1", protocol.Seen{Height: 10, Hash: common.Hash{10}}, false},
		"an absent oracle with another block":    {"o1", protocol.Seen{Height: 10, Hash: common.Hash{1}}, true},
		"an absent oracle with a later block":    {"o1", protocol.Seen{Height: 13}, true},
		"an oracle that had agreed":              {"o2", protocol.Seen{Height: 13}, false},
	} {
		w, log := newTestWitnesses("c1 o1 o2", true)
		w.hear("o2", protocol.Seen{Ticket: 1})
		w.compare(10)
		log.ticket = 0
		w.Follow(aMinuteLater)
		w.hear(c.from, c.seen)
		if w.checkEnd(w.compare(10), 12); (w.contradiction != nil) != c.stops {
			t.Errorf("%s: %v", name, w.contradiction)
		}
	}
}

func TestAMembersOwnWaiverHoldsThroughItsPeersRestarts(t *testing.T) {
	w, log := newTestWitnesses("s1 c1 o1", false)
	peer, _ := newTestWitnesses("s1 c1 o1", false)
	w.waivedAtStart = []string{"s1", "c1"}
	w.Waive("o1")
	if peer.hearPeer(&protocol.DiskReport{Cleared: w.cleared(10)}, 1); w.outcome(10) != elects || peer.outcome(10) != elects {
		t.Error("the waivers do not hold")
	}
	log.ticket = 3
	if w.Follow(aMinuteLater); w.outcome(10) != waits {
		t.Error("the operator's waiver holds for a second election")
	}
	if w.Waive("o1"); w.outcome(10) != elects {
		t.Error("the member's own waiver has ended")
	}
	if w.hear("s1", protocol.Seen{Height: 11}); w.outcome(10) != refuses {
		t.Error("a waived sequencer that knows a later block is not believed")
	}
}

func TestMembersAwaitNoChainThatTheOperatorHasRemoved(t *testing.T) {
	w, _ := newTestWitnesses("", false)
	if w.topology.Revoked = []string{"c1"}; w.outcome(10) != elects {
		t.Error("the chain is awaited")
	}
}

func TestMembersAwaitARecordedChainThatTheirFileLacks(t *testing.T) {
	w, _ := newTestWitnesses("", false)
	if w.outcome(10) != waits {
		t.Error("the chain is passed over, although the file may have gone back with the log")
	}
	if w.hear("c1", protocol.Seen{Ticket: 1, Height: 10}); w.outcome(10) != elects {
		t.Error("the chain is not heard")
	}
}

func TestAWaivedOracleNeedsAProofToKeepTheMembersDown(t *testing.T) {
	w, _ := newTestWitnesses("o1", true)
	w.hear("o1", protocol.Seen{Ticket: 1, Height: 1 << 40})
	w.Waive("o1")
	knownbug.Expect(t, 1520, func() error {
		_, err := w.judge(10, false)
		return err
	})
}

func TestAChainThatClaimsMoreThanItsAttestationHoldsUpNoElection(t *testing.T) {
	w, _ := newTestWitnesses("c1", false)
	if w.hear("c1", protocol.Seen{Ticket: 1, Height: 1_000_000, Attestation: &protocol.Attestation{Height: 10}}); w.outcome(10) != elects {
		t.Error("the chain is awaited")
	}
}

func TestOnlyAMemberOfThisNetworkCanAttestAHeight(t *testing.T) {
	t.Parallel()
	c, other := newCluster(t), newCluster(t)
	attestorOf := func(owner *cluster, name string) *attestor {
		identity, err := owner.Identity(name)
		must(t, err)
		return &attestor{network: c.Genesis.Hash(), identity: identity, blocks: hashes{7: {7}}}
	}
	raised, predecessor := *attestorOf(c, "settlement-2").attest(&protocol.SettlementStatus{Height: 7}), attestorOf(c, "settlement-2")
	raised.Height++
	predecessor.network[0]++
	booked := &protocol.SettlementStatus{Height: 7, Release: genesis.Release6, Recorded: 5, Page: page.ID{Height: 6, Hash: common.Hash{1}}}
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
		"another block's":   changed(func(a *protocol.Attestation) { a.Hash[0]++ }),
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
	var listeners []net.Listener
	c.stopWitnesses = func() {
		for _, listener := range listeners {
			listener.Close()
		}
	}
	c.t.Cleanup(c.stopWitnesses)
	for _, name := range []string{"sequencer-1", c.Genesis.Chains[0].Name} {
		link, err := transport.New(c.Network, name, slog.New(slog.DiscardHandler))
		must(c.t, err)
		context.AfterFunc(ctx, func() { link.Close() })
		listener, err := net.Listen("tcp", c.Locate(name).Peer)
		must(c.t, err)
		listeners = append(listeners, listener)
		go link.Serve(listener, func(from string, messages []any) {
			for _, message := range messages {
				if want, isQuestion := message.(*protocol.WantSeen); isQuestion {
					link.Send(from, &protocol.Seen{Ticket: want.Ticket, Height: c.seen.Load()})
				} else if want, isQuestion := message.(*protocol.WantStatements); isQuestion && c.askedFor.Load() != nil {
					c.askedFor.Load().Store(uint64(want.From))
					end := cmp.Or(promise.Sequence(c.unpublished.Load()), want.From+50)
					link.Send(from, statementsFrom(c.Genesis, want.From, end))
				}
			}
		})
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
	if anchors, _ := filepath.Glob(c.path("anchors", "*.anchor")); len(anchors) > 0 {
		t.Fatal("the members have made a block")
	}
	c.data = old
	c.start(everyone...)
	c.agree()
}

// The members go back with their anchors, and elect a leader while the chain that knows better is away. It then reaches only
// one of them.
//
// Guarantees: G35.
func TestAChainThatReturnsWithALostBlockStopsAllMembers(t *testing.T) {
	t.Parallel()
	c, backup, final := stoppedCluster(t)
	record, err := verdictstore.Open(t.Context(), c.Network, "oracle-1", c.path("oracle-1"), slog.New(slog.DiscardHandler))
	must(t, err)
	identity, err := c.Identity("settlement-1")
	must(t, err)
	signer := &attestor{network: c.Genesis.Hash(), identity: identity, blocks: record.Blocks()}
	proof := signer.attest(&protocol.SettlementStatus{Height: uint64(final.SettlementBlock), Release: genesis.Release6})
	must(t, record.Close())

	c.stopWitnesses()
	c.data = backup
	c.start(everyone...)
	c.until("the lost block has been replaced", func() bool { return c.agree().SettlementBlock > final.SettlementBlock })
	chain, err := transport.New(c.Network, c.Genesis.Chains[0].Name, slog.New(slog.DiscardHandler))
	must(t, err)
	defer chain.Close()
	c.until("all members have a problem", func() bool {
		chain.Send("settlement-2", &protocol.WantSettlementStatus{Attestation: proof})
		return !slices.ContainsFunc(members, func(name string) bool { return c.statusOf(name).Problem == "" })
	})
	c.staysDown()

	c.stop(everyone...)
	c.start(everyone...)
	c.staysDown()
}
