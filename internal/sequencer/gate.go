package sequencer

import (
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/sequencer/admission"
)

// maxLead bounds how much earlier than usual a block may close. A chain that would need more gets no promises.
// An override relies on this bound to know which blocks may hold a promise.
const maxLead = 2 * time.Second

// gate decides which of a chain's blocks may be promised by an entry whose commit takes commitLead longer than usual.
func (s *Sequencer) gate(chain int, commitLead time.Duration) admission.BlockWindow {
	g, tuning := s.network.Genesis, s.network.Tuning
	link := &s.chains[chain]
	sighting := link.best(s.now)
	if !sighting.Known || s.view == nil {
		return admission.BlockWindow{}
	}
	chainMs := int64(sighting.ArrivalMs - sighting.DelayMs)
	gate := admission.BlockWindow{Known: sighting.Final, Due: max(g.BlockAt(chain, chainMs), sighting.Sealed)}
	for _, held := range sighting.Held {
		if held.Block <= gate.Due {
			gate.Held = append(gate.Held, held)
		}
	}
	// A chain whose blocks do not reach settlement would miss its deadlines, however quickly it takes legs.
	unsettled := time.Duration(chainMs-g.SealMs(chain, s.view.Chains[chain].Final+1)) * time.Millisecond
	if link.disconnected() || sighting.DelayMs > millis(tuning.LagLimit) || unsettled > s.halfGrace() {
		return gate
	}

	// The measured delay is that of earlier legs. A burst that was admitted since then has yet to show in it.
	backlog := s.backlogTime(chain, &sighting)
	if backlog+commitLead > maxLead {
		return gate
	}
	arrivalMs := max(int64(sighting.ArrivalMs), chainMs+backlog.Milliseconds())
	gate.First = max(g.BlockAt(chain, arrivalMs+(commitLead+tuning.Cutoff).Milliseconds()), gate.Due) + 1
	untilSealMs := g.SealMs(chain, gate.First) - chainMs
	gate.SealHeight = s.view.Height + uint64((s.now.Sub(s.viewAt).Milliseconds()+untilSealMs)/g.SettlementBlockMs)

	delay := max(elapsed(link.lastAlive(), s.now), backlog+commitLead, time.Duration(sighting.DelayMs)*time.Millisecond)
	gate.Healthy = delay <= tuning.SilenceLimit && unsettled <= tuning.FinalityLimit
	return gate
}

// backlogTime returns how long a chain may need for the legs that it has not acknowledged.
func (s *Sequencer) backlogTime(chain int, sighting *protocol.ChainStatus) time.Duration {
	legs, bytes := s.book.Backlog(chain, acknowledged(sighting))
	tuning := &s.network.Tuning
	forLegs := time.Duration(legs) * time.Second / time.Duration(tuning.ChainLegsPerSecond)
	forBytes := time.Duration(bytes>>10) * time.Second / time.Duration(tuning.ChainMiBPerSecond<<10)
	return max(forLegs, forBytes)
}

// acknowledged returns how far a chain is known to have come in its stream of legs.
func acknowledged(sighting *protocol.ChainStatus) protocol.Cursor {
	cursor := protocol.Cursor{Block: sighting.Sealed + 1}
	for _, held := range sighting.Held {
		if held.Compare(cursor) > 0 {
			cursor = held
		}
	}
	return cursor
}

// slot is what a request would meet on a chain now.
func (s *Sequencer) slot(chain int) protocol.OpenSlot {
	var commitLead time.Duration
	if s.leadership != nil {
		commitLead = s.leadership.commitLead
	}
	gate := s.gate(chain, commitLead)
	slot := s.book.Slot(chain, &gate)
	slot.Accepting = slot.Accepting && !s.stale()
	if !slot.Accepting {
		slot.MaxPenalty.Clear()
	}
	slot.SuggestedGasPrice = s.chains[chain].suggestion.observe(s.now, slot.SuggestedGasPrice)
	return slot
}

// peakSeconds is how long the suggested gas price stays up. The price falls at every cut-off, and whoever fills the
// blocks raises it again a moment later. A wallet that was told the price of that moment would be refused.
const peakSeconds = 30

// A recentPeak is the highest value of the last peakSeconds.
type recentPeak [peakSeconds]struct {
	second int64
	value  uint64
}

// observe adds a value, and returns the peak.
func (p *recentPeak) observe(now time.Time, value uint64) (peak uint64) {
	second := now.Unix()
	current := &p[second%peakSeconds]
	if current.second != second {
		current.second, current.value = second, 0
	}
	current.value = max(current.value, value)
	for _, earlier := range p {
		if earlier.second > second-peakSeconds && earlier.second <= second {
			peak = max(peak, earlier.value)
		}
	}
	return peak
}
