package machine

import (
	"testing"
	"time"

	"github.com/holiman/uint256"

	. "github.com/keelhaul/keelhaul/internal/chain/chaintest"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
)

// newBookingRig returns a node whose first block is complete and due, and has two payouts of which one is booked.
func newBookingRig(t *testing.T, hasTwin bool) (r *rig, booked *uint64) {
	r, booked = newPayingRig(t), new(uint64(1))
	r.UseCashbook(func() uint64 { return *booked })
	if hasTwin {
		r.FindTwin(&config.Topology{Nodes: []config.Node{{Name: standby, Role: config.ChainRole}}}, "ferrow")
	}
	r.OrderPayout(1, dave, uint256.NewInt(1))
	r.OrderPayout(1, dave, uint256.NewInt(10))
	r.deliver("a", &protocol.Ping{Closed: 1})
	r.Run(Slot + Tick)
	return r, booked
}

func TestALoneNodePutsOffAPayoutUntilItHasItsPage(t *testing.T) {
	r, booked := newBookingRig(t, false)
	Want(t, "the last block", r.sealed(), 1)
	Want(t, "what is credited", r.gainOf(dave), 1)
	*booked = 2
	r.seal()
	Want(t, "what is credited once the page has come", r.gainOf(dave), 11)
}

func TestATwinWaitsForAPageButBreaksNoPromiseForIt(t *testing.T) {
	for credited, comes := range map[int64]bool{11: true, 1: false} {
		r, booked := newBookingRig(t, true)
		r.runHearingSettlement(mostPageWait / 2)
		Want(t, "the last block while the page is awaited", r.sealed(), 0)
		if comes {
			*booked = 2
			r.Run(Tick)
		} else {
			r.runHearingSettlement(mostPageWait / 2)
		}
		Want(t, "the last block", r.sealed(), 1)
		Want(t, "what it credits", r.gainOf(dave), credited)
	}
}

func (r *rig) runHearingSettlement(d time.Duration) {
	for range d / Tick {
		r.SettlementStatus(0, 0)
		r.Run(Tick)
	}
}

func TestATwinThatIsCutOffFromSettlementWaitsOnForAPage(t *testing.T) {
	r, booked := newBookingRig(t, true)
	r.Run(2 * mostPageWait)
	r.runHearingSettlement(mostPageWait / 2)
	Want(t, "the last block while the page is awaited", r.sealed(), 0)
	*booked = 2
	r.Run(Tick)
	Want(t, "what is credited", r.gainOf(dave), 11)
}

// Guarantees: G26.
func TestNoCutFromSettlementStartsTheWaitForAPageAnew(t *testing.T) {
	r, _ := newBookingRig(t, true)
	for range 3 {
		r.runHearingSettlement(mostPageWait / 2)
		r.Run(2 * protocol.RelayAfter)
	}
	Want(t, "the last block", r.sealed(), 1)
}

// An earlier process of the node may have given results of the next block, which saw the payout.
func TestALoneNodeWithAnEVMWaitsForAPage(t *testing.T) {
	for comes, credited := range map[bool]uint64{true: 1, false: 0} {
		r, booked := newPayingRig(t), new(uint64(0))
		r.Genesis.Chains[0].UseEVM()
		r.UseCashbook(func() uint64 { return *booked })
		r.OrderPayout(1, dave, uint256.NewInt(1e9))
		r.deliver("a", &protocol.Ping{Closed: 1})
		r.Run(Slot + mostPageWait/2)
		Want(t, "the last block while the page is awaited", r.sealed(), 0)
		*booked = credited
		if r.Run(Tick); !comes {
			r.Run(mostPageWait)
		}
		Want(t, "the last block", r.sealed(), 1)
		Want(t, "its payouts", r.state.lastPayments().PayoutCount, credited)
	}
}
