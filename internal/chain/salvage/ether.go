package salvage

import (
	"bytes"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/payments"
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

// A Transfer is a transaction that pays the deposit vault, and its block.
type Transfer struct {
	ethtx.Tx
	Block promise.BlockNumber
}

// TransfersAfter returns those of the surviving blocks after a number, in order.
func (r *Remains) TransfersAfter(after promise.BlockNumber) (transfers []Transfer, err error) {
	err = r.walk(after+1, func(_ blockstore.ID, records [][]byte) error {
		ofBlock, _, err := transfersIn(records)
		transfers = append(ofBlock, transfers...)
		return err
	})
	return transfers, err
}

// transfersIn returns the transfers in log records, and the last block that those have a part of.
func transfersIn(records [][]byte) (transfers []Transfer, last promise.BlockNumber, err error) {
	for _, encoded := range records {
		record, err := blockstore.Decode(encoded)
		if err != nil {
			return nil, 0, err
		}
		if last = max(last, record.Start.Block); record.Run == nil {
			continue
		}
		for _, leg := range record.Run.Legs {
			if !bytes.Contains(leg.Raw, payments.DepositVault[:]) { // This spares the recovery of all other senders.
				continue
			}
			if tx, err := ethtx.Decode(bytes.Clone(leg.Raw)); err == nil && tx.To == payments.DepositVault {
				transfers = append(transfers, Transfer{tx, record.Start.Block})
			}
		}
	}
	return transfers, last, nil
}

// Account returns an address's nonce and balance after the last block.
func (r *Remains) Account(address common.Address) (nonce uint64, balance uint256.Int) {
	account := r.state.Account(address)
	return account.Nonce, account.Balance
}
