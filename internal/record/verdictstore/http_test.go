package verdictstore_test

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/record/rules/rulestest"
	. "github.com/keelhaul/keelhaul/internal/record/verdictstore"
	"github.com/keelhaul/keelhaul/internal/record/verdictstore/storetest"
)

func TestAnOracleWithAnOldFileLearnsOfARemovalFromItsMember(t *testing.T) {
	g := rulestest.SmallGame(t)
	g.EndBlock()
	member, oracle := storetest.FilledStore(t, g, 99, g.Height), storetest.FilledStore(t, g, 99, 0)
	mux := http.NewServeMux()
	member.ServeRecord(mux, &config.Network{Topology: config.Topology{RemovedGateways: []string{"gateway"}}}, func() bool { return true })
	server := httptest.NewServer(mux)
	defer server.Close()

	start, topology := genesis.Default(time.Now()), config.Topology{Tuning: config.DefaultTuning()}
	start.Chains = start.Chains[:1]
	start.Chains[0].Name = string(config.ChainRole)
	address := server.Listener.Addr().String()
	for _, role := range config.Roles {
		topology.Nodes = append(topology.Nodes, config.Node{Name: string(role), Role: role, HTTP: address, Peer: "host:2"})
	}
	old, err := config.Create(t.TempDir(), start, topology)
	must(t, err)

	_, err = oracle.Pull(t.Context(), HTTPSource(old, string(config.Settlement)), time.Minute)
	must(t, err)
	if !old.IsRemoved("gateway") {
		t.Error("the oracle still accepts the gateway")
	}
}
