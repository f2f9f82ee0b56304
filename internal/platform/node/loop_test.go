package node

import (
	"context"
	"errors"
	"log/slog"
	"runtime"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/config"
)

// A countingActor counts events and ticks. It has no lock of its own, so the race detector sees whether its methods run
// one at a time.
type countingActor struct {
	t         *testing.T
	next      map[string]int // the number that each sender's next event must have
	unflushed int
	flushed   atomic.Int64
	ticks     atomic.Int64
}

func (a *countingActor) Receive(_ time.Time, from string, message any) {
	if message != a.next[from] {
		a.t.Errorf("event %v of sender %s came in the place of %d", message, from, a.next[from])
	}
	a.next[from]++
	a.unflushed++
}

func (a *countingActor) Tick(time.Time) { a.ticks.Add(1) }

func (a *countingActor) Flush(time.Time) {
	runtime.Gosched() // Other senders deliver their events now, after this burst has emptied the queue.
	a.flushed.Add(int64(a.unflushed))
	a.unflushed = 0
}

// runLoop runs a gateway's loop. The function that it returns stops the loop, and returns its error.
// In a synctest bubble no tick comes by itself, so none can hide a lost wake-up.
func runLoop(t *testing.T) (*Node, *countingActor, func() error) {
	n := &Node{
		Node: config.Node{Role: config.Gateway}, Logger: slog.New(slog.DiscardHandler),
		eventLoop: eventLoop{events: make(chan event, eventQueueLength), wakeUp: make(chan struct{}, 1)},
		failed:    make(chan error, 1), stopped: make(chan struct{}),
	}
	actor := &countingActor{t: t, next: map[string]int{}}
	ctx, cancel := context.WithCancel(t.Context())
	var err error
	go func() {
		defer close(n.stopped)
		err = n.loop(ctx, actor)
	}()
	synctest.Wait()
	return n, actor, func() error {
		cancel()
		<-n.stopped
		return err
	}
}

func TestEveryEventOfManySendersIsHandledInOrderWithoutATick(t *testing.T) {
	const senders, rounds = 9, 2000
	synctest.Test(t, func(t *testing.T) {
		n, actor, stop := runLoop(t)
		defer stop()
		for round := range rounds {
			// Post always wakes the loop's goroutine, which would hide a wake-up that the other calls have lost. So the
			// test uses Post seldom.
			usesPost := round%10 == 0
			for i := range senders {
				from := strconv.Itoa(i)
				handle := func(now time.Time) { actor.Receive(now, from, round) }
				switch {
				case i%3 == 0:
					go n.receive(from, []any{round})
				case i%3 == 1 && usesPost:
					go n.Post(handle)
				default:
					go n.Do(handle)
				}
			}
			synctest.Wait()
			if actor.flushed.Load() != int64(senders*(round+1)) {
				t.Fatalf("after round %d, only %d events have been flushed", round, actor.flushed.Load())
			}
		}
	})
}

func TestMoreMessagesThanTheQueueHoldsAreHandledWithoutATick(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, actor, stop := runLoop(t)
		defer stop()
		var messages []any
		for number := range 3 * eventQueueLength {
			messages = append(messages, number)
		}
		var senders sync.WaitGroup
		defer senders.Wait()
		senders.Go(func() { n.receive("a", messages) })
		senders.Go(func() { n.receive("b", messages) })
		synctest.Wait()
		if actor.flushed.Load() != 2*3*eventQueueLength {
			t.Errorf("only %d events have been flushed", actor.flushed.Load())
		}
	})
}

func TestASenderLeavesALongRunOfEventsToTheLoopsGoroutine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, _, stop := runLoop(t)
		defer stop()
		const events = 1000
		var handled atomic.Int64
		var hasReturned atomic.Bool
		release := make(chan struct{})
		var step func(time.Time)
		step = func(time.Time) {
			count := handled.Add(1)
			if count == burstsPerCaller+1 {
				<-release
			}
			if count < events {
				n.events <- event{run: step} // This is what another sender does when it finds the actor running.
			}
		}
		go func() {
			n.Do(step)
			hasReturned.Store(true)
		}()
		synctest.Wait()
		if !hasReturned.Load() {
			t.Error("the sender is still running the actor")
		}
		close(release)
		synctest.Wait()
		if handled.Load() != events {
			t.Errorf("only %d events have been handled", handled.Load())
		}
	})
}

func TestTheActorTicksWhetherItIsIdleOrBusy(t *testing.T) {
	const ticks = 100
	for name, pass := range map[string]func(*Node){
		"idle": func(*Node) { time.Sleep(ticks * TickEvery) },
		"busy": func(n *Node) {
			for range ticks * TickEvery / time.Millisecond {
				n.Do(func(time.Time) {})
				time.Sleep(time.Millisecond)
			}
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			n, actor, stop := runLoop(t)
			defer stop()
			pass(n)
			synctest.Wait()
			if actor.ticks.Load() < ticks || actor.ticks.Load() > ticks+1 {
				t.Errorf("%s: the actor had %d ticks, and not %d", name, actor.ticks.Load(), ticks)
			}
		})
	}
}

func TestNoSenderRunsTheActorAfterAFailureOrAStop(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mustNotRun := func(time.Time) { t.Error("an event was handled") }
		failure := errors.New("the disk has failed")
		n, _, stop := runLoop(t)
		n.Do(func(time.Time) {
			n.Fail(failure)
			n.events <- event{run: mustNotRun}
		})
		synctest.Wait()
		if stop() != failure {
			t.Error("the loop did not end with the failure")
		}

		n, _, stop = runLoop(t)
		stop()
		for range 2 * eventQueueLength {
			n.Do(mustNotRun)
		}
	})
}

func TestAPanicOfTheActorLeavesTheLoopAndDoesNotHangIt(t *testing.T) {
	n := &Node{eventLoop: eventLoop{events: make(chan event, 1), wakeUp: make(chan struct{}, 1)}}
	n.Post(func(time.Time) { panic("the end") })
	cause := make(chan any)
	go func() {
		defer func() { cause <- recover() }()
		_ = n.loop(t.Context(), new(countingActor))
	}()
	select {
	case got := <-cause:
		if got != "the end" {
			t.Errorf("the loop has ended with %v", got)
		}
	case <-time.After(10 * time.Second):
		t.Error("the loop hangs, so the process would stay up and do nothing")
	}
}
