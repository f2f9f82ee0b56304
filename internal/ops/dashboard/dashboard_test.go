package dashboard

import (
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/testing/devnet"
)

func TestControlsAreOnlyForALocalTestNetwork(t *testing.T) {
	type setting struct {
		testing, owned     bool
		remote, host, site string
	}
	for name, c := range map[string]struct {
		change func(*setting)
		want   int
	}{
		"the viewer's own":         {func(*setting) {}, http.StatusOK},
		"a production network":     {func(s *setting) { s.testing = false }, http.StatusMethodNotAllowed},
		"one that up does not run": {func(s *setting) { s.owned = false }, http.StatusForbidden},
		"from another machine":     {func(s *setting) { s.remote = "192.0.2.1:1000" }, http.StatusForbidden},
		"from another site":        {func(s *setting) { s.site = "cross-site" }, http.StatusForbidden},
		"from a rebound name":      {func(s *setting) { s.host = "evil.example:8545" }, http.StatusForbidden},
	} {
		s, dir := setting{true, true, "127.0.0.1:1000", "localhost:8545", "same-origin"}, t.TempDir()
		if c.change(&s); s.owned {
			owner, err := net.Listen("unix", filepath.Join(dir, "control.sock"))
			if err != nil {
				t.Fatal(err)
			}
			defer owner.Close()
		}
		network, mux := &config.Network{Dir: filepath.Join(dir, "config"), Genesis: genesis.Default(time.Now())}, http.NewServeMux()
		network.Genesis.Testing = s.testing
		Mount(mux, network, devnet.ControlsOf(network))
		request, response := httptest.NewRequest(http.MethodPost, Path+"/controls/swap/quay", nil), httptest.NewRecorder()
		request.RemoteAddr, request.Host = s.remote, s.host
		request.Header.Set("Sec-Fetch-Site", s.site)
		if mux.ServeHTTP(response, request); response.Code != c.want {
			t.Errorf("%s: status %d, want %d", name, response.Code, c.want)
		}
	}
}

func TestViewersShareALookAndSeeNoAddress(t *testing.T) {
	var asked atomic.Int64
	oracle := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		asked.Add(1)
		fmt.Fprint(w, `{"name": "oracle-1", "ready": true, "honored": 7}`)
	}))
	defer oracle.Close()
	mux := http.NewServeMux()
	Mount(mux, &config.Network{Genesis: genesis.Default(time.Now()), Topology: config.Topology{Nodes: []config.Node{
		{Name: "oracle-1", Role: config.Oracle, HTTP: oracle.Listener.Addr().String()},
		{Name: "oracle-2", Role: config.Oracle, HTTP: "127.0.0.1:1"},
	}}}, nil)

	start := time.Now()
	var viewers sync.WaitGroup
	for range 200 {
		viewers.Go(func() {
			response := httptest.NewRecorder()
			mux.ServeHTTP(response, httptest.NewRequest(http.MethodGet, Path+"/overview", nil))
			if body := response.Body.String(); !strings.Contains(body, `"honored":7`) || !strings.Contains(body, "oracle-2 is down") || strings.Contains(body, "127.0.0.1") {
				t.Errorf("the overview is %s", body)
			}
		})
	}
	viewers.Wait()
	if most := 1 + int64(time.Since(start)/fresh); asked.Load() > most {
		t.Errorf("the oracle was asked %d times, want at most %d", asked.Load(), most)
	}
}
