package sequencer

import (
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
)

// withSigners gives replica i the key {i + 1}, and makes settlement list those in *active.
func (c *cluster) withSigners(active *[]common.Address) {
	for i, r := range c.replicas {
		r.SignAs(common.Address{byte(i + 1)})
	}
	height := uint64(1)
	var listed []common.Address
	c.loses = func(e envelope) bool {
		if status, isStatus := e.message.(*protocol.SettlementStatus); isStatus {
			if !slices.Equal(listed, *active) {
				listed, height = *active, height+1
			}
			status.Signers, status.Height = listed, height
		}
		return false
	}
}

func TestAKeyThatIsListedAgainNeedsNoRestart(t *testing.T) {
	c, all := newCluster(t), []common.Address{{1}, {2}, {3}}
	var active []common.Address
	c.withSigners(&active)
	for _, active = range [][]common.Address{all, nil, all} {
		if c.run(3 * time.Second); c.serves() != (active != nil) {
			t.Fatalf("with the signers %v, a replica serves: %t", active, c.serves())
		}
	}
}

func TestWhoeverWinsAnElectionTheOnlyActiveKeyServesInTime(t *testing.T) {
	for i := range 3 {
		c := newCluster(t)
		for _, r := range c.replicas {
			c.start(r)
		}
		c.withSigners(&[]common.Address{{byte(i + 1)}})
		if c.run(3 * time.Second); !c.replicas[i].Serving() {
			t.Errorf("%s does not serve within G17's 3 s", c.replicas[i].name)
		}
	}
}
