package sim

import (
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/wire"
	"github.com/keelhaul/keelhaul/internal/gateway/forwarder"
	shell "github.com/keelhaul/keelhaul/internal/platform/node"
	"github.com/keelhaul/keelhaul/promise"
)

// A gatewayNode hosts a gateway's Forwarder. It has no disk.
type gatewayNode struct {
	*node
	*forwarder.Forwarder[attempt]
}

func (g *gatewayNode) startCore() shell.Actor {
	g.Forwarder = forwarder.New[attempt](g.node, g.random.Uint64())
	g.AwaitedChains = attempt.awaitedChains
	return g
}

func (g *gatewayNode) ready() bool {
	leader, _ := g.Leader()
	return leader != ""
}

func (g *gatewayNode) crash()           {}
func (g *gatewayNode) damage()          {}
func (g *gatewayNode) copyDisk() func() { return func() {} }

// Flush passes the Forwarder's results to the clients.
func (g *gatewayNode) Flush(now time.Time) {
	for _, result := range g.Forwarder.Flush(now) {
		g.clients.answered(result.Tag, &result.Outcome, receiptOf(&result))
	}
}

// receiptOf assembles the receipt in a result, or returns nil if the result has no promise.
func receiptOf(result *forwarder.Result[attempt]) *promise.Receipt {
	o := &result.Outcome
	if len(o.Statement) == 0 {
		return nil
	}
	signed := &result.Batches[o.Batch]
	var tree promise.Tree
	for hash := range slices.Chunk(signed.Tree, common.HashLength) {
		tree = append(tree, common.Hash(hash))
	}
	r := &promise.Receipt{Batch: signed.Batch, Signature: signed.Signature, Proof: o.Proof}
	if len(tree) > 0 {
		r.Proof = tree.Proof(int(o.Sequence()-r.Batch.FirstSequence), int(r.Batch.Count))
	}
	(&wire.Reader{Rest: o.Statement}).Statement(&r.Promise, o.Sequence())
	return r
}
