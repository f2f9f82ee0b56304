package settlement

import (
	"errors"
	"testing"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/testing/knownbug"
)

// besideASilentOracle returns a member's witnesses, of which only the sequencer has answered.
func besideASilentOracle() *witnesses {
	topology := &config.Topology{Nodes: []config.Node{{Name: "s1", Role: config.Sequencer}, {Name: "o1", Role: config.Oracle}}}
	w := newWitnesses(topology, func() *genesis.Genesis { return new(genesis.Genesis) }, nil)
	w.hear("s1", 0, nil)
	return w
}

func TestAMembersOwnWaiverHoldsForItsFirstElection(t *testing.T) {
	w, peer := besideASilentOracle(), besideASilentOracle()
	w.waivedAtStart = []string{"s1", "o1"}
	w.forget() // A peer has restarted.
	must(t, w.check(nil, 10))
	must(t, peer.check(map[string]*protocol.DiskReport{"member": {Cleared: w.notAwaited(10)}}, 10))
	if w.hear("o1", 11, nil); w.check(nil, 10) == nil {
		t.Error("a waived oracle that knows a later block is not believed")
	}
	if w.noteElected(); !errors.As(w.check(nil, 11), new(errSilent)) {
		t.Error("the waiver holds for a second election")
	}
}

func TestEmptyMembersPassOverNoSilentWitness(t *testing.T) {
	if besideASilentOracle().check(nil, 0) == nil {
		t.Error("the members found a record, although the silent oracle may know one")
	}
}

func TestMembersAwaitNoChainThatTheOperatorHasRemoved(t *testing.T) {
	beforeTheRemoval := &genesis.Genesis{Chains: []genesis.Chain{{Name: "c1"}}}
	w := newWitnesses(&config.Topology{Revoked: []string{"c1"}}, func() *genesis.Genesis { return beforeTheRemoval }, nil)
	must(t, w.check(nil, 10))
}

func TestMembersAwaitARecordedChainThatTheirFileLacks(t *testing.T) {
	w := newWitnesses(new(config.Topology), func() *genesis.Genesis {
		return &genesis.Genesis{Chains: []genesis.Chain{{Name: "c1"}}}
	}, nil)
	if w.check(nil, 10) == nil {
		t.Error("the chain is passed over, although the file may have gone back with the log")
	}
	w.hear("c1", 10, nil)
	must(t, w.check(nil, 10))
}

func TestAWaivedOracleNeedsAProofToKeepTheMembersDown(t *testing.T) {
	w := besideASilentOracle()
	w.hear("o1", 1<<40, nil)
	w.clear("o1")
	knownbug.Expect(t, 1520, func() error { return w.check(nil, 10) })
}

func TestAChainThatClaimsMoreThanItsAttestationHoldsUpNoElection(t *testing.T) {
	rules := &genesis.Genesis{Chains: []genesis.Chain{{Name: "c1"}}}
	w := newWitnesses(new(config.Topology), func() *genesis.Genesis { return rules }, nil)
	w.hear("c1", 1_000_000, &protocol.Attestation{Height: 10})
	must(t, w.check(nil, 10))
}
