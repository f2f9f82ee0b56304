package query

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/record/rules/rulestest"
	"github.com/keelhaul/keelhaul/internal/record/verdictstore/storetest"
)

func TestAStoreThatWasCurrentAMomentAgoWaitsForTheBlocksThatOthersHave(t *testing.T) {
	g := rulestest.SmallGame(t)
	g.Config.SettlementBlockMs = time.Hour.Milliseconds() // So the Store never becomes stale.
	g = rulestest.NewGame(t, g.Config, t.TempDir())
	q := readyServiceOf(t, g, 1)
	p := g.AddStatement(g.Promise(10, 5, g.Leg(rulestest.Ferrow, 1, 0, 1)))
	g.Seal(rulestest.Ferrow, 1)
	g.EndBlock()
	q.ProveWith(func(context.Context) (uint64, error) { return 1, nil })
	q.prover.note(time.Now())

	params := jsonrpc.Params{mustJSON(t, quantity(p.Sequence)), mustJSON(t, p.Hash())}
	answer := make(chan string)
	go func() {
		result, err := q.getVerdict(t.Context(), params)
		verdict, _ := result.(object)
		answer <- fmt.Sprint(verdict["status"], " ", err)
	}()
	select {
	case got := <-answer:
		t.Fatalf("without the block, the answer is %s", got)
	case <-q.prover.wanted:
	}
	must(t, q.store.Add(g.Blocks[0]))
	q.prove(t.Context())
	if got := <-answer; got != "honored <nil>" {
		t.Fatalf("with the block, the answer is %s", got)
	}
}

func TestAVerdictIsCalledPrunedOnlyWithAProof(t *testing.T) {
	q := readyServiceOf(t, storetest.LongGame(t), 1)
	params := jsonrpc.Params{mustJSON(t, quantity(1)), mustJSON(t, common.Hash{1})}
	if _, err := q.getVerdict(t.Context(), params); !errors.Is(err, refusal.Pruned) {
		t.Fatalf("a current Store answers with %v", err)
	}
	q.ProveWith(nil)
	q.prover.provenAt = time.Time{}
	if _, err := q.getVerdict(t.Context(), params); !errors.Is(err, refusal.Unavailable) {
		t.Fatalf("a Store that may lack the promise's claim answers with %v", err)
	}
}

func TestAnOracleIsReadyOnlyOnceItHasReachedTheEnd(t *testing.T) {
	g := rulestest.SmallGame(t)
	q := readyServiceOf(t, g, 1)
	q.isOracle = true
	q.SetReady(false)
	g.EndBlock()
	attempt, giveUp := context.WithCancel(t.Context())
	q.ProveWith(func(context.Context) (uint64, error) { giveUp(); return 1, nil })
	q.prove(attempt)
	if _, err := q.collateral(t.Context(), nil); q.Ready() || !errors.Is(err, refusal.Unavailable) {
		t.Fatalf("one block behind, the oracle is ready: %t, and answers with %v", q.Ready(), err)
	}
	must(t, q.store.Add(g.Blocks[0]))
	q.prove(t.Context())
	if !q.Ready() {
		t.Fatal("at the end, the oracle is not ready")
	}
}

func TestFewQueriesWaitForAProofWhileSettlementIsDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := &Service{genesis: genesis.Default(time.Now())}
		q.ProveWith(nil)
		q.prover.note(time.Now())
		time.Sleep(q.blockTime() + ProofTimeout)
		var waiting atomic.Int64
		for range jsonrpc.MaxReads {
			waiting.Add(1)
			go func() {
				q.awaitProof(t.Context(), time.Now())
				waiting.Add(-1)
			}()
		}
		synctest.Wait()
		if got := waiting.Load(); got > jsonrpc.MaxReads/4 {
			t.Errorf("%d queries hold a connection", got)
		}
		time.Sleep(ProofTimeout)
	})
}

// Guarantees: G28.
func TestAnyNumberOfQueriesOutlastsAFailoverOfSettlement(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const failover = 2600 * time.Millisecond // An oracle's long poll at a silent leader ends after 2.5 s.
		q := &Service{genesis: genesis.Default(time.Now())}
		q.ProveWith(nil)
		q.prover.note(time.Now())
		var queries sync.WaitGroup
		var failed atomic.Int64
		for range jsonrpc.MaxReads {
			time.Sleep(failover / jsonrpc.MaxReads)
			queries.Go(func() {
				if q.awaitProof(t.Context(), time.Now()) != nil {
					failed.Add(1)
				}
			})
		}
		synctest.Wait()
		q.prover.note(time.Now())
		if queries.Wait(); failed.Load() > 0 {
			t.Errorf("%d queries have failed", failed.Load())
		}
	})
}

// Guarantees: G27.
func TestAProofCountsThoughItTakesLongerThanEightQuickBlocks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const proofTime = 700 * time.Millisecond
		q := &Service{genesis: genesis.Default(time.Now())}
		q.genesis.SettlementBlockMs = 50
		q.ProveWith(nil)
		q.prover.note(time.Now())
		time.Sleep(proofTime)
		asked := time.Now()
		time.AfterFunc(proofTime, func() { q.prover.note(asked) })
		if err := q.awaitProof(t.Context(), asked); err != nil || time.Since(asked) != proofTime {
			t.Errorf("after %v, the query gets %v", time.Since(asked), err)
		}
		time.Sleep(ProofTimeout)
		asked = time.Now()
		if err := q.awaitProof(t.Context(), asked); err == nil || time.Since(asked) > 0 {
			t.Errorf("without proofs, a query gets %v after %v", err, time.Since(asked))
		}
	})
}
