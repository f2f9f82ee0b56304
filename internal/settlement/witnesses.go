package settlement

import (
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/node"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog"
	"github.com/keelhaul/keelhaul/internal/platform/ratelimit"
)

// Members whose disks and anchors have all gone back, or are all new, cannot tell. The sequencers, chains and oracles
// can, and say how far they have seen the record. Any one of them may be the last that knows. So a unanimous election
// waits for each, however long, unless the operator or whoever runs a member waives it. Sequencers and oracles are the
// operator's, and are believed. A chain is somebody else's, and must show a protocol.Attestation.
//
// A new network need not start all its nodes at once. While nobody knows of any block, most sequencers and half of the
// chains will do.

// foundingWait is how long a new network then waits for its other nodes. A running node takes up to 2 s to give up its
// link to a machine that has lost power, and to dial again.
const foundingWait = 3 * time.Second

// An errSilent names the witnesses for which an election waits.
type errSilent []string

func (e errSilent) Error() string {
	return fmt.Sprintf("most members have restarted, and must learn from other nodes how far the record went; start %s, "+
		"or if no member's disk was rolled back, run keelhaul admin waive %s; without the operator's key, restart one "+
		"member with --waive %s", strings.Join(e, ", "), strings.Join(e, " "), strings.Join(e, ","))
}

func errBehind(known protocol.Witnessed, reach uint64) error {
	return fmt.Errorf("the best log ends with block %d, but later ones are known to %s, so disks were rolled back "+
		"or have lost data; %s", reach, known.By, recoverAdvice)
}

// witnesses is what the other roles have told a member.
type witnesses struct {
	topology  *config.Topology        // the newest
	rules     func() *genesis.Genesis // with the record's list of chains
	isGenuine func(*protocol.Attestation) bool

	// waivedAtStart has the nodes of --waive, until the member first has a leader. It outlasts the restarts of its peers.
	waivedAtStart []string
	// cleared has the nodes that were heard or waived since the last call of forget.
	cleared       []string
	mayFoundSince time.Time // when enough nodes for a new network had been heard, or zero
	// unchecked holds, by node of a chain, its newest attestation. It is checked only if it would stop an election.
	unchecked map[string]*protocol.Attestation
	furthest  protocol.Witnessed // the highest block that is believed
}

func newWitnesses(topology *config.Topology, rules func() *genesis.Genesis, isGenuine func(*protocol.Attestation) bool) *witnesses {
	return &witnesses{topology: topology, rules: rules, isGenuine: isGenuine, unchecked: map[string]*protocol.Attestation{}}
}

// hear notes a node's report, and returns whether it is that node's first. The attestation may be nil.
func (w *witnesses) hear(name string, height uint64, attestation *protocol.Attestation) (isFirst bool) {
	if n, _ := w.topology.Node(name); n.Role == config.Sequencer || n.Role == config.Oracle {
		w.believe(protocol.Witnessed{Height: height, By: name})
	} else if attestation != nil {
		w.unchecked[name] = attestation
	}
	return w.clear(name)
}

// clear ends the wait for a node, and reports whether there was one.
func (w *witnesses) clear(name string) bool {
	isNew := !slices.Contains(w.cleared, name)
	if isNew {
		w.cleared = append(w.cleared, name)
	}
	return isNew
}

// forget makes the next election hear every node anew, since the record may have gone on. It ends the operator's waivers.
func (w *witnesses) forget() { w.cleared, w.mayFoundSince = nil, time.Time{} }

// noteElected ends all that held for one election.
func (w *witnesses) noteElected() {
	w.forget()
	w.waivedAtStart = nil
}

// notAwaited returns the nodes that this member has heard, or does without.
func (w *witnesses) notAwaited() []string { return slices.Concat(w.cleared, w.waivedAtStart) }

func (w *witnesses) believe(block protocol.Witnessed) {
	if block.Height > w.furthest.Height {
		w.furthest = block
	}
}

