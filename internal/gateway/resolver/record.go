package resolver

import (
	"context"
	"errors"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/valyala/fastjson"

	"github.com/keelhaul/keelhaul/internal/core/api"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/promise"
)

// These are the statuses of a verdict.
const (
	Pending = "pending"
	Honored = "honored"
	Broken  = "broken"
)

var (
	errNoOracle    = refusal.Unavailable.Because("no oracle can search the record now")
	errNoSequencer = refusal.Unavailable.Because("no sequencer can search the promises that are newer than the record now")
)

// A Search is the result of a search for a transaction's promise.
type Search struct {
	// Promise is nil if none was found. Receipt is set if it came from the sequencers, and not from the record.
	Promise *promise.Promise
	Receipt *promise.Receipt
	// Status and Paid are those of the promise's verdict.
	Status string
	Paid   hexutil.Big

	answer api.FoundPromise
	// older is an error if an oracle is away that may have a part of the record which was not searched.
	older error
}

// searchRecord asks an oracle for a transaction's newest promise.
func (r *Resolver) searchRecord(ctx context.Context, hash common.Hash, options api.FindOptions) (*Search, error) {
	s := new(Search)
	call := func(method string, params ...any) error { return r.askOracles(ctx, &s.answer, method, params...) }
	err := findPromise(call, hash, false, options)
	if err != nil {
		return nil, err
	}
	return s.withPromise()
}

// findPromise calls keelhaul_findPromise. With mustKnow, an oracle that finds none and lacks a part of the record fails.
func findPromise(call Call, hash common.Hash, mustKnow bool, options api.FindOptions) error {
	return call("keelhaul_findPromise", hash, mustKnow, options)
}

// withPromise completes a Search that has only an oracle's answer.
func (s *Search) withPromise() (*Search, error) {
	if s.answer.Promise == nil {
		return s, nil
	}
	s.Promise, s.Status, s.Paid = new(promise.Promise), s.answer.Status, s.answer.Paid
	if parsed, err := fastjson.ParseBytes(s.answer.Promise); err != nil || s.Promise.FromJSON(parsed) != nil {
		return nil, refusal.Unavailable.Because("an oracle sent a malformed promise; tell the operator")
	}
	return s, nil
}

// searchOlder continues a search that has found nothing, at the oracles that have more of the record.
func (r *Resolver) searchOlder(ctx context.Context, hash common.Hash, options api.FindOptions, s *Search) *Search {
	if s.Promise != nil || !s.answer.IsPruned {
		return s
	}
	ctx, cancel := context.WithTimeout(ctx, 2*sourceTimeout)
	defer cancel()
	older, isFound := new(Search), false
	err := r.oracleReads.Do(ctx, func() (err error) {
		isFound, err = r.AskForOlder(ctx, uint64(s.answer.SinceMs), &older.answer, func(call Call) error {
			return findPromise(call, hash, true, options)
		})
		return err
	})
	if err == nil && isFound {
		if older, err = older.withPromise(); err == nil {
			return older
		}
	}
	if err != nil {
		s.older = ErrNoArchive
	}
	return s
}

func (r *Resolver) askOracles(ctx context.Context, result any, method string, params ...any) error {
	return r.oracleReads.Do(ctx, func() error { return r.oracles.Call(ctx, result, method, params...) })
}

// searchNewer continues a search of the record in the sequencers' promises, from the very number at which it ended.
func (r *Resolver) searchNewer(ctx context.Context, hash common.Hash, recorded *Search) (*Search, error) {
	after := promise.Sequence(recorded.answer.Recorded)
	if recorded.Promise != nil { // A claim can bring a promise into the record before its statement does.
		after = max(after, recorded.Promise.Sequence)
	}
	var newer *promise.Receipt
	var err error
	poll(ctx, func() bool {
		newer, err = r.sequencers.ReceiptAfter(ctx, hash, after)
		return !errors.Is(err, refusal.Unavailable)
	})
	switch {
	case newer != nil:
		return &Search{Promise: &newer.Promise, Receipt: newer, Status: Pending}, nil
	case err != nil:
		return nil, errNoSequencer
	}
	return recorded, nil
}

