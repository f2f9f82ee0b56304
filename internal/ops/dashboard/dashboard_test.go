package dashboard

import (
	"encoding/json"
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
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/record/rules/rulestest"
	"github.com/keelhaul/keelhaul/internal/testing/devnet"
)

func TestControlsAreOnlyForALocalTestNetwork(t *testing.T) {
	type scenario struct {
		testing, isRunning bool
		remote, host, site string
	}
	for name, c := range map[string]struct {
		change func(*scenario)
		want   int
	}{
		"the viewer's own":         {func(*scenario) {}, http.StatusOK},
		"a production network":     {func(s *scenario) { s.testing = false }, http.StatusMethodNotAllowed},
		"one that up does not run": {func(s *scenario) { s.isRunning = false }, http.StatusForbidden},
		"from another machine":     {func(s *scenario) { s.remote = "192.0.2.1:1000" }, http.StatusForbidden},
		"from another site":        {func(s *scenario) { s.site = "cross-site" }, http.StatusForbidden},
		"from a rebound name":      {func(s *scenario) { s.host = "evil.example:8545" }, http.StatusForbidden},
	} {
		s := scenario{
			testing: true, isRunning: true,
			remote: "127.0.0.1:1000", host: "localhost:8545", site: "same-origin",
		}
		c.change(&s)
		dir := t.TempDir()
		if s.isRunning {
			owner, err := net.Listen("unix", filepath.Join(dir, "control.sock"))
			if err != nil {
				t.Fatal(err)
			}
			defer owner.Close()
		}
		mux := http.NewServeMux()
		network := &config.Network{Dir: filepath.Join(dir, "config"), Genesis: genesis.Default(time.Now())}
		network.Genesis.Testing = s.testing
		Mount(mux, network, devnet.ControlsOf(network))
		request := httptest.NewRequest(http.MethodPost, Path+"/controls/swap/quay", nil)
		request.RemoteAddr = s.remote
		request.Host = s.host
		request.Header.Set("Sec-Fetch-Site", s.site)
		response := httptest.NewRecorder()
		mux.ServeHTTP(response, request)
		if response.Code != c.want {
			t.Errorf("%s: status %d, want %d", name, response.Code, c.want)
		}
	}
}

func TestViewersShareAPollAndSeeNoAddress(t *testing.T) {
	var polls atomic.Int64
	g := genesis.Default(time.Now())
	oracle := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		polls.Add(1)
		fmt.Fprintf(w, `{"name": "oracle-1", "genesis": "%s", "ready": true, "honored": 7}`, g.Hash())
	}))
	defer oracle.Close()
	mux := http.NewServeMux()
	Mount(mux, &config.Network{Genesis: g, Topology: config.Topology{Nodes: []config.Node{
		{Name: "oracle-1", Role: config.Oracle, HTTP: oracle.Listener.Addr().String()},
		{Name: "oracle-2", Role: config.Oracle, HTTP: "127.0.0.1:0"},
	}}}, nil)

	start := time.Now()
	var viewers sync.WaitGroup
	for range 200 {
		viewers.Go(func() {
			response := httptest.NewRecorder()
			mux.ServeHTTP(response, httptest.NewRequest(http.MethodGet, Path+"/overview", nil))
			body := response.Body.String()
			showsBothOracles := strings.Contains(body, `"honored":7`) && strings.Contains(body, "oracle-2 is down")
			if !showsBothOracles || strings.Contains(body, "127.0.0.1") {
				t.Errorf("the overview is %s", body)
			}
		})
	}
	viewers.Wait()
	if maxPolls := 1 + int64(time.Since(start)/overviewMaxAge); polls.Load() > maxPolls {
		t.Errorf("the oracle was polled %d times, want at most %d", polls.Load(), maxPolls)
	}
}

func TestARetiredKeysReceiptIsValidUpToItsLastDeadline(t *testing.T) {
	g := rulestest.SmallGenesis()
	game := rulestest.NewGame(t, g, t.TempDir())
	receipt := game.Receipt(game.Promise(0, 40, game.Leg(rulestest.Ferrow, 1, 0, 1)), rulestest.SignerKey)
	retired := rulestest.AddressOf(rulestest.SignerKey)
	for lastDeadline, isValid := range map[string]bool{"0x28": true, "0x27": false} {
		type object = map[string]any
		network := object{
			"domain": g.Domain(), "slotMs": "0x7d0", "settlementBlockMs": "0x3e8",
			"chains":         []object{{"chainId": fmt.Sprintf("%#x", g.Chains[0].ChainID)}},
			"retiredSigners": []object{{"address": retired, "lastDeadline": lastDeadline}},
		}
		var params jsonrpc.Params
		text, _ := json.Marshal([]any{receipt, network})
		if err := json.Unmarshal(text, &params); err != nil {
			t.Fatal(err)
		}
		if _, err := inspect(t.Context(), params); (err == nil) != isValid {
			t.Errorf("with the last deadline %s: %v", lastDeadline, err)
		}
	}
}
