package client

import (
	"context"
	"errors"
	"fmt"
	"math/big"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/keelhaul/keelhaul/promise"
)

const verdictPoll = 200 * time.Millisecond

// A Status is how far a promise has come.
type Status string

// The four statuses.
const (
	Unknown Status = "unknown" // not in the record yet; if it stays so, Claim it
	Pending Status = "pending"
	Honored Status = "honored"
	Broken  Status = "broken"
)

// A Verdict is the oracle's word on a promise.
type Verdict struct {
	Status          Status
	Paid            *big.Int // in wei; zero unless Broken
	MissedLegs      []int
	SettlementBlock uint64 // where it was judged; zero until then
}

// Verdict returns the promise's verdict as it stands.
func (c *Client) Verdict(ctx context.Context, r *promise.Receipt) (Verdict, error) {
	var in struct {
		Status          Status
		Paid            hexutil.Big
		MissedLegs      []hexutil.Uint
		SettlementBlock *hexutil.Uint64
	}
	if err := c.read(ctx, &in, "keelhaul_getVerdict", hexutil.Uint64(r.Promise.Sequence), r.Promise.Hash()); err != nil {
		return Verdict{}, err
	}
	v := Verdict{Status: in.Status, Paid: in.Paid.ToInt()}
	for _, leg := range in.MissedLegs {
		v.MissedLegs = append(v.MissedLegs, int(leg))
	}
	if in.SettlementBlock != nil {
		v.SettlementBlock = uint64(*in.SettlementBlock)
	}
	return v, nil
}

// WaitVerdict waits, also through outages, until the promise is Honored or Broken, or ctx ends.
func (c *Client) WaitVerdict(ctx context.Context, r *promise.Receipt) (Verdict, error) {
	for {
		v, err := c.Verdict(ctx, r)
		if v.Status == Honored || v.Status == Broken || err != nil && !errors.Is(err, ErrUnavailable) {
			return v, err
		}
		if sleep(ctx, verdictPoll); ctx.Err() != nil {
			return v, fmt.Errorf("promise %d has no verdict yet: %w", r.Promise.Sequence, ctx.Err())
		}
	}
}

// Balance returns the penalties that have been paid to an address, in wei.
func (c *Client) Balance(ctx context.Context, address common.Address) (*big.Int, error) {
	var balance hexutil.Big
	if err := c.read(ctx, &balance, "keelhaul_getBalance", address); err != nil {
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
func (c *Client) Collateral(ctx context.Context) (Collateral, error) {
	var in struct {
		Escrow, Reserved, Bond, Burned, Debt hexutil.Big
		SettlementBlock                      hexutil.Uint64
	}
	if err := c.read(ctx, &in, "keelhaul_collateral"); err != nil {
		return Collateral{}, err
	}
	return Collateral{in.Escrow.ToInt(), in.Reserved.ToInt(), in.Bond.ToInt(), in.Burned.ToInt(), in.Debt.ToInt(), uint64(in.SettlementBlock)}, nil
}

// Claim returns once the promise is in the settlement record, whether or not the operator had published it.
func (c *Client) Claim(ctx context.Context, r *promise.Receipt) error {
	return c.write(ctx, nil, "keelhaul_claim", r)
}

// ReportConflict records that two receipts give one position or sequence number to different promises. That
// slashes the operator's bond, and pays a part of it to reporter.
func (c *Client) ReportConflict(ctx context.Context, a, b *promise.Receipt, reporter common.Address) error {
	return c.write(ctx, nil, "keelhaul_reportConflict", a, b, reporter)
}