// NewestPromise searches for the newest promise that has a transaction as a leg, with its present verdict. It fails with
// refusal.Pruned if only the transaction's chain still knows of one.
func (r *Resolver) NewestPromise(ctx context.Context, hash common.Hash) (*Search, error) {
	s, err := r.newestPromise(ctx, hash, api.FindOptions{})
	if err != nil || s.Promise != nil {
		return s, err
	}
	if err = r.ruleOutPromise(ctx, hash, s); errors.Is(err, refusal.Pruned) {
		// The chain may have the leg of a promise that was made after the search.
		if s, err := r.newestPromise(ctx, hash, api.FindOptions{}); err != nil || s.Promise != nil {
			return s, err
		}
	}
	return s, err
}

func (r *Resolver) newestPromise(ctx context.Context, hash common.Hash, options api.FindOptions) (*Search, error) {
	s, err := r.searchRecord(ctx, hash, options)
	switch {
	case errors.Is(err, refusal.Lost):
		return nil, err
	case err != nil:
		return nil, errNoOracle
	case s.Status == Honored:
		return s, nil
	case s.Status != Pending || options.MayBeBehind:
		if s, err = r.searchNewer(ctx, hash, s); err != nil {
			return nil, err
		}
		return r.searchOlder(ctx, hash, options, s), nil
	case len(s.Promise.Legs) == 1: // The block that frees its nonce also gives it a verdict.
		return s, nil
	}
	// A bundle's verdict waits for all its legs, and one that has missed can get a new promise meanwhile.
	leg := &s.Promise.Legs[s.indexOf(hash)]
	c := r.chain(leg.ChainID)
	briefly, cancel := context.WithTimeout(ctx, sourceTimeout)
	defer cancel()
	fate, landedIn, _ := c.fateOfLeg(briefly, hash, leg.BlockNumber)
	switch {
	case fate == Landed && landedIn != leg.BlockNumber: // It has a newer promise, which the oracle may lack.
	case fate == Landed, fate != Absent && !c.isDue(leg.BlockNumber):
		return s, nil
	case fate == Open: // Only a chain that is cut off from settlement can be wrong in that.
		if newest, err := r.searchNewer(briefly, hash, s); err == nil {
			return newest, nil
		}
		return s, nil
	}
	return r.searchNewer(ctx, hash, s)
}

// SinceMs returns the time from which a search that has found nothing covers the record, or 0 if it covers all.
func (s *Search) SinceMs() uint64 { return uint64(s.answer.SinceMs) }

// indexOf returns the index of the leg that was sought.
func (s *Search) indexOf(hash common.Hash) int {
	return max(0, slices.IndexFunc(s.Promise.Legs, func(leg promise.Leg) bool { return leg.TxHash == hash }))
}

// recordedFate returns what the verdict proves of leg i. A leg that is missing at the deadline proves nothing: its block
// may be merely late, and may yet be shown with the leg.
func (s *Search) recordedFate(i int) Fate {
	hasMissed := s.answer.Missed>>i&1 == 1
	switch {
	case s.Status == Honored, s.answer.Missed != 0 && !hasMissed:
		return Landed
	case hasMissed && uint64(s.answer.JudgedAt) < s.Promise.Deadline:
		return Absent
	}
	return Unknown
}

// isComplete reports whether a search has covered every promise that was ever made.
func (r *Resolver) isComplete(s *Search) bool {
	return !s.answer.IsPruned && !r.mayHaveLostPromises()
}

// mayHaveLostPromises reports whether the network has had a recovery, after which the record may lack what was kept.
func (r *Resolver) mayHaveLostPromises() bool {
	return r.net.Current().Succession != nil || r.sequencers.WereOverridden()
}

// JudgedFate returns what an oracle's verdict proves of a promise with one leg. It is Unknown if no oracle answers.
func (r *Resolver) JudgedFate(ctx context.Context, p *promise.Promise) Fate {
	verdict := r.verdictOf(ctx, p)
	s := Search{Promise: p, Status: verdict.Status}
	if verdict.Status == Broken {
		s.answer.Missed, s.answer.JudgedAt = 1, verdict.SettlementBlock
	}
	return s.recordedFate(0)
}

type verdict struct {
	Status          string
	SettlementBlock hexutil.Uint64
}

// verdictOf returns an oracle's verdict, or one without a status if no oracle answers.
func (r *Resolver) verdictOf(ctx context.Context, p *promise.Promise) (v verdict) {
	if r.askOracles(ctx, &v, "keelhaul_getVerdict", hexutil.Uint64(p.Sequence), p.Hash()) != nil {
		return verdict{}
	}
	return v
}
