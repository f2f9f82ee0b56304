// Package rpcclient calls JSON-RPC 2.0 methods over HTTP, and fails over among endpoints that can answer the same call.
//
// The public package client is built on this package, so this package must compile for every operating system and
// must import no server code. The server, in package jsonrpc, shares the error object and the limits that are defined
// here.
package rpcclient

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"

	"github.com/valyala/fastjson"
)

// Encoded is a result that is valid JSON already. Sending or receiving an Encoded skips encoding/json, which for a
// large result would take several times as long as the rest of the call.
type Encoded []byte

// AppendJSON appends the encoded result to b.
func (e Encoded) AppendJSON(b []byte) []byte { return append(b, e...) }

// An Answer is a server's response to one call. Either Result or Error is set.
type Answer struct {
	ID     int
	Result json.RawMessage
	Error  *Error
}

// Call calls a method at url, and decodes the method's result into result, unless result is nil. The error is an
// *Error if the server sent it. After any other error, the call may or may not have run.
func (send Transport) Call(ctx context.Context, url string, result any, method string, params ...any) error {
	body, err := EncodeCall(method, params)
	if err != nil {
		return err
	}
	text, err := send.CallEncoded(ctx, url, body)
	if err != nil {
		return err
	}
	return DecodeResult(text, result)
}

// CallEncoded sends a call that EncodeCall has encoded, and returns the undecoded result. Its errors are those of Call.
func (send Transport) CallEncoded(ctx context.Context, url string, body []byte) (json.RawMessage, error) {
	text, status, err := send.post(ctx, url, body)
	if err != nil {
		return nil, err
	}
	return readAnswer(text, url, status)
}

// Batch calls a method once for each list of parameters, in one message, and returns the answers in the order of the
// lists. An error means what it means for Call, and applies to all the calls.
func (send Transport) Batch(ctx context.Context, url, method string, params [][]any) ([]Answer, error) {
	calls := make([]map[string]any, len(params))
	for id := range calls {
		calls[id] = callObject(id, method, params[id])
	}
	body, err := json.Marshal(calls)
	if err != nil {
		return nil, err
	}
	text, status, err := send.post(ctx, url, body)
	if err != nil {
		return nil, err
	}
	var answers []Answer
	if json.Unmarshal(text, &answers) != nil || len(answers) != len(calls) {
		// A server that refuses a whole batch sends a single error object, by itself or in a list.
		if len(answers) == 1 && answers[0].Error != nil && len(calls) > MaxBatch {
			return nil, answers[0].Error
		}
		_, err := readAnswer(text, url, status)
		return nil, cmp.Or(err, fmt.Errorf("%s does not answer batches; check the URL", Origin(url)))
	}
	slices.SortFunc(answers, func(a, b Answer) int { return cmp.Compare(a.ID, b.ID) })
	for id, answer := range answers {
		if answer.ID != id {
			return nil, fmt.Errorf("%s did not answer each call of a batch once", Origin(url))
		}
	}
	return answers, nil
}

func (send Transport) post(ctx context.Context, url string, body []byte) (text []byte, status string, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(body))
	if err != nil {
		return nil, "", HideSecrets(err)
	}
	request.Header.Set("Content-Type", "application/json")
	text, status, err = send(request)
	return text, status, HideSecrets(err)
}

// EncodeCall returns the body of a single call, whose ID is 1.
func EncodeCall(method string, params []any) ([]byte, error) {
	var body bytes.Buffer
	encoder := json.NewEncoder(&body)
	// Escaping could make a relayed parameter six times as large as what its client is charged for.
	encoder.SetEscapeHTML(false)
	err := encoder.Encode(callObject(1, method, params))
	return body.Bytes(), err
}

func callObject(id int, method string, params []any) map[string]any {
	return map[string]any{"jsonrpc": "2.0", "id": id, "method": method, "params": append([]any{}, params...)}
}

// DecodeResult decodes text into result, unless result is nil. An *Encoded receives the text as it is.
func DecodeResult(text json.RawMessage, result any) error {
	switch result := result.(type) {
	case nil:
		return nil
	case *Encoded:
		*result = Encoded(text)
		return nil
	}
	return json.Unmarshal(text, result)
}

// readAnswer returns the result or the error in the answer to a single call.
func readAnswer(text []byte, url, status string) (json.RawMessage, error) {
	// Keelhaul's servers always begin a result with this prefix, so their results can be found without encoding/json.
	if rest, ok := bytes.CutPrefix(text, []byte(`{"jsonrpc":"2.0","id":1,"result":`)); ok {
		result, closed := bytes.CutSuffix(rest, []byte("}"))
		_, withinLimits := CountValues(result)
		if closed && withinLimits && fastjson.ValidateBytes(result) == nil {
			return result, nil
		}
	}
	var answer Answer
	err := json.Unmarshal(text, &answer)
	if err == nil && answer.Error != nil {
		return nil, answer.Error
	}
	if err != nil || answer.Result == nil {
		return nil, fmt.Errorf("%s answered %s with no JSON-RPC result; check the URL", Origin(url), status)
	}
	return answer.Result, nil
}
