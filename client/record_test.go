// These tests run the JSON-RPC server, which compiles only for Linux.
//go:build linux

package client

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/testing/memnet"
	"github.com/keelhaul/keelhaul/promise"
)

func TestOneMembersFailureIsNotFinal(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		for _, failure := range []any{errors.New("damaged record"), refusal.Pruned, refusal.Unavailable, object{}} {
			restarting := gateway(t, "keelhaul_getVerdict", refusal.Unavailable, object{"status": "honored"})
			v, err := NewRecord(gateway(t, "keelhaul_getVerdict", failure), restarting).Verdict(t.Context(), receipt())
			if err != nil || v.Status != Honored {
				t.Errorf("after %v, the verdict is %q: %v", failure, v.Status, err)
			}
		}
	})
}

func TestARefusedClaimIsNotFinalWhileTheVerdictCannotBeRead(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		var claimed atomic.Bool
		record := NewRecord(serve(t, jsonrpc.Methods{
			"keelhaul_claim": func(context.Context, jsonrpc.Params) (any, error) {
				claimed.Store(true)
				return nil, refusal.ClaimExpired
			},
			"keelhaul_getVerdict": func(context.Context, jsonrpc.Params) (any, error) {
				if !claimed.Load() {
					return nil, refusal.Overloaded
				}
				return object{"status": "honored"}, nil
			},
		}))
		if v, err := record.WaitVerdict(t.Context(), receipt()); err != nil || v.Status != Honored {
			t.Errorf("the verdict is %q: %v", v.Status, err)
		}
	})
}

func TestAStreamStartsWhereItWasOpened(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		// The stream opens after block 10. No node answers until blocks 11 and 12 have followed. The stated interval is so
		// long that the speed of this machine does not matter.
		const blockMs = 400
		var firstCall atomic.Pointer[time.Time]
		record := NewRecord(serve(t, jsonrpc.Methods{
			"keelhaul_getSettlementBlock": func(_ context.Context, p jsonrpc.Params) (any, error) {
				number := hexutil.Uint64(12)
				_ = p.Bind(&number) // The tag "latest" is not a number.
				return object{"number": number, "settlementBlockMs": hexutil.Uint64(1e6)}, nil
			},
			"keelhaul_getEvents": func(_ context.Context, p jsonrpc.Params) (any, error) {
				firstCall.CompareAndSwap(nil, new(time.Now()))
				if time.Since(*firstCall.Load()) < 2*blockMs*time.Millisecond {
					return nil, refusal.Unavailable
				}
				cursor := struct{ From hexutil.Uint64 }{13}
				if err := p.Bind(new(string), &cursor); err != nil {
					return nil, err
				}
				verdict := object{"status": "honored", "settlementBlock": cursor.From}
				return object{"items": []object{verdict}, "next": object{"from": cursor.From + 1}}, nil
			},
		}))
		for judged, err := range record.Verdicts(t.Context(), Filter{}) {
			if err != nil || judged.SettlementBlock != 11 {
				t.Errorf("the first verdict is from block %d: %v", judged.SettlementBlock, err)
			}
			break
		}
	})
}

func TestAStreamSkipsNothingAfterTwoStepsOfSettlementsClock(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		// The stream opens after block 9. The clock steps ahead before block 11, and again before block 12.
		const blockMs, stepMs = 1000, 3_600_000
		record := NewRecord(serve(t, jsonrpc.Methods{
			"keelhaul_getSettlementBlock": func(_ context.Context, p jsonrpc.Params) (any, error) {
				number := hexutil.Uint64(12)
				_ = p.Bind(&number) // The tag "latest" is not a number.
				timeMs := number*blockMs + (max(number, 10)-10)*stepMs
				return object{"number": number, "timeMs": timeMs, "settlementBlockMs": hexutil.Uint64(blockMs)}, nil
			},
		}))
		from, err := record.positionAt(t.Context(), "verdicts", time.Now().Add(-3*blockMs*time.Millisecond))
		if err != nil {
			t.Fatal(err)
		}
		if from > 10 {
			t.Errorf("the stream skips block 10, and starts at block %d", from)
		}
	})
}

func TestAStreamFindsItsStartWithinARateLimit(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		var reads atomic.Int64
		record := NewRecord(serve(t, jsonrpc.Methods{
			"keelhaul_getSettlementBlock": func(_ context.Context, p jsonrpc.Params) (any, error) {
				if reads.Add(1) > 500 {
					return nil, refusal.RateLimited
				}
				number := hexutil.Uint64(10_000)
				_ = p.Bind(&number) // The tag "latest" is not a number.
				return object{"number": number, "timeMs": number * 1000, "settlementBlockMs": "0x3e8"}, nil
			},
		}))
		if _, err := record.positionAt(t.Context(), "verdicts", time.Now().Add(-time.Hour)); err != nil {
			t.Errorf("after an outage of an hour: %v", err)
		}
	})
}

