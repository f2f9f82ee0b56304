package salvage

import (
	"bytes"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/rollup/blockstore"
	"github.com/keelhaul/keelhaul/promise"
)

// A successor makes its ledger agree with what these methods tell of a chain's remains.

// HeadersAfter returns the headers after a number that have survived, with their blocks or in checkpoints, in no order.
func (r *Remains) HeadersAfter(after promise.BlockNumber) (headers []protocol.Header, err error) {
	for _, d := range r.Disks {
		if h := &d.Saved.Final; h.Number > after && r.admits(r.idOf(h)) {
			headers = append(headers, *h)
		}
	}
	err = r.walk(after+1, func(_ blockstore.ID, records [][]byte) error {
		seal, err := blockstore.Decode(records[len(records)-1])
		headers = append(headers, seal.Header)
		return err
	})
	return headers, err
}

// PaymentsAfter returns the transactions to an address that the surviving blocks after a number hold, in order.
func (r *Remains) PaymentsAfter(after promise.BlockNumber, to common.Address) (txs []ethtx.Tx, err error) {
	err = r.walk(after+1, func(_ blockstore.ID, records [][]byte) error {
		for _, encoded := range slices.Backward(records) {
			record, err := blockstore.Decode(encoded)
			if err != nil {
				return err
			}
			if record.Run == nil {
				continue
			}
			for _, leg := range slices.Backward(record.Run.Legs) {
				if !bytes.Contains(leg.Raw, to[:]) { // This spares the recovery of all other senders.
					continue
				}
				if tx, err := ethtx.Decode(bytes.Clone(leg.Raw)); err == nil && tx.To == to {
					txs = append(txs, tx)
				}
			}
		}
		return nil
	})
	slices.Reverse(txs)
	return txs, err
}

// Account returns an address's nonce and balance after the last block.
func (r *Remains) Account(address common.Address) (nonce uint64, balance uint256.Int) {
	account := r.state.Account(address)
	return account.Nonce, account.Balance
}

// Balances is Mirror.Balances for the remains.
func (r *Remains) Balances(yield func(common.Address, uint256.Int) bool) {
	r.state.Balances(yield)
}
