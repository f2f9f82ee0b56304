package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
	"github.com/keelhaul/keelhaul/promise"
)

const (
	// recordPollInterval is the pause between two reads of the record that found nothing new.
	recordPollInterval = 200 * time.Millisecond
	// claimDelay is how long WaitVerdict lets a promise stay out of the record before it claims the promise. An honest
	// operator publishes a promise within a settlement block or two, and claiming a published promise does no harm.
	claimDelay = 3 * time.Second
)

// A Status says how far a promise has come toward its verdict.
type Status string

// A promise goes from Unknown to Pending, and then to Honored or Broken.
const (
	// Unknown means that the promise is not in the record yet. If it stays Unknown, call Record.Claim.
	Unknown Status = "unknown"
	// Pending means that the promise is in the record and has no verdict yet.
	Pending Status = "pending"
	// Honored means that every leg was final at its position by the deadline.
	Honored Status = "honored"
	// Broken means that a leg was missed, so that the beneficiary is owed the penalty.
	Broken Status = "broken"
)

// A Verdict is the oracle's judgment of a promise.
type Verdict struct {
	Status Status
	// Paid is what the beneficiary received, in wei. It is zero unless the promise is Broken.
	Paid *big.Int
	// MissedLegs holds the indexes of the legs that were not included as promised.
	MissedLegs []int
	// SettlementBlock is the block at which the promise was judged, or zero until then.
	SettlementBlock uint64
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
	if !slices.Contains([]Status{Unknown, Pending, Honored, Broken}, in.Status) {
		return fmt.Errorf("a verdict has the status %q", in.Status)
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

// Verdict returns the present status of the receipt's promise, without waiting for it to be judged.
func (r *Record) Verdict(ctx context.Context, receipt *promise.Receipt) (v Verdict, err error) {
	p := &receipt.Promise
	err = r.nodes.read(ctx, &v, "keelhaul_getVerdict", hexutil.Uint64(p.Sequence), p.Hash())
	return v, err
}

// isRecordedSoon reports whether the receipt's promise is in the record, or enters it within claimDelay.
func (r *Record) isRecordedSoon(ctx context.Context, receipt *promise.Receipt) bool {
	ctx, cancel := context.WithTimeout(ctx, claimDelay)
	defer cancel()
	for ; ctx.Err() == nil; rpcclient.Sleep(ctx, recordPollInterval) {
		if v, err := r.Verdict(ctx, receipt); err == nil && v.Status != Unknown {
			return true
		}
	}
	return false
}

// WaitVerdict waits until the promise is Honored or Broken, or ctx ends. It also waits through outages. If the promise
// stays out of the record for three seconds, WaitVerdict claims it.
func (r *Record) WaitVerdict(ctx context.Context, receipt *promise.Receipt) (Verdict, error) {
	claimAt := time.Now().Add(claimDelay)
	claimed := false
	// Once a node has answered the claim or shown the promise, only a verdict that was read is a reason to claim.
	needsClaim := true
	for {
		v, err := r.pollInTurn(ctx, receipt)
		if err == nil {
			needsClaim = v.Status != Pending
		}
		// An operator could hide a promise by giving it a sequence number that was pruned long ago. So ErrPruned is
		// final only after the promise has been claimed.
		pruned := errors.Is(err, ErrPruned)
		failed := err != nil && !isTransient(err) && !pruned
		switch {
		case v.Status == Honored, v.Status == Broken, failed:
			return v, err
		case !needsClaim && !pruned, time.Now().Before(claimAt):
			// There is no need to claim the promise yet.
		case pruned && claimed:
			return v, err
		default:
			refused := r.claimInTurn(ctx, receipt)
			// A claim for an old promise is refused even if the promise is in the record. So a refusal is final only if
			// the verdict could be read.
			if isFinal := refused != nil && !isTransient(refused); isFinal && pruned {
				return v, fmt.Errorf("%w; its claim was refused: %v", err, refused)
			} else if isFinal && err == nil {
				return v, refused
			}
			claimAt = time.Now().Add(claimDelay)
			if errors.Is(refused, ErrRateLimited) {
				claimAt = time.Now().Add(limitedClaimDelay)
			}
			claimed, needsClaim = refused == nil, isTransient(refused)
		}
		rpcclient.Sleep(ctx, recordPollInterval)
		if ctx.Err() != nil {
			return v, fmt.Errorf("promise %d has no verdict yet: %w", receipt.Promise.Sequence, ctx.Err())
		}
	}
}
