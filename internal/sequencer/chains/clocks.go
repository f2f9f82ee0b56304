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
		if leadMs := clockLeadMs(now, &status); leadMs > 0 {
			leads = append(leads, admission.ClockLead{Chain: uint8(chain), Ms: leadMs})
		}
	}
	return leads
}

// clockLeadMs returns by how much a chain's clock is ahead of now, or 0 if that is within the tolerance.
func clockLeadMs(now time.Time, status *protocol.ChainStatus) uint64 {
	if leadMs := int64(status.ArrivalMs-status.DelayMs) - now.UnixMilli(); leadMs > protocol.ClockToleranceMs {
		return uint64(leadMs)
	}
	return 0
}
