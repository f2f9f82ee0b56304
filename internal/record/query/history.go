package query

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/api"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/fairqueue"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
	"github.com/keelhaul/keelhaul/internal/platform/store"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/finder"
	"github.com/keelhaul/keelhaul/internal/record/recordstore"
	"github.com/keelhaul/keelhaul/internal/record/rules"
	"github.com/keelhaul/keelhaul/promise"
)

const (
	// maxIndexWait is how long a query waits for the index to have the newest block.
	maxIndexWait = 500 * time.Millisecond
	// maxPlacesOfHash is far more than one transaction has promises.
	maxPlacesOfHash = 1 << 16
)

// history answers the questions that need the index, which only oracles keep.
type history struct {
	*Service
	index *finder.Index
	// inherited returns the promises that a successor has judged in its block 1, by the keys that the index would give them.
	inherited func() map[finder.Key][]*promise.Promise
	scan      *recordstore.Scan // Each query sets it, in its own copy of the history.
}

// MethodsWith returns Methods, and those that need an index.
func (q *Service) MethodsWith(index *finder.Index) jsonrpc.Methods {
	h, methods := history{Service: q, index: index}, q.Methods()
	h.inherited = sync.OnceValue(q.indexInherited)
	methods["keelhaul_findPromise"] = h.findPromise
	methods["keelhaul_getStatement"] = h.getStatement
	methods["keelhaul_getPromiseLog"] = h.getPromiseLog
	return methods
}

// indexInherited returns the promises that a predecessor has left open, by their legs and by their beneficiaries.
func (q *Service) indexInherited() map[finder.Key][]*promise.Promise {
	if q.genesis.Succession == nil {
		return nil
	}
	inheritance, _ := record.DecodeInheritance(q.genesis.Succession.Inheritance()) // The rules have decoded it before.
	byKey := map[finder.Key][]*promise.Promise{}
	for i, p := range inheritance.Open {
		add := func(key finder.Key) { byKey[key] = append(byKey[key], &inheritance.Open[i]) }
		add(finder.OfAddress(p.Beneficiary))
		for _, leg := range p.Legs {
			add(finder.OfHash(leg.TxHash))
		}
	}
	return byKey
}

// inheritedPromises returns the wanted promises under a key that a successor has judged in its block 1.
func (h history) inheritedPromises(key finder.Key, isWanted func(*promise.Promise) bool) (found []judgedPromise, err error) {
	for _, p := range h.inherited()[key] {
		j := judgedPromise{Promise: *p}
		if err := h.addVerdict(&j, 1); err != nil {
			return nil, err
		}
		if isWanted(p) && j.verdict != nil {
			found = append(found, j)
		}
	}
	return found, nil
}

// find is finder.Index.Find, once the index has had the time to reach block last.
func (h history) find(
	ctx context.Context, key finder.Key, from finder.Place, last uint64, limit int,
) ([]finder.Place, []store.Span, error) {
	for began := time.Now(); h.index.Last() < last && time.Since(began) < maxIndexWait && ctx.Err() == nil; {
		fairqueue.Wait(ctx, func() { rpcclient.Sleep(ctx, 2*time.Millisecond) })
	}
	return h.index.Find(key, from, last, limit)
}

func (h history) errUnsearched(blocks store.Span) error {
	if err := h.store.Blocks().CheckNotLost(blocks); err != nil {
		return err
	}
	return refusal.Unavailable.Because("this oracle lacks settlement blocks %d to %d, or is still indexing them",
		blocks.First, blocks.Last)
}

// A judgedPromise is a promise in the record, with its verdict so far.
type judgedPromise struct {
	promise.Promise
	verdict *record.Verdict
	owed    uint256.Int
	// mayBeClaimed is false if no claim of it has had an effect.
	mayBeClaimed bool
}

