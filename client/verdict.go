package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/big"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
	"github.com/keelhaul/keelhaul/promise"
)

const (
	recordPoll = 200 * time.Millisecond
	// An honest promise is in the record after a settlement block or two. Claiming it anyway does no harm.
	claimAfter = 3 * time.Second
)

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

// UnmarshalJSON reads the result of keelhaul_getVerdict.
func (v *Verdict) UnmarshalJSON(text []byte) error {
	var in struct {
		Status          Status
		Paid            hexutil.Big
		MissedLegs      []hexutil.Uint
		SettlementBlock *hexutil.Uint64
	}
	if err := json.Unmarshal(text, &in); err != nil {
		return err
	}
	*v = Verdict{Status: in.Status, Paid: in.Paid.ToInt()}
	for _, leg := range in.MissedLegs {
		v.MissedLegs = append(v.MissedLegs, int(leg))
	}
	if in.SettlementBlock != nil {
		v.SettlementBlock = uint64(*in.SettlementBlock)
	}
	return nil
}

// Verdict returns the promise's verdict as it stands.
func (r *Record) Verdict(ctx context.Context, receipt *promise.Receipt) (v Verdict, err error) {
	err = r.nodes.read(ctx, &v, "keelhaul_getVerdict", hexutil.Uint64(receipt.Promise.Sequence), receipt.Promise.Hash())
	return v, err
}

// WaitVerdict waits, also through outages, until the promise is Honored or Broken, or ctx ends. It claims a promise
// that stays out of the record for three seconds.
func (r *Record) WaitVerdict(ctx context.Context, receipt *promise.Receipt) (Verdict, error) {
	for claimAt, claimed := time.Now().Add(claimAfter), false; ; {
		v, err := r.Verdict(ctx, receipt)
		// An operator could also hide a promise behind a sequence number that is long pruned.
		pruned := errors.Is(err, ErrPruned)
		switch {
		case v.Status == Honored, v.Status == Broken, err != nil && !isTransient(err) && !pruned:
			return v, err
		case v.Status == Pending, time.Now().Before(claimAt):
		case pruned && claimed:
			return v, err
		default:
			refused := r.Claim(ctx, receipt)
			if refused != nil && !isTransient(refused) {
				return v, errors.Join(err, refused)
			}
			claimAt, claimed = time.Now().Add(claimAfter), refused == nil
		}
		if rpcclient.Sleep(ctx, recordPoll); ctx.Err() != nil {
			return v, fmt.Errorf("promise %d has no verdict yet: %w", receipt.Promise.Sequence, ctx.Err())
		}
	}
}
