package chains

import (
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
)

// peakSeconds is how long the suggested gas price stays up. The price falls at every cut-off, and whoever fills the
// blocks raises the price again a moment later. A wallet that was given the price of that moment would be refused.
const peakSeconds = 30

// A recentPeak tracks the highest value of the last peakSeconds. It is a ring with the highest value of each second.
type recentPeak [peakSeconds]struct {
	second int64
	value  uint64
}

// observe adds a value, and returns the peak.
func (p *recentPeak) observe(now time.Time, value uint64) uint64 {
	p.add(now.Unix(), value)
	peak, _ := p.highest(now)
	return peak
}

func (p *recentPeak) add(second int64, value uint64) {
	current := &p[second%peakSeconds]
	if current.second != second {
		current.second, current.value = second, 0
	}
	current.value = max(current.value, value)
}

func (p *recentPeak) highest(now time.Time) (peak uint64, second int64) {
	for _, earlier := range p {
		if isRecent(now, earlier.second) && (earlier.value > peak || earlier.value == peak && earlier.second > second) {
			peak, second = earlier.value, earlier.second
		}
	}
	return peak, second
}

func isRecent(now time.Time, second int64) bool {
	return second > now.Unix()-peakSeconds && second <= now.Unix()
}

// WithPeaks adds the peaks that are above their base fees to a report.
func (w *WindowChooser) WithPeaks(now time.Time, report *protocol.ChainStatusReport) *protocol.ChainStatusReport {
	for chain := range w.gasPricePeaks {
		if peak, second := w.gasPricePeaks[chain].highest(now); peak > w.book.Genesis().Chains[chain].BaseFee {
			report.PricePeaks = append(report.PricePeaks, protocol.PricePeak{Chain: uint8(chain), Price: peak, Second: uint64(second)})
		}
	}
	return report
}

// LearnPeaks takes a peer's peaks. They keep their times, so that no two replicas keep one alive.
func (w *WindowChooser) LearnPeaks(now time.Time, peaks []protocol.PricePeak) {
	for _, peak := range peaks {
		if int(peak.Chain) < len(w.gasPricePeaks) && isRecent(now, int64(peak.Second)) {
			w.gasPricePeaks[peak.Chain].add(int64(peak.Second), peak.Price)
		}
	}
}