func TestAnInconclusiveAnswerSendsNoLaterCallToADeadNode(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		// The first call goes from the dead node to the working one and back. While it waits there, a second call starts.
		var deadCalls atomic.Int64
		isBack, release := make(chan struct{}), make(chan struct{})
		dead := serve(t, jsonrpc.Methods{"keelhaul_getBalance": func(context.Context, jsonrpc.Params) (any, error) {
			if deadCalls.Add(1) == 2 {
				close(isBack)
				<-release
			}
			return nil, errors.New("dead")
		}})
		record := NewRecord(dead, gateway(t, "keelhaul_getBalance", refusal.Unavailable, "0x1"))
		first := make(chan error)
		go func() {
			_, err := record.Balance(t.Context(), common.Address{})
			first <- err
		}()
		<-isBack
		_, err := record.Balance(t.Context(), common.Address{})
		close(release)
		if err := errors.Join(err, <-first); err != nil || deadCalls.Load() != 2 {
			t.Errorf("the dead node got %d calls, want 2: %v", deadCalls.Load(), err)
		}
	})
}

// verdictsFrom fakes keelhaul_getEvents at a node that has had block 12 for ageMs. A page has one verdict, of the
// block at which it starts.
func verdictsFrom(ageMs hexutil.Uint64) jsonrpc.Method {
	return func(_ context.Context, p jsonrpc.Params) (any, error) {
		time.Sleep(time.Millisecond) // The call is on its way.
		cursor := struct{ From hexutil.Uint64 }{13}
		err := p.Bind(new(string), &cursor)
		verdict := object{"status": "honored", "settlementBlock": cursor.From}
		return object{"items": []object{verdict}, "next": object{"from": cursor.From + 1}, "ageMs": ageMs}, err
	}
}

func TestAStreamGoesBackOnlyForABlockThatMayHaveComeSinceItWasOpened(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		for ageMs, want := range map[hexutil.Uint64]uint64{0: 11, 3_600_000: 13} {
			record := NewRecord(serve(t, jsonrpc.Methods{
				"keelhaul_getEvents": verdictsFrom(ageMs),
				"keelhaul_getSettlementBlock": func(_ context.Context, p jsonrpc.Params) (any, error) {
					number := hexutil.Uint64(12)
					_ = p.Bind(&number) // The tag "latest" is not a number.
					return object{"number": number, "settlementBlockMs": hexutil.Uint64(1e6)}, nil
				},
			}))
			for judged, err := range record.Verdicts(t.Context(), Filter{}) {
				if err != nil || judged.SettlementBlock != want {
					t.Errorf("after a block of age %d, the first verdict is from block %d: %v",
						ageMs, judged.SettlementBlock, err)
				}
				break
			}
		}
	})
}

func TestAStreamThatWaitedThroughAnOutageIsPrunedOnlyIfItMissedBlocks(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		// The stream has waited for an hour. Settlement went down before that, after block 5,000, and has just made 5,001.
		const lastBefore = 5000
		now := time.Now()
		for oldest, want := range map[hexutil.Uint64]error{4990: nil, lastBefore: nil, lastBefore + 1: ErrPruned} {
			record := NewRecord(serve(t, jsonrpc.Methods{
				"keelhaul_getSettlementBlock": func(_ context.Context, p jsonrpc.Params) (any, error) {
					number, made := hexutil.Uint64(lastBefore+1), now
					_ = p.Bind(&number) // The tag "latest" is not a number.
					if number < oldest {
						return nil, refusal.Pruned
					}
					if number <= lastBefore {
						made = now.Add(-2 * time.Hour)
					}
					return object{"number": number, "timeMs": hexutil.Uint64(made.UnixMilli()), "settlementBlockMs": "0x3e8"}, nil
				},
			}))
			from, err := record.positionAt(t.Context(), "verdicts", now.Add(-time.Hour))
			if !errors.Is(err, want) || from > lastBefore+1 {
				t.Errorf("with blocks from %d on, the stream starts at %d: %v", oldest, from, err)
			}
		}
	})
}

