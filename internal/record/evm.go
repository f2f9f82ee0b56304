package record

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/keelhaul/keelhaul/internal/core/evm"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/promise"
)

// CheckExecuted returns an error unless the block of an EVM chain is the Ethereum block that its hash names: with the
// number and the parent of Header, and with the transactions that Hashes lists. A block of any other chain must have no
// Ethereum header.
func (r *Rollup) CheckExecuted(c *genesis.Chain) error {
	if !c.IsEVM() {
		if r.Header.Executed != "" || len(r.Body) > 0 {
			return errors.New("it has an Ethereum header, but its chain has no EVM")
		}
		return nil
	}
	header, err := evm.Decode(r.Header.Executed)
	var body evm.Body
	if err := errors.Join(err, rlp.DecodeBytes(r.Body, &body)); err != nil {
		return fmt.Errorf("it is no Ethereum block: %w", err)
	}
	switch {
	case !header.Number.IsUint64() || header.Number.Uint64() != uint64(r.Header.Number):
		return errors.New("its Ethereum header has another number")
	case header.ParentHash != r.Header.ParentHash:
		return errors.New("its Ethereum header has another parent")
	case !bytes.Equal(header.Extra, r.Header.TxRoot[:]) || crypto.Keccak256Hash(r.Hashes) != r.Header.TxRoot:
		return errors.New("its Ethereum header was built for other legs")
	case len(body.Txs) != int(r.Count()) || evm.TransactionsRoot(body.Txs) != header.TxHash:
		return errors.New("its transactions do not match the root in its Ethereum header")
	}
	for position, tx := range body.Txs {
		if evm.LegHash(tx) != r.At(promise.Position(position)) {
			return fmt.Errorf("position %d holds another transaction than its hash names", position)
		}
	}
	return nil
}

// Credits returns the credits of a block that has passed CheckExecuted. They share no memory with the block.
func (r *Rollup) Credits() evm.Credits {
	fields, _, _ := rlp.SplitList(r.Body) // The block of a simulated chain gives nothing, here and below.
	_, afterTxs, _ := rlp.SplitList(fields)
	credits, _, _ := rlp.SplitString(afterTxs)
	return append(evm.Credits(nil), credits...)
}
