package chain

import (
	"bufio"
	"context"
	"io"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/rlp"

	"github.com/keelhaul/keelhaul/internal/chain/rpc"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/transport"
	"github.com/keelhaul/keelhaul/promise"
)

// The two nodes of an EVM chain may have different first blocks, and "earliest" must not depend on which one a gateway asks.

// twinWait is how long a node waits for the other to name its first block.
const twinWait = 500 * time.Millisecond

// offerFirstBlock serves the transfer protocol.FirstBlock to the chain's other node.
func (p *process) offerFirstBlock() {
	p.node.Transport.Offer(protocol.FirstBlock, func(asker config.Node, _ []byte, w io.Writer) error {
		if asker.ChainName() != p.node.ChainName() || p.engine == nil {
			return transport.ErrForbidden
		}
		ctx, cancel := context.WithTimeout(context.Background(), twinWait)
		defer cancel()
		kept, err := p.engine.Client.Kept(ctx)
		if err != nil {
			return err
		}
		first, err := p.disk.History.Earliest()
		if err != nil {
			return err
		}
		if p.disk.IsArchive() {
			first = 0 // Its engine answers for the blocks that its log lacks.
		}
		return rlp.Encode(w, rpc.Twin{First: max(first, promise.BlockNumber(kept.Blocks)), IsArchive: p.disk.IsArchive()})
	})
}

// twinAsker returns rpc.Source.AskTwin.
func (p *process) twinAsker() func(context.Context) (*rpc.Twin, bool) {
	var last atomic.Pointer[rpc.Twin]
	return func(ctx context.Context) (_ *rpc.Twin, hasTwin bool) {
		ctx, cancel := context.WithTimeout(ctx, twinWait)
		defer cancel()
		for _, name := range p.network.CurrentTopology().NodesOfChain(p.rules.Name) {
			if name == p.node.Name {
				continue
			}
			twin := new(rpc.Twin)
			if p.node.Transport.Fetch(ctx, name, protocol.FirstBlock, nil, func(in *bufio.Reader) error { return rlp.Decode(in, twin) }) == nil {
				last.Store(twin)
			}
			return last.Load(), true
		}
		return nil, false
	}
}
