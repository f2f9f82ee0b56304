package ratelimit

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/platform/config"
)

// tokensOfALoneGateway returns the node tokens of a gateway whose address is gateway:1.
func tokensOfALoneGateway(t *testing.T) *config.NodeTokens {
	genesis, topology := genesis.Default(time.Now()), config.Topology{Tuning: config.DefaultTuning()}
	genesis.Chains = genesis.Chains[:1]
	genesis.Chains[0].Name = string(config.ChainRole)
	for _, role := range config.Roles {
		name := string(role)
		node := config.Node{Name: name, Role: role, HTTP: name + ":1", Peer: name + ":2"}
		topology.Nodes = append(topology.Nodes, node)
	}
	network, err := config.Create(t.TempDir(), genesis, topology)
	if err != nil {
		t.Fatal(err)
	}
	own, err := network.NodeTokens(string(config.Gateway))
	if err != nil {
		t.Fatal(err)
	}
	return own
}

// The gateway might be removed while the WebSocket is open.
func TestANodeTokenEarnsAWebSocketNoAllowance(t *testing.T) {
	UseNodeTokens(tokensOfALoneGateway(t))
	defer UseNodeTokens(nil)
	guard := NewPortGuard(config.DefaultTuning().Limits, nil)
	hasAllowance := func(r *http.Request) bool {
		AddNodeToken(r)
		c := &conn{guard: guard, slot: holding{pool: guard.connections}, nodeSlot: holding{pool: guard.nodeConnections}}
		return guard.nodeClient(r, c) != nil
	}

	if !hasAllowance(httptest.NewRequest(http.MethodPost, "http://gateway:1/", nil)) {
		t.Error("a call with a node token has no allowance")
	}
	upgrade := httptest.NewRequest(http.MethodGet, "http://gateway:1/", nil)
	upgrade.Header.Set("Upgrade", "websocket")
	if hasAllowance(upgrade) {
		t.Error("a WebSocket with a node token has a node's allowance")
	}
}
