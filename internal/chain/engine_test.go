package chain

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"testing"

	. "github.com/keelhaul/keelhaul/internal/chain/chaintest"
	"github.com/keelhaul/keelhaul/internal/chain/geth"
	"github.com/keelhaul/keelhaul/internal/chain/store"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
)

// Guarantees: G30.
func TestANodeBesideAnEngineOfRelease6CountsAsThatRelease(t *testing.T) {
	answers := make(chan string, 1)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, <-answers) }))
	defer server.Close()
	client := geth.Client{URL: server.URL, JWTFile: os.DevNull}
	p := &process{disk: new(store.Store), engine: geth.NewEngine(client, genesis.Default(GenesisTime), 0, nil, nil)}
	for _, step := range []struct {
		answer  string
		release any
	}{
		{`{"error":{"code":-32601,"message":"the method eth_condition does not exist"}}`, genesis.Release6},
		{`no answer`, genesis.Release6},
		{`{"result":{}}`, nil},
	} {
		answers <- step.answer
		_ = p.engine.RefreshCondition(t.Context()) // The status shows its result.
		fields := map[string]any{}
		Want(t, "whether the node is ready", p.describeEngine(fields), step.release == nil)
		Want(t, "the release in its status", fields["release"], step.release)
	}
}
