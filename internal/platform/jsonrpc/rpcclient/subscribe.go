package rpcclient

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"net/http/httptrace"
	"time"

	"github.com/coder/websocket"
	"github.com/valyala/fastjson"
)

// maxNotificationBytes bounds one message of a subscription.
const maxNotificationBytes = 1 << 20

// Subscribe calls a method that starts a subscription, on a WebSocket of its own, and passes the result of each
// notification to take, which must not keep it. Subscribe returns the error of take, of the server or of the connection.
// It gives up on a server that is silent for the timeout. Each step of connecting, and each KiB of a message, ends a silence.
func Subscribe(
	ctx context.Context, url string, timeout time.Duration, take func(*fastjson.Value) error, method string, params ...any,
) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	silence := time.AfterFunc(timeout, cancel)
	defer silence.Stop()
	call, err := EncodeCall(method, params)
	if err != nil {
		return err
	}
	progressed := func() { silence.Reset(timeout) }
	socket, refused, err := dialSocket(httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		ConnectDone: func(string, string, error) { progressed() }, GotConn: func(httptrace.GotConnInfo) { progressed() },
	}), url)
	if err != nil {
		var answer Answer
		if refused != nil && refused.Body != nil && json.NewDecoder(refused.Body).Decode(&answer) == nil && answer.Error != nil {
			return answer.Error
		}
		return err
	}
	defer socket.CloseNow()
	context.AfterFunc(ctx, func() { socket.CloseNow() })
	socket.SetReadLimit(maxNotificationBytes)
	var parser fastjson.Parser
	var text bytes.Buffer
	for err = socket.Write(ctx, websocket.MessageText, call); err == nil; {
		progressed()
		var result *fastjson.Value
		if result, err = readNotification(socket, &parser, &text, progressed); result != nil {
			silence.Stop()
			err = take(result)
		}
	}
	return err
}

// readNotification reads one message. The result is nil if that is the answer to the call.
func readNotification(socket *websocket.Conn, parser *fastjson.Parser, text *bytes.Buffer, progressed func()) (*fastjson.Value, error) {
	_, in, err := socket.Reader(context.Background())
	if err != nil {
		return nil, err
	}
	text.Reset()
	if err := readWatched(text, in, progressed); err != nil {
		return nil, err
	}
	message, err := parser.ParseBytes(text.Bytes())
	if err != nil {
		return nil, err
	}
	for _, failure := range []*fastjson.Value{message.Get("error"), message.Get("params", "error")} {
		if refused := new(Error); failure != nil {
			if json.Unmarshal(failure.MarshalTo(nil), refused) != nil {
				return nil, errors.New("the server sent a malformed error")
			}
			return nil, refused
		}
	}
	return message.Get("params", "result"), nil
}
