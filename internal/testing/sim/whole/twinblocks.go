package whole

import (
	"bytes"
	"regexp"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
)

const sameBlocks rule = "the two nodes of a chain seal the same blocks (G28)"

// cutFromSettlement leaves a chain's node with its legs, but without word of the payouts.
var cutFromSettlement = fault{"cut from settlement", impaired, func(w *world, i *incident) {
	i.cut(linksBetween(i.nodes, w.of(config.Settlement)))
}}

// playTwinsApart lets a payout fall due while one node of a chain cannot hear of it, and then splits the chain. A node
// shows no block that settlement has not accepted, so the only sign of another block is the rebuild that follows it.
func (w *world) playTwinsApart(twins nodes) {
	before := twins.rebuilds()
	i := w.inject(cutFromSettlement, nodes{oneOf(w.random, twins...)})
	w.payOutOn(twins[0], w.money.payee)
	notice := time.Duration(protocol.NoticeMs(w.Genesis)) * time.Millisecond
	time.Sleep(between(w.random, notice/2, 3*notice))
	if w.heal(i); !w.settle() {
		return
	}
	w.rest()
	if w.splitChain(twins); !w.settle() {
		return
	}
	time.Sleep(w.finalBy(w.now()) - w.now())
	if w.settle() && twins.rebuilds() > before {
		w.judge.violate(sameBlocks, "one of %v has had to rebuild since %v", twins, i.began)
	}
}

var rebuildForLack = regexp.MustCompile(`will rebuild".* error="fetch block \d+: no intact copy`)

// rebuilds returns how many rebuilds the nodes' present processes have logged. It leaves out those for a block that the
// node never sealed, and that the keepers had pruned by the time that it could ask them.
func (all nodes) rebuilds() (count int) {
	for _, n := range all {
		count += bytes.Count(n.output.printed.Bytes(), []byte("msg=rebuilt "))
		if n.network.prunes {
			count -= len(rebuildForLack.FindAll(n.output.printed.Bytes(), -1))
		}
	}
	return count
}
