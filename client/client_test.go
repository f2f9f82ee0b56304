// These tests run the JSON-RPC server, which compiles only for Linux.
//go:build linux

package client

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"maps"
	"math"
	"math/big"
	"net"
	"net/http"
	"net/http/httptrace"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/keelhaul/keelhaul/internal/core/ethtx/txtest"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
	"github.com/keelhaul/keelhaul/internal/testing/memnet"
	"github.com/keelhaul/keelhaul/promise"
)

const deadURL = "http://127.0.0.1:0"

var (
	key = crypto.ToECDSAUnsafe(crypto.Keccak256([]byte("sequencer")))
	// The chains are at block 500. Settlement has lost 100 s in an outage, and so is at block 900.
	started = time.Date(2020, 1, 1, 0, 0, 0, 0, time.UTC) // inBubble sets the clock to 1,000 s later.
	network = Network{
		Domain:          promise.Domain{ChainID: 9},
		Signers:         []common.Address{crypto.PubkeyToAddress(key.PublicKey)},
		PenaltyMultiple: 10, MaxPenalty: big.NewInt(1e18),
		Chains:      []Chain{{Name: "ferrow", ChainID: 1, BaseFee: 1e8}, {ChainID: 2, BaseFee: 1e8}},
		GenesisTime: started, Slot: 2 * time.Second, GraceBlocks: 30, ClaimWindow: 300,
		SettlementBlock: time.Second, Settlement: SettlementHead{Number: 800, Time: started.Add(900 * time.Second)},
	}
	// The first transaction pays its fee cap of 1 gwei. The second pays the base fee plus a tip, which is 0.3 gwei.
	txs = []*types.Transaction{
		txtest.Transfer(1, 0),
		txtest.Transfer(2, 0, func(tx *types.DynamicFeeTx) { tx.GasTipCap = big.NewInt(2e8) }),
	}
)

// receipt returns a correctly signed receipt for txs, whose promise has been modified by changes.
func receipt(changes ...func(*promise.Promise)) *promise.Receipt {
	p := promise.Promise{
		RequestID:   promise.RequestID([]common.Hash{txs[0].Hash(), txs[1].Hash()}, common.Hash{}),
		Beneficiary: txtest.Sender,
		Deadline:    932,
		Legs: []promise.Leg{
			{ChainID: 1, BlockNumber: 501, TxHash: txs[0].Hash()},
			{ChainID: 2, BlockNumber: 501, TxHash: txs[1].Hash()},
		},
	}
	p.Penalty.SetUint64(10 * 21_000 * 1.3e9)
	for _, change := range changes {
		change(&p)
	}
	r := &promise.Receipt{Promise: p, Batch: promise.Batch{Count: 1, Root: p.Hash()}}
	r.Signature, _ = network.Domain.Sign(r.Batch, key)
	return r
}

type object = map[string]any

// networkJSON is network as keelhaul_network returns it.
var networkJSON = object{
	"domain": network.Domain, "signers": network.Signers,
	"penaltyMultiple": "0xa", "maxPenalty": hexutil.Uint64(1e18),
	"genesisTimeMs": hexutil.Uint64(started.UnixMilli()),
	"slotMs":        "0x7d0", "settlementBlockMs": "0x3e8",
	"graceBlocks": "0x1e", "claimWindow": "0x12c",
	"chains": []object{
		{"name": "ferrow", "chainId": "0x1", "baseFee": hexutil.Uint64(1e8)},
		{"chainId": "0x2", "baseFee": hexutil.Uint64(1e8)},
	},
	"settlement": object{"number": "0x320", "timeMs": hexutil.Uint64(network.Settlement.Time.UnixMilli())},
}

// gateway starts a gateway that answers one method from a script, and returns its URL.
func gateway(t *testing.T, method string, script ...any) string {
	server := memnet.NewServer(t, handlerOf(jsonrpc.Methods{
		"keelhaul_network": func(context.Context, jsonrpc.Params) (any, error) {
			return networkJSON, nil
		},
		method: scripted(script...),
	}))
	return server.URL
}

// scripted returns a method that answers with each item of script in turn, and then repeats the last item. For a nil
// item the method never answers.
func scripted(script ...any) jsonrpc.Method {
	var calls atomic.Int32
	return func(ctx context.Context, _ jsonrpc.Params) (any, error) {
		answer := script[min(int(calls.Add(1)), len(script))-1]
		if answer == nil {
			<-ctx.Done()
		}
		err, _ := answer.(error)
		return answer, err
	}
}

// clientOf returns a client that has just fetched network.
func clientOf(urls ...string) *Client {
	c := newClient(urls)
	c.network.Store(&network)
	c.networkFetchedMs.Store(time.Now().UnixMilli())
	c.clockFailed.Store(new(time.Now().Add(time.Hour))) // Most of these gateways do not tell the time.
	return c
}

