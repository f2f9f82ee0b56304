package node

import (
	"context"
	"io"
	"log/slog"
	"os"
	"runtime/debug"
	"runtime/pprof"
	"strings"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/process"
)

const (
	// logQueueBytes is how many bytes of log lines may wait in the queue. As many again may be in the middle of a
	// write.
	logQueueBytes = 1 << 20
	// logFlushTimeout keeps a stalled disk from delaying the end of the process.
	logFlushTimeout = 2 * time.Second
)

// stderr returns the queue through which nodes log. The runtime prints a panic directly to os.Stderr, and bypasses this
// queue.
var stderr = process.Local(func() *logQueue {
	// For showInCrashReport, a crash report must list all goroutines, with their labels.
	debug.SetTraceback("all")
	_ = os.Setenv("GODEBUG", "tracebacklabels=1,"+os.Getenv("GODEBUG"))
	return &logQueue{out: os.Stderr}
})

// FlushLog waits until all logged lines are written, for at most logFlushTimeout. Call it before the process ends.
func FlushLog() { stderr().flush(logFlushTimeout) }

// flushLogOnPanic, when deferred, writes the lines that may explain a panic before the panic ends the process.
func flushLogOnPanic() {
	if cause := recover(); cause != nil {
		FlushLog()
		panic(cause)
	}
}

// showInCrashReport makes lines a part of any crash report until hide is called. Go runs no code of ours after a panic
// on an arbitrary goroutine, but it prints each goroutine's labels. So the lines are the label of a goroutine that
// waits.
func showInCrashReport(lines string) (hide func()) {
	ctx, hide := context.WithCancel(context.Background())
	pprof.Do(ctx, pprof.Labels("unwritten log lines", lines), func(context.Context) {
		go func() { <-ctx.Done() }() // It inherits the label.
	})
	return hide
}

// A logQueue writes lines to out in the background, because out may be a file on a stalled disk. When the queue is full
// it drops lines, and later logs how many it dropped.
type logQueue struct {
	out io.Writer

	mu      sync.Mutex
	waiting strings.Builder
	// hide takes the lines in waiting out of the crash report. It is nil if there are none.
	hide func()
	// dropped counts the lines dropped since the last take. All of them came after the lines in waiting.
	dropped int
	// drained is closed when drain ends. It is nil while drain is not running.
	drained chan struct{}
}

// Write queues or drops one line. It never waits for out.
func (q *logQueue) Write(line []byte) (int, error) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.waiting.Len() >= logQueueBytes {
		q.dropped++
		return len(line), nil
	}
	q.waiting.Write(line)
	hideFewer := q.hide
	q.hide = showInCrashReport(q.waiting.String())
	if hideFewer != nil {
		hideFewer()
	}
	if q.drained == nil {
		q.drained = make(chan struct{})
		go q.drain()
	}
	return len(line), nil
}

// drain writes queued lines until there are none.
func (q *logQueue) drain() {
	for lines, hide := q.take(); lines != ""; lines, hide = q.take() {
		_, _ = io.WriteString(q.out, lines) // There is nowhere else to report an error.
		hide()
	}
}

// take empties the queue, and returns its lines and their hide. If there are none, it records that drain has ended.
func (q *logQueue) take() (lines string, hide func()) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.dropped > 0 {
		note := slog.New(slog.NewTextHandler(&q.waiting, nil))
		note.Warn("log lines were dropped, because their file was too slow", "lines", q.dropped)
	}
	lines, hide = q.waiting.String(), q.hide
	q.waiting.Reset()
	q.hide = nil
	q.dropped = 0
	if lines == "" {
		close(q.drained)
		q.drained = nil
	}
	return lines, hide
}

// flush waits until the queue is empty, for at most limit.
func (q *logQueue) flush(limit time.Duration) {
	q.mu.Lock()
	drained := q.drained
	q.mu.Unlock()
	if drained == nil {
		return
	}
	select {
	case <-drained:
	case <-time.After(limit):
	}
}
