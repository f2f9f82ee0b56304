package chains

import (
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/sequencer/admission"
)

// ClockLeads returns admission.Entry.ClockLeads. It leaves out the chains whose windows are closed, which admit nothing.
func (w *WindowChooser) ClockLeads(now time.Time, windows admission.BlockWindows) (leads []admission.ClockLead) {
	for chain, window := range windows.All {
		if window.First == 0 {
			continue
		}
		status := w.chains.links[chain].bestStatus(now)
		if leadMs := int64(status.ArrivalMs-status.DelayMs) - now.UnixMilli(); leadMs > protocol.ClockToleranceMs {
			leads = append(leads, admission.ClockLead{Chain: uint8(chain), Ms: uint64(leadMs)})
		}
	}
	return leads
}
