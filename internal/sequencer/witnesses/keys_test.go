package witnesses

import (
	"log/slog"
	"testing"
	"testing/synctest"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
)

func TestAPeersLastKeyOutlastsARestartUnlessThePeerIsRevoked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir, quiet := t.TempDir(), slog.New(slog.DiscardHandler)
		voucherOf := func(secret byte) *protocol.Voucher {
			return &protocol.Voucher{Sequence: 5, Tag: new(NewVoucherKey(common.Hash{secret})).Tag(5, protocol.Basis{})}
		}
		keys := OpenVoucherKeys(VoucherKey{}, dir, quiet)
		for _, secret := range []byte{1, 2} {
			keys.Learn("peer", common.Hash{secret})
			synctest.Wait()
		}
		keys = OpenVoucherKeys(VoucherKey{}, dir, quiet)
		if !keys.HaveMade(voucherOf(2), nil) {
			t.Error("the key is lost")
		}
		if keys.HaveMade(voucherOf(1), nil) || keys.HaveMade(voucherOf(2), []string{"peer"}) {
			t.Error("a key counts that was replaced, or whose sequencer was removed")
		}
	})
}
