package intake

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/ethtx/txtest"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/node"
)

func decodedTransfer(t testing.TB, chainID uint64, changes ...func(*types.DynamicFeeTx)) ethtx.Tx {
	tx, err := ethtx.Decode(txtest.Raw(txtest.Transfer(chainID, 0, changes...)))
	if err != nil {
		t.Fatal(err)
	}
	return tx
}

func encodedRequest(txs ...ethtx.Tx) []byte {
	return protocol.AppendRequest(nil, &protocol.Request{Txs: txs, MaxBlocksAhead: 1})
}

func newTestChecker(g *genesis.Genesis) *Checker {
	return NewChecker(&node.Node{Net: &config.Network{Genesis: g}, Logger: slog.New(slog.DiscardHandler)})
}

// newWaryChecker returns a checker that checks the frames of "gateway" before it passes them on.
func newWaryChecker(g *genesis.Genesis) *Checker {
	c := newTestChecker(g)
	c.distrusted.Store("gateway", true)
	return c
}

// hasPassed waits for the end of a check.
func hasPassed(c *Check) bool {
	for c.Await() == CheckAwaited {
		time.Sleep(time.Millisecond)
	}
	return c.Await() == CheckPassed
}

func TestAGatewayCannotNameAFalseSender(t *testing.T) {
	g := genesis.Default(time.Now())
	valid := decodedTransfer(t, g.Chains[0].ChainID)
	falseSender, falseHash, unsigned := valid, valid, valid
	falseSender.From = common.Address{1}
	falseHash.Hash = common.Hash{1}
	unsigned.Raw = slices.Clone(valid.Raw)
	unsigned.Raw[len(unsigned.Raw)-common.HashLength] = 0xff // This makes s too large.
	tooLittleGas := decodedTransfer(t, valid.ChainID, func(tx *types.DynamicFeeTx) { tx.Gas-- })
	request := encodedRequest(valid)
	query := protocol.AppendRequest(nil, &protocol.Request{Kind: protocol.KindNonce})

	for name, frame := range map[string][]byte{
		"a false sender":               slices.Concat(request, query, encodedRequest(valid, falseSender)),
		"no blocks ahead":              protocol.AppendRequest(nil, &protocol.Request{Txs: []ethtx.Tx{valid}}),
		"a false hash":                 encodedRequest(falseHash),
		"no valid signature":           encodedRequest(unsigned),
		"a leg that its chain refuses": encodedRequest(tooLittleGas),
		"an unknown chain":             encodedRequest(decodedTransfer(t, 1)),
		"a request that is cut short":  request[:len(request)-1],
		"too many requests":            slices.Repeat(request, protocol.MaxFrameRequests+1),
	} {
		honest := &protocol.Submit{Requests: slices.Repeat(slices.Concat(request, query), protocol.MaxFrameRequests/2)}
		ack := &protocol.HeartbeatAck{}
		kept := newWaryChecker(g).Receive("gateway", []any{honest, &protocol.Submit{Requests: frame}, ack})
		if !slices.Equal(kept, []any{honest, ack}) {
			t.Errorf("of an honest frame, a frame with %s and another message, %d are kept", name, len(kept))
		}

		c := newTestChecker(g)
		unchecked := c.Receive("gateway", []any{honest, &protocol.Submit{Requests: frame}})
		c.CheckQueued()
		go c.run(t.Context()) // It must find both frames, since it blocks after a batch: this node has no event loop.
		for i, message := range unchecked {
			if hasPassed(message.(*UncheckedSubmit).Check) != (i == 0) {
				t.Errorf("beside the log, frame %d of an honest one and one with %s has the wrong result", i, name)
			}
		}
		if kept := c.Receive("gateway", []any{&protocol.Submit{Requests: frame}}); len(kept) > 0 {
			t.Errorf("a second frame with %s may enter the log", name)
		}
	}
	c := newTestChecker(g)
	if !hasPassed(c.Check([][]byte{request, query})) || hasPassed(c.Check([][]byte{request, encodedRequest(falseSender)})) {
		t.Error("the check of an inherited entry has the wrong result")
	}
}

func BenchmarkCheckFrame(b *testing.B) {
	const requests = 16
	g := genesis.Default(time.Now())
	frame := slices.Repeat(encodedRequest(decodedTransfer(b, g.Chains[0].ChainID)), requests)
	c := newWaryChecker(g)
	b.ReportAllocs()
	for b.Loop() {
		if len(c.Receive("gateway", []any{&protocol.Submit{Requests: frame}})) == 0 {
			b.Fatal("the frame is dropped")
		}
	}
}

func TestARequestOfRelease6StaysOutOfAnOlderLog(t *testing.T) {
	g := genesis.Default(time.Now())
	r := &protocol.Request{Txs: []ethtx.Tx{decodedTransfer(t, g.Chains[0].ChainID)}, MaxBlocksAhead: 1, ExpiresAtMs: 1, GatewayLeadMs: 1}
	for _, hasRelease6 := range []bool{false, true} {
		c := newWaryChecker(g)
		c.HasRelease6.Store(hasRelease6)
		if kept := c.Receive("gateway", []any{&protocol.Submit{Requests: protocol.AppendRequest(nil, r)}}); (len(kept) == 1) != hasRelease6 {
			t.Errorf("with release 6 %t, %d frames are kept", hasRelease6, len(kept))
		}
	}
}

func TestARequestOfRelease7StaysOutOfAnOlderLog(t *testing.T) {
	g := genesis.Default(time.Now())
	txs := []ethtx.Tx{decodedTransfer(t, g.Chains[0].ChainID)}
	for _, r := range []*protocol.Request{
		{Txs: txs, MaxBlocksAhead: 1, ArrivedMs: 1}, {Txs: txs, MaxBlocksAhead: 1, MayWait: true, Trial: new(protocol.Trial)},
	} {
		for _, hasRelease7 := range []bool{false, true} {
			c := newWaryChecker(g)
			c.HasRelease6.Store(true)
			c.HasRelease7.Store(hasRelease7)
			if kept := c.Receive("gateway", []any{&protocol.Submit{Requests: protocol.AppendRequest(nil, r)}}); (len(kept) == 1) != hasRelease7 {
				t.Errorf("with release 7 %t, %d frames are kept", hasRelease7, len(kept))
			}
		}
	}
}
