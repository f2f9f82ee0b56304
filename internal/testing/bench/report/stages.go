package report

import (
	"maps"
	"math"
	"slices"

	"github.com/keelhaul/keelhaul/internal/testing/history"
)

// A Stage is a part of the latency, as all the nodes of a role measured it. Noise is not left out.
type Stage struct {
	Role    string  `json:"role"`
	Name    string  `json:"name"`
	Samples uint64  `json:"samples"`
	P50Ms   float64 `json:"p50Ms"`
	P99Ms   float64 `json:"p99Ms"`
	P999Ms  float64 `json:"p999Ms"`
}

// A distribution sums one stage's buckets. The field within holds the cumulative count for each upper bound.
type distribution struct {
	within map[history.Time]float64
	all    float64
}

func (d *distribution) add(b history.Bucket, share float64) {
	if d.within == nil {
		d.within = map[history.Time]float64{}
	}
	if b.Within == 0 {
		d.all += share * float64(b.Count)
	} else {
		d.within[b.Within] += share * float64(b.Count)
	}
}

// ms returns the quantile at fraction, in milliseconds. It interpolates within a bucket, and never exceeds the last
// bound.
func (d *distribution) ms(fraction float64) float64 {
	rank := fraction * d.all
	lower := history.Time(0)
	for _, upper := range slices.Sorted(maps.Keys(d.within)) {
		if d.within[upper] >= rank {
			above := float64(upper-lower) * (rank - d.within[lower]) / (d.within[upper] - d.within[lower])
			return ms(lower + history.Time(above))
		}
		lower = upper
	}
	return ms(lower)
}

func (r *Report) addStages(distributions []distribution) {
	r.Stages = []Stage{}
	for i, d := range distributions {
		if stage := history.Stages[i]; d.all > 0 {
			r.Stages = append(r.Stages, Stage{
				string(stage.Role), stage.Name, uint64(math.Round(d.all)), d.ms(0.5), d.ms(0.99), d.ms(0.999),
			})
		}
	}
}
