package settlement

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/node"
	"github.com/keelhaul/keelhaul/internal/platform/ratelimit"
)

// Members whose disks and anchors have all gone back, or are all new, cannot tell. The sequencers, chains and oracles can,
// and say how far they have seen the record. So a unanimous election waits for every one of them that runs. Sequencers
// and oracles are the operator's, and are believed. A chain is somebody else's, and must show a protocol.Attestation.

const (
	// sequencerWait is how long the members wait for the sequencers before the chains alone will do. An operator must
	// not stop its penalties by staying away.
	sequencerWait = 15 * time.Second
	// stragglerWait is how much longer they wait for all other witnesses. A running node takes up to 2 s to give up its
	// link to a machine that has lost power, and to dial again.
	stragglerWait = 3 * time.Second
)

var errAwaitsWitnesses = errors.New("most members have restarted, and must learn from other nodes how far the record " +
	"went; start most of the sequencers, or half of the chains")

func errBehind(known protocol.Witnessed, reach uint64) error {
	return fmt.Errorf("the best log ends with block %d, but later ones are known to %s, so disks were rolled back "+
		"or have lost data; %s", reach, known.By, recoverAdvice)
}

// witnesses is what the other roles have told a member since it started.
type witnesses struct {
	sequencers, chains, oracles []string
	isGenuine                   func(*protocol.Attestation) bool

	since       time.Time
	enoughSince time.Time         // when the witnesses that an election needs had been heard, or zero
	seen        map[string]uint64 // by name, the highest block that a node has reported
	// unchecked holds, by chain, its newest attestation. It is checked only if it would stop an election.
	unchecked map[string]*protocol.Attestation
	furthest  protocol.Witnessed // the highest block that is believed
}

func newWitnesses(topology *config.Topology, isGenuine func(*protocol.Attestation) bool, now time.Time) *witnesses {
	return &witnesses{
		sequencers: topology.Names(config.Sequencer),
		chains:     topology.Names(config.ChainRole),
		oracles:    topology.Names(config.Oracle),
		isGenuine:  isGenuine,
		since:      now,
		seen:       map[string]uint64{},
		unchecked:  map[string]*protocol.Attestation{},
	}
}

// hear notes a node's report, and returns whether it is that node's first. The attestation may be nil.
func (w *witnesses) hear(name string, height uint64, attestation *protocol.Attestation) (isFirst bool) {
	before, hasSpoken := w.seen[name]
	w.seen[name] = max(before, height)
	if slices.Contains(w.sequencers, name) || slices.Contains(w.oracles, name) {
		w.believe(protocol.Witnessed{Height: height, By: name})
	} else if attestation != nil {
		w.unchecked[name] = attestation
	}
	return !hasSpoken
}

func (w *witnesses) believe(block protocol.Witnessed) {
	if block.Height > w.furthest.Height {
		w.furthest = block
	}
}

// weighChains decides which of the chains' reports of blocks after reach are believed. A chain of release 1 has no
// attestation, so a bare report counts too, if most of several chains agree.
func (w *witnesses) weighChains(reach uint64) {
	var heights []uint64
	for _, name := range w.chains {
		heights = append(heights, w.seen[name])
	}
	if slices.Sort(heights); len(heights) > 2 {
		w.believe(protocol.Witnessed{Height: heights[(len(heights)-1)/2], By: "most chains"})
	}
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

// check returns why a log that ends with the given block may not win a unanimous election, or nil.
func (w *witnesses) check(now time.Time, reach uint64) error {
	if w.weighChains(reach); w.furthest.Height > reach {
		return errBehind(w.furthest, reach)
	}
	if !w.hasEnough(now) {
		return errAwaitsWitnesses
	}
	if w.enoughSince.IsZero() {
		w.enoughSince = now
	}
	all := slices.Concat(w.sequencers, w.chains, w.oracles)
	if w.heard(all) < len(all) && now.Sub(w.enoughSince) < stragglerWait {
		return errAwaitsWitnesses
	}
	return nil
}

// hasEnough reports whether the witnesses have been heard without which there is no election.
func (w *witnesses) hasEnough(now time.Time) bool {
	hasSequencers := 2*w.heard(w.sequencers) > len(w.sequencers)
	hasChains := 2*w.heard(w.chains) >= len(w.chains)
	knowsABlock := func(name string) bool { return w.seen[name] > 0 } // On an empty disk it would not.
	if hasSequencers && slices.ContainsFunc(w.sequencers, knowsABlock) {
		return true
	}
	return hasChains && (hasSequencers || now.Sub(w.since) >= sequencerWait)
}

// heard counts those of the nodes that have reported.
func (w *witnesses) heard(names []string) (count int) {
	for _, name := range names {
		if _, hasSpoken := w.seen[name]; hasSpoken {
			count++
		}
	}
	return count
}

// hearOracles passes the oracles' reports to the electorate. Anyone may run an oracle, so only one with a certificate
// is heard.
func hearOracles(n *node.Node, e *electorate) {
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