func TestASignedReceiptMustAnswerTheRequest(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		for name, change := range map[string]func(*promise.Promise){
			"request id":       func(p *promise.Promise) { p.RequestID[0]++ },
			"beneficiary":      func(p *promise.Promise) { p.Beneficiary[0]++ },
			"penalty":          func(p *promise.Promise) { p.Penalty.SetUint64(10*21_000*2e8 - 1) },
			"chain":            func(p *promise.Promise) { p.Legs[1].ChainID = 1 },
			"hash":             func(p *promise.Promise) { p.Legs[1].TxHash[0]++ },
			"order":            func(p *promise.Promise) { slices.Reverse(p.Legs) },
			"leg count":        func(p *promise.Promise) { p.Legs = p.Legs[:1] },
			"late deadline":    func(p *promise.Promise) { p.Deadline = 963 },
			"early deadline":   func(p *promise.Promise) { p.Deadline = 901 },
			"endless deadline": func(p *promise.Promise) { p.Deadline = math.MaxUint64 },
			"distant block": func(p *promise.Promise) {
				p.Legs[1].BlockNumber = 601
				p.Deadline = 1132
			},
			"past blocks": func(p *promise.Promise) {
				p.Legs[0].BlockNumber = 301
				p.Legs[1].BlockNumber = 301
				p.Deadline = 532
			},
		} {
			c := clientOf(gateway(t, "keelhaul_promise", receipt(change)))
			if _, err := c.Promise(t.Context(), txs, Options{}); !errors.Is(err, promise.ErrInvalidReceipt) {
				t.Errorf("with the wrong %s: %v", name, err)
			}
		}
		capped := network
		capped.MaxPenalty = big.NewInt(5)
		if capped.Penalty(txs).Int64() != 5 {
			t.Error("the penalty is not capped")
		}
	})
}

func TestABundlesLegsOnOneChainMustFollowEachOther(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		bundle := []*types.Transaction{txs[0], txs[1], txtest.Transfer(1, 1)}
		request := Request{Txs: bundle}
		for name, last := range map[string]promise.Leg{
			"honest":         {BlockNumber: 501, Position: 8},
			"reordered":      {BlockNumber: 501, Position: 6},
			"at one place":   {BlockNumber: 501, Position: 7},
			"with a gap":     {BlockNumber: 501, Position: 9},
			"in other block": {BlockNumber: 502, Position: 8},
		} {
			last.ChainID, last.TxHash = 1, bundle[2].Hash()
			r := receipt(func(p *promise.Promise) {
				p.RequestID = request.id()
				p.Penalty.SetFromBig(network.Penalty(bundle))
				p.Legs[0].Position = 7
				p.Legs = append(p.Legs, last)
			})
			var want error
			if name != "honest" {
				want = promise.ErrInvalidReceipt
			}
			if _, err := clientOf(gateway(t, "keelhaul_promise", r)).Promise(t.Context(), bundle, Options{}); !errors.Is(err, want) {
				t.Errorf("%s: the request ends in %v", name, err)
			}
			if _, err := clientOf(gateway(t, "keelhaul_getReceipt", r)).GetReceipt(t.Context(), request.id()); !errors.Is(err, want) {
				t.Errorf("%s: the look-up ends in %v", name, err)
			}
		}
	})
}

func TestARepeatWithAHigherMinPenaltyIsToldOfItsPromise(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := clientOf(gateway(t, "keelhaul_promise", refusal.OutcomeUnknown, receipt()))
		got, err := c.Promise(t.Context(), txs, Options{MinPenalty: network.MaxPenalty})
		told, _ := errors.AsType[*Error](err)
		if got != nil || !errors.Is(err, ErrAlreadyKnown) || told.Receipt.Promise.Hash() != receipt().Promise.Hash() {
			t.Errorf("got %v", err)
		}
	})
}

func TestTheVectors(t *testing.T) {
	type vector struct {
		Why     string
		Txs     []hexutil.Bytes
		Receipt promise.Receipt
	}
	var vectors struct {
		Domain         promise.Domain
		Signers        []common.Address
		Valid, Invalid []vector
	}
	text, err := os.ReadFile("../promise/testdata/receipts.json")
	if err := errors.Join(err, json.Unmarshal(text, &vectors)); err != nil {
		t.Fatal(err)
	}
	n := network
	n.Domain = vectors.Domain
	n.Signers = vectors.Signers
	n.Settlement = SettlementHead{Time: started}
	for i := range uint64(6) {
		n.Chains = append(n.Chains, Chain{ChainID: n.Domain.ChainID + 1 + i, BaseFee: 1e8})
	}
	requests := map[common.Hash]Request{}
	for _, v := range append(vectors.Valid, vectors.Invalid...) {
		request := requests[v.Receipt.Promise.RequestID]
		for _, raw := range v.Txs {
			request.Txs = append(request.Txs, new(types.Transaction))
			if err := request.Txs[len(request.Txs)-1].UnmarshalBinary(raw); err != nil {
				t.Fatal(err)
			}
		}
		requests[v.Receipt.Promise.RequestID] = request
		if err := n.Check(&v.Receipt, request); len(request.Txs) == 0 || (err == nil) != (v.Why == "") {
			t.Errorf("promise %d (%s): %v", v.Receipt.Promise.Sequence, v.Why, err)
		}
	}
}