func TestPollsLeaveARateLimitToTheClaims(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		var claims, polls, reads, readsBetweenClaims atomic.Int32
		member := serve(t, jsonrpc.Methods{
			"keelhaul_claim": func(context.Context, jsonrpc.Params) (any, error) {
				if claims.Add(1) == 1 {
					return nil, refusal.RateLimited
				}
				return true, nil
			},
			"keelhaul_getVerdict": func(context.Context, jsonrpc.Params) (any, error) {
				if claims.Load() > 1 {
					return object{"status": "broken"}, nil
				}
				if polls.Add(1) <= 2 {
					// These answers move the later polls, which are a second apart, away from the moment of the claim.
					return object{"status": "unknown"}, nil
				}
				reads.Add(1)
				readsBetweenClaims.Add(claims.Load())
				return nil, refusal.RateLimited
			},
		})
		began := time.Now()
		if _, err := NewRecord(member).WaitVerdict(t.Context(), receipt()); err != nil {
			t.Fatal(err)
		}
		if took := time.Since(began); float64(reads.Load()) > took.Seconds() {
			t.Errorf("%d reads in %v competed with the claim", reads.Load(), took)
		}
		// If this process is held up, one read may come before the second claim.
		if reads := readsBetweenClaims.Load(); reads > 1 {
			t.Errorf("%d reads came between the claims", reads)
		}
	})
}

// waitForAll calls WaitVerdict many times at once, and returns when all the calls have.
func waitForAll(ctx context.Context, record *Record, count int) {
	var waits sync.WaitGroup
	for range count {
		waits.Go(func() { _, _ = record.WaitVerdict(ctx, receipt()) })
	}
	waits.Wait()
}

func TestClaimsWaitForNoPoll(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		// Each poll fails only after ten seconds, so it would take minutes for all to have their turn.
		const waits = 300
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		var claims atomic.Int32
		waitForAll(ctx, NewRecord(serve(t, jsonrpc.Methods{
			"keelhaul_getVerdict": scripted(refusal.Unavailable),
			"keelhaul_claim": func(context.Context, jsonrpc.Params) (any, error) {
				if claims.Add(1) == waits {
					cancel()
				}
				return true, nil
			},
		})), waits)
		if claims.Load() < waits {
			t.Errorf("%d of %d promises were claimed", claims.Load(), waits)
		}
	})
}

func TestVerdictsAreReadWhileClaimsAreRateLimited(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		var claimed atomic.Bool
		waitForAll(ctx, NewRecord(serve(t, jsonrpc.Methods{
			"keelhaul_claim": func(context.Context, jsonrpc.Params) (any, error) {
				claimed.Store(true)
				return nil, refusal.RateLimited
			},
			"keelhaul_getVerdict": func(context.Context, jsonrpc.Params) (any, error) {
				if !claimed.Load() {
					return nil, refusal.RateLimited
				}
				return object{"status": "honored"}, nil
			},
		})), 50)
		if ctx.Err() != nil {
			t.Error("the claims of recorded promises kept their verdicts from being read")
		}
	})
}

func TestABacklogOfClaimsTakesTurns(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		var claims, underWay atomic.Int32
		var swamped atomic.Bool
		handler := handlerOf(jsonrpc.Methods{
			"keelhaul_claim": func(context.Context, jsonrpc.Params) (any, error) {
				time.Sleep(100 * time.Millisecond)
				claims.Add(1)
				return true, nil
			},
			"keelhaul_getVerdict": func(context.Context, jsonrpc.Params) (any, error) {
				if claims.Load() < 300 {
					return object{"status": "unknown"}, nil
				}
				return object{"status": "broken"}, nil
			},
		})
		member := memnet.NewServer(t, http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
			if underWay.Add(1) > 100 {
				swamped.Store(true)
			}
			defer underWay.Add(-1)
			handler.ServeHTTP(w, request)
		}))
		record := NewRecord(member.URL)
		var waits sync.WaitGroup
		for range 300 {
			waits.Go(func() {
				if _, err := record.WaitVerdict(t.Context(), receipt()); err != nil {
					t.Error(err)
				}
			})
		}
		waits.Wait()
		if swamped.Load() {
			t.Error("the client used more connections than a node allows one address")
		}
	})
}

func TestAReaderOfTheRecordTurnsToAListedGateway(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		listed := serve(t, jsonrpc.Methods{
			"keelhaul_getEvents":  verdictsFrom(0),
			"keelhaul_getVerdict": scripted(object{"status": "honored"}),
		})
		given := serve(t, jsonrpc.Methods{
			"keelhaul_network":    scripted(object{"gateways": []string{listed}}),
			"keelhaul_getEvents":  scripted(refusal.Unavailable),
			"keelhaul_getVerdict": scripted(refusal.Unavailable),
			"keelhaul_claim":      scripted(true),
		})
		var readers sync.WaitGroup
		readers.Go(func() {
			if _, err := NewRecord(given).WaitVerdict(ctx, receipt()); err != nil {
				t.Error("a wait:", err)
			}
		})
		for _, err := range NewRecord(given).Verdicts(ctx, Filter{From: 1}) {
			if err != nil {
				t.Error("a stream:", err)
			}
			break
		}
		readers.Wait()
	})
}

