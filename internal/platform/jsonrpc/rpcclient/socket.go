package rpcclient

import (
	"context"
	"errors"
	"io"
	"net/http"
	"sync"
	"sync/atomic"

	"github.com/coder/websocket"
	"github.com/valyala/fastjson"
)

// A Socket carries any number of batches at once on one WebSocket, so that none of them waits for another's answer.
type Socket struct {
	conn *websocket.Conn
	// closed is closed once no further answer can come.
	closed chan struct{}
	// batches counts the batches. On the wire, the IDs of batch n begin at n*MaxBatch.
	batches atomic.Int32
	// pending maps the number of each unanswered batch to the chan []byte for its answer.
	pending sync.Map
}

// OpenSocket connects to a server. ctx limits only that.
func OpenSocket(ctx context.Context, url string) (*Socket, error) {
	conn, _, err := dialSocket(ctx, url)
	if err != nil {
		return nil, err
	}
	conn.SetReadLimit(MaxAnswerBytes)
	s := &Socket{conn: conn, closed: make(chan struct{})}
	go s.read()
	return s, nil
}

// Close ends the connection, and with it the batches that are under way.
func (s *Socket) Close() { _ = s.conn.CloseNow() }

// IsOpen is false once the connection is known to have ended.
func (s *Socket) IsOpen() bool {
	select {
	case <-s.closed:
		return false
	default:
		return true
	}
}

// Send is a Transport for Batch.
func (s *Socket) Send(request *http.Request) (answer []byte, status string, err error) {
	body, _ := io.ReadAll(request.Body) // It is in memory.
	calls, err := fastjson.ParseBytes(body)
	if err != nil {
		return nil, "", err
	}
	number, answered := int(s.batches.Add(1)), make(chan []byte, 1)
	s.pending.Store(number, answered)
	defer s.pending.Delete(number)
	// A write that is canceled would end all other batches. One that fails also ends read.
	go s.conn.Write(context.Background(), websocket.MessageText, shiftIDs(calls, number*MaxBatch))
	select {
	case answer = <-answered:
		return answer, "a message", nil
	case <-request.Context().Done():
		return nil, "", context.Cause(request.Context())
	case <-s.closed:
		if len(answered) > 0 {
			return <-answered, "a message", nil
		}
		return nil, "", errors.New("the WebSocket has closed")
	}
}

func (s *Socket) read() {
	defer close(s.closed)
	defer s.Close()
	var parser fastjson.Parser
	for {
		_, text, err := s.conn.Read(context.Background())
		if err != nil {
			return
		}
		answers, err := parser.ParseBytes(text)
		if err != nil {
			return
		}
		number := answers.GetInt("0", "id") / MaxBatch
		if answered, isPending := s.pending.LoadAndDelete(number); isPending {
			answered.(chan []byte) <- shiftIDs(answers, -number*MaxBatch)
		}
	}
}

// shiftIDs adds to the ID of each call or answer of a batch, and encodes the batch.
func shiftIDs(batch *fastjson.Value, by int) []byte {
	var arena fastjson.Arena
	for _, item := range batch.GetArray() {
		item.Set("id", arena.NewNumberInt(item.GetInt("id")+by))
	}
	return batch.MarshalTo(nil)
}