func TestAnOutageOfSettlementDoesNotMakeADeadlineUnfair(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := clientOf(gateway(t, "keelhaul_promise", receipt()))
		before := network
		before.Settlement = SettlementHead{Time: started}
		c.network.Store(&before)
		if _, err := c.Promise(t.Context(), txs, Options{}); err != nil {
			t.Fatal(err)
		}
	})
}

func TestARefusalBehindAnUnfinishedCallIsSentAgain(t *testing.T) {
	calls := []*rpcCall{
		{err: &Error{Reason: ErrBlockFull}},
		{err: &Error{Reason: ErrUnavailable}},
		{},
		{err: &Error{Reason: ErrNonceTooHigh}},
	}
	again := method{ifUnanswered: ErrOutcomeUnknown}.toSendAgain(calls)
	if !slices.Equal(again, []*rpcCall{calls[1], calls[3]}) {
		t.Fatalf("%d calls are sent again", len(again))
	}
}

func TestANewSignerIsAcceptedAndAnUnknownOneIsNot(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		forged := receipt()
		forged.Batch.Epoch++
		c := clientOf(gateway(t, "keelhaul_getReceipt", receipt(), forged))
		before := network
		before.Signers = []common.Address{{1}}
		c.network.Store(&before)
		for _, want := range []error{nil, promise.ErrInvalidReceipt} {
			if _, err := c.GetReceipt(t.Context(), forged.Promise.RequestID); !errors.Is(err, want) {
				t.Errorf("got %v, want %v", err, want)
			}
		}
	})
}

func TestAReceiptThatCannotBeCheckedYetHasAnUnknownOutcome(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		server := memnet.NewServer(t, handlerOf(jsonrpc.Methods{
			"keelhaul_network": scripted(refusal.RateLimited, networkJSON),
			"keelhaul_promise": scripted(receipt()),
		}))
		c := clientOf(server.URL)
		before := network
		before.Signers = []common.Address{{1}}
		c.network.Store(&before)
		for _, want := range []error{ErrOutcomeUnknown, nil} {
			if _, err := c.Promise(t.Context(), txs, Options{}); !errors.Is(err, want) {
				t.Errorf("got %v, want %v", err, want)
			}
		}
	})
}

func TestARetiredSignerIsForgotten(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		rotated := maps.Clone(networkJSON)
		rotated["signers"] = []common.Address{{1}}
		for name, c := range map[string]struct {
			network any
			want    error
		}{
			"still listed":                     {networkJSON, nil},
			"retired":                          {rotated, promise.ErrInvalidReceipt},
			"no gateway describes the network": {refusal.RateLimited, ErrRateLimited},
		} {
			server := memnet.NewServer(t, handlerOf(jsonrpc.Methods{
				"keelhaul_network":    scripted(c.network),
				"keelhaul_promise":    scripted(receipt()),
				"keelhaul_getReceipt": scripted(receipt()),
			}))
			aged := func() *Client {
				client := clientOf(server.URL)
				client.networkFetchedMs.Add(-networkTTL.Milliseconds())
				return client
			}
			if _, err := aged().Promise(t.Context(), txs, Options{}); !errors.Is(err, c.want) {
				t.Errorf("%s: Promise got %v, want %v", name, err, c.want)
			}
			if _, err := aged().GetReceipt(t.Context(), receipt().Promise.RequestID); !errors.Is(err, c.want) {
				t.Errorf("%s: GetReceipt got %v, want %v", name, err, c.want)
			}
		}
	})
}

