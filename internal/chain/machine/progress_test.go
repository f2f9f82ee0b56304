package machine

import (
	"fmt"
	"testing"
	"time"

	. "github.com/keelhaul/keelhaul/internal/chain/chaintest"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
)

func TestTheWaitForFinalityIsTheSameForEverySlot(t *testing.T) {
	for _, slotMs := range []int64{200, 2000, 30_000} {
		g := genesis.Default(GenesisTime)
		g.Chains[0].SlotMs = slotMs
		for _, wait := range []int64{1, 8} {
			now := time.UnixMilli(g.SealMs(0, 101) + wait*g.SettlementBlockMs)
			p := Progress{Genesis: g, Final: 100, Sealed: g.BlockAt(0, now.UnixMilli())}
			Want(t, fmt.Sprint("the wait with slots of ", slotMs), p.FinalityWait(now), wait)
			p.Final = p.Sealed
			Want(t, "the wait once all is final", p.FinalityWait(now), 0)
		}
	}
}
