package whole

import (
	"context"
	"encoding/json"
	"math/rand/v2"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
	"github.com/keelhaul/keelhaul/promise"
)

const openAreListed rule = "a sender's open promises include every earlier receipt that has no verdict, and only its own (G54)"

// listOpenPromises asks the gateways what the users have in flight, all through the faults.
func (r *readers) listOpenPromises(ctx context.Context) {
	began, isJudged := r.now(), map[common.Hash]bool{}
	for ; ctx.Err() == nil; rpcclient.Sleep(ctx, rand.N(readPause)) {
		if len(r.promises.requests) == 0 {
			continue
		}
		sender, asked := anyOf(r.promises.requests...).sender, r.now()
		listed, lostUntil, err := r.openPromisesOf(sender)
		if err != nil {
			r.judge.counts["a list of open promises fails: "+refusalIn(err).Reason]++
			continue
		}
		r.judge.counts["lists of open promises"]++
		for _, q := range slices.Clone(r.promises.requests) {
			for _, held := range q.receipts {
				hash := held.Promise.Hash()
				if q.sender != sender && listed[hash] {
					r.judge.violate(openAreListed, "promise %d is listed for another sender", held.Promise.Sequence)
				}
				if q.sender != sender || q.sent < began || held.got >= asked || listed[hash] || isJudged[hash] {
					continue
				}
				var v struct{ Status string }
				if call(anyOf(r.of(config.Oracle)...).URL(), &v, "keelhaul_getVerdict", hexutil.Uint64(held.Promise.Sequence), hash) != nil {
					continue
				}
				isJudged[hash] = v.Status == "honored" || v.Status == "broken"
				// Only a later override, or one that the answer names, can have lost it.
				mayBeLost := r.promises.wasOverriddenSince(asked) || (r.promises.wasOverriddenSince(q.sent) && lostUntil > 0)
				if !isJudged[hash] && !mayBeLost {
					r.judge.violate(openAreListed, "promise %d is %s, and was not listed at %v", held.Promise.Sequence, v.Status, asked)
				}
			}
		}
	}
}

// openPromisesOf returns the hashes of the listed promises. Each page comes from a gateway of its own.
func (r *readers) openPromisesOf(sender *user) (listed map[common.Hash]bool, sinceMs hexutil.Uint64, err error) {
	listed = map[common.Hash]bool{}
	for query := map[string]any{"sender": sender.address}; ; {
		var page struct {
			Receipts []json.RawMessage
			Next     map[string]any
			SinceMs  hexutil.Uint64
		}
		if err := call(r.anyGateway().URL(), &page, "keelhaul_getOpenPromises", query); err != nil {
			return nil, 0, err
		}
		for _, text := range page.Receipts {
			var receipt promise.Receipt
			check(receipt.UnmarshalJSON(text))
			r.checkIfSigned(text, 0)
			listed[receipt.Promise.Hash()] = true
			r.judge.counts["open promises listed"]++
		}
		if query["cursor"] = page.Next; page.Next == nil {
			return listed, page.SinceMs, nil
		}
	}
}