func TestRetries(t *testing.T) {
	// Each case starts its gateways in its own bubble.
	type starter = func(*testing.T) string
	answering := func(script ...any) starter {
		return func(t *testing.T) string { return gateway(t, "keelhaul_promise", script...) }
	}
	handling := func(handler http.HandlerFunc) starter {
		return func(t *testing.T) string { return memnet.NewServer(t, handler).URL }
	}
	dead := func(*testing.T) string { return deadURL }
	crashing := handling(func(http.ResponseWriter, *http.Request) {
		panic(http.ErrAbortHandler)
	})
	lacksKey := handling(func(w http.ResponseWriter, _ *http.Request) {
		w.WriteHeader(http.StatusUnauthorized)
		io.WriteString(w, `{"id":null,"error":{"message":"unknown API key","data":{"reason":"malformed"}}}`)
	})
	spoiled := receipt()
	spoiled.Promise.Deadline++
	for name, c := range map[string]struct {
		gateways []starter
		want     error
	}{
		"every kind of failure is retried": {
			[]starter{
				dead, crashing, answering(nil), answering(refusal.Unavailable),
				answering(refusal.OutcomeUnknown, nil), answering(receipt()),
			},
			nil,
		},
		"a refusal is final": {
			[]starter{answering(refusal.BlockFull), answering(receipt())}, ErrBlockFull,
		},
		"overload is final": {
			[]starter{dead, answering(refusal.Overloaded, receipt())}, ErrOverloaded,
		},
		"overload after an unknown outcome is retried": {
			[]starter{answering(refusal.OutcomeUnknown, refusal.Overloaded, receipt())}, nil,
		},
		"never sent": {
			[]starter{dead}, ErrUnavailable,
		},
		"an unknown outcome is remembered": {
			[]starter{answering(refusal.OutcomeUnknown, refusal.Unavailable)}, ErrOutcomeUnknown,
		},
		"a crash leaves the outcome unknown": {
			[]starter{crashing, answering(refusal.Overloaded)}, ErrOutcomeUnknown,
		},
		"a refusal that may pass does not resolve an unknown outcome": {
			[]starter{crashing, answering(refusal.NonceTooHigh)}, ErrOutcomeUnknown,
		},
		"a refusal that passes leads to the receipt": {
			[]starter{crashing, answering(refusal.ChainLagging, receipt())}, nil,
		},
		"a wrong request resolves an unknown outcome": {
			[]starter{crashing, answering(refusal.GasTooLow)}, ErrGasTooLow,
		},
		"an unknown key does not resolve an unknown outcome": {
			[]starter{crashing, lacksKey}, ErrOutcomeUnknown,
		},
		"a gateway that does not know the key is left": {
			[]starter{lacksKey, answering(receipt())}, nil,
		},
		"a key that no gateway knows is final": {
			[]starter{lacksKey}, ErrMalformed,
		},
		"a bad answer is retried": {
			[]starter{
				answering(errors.New("internal error")), answering(object{}), answering(spoiled), answering(receipt()),
			},
			nil,
		},
		"a bad receipt leaves the outcome unknown": {
			[]starter{answering(spoiled)}, ErrOutcomeUnknown,
		},
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T) {
				var urls []string
				for _, start := range c.gateways {
					urls = append(urls, start(t))
				}
				if _, err := clientOf(urls...).Promise(t.Context(), txs, Options{}); !errors.Is(err, c.want) {
					t.Fatalf("got %v, want %v", err, c.want)
				}
			})
		})
	}
}

func TestWaitVerdict(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := clientOf(gateway(t, "keelhaul_getVerdict",
			object{"status": "unknown", "paid": "0x0", "missedLegs": []string{}, "settlementBlock": nil},
			refusal.Unavailable,
			object{"status": "pending"},
			object{"status": "broken", "paid": "0x10", "missedLegs": []string{"0x1"}, "settlementBlock": "0x20"},
			object{"status": "pending"}))
		v, err := c.WaitVerdict(t.Context(), receipt())
		if err != nil {
			t.Fatal(err)
		}
		isPaid := v.Status == Broken && v.Paid.Int64() == 16
		if !isPaid || !slices.Equal(v.MissedLegs, []int{1}) || v.SettlementBlock != 32 {
			t.Errorf("got %+v", v)
		}
		ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
		defer cancel()
		if _, err := c.WaitVerdict(ctx, receipt()); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("an endless wait got %v", err)
		}
	})
}

func TestAPromiseThatIsNotInTheRecordIsClaimed(t *testing.T) {
	for name, c := range map[string]struct {
		before, claim, after any
		want                 error
	}{
		"hidden":                   {object{"status": "unknown"}, true, object{"status": "broken"}, nil},
		"hidden in pruned history": {refusal.Pruned, true, object{"status": "broken"}, nil},
		"hidden in lost history":   {refusal.Lost, true, object{"status": "broken"}, nil},
		"recorded, and lost":       {refusal.Lost, true, refusal.Lost, ErrLost},
		"too late":                 {object{"status": "unknown"}, refusal.ClaimExpired, object{"status": "unknown"}, ErrClaimExpired},
		"pruned long ago":          {refusal.Pruned, refusal.ClaimExpired, refusal.Pruned, ErrPruned},
		"recorded, and pruned":     {refusal.Pruned, true, refusal.Pruned, ErrPruned},
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T) {
				var claimed atomic.Bool
				member := memnet.NewServer(t, handlerOf(jsonrpc.Methods{
					"keelhaul_claim": func(ctx context.Context, p jsonrpc.Params) (any, error) {
						claimed.Store(true)
						return scripted(c.claim)(ctx, p)
					},
					"keelhaul_getVerdict": func(ctx context.Context, p jsonrpc.Params) (any, error) {
						if claimed.Load() {
							return scripted(c.after)(ctx, p)
						}
						return scripted(c.before)(ctx, p)
					},
				}))
				if _, err := NewRecord(member.URL).WaitVerdict(t.Context(), receipt()); !errors.Is(err, c.want) {
					t.Fatalf("got %v, want %v", err, c.want)
				}
			})
		})
	}
}

