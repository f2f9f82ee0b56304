package heap

import (
	"fmt"
	"regexp"
	"runtime"
	"sync"
	"testing"
)

func TestBorrowedWorkThatBlocksHoldsUpNoOtherAndLeavesFewGoroutines(t *testing.T) {
	const callers = 4 * idleHands
	var started, callersDone sync.WaitGroup
	started.Add(callers)
	ran := make([]int, callers)
	for i := range ran {
		callersDone.Go(func() {
			Borrow(func() {
				started.Done()
				started.Wait()
				ran[i]++
			})
			if Borrow(func() { ran[i]++ }); ran[i] != 2 {
				t.Errorf("caller %d saw %d of its two pieces of work done", i, ran[i])
			}
		})
	}
	callersDone.Wait()
	if len(crew.idle) != idleHands {
		t.Errorf("%d hands are kept, want %d", len(crew.idle), idleHands)
	}
	for runtime.NumGoroutine() > 2*idleHands { // The callers may still be returning. A leak makes this time out.
		runtime.Gosched()
	}
}

func TestBorrowAllocatesNothing(t *testing.T) {
	work := func() {}
	if allocations := testing.AllocsPerRun(100, func() { Borrow(work) }); allocations > 0 {
		t.Fatalf("%v allocations, for which the caller would pay in a collection", allocations)
	}
}

func TestAPanicInBorrowedWorkReachesOnlyItsCaller(t *testing.T) {
	defer func() {
		cause, ran := recover(), false
		if Borrow(func() { ran = true }); !regexp.MustCompile(`(?s)^cause.*crew_test.go`).MatchString(fmt.Sprint(cause)) || !ran {
			t.Fatalf("the caller recovered %v, and the next work ran: %v", cause, ran)
		}
	}()
	Borrow(func() { panic("cause") })
}
