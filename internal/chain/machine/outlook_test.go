package machine

import (
	"testing"

	"github.com/holiman/uint256"

	. "github.com/keelhaul/keelhaul/internal/chain/chaintest"
	"github.com/keelhaul/keelhaul/internal/core/payments"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/promise"
)

func TestAnOutlookVouchesOnlyForPaymentsThatAreAnnouncedAndBooked(t *testing.T) {
	r, booked := newPayingRig(t), new(uint64(0))
	r.UseCashbook(func() uint64 { return *booked })
	r.OrderPayout(1, dave, uint256.NewInt(1))
	r.runWithAnnouncements(StatusInterval, 0)
	r.Legs(3, 0, Alice.Pay(0))
	Want(t, "the open blocks", len(r.Outlook().Blocks), 3)
	Want(t, "the certain blocks while a page is missing", r.Outlook().Certain, 1)
	*booked = 1
	Want(t, "the certain blocks", r.Outlook().Certain, 2)
	foreseen := r.Outlook().Blocks[0].Header.Payments
	Want(t, "the foreseen payouts", len(payments.Decode(foreseen).Payouts), 1)

	r.deliver("a", &protocol.Ping{SettlementHeight: 1, Closed: 1})
	r.Run(Slot + Tick)
	Want(t, "the sealed payments", r.state.Block(1).Header.Payments, foreseen)
	Want(t, "the certain blocks while block 2 is not announced", r.Outlook().Certain, 1)
}

func TestANodeThatIsFarBehindHasAnEmptyOutlook(t *testing.T) {
	r := newPayingRig(t)
	for closed, blocks := range map[promise.BlockNumber]int{maxOpenBlocks - 1: maxOpenBlocks, 50_000: 0} {
		r.state.closed = closed
		Want(t, "the blocks", len(r.Outlook().Blocks), blocks)
	}
}
