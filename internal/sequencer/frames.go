package sequencer

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/wire"
)

// A chain voids a leg whose signature or form is wrong, and the escrow then pays the beneficiary that the gateway has
// named. So a sequencer repeats the gateway's checks before a frame reaches the event loop.

// dropFalseFrames removes the frames that no honest gateway sends. It runs on the goroutine that reads from the peer.
// The later frames of the session are then out of order, so none of them enters the log either.
func (h *nodeHost) dropFalseFrames(_ string, messages []any) []any {
	return slices.DeleteFunc(messages, func(message any) bool {
		frame, isFrame := message.(*protocol.Submit)
		if !isFrame {
			return false
		}
		began := time.Now()
		err := checkFrame(h.Net.Genesis, frame.Requests)
		h.stages.check.Observe(time.Since(began).Seconds())
		if err != nil {
			h.Logger.Error("dropping a false frame; a gateway is faulty or compromised, and should be removed",
				"error", err)
		}
		return err != nil
	})
}

// checkFrame returns an error unless a frame consists of whole requests, whose transactions their chains will accept
// with the hashes and the senders that the frame names.
func checkFrame(g *genesis.Genesis, frame []byte) error {
	named, err := transactionsOf(frame)
	if err != nil {
		return err
	}
	copies := slices.Clone(named)
	recovered, errs := make([]*ethtx.Tx, len(named)), make([]error, len(named))
	for i := range copies {
		chain := g.ChainByID(copies[i].ChainID)
		if chain < 0 {
			return fmt.Errorf("a transaction is for the unknown chain %d", copies[i].ChainID)
		}
		if err := copies[i].Check(g.Chains[chain].BaseFee); err != nil {
			return err
		}
		recovered[i] = &copies[i]
	}
	ethtx.RecoverInParallel(recovered, errs)
	for i, tx := range recovered {
		if errs[i] != nil {
			return errs[i]
		}
		if tx.From != named[i].From || tx.Hash != named[i].Hash {
			return fmt.Errorf("the transaction %s of %s is named as %s of %s",
				tx.Hash, tx.From, named[i].Hash, named[i].From)
		}
	}
	return nil
}

// transactionsOf returns the transactions of all requests in a frame. The frame must end with a whole request, because
// the leader may join it to the next frame, which could complete a request that nobody has checked.
func transactionsOf(frame []byte) ([]ethtx.Tx, error) {
	txs := make([]ethtx.Tx, 0, min(protocol.CountRequests(frame), protocol.MaxFrameRequests))
	var request protocol.Request
	in := wire.Reader{Rest: frame}
	for count := 0; in.More(); count++ {
		if count == protocol.MaxFrameRequests {
			return nil, errors.New("a frame has too many requests")
		}
		protocol.ReadRequest(&in, &request)
		txs = append(txs, request.Txs...)
	}
	return txs, in.Err
}
