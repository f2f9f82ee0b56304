package client

import (
	"context"
	"math/big"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/keelhaul/keelhaul/promise"
)

// A Record gives access to the settlement record, which is the settlement chain's published blocks, through gateways or
// settlement members.
type Record struct {
	nodes         *endpoints
	polls, claims *lane
	// waitingClaims has no buffer. Through it, a claim that has a turn takes along some that wait for one.
	waitingClaims chan waitingClaim
	feed          *feed
	unknown       unknownCalls
}

func newRecord(nodes *endpoints) *Record {
	r := &Record{
		nodes:         nodes,
		polls:         newLane(pollTurns, pollPause),
		claims:        newLane(claimTurns, claimPause),
		waitingClaims: make(chan waitingClaim),
	}
	r.feed = &feed{record: r, waits: map[common.Hash][]*wait{}, recent: map[*wait]common.Address{}}
	return r
}

// NewRecord returns a Record that calls one or more nodes. With the URLs of settlement members, it depends on nothing
// that the operator runs.
func NewRecord(url string, more ...string) *Record {
	return newRecord(newEndpoints(append([]string{url}, more...)))
}

// Balance returns the penalties that have been paid to an address, in wei.
func (r *Record) Balance(ctx context.Context, address common.Address) (*big.Int, error) {
	var balance hexutil.Big
	if err := r.nodes.read(ctx, &balance, "keelhaul_getBalance", address); err != nil {
		return nil, err
	}
	return balance.ToInt(), nil
}

// Collateral holds the operator's balances after a settlement block, in wei. Escrow includes Reserved.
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
	return Collateral{
		Escrow:          in.Escrow.ToInt(),
		Reserved:        in.Reserved.ToInt(),
		Bond:            in.Bond.ToInt(),
		Burned:          in.Burned.ToInt(),
		Debt:            in.Debt.ToInt(),
		SettlementBlock: uint64(in.SettlementBlock),
	}, nil
}

// ReportConflict submits two receipts that give the same position or sequence number to different promises. The
// conflict slashes the operator's bond, and a part of the bond is paid to reporter.
func (r *Record) ReportConflict(ctx context.Context, a, b *promise.Receipt, reporter common.Address) error {
	return r.nodes.write(ctx, nil, "keelhaul_reportConflict", a, b, reporter)
}
