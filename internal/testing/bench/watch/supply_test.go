package watch

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/role"
	"github.com/keelhaul/keelhaul/internal/testing/devnet"
	"github.com/keelhaul/keelhaul/internal/testing/history"
)

func TestOnlyAChainThatIsDownMayFailToAddUpItsAccounts(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/member" {
			fmt.Fprint(w, `{"jsonrpc":"2.0","id":1,"result":[]}`)
		} else {
			fmt.Fprint(w, `{"jsonrpc":"2.0","id":1,"error":{"code":-32603,"message":"internal error"}}`)
		}
	}))
	defer server.Close()
	g := genesis.Default(time.Now())
	node := devnet.Node{Name: g.Chains[0].Name, Role: role.Chain, URL: server.URL}
	for _, isUp := range []bool{false, true} {
		w := &Watcher{run: &history.Run{Genesis: g}, nodes: []devnet.Node{node}, health: map[string]health{node.Name: {up: isUp}}}
		if err := w.readSupplies(t.Context(), server.URL+"/member"); (err != nil) != isUp {
			t.Errorf("the node is up: %t, and the error is %v", isUp, err)
		}
	}
}
