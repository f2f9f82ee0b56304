package gateway

import (
	"bytes"
	"encoding/json"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/config"
)

type gatewayStatus struct {
	Unreachable     []string
	BadCertificates bool
	BadSettings     bool
}

// awaitStatus waits until the gateway's /status is as wanted.
func (s *testNetwork) awaitStatus(isWanted func(gatewayStatus) bool) {
	s.t.Helper()
	for began := time.Now(); ; time.Sleep(20 * time.Millisecond) {
		var status gatewayStatus
		response := must(http.Get(s.url + "/status"))
		must(0, json.NewDecoder(response.Body).Decode(&status))
		response.Body.Close()
		if isWanted(status) {
			return
		}
		if time.Since(began) > 20*time.Second {
			s.t.Fatalf("the status is %+v", status)
		}
	}
}

func TestTheStatusNamesTheHTTPPortsThatCannotBeReached(t *testing.T) {
	s := newTestNetwork(t)
	s.awaitStatus(func(got gatewayStatus) bool { return slices.Contains(got.Unreachable, "ferrow") })
	s.serve("ferrow", nil)
	s.awaitStatus(func(got gatewayStatus) bool {
		return !slices.Contains(got.Unreachable, "ferrow") && slices.Contains(got.Unreachable, "oracle-1")
	})
}

func TestTheStatusSaysThatAMissingTLSKeyWouldStopARestart(t *testing.T) {
	s := newTestNetwork(t)
	s.awaitStatus(func(got gatewayStatus) bool { return !got.BadCertificates })
	must(0, os.Remove(filepath.Join(s.Dir, "keys", "gateway-1.key")))
	s.awaitStatus(func(got gatewayStatus) bool { return got.BadCertificates })
}

func TestTheStatusSaysThatHTTPSWithoutACertificateWouldStopARestart(t *testing.T) {
	s := newTestNetwork(t)
	s.awaitStatus(func(got gatewayStatus) bool { return !got.BadCertificates })
	must(0, config.EditTopology(s.Dir, func(n *config.Network) error {
		for i := range n.Nodes {
			n.Nodes[i].HTTPS = n.Nodes[i].Role == config.Gateway
		}
		return nil
	}))
	s.awaitStatus(func(got gatewayStatus) bool { return got.BadCertificates })
}

func TestTheStatusSaysThatAnInvalidSettingWouldStopARestart(t *testing.T) {
	s := newTestNetwork(t)
	s.awaitStatus(func(got gatewayStatus) bool { return !got.BadSettings })
	must(0, os.WriteFile(filepath.Join(s.Dir, "network.toml"), []byte("[tuning]\nretain_for = '30d'\n"), 0o644))
	s.awaitStatus(func(got gatewayStatus) bool { return got.BadSettings })
}

func TestTheStatusSaysThatAFileWithoutThisNodeWouldStopARestart(t *testing.T) {
	s := newTestNetwork(t)
	path := filepath.Join(s.Dir, "network.toml")
	others := bytes.ReplaceAll(must(os.ReadFile(path)), []byte("gateway-1"), []byte("gateway-9"))
	must(0, os.WriteFile(path+".new", others, 0o644))
	must(0, os.Rename(path+".new", path))
	s.awaitStatus(func(got gatewayStatus) bool { return got.BadSettings })
}