func TestManyWaitsNeedNoPollAndClaimOnlyWhatIsHidden(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		// The operator hides the first promise, and has published another under its sequence number.
		var receipts []*promise.Receipt
		var recorded []json.RawMessage
		var judged []object
		for i := range promise.Sequence(100) {
			r := receipt(func(p *promise.Promise) { p.Sequence, p.Beneficiary = i, common.Address{byte(i / 2)} })
			receipts = append(receipts, r)
			published := r.Promise
			if i == 0 {
				published.Deadline++
			}
			text := published.AppendJSON(nil)
			recorded = append(recorded, append(text[:len(text)-1], `,"settlementBlock":"0x1"}`...))
			judged = append(judged, object{"status": "honored", "sequence": hexutil.Uint64(i), "promiseHash": published.Hash()})
		}
		hidden := receipts[0]
		paid := object{"status": "broken", "sequence": "0x0", "promiseHash": hidden.Promise.Hash()}
		// Claims are refused, and so repeated. The verdicts come once only the hidden promise is still being claimed.
		var hiddenClaimsInARow atomic.Int32
		record := NewRecord(serve(t, jsonrpc.Methods{
			"keelhaul_getVerdict": scripted(refusal.RateLimited),
			"keelhaul_claim": func(_ context.Context, p jsonrpc.Params) (any, error) {
				var claimed promise.Receipt
				err := p.Bind(&claimed)
				if claimed.Promise.Sequence == 0 {
					hiddenClaimsInARow.Add(1)
				} else {
					hiddenClaimsInARow.Store(0)
				}
				return nil, cmp.Or[error](err, refusal.RateLimited)
			},
			"keelhaul_getEvents": func(_ context.Context, p jsonrpc.Params) (any, error) {
				var topic string
				var beneficiaries []common.Address
				err := p.Bind(&topic, new(json.RawMessage), &beneficiaries)
				page := object{"next": object{"from": "0x1"}, "ageMs": hexutil.Uint64(1e9)}
				switch {
				case len(beneficiaries) != len(receipts)/2:
					// Not all waits have begun.
				case topic == "promises":
					page["items"] = recorded
				case hiddenClaimsInARow.Load() >= 3:
					page["items"] = append(slices.Clone(judged), paid)
				}
				return page, err
			},
		}))
		var waits sync.WaitGroup
		for _, r := range receipts {
			waits.Go(func() {
				if v, err := record.WaitVerdict(ctx, r); err != nil || (v.Status == Broken) != (r == hidden) {
					t.Errorf("promise %d is %q: %v", r.Promise.Sequence, v.Status, err)
				}
			})
		}
		waits.Wait()
		if f := record.feed; len(f.waits) > 0 || len(f.recent) > 0 || f.end != nil {
			t.Errorf("the feed runs on, or has waits left: %d, and %d recent ones", len(f.waits), len(f.recent))
		}
	})
}

func TestAFeedRepeatsItsReadsSlowlyInAnOutage(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		reads := make(chan time.Time, 1000)
		f := NewRecord(serve(t, jsonrpc.Methods{"keelhaul_getEvents": func(context.Context, jsonrpc.Params) (any, error) {
			reads <- time.Now()
			return nil, refusal.Unavailable
		}})).feed
		go follow(t.Context(), f, "verdicts", func(Judged) {})
		if first, second := <-reads, <-reads; second.Sub(first) < feedRetryPause {
			t.Errorf("a read was repeated after %v", second.Sub(first))
		}
	})
}

func TestOldWaitsKeepNoFeedGoing(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		f := NewRecord(serve(t, jsonrpc.Methods{"keelhaul_getEvents": scripted(refusal.RateLimited)})).feed
		for i := range promise.Sequence(feedFrom) {
			_, leave := f.join(t.Context(), &promise.Promise{Sequence: i})
			defer leave()
		}
		isRunning := func() bool {
			f.mu.Lock()
			defer f.mu.Unlock()
			return f.end != nil
		}
		for began := time.Now(); isRunning(); time.Sleep(50 * time.Millisecond) {
			if time.Since(began) > 30*time.Second {
				t.Fatal("the feed still takes from the client's rate")
			}
		}
	})
}
