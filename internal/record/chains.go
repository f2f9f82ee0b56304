package record

import (
	"bytes"
	"encoding/binary"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/promise"
)

// ChainTerms are the parameters of an operator transaction that adds, changes or removes a chain. RemoveChain reads only
// the name, and SetChain also the next two fields.
type ChainTerms struct {
	Name string
	// If GasLimit is 0, or FeeRecipient is nil, SetChain leaves that parameter as it is.
	GasLimit     uint64
	FeeRecipient *common.Address `rlp:"nil"`

	ChainID, BaseFee uint64
	SlotMs, OffsetMs uint32
	Engine           genesis.Engine
	// These came with release 6.
	FeeSharePercent            uint64      `rlp:"optional"`
	BroughtRoot, BroughtDigest common.Hash `rlp:"optional"`
	// BroughtNumber came with release 7.
	BroughtNumber promise.BlockNumber `rlp:"optional"`
}

// Chain returns the chain that AddChain registers, without its start.
func (t *ChainTerms) Chain() genesis.Chain {
	c := genesis.Chain{
		Name: t.Name, ChainID: t.ChainID, GasLimit: t.GasLimit, BaseFee: t.BaseFee,
		SlotMs: int64(t.SlotMs), OffsetMs: int64(t.OffsetMs), Engine: t.Engine,
		FeeSharePercent: t.FeeSharePercent, BroughtRoot: t.BroughtRoot, BroughtDigest: t.BroughtDigest,
		BroughtNumber: t.BroughtNumber,
	}
	c.Unfunded = c.HasBroughtState()
	if t.FeeRecipient != nil {
		c.FeeRecipient = *t.FeeRecipient
	}
	return c
}

const completePrefix = "complete"

// Complete returns an action that, like Hold, only settlement itself puts in a block. It says that with this block the
// record has every promise that the sequencers made before they knew the block of that height. So it also shows
// that their log was still moving after that block.
func Complete(height uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte(completePrefix), height)
}

// CompleteAt returns the highest height of a block's Complete actions, or 0.
func (b *Body) CompleteAt() (height uint64) {
	for _, action := range b.Actions {
		if number, found := bytes.CutPrefix(action, []byte(completePrefix)); found && len(number) == 8 {
			height = max(height, binary.BigEndian.Uint64(number))
		}
	}
	return height
}