// serve starts a node that has these methods at every path, and returns its URL.
func serve(t *testing.T, methods jsonrpc.Methods) string {
	server := memnet.NewServer(t, handlerOf(methods))
	return server.URL
}

// networkWith returns networkJSON with one field replaced.
func networkWith(field string, value any) object {
	changed := maps.Clone(networkJSON)
	changed[field] = value
	return changed
}

func TestASavedNetworkAcceptsAReceiptFromAfterAnOutage(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		saved := network
		saved.Settlement = SettlementHead{Number: 500, Time: started.Add(500 * time.Second)}
		// Settlement has lost 400 s since, and so will be at block 602 when the promised blocks seal.
		for deadline, want := range map[uint64]error{632: nil, 529: promise.ErrInvalidReceipt} {
			r := receipt(func(p *promise.Promise) { p.Deadline = deadline })
			if err := saved.Check(r, Request{Txs: txs, Answered: time.Now()}); !errors.Is(err, want) {
				t.Errorf("the deadline %d got %v, want %v", deadline, err, want)
			}
		}
	})
}

// The keys that are listed at block 600 bind for deadlines up to block 810. By the clock, settlement would be at 900.
func TestADeadlineThatARetiredKeyMayNotReachIsRejectedWhileSettlementIsDown(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		stalled := object{"number": hexutil.Uint64(600), "timeMs": hexutil.Uint64(started.UnixMilli() + 700_000)}
		for _, head := range []any{stalled, nil} {
			c, err := Dial(t.Context(), serve(t, jsonrpc.Methods{
				"keelhaul_network":    scripted(networkWith("settlement", head)),
				"keelhaul_promise":    scripted(receipt()),
				"keelhaul_getReceipt": scripted(receipt()),
			}))
			if err != nil {
				t.Fatal(err)
			}
			if _, err := c.Promise(t.Context(), txs, Options{}); !errors.Is(err, promise.ErrInvalidReceipt) {
				t.Errorf("with the block %v, Promise got %v", head, err)
			}
			_, err = c.GetReceipt(t.Context(), receipt().Promise.RequestID)
			if !errors.Is(err, promise.ErrInvalidReceipt) {
				t.Errorf("with the block %v, GetReceipt got %v", head, err)
			}
			if err := c.Verify(t.Context(), receipt()); err == nil || errors.Is(err, ErrUnavailable) != (head == nil) {
				t.Errorf("with the block %v, Verify got %v", head, err)
			}
		}
	})
}

func TestAGatewayThatMisdescribesTheChainsIsLeft(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		describing := func(script ...any) string {
			return serve(t, jsonrpc.Methods{"keelhaul_network": scripted(script...)})
		}
		zeroID, oneMissing := []object{{"chainId": "0x0"}, {"chainId": "0x2"}}, []object{{"chainId": "0x2"}}
		c, err := Dial(t.Context(), describing(networkWith("chains", zeroID), networkJSON),
			describing(networkJSON, networkWith("chains", oneMissing)))
		if err != nil {
			t.Fatal(err)
		}
		for range 2 {
			if _, known := c.Network().ChainByID(1); !known {
				t.Errorf("the client believes in the chains %+v", c.Network().Chains)
			}
			if _, err := c.refreshNetwork(t.Context()); err != nil {
				t.Fatal(err)
			}
		}
	})
}

func TestErrorsDoNotQuoteTheAPIKey(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		notRPC := memnet.NewServer(t, http.NotFoundHandler())
		for _, url := range []string{deadURL, notRPC.URL, "http://a b"} {
			ctx, cancel := context.WithTimeout(t.Context(), 250*time.Millisecond)
			_, err := Dial(ctx, url+"?key=SECRET")
			cancel()
			if err == nil || strings.Contains(err.Error(), "SECRET") {
				t.Errorf("the error is %v", err)
			}
		}
	})
}

func TestASlowLinkIsNotTakenForSilence(t *testing.T) {
	answer := append(append([]byte(`[{"id":0,"result":`), receipt().AppendJSON(nil)...), "}]"...)
	// Each exchange takes one and a half times attemptTimeout.
	const steps, pause = 30, attemptTimeout / 20
	for name, c := range map[string]struct{ requestBytes, paddingBytes int }{
		"download": {0, 2 << 10},
		"upload":   {256 << 10, 0},
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T) {
				link := memnet.NewServer(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
					if r.Method == http.MethodGet {
						return // A probe is too small to be slow.
					}
					io.Copy(io.Discard, r.Body)
					for range steps {
						time.Sleep(pause)
						w.Write(bytes.Repeat([]byte(" "), c.paddingBytes))
						w.(http.Flusher).Flush()
					}
					w.Write(answer)
				}))
				call := strings.Repeat("0", c.requestBytes)
				if err := clientOf(link.URL).gateways.write(t.Context(), new(promise.Receipt), "m", call); err != nil {
					t.Error(err)
				}
			})
		})
	}
}

