//go:build linux

package client

import (
	"bytes"
	"errors"
	"net/http"
	"testing"

	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/testing/knownbug"
)

func TestALargeBatchTakesNoConnectionWhileOthersWait(t *testing.T) {
	var o overflow
	defer o.endWaiting(o.beginWaiting())
	body := append([]byte(`[{"jsonrpc":"2.0","id":0,"method":"keelhaul_promise"}]`), bytes.Repeat([]byte(" "), maxSharedBytes)...)
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, serve(t, jsonrpc.Methods{}), bytes.NewReader(body))
	if err != nil {
		t.Fatal(err)
	}
	knownbug.Expect(t, 1922, func() error {
		_, _, err := o.send(request, func(*http.Request) ([]byte, string, error) {
			return nil, "", errors.New("the batch keeps an HTTP connection, and its turn, for its whole wait")
		}, nil)
		return err
	})
}
