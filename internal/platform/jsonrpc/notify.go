package jsonrpc

import (
	"bytes"
	"encoding/json"

	"github.com/keelhaul/keelhaul/internal/platform/fairqueue"
)

// notify writes one notification for each value. The name of the value's JSON member is "result" or "error".
//
// The kernel's copying is most of what a subscriber costs, so it happens in the task's turn. All subscribers together
// then keep to the share of the cores that public reads have, and leave the rest to requests for promises.
func (k *socket) notify(task *fairqueue.Task, s *subscription, member string, values []json.RawMessage) error {
	const closing = "}}"
	opening := `{"jsonrpc":"2.0","method":"` + s.Notification + `","params":{"subscription":"` + s.id + `","` + member + `":`
	if !k.writing.TryLock() {
		task.Wait(k.writing.Lock)
	}
	defer k.writing.Unlock()
	frames := buffers.Get().(*bytes.Buffer)
	defer releaseBuffer(frames)
	for i, value := range values {
		frames.Write(appendFrameHeader(frames.AvailableBuffer(), len(opening)+len(value)+len(closing)))
		frames.WriteString(opening)
		frames.Write(value)
		frames.WriteString(closing)
		if i+1 < len(values) && frames.Len()+maxFrameHeader+len(opening)+len(values[i+1])+len(closing) <= maxWriteBytes {
			continue
		}
		if s.ctx.Err() != nil {
			return nil
		}
		if err := k.writeInTurn(task, frames.Bytes()); err != nil {
			return err
		}
		frames.Reset()
	}
	return nil
}

// writeInTurn is writeAndWait for a task that has a turn, which it gives up only if it must wait for the client.
func (k *socket) writeInTurn(task *fairqueue.Task, frames []byte) (err error) {
	if k.tcp.Backlog() == 0 && len(frames) <= maxWriteBytes && k.ctx.Err() == nil && !k.hasSentClose {
		_, err = k.conn.Write(frames)
		frames = nil
	}
	if err == nil && (frames != nil || k.tcp.Backlog() > 0) {
		task.Wait(func() { err = k.writeAndWait(frames) })
	}
	return err
}