// statusAt returns the promise's status at the end of a block.
func (j *judgedPromise) statusAt(height uint64) string {
	switch {
	case j.verdict.JudgedAt == 0 || j.verdict.JudgedAt > height:
		return "pending"
	case j.verdict.Missed == 0:
		return "honored"
	}
	return "broken"
}

// addVerdict completes a judgedPromise that a block holds. It leaves the verdict nil if that is a claim without effect.
func (h history) addVerdict(j *judgedPromise, block uint64) error {
	hash := j.Hash()
	_, err := h.answer(func(s *rules.State) (_ any, err error) {
		j.verdict, err = h.store.VerdictThrough(h.scan, s, j.Sequence, hash)
		_, wasTracked := h.scan.Forgotten(hash)
		j.owed, j.mayBeClaimed = s.Ledger.Owed(hash), wasTracked || s.Tracks(hash)
		return nil, err
	})
	if errors.Is(err, refusal.Pruned) {
		j.verdict, err = h.storedVerdict(&j.Promise, block)
	}
	return err
}

// storedVerdict returns the verdict on a statement of a block, or nil. It is for one that was recorded so late that the blocks
// of its legs are pruned, so that the rules cannot judge it again.
func (h history) storedVerdict(p *promise.Promise, recordedAt uint64) (*record.Verdict, error) {
	hash := p.Hash()
	if logged, _, _ := h.scan.Statement(p.Sequence); logged == nil || logged.Hash() != hash {
		return nil, nil
	}
	holdsIt := func(span record.Span) bool { return uint64(p.Sequence-span.First) < span.Count }
	for block := recordedAt; block <= max(recordedAt, p.Deadline); block++ {
		stored, _, err := h.blocks.BlockVerdicts(block)
		if err != nil {
			return nil, err
		}
		verdict := &record.Verdict{Sequence: p.Sequence, PromiseHash: hash, Penalty: p.Penalty, JudgedAt: block}
		for _, broken := range stored.Broken {
			if broken.PromiseHash == hash {
				verdict.Missed = broken.Missed
			}
		}
		if verdict.Missed != 0 || slices.ContainsFunc(stored.HonoredInLog(), holdsIt) {
			return verdict, nil
		}
	}
	return nil, refusal.Pruned.Because("the verdict on promise %d", p.Sequence)
}

// promisesAt returns the wanted promises of a place. Of the claims, it returns those that have taken effect.
func (h history) promisesAt(place finder.Place, isWanted func(*promise.Promise) bool) (found []judgedPromise, err error) {
	add := func(p *promise.Promise) bool {
		if !isWanted(p) {
			return true
		}
		j := judgedPromise{Promise: *p}
		j.Legs = slices.Clone(p.Legs)
		if place.Part() != finder.Claims {
			h.scan.Current, h.scan.CurrentAt = &j.Promise, place.Block()
		}
		switch err = h.addVerdict(&j, place.Block()); {
		case j.verdict != nil:
			found = append(found, j)
		case err == nil && place.Part() != finder.Claims: // Its block has just been pruned.
			err = refusal.Pruned
		}
		return err == nil
	}
	switch place.Part() {
	case finder.Verdicts:
	case finder.Claims:
		b, err := h.blocks.SharedBlock(place.Block())
		if err != nil {
			return nil, err
		}
		b.Claims(add)
	default:
		group, err := h.blocks.Group(place.Block(), uint64(place.Part()))
		if err != nil {
			return nil, err
		}
		group.Promises(func(p *promise.Promise, _ []byte) bool { return add(p) })
	}
	return found, err
}

// findPromise answers keelhaul_findPromise. If the second parameter is true, an oracle that has pruned blocks and finds
// nothing answers pruned, which makes a gateway ask the next oracle.
func (h history) findPromise(ctx context.Context, p jsonrpc.Params) (any, error) {
	var txHash common.Hash
	var mustKnow *bool
	var options api.FindOptions
	if err := p.Bind(&txHash, &mustKnow, new(&options)); err != nil {
		return nil, err
	}
	h.scan = h.blocks.NewScan()
	return h.current(ctx, func() (any, bool, error) {
		found, err := h.newestPromise(ctx, txHash, options.RequestID)
		if err == nil && found.Promise == nil && found.IsPruned && mustKnow != nil && *mustKnow {
			err = refusal.Pruned
		}
		return found, err == nil && found.Status != "honored" && !options.MayBeBehind, err
	})
}

