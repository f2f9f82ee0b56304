package nodecall

import (
	"net/http"
	"os"
	"path/filepath"
	"sync/atomic"

	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
	"github.com/keelhaul/keelhaul/internal/platform/process"
)

// trustFile returns the path of this process's config.TrustFile, which is nil until Trust.
var trustFile = process.Local(func() *atomic.Pointer[string] { return new(atomic.Pointer[string]) })

// Trust makes the requests that this process sends as a public client trust the network's generated certificates.
func Trust(network *config.Network) {
	trustFile().Store(new(filepath.Join(network.Dir, config.TrustFile)))
}

// doAsPublic sends a request that is not between two nodes.
func doAsPublic(request *http.Request, plain *http.Client) (*http.Response, error) {
	path := trustFile().Load()
	if path == nil || request.URL.Scheme != "https" {
		return plain.Do(request)
	}
	certificates, err := os.ReadFile(*path) // A command may call a node that it has just added.
	if err != nil {
		return plain.Do(request)
	}
	if plain == http.DefaultClient {
		plain = rpcclient.HTTPClient
	}
	return plain.Do(request.WithContext(rpcclient.Trusting(request.Context(), certificates)))
}
