// Package geth starts and drives keelhaul-engine, which runs a chain's EVM on go-ethereum's library in a process of its own.
//
// Legs and seals go to it over a Unix socket, as package engineapi defines them: feed.go sends the legs, and engine.go the
// seals. catchup.go has it execute the blocks that it has missed, states.go copies its state, and rebuild.go gives it a copy. In all else it behaves as geth
// does. So reads are made on the Engine API's port, which needs a JWT: client.go makes those calls, blocks.go has the
// methods, and stopping.go cancels them. command.go prepares the engine's directory and its command line.
package geth

import (
	"bytes"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/keelhaul/keelhaul/internal/core/evm/engineapi"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
)

// maxAnswerBytes bounds an answer, and so the memory that a read can take.
const maxAnswerBytes = 256 << 20

// A Client calls one geth. It keeps no state, so geth may restart between any two calls.
type Client struct {
	// URL is that of the Engine API.
	URL string
	// JWTFile holds the Engine API's secret. The sockets lie in the same directory.
	JWTFile string
}

// An Error is an error that geth has answered.
type Error struct {
	Code    int
	Message string
	Data    json.RawMessage
}

func (e *Error) Error() string { return e.Message }

// IsOutage reports whether the error is the engine's own, and says nothing of the call.
func (e *Error) IsOutage() bool {
	const codeNoSuchMethod = -32601 // from an engine that has yet to be upgraded
	return e.Code == engineapi.CodeNotReady || e.Code == codeNoSuchMethod || e.Message == "transaction indexing is in progress"
}

type request struct {
	Version string `json:"jsonrpc"`
	ID      int    `json:"id"`
	Method  string `json:"method"`
	Params  []any  `json:"params"`
}

func newRequest(method string, params ...any) request { return request{"2.0", 1, method, params} }

type answer struct {
	Result json.RawMessage
	Error  *Error
}

func (a *answer) decode(method string, result any) error {
	if a.Error != nil {
		return fmt.Errorf("%s: %w", method, a.Error)
	}
	return json.Unmarshal(a.Result, result)
}

// Call calls a method on the Engine API's port.
func (c Client) Call(ctx context.Context, result any, method string, params ...any) error {
	var a answer
	if err := c.post(ctx, newRequest(method, params...), &a); err != nil {
		return err
	}
	return a.decode(method, result)
}

// httpClient uses no proxy, and keeps a connection for each read that the gateways may have under way.
var httpClient = &http.Client{Transport: &http.Transport{DialContext: dialLingering, MaxIdleConnsPerHost: 256, DisableCompression: true}}

func (c Client) post(ctx context.Context, body, answers any) error {
	token, err := c.token()
	if err != nil {
		return err
	}
	encoded, err := json.Marshal(body)
	if err != nil {
		return err
	}
	post, err := http.NewRequestWithContext(ctx, http.MethodPost, c.URL, bytes.NewReader(encoded))
	if err != nil {
		return rpcclient.HideSecrets(err)
	}
	post.Header = http.Header{"Content-Type": {"application/json"}, "Authorization": {"Bearer " + token}}
	response, err := httpClient.Do(post)
	if err != nil {
		return rpcclient.HideSecrets(err)
	}
	defer response.Body.Close()
	text, err := io.ReadAll(io.LimitReader(response.Body, maxAnswerBytes))
	if err != nil {
		return err
	}
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s answers %s: %.100s", rpcclient.Origin(c.URL), response.Status, bytes.TrimSpace(text))
	}
	return json.Unmarshal(text, answers)
}

// token returns a JWT for one call. It reads the secret each time, since a geth that has lost its disk makes a new one.
func (c Client) token() (string, error) {
	secret, err := os.ReadFile(c.JWTFile)
	if err != nil {
		return "", err
	}
	encode := base64.RawURLEncoding.EncodeToString
	claims := encode([]byte(`{"alg":"HS256","typ":"JWT"}`)) + "." + encode(fmt.Appendf(nil, `{"iat":%d}`, time.Now().Unix()))
	mac := hmac.New(sha256.New, common.FromHex(string(bytes.TrimSpace(secret))))
	mac.Write([]byte(claims))
	return claims + "." + encode(mac.Sum(nil)), nil
}

// dial connects to a socket in the engine's directory.
func (c Client) dial(ctx context.Context, socket string) (net.Conn, error) {
	dir, err := os.Open(filepath.Dir(c.JWTFile))
	if err != nil {
		return nil, err
	}
	defer dir.Close()
	// The path of a socket has at most 107 bytes, and that of the directory may have more.
	conn, err := new(net.Dialer).DialContext(ctx, "unix", fmt.Sprintf("/proc/self/fd/%d/%s", dir.Fd(), socket))
	if err != nil {
		return nil, fmt.Errorf("reach %s in %s: %w", socket, dir.Name(), err)
	}
	return conn, nil
}

// ErrBehind is the error of a Read whose answer might be out of date.
var ErrBehind = errors.New("geth lacks a block")

// ReadPending calls a method on the state at "pending", whichever block its parameters name. See Engine.AwaitPending.
func (c Client) ReadPending(ctx context.Context, method string, params ...any) (result json.RawMessage, err error) {
	return c.ReadPendingIn(ctx, nil, method, params...)
}

// ReadPendingIn is ReadPending in the first open block, unless that is nil.
func (c Client) ReadPendingIn(ctx context.Context, open *engineapi.FirstOpen, method string, params ...any) (result json.RawMessage, err error) {
	err = c.Call(ctx, &result, "eth_atPending", method, params, open)
	return result, err
}

// PendingLogs returns the logs that some criteria select, from a block up to the end of the state at "pending".
func (c Client) PendingLogs(ctx context.Context, from hexutil.Uint64, criteria any) (logs json.RawMessage, err error) {
	err = c.Call(ctx, &logs, "eth_pendingLogs", from, criteria)
	return logs, err
}

// ErrPruned is the error of a Read that needs what the engine no longer has.
var ErrPruned = errors.New("the engine has pruned that")

// Read calls a method, provided that the engine's chain includes a block, and that it has kept enough. One batch makes the call and
// the checks, so all reach the same process.
func (c Client) Read(ctx context.Context, needs BlockID, isEnough func(engineapi.Kept) bool, method string, params ...any) (json.RawMessage, error) {
	batch := [...]request{newRequest("eth_getHeaderByNumber", needs.Number), newRequest(method, params...), newRequest("eth_kept")}
	for i := range batch {
		batch[i].ID += i
	}
	var answers [len(batch)]answer
	if err := c.post(ctx, batch, &answers); err != nil {
		return nil, err
	}
	var held BlockID
	var kept engineapi.Kept
	switch {
	case answers[2].decode(batch[2].Method, &kept) != nil:
		return nil, ErrBehind
	case !isEnough(kept):
		return nil, ErrPruned
	case answers[0].decode(batch[0].Method, &held) != nil || held != needs:
		return nil, ErrBehind
	case answers[1].Error != nil:
		return nil, answers[1].Error
	}
	return answers[1].Result, nil
}