func TestTheRetryOfALargeCallLeavesAPausedGateway(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		resumed := make(chan struct{})
		paused := memnet.NewServer(t, http.HandlerFunc(func(http.ResponseWriter, *http.Request) { <-resumed }))
		defer close(resumed)
		// The allowance for this upload is over two minutes.
		request, err := http.NewRequest(http.MethodPost, paused.URL, bytes.NewReader(make([]byte, 4<<20)))
		if err != nil {
			t.Fatal(err)
		}
		ctx, cancel := context.WithTimeout(t.Context(), 3*callTimeout)
		defer cancel()
		if _, _, err := untilSilence(true)(request.WithContext(ctx)); err == nil || ctx.Err() != nil {
			t.Errorf("got %v", err)
		}
	})
}

func TestAProbeThatQueuesBehindTheUploadDoesNotEndIt(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		var probes atomic.Int32
		link := memnet.NewServer(t, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			if r.Method == http.MethodGet && probes.Add(1) == 1 {
				return // The link's queue is still empty.
			}
			io.Copy(io.Discard, r.Body)
			select {
			case <-time.After(2*attemptTimeout + probeTimeout):
			case <-r.Context().Done():
			}
		}))
		request, err := http.NewRequest(http.MethodPost, link.URL, bytes.NewReader(make([]byte, 1<<20)))
		if err != nil {
			t.Fatal(err)
		}
		if _, _, err := untilSilence(true)(request); err != nil {
			t.Error(err)
		}
	})
}

func TestAReceiptThatLooksTooLateToClaimIsAcceptedIfItsPromiseIsInTheRecord(t *testing.T) {
	slowClock := object{"number": "0x320", "timeMs": hexutil.Uint64(network.Settlement.Time.UnixMilli() - 35_000)}
	fromBeforeAnOutage := receipt(func(p *promise.Promise) {
		p.Legs[0].BlockNumber, p.Legs[1].BlockNumber, p.Deadline = 381, 381, 692
	})
	for name, c := range map[string]struct {
		network object
		receipt *promise.Receipt
		status  Status
		want    error
	}{
		"settlement's clock is slow": {networkWith("settlement", slowClock), receipt(), Pending, nil},
		"an outage has delayed it":   {networkJSON, fromBeforeAnOutage, Honored, nil},
		"it is hidden":               {networkJSON, fromBeforeAnOutage, Unknown, promise.ErrInvalidReceipt},
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T) {
				client := newClient([]string{serve(t, jsonrpc.Methods{
					"keelhaul_network":    scripted(c.network),
					"keelhaul_promise":    scripted(c.receipt),
					"keelhaul_getVerdict": scripted(object{"status": Unknown}, object{"status": c.status}),
				})})
				if _, err := client.Promise(t.Context(), txs, Options{}); !errors.Is(err, c.want) {
					t.Errorf("got %v, want %v", err, c.want)
				}
				request := Request{Txs: txs, Answered: time.Now()}
				if err := client.Check(t.Context(), c.receipt, request); !errors.Is(err, c.want) {
					t.Errorf("Check got %v, want %v", err, c.want)
				}
			})
		})
	}
}

// An endingContext is in the moment in which it has ended, and has not yet told the contexts derived from it.
type endingContext struct {
	context.Context
	hasEnded atomic.Bool
}

func (c *endingContext) Err() error {
	if c.hasEnded.Load() {
		return context.Canceled
	}
	return nil
}

func TestAnAttemptThatEndsWithItsContextIsNotTheNodesFailure(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		e := newEndpoints([]string{gateway(t, "read", 1), gateway(t, "read", 2)})
		ctx := &endingContext{Context: t.Context()}
		e.callOne(ctx, method{name: "read"}, func(json.RawMessage) error {
			if ctx.hasEnded.Swap(true) {
				t.Error("the call went on to the next node")
				return nil
			}
			return context.Canceled
		})
	})
}

func TestConnectingOverADistantLinkIsNotTakenForSilence(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		roundTrip := func() { time.Sleep(attemptTimeout * 11 / 20) }
		ctx := httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{ConnectStart: func(_, _ string) { roundTrip() }})
		distant := serve(t, jsonrpc.Methods{"keelhaul_network": func(context.Context, jsonrpc.Params) (any, error) {
			roundTrip()
			return networkJSON, nil
		}})
		if _, err := Dial(ctx, distant); err != nil {
			t.Error(err)
		}
	})
}

