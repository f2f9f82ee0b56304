package recovery

import "slices"

// noteLeadMs is by how much a log must outlast a note to prevail over it. That allows for two machines' clocks.
const noteLeadMs = 60_000

// paused returns the IDs of the chains that were last known to be paused. A command may have run in another copy of the
// configuration, so a note counts only where the logs may end before it.
func (p *Plan) paused() (ids []uint64) {
	logged, untilMs := p.past().Paused(p.rules())
	for i, c := range p.rules().Chains {
		isPaused := slices.Contains(logged, c.ChainID)
		switch note, isNoted := p.record.notes.Pauses[c.Name]; {
		case p.hasEveryEntry(): // The logs then lack only a pause that was ordered while settlement was down.
			isPaused = isPaused || (note.Paused && note.TimeMs+noteLeadMs > untilMs)
		case isNoted && note.TimeMs+noteLeadMs > untilMs:
			isPaused = note.Paused
		case len(p.past().Logs) == 0: // Only the genesis names the pause, and a later promise shows that it has ended.
			isPaused = isPaused && p.record.state.Chains[i].Stated.Block == 0
		}
		if isPaused {
			ids = append(ids, c.ChainID)
		}
	}
	return ids
}
