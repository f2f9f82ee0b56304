package rulestest

import (
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/record"
)

// ChainTxOf returns a signed operator transaction about a chain, with the next nonce.
func (g *Game) ChainTxOf(kind record.OperatorTxKind, terms *record.ChainTerms) *record.Action {
	tx := &record.OperatorTx{Kind: kind, Nonce: g.Nonce(), Chain: terms}
	Must(g.T, tx.Sign(g.Genesis, OperatorKey))
	return &record.Action{OperatorTx: tx}
}

// AddSkerry ends a block that adds the chain skerry, with the ID 7, and returns its index.
func (g *Game) AddSkerry() int {
	g.EndBlock(g.ChainTxOf(record.AddChain, &record.ChainTerms{Name: "skerry", ChainID: 7, SlotMs: 250, GasLimit: 1e6, BaseFee: 1}))
	g.Config = g.Rules()
	g.Headers = append(g.Headers, protocol.StartHeader(g.Config, len(g.Headers)))
	return len(g.Headers) - 1
}
