package node

import (
	"bytes"
	"io"
	"log/slog"
	"os"
	"sync"
	"time"
)

const (
	// logQueueBytes is how much may wait for the log's file, beside as much again that is being written.
	logQueueBytes = 1 << 20
	// logFlushLimit keeps a disk that stands still from holding up the end of the process.
	logFlushLimit = 2 * time.Second
)

// stderr is where nodes log. The runtime prints a panic to os.Stderr itself, past this queue.
var stderr = sync.OnceValue(func() *logQueue { return &logQueue{out: os.Stderr} })

// FlushLog waits until the lines that were logged are written, for at most logFlushLimit. Call it before the process ends.
func FlushLog() { stderr().flush(logFlushLimit) }

// A logQueue writes lines to out in the background, because out may be a file on a disk that stands still.
// When the queue is full it drops lines, and later logs how many.
type logQueue struct {
	out io.Writer

	mu      sync.Mutex
	waiting bytes.Buffer
	dropped int           // lines, all of which came after those that are waiting
	drained chan struct{} // closed when drain ends; nil while it does not run
}

// Write queues one line, and never waits for out.
func (q *logQueue) Write(line []byte) (int, error) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.waiting.Len() >= logQueueBytes {
		q.dropped++
		return len(line), nil
	}
	q.waiting.Write(line)
	if q.drained == nil {
		q.drained = make(chan struct{})
		go q.drain()
	}
	return len(line), nil
}

func (q *logQueue) drain() {
	for lines := q.take(); len(lines) > 0; lines = q.take() {
		_, _ = q.out.Write(lines) // There is nowhere else to report an error.
	}
}

// take empties the queue. If it was empty already, take marks the end of drain.
func (q *logQueue) take() []byte {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.dropped > 0 {
		note := slog.New(slog.NewTextHandler(&q.waiting, nil))
		note.Warn("log lines were dropped, because their file was too slow", "lines", q.dropped)
	}
	lines := q.waiting.Bytes()
	q.waiting, q.dropped = bytes.Buffer{}, 0
	if len(lines) == 0 {
		close(q.drained)
		q.drained = nil
	}
	return lines
}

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
