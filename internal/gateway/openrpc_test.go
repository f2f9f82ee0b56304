package gateway

import (
	"encoding/json"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/node"
)

// TestTheOpenRPCDocumentListsEveryMethod finds methods that the document leaves out, which a client of a
// running server cannot do. A test in e2e/wallet checks the schemas against real calls.
func TestTheOpenRPCDocumentListsEveryMethod(t *testing.T) {
	var document struct {
		Methods []struct{ Name string }
	}
	if err := json.Unmarshal(openRPC, &document); err != nil {
		t.Fatal(err)
	}
	genesis := genesis.Default(time.Now())
	server := (&gateway{node: &node.Node{Net: &config.Network{Genesis: genesis}}}).server()
	served := slices.AppendSeq(slices.Collect(maps.Keys(server.Methods)), maps.Keys(server.Ordered))
	var listed []string
	for _, method := range document.Methods {
		listed = append(listed, method.Name)
	}
	slices.Sort(served)
	slices.Sort(listed)
	if !slices.Equal(served, listed) {
		t.Errorf("the gateway serves %v, and openrpc.json lists %v", served, listed)
	}
}
