package sequencer

import (
	"time"

	"github.com/keelhaul/keelhaul/internal/admission"
	"github.com/keelhaul/keelhaul/internal/protocol"
)

// gate decides which of a chain's blocks may be promised now.
func (s *Sequencer) gate(chain int) admission.Gate {
	g, tuning := s.network.Genesis, s.network.Tuning
	sighting := s.chains[chain].best(s.now)
	if !sighting.Known {
		return admission.Gate{}
	}
	chainMs := int64(sighting.ArrivalMs - sighting.DelayMs)
	gate := admission.Gate{Known: sighting.Final, Due: max(g.BlockAt(chain, chainMs), sighting.Sealed)}
	for _, held := range sighting.Held {
		if held.Block <= gate.Due {
			gate.Held = append(gate.Held, held)
		}
	}
	// A chain whose blocks do not reach settlement would miss its deadlines, however quickly it takes legs.
	unsettled := time.Duration(chainMs-g.SealMs(chain, s.view.Chains[chain].Final+1)) * time.Millisecond
	if sighting.DelayMs > millis(tuning.LagLimit) || unsettled > s.halfGrace() {
		return gate
	}
	gate.First = max(g.BlockAt(chain, int64(sighting.ArrivalMs)+tuning.Cutoff.Milliseconds()), gate.Due) + 1
	untilSealMs := g.SealMs(chain, gate.First) - chainMs
	gate.SealHeight = s.view.Height + uint64((s.now.Sub(s.viewAt).Milliseconds()+untilSealMs)/g.SettlementBlockMs)
	return gate
}

// slot is what a request would meet on a chain now.
func (s *Sequencer) slot(chain int) protocol.Slot {
	gate := s.gate(chain)
	slot := s.book.Slot(chain, &gate)
	slot.Accepting = slot.Accepting && !s.stale()
	return slot
}