// newestPromise returns the promise with the highest number that has a transaction as a leg.
func (h history) newestPromise(ctx context.Context, txHash common.Hash, requestID *common.Hash) (*api.FoundPromise, error) {
	if !h.Ready() {
		return nil, errCatchingUp
	}
	head := h.store.Head()
	first, _ := h.blocks.Range()
	places, unsearched, err := h.find(ctx, finder.OfHash(txHash), finder.At(first, 0), head.Height, maxPlacesOfHash)
	if err != nil {
		return nil, err
	}
	var newest *judgedPromise
	var newestAt uint64
	isWanted := func(p *promise.Promise) bool {
		hasLeg := slices.ContainsFunc(p.Legs, func(leg promise.Leg) bool { return leg.TxHash == txHash })
		return hasLeg && (requestID == nil || p.RequestID == *requestID)
	}
	inherited, err := h.inheritedPromises(finder.OfHash(txHash), isWanted)
	if err != nil {
		return nil, err
	}
	consider := func(promises []judgedPromise, block uint64) {
		for i, p := range promises {
			if newest == nil || p.Sequence > newest.Sequence {
				newest, newestAt = &promises[i], block
			}
		}
	}
	consider(inherited, 0)
	for _, place := range places {
		promises, err := h.promisesAt(place, isWanted)
		if err != nil && !errors.Is(err, refusal.Pruned) {
			return nil, err
		}
		consider(promises, place.Block())
		if err := yield(ctx); err != nil {
			return nil, err
		}
	}
	if n := len(unsearched); n > 0 && newest == nil && h.blocks.IsLost(unsearched) {
		first, unsearched = unsearched[n-1].Last+1, nil // The gap will stay, so the record counts as pruned up to its end.
	}
	found := &api.FoundPromise{Recorded: quantity(head.Recorded), IsPruned: first > 1, Prunes: h.store.Prunes()}
	found.Retention = h.store.Retention()
	if found.IsPruned || h.genesis.Succession != nil {
		sinceMs, _ := h.blocks.TimeOf(first) // It may just have been pruned.
		found.SinceMs = quantity(cmp.Or(sinceMs, uint64(time.Now().UnixMilli())))
	}
	mayBeRenewed := newestAt == 0 && found.IsPruned // A pruned block may have had a successor of the inherited promise.
	if newest != nil && !mayBeRenewed {
		found.Promise, found.Status = newest.AppendJSON(nil), newest.statusAt(h.store.Head().Height)
	}
	if found.Status == "broken" {
		found.Paid = hexutil.Big(*new(uint256.Int).Sub(&newest.verdict.Penalty, &newest.owed).ToBig())
		found.Missed, found.JudgedAt = newest.verdict.Missed, quantity(newest.verdict.JudgedAt)
	}
	if n := len(unsearched); n > 0 && unsearched[n-1].Last > newestAt && found.Status != "honored" {
		return nil, h.errUnsearched(unsearched[n-1])
	}
	return found, nil
}

// getPromiseLog answers keelhaul_getPromiseLog, from which a gateway rebuilds the Merkle tree of a batch.
func (h history) getPromiseLog(_ context.Context, p jsonrpc.Params) (any, error) {
	var first, count quantity
	if err := p.Bind(&first, &count); err != nil {
		return nil, err
	}
	if count > statementsPerPage {
		return nil, refusal.Malformed.Because("ask for at most %d statements", statementsPerPage)
	}
	statements, err := h.blocks.PromiseLog(promise.Sequence(first), uint64(count))
	return hexutil.Bytes(statements), err
}
