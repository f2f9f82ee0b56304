package transport

import (
	"net"
	"slices"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
)

// serveBatches returns a gateway that is connected to a sequencer, and a channel with the batches of messages that the
// sequencer receives. The channel is unbuffered, so the sequencer stops reading whenever the test does.
func serveBatches(t *testing.T) (*Transport, <-chan []any) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	network := createNetwork(t, listener.Addr().String())
	sequencer := newTransport(t, network, "sequencer")
	batches := make(chan []any)
	go sequencer.Serve(listener, func(_ string, messages []any) {
		select {
		case batches <- slices.Clone(messages):
		case <-sequencer.ctx.Done():
		}
	})
	gateway := newTransport(t, network, "gateway")
	awaitLink(gateway, "sequencer", nil)
	return gateway, batches
}

// expectFrames reads batches until it has had the frames from first up to end, in order. It returns those batches.
func expectFrames(t *testing.T, batches <-chan []any, first, end uint64) (taken [][]any) {
	t.Helper()
	for next := first; next < end; {
		select {
		case batch := <-batches:
			taken = append(taken, batch)
			for _, message := range batch {
				submit, ok := message.(*protocol.Submit)
				if !ok || submit.Frame != next {
					t.Fatalf("%.20v came in the place of frame %d", message, next)
				}
				next++
			}
		case <-time.After(30 * time.Second):
			t.Fatalf("frame %d did not come", next)
		}
	}
	return taken
}

func TestASmallMessageDoesNotOvertakeOneThatSendHasQueued(t *testing.T) {
	const window = 40
	gateway, batches := serveBatches(t)
	large := make([]byte, smallBytes+1)
	for first := uint64(0); first < 50*window; first += window {
		for frame := first; frame < first+window; frame++ {
			message := &protocol.Submit{Frame: frame}
			if frame%7 == 3 {
				message.Requests = large
			}
			gateway.Send("sequencer", message)
		}
		expectFrames(t, batches, first, first+window)
	}
}

func TestSendGivesASmallMessageToTheKernelBeforeItReturns(t *testing.T) {
	gateway, batches := serveBatches(t)
	message := &protocol.Submit{}
	for frame := range uint64(100) {
		message.Frame = frame
		gateway.Send("sequencer", message) // A queued message would be changed by the next round.
	}
	expectFrames(t, batches, 0, 100)
}

func TestABatchIsBounded(t *testing.T) {
	for _, size := range []int{0, batchBytes / 16} {
		gateway, batches := serveBatches(t)
		const count = 3 * batchMessages
		for frame := range uint64(count) {
			gateway.Send("sequencer", &protocol.Submit{Frame: frame, Requests: make([]byte, size)})
		}
		for _, batch := range expectFrames(t, batches, 0, count) {
			if len(batch) > batchMessages || len(batch)*size > batchBytes {
				t.Fatalf("a batch has %d messages of %d bytes", len(batch), size)
			}
		}
	}
}

func TestWholeMessagesAreDeliveredWhileTheNextIsStillOnItsWay(t *testing.T) {
	gateway, batches := serveBatches(t)
	data := appendMessage(appendMessage(nil, numbered(0)), numbered(1))
	l := gateway.linkTo("sequencer")
	for frame, part := range [][]byte{data[:len(data)-1], data[len(data)-1:]} {
		l.mu.Lock()
		l.conn.Write(part)
		l.mu.Unlock()
		expectFrames(t, batches, uint64(frame), uint64(frame+1))
	}
}
