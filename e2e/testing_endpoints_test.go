package e2e

import (
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/e2e/harness"
	"github.com/keelhaul/keelhaul/internal/testing/devnet"
)

// TestAWebPageCannotReachTheTestingEndpoints calls every node's fault switch and profiler with the headers of tools and
// of browsers. A request that a web page could have caused must be forbidden (G44).
func TestAWebPageCannotReachTheTestingEndpoints(t *testing.T) {
	t.Parallel()
	network := harness.Start(t, devnet.Options{})
	type headers = map[string]string
	endpoints := []string{"POST /fault", "GET /debug/pprof/", "GET /debug/pprof/heap"}
	for _, node := range network.Config.Nodes {
		_, port, _ := net.SplitHostPort(node.HTTP)
		for caller, c := range map[string]struct {
			host    string
			headers headers
			want    int
		}{
			"a tool":                  {node.HTTP, nil, http.StatusOK},
			"a tool, at localhost":    {"localhost:" + port, nil, http.StatusOK},
			"a browser's address bar": {node.HTTP, headers{"Sec-Fetch-Site": "none"}, http.StatusOK},
			"another site":            {node.HTTP, headers{"Sec-Fetch-Site": "cross-site"}, http.StatusForbidden},
			"a page at another port":  {node.HTTP, headers{"Sec-Fetch-Site": "same-site"}, http.StatusForbidden},
			"a site, by Origin alone": {node.HTTP, headers{"Origin": "http://evil.example"}, http.StatusForbidden},
			"a sandboxed frame":       {node.HTTP, headers{"Origin": "null"}, http.StatusForbidden},
			"a rebound name":          {"evil.example:" + port, nil, http.StatusForbidden},
		} {
			for _, endpoint := range endpoints {
				method, path, _ := strings.Cut(endpoint, " ")
				request, err := http.NewRequestWithContext(t.Context(), method, node.URL()+path,
					strings.NewReader("{}"))
				check(t, err)
				request.Host = c.host
				for name, value := range c.headers {
					request.Header.Set(name, value)
				}
				response, err := http.DefaultClient.Do(request)
				check(t, err)
				response.Body.Close()
				equal(t, "the status of "+endpoint+" at "+node.Name+" for "+caller, response.StatusCode, c.want)
			}
		}
	}
}
