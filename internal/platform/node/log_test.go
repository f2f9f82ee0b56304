package node

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// A stalledFile blocks every write until resumed is closed.
type stalledFile struct {
	resumed chan struct{}
	content bytes.Buffer
}

func (f *stalledFile) Write(p []byte) (int, error) {
	<-f.resumed
	return f.content.Write(p)
}

// A call that waited for the file without a limit would leave synctest with a deadlock, which fails the test.
func TestLoggingNeverWaitsForItsFileAndCountsWhatItDrops(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lineBytes, dropped = 1024, 7
		file := &stalledFile{resumed: make(chan struct{})}
		queue := &logQueue{out: file}
		var want strings.Builder
		for i := range 1 + logQueueBytes/lineBytes {
			line := fmt.Sprintf("%*d\n", lineBytes-1, i)
			want.WriteString(line)
			fmt.Fprint(queue, line)
			synctest.Wait()
		}
		for range dropped {
			fmt.Fprintln(queue, "one too many")
		}
		queue.flush(time.Second)

		close(file.resumed)
		queue.flush(time.Second)
		note, inOrder := strings.CutPrefix(file.content.String(), want.String())
		if !inOrder {
			t.Fatal("the lines that fitted in the queue were not all written, in order")
		}
		if strings.Count(note, "\n") != 1 || !strings.HasSuffix(note, fmt.Sprintf("lines=%d\n", dropped)) {
			t.Fatalf("after them came %q; want a count of %d dropped lines", note, dropped)
		}

		fmt.Fprintln(queue, "the last line")
		queue.flush(time.Second)
		if !strings.HasSuffix(file.content.String(), "the last line\n") {
			t.Fatal("a line was not written by the end of the flush")
		}
	})
}

// A slowFile takes a millisecond for each write.
type slowFile struct{ written atomic.Int64 }

func (f *slowFile) Write(p []byte) (int, error) {
	time.Sleep(time.Millisecond)
	f.written.Add(int64(len(p)))
	return len(p), nil
}

func TestASlowFileDelaysNoCaller(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue, began := &logQueue{out: new(slowFile)}, time.Now()
		for range 100 {
			fmt.Fprintln(queue, "a line")
		}
		if took := time.Since(began); took > 0 {
			t.Errorf("100 lines took %v", took)
		}
		queue.flush(time.Second)
	})
}

func TestQueuedLinesAreWrittenBeforeAPanicLeavesTheEventLoop(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		file := new(slowFile)
		queue := &logQueue{out: file}
		original := stderr
		stderr = func() *logQueue { return queue }
		defer func() { stderr = original }()
		n := &Node{eventLoop: eventLoop{events: make(chan event, 1), actor: new(countingActor)}}
		defer func() {
			if cause := recover(); cause != "the end" || file.written.Load() == 0 {
				t.Errorf("the panic was %v, after %d bytes of the log", cause, file.written.Load())
			}
			queue.flush(time.Second)
		}()
		n.Do(func(time.Time) {
			fmt.Fprintln(queue, "the last words")
			panic("the end")
		})
	})
}

// A lateStdout writes to the standard output after a delay that FlushLog would wait for.
type lateStdout struct{}

func (lateStdout) Write(p []byte) (int, error) {
	time.Sleep(logFlushTimeout * 3 / 4)
	return os.Stdout.Write(p)
}

// The test runs itself in a second process, which the panic ends.
func TestQueuedLinesOutliveAPanicOnAnyGoroutine(t *testing.T) {
	const inChild, line = "KEELHAUL_TEST_PANIC", "the last words"
	if os.Getenv(inChild) != "" {
		stderr().out = lateStdout{}
		go func() {
			fmt.Fprintln(stderr(), line)
			panic("the end")
		}()
		select {}
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), inChild+"=1")
	output, err := child.CombinedOutput()
	if !bytes.Contains(output, []byte("panic: the end")) {
		t.Fatalf("the process ended with %v:\n%s", err, output)
	}
	if !bytes.Contains(output, []byte(line)) {
		t.Errorf("the line that was logged before the panic is lost:\n%s", output)
	}
}
