package settlement

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/config"
)

// Members whose disks and anchors have all gone back, or are all new, cannot tell. The sequencers and chains can, and say
// in each question how far they have seen the record. So a unanimous election waits for them.

// sequencerWait is how long the members wait for the sequencers before the chains alone will do. A chain's disk notes the
// height only now and then, so it notices less. But an operator must not stop its penalties by staying away.
const sequencerWait = 15 * time.Second

var errAwaitsWitnesses = errors.New("most members have restarted, and must learn from other nodes how far the record " +
	"went; start most of the sequencers, or half of the chains")

// witnesses is what the sequencers and chains have told a member since it started.
type witnesses struct {
	sequencers, chains []string
	since              time.Time
	seen               map[string]uint64 // by name, the highest block that a node has reported
}

func newWitnesses(topology *config.Topology, now time.Time) *witnesses {
	return &witnesses{
		sequencers: topology.Names(config.Sequencer),
		chains:     topology.Names(config.ChainRole),
		since:      now,
		seen:       map[string]uint64{},
	}
}

// hear notes a node's report, and returns whether it is that node's first.
func (w *witnesses) hear(name string, height uint64) (isFirst bool) {
	before, hasSpoken := w.seen[name]
	w.seen[name] = max(before, height)
	return !hasSpoken
}

// check returns why a log that ends with the given block may not win a unanimous election, or nil. The chains belong to
// others, so one of them alone neither stops an election nor holds it up.
func (w *witnesses) check(now time.Time, reach uint64) error {
	sequencersAhead, chainsAhead := w.beyond(w.sequencers, reach), w.beyond(w.chains, reach)
	if len(sequencersAhead) > 0 || len(chainsAhead) > 1 {
		return fmt.Errorf("the best log ends with block %d, but later ones are known to %s, so disks were rolled back "+
			"or have lost data; %s", reach, strings.Join(append(sequencersAhead, chainsAhead...), ", "), recoverAdvice)
	}
	hasSequencers := 2*w.heard(w.sequencers) > len(w.sequencers)
	hasChains := 2*w.heard(w.chains) >= len(w.chains)
	switch {
	case hasSequencers && len(w.beyond(w.sequencers, 0)) > 0: // On empty disks they would know nothing.
		return nil
	case hasChains && (hasSequencers || now.Sub(w.since) >= sequencerWait):
		return nil
	}
	return errAwaitsWitnesses
}

// beyond returns those of the nodes that have seen a block after height.
func (w *witnesses) beyond(names []string, height uint64) (ahead []string) {
	for _, name := range names {
		if w.seen[name] > height {
			ahead = append(ahead, name)
		}
	}
	return ahead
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
