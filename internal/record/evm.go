package record

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/keelhaul/keelhaul/internal/core/evm"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/payments"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/promise"
)

// No honest block of an EVM chain exceeds these bounds.
const (
	maxBodyBytes   = 16 << 20
	maxHeaderBytes = 1 << 10
)

// Content returns the bytes that make up a block together with its header: the body on an EVM chain, and the hashes
// on any other.
func (r *Rollup) Content() []byte {
	if r.Header.Executed != "" {
		return r.Body
	}
	return r.Hashes
}

// RollupOf reverses Content. The caller must still check the block.
func RollupOf(header protocol.Header, content []byte) Rollup {
	if header.Executed == "" {
		return Rollup{Header: header, Hashes: content}
	}
	r := Rollup{Header: header, Body: content}
	for _, tx := range r.Txs() {
		r.Hashes = append(r.Hashes, evm.LegHash(tx).Bytes()...)
	}
	return r
}

// Txs returns the transactions of an EVM chain's block, fillers included. Any other block has none.
func (r *Rollup) Txs() [][]byte {
	var body evm.Body
	if rlp.DecodeBytes(r.Body, &body) != nil {
		return nil
	}
	return body.Txs
}

// ExtraHashes returns the size of the block's body, Ethereum header and payments, counted in hashes.
func (r *Rollup) ExtraHashes() uint64 {
	return uint64(len(r.Body)+len(r.Header.Executed)+len(r.Header.Payments)) / common.HashLength
}

// CheckExecuted returns an error unless the block of an EVM chain is the Ethereum block that its hash names: with the
// number and the parent of Header, and with the transactions that Hashes lists. A block of any other chain must have no
// Ethereum header. The payments of either must be well formed.
func (r *Rollup) CheckExecuted(c *genesis.Chain) error {
	if err := payments.Check(c, r.Header.Payments); err != nil {
		return err
	}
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
	case len(r.Body) > maxBodyBytes || len(r.Header.Executed) > maxHeaderBytes ||
		uint64(len(body.Credits)) > c.PeakGasLimit()/evm.MinGasPerCreditByte:
		return errors.New("it is larger than its gas allows")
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
