package report

import (
	"math"
	"math/bits"

	"github.com/keelhaul/keelhaul/internal/testing/history"
)

// precisionBits makes a bucket at most 1/256 of its value wide.
const precisionBits = 8

// A Histogram counts durations in buckets of equal relative width. The zero value is empty.
type Histogram struct {
	buckets []uint32
	count   uint64
	max     history.Time
}

// Add counts one duration. Its bucket is chosen by its magnitude and its leading precisionBits+1 bits.
func (h *Histogram) Add(span history.Time) {
	shift := max(0, bits.Len64(uint64(span))-precisionBits-1)
	bucket := shift<<precisionBits + int(span>>shift)
	if missing := bucket + 1 - len(h.buckets); missing > 0 {
		h.buckets = append(h.buckets, make([]uint32, missing)...)
	}
	h.buckets[bucket]++
	h.count++
	h.max = max(h.max, span)
}

// Ms returns the quantile at fraction, in milliseconds. It rounds up to the top of a bucket, so it is never too low.
func (h *Histogram) Ms(fraction float64) float64 {
	rank := uint64(math.Ceil(fraction * float64(h.count)))
	seen := uint64(0)
	for bucket, count := range h.buckets {
		seen += uint64(count)
		if seen >= rank {
			shift := max(0, bucket>>precisionBits-1)
			top := history.Time(bucket-shift<<precisionBits+1)<<shift - 1
			return ms(min(top, h.max))
		}
	}
	return 0
}

func (h *Histogram) percentiles() map[string]float64 {
	return map[string]float64{"p50": h.Ms(0.5), "p99": h.Ms(0.99), "p999": h.Ms(0.999), "max": h.Ms(1)}
}

func ms(span history.Time) float64 { return float64(span) / 1000 }
