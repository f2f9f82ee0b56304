package rpcclient

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"
)

func TestNoErrorQuotesASecretOfItsURL(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch r.URL.Path {
		case "/sesame/cut":
			w.Header().Set("Content-Length", "100")
		case "/sesame/moved":
			http.Redirect(w, r, "/sesame/elsewhere", http.StatusFound)
		default:
			w.WriteHeader(http.StatusBadGateway)
		}
	}))
	defer server.Close()
	host := server.Listener.Addr().String()
	for _, rest := range []string{host + "/sesame", host + "/sesame/cut", host + "/sesame/moved", "127.0.0.1:0/sesame", "127.0.0.1:sesame"} {
		url := "http://sesame:sesame@" + rest + "?key=sesame"
		_, ofBatch := Direct.Batch(t.Context(), url, "m", [][]any{{}})
		_, ofSocket := OpenSocket(t.Context(), url)
		for _, err := range []error{Direct.Call(t.Context(), url, nil, "m"), ofBatch, ofSocket, Subscribe(t.Context(), url, time.Minute, nil, "m")} {
			if err == nil || strings.Contains(err.Error(), "sesame") {
				t.Errorf("%s: %v", url, err)
			}
		}
	}
}

func TestOnlyARedirectThatAddsASlashRepeatsACall(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/seq/" {
			http.Redirect(w, r, "http://"+r.Host+"/seq/", http.StatusMovedPermanently)
			return
		}
		body, _ := io.ReadAll(r.Body)
		_, password, _ := r.BasicAuth()
		fmt.Fprintf(w, `{"result":"%s %s %s %t"}`, r.Method, password, r.URL.RawQuery, len(body) > 0)
	}))
	defer server.Close()
	base := "http://desk:secret@" + server.Listener.Addr().String()
	var seen string
	if err := Direct.Call(t.Context(), base+"/seq?key=k", &seen, "m"); err != nil || seen != "POST secret key=k true" {
		t.Errorf("the server saw %q: %v", seen, err)
	}
	if err := Direct.Call(t.Context(), base+"/other", &seen, "m"); !strings.Contains(fmt.Sprint(err), "301") {
		t.Errorf("after another redirect the server saw %q: %v", seen, err)
	}
}
