package bench

import (
	"fmt"
	"time"

	"github.com/keelhaul/keelhaul/internal/testing/bench/report"
	"github.com/keelhaul/keelhaul/internal/testing/history"
	"github.com/keelhaul/keelhaul/internal/testing/workload"
)

const (
	progressInterval = 2 * time.Second
	// emptyQueueDelay is how long recordRequests sleeps when no request has ended. Sleeping instead of blocking on the
	// channel saves the clients' reading goroutines the cost of waking it.
	emptyQueueDelay = 5 * time.Millisecond
)

// progress counts the valid requests that ended since the last line was printed.
type progress struct {
	outcomes          [history.Garbled + 1]int
	latency, lateness report.Histogram
}

// recordRequests writes every request to the history, and prints a line of progress at intervals. It returns when ended
// is closed.
func (s *runner) recordRequests(ended <-chan *history.Request) {
	start := s.run.Start()
	next := start.Add(progressInterval)
	var p progress
	for {
		select {
		case r, ok := <-ended:
			if !ok {
				return
			}
			s.out.Requests.Add(r)
			if s.watcher != nil && r.Outcome == history.Promised {
				s.watcher.Expect(r)
			}
			p.add(r)
		default:
			time.Sleep(emptyQueueDelay)
		}
		if time.Until(next) <= 0 {
			s.printProgress(next.Sub(start), &p)
			p = progress{}
			next = next.Add(progressInterval)
		}
	}
}

func (p *progress) add(r *history.Request) {
	if r.Kind == workload.Valid {
		p.outcomes[r.Outcome]++
		p.latency.Add(r.Latency)
		p.lateness.Add(r.Lateness)
	}
}

func (s *runner) printProgress(at time.Duration, p *progress) {
	line := fmt.Sprintf("%6.1f s  %6.0f receipts/s  %5d refused  %d unanswered  p50 %6.2f  p99 %7.2f ms (sent late %.2f)",
		at.Seconds(), float64(p.outcomes[history.Promised])/progressInterval.Seconds(), p.outcomes[history.Refused],
		p.outcomes[history.Unanswered]+p.outcomes[history.Garbled],
		p.latency.Ms(0.5), p.latency.Ms(0.99), p.lateness.Ms(0.99))
	if s.watcher != nil {
		seen := s.watcher.Progress()
		line += fmt.Sprintf("  %s, epoch %d  %d honored  %d broken", seen.Leader, seen.Epoch, seen.Honored, seen.Broken)
	}
	s.printf("%s", line)
}