func TestALookUpRejectsAPromiseThatCannotBeClaimed(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		expired := receipt(func(p *promise.Promise) { p.Deadline = 1 })
		c := newClient([]string{serve(t, jsonrpc.Methods{
			"keelhaul_network":    scripted(networkJSON),
			"keelhaul_getReceipt": scripted(expired),
			"keelhaul_getVerdict": scripted(object{"status": Unknown}),
		})})
		_, lookedUp := c.GetReceipt(t.Context(), expired.Promise.RequestID)
		for i, err := range []error{lookedUp, c.Verify(t.Context(), expired), c.Network().Verify(expired)} {
			if !errors.Is(err, promise.ErrInvalidReceipt) {
				t.Errorf("check %d got %v", i, err)
			}
		}
	})
}

func TestABurstOfRequestsTakesTurns(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		var underWay atomic.Int32
		var swamped atomic.Bool
		rpc := handlerOf(jsonrpc.Methods{"keelhaul_promise": func(context.Context, jsonrpc.Params) (any, error) {
			time.Sleep(500 * time.Millisecond)
			return nil, refusal.GasTooLow
		}})
		server := memnet.NewServer(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if underWay.Add(1) > 100 {
				swamped.Store(true)
			}
			defer underWay.Add(-1)
			rpc.ServeHTTP(w, r)
		}))
		c := clientOf(server.URL)
		var requests sync.WaitGroup
		for range 200 {
			requests.Go(func() { _, _ = c.Promise(t.Context(), txs, Options{}) })
		}
		requests.Wait()
		if swamped.Load() {
			t.Error("the client used more connections than a gateway allows one address")
		}
	})
}

func TestANewClientAcceptsAReceiptInAShortOutageOfSettlement(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		described := networkWith("settlement", nil)
		described["listedAt"] = networkJSON["settlement"].(object)["number"]
		c := newClient([]string{serve(t, jsonrpc.Methods{
			"keelhaul_network": scripted(described),
			"keelhaul_promise": scripted(receipt()),
		})})
		if _, err := c.Promise(t.Context(), txs, Options{}); err != nil {
			t.Error(err)
		}
	})
}

func TestAReceiptIsNotCalledInvalidByAListOfSignersThatLags(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		lagging := networkWith("signers", []common.Address{{1}})
		for want, proven := range map[error]any{
			nil: networkJSON, ErrUnavailable: refusal.Overloaded, promise.ErrInvalidReceipt: lagging,
		} {
			c := newClient([]string{serve(t, jsonrpc.Methods{"keelhaul_network": func(ctx context.Context, p jsonrpc.Params) (any, error) {
				var asked struct{ Signer common.Address }
				if p.Bind(&asked) != nil || asked.Signer != network.Signers[0] {
					return lagging, nil
				}
				return scripted(proven)(ctx, p)
			}})})
			if err := c.Verify(t.Context(), receipt()); !errors.Is(err, want) {
				t.Errorf("got %v, want %v", err, want)
			}
		}
	})
}

// countConnections serves slots, each after a delay, and counts its open connections.
func countConnections(t *testing.T, delay time.Duration) (url string, open *atomic.Int32) {
	open = new(atomic.Int32)
	server := memnet.NewUnstartedServer(t, handlerOf(jsonrpc.Methods{
		"keelhaul_slots": func(context.Context, jsonrpc.Params) (any, error) {
			time.Sleep(delay)
			return []object{}, nil
		},
	}))
	server.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		switch state {
		case http.StateNew:
			open.Add(1)
		case http.StateClosed:
			open.Add(-1)
		}
	}
	server.Start()
	return server.URL, open
}

// connectionsOfABurst returns how many connections 96 turns open over a distant link.
func connectionsOfABurst(t *testing.T, roundTrip time.Duration) int32 {
	url, open := countConnections(t, 2*roundTrip)
	distant := httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{
		ConnectStart: func(string, string) { time.Sleep(roundTrip) },
	})
	// The later half begins to dial just before the earlier half frees its connections.
	var turns sync.WaitGroup
	for i := range 96 {
		if i == 48 {
			time.Sleep(5 * roundTrip / 2)
		}
		turns.Go(func() {
			for range 3 {
				_ = untilSilence(false).Call(distant, url, nil, "keelhaul_slots")
			}
		})
	}
	turns.Wait()
	return open.Load()
}

func TestAClientDialsNoMoreConnectionsThanAGatewayAllows(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		for range 3 {
			if open := connectionsOfABurst(t, 200*time.Millisecond); open > 96 {
				t.Fatalf("96 turns have opened %d connections", open)
			}
		}
	})
}

func TestAbandonedHandshakesDoNotKeepAClientFromDialing(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	for i := range 120 {
		ctx, abandon := context.WithCancel(t.Context())
		go rpcclient.Transport(rpcclient.Direct).Call(ctx, "https://"+listener.Addr().String(), nil, "keelhaul_slots")
		_ = listener.(*net.TCPListener).SetDeadline(time.Now().Add(30 * time.Second))
		silent, err := listener.Accept()
		if err != nil {
			t.Fatalf("after %d abandoned handshakes: %v", i, err)
		}
		defer silent.Close()
		_, _ = silent.Read(make([]byte, 1)) // The handshake has begun.
		abandon()
		_ = silent.SetReadDeadline(time.Now().Add(30 * time.Second))
		if _, err := io.Copy(io.Discard, silent); errors.Is(err, os.ErrDeadlineExceeded) {
			t.Fatal("the client keeps the connection of an abandoned handshake")
		}
	}
}

