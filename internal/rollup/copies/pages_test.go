package copies

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/page"
	"github.com/keelhaul/keelhaul/internal/core/payments"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/rollup/pagestore"
	"github.com/keelhaul/keelhaul/promise"
)

func TestACopyTakesNoPayoutAndNoCheckpointAheadOfItsCashbook(t *testing.T) {
	for name, isFinal := range map[string]bool{"from the feed": false, "from a repair": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := newSource(t)
				s.reported.Store(new(protocol.Copied))
				c := s.keeperConfig()
				c.Pages = pagestore.New(pagestore.Config{})
				first := s.seal()
				s.payments = (&payments.Payments{PayoutCount: 1, Payouts: make([]promise.Payout, 1)}).Encode()
				paying := s.seal()
				p := Progress{Generation: 1, Sealed: paying.Number}
				if isFinal {
					s.saved.Store(new(s.head))
					p.Final, p.Checkpoint = paying, paying.Number
				}
				s.feed.Publish(p)
				k, stop := runKeeper(t, c)
				defer stop()

				time.Sleep(time.Minute)
				if k.store.Find(paying) != nil || k.checkpoint.Load() > 0 {
					t.Fatal("the copy has a payout without the ledger that made it")
				}
				if got := s.reported.Load().Last; !isFinal && got != first.Number {
					t.Fatalf("the keeper reports block %d, and not the one before the payout", got)
				}

				c.Pages.Note(pagestore.Mark{Height: 1, Chains: []page.Chain{{Final: p.Final.Number, Payouts: 1}}})
				time.Sleep(time.Second)
				if k.store.Find(paying) == nil || k.checkpoint.Load() != uint64(p.Checkpoint) {
					t.Fatal("the copy has not followed its cashbook")
				}
			})
		})
	}
}
