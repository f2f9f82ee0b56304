package rpcclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestRetryBacksOffAndStaysWithTheEndpointThatWorks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := NewPool(Fixed("a", "b"))
		backoff := Backoff{AfterAttempt: time.Second, AfterRound: 10 * time.Second}
		began := time.Now()
		var attempts []string
		succeedFromTheFourth := func(url string) Attempt {
			attempts = append(attempts, fmt.Sprint(url, " at ", time.Since(began)))
			if len(attempts) < 4 {
				return Failed
			}
			return Done
		}
		for range 2 {
			if !pool.Retry(t.Context(), backoff, succeedFromTheFourth) {
				t.Fatal("Retry gave up")
			}
		}
		want := []string{"a at 0s", "b at 1s", "a at 12s", "b at 13s", "b at 13s"}
		if !slices.Equal(attempts, want) {
			t.Fatalf("the attempts were %q, want %q", attempts, want)
		}

		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if pool.Retry(ctx, backoff, func(string) Attempt { return Failed }) {
			t.Fatal("Retry succeeded, although every attempt failed")
		}
	})
}

func TestHedgePassesSilentAndFailedEndpointsAndRemembersTheAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := NewPool(Fixed("silent", "broken", "working"))
		attempt := func(ctx context.Context, url string) Outcome {
			switch url {
			case "silent":
				<-ctx.Done() // The test deadlocks unless Hedge cancels this attempt.
				return Outcome{Err: ctx.Err()}
			case "broken":
				return Outcome{Err: errors.New("broken")}
			}
			return Outcome{Result: []byte("true")}
		}
		failed := func(err error) bool { return err != nil }
		for _, want := range []time.Duration{time.Second, 0} {
			began := time.Now()
			outcome, _ := pool.Hedge(context.Background(), time.Second, failed, attempt)
			took := time.Since(began)
			if outcome == nil || string(outcome.Result) != "true" || took != want {
				t.Fatalf("got %v after %v, want a result after %v", outcome, took, want)
			}
		}
	})
}

func TestCallersThatGiveUpMoveThePoolOnlyOnceTheyHaveWaitedAWhile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := NewPool(Fixed("a", "b"))
		var asked string
		giveUpAfter := func(wait time.Duration) {
			ctx, cancel := context.WithTimeout(t.Context(), wait)
			defer cancel()
			pool.Retry(ctx, Backoff{}, func(url string) Attempt {
				asked += url
				<-ctx.Done()
				return Failed
			})
		}
		for range 3 {
			giveUpAfter(maxAbandoned / 2)
			pool.Retry(t.Context(), Backoff{}, func(string) Attempt { return Done })
		}
		for range 3 {
			giveUpAfter(maxAbandoned / 2)
		}
		if want := "aaaaab"; asked != want {
			t.Fatalf("the attempts went to %s, want %s", asked, want)
		}
	})
}

func TestCallersThatGiveUpTogetherCountTheirWaitOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := NewPool(Fixed("a", "b"))
		ctx, cancel := context.WithTimeout(t.Context(), maxAbandoned/2)
		defer cancel()
		for range 10 {
			go pool.Retry(ctx, Backoff{}, func(string) Attempt {
				<-ctx.Done()
				return Failed
			})
		}
		time.Sleep(maxAbandoned)
		pool.Retry(t.Context(), Backoff{}, func(url string) Attempt {
			if url != "a" {
				t.Errorf("the pool has moved to %s", url)
			}
			return Done
		})
	})
}

func TestACallerThatGivesUpDoesNotSendThePoolBackToAFailingEndpoint(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := NewPool(Fixed("silent", "slow"))
		firstTried := func(patience time.Duration, slowAnswers bool) (first string) {
			ctx, cancel := context.WithTimeout(t.Context(), patience)
			defer cancel()
			pool.Retry(ctx, Backoff{}, func(url string) Attempt {
				first = cmp.Or(first, url)
				if url == "slow" && slowAnswers {
					return Done
				}
				Sleep(ctx, maxAbandonedBeforeFailing)
				return Failed
			})
			return first
		}
		firstTried(time.Minute, true)
		firstTried(2*maxAbandoned, false)
		if first := firstTried(time.Minute, true); first != "slow" {
			t.Errorf("the pool has gone back to the %s endpoint", first)
		}
	})
}

func TestTheClientsOfAFailedEndpointSpreadOverTheOthers(t *testing.T) {
	const clients = 200
	chosen := map[string]int{}
	for range clients {
		NewPool(Fixed("a", "b", "c")).Retry(t.Context(), Backoff{}, func(url string) Attempt {
			if url == "a" {
				return Failed
			}
			chosen[url]++
			return Done
		})
	}
	if min(chosen["b"], chosen["c"]) < clients/8 {
		t.Errorf("the clients have gone to %v", chosen)
	}
}
