package main

import (
	"context"
	"encoding/json"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
)

// This file sends requests as eth_sendBundle, and asks about paid ones again when only the record still knows them.

// archiveAge is when the sequencers have surely forgotten a request.
const archiveAge = 80 * time.Second

// callAsBundle sends a request as eth_sendBundle, and returns a call that is judged like one of keelhaul_promise.
func callAsBundle(ctx context.Context, request signedRequest, url string) Call {
	call := makeCall(ctx, request.index, url, "eth_sendBundle", request.Request)
	call.Method, call.BundleHash = methodPromise, new(common.Hash)
	var answer struct {
		BundleHash      common.Hash
		KeelhaulReceipt json.RawMessage
	}
	if json.Unmarshal(call.Result, &answer) == nil && answer.KeelhaulReceipt != nil { // Any other result is no valid receipt.
		call.Result, call.BundleHash = answer.KeelhaulReceipt, &answer.BundleHash
	}
	return call
}

// askLate repeats an honored request, or looks up one of its legs, once the sequencers have forgotten it.
func (s *sender) askLate(ctx, sending context.Context, request signedRequest) {
	switch {
	case !sleep(sending, archiveAge):
	case rand.N(2) == 0 && s.isExtended() && s.hasQuote.Load():
		s.recordCall(ctx, request, pick(s.Gateways), methodLookup, crypto.Keccak256Hash(pick(request.Txs)))
	default:
		s.recordCall(ctx, request, pick(s.Gateways), methodPromise, request.Request)
	}
}

// checkLateResends checks that an honored request, however old, gets its promise again or is told that it has used its nonce.
func (j *judge) checkLateResends() {
	for _, h := range j.promised {
		hasLostAChain := slices.ContainsFunc(h.receipt.Promise.Legs, func(leg Leg) bool { return j.Network.hasLeft(leg.ChainID) })
		for _, call := range h.calls {
			if call.Method != methodPromise || !call.isDecided() || h.verdict != "honored" || call.Answered.Sub(h.sent) < repeatWindow {
				continue
			}
			var again Receipt
			_ = json.Unmarshal(call.Result, &again) // An answer that cannot be read has no promise's hash.
			hash, _ := promiseHash(&again)
			outcome := call.outcome()
			isRight := hash == h.promiseHash || outcome == "nonce_too_low" || (hasLostAChain && (outcome == "pruned" || outcome == "unknown_chain"))
			j.expect(samePromise, isRight, "request %d was honored, and got %s at %s", h.index, outcome, timeOfDay(call.Answered))
		}
	}
}

// mayBePruned reports whether a call came after the repeat window, and some oracle has pruned the time of its request.
func (j *judge) mayBePruned(h *requestHistory, call Call) bool {
	return call.Sent.Sub(h.sent) > archiveAge && slices.ContainsFunc(j.Statements, func(s Statement) bool {
		return s.Pruned && h.sent.UnixMilli() <= int64(s.FromMs)
	})
}
