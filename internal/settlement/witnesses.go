package settlement

import (
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/node"
	"github.com/keelhaul/keelhaul/internal/platform/ratelimit"
	"github.com/keelhaul/keelhaul/internal/platform/waiver"
)

// Members whose disks and anchors have all gone back, or are all new, cannot tell. The sequencers, chains and oracles
// can, and say how far they have seen the record. Any one of them may be the last that knows. So a unanimous election
// waits for each, however long, unless the operator or whoever runs a member waives it. Sequencers and oracles are the
// operator's, and are believed. A chain is somebody else's, and must show a protocol.Attestation. One that claims a later
// block without that counts as silent: it may lie, or its proof's certificate may have been revoked.

// An errSilent names the witnesses for which an election waits.
type errSilent []string

func (e errSilent) Error() string {
	return fmt.Sprintf("most members have restarted, and must learn from other nodes how far the record went; start %s, "+
		"each with its certificate, or if no member's disk was rolled back, run keelhaul admin waive %s; without the operator's key, restart one "+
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
	// cleared has the nodes that were believed or waived since the last call of forget.
	cleared []string
	// claims has the height that each node of a chain has reported since then. It is cleared only if a log goes as far.
	claims map[string]uint64
	// unchecked holds, by node of a chain, its newest attestation. It is checked only if it would stop an election.
	unchecked map[string]*protocol.Attestation
	furthest  protocol.Witnessed // the highest block that is believed
}

func newWitnesses(topology *config.Topology, rules func() *genesis.Genesis, isGenuine func(*protocol.Attestation) bool) *witnesses {
	return &witnesses{
		topology: topology, rules: rules, isGenuine: isGenuine,
		claims: map[string]uint64{}, unchecked: map[string]*protocol.Attestation{},
	}
}

// hear notes a node's report, and returns whether it is that node's first. The attestation may be nil.
func (w *witnesses) hear(name string, height uint64, attestation *protocol.Attestation) (isFirst bool) {
	if n, _ := w.topology.Node(name); n.Role == config.Sequencer || n.Role == config.Oracle {
		w.believe(protocol.Witnessed{Height: height, By: name})
		return w.clear(name)
	}
	if attestation != nil { // A chain saves each attestation before it acts on the block, so any later block is made up.
		w.unchecked[name], height = attestation, attestation.Height
	}
	_, wasHeard := w.claims[name]
	w.claims[name] = height
	return !wasHeard
}

// clear ends the wait for a node, and reports whether there was one.
func (w *witnesses) clear(name string) bool {
	isNew := !slices.Contains(w.cleared, name)
	if isNew {
		w.cleared = append(w.cleared, name)
	}
	return isNew
}

// waiveAtStart takes the nodes of --waive.
func (w *witnesses) waiveAtStart(names []string) error {
	for _, name := range names {
		if _, isListed := w.topology.Node(name); !isListed && !slices.Contains(w.chains(), name) {
			return fmt.Errorf("--waive names %q, which is no chain, and no node in network.toml", name)
		}
	}
	w.waivedAtStart = names
	return nil
}

// forget makes the next election hear every node anew, since the record may have gone on. It ends the operator's waivers.
func (w *witnesses) forget() {
	w.cleared = nil
	clear(w.claims)
}

// noteElected ends all that held for one election.
func (w *witnesses) noteElected() {
	w.forget()
	w.waivedAtStart = nil
}

// notAwaited returns the nodes that this member has heard or does without, if its log ends with the given block.
func (w *witnesses) notAwaited(reach uint64) []string {
	names := slices.Concat(w.cleared, w.waivedAtStart)
	for _, name := range slices.Sorted(maps.Keys(w.claims)) {
		if w.claims[name] <= max(reach, w.furthest.Height) {
			names = append(names, name)
		}
	}
	return names
}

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
func (w *witnesses) silent(reports map[string]*protocol.DiskReport, reach uint64) []string {
	names := slices.Concat(w.topology.Names(config.Sequencer), w.topology.Names(config.Oracle))
	for _, chain := range w.chains() {
		names = append(names, w.topology.WitnessesOfChain(chain)...)
	}
	cleared := w.notAwaited(reach)
	for _, report := range reports {
		cleared = append(cleared, report.Cleared...)
	}
	return slices.DeleteFunc(names, func(name string) bool { return slices.Contains(cleared, name) })
}

// check returns why a log that ends with the given block may not win a unanimous election, or nil.
func (w *witnesses) check(reports map[string]*protocol.DiskReport, reach uint64) error {
	if w.weighChains(reach); w.furthest.Height > reach {
		return errBehind(w.furthest, reach)
	}
	if silent := w.silent(reports, reach); len(silent) > 0 {
		return errSilent(silent)
	}
	return nil
}

// hearOracles passes the oracles' reports to the electorate. Anyone may run an oracle, so only one with a certificate
// is heard. It also passes on the operator's waivers.
func hearOracles(n *node.Node, e *electorate) {
	waiver.Offer(n, e.log.Leader, func(name string) { e.witnesses.clear(name) })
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
