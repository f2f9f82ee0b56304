package fairqueue

import (
	"io"
	"net/http"
	"time"
)

// costPerByte is about what the kernel spends to move a byte through a socket. That work is done between turns.
const costPerByte = time.Nanosecond

// chargeFor adds the cost of moving that many bytes to the present turn.
func (t *Task) chargeFor(bytes int) {
	if t == nil {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.turn != nil {
		t.turn.since = t.turn.since.Add(-time.Duration(bytes) * costPerByte)
	}
}

// Read gives up the turn while it reads, so that a client that sends slowly holds no turn. It returns in a new turn, in
// which the data is handled.
func (t *Task) Read(r io.Reader, p []byte) (int, error) {
	t.Pause()
	n, err := r.Read(p)
	t.Resume()
	t.chargeFor(n)
	return n, err
}

// Write gives up the turn while it writes, so that a client that reads slowly holds no turn.
func (t *Task) Write(w io.Writer, p []byte) (int, error) {
	t.chargeFor(len(p))
	t.Pause()
	defer t.Resume()
	return w.Write(p)
}

// Body wraps an HTTP body so that every read goes through Task.Read.
func (t *Task) Body(inner io.ReadCloser) io.ReadCloser {
	if t == nil {
		return inner
	}
	return body{inner, t}
}

type body struct {
	io.ReadCloser
	task *Task
}

func (b body) Read(p []byte) (int, error) { return b.task.Read(b.ReadCloser, p) }

// Serve runs an HTTP handler as the task, and then ends the task.
func (t *Task) Serve(handler http.Handler, w http.ResponseWriter, r *http.Request) {
	t.Resume()
	defer t.End()
	r = r.WithContext(With(r.Context(), t))
	r.Body = t.Body(r.Body)
	handler.ServeHTTP(responseWriter{w, t}, r)
}

// A responseWriter gives up its task's turn while it writes to the client.
type responseWriter struct {
	http.ResponseWriter
	task *Task
}

func (w responseWriter) Write(p []byte) (int, error) { return w.task.Write(w.ResponseWriter, p) }

// WriteHeader gives up the turn only for an informational status. net/http sends such a status at once, and buffers any
// other.
func (w responseWriter) WriteHeader(status int) {
	if status < http.StatusOK {
		w.task.Wait(func() { w.ResponseWriter.WriteHeader(status) })
		return
	}
	w.ResponseWriter.WriteHeader(status)
}

// Unwrap lets http.ResponseController reach the underlying writer.
func (w responseWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }
