package gateway

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/valyala/fastjson"

	"github.com/keelhaul/keelhaul/internal/core/ethtx/txtest"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/wire"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/platform/node"
	"github.com/keelhaul/keelhaul/promise"
)

// BenchmarkPlainRequest takes requests from their parsed parameters to their receipts, with 128 under way. The leader only sends
// heartbeats, and the answers are made in memory.
func BenchmarkPlainRequest(b *testing.B) {
	s := newTestNetwork(b)
	s.stopGateway()
	statement := wire.AppendStatement(nil, &promise.Promise{Legs: make([]promise.Leg, 1)})
	answers, started := make(chan *protocol.Answer, 1024), make(chan *gateway)
	s.start("gateway-1", config.Gateway, func(ctx context.Context, n *node.Node) error {
		g := newGateway(n)
		g.SendNow = func(_ string, frame any) bool {
			f := frame.(*protocol.Submit)
			a := &protocol.Answer{Incarnation: f.Incarnation, Session: f.Session, Frame: f.Frame}
			a.Outcomes = make([]protocol.Outcome, protocol.CountRequests(f.Requests))
			a.Batches = []protocol.SignedBatch{{Batch: promise.Batch{Count: 1}}}
			for i := range a.Outcomes {
				a.Outcomes[i].Statement = statement
			}
			answers <- a
			return true
		}
		n.Status = func() (bool, map[string]any) {
			leader, _ := g.Leader()
			return true, map[string]any{"following": leader}
		}
		started <- g
		return n.Run(ctx, g)
	})
	g := <-started
	s.startLeader("sequencer-1", &fakeLeader{epoch: 1})
	go func() {
		for a := range answers {
			g.node.Do(func(now time.Time) { g.Receive(now, "sequencer-1", a) })
		}
	}()
	defer close(answers)

	params := fastjson.MustParse(bundle(quoted(txtest.Transfer(ferrow, 0)))).GetArray()
	var underWay sync.WaitGroup
	reply := func(result any, err error) {
		if err != nil {
			panic(err)
		}
		result.(jsonrpc.Reusable).Release()
		underWay.Done()
	}
	b.ReportAllocs()
	for i := 1; b.Loop(); i++ {
		underWay.Add(1)
		must(g.promiseMethod(context.Background(), params))(reply)
		if i%128 == 0 {
			underWay.Wait()
		}
	}
	underWay.Wait()
}
