package jsonrpc

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"time"

	"github.com/valyala/fastjson"

	"github.com/keelhaul/keelhaul/internal/platform/fairqueue"
	"github.com/keelhaul/keelhaul/internal/platform/ratelimit"
)

// MaxReads is how many reads a gateway has under way at one node. Each has a connection, which is kept for the next.
const MaxReads = 2 * maxRunning

var httpClient = &http.Client{Transport: &http.Transport{
	DialContext: dialForCaller, MaxIdleConnsPerHost: MaxReads, IdleConnTimeout: 30 * time.Second,
}}

// callerKey finds the context of the call for which a connection is dialled.
type callerKey struct{}

// dialForCaller gives up when its call does. net/http would go on, for two minutes if the server is silent, and so
// abandoned calls could take all of a gateway's file descriptors.
func dialForCaller(ctx context.Context, network, address string) (net.Conn, error) {
	return new(net.Dialer).DialContext(ctx.Value(callerKey{}).(context.Context), network, address)
}

// errRelayCrowded refuses a call that is made for a client of this node. It is an *Error, as the other node's would be.
var errRelayCrowded = new(errorObject(errCrowded))

// Call calls a method at url, and decodes its result into result, unless that is nil. An error is an *Error if
// the server sent it. After any other, the call may or may not have run.
func Call(ctx context.Context, url string, result any, method string, params ...any) error {
	body, err := encodeCall(method, params)
	if err != nil {
		return err
	}
	text, err := post(ctx, url, body)
	if err != nil {
		return err
	}
	return decodeResult(text, result)
}

func encodeCall(method string, params []any) ([]byte, error) {
	return json.Marshal(callObject(1, method, params))
}

func callObject(id int, method string, params []any) map[string]any {
	return map[string]any{"jsonrpc": "2.0", "id": id, "method": method, "params": append([]any{}, params...)}
}

func decodeResult(text json.RawMessage, result any) error {
	switch result := result.(type) {
	case nil:
		return nil
	case *Encoded:
		*result = Encoded(text)
		return nil
	}
	return json.Unmarshal(text, result)
}

// An Answer is a server's word on one call: either of Result and Error.
type Answer struct {
	ID     int
	Result json.RawMessage
	Error  *Error
}

// Batch calls a method once for each list of parameters, in one message, and returns the answers in that order.
// Its error is as Call's, and stands for all the calls.
func Batch(ctx context.Context, url, method string, params [][]any) ([]Answer, error) {
	calls := make([]map[string]any, len(params))
	for id := range calls {
		calls[id] = callObject(id, method, params[id])
	}
	body, err := json.Marshal(calls)
	if err != nil {
		return nil, err
	}
	text, status, err := exchange(ctx, url, body)
	if err != nil {
		return nil, err
	}
	var answers []Answer
	if json.Unmarshal(text, &answers) != nil || len(answers) != len(calls) {
		_, err := readAnswer(text, url, status)
		return nil, cmp.Or(err, fmt.Errorf("%s does not answer batches; check the URL", url))
	}
	slices.SortFunc(answers, func(a, b Answer) int { return cmp.Compare(a.ID, b.ID) })
	return answers, nil
}

func post(ctx context.Context, url string, body []byte) (json.RawMessage, error) {
	text, status, err := exchange(ctx, url, body)
	if err != nil {
		return nil, err
	}
	return readAnswer(text, url, status)
}

func exchange(ctx context.Context, url string, body []byte) (text []byte, status string, err error) {
	request, err := http.NewRequestWithContext(context.WithValue(ctx, callerKey{}, ctx), http.MethodPost, url, bytes.NewReader(body))
	if err != nil {
		return nil, "", err
	}
	request.Header.Set("Content-Type", "application/json")
	ratelimit.AddNodeToken(request)
	client, task := ratelimit.Of(ctx), fairqueue.Of(ctx)
	if !client.BeginRelay(task) {
		return nil, "", errRelayCrowded
	}
	defer client.EndRelay()
	var response *http.Response
	task.Wait(func() { response, err = httpClient.Do(request) })
	if err != nil {
		return nil, "", err
	}
	defer response.Body.Close()
	in := intake{reader: io.LimitReader(task.Body(response.Body), 2*maxResultBytes), client: client, task: task}
	defer in.release()
	text, err = io.ReadAll(&in)
	if errors.Is(err, errCrowded) {
		return nil, "", errRelayCrowded
	}
	if err != nil {
		return nil, "", fmt.Errorf("read the answer of %s: %w", url, err)
	}
	return text, response.Status, nil
}

func readAnswer(text []byte, url, status string) (json.RawMessage, error) {
	// This package's own answers need no slow pass to find their result.
	if rest, ok := bytes.CutPrefix(text, []byte(`{"jsonrpc":"2.0","id":1,"result":`)); ok {
		result, closed := bytes.CutSuffix(rest, []byte("}"))
		_, modest := countValues(result)
		if closed && modest && fastjson.ValidateBytes(result) == nil {
			return result, nil
		}
	}
	var answer Answer
	switch err := json.Unmarshal(text, &answer); {
	case err == nil && answer.Error != nil:
		return nil, answer.Error
	case err != nil || answer.Result == nil:
		return nil, fmt.Errorf("%s answered %s with no JSON-RPC result; check the URL", url, status)
	}
	return answer.Result, nil
}
