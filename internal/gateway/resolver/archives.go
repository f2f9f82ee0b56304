package resolver

import (
	"cmp"
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/api"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
)

// Oracles hold different lengths of the record. One that is away leaves a question about an old part open, unless it is
// known to lack that part, or to prune as the others do.

// surveyInterval is the pause between two rounds of SurveyOracles.
const surveyInterval = 5 * time.Second

// ErrNoArchive is the answer to a question that only an absent oracle could settle.
var ErrNoArchive = refusal.Unavailable.Because("an oracle that may have more of the record than the others does not answer")

// A retention describes an oracle that prunes, and the record that it last held.
type retention struct {
	Settings string
	SinceMs  uint64
	Length   time.Duration
}

// SurveyOracles keeps track of how far back each oracle reaches, until ctx ends. It has a file in dataDir.
func (r *Resolver) SurveyOracles(ctx context.Context, dataDir string, logger *slog.Logger) {
	file, err := openAbsences(dataDir)
	if err != nil {
		logger.Warn("cannot read which absent oracles prune, so each counts as an archive until it answers", "err", err)
	}
	for url, its := range file.Retentions {
		r.retentions.Store(url, its)
	}
	for hasFailed := false; ctx.Err() == nil; rpcclient.Sleep(ctx, surveyInterval) {
		absent := map[string]retention{}
		for _, url := range r.oracleURLs() {
			hasAnswered := r.survey(ctx, url)
			if its, prunes := r.retentions.Load(url); prunes && !hasAnswered {
				absent[url] = its.(retention)
			}
		}
		if ctx.Err() != nil {
			return
		}
		if err = file.save(absent); err != nil && !hasFailed {
			logger.Warn("cannot save which absent oracles prune", "err", err)
		}
		hasFailed = err != nil
	}
}

func (r *Resolver) survey(ctx context.Context, url string) (hasAnswered bool) {
	ctx, cancel := context.WithTimeout(ctx, surveyInterval)
	defer cancel()
	var found api.FoundPromise
	switch err := jsonrpc.Call(ctx, url, &found, "keelhaul_findPromise", common.Hash{}, false, api.FindOptions{MayBeBehind: true}); {
	case err != nil:
		return false
	case found.Prunes:
		r.retentions.Store(url, retention{found.Retention, uint64(found.SinceMs), r.ageOf(uint64(found.SinceMs))})
	default:
		r.retentions.Delete(url)
	}
	return true
}

// ageOf returns how long ago a part of the record begins. 0 stands for the genesis.
func (r *Resolver) ageOf(sinceMs uint64) time.Duration {
	return time.Since(time.UnixMilli(cmp.Or(int64(sinceMs), r.net.Genesis.TimeMs)))
}

// mayHaveMore reports whether an oracle may have the record from well before a time. Oracles with equal settings differ by
// what they prune at once.
func (r *Resolver) mayHaveMore(url string, sinceMs uint64) bool {
	stored, prunes := r.retentions.Load(url)
	if !prunes {
		return true
	}
	its, isLikeOthers := stored.(retention), true
	for _, url := range r.oracleURLs() {
		if other, prunes := r.retentions.Load(url); prunes && other.(retention).Settings != its.Settings {
			isLikeOthers = false
		}
	}
	return its.SinceMs < sinceMs && (!isLikeOthers || its.Length > r.ageOf(sinceMs)*3/2)
}

// A Call calls a method of an oracle, and keeps the result.
type Call func(method string, params ...any) error

// AskForOlder runs ask at all oracles, for the part of the record before sinceMs. An oracle that lacks that part
// must answer refusal.Pruned. If none has it, isFound is false and the error is nil.
func (r *Resolver) AskForOlder(ctx context.Context, sinceMs uint64, result any, ask func(Call) error) (isFound bool, _ error) {
	urls := r.oracleURLs()
	doubts := make([]error, len(urls))
	var found atomic.Pointer[jsonrpc.Encoded]
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	InParallel(ctx, len(urls), func(ctx context.Context, i int) {
		isNeeded := r.mayHaveMore(urls[i], sinceMs)
		if !isNeeded {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, sourceTimeout)
			defer cancel()
		}
		var answer jsonrpc.Encoded
		err := ask(func(method string, params ...any) error {
			return jsonrpc.Call(ctx, urls[i], &answer, method, params...)
		})
		if err == nil {
			found.Store(&answer)
			stop()
		} else if isNeeded && !refusal.IsForgotten(err) {
			doubts[i] = ErrNoArchive
		}
	})
	if answer := found.Load(); answer != nil {
		return true, rpcclient.DecodeResult([]byte(*answer), result)
	}
	return false, cmp.Or(doubts...)
}
