package workload

import (
	"os"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/testing/fuzztest"
)

func FuzzParse(f *testing.F) {
	for _, name := range []string{"smoke", "hot-blocks"} {
		text, err := os.ReadFile("../../../workloads/" + name + ".json")
		if err != nil {
			f.Fatal(err)
		}
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		fuzztest.LimitAllocations(t, text, func() {
			if w, err := Parse(text); err == nil {
				w.Shape(genesis.Default(time.Now()))
				w.PhaseAt(w.Duration())
			}
		})
	})
}
