package harness

import (
	"slices"
	"testing"

	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/testing/devnet"
	"github.com/keelhaul/keelhaul/promise"
)

// HiddenLike returns a receipt that the network in dir has signed, for a position that stayed empty in another's block.
func HiddenLike(t *testing.T, dir string, model *promise.Receipt, position promise.Position) *promise.Receipt {
	network, err := config.Load(devnet.ConfigDir(dir))
	Must(t, err)
	key, err := network.SigningKey("sequencer-1")
	Must(t, err)
	p := model.Promise
	p.Legs = slices.Clone(p.Legs)
	p.Legs[0].Position = position
	r := &promise.Receipt{Promise: p, Batch: promise.Batch{FirstSequence: p.Sequence, Count: 1, Root: p.Hash()}}
	r.Signature, err = network.Genesis.Domain().Sign(r.Batch, key)
	Must(t, err)
	return r
}
