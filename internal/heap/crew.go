package heap

import (
	"fmt"
	"iter"
	"os"
	"runtime/debug"
	"sync"
)

// idleHands is how many goroutines wait to be borrowed. More are made while work blocks, and end with it.
const idleHands = 64

// A hand is a goroutine that does others' work. Control passes to it and back directly, without the scheduler.
type hand struct {
	work   func()
	resume func() (struct{}, bool)
	stop   func()
}

var crew struct {
	sync.Mutex
	idle []*hand // the last to rest is the first to be taken, so few are ever used
}

// Borrow runs work on one of a few shared goroutines, and waits for it. A panic passes to the caller.
//
// It is for goroutines of which there are thousands, such as one for each connection. The first time that a goroutine
// allocates during a collection, Go makes it pay with a fixed amount of marking, and thousands of those payments
// stall the process until the marking is done. A caller that allocates nothing outside work never pays.
func Borrow(work func()) {
	if direct {
		work()
		return
	}
	h := takeHand()
	h.work = work
	h.resume()
	h.work = nil
	crew.Lock()
	keep := len(crew.idle) < idleHands
	if keep {
		crew.idle = append(crew.idle, h)
	}
	crew.Unlock()
	if !keep {
		h.stop()
	}
}

func takeHand() (h *hand) {
	crew.Lock()
	defer crew.Unlock()
	if last := len(crew.idle) - 1; last >= 0 {
		h, crew.idle = crew.idle[last], crew.idle[:last]
		return h
	}
	return newHand()
}

func newHand() *hand {
	h := new(hand)
	h.resume, h.stop = iter.Pull(func(rest func(struct{}) bool) {
		defer func() {
			if cause := recover(); cause != nil { // Pull would pass it on without saying where it happened.
				panic(fmt.Sprintf("%v\n\n%s", cause, debug.Stack()))
			}
		}()
		for h.work(); rest(struct{}{}); {
			h.work()
		}
	})
	return h
}

var direct = os.Getenv("K_NOBORROW") != ""
