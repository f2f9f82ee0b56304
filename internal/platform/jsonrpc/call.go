package jsonrpc

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"

	"github.com/keelhaul/keelhaul/internal/platform/fairqueue"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
	"github.com/keelhaul/keelhaul/internal/platform/nodecall"
	"github.com/keelhaul/keelhaul/internal/platform/ratelimit"
)

// MaxReads is how many reads a gateway has under way at one node. Each read has a connection, which is kept for the
// next read. The limit is twice maxRunning, so that one connection's calls of one method cannot take them all.
const MaxReads = rpcclient.MaxIdleConnections

// readQueues is how many queues of reads a gateway has: one for each of six chains, the oracles and settlement.
const readQueues = 8

// NewReadQueue returns the queue for a gateway's reads at one node. It lets fewer than MaxReads through if the process
// has few file descriptors, because a relayed call beyond ratelimit.MaxRelays would cancel those of some client.
func NewReadQueue() *fairqueue.Queue {
	return fairqueue.NewQueue(min(MaxReads, max(1, int(ratelimit.MaxRelays())/readQueues)))
}

// errRelayOverClientLimit refuses a call that this node makes for a client who has too much under way. It is an *Error,
// as a refusal from the other node would be.
var errRelayOverClientLimit = new(errorObject(errOverClientLimit))

// nodeTransport is the transport of the calls that a node makes to other nodes.
var nodeTransport = rpcclient.Transport(sendAsNode)

// Call calls a method at url, and decodes the method's result into result, unless result is nil. The error is an
// *Error if the server sent it. After any other error, the call may or may not have run.
//
// Unlike rpcclient.Direct, Call uses mutual TLS from one node to another. If ctx belongs to a call from a
// client, then the connection and the memory for the answer are charged to that client.
func Call(ctx context.Context, url string, result any, method string, params ...any) error {
	return nodeTransport.Call(ctx, url, result, method, params...)
}

// CallEach is Call for a batch with one call for each list of params. It drops the results, and returns the first error.
func CallEach(ctx context.Context, url, method string, params [][]any) error {
	answers, err := nodeTransport.Batch(ctx, url, method, params)
	for _, answer := range answers {
		if answer.Error != nil {
			return answer.Error
		}
	}
	return err
}

type withoutRepeatsKey struct{}

// WithoutRepeats returns a context for a call that is not safe to repeat. Such a call fails if its connection ends,
// and is never refused once it may have run.
func WithoutRepeats(ctx context.Context) context.Context {
	return context.WithValue(ctx, withoutRepeatsKey{}, true)
}

// sendAsNode sends a request within the limits of the client that caused it. The client's task gives up its turn on
// the processor while it waits for the other node.
func sendAsNode(request *http.Request) (text []byte, status string, err error) {
	send := nodecall.Do
	isRepeatable := request.Context().Value(withoutRepeatsKey{}) == nil
	if isRepeatable {
		send = nodecall.DoRepeatable
	}
	client := ratelimit.Of(request.Context())
	task := fairqueue.Of(request.Context())
	ctx, endRelay, ok := client.BeginRelay(request.Context())
	if !ok {
		return nil, "", errRelayOverClientLimit
	}
	defer endRelay()
	var response *http.Response
	task.Wait(func() { response, err = send(request.WithContext(ctx), rpcclient.HTTPClient) })
	if err != nil {
		return nil, "", err
	}
	defer response.Body.Close()
	body := io.LimitReader(task.Body(response.Body), rpcclient.MaxAnswerBytes)
	in := messageMemory{reader: body, client: client, task: task, isAnswer: true}
	defer in.release()
	text, err = io.ReadAll(&in)
	if errors.Is(err, errOverClientLimit) && isRepeatable {
		return nil, "", errRelayOverClientLimit
	}
	if err != nil {
		return nil, "", fmt.Errorf("read the answer of %s: %w", rpcclient.Origin(request.URL.String()), err)
	}
	return text, response.Status, nil
}
