package client

import (
	"context"
	"encoding/json"
	"fmt"
	"math/big"
	"slices"
	"sync/atomic"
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
	// MissedLegs holds the indexes of the legs that were not final at their positions by the deadline. If
	// SettlementBlock has reached the deadline, or the promise is a predecessor's, such a leg may still land, so look its
	// transaction up before you pay anew.
	MissedLegs []int
	// SettlementBlock is the block at which the promise was judged, or zero until then.
	SettlementBlock uint64
}

// UnmarshalJSON reads the result of keelhaul_getVerdict.
func (v *Verdict) UnmarshalJSON(text []byte) error {
	var in wireVerdict
	if err := json.Unmarshal(text, &in); err != nil {
		return err
	}
	return in.convert(v)
}

type wireVerdict struct {
	Status          Status
	Paid            hexutil.Big
	MissedLegs      []hexutil.Uint
	SettlementBlock *hexutil.Uint64
}

func (in *wireVerdict) convert(v *Verdict) error {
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
	r.nodes.keepListed()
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

// WaitVerdict waits until the promise is Honored or Broken, or ctx ends. It also waits through outages. Unless the
// promise is seen in the record within three seconds, WaitVerdict claims it. A claim may be possible only for minutes, so
// wait for all your receipts at the same time, and not for one after another.
func (r *Record) WaitVerdict(ctx context.Context, receipt *promise.Receipt) (Verdict, error) {
	w, leave := r.feed.join(ctx, &receipt.Promise)
	defer leave()
	claim := r.claimLater(w.untilRecorded, receipt)
	defer func() { claim.cancel() }()
	wasClaimed := false
	for {
		// A claim for an old promise is refused even if the promise is in the record. So the answer to a claim counts
		// only together with a verdict that was read after it.
		end := claim.end.Load()
		v, err := r.pollInTurn(ctx, w, receipt)
		if fromFeed := w.verdict.Load(); fromFeed != nil {
			v, err = *fromFeed, nil
		}
		// An operator could hide a promise by giving it a sequence number that was pruned or lost long ago. So such an error is
		// final only after the promise has been claimed, and the claim has had time to take effect.
		pruned := isForgotten(err)
		isMissing := v.Status == Unknown || pruned
		switch {
		case v.Status == Honored, v.Status == Broken, err != nil && !isTransient(err) && !pruned:
			return v, err
		case v.Status == Pending:
			claim.cancel()
		case !isMissing, end == nil:
			// The poll has failed, or the claim is still to come.
		case end.refusal != nil && pruned:
			return v, fmt.Errorf("%w; its claim was refused: %v", err, end.refusal)
		case end.refusal != nil:
			return v, end.refusal
		case pruned && wasClaimed:
			return v, err
		default:
			// A node has said that the promise is in the record, and this one does not show it.
			wasClaimed = end.isRecorded
			claim.cancel()
			claim = r.claimLater(ctx, receipt)
		}
		rpcclient.Sleep(w.untilJudged, recordPollInterval)
		if ctx.Err() != nil {
			return v, fmt.Errorf("promise %d has no verdict yet: %w", receipt.Promise.Sequence, ctx.Err())
		}
	}
}

// A laterClaim is a claim that runs on a goroutine of its own, so that no poll can hold it up.
type laterClaim struct {
	cancel context.CancelFunc
	// end is nil until the claim has been answered or canceled.
	end atomic.Pointer[claimEnd]
}

// A claimEnd says how a laterClaim has ended. Both fields are zero if it was canceled.
type claimEnd struct {
	isRecorded bool
	refusal    error
}

// claimLater claims a promise after claimDelay, and repeats the claim until it is answered or canceled.
func (r *Record) claimLater(ctx context.Context, receipt *promise.Receipt) *laterClaim {
	ctx, cancel := context.WithCancel(ctx)
	claim := &laterClaim{cancel: cancel}
	go func() {
		for rpcclient.Sleep(ctx, claimDelay); ctx.Err() == nil; rpcclient.Sleep(ctx, recordPollInterval) {
			if err := r.Claim(ctx, receipt); !isTransient(err) {
				claim.end.Store(&claimEnd{isRecorded: err == nil, refusal: err})
				return
			}
		}
		claim.end.Store(new(claimEnd))
	}()
	return claim
}
