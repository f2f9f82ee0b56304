package sequencer

import (
	"reflect"
	"testing"

	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/ethtx/txtest"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/sequencer/admission"
)

func TestAChainIsSentOnlyItsOwnTransactionsFromTheLog(t *testing.T) {
	own, other := txtest.Raw(txtest.Transfer(7, 0)), txtest.Raw(txtest.Transfer(8, 0))
	bundle := protocol.Request{MaxBlocksAhead: 1, Txs: []ethtx.Tx{{Raw: other}, {Raw: own}}}
	frame := protocol.AppendRequest(nil, &bundle)
	frame = protocol.AppendRequest(frame, &protocol.Request{Kind: protocol.KindNonce})
	entry := admission.Entry{Frames: [][]byte{frame}}
	if got := transactionsIn(entry.Encode(), 7); !reflect.DeepEqual(got, [][]byte{own}) {
		t.Fatalf("got %x, want only %x", got, own)
	}
}
