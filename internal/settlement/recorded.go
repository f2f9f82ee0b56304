package settlement

import (
	"io"

	"github.com/keelhaul/keelhaul/internal/core/protobuf"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/transport"
	"github.com/keelhaul/keelhaul/internal/record/recordstore"
)

// offerRecorded serves protocol.RecordedTransfer.
func offerRecorded(t *transport.Transport, blocks *recordstore.Store) {
	t.Offer(protocol.RecordedTransfer, func(asker config.Node, argument []byte, w io.Writer) error {
		var want protocol.WantRecorded
		if asker.Role != config.Sequencer || protobuf.Decode(argument, &want) != nil || want.Count > protocol.MaxFrameRequests {
			return transport.ErrForbidden
		}
		statements, err := blocks.PromiseLog(want.First, uint64(want.Count))
		if err != nil {
			return err
		}
		return protobuf.Write(w, &protocol.Recorded{Statements: statements})
	})
}
