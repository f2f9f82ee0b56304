package client

import (
	"context"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
)

// This file keeps an unknown outcome unknown. Once a copy of a call may be on its way, every error of that call or of its
// repeats passes through keepUnknown, whatever kind of call it is. promise/testdata/unknown-outcomes.json has the cases.

// maxUnresolved is how many unknown outcomes a Client is sure to remember: those of four full pipelines.
const maxUnresolved = 4 * maxQueued

// rulesOutCopies reports whether an error holds for every copy of a call, however late that arrives. alsoForGood has the
// reasons that do so for this call, beside those that do so for any.
func rulesOutCopies(err error, alsoForGood ...Reason) bool {
	if objection, _ := errors.AsType[*Error](err); objection != nil && objection.TurnedAway {
		return false
	}
	reason, _ := errors.AsType[Reason](err)
	return reason.IsForGood() || slices.Contains(alsoForGood, reason)
}

// keepUnknown returns the error of a call of which an earlier copy may still take effect.
func keepUnknown(err error, alsoForGood ...Reason) error {
	if err == nil || rulesOutCopies(err, alsoForGood...) {
		return err
	}
	return asUnknown(err)
}

// asUnknown returns ErrOutcomeUnknown for an error that says nothing of an earlier attempt. It quotes that error and does not
// wrap it, so that errors.Is finds only one Reason.
func asUnknown(err error) error {
	if errors.Is(err, ErrOutcomeUnknown) {
		return err
	}
	return fmt.Errorf("%w: an earlier attempt may still take effect, and this one has ended in: %v", ErrOutcomeUnknown, err)
}

// isOfOlderRelease reports whether a node has refused a field or a parameter that it does not know. A Client sends none that its
// own release lacks, so a newer node may have accepted the very same call. The nodes of earlier releases say so only in words.
func isOfOlderRelease(err error) bool {
	refusal, _ := errors.AsType[*Error](err)
	return refusal != nil && refusal.Reason == ErrMalformed &&
		(strings.Contains(refusal.Message, `" is unknown;`) || strings.Contains(refusal.Message, "the method takes at most"))
}

// A callKind is a kind of call whose repeat signs anew, so that a request ID does not identify it.
type callKind uint8

const (
	payoutCall callKind = iota
	withdrawalCall
	replacementCall
)

// A callKey names the nonce that a call and its repeats compete for. A payout's has no chain.
type callKey struct {
	kind callKind
	nonceUse
}

// A repeatable is what a Client knows of a call and its earlier attempts.
type repeatable struct {
	key callKey
	// tag tells equal calls with one nonce apart. Calls without one differ only by their amounts.
	tag    uint64
	amount *big.Int
	// isInDoubt is set while an earlier attempt may still take effect.
	isInDoubt bool

	// payout is what a payout's last attempt has sent.
	payout Payout
	// request is what a withdrawal's last attempt has sent, while a copy of that may be on its way.
	request *Request
	// sent is the latest time at which copies may have left that this Client cannot follow: a replacement's, or another Client's.
	sent time.Time
}

// mayHaveStrayCopies reports whether the copies that left at sent may still be within their limits.
func (r *repeatable) mayHaveStrayCopies() bool { return time.Since(r.sent) < replaceTimeout }

func (r *repeatable) isSameCall(other *repeatable) bool {
	isSameAmount := r.amount == nil || other.amount == nil || r.amount.Cmp(other.amount) == 0
	return r.tag == other.tag && (r.tag != 0 || isSameAmount)
}

// unknownCalls remembers the calls that have ended in ErrOutcomeUnknown. Its zero value is empty.
type unknownCalls struct {
	mu sync.Mutex
	// calls has the oldest call of each key first.
	calls recent[callKey, []repeatable]
	// turns maps each key whose turn is taken to a channel, which is closed when the turn ends.
	turns sync.Map
}

// recall returns the call that a repeat continues: the one with its tag. A repeat without a tag continues the oldest call that it
// fits, so that two equal calls are never both confirmed by one effect. Only an unknown outcome gives out a tag, so a repeat that
// has one is in doubt even if another Client has made the call.
func (u *unknownCalls) recall(repeat repeatable, fits func(*repeatable) bool) repeatable {
	u.mu.Lock()
	defer u.mu.Unlock()
	earlier, _ := u.calls.get(repeat.key)
	for _, call := range earlier {
		if repeat.tag != 0 && repeat.tag == call.tag || repeat.tag == 0 && fits(&call) {
			return call
		}
	}
	if repeat.isInDoubt = repeat.tag != 0; repeat.isInDoubt {
		repeat.sent = time.Now()
	}
	return repeat
}

// conclude returns the error in which an attempt of a call ends, and remembers the call for as long as that is ErrOutcomeUnknown.
func (u *unknownCalls) conclude(call repeatable, err error, alsoForGood ...Reason) error {
	if call.isInDoubt {
		err = keepUnknown(err, alsoForGood...)
	}
	call.isInDoubt = errors.Is(err, ErrOutcomeUnknown)
	u.mu.Lock()
	defer u.mu.Unlock()
	calls, _ := u.calls.get(call.key)
	switch i := slices.IndexFunc(calls, func(other repeatable) bool { return call.isSameCall(&other) }); {
	case call.isInDoubt && i >= 0:
		calls[i] = call
	case call.isInDoubt:
		calls = append(calls, call)
	case i >= 0:
		calls = slices.Delete(calls, i, i+1)
	}
	if len(calls) == 0 {
		u.calls.remove(call.key)
	} else {
		u.calls.put(call.key, calls)
	}
	return err
}

// concludeWait is conclude for a wait, which sends nothing. So only its findings settle the call.
func (u *unknownCalls) concludeWait(call repeatable, err error, findings ...error) error {
	isFinding := func(finding error) bool { return errors.Is(err, finding) }
	if err != nil && !slices.ContainsFunc(findings, isFinding) {
		err = asUnknown(err)
	}
	call = u.recall(call, call.isSameCall)
	call.isInDoubt = false
	return u.conclude(call, err)
}

// anyNonce stands in a callKey for the nonce that a call has yet to choose.
const anyNonce = ^uint64(0)

// awaitTurn waits until no other call has the turn of a key. The caller must then call done.
func (u *unknownCalls) awaitTurn(ctx context.Context, key callKey) (done func(), err error) {
	own := make(chan struct{})
	for {
		other, isTaken := u.turns.LoadOrStore(key, own)
		if !isTaken {
			return func() { u.turns.Delete(key); close(own) }, nil
		}
		select {
		case <-other.(chan struct{}):
		case <-ctx.Done():
			return func() {}, fmt.Errorf("%w: gave up behind another call of %s (%w)", ErrUnavailable, key.sender, ctx.Err())
		}
	}
}

// A recent is a map that holds at least the latest maxUnresolved keys that were put. Its zero value is empty.
type recent[K comparable, V any] struct{ newer, older map[K]V }

func (r *recent[K, V]) put(key K, value V) {
	if r.newer == nil || len(r.newer) == maxUnresolved {
		r.newer, r.older = map[K]V{}, r.newer
	}
	r.newer[key] = value
}

func (r *recent[K, V]) get(key K) (value V, found bool) {
	if value, found = r.newer[key]; !found {
		value, found = r.older[key]
	}
	return value, found
}

func (r *recent[K, V]) remove(key K) {
	delete(r.newer, key)
	delete(r.older, key)
}

func payoutKey(account common.Address, nonce uint64) callKey {
	return callKey{payoutCall, nonceUse{sender: account, nonce: nonce}}
}
