package fairqueue

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// These tests run on synctest's clock, on which a sleep stands for computing and takes no real time.

// compute takes one turn of that length, and returns how long it waited for it.
func compute(s *Scheduler, flow Flow, length time.Duration) (waited time.Duration) {
	task, asked := s.NewTask(flow), time.Now()
	task.Resume()
	defer task.End()
	waited = time.Since(asked)
	time.Sleep(length)
	return waited
}

func TestTasksStayWithinTheirShare(t *testing.T) {
	for cores, want := range map[float64]time.Duration{
		2:   5 * time.Second,
		1:   10 * time.Second,
		0.5: 19 * time.Second,
		0.1: 99 * time.Second,
	} {
		synctest.Test(t, func(t *testing.T) {
			s, began := NewScheduler(cores), time.Now()
			var tasks sync.WaitGroup
			for client := range uint64(1000) {
				tasks.Go(func() { compute(s, Flow{Client: client}, 10*time.Millisecond) })
			}
			tasks.Wait()
			if took := time.Since(began); (took - want).Abs() > 200*time.Millisecond {
				t.Errorf("10 s of work on %v cores took %v, want %v", cores, took, want)
			}
		})
	}
}

func TestACheapCallWaitsForOneTurnOfAFlood(t *testing.T) {
	const turn = 10 * time.Millisecond
	bystander := Flow{Client: 1, Connection: 1}
	for name, flowOfCall := range map[string]func(i uint64) Flow{
		"from another client, on many connections": func(i uint64) Flow { return Flow{Client: 2, Connection: i} },
		"on another connection of the same client": func(uint64) Flow { return Flow{Client: 1, Connection: 2} },
	} {
		synctest.Test(t, func(t *testing.T) {
			s := NewScheduler(1)
			var flood sync.WaitGroup
			for i := range uint64(1000) {
				flood.Go(func() { compute(s, flowOfCall(i), turn) })
			}
			for range 50 {
				time.Sleep(7 * time.Millisecond)
				if waited := compute(s, bystander, time.Microsecond); waited > 2*turn {
					t.Errorf("beside a flood %s, a call waited %v", name, waited)
				}
			}
			flood.Wait()
		})
	}
}

func TestNewConnectionsDoNotStarveAnOldOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := NewScheduler(1)
		var flood sync.WaitGroup
		for sender := range uint64(4) {
			flood.Go(func() {
				for i := range uint64(1000) {
					compute(s, Flow{Connection: 1 + 4*i + sender}, time.Millisecond)
				}
			})
		}
		for range 20 {
			if waited := compute(s, Flow{}, time.Millisecond); waited > 20*time.Millisecond {
				t.Errorf("the old connection waited %v", waited)
			}
		}
		flood.Wait()
	})
}

func TestLongCallsRunOneAtATimeAndLetShortOnesBetween(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := NewScheduler(1)
		var finished []uint64 // guarded by the single turn
		var calls sync.WaitGroup
		long := func(client uint64) {
			task := s.NewTask(Flow{Client: client})
			defer task.End()
			Long(With(t.Context(), task), func() error {
				for range 100 {
					time.Sleep(timeSlice)
					task.Yield()
				}
				finished = append(finished, client)
				return nil
			})
		}
		for range 10 {
			calls.Go(func() { long(1) })
		}
		time.Sleep(150 * timeSlice)
		calls.Go(func() { long(2) })
		if waited := compute(s, Flow{Client: 3}, 0); waited > 2*timeSlice {
			t.Errorf("a short call waited %v", waited)
		}
		calls.Wait()
		if position := slices.Index(finished, 2); position != 2 {
			t.Errorf("the second client's call did not follow the one that was under way: %v", finished)
		}
	})
}

func TestASilentClientHoldsNoTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := NewScheduler(1)
		silence, hangUp := io.Pipe()
		defer hangUp.Close()
		task := s.NewTask(Flow{})
		task.Resume()
		go task.Read(silence, make([]byte, 8))
		compute(s, Flow{}, 0) // If this waits for ever, synctest reports a deadlock.
	})
}

func TestAWaiterThatGivesUpLeavesTheQueueWhole(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := NewQueue(1)
		go q.Do(t.Context(), func() error { time.Sleep(time.Minute); return nil })
		synctest.Wait()
		impatient, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if err := q.Do(impatient, func() error { return nil }); !errors.Is(err, context.DeadlineExceeded) {
			t.Fatalf("a second permit was given out: %v", err)
		}
		if err := q.Do(t.Context(), func() error { return nil }); err != nil {
			t.Fatal(err)
		}
	})
}

// A call takes several turns, with gaps in which it is in no queue. A flood must not get a slow turn into each gap.
func TestSlowTurnsDelayACallOnlyOnce(t *testing.T) {
	const slow = 100 * time.Millisecond
	for name, call := range map[string]func(*Task){
		"a cheap call": func(task *Task) {
			for range 8 {
				task.Wait(func() { time.Sleep(100 * time.Microsecond) })
			}
		},
		"a call that yields": func(task *Task) {
			for range 40 {
				time.Sleep(timeSlice)
				task.Yield()
			}
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			s := NewScheduler(1)
			var flood sync.WaitGroup
			for i := range uint64(100) {
				flood.Go(func() { compute(s, Flow{Client: 1, Connection: i}, slow) })
			}
			time.Sleep(slow / 2)
			task, began := s.NewTask(Flow{Client: 2}), time.Now()
			task.Resume()
			call(task)
			task.End()
			if took := time.Since(began); took > 2*slow {
				t.Errorf("%s took %v", name, took)
			}
			flood.Wait()
		})
	}
}
