package client

import (
	"context"
	"math/big"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/keelhaul/keelhaul/promise"
)

// A Record is the settlement record, as gateways or settlement members show it.
type Record struct{ nodes *endpoints }

// NewRecord reads the record at one or more nodes. Settlement members need nothing that the operator runs.
func NewRecord(url string, more ...string) *Record {
	return &Record{newEndpoints(append([]string{url}, more...))}
}

// Balance returns the penalties that have been paid to an address, in wei.
func (r *Record) Balance(ctx context.Context, address common.Address) (*big.Int, error) {
	var balance hexutil.Big
	if err := r.nodes.read(ctx, &balance, "keelhaul_getBalance", address); err != nil {
		return nil, err
	}
	return balance.ToInt(), nil
}

// Collateral is the operator's accounts after a settlement block, in wei. Escrow includes Reserved.
type Collateral struct {
	Escrow, Reserved, Bond, Burned, Debt *big.Int
	SettlementBlock                      uint64
}

// Collateral returns what backs the operator's promises.
func (r *Record) Collateral(ctx context.Context) (Collateral, error) {
	var in struct {
		Escrow, Reserved, Bond, Burned, Debt hexutil.Big
		SettlementBlock                      hexutil.Uint64
	}
	if err := r.nodes.read(ctx, &in, "keelhaul_collateral"); err != nil {
		return Collateral{}, err
	}
	return Collateral{in.Escrow.ToInt(), in.Reserved.ToInt(), in.Bond.ToInt(), in.Burned.ToInt(), in.Debt.ToInt(), uint64(in.SettlementBlock)}, nil
}

// Claim returns once the promise is in the settlement record, whether or not the operator had published it.
func (r *Record) Claim(ctx context.Context, receipt *promise.Receipt) error {
	return r.nodes.write(ctx, nil, "keelhaul_claim", receipt)
}

// ReportConflict records that two receipts give one position or sequence number to different promises. That
// slashes the operator's bond, and pays a part of it to reporter.
func (r *Record) ReportConflict(ctx context.Context, a, b *promise.Receipt, reporter common.Address) error {
	return r.nodes.write(ctx, nil, "keelhaul_reportConflict", a, b, reporter)
}
