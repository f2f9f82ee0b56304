package jsonrpc

import (
	"bytes"
	"encoding/binary"
	"math"
	"time"

	"github.com/gobwas/ws"

	"github.com/keelhaul/keelhaul/internal/platform/fairqueue"
	"github.com/keelhaul/keelhaul/internal/platform/poll"
)

const (
	// flushBytes is a threshold: once this many bytes of answers have been collected, they are written, even if more
	// answers are waiting.
	flushBytes = 64 << 10
	// maxWriteBytes is the most that is written to a connection at once. The bytes that the kernel does not accept are
	// copied to the connection's backlog.
	maxWriteBytes = poll.MaxBacklog / 2
	// maxInlineCalls is the most calls that a socket may have under way and still be served without a goroutine. With
	// more calls, a goroutine does better, because it writes several answers at once.
	maxInlineCalls = 8
	// maxFrameHeader is the size of the longest header that appendFrameHeader appends.
	maxFrameHeader = 10
	// shedDelay is how long the refusal of a flood waits for further ones. A write, and waking a goroutine for it, are
	// most of a refusal's cost.
	shedDelay = 25 * time.Millisecond
)

// sendAnswer writes the answer to a message, or queues it for the socket's writing goroutine. It never waits.
func (k *socket) sendAnswer(m *message) {
	mayWriteInline := m.isInline && !m.isShed && k.unwritten.Load() <= maxInlineCalls
	wroteInline := mayWriteInline && k.writeInline(m)
	if wroteInline {
		k.written(m)
		if k.tcp.Backlog() > 0 {
			k.queueForWriter()
		}
		return
	}
	k.unread.Add(int64(len(m.calls)))
	k.queueForWriter(m)
}

// writeInline writes an answer on the caller's goroutine. It writes nothing and reports false if the answer is large,
// or if earlier answers are still being written.
func (k *socket) writeInline(m *message) bool {
	if !k.writing.TryLock() {
		return false
	}
	defer k.writing.Unlock()
	if k.tcp.Backlog() > 0 {
		return false
	}
	frame := buffers.Get().(*bytes.Buffer)
	defer releaseBuffer(frame)
	appendAnswerFrame(frame, m)
	if frame.Len() > maxWriteBytes {
		return false
	}
	m.dropResults()
	if frame.Len() == 0 || k.ctx.Err() != nil {
		return true
	}
	_, err := k.conn.Write(frame.Bytes())
	if err != nil {
		k.disconnect()
	}
	return true
}

// appendAnswerFrame appends the answer to a message as one WebSocket frame, unless the message held only notifications.
func appendAnswerFrame(frames *bytes.Buffer, m *message) {
	// Nearly every receipt fits into receiptBytes, so the answer is usually encoded in place.
	const receiptBytes = 4 << 10
	frames.Grow(receiptBytes)
	frame := m.appendAnswer(frames.AvailableBuffer()[:maxFrameHeader])
	text := frame[maxFrameHeader:]
	if len(text) > 0 {
		frames.Write(append(appendFrameHeader(frame[:0], len(text)), text...))
	}
}

// queueForWriter queues answers, and ensures that a goroutine will write them and the connection's backlog.
func (k *socket) queueForWriter(messages ...*message) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.answered = append(k.answered, messages...)
	k.hasWork = true
	switch {
	case k.hasWriter:
	case len(messages) == 1 && messages[0].isShed:
		time.AfterFunc(shedDelay, k.writeAnswers)
	default:
		go k.writeAnswers()
	}
	k.hasWriter = true
}

// takeAnswers empties the queue. If there is no work, it records that writeAnswers is about to return.
func (k *socket) takeAnswers() (messages []*message, hasWork bool) {
	k.mu.Lock()
	defer k.mu.Unlock()
	messages, hasWork = k.answered, k.hasWork
	k.answered = nil
	k.hasWork = false
	k.hasWriter = hasWork
	return messages, hasWork
}

// writeAnswers is the socket's writing goroutine. It runs only while there is something to write.
func (k *socket) writeAnswers() {
	task := k.task.Fork()
	for {
		messages, hasWork := k.takeAnswers()
		if !hasWork {
			return
		}
		if k.writeCoalesced(task, messages) != nil {
			k.disconnect()
			return
		}
		for _, m := range messages {
			k.unread.Add(-int64(len(m.calls)))
			k.written(m)
			if m.subscribed.Load() {
				k.startStreams(m)
			}
		}
	}
}

// writeCoalesced writes answers with few system calls.
func (k *socket) writeCoalesced(task *fairqueue.Task, messages []*message) error {
	k.writing.Lock()
	defer k.writing.Unlock()
	frames := buffers.Get().(*bytes.Buffer)
	defer releaseBuffer(frames)
	for {
		task.Resume()
		for len(messages) > 0 && frames.Len() < flushBytes {
			appendAnswerFrame(frames, messages[0])
			messages[0].dropResults()
			messages = messages[1:]
		}
		task.Pause()
		err := k.writeAndWait(frames.Bytes())
		if err != nil || len(messages) == 0 {
			return err
		}
		frames.Reset()
	}
}

// writeControl writes a pong or a close frame. It is called on the reading goroutine.
func (k *socket) writeControl(frame ws.Frame) error {
	k.task.Pause()
	defer k.task.Resume()
	k.writing.Lock()
	defer k.writing.Unlock()
	if frame.Header.OpCode == ws.OpClose {
		// No frame may follow a close frame, so the socket must end before the lock is released.
		defer k.disconnect()
	}
	return k.writeAndWait(ws.MustCompileFrame(frame))
}

// writeAndWait returns when the kernel has accepted the connection's backlog and then frames. The caller must hold
// k.writing.
func (k *socket) writeAndWait(frames []byte) error {
	if k.ctx.Err() != nil || k.hasSentClose {
		return k.ctx.Err()
	}
	isCharged := false
	for {
		if !isCharged && k.tcp.Backlog() > 0 {
			if !k.client.Hold(nil, stalledBytes) {
				return errOverClientLimit
			}
			isCharged = true
			defer k.client.Release(stalledBytes)
		}
		err := k.tcp.Drain(k.ctx, writeTimeout)
		if err != nil || len(frames) == 0 {
			return err
		}
		written, err := k.conn.Write(frames[:min(len(frames), maxWriteBytes)])
		if err != nil {
			return err
		}
		frames = frames[written:]
	}
}

// appendFrameHeader appends the header of a final, unmasked text frame (RFC 6455, section 5.2).
func appendFrameHeader(b []byte, size int) []byte {
	const finalText = 0x81
	switch {
	case size < 126:
		return append(b, finalText, byte(size))
	case size <= math.MaxUint16:
		return binary.BigEndian.AppendUint16(append(b, finalText, 126), uint16(size))
	}
	return binary.BigEndian.AppendUint64(append(b, finalText, 127), uint64(size))
}
