package e2e

import (
	"context"
	"net/http"
	"regexp"
	"strings"
	"testing"

	"github.com/coder/websocket"

	"github.com/keelhaul/keelhaul/e2e/harness"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
)

// testAPIKeysChangeWithNoRestart adds two keys, and revokes one while both have a WebSocket open.
func testAPIKeysChangeWithNoRestart(t *testing.T, s *loadedNetwork) {
	key := func(args ...string) []string { return append(append([]string{"key", "api"}, args...), "--dir", s.Dir) }
	urlOf := func(output string) string { return s.gateway.url + regexp.MustCompile(`\?key=\w+`).FindString(output) }
	bridge := urlOf(succeeds(t, key("add", "bridge", "--rate", "900")...))
	maker := urlOf(succeeds(t, key("--name", "maker", "--rate", "800")...))
	fails(t, "named \"maker\" already", key("add", "maker", "--rate", "1")...)
	fails(t, "0 API keys", key("revoke", "nobody")...)
	harness.Eventually(t, "the gateway knows the keys", func() error {
		var network struct{ APIKeyID string }
		err := rpcclient.Direct.Call(t.Context(), maker, &network, "keelhaul_network")
		return expect(err == nil && network.APIKeyID != "", "it does not: %v", err)
	})
	sockets := map[string]*websocket.Conn{}
	for _, url := range []string{bridge, maker} {
		socket, _, err := websocket.Dial(t.Context(), url, nil)
		check(t, err)
		defer socket.CloseNow()
		sockets[url] = socket
	}

	succeeds(t, key("revoke", "bridge")...)
	ctx, cancel := context.WithTimeout(t.Context(), harness.Timeout)
	defer cancel()
	_, _, err := sockets[bridge].Read(ctx)
	check(t, expect(err != nil && ctx.Err() == nil, "the revoked key's WebSocket stays open"))
	check(t, hasStatus(http.DefaultClient, "POST", bridge, http.StatusUnauthorized))
	check(t, sockets[maker].Write(ctx, websocket.MessageText, []byte(callText("keelhaul_slots", ""))))
	_, _, err = sockets[maker].Read(ctx)
	check(t, err)
	list := succeeds(t, key("list")...)
	check(t, expect(strings.Contains(list, "maker") && !strings.Contains(list, "bridge"), "the list is:\n%s", list))
}
