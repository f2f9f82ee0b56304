package jsonrpc

import (
	"net/http"
	"net/http/httptest"
	"runtime"
	"testing"
	"weak"
)

type watchedWriter struct {
	http.ResponseWriter
	onWrite func()
}

func (w watchedWriter) Write(p []byte) (int, error) {
	w.onWrite()
	return w.ResponseWriter.Write(p)
}

func TestAResultIsNotKeptWhileItsCopyIsWritten(t *testing.T) {
	result := make(Encoded, 1<<20)
	kept := weak.Make(&result[0])
	m := &message{calls: []call{{id: null, result: result}}}
	respond(watchedWriter{httptest.NewRecorder(), func() {
		if runtime.GC(); kept.Value() != nil {
			t.Error("the answer takes twice the memory for which its client is charged")
		}
	}}, http.StatusOK, m)
	runtime.KeepAlive(m)
}
