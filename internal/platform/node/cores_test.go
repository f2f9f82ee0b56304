package node

import (
	"testing"

	"golang.org/x/sys/unix"

	"github.com/keelhaul/keelhaul/internal/platform/config"
)

func TestOnlyALargeHostIsDividedAndWithinTheAllowedCores(t *testing.T) {
	span := func(first, end int) (set unix.CPUSet) {
		for core := first; core < end; core++ {
			set.Set(core)
		}
		return set
	}
	for _, c := range []struct{ allowed, sequencers, gateways, others unix.CPUSet }{
		{span(0, 16), span(0, 16), span(0, 16), span(0, 16)},
		{span(8, 40), span(8, 18), span(18, 40), span(28, 40)},
	} {
		if coresOf(config.Sequencer, c.allowed) != c.sequencers || coresOf(config.Gateway, c.allowed) != c.gateways ||
			coresOf(config.ChainRole, c.allowed) != c.others {
			t.Errorf("%d cores are divided wrongly", c.allowed.Count())
		}
	}
}
