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

// A gateway holds a request for 5 s at most.
var web = &http.Client{Timeout: 7 * time.Second, Transport: &http.Transport{MaxIdleConnsPerHost: 256}}

// A Refusal is a JSON-RPC error.
type Refusal struct {
	Code int
	Data struct {
		Reason                 string
		ChainID, ExpectedNonce number
	}
}

func (r *Refusal) Error() string { return fmt.Sprintf("%s (%d)", r.Data.Reason, r.Code) }

// passing reports whether the refusal speaks of the service, and not of the request.
func (r *Refusal) passing() bool { return r.Code == -32002 || r.Code == -32005 }

func post(ctx context.Context, url, method string, params ...any) (json.RawMessage, error) {
	body, err := json.Marshal(map[string]any{"jsonrpc": "2.0", "id": 1, "method": method, "params": append([]any{}, params...)})
	if err != nil {
		return nil, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Content-Type", "application/json")
	response, err := web.Do(request)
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

// await asks the nodes in turn, until one has a result that is not null or refuses for good.
func await[T any](ctx context.Context, urls []string, method string, params ...any) (result T, err error) {
	for turn := 0; ; turn++ {
		raw, err := post(ctx, urls[turn%len(urls)], method, params...)
		if err == nil && !isNull(raw) {
			return result, json.Unmarshal(raw, &result)
		}
		if refusal, refused := errors.AsType[*Refusal](err); refused && !refusal.passing() || !sleep(ctx, 200*time.Millisecond) {
			return result, fmt.Errorf("%s%v at %v: %w", method, params, urls, errors.Join(err, ctx.Err()))
		}
	}
}

// sleep reports whether ctx outlasted the wait.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