// weighChains believes the chains that can prove a block after reach.
func (w *witnesses) weighChains(reach uint64) {
	for name, attestation := range w.unchecked {
		if attestation.Height <= max(reach, w.furthest.Height) {
			continue
		}
		if w.isGenuine(attestation) {
			w.believe(protocol.Witnessed{Height: attestation.Height, By: name})
		}
		delete(w.unchecked, name)
	}
}

// chains returns the record's running chains, and those of the topology whose addition the record may have lost.
func (w *witnesses) chains() (names []string) {
	g := w.rules()
	for _, c := range g.Running {
		names = append(names, c.Name)
	}
	isRecorded := func(name string) bool { return g.ChainByName(name) >= 0 }
	return append(names, slices.DeleteFunc(w.topology.ChainNames(), isRecorded)...)
}

// silent returns the witnesses that neither this member nor, by their reports, the others have cleared.
func (w *witnesses) silent(reports map[string]*protocol.DiskReport) []string {
	names := slices.Concat(w.topology.Names(config.Sequencer), w.topology.Names(config.Oracle))
	for _, chain := range w.chains() {
		names = append(names, w.topology.NodesOfChain(chain)...)
	}
	cleared := w.notAwaited()
	for _, report := range reports {
		cleared = append(cleared, report.Cleared...)
	}
	return slices.DeleteFunc(names, func(name string) bool {
		_, hasNode := w.topology.Node(name) // add-chain tells the record first, and may have been interrupted.
		return !hasNode || slices.Contains(cleared, name)
	})
}

// check returns why a log that ends with the given block may not win a unanimous election, or nil.
func (w *witnesses) check(now time.Time, reports map[string]*protocol.DiskReport, reach uint64) error {
	if w.weighChains(reach); w.furthest.Height > reach {
		return errBehind(w.furthest, reach)
	}
	if silent := w.silent(reports); len(silent) > 0 && (reach > 0 || !w.mayFound(now, silent)) {
		return errSilent(silent)
	}
	return nil
}

// mayFound reports whether a new network may begin without the silent nodes. Each chain has one voice.
func (w *witnesses) mayFound(now time.Time, silent []string) bool {
	isHeard := func(name string) bool { return !slices.Contains(silent, name) }
	hasHeardNode := func(chain string) bool { return slices.ContainsFunc(w.topology.NodesOfChain(chain), isHeard) }
	sequencers, chains := w.topology.Names(config.Sequencer), w.chains()
	silentSequencers := slices.DeleteFunc(slices.Clone(sequencers), isHeard)
	silentChains := slices.DeleteFunc(slices.Clone(chains), hasHeardNode)
	if 2*len(silentSequencers) >= len(sequencers) || 2*len(silentChains) > len(chains) {
		return false
	}
	if w.mayFoundSince.IsZero() {
		w.mayFoundSince = now
	}
	return now.Sub(w.mayFoundSince) >= foundingWait
}

// hearOracles passes the oracles' reports to the electorate. Anyone may run an oracle, so only one with a certificate
// is heard. It also passes on the operator's waivers.
func hearOracles(n *node.Node, e *electorate) {
	raftlog.OfferWaivers(n, func() *raftlog.Replica { return e.log }, func(name string) { e.witnesses.clear(name) })
	n.Mux.HandleFunc("GET "+protocol.SeenPath, func(w http.ResponseWriter, r *http.Request) {
		caller := ratelimit.CallingNode(r.Context())
		height, err := strconv.ParseUint(r.URL.Query().Get("height"), 10, 64)
		switch {
		case caller.Role != config.Oracle:
			w.WriteHeader(http.StatusForbidden)
		case err != nil:
			w.WriteHeader(http.StatusBadRequest)
		case n.PublicCall(r.Context(), func() { e.hearWitness(caller.Name, height, nil) }) != nil:
			w.WriteHeader(http.StatusServiceUnavailable)
		}
	})
}