func TestClientsThatComeAndGoShareTheirConnections(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		const clients = 50
		url, open := countConnections(t, 0)
		for range clients {
			if _, err := newClient([]string{url}).Slots(t.Context()); err != nil {
				t.Fatal(err)
			}
		}
		if open.Load() > clients/2 {
			t.Errorf("%d clients, one at a time, have opened %d connections", clients, open.Load())
		}
	})
}

func TestABurstOfVerdictsTakesTurns(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		var underWay atomic.Int32
		var swamped atomic.Bool
		record := NewRecord(serve(t, jsonrpc.Methods{"keelhaul_getVerdict": func(context.Context, jsonrpc.Params) (any, error) {
			if underWay.Add(1) > 100 {
				swamped.Store(true)
			}
			defer underWay.Add(-1)
			time.Sleep(500 * time.Millisecond)
			return object{"status": "pending"}, nil
		}}))
		var reads sync.WaitGroup
		for range 200 {
			reads.Go(func() { _, _ = record.Verdict(t.Context(), new(promise.Receipt)) })
		}
		reads.Wait()
		if swamped.Load() {
			t.Error("the client used more connections than a gateway allows one address")
		}
	})
}

func TestABurstOfOtherReadsTakesTurns(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		var underWay atomic.Int32
		swamped, noteSwamped := context.WithCancel(t.Context())
		defer noteSwamped()
		// The gateway answers nothing, until the client hangs up.
		silent := memnet.NewServer(t, http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
			if underWay.Add(1) > 100 {
				noteSwamped()
			}
			defer underWay.Add(-1)
			_, _ = io.Copy(io.Discard, request.Body)
			<-request.Context().Done()
		}))
		c := clientOf(silent.URL)
		// The calls end before they are retried, when the gateway might still count the attempt that the client has left.
		ctx, cancel := context.WithTimeout(swamped, attemptTimeout*3/4)
		defer cancel()
		var calls sync.WaitGroup
		for i := range 200 {
			chain := string(rune('a' + i%6))
			calls.Go(func() { _, _ = c.Slots(ctx) })
			calls.Go(func() { _, _ = c.Balance(ctx, common.Address{}) })
			calls.Go(func() { _, _ = c.Collateral(ctx) })
			calls.Go(func() { _, _ = c.Verdict(ctx, new(promise.Receipt)) })
			calls.Go(func() { _, _ = c.Nonce(ctx, chain, common.Address{}) })
			calls.Go(func() { _ = c.ReportConflict(ctx, new(promise.Receipt), new(promise.Receipt), common.Address{}) })
			calls.Go(func() { _ = c.gateways.call(ctx, chainRead(chain, "eth_getBlockByNumber"), nil) })
			calls.Go(func() {
				for range c.Verdicts(ctx, Filter{}) {
				}
			})
		}
		calls.Wait()
		if swamped.Err() != nil {
			t.Error("the client used more connections than a gateway allows one address")
		}
	})
}

func TestPendingNoncesOfOneChainGetMostTurnsButNotAll(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		const wantAtOnce, senders = 32, 200
		var seen sync.Map
		arrived := make(chan struct{}, senders)
		c := clientOf(serve(t, jsonrpc.Methods{
			"keelhaul_promise": func(context.Context, jsonrpc.Params) (any, error) { return nil, refusal.GasTooLow },
			// This is the answer while a chain's accounts are imported. The call is retried, and keeps its turn.
			"eth_getTransactionCount": func(_ context.Context, p jsonrpc.Params) (any, error) {
				var sender, tag string
				if err := p.Bind(&sender, &tag); err != nil {
					return nil, err
				}
				if _, isRetry := seen.LoadOrStore(sender, true); !isRetry {
					arrived <- struct{}{}
				}
				return nil, refusal.Unavailable
			},
		}))
		var reads sync.WaitGroup
		defer reads.Wait()
		untilOneEnds, cancel := context.WithCancel(t.Context())
		defer cancel()
		for i := range senders {
			reads.Go(func() {
				defer cancel()
				_, _ = c.Nonce(untilOneEnds, "ferrow", common.Address{byte(i)})
			})
		}
		for i := range wantAtOnce {
			select {
			case <-arrived:
			case <-untilOneEnds.Done():
				t.Fatalf("only %d nonces were asked for at once", i)
			}
		}
		if _, err := c.Promise(untilOneEnds, txs, Options{}); !errors.Is(err, ErrGasTooLow) {
			t.Errorf("a request waited for the nonces: %v", err)
		}
	})
}
