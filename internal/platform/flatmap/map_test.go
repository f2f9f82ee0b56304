package flatmap

import (
	"maps"
	"math/rand/v2"
	"testing"
)

// The keys are few enough to recur, and enough for long runs of slots that wrap round the end of a shard.
func TestAgreesWithGosMap(t *testing.T) {
	var m Map[[20]byte, int]
	want, random := map[[20]byte]int{}, rand.New(rand.NewPCG(1, 1))
	for step := range 400_000 {
		key := [20]byte{0: byte(random.IntN(16)), 9: byte(random.IntN(16)), 19: byte(random.IntN(16))}
		m.Prefetch(&key)
		got, found := m.Get(&key)
		if value, there := want[key]; got != value || found != there {
			t.Fatalf("step %d: %v has %d, %t; want %d, %t", step, key, got, found, value, there)
		}
		if random.IntN(2) == 0 {
			m.Delete(&key)
			delete(want, key)
		} else {
			*m.Open(&key) += step
			want[key] += step
		}
		if step%100_000 == 99_999 {
			if !maps.Equal(maps.Collect(m.All()), want) {
				t.Fatalf("step %d: All differs", step)
			}
			m.Clear()
			clear(want)
		}
	}
}
