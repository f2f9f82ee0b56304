package settlement

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/promise"
)

func TestABlockHoldsAPayoutOnceWhateverItsTags(t *testing.T) {
	payout := func(nonce, tag uint64) []byte {
		return (&record.Action{Payout: &promise.Payout{Nonce: nonce}, Tag: tag}).Encode()
	}
	m := NewMachine(genesis.Default(time.Now()), nil)
	e := entry{Version: entryVersion, Actions: [][]byte{payout(0, 1), payout(0, 2), payout(0, 0), payout(1, 1)}}
	if m.Apply(raftlog.EntryID{Term: 1, Index: 1}, record.Encode(&e)); len(m.Open.Actions) != 2 {
		t.Errorf("the block holds %d actions for two payouts", len(m.Open.Actions))
	}
}
