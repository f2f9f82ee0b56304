package fairqueue

import (
	"io"
	"net/http"
)

// Read reads between two turns, so that a slow sender holds none, and what it sent is handled in one.
func (t *Task) Read(r io.Reader, p []byte) (int, error) {
	t.Pause()
	defer t.Resume()
	return r.Read(p)
}

// Write writes between two turns, so that a slow receiver holds none.
func (t *Task) Write(w io.Writer, p []byte) (int, error) {
	t.Pause()
	defer t.Resume()
	return w.Write(p)
}

// Body returns a body that is read by Task.Read.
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

type responseWriter struct {
	http.ResponseWriter
	task *Task
}

func (w responseWriter) Write(p []byte) (int, error) { return w.task.Write(w.ResponseWriter, p) }

// WriteHeader can block only for an informational status, which net/http sends at once.
func (w responseWriter) WriteHeader(status int) {
	if status < http.StatusOK {
		w.task.Wait(func() { w.ResponseWriter.WriteHeader(status) })
		return
	}
	w.ResponseWriter.WriteHeader(status)
}

// Unwrap serves http.ResponseController.
func (w responseWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }
