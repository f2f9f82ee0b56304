package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"time"
)

// httpClient makes every JSON-RPC call. Its timeout exceeds the 5 s for which a gateway may hold a request.
var httpClient = &http.Client{Timeout: 7 * time.Second, Transport: &http.Transport{MaxIdleConnsPerHost: 256}}

// A Refusal is a JSON-RPC error.
type Refusal struct {
	Code int
	Data struct {
		Reason        string
		ChainID       number
		ExpectedNonce *number `json:",omitempty"`
		Leg           number  `json:",omitzero"`
	}
}

func (r *Refusal) isAboutNonce() bool {
	return r.Data.Reason == "nonce_too_low" || r.Data.Reason == "nonce_too_high"
}

func (r *Refusal) Error() string { return fmt.Sprintf("%s (%d)", r.Data.Reason, r.Code) }

// The JSON-RPC error codes of refusals that are about the service, and not about the request. docs/api.md lists them.
const (
	codeUnavailable   = -32002
	codeLimitExceeded = -32005
)

// isTemporary reports whether the refusal is about the service, so that the request should be sent again.
func (r *Refusal) isTemporary() bool { return r.Code == codeUnavailable || r.Code == codeLimitExceeded }

func rpcRequest(method string, params ...any) any {
	params = append([]any{}, params...) // An empty list must be encoded as [], and not as null.
	return map[string]any{"jsonrpc": "2.0", "id": 1, "method": method, "params": params}
}

// makeCall makes one call about the request or the payout with the given index, and returns it with its answer.
func makeCall(ctx context.Context, index int, url, method string, params ...any) Call {
	call := Call{Request: index, Method: method, URL: url, Sent: time.Now()}
	result, err := post(ctx, url, method, params...)
	call.Answered = time.Now()
	call.Result = result
	call.Refusal, _ = errors.AsType[*Refusal](err)
	return call
}

// post makes one JSON-RPC call. If the node answers with an error, that error is a *Refusal.
func post(ctx context.Context, url, method string, params ...any) (json.RawMessage, error) {
	body, err := json.Marshal(rpcRequest(method, params...))
	if err != nil {
		return nil, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Content-Type", "application/json")
	response, err := httpClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	var answer struct {
		Result json.RawMessage
		Error  *Refusal
	}
	if err := json.NewDecoder(response.Body).Decode(&answer); err != nil {
		return nil, err
	}
	if answer.Error != nil {
		return nil, answer.Error
	}
	return answer.Result, nil
}

func isNull(result json.RawMessage) bool { return string(result) == "null" }

// await calls the nodes in turn until one has a result that is not null. It fails if a node sends a refusal that is not
// temporary, or if ctx ends.
func await[T any](ctx context.Context, urls []string, method string, params ...any) (result T, err error) {
	for attempt := 0; ; attempt++ {
		raw, err := post(ctx, urls[attempt%len(urls)], method, params...)
		if err == nil && !isNull(raw) {
			return result, json.Unmarshal(raw, &result)
		}
		refusal, isRefused := errors.AsType[*Refusal](err)
		shouldRetry := !isRefused || refusal.isTemporary()
		if shouldRetry {
			shouldRetry = sleep(ctx, 200*time.Millisecond)
		}
		if !shouldRetry {
			return result, fmt.Errorf("%s%v at %v: %w", method, params, urls, errors.Join(err, context.Cause(ctx)))
		}
	}
}

// sleep waits for d or until ctx ends, and reports whether ctx is still active.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
