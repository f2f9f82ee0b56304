package jsonrpc

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"io"
	"log/slog"
	"net"
	"runtime/debug"
	"time"
	"unicode/utf8"

	"github.com/gobwas/ws"

	"github.com/keelhaul/keelhaul/internal/platform/heap"
	"github.com/keelhaul/keelhaul/internal/platform/poll"
	"github.com/keelhaul/keelhaul/internal/platform/ratelimit"
)

const (
	// readBytes is the size of one read.
	readBytes = freeBytes
	// maxPollerSteps is the most steps that the poller's thread spends on a connection each time that the connection is
	// readable. A step is one read, one WebSocket frame or one message.
	maxPollerSteps = 16
	// maxPollerReads is how many of those steps may be reads. It is low because within one read, a client can make TLS
	// update its keys 16 times.
	maxPollerReads = 4
)

var errNeedsGoroutine = errors.New("the next step could hold up the poller")

// An input holds what a socket has read and not yet dispatched. At any time it is owned either by the poller or by the
// socket's reading goroutine.
type input struct {
	// buffer holds the bytes that have been read and not yet decoded. It is nil while the socket is idle.
	buffer *bytes.Buffer
	// unread reads the header of a WebSocket frame from buffer. It is a field so that it need not be allocated.
	unread bytes.Reader
	// reads counts the reads since the poller last found the connection readable.
	reads int

	// fragmented is set if a message has begun and its last WebSocket frame has not arrived.
	fragmented bool
	// message is the payload of the current message so far. It may point into buffer.
	message []byte
	// complete is set if message is whole and waits to be dispatched.
	complete bool

	// memory charges the client for buffer and message when they are large.
	memory messageMemory
	// deadline disconnects the client if it does not finish a message that is charged for memory.
	deadline *time.Timer
}

// inputBuffers is apart from buffers, so that a socket never holds a large buffer that its client is not charged for.
var inputBuffers heap.SizedPool[bytes.Buffer]

// makeRoom lets the buffer take one read.
func (in *input) makeRoom() {
	if in.buffer.Len() == 0 {
		in.buffer.Reset()
	}
	if in.buffer.Available() < readBytes {
		in.moveBuffer()
	}
}

// moveBuffer moves what is undecoded to the smallest buffer that also has room for a read. Nothing may point into the old one.
func (in *input) moveBuffer() {
	var undecoded []byte
	if in.buffer != nil {
		undecoded = in.buffer.Bytes()
	}
	moved := inputBuffers.Get(len(undecoded)+readBytes, func(size int) *bytes.Buffer { return bytes.NewBuffer(make([]byte, 0, size)) })
	moved.Write(undecoded)
	in.releaseBuffer()
	in.buffer = moved
}

func (in *input) releaseBuffer() {
	if in.buffer != nil {
		in.buffer.Reset()
		inputBuffers.Put(in.buffer, in.buffer.Cap())
		in.buffer = nil
	}
}

// readUntilEnd is the socket's reading goroutine. It reads until no more has arrived, hands the socket to the poller,
// and waits until the poller hands the socket back.
func (k *socket) readUntilEnd() {
	for {
		err := k.readOnGoroutine()
		if err != poll.ErrWouldBlock {
			k.dropInput()
			if err == io.EOF { // The client has closed its sending side, and may still read.
				k.hangUp(k.disconnect)
				k.awaitAnswers()
			}
			return
		}
		// The poller never gets the input of a large message, so that this goroutine can free it when the socket ends.
		pollerReads := k.server.Poller != nil && k.task == nil && k.input.memory.held == 0
		if pollerReads && !k.awaitHandOver(k.readOnPoller) {
			return
		}
		if !pollerReads && !k.awaitHandOver(k.wakeReader) {
			k.dropInput()
			return
		}
	}
}

// awaitHandOver makes the poller call readable whenever the connection is readable, and waits until readable calls
// wakeReader. It reports false if the socket ends first.
func (k *socket) awaitHandOver(readable func()) bool {
	if k.tcp.Watch(readable) != nil {
		return false
	}
	select {
	case <-k.handOver:
		return true
	case <-k.ctx.Done():
		return false
	}
}

// wakeReader hands the socket from the poller to its goroutine.
func (k *socket) wakeReader() {
	k.tcp.Unwatch()
	k.handOver <- struct{}{}
}

// dropInput counts an unfinished message against the client's rate limit, and frees the message. Otherwise a call that
// has no reply yet would keep the message in memory, although the client is no longer charged for it.
func (k *socket) dropInput() {
	k.client.Charge(int(k.input.memory.size / ratelimit.UnitBytes))
	k.input = input{}
}

// readOnGoroutine takes steps, no faster than the connection's rate limit allows, until a step fails or would block.
func (k *socket) readOnGoroutine() error {
	k.task.Resume()
	defer k.task.Pause()
	for k.ctx.Err() == nil {
		if k.client.Delay() > 0 {
			k.task.Wait(func() { k.client.Wait(k.ctx) })
		}
		k.task.Yield()
		err := k.step(false)
		if err != nil {
			return err
		}
	}
	return k.ctx.Err()
}

// readOnPoller takes the steps that are quick, on the poller's thread. For anything else, errors included, it hands the
// socket to the reading goroutine.
func (k *socket) readOnPoller() {
	// No input from a client may crash the node, so a panic is recovered, as net/http would do.
	defer func() {
		if cause := recover(); cause != nil {
			slog.Error("reading a WebSocket panicked", "cause", cause, "stack", string(debug.Stack()))
			k.tcp.Unwatch()
			k.disconnect()
		}
	}()
	var err error
	if k.client.Delay() <= 0 {
		k.input.reads = 0
		for steps := 0; steps < maxPollerSteps && err == nil; steps++ {
			err = k.step(true)
		}
	}
	if err != poll.ErrWouldBlock {
		k.wakeReader()
	}
}

// step does the first of these that is possible: dispatch a message, decode a WebSocket frame, or read. With onPoller
// it never waits. If it returns errNeedsGoroutine, the step can be repeated on the reading goroutine.
func (k *socket) step(onPoller bool) error {
	in := &k.input
	if in.complete {
		return k.dispatchMessage(onPoller)
	}
	if in.buffer == nil {
		return k.readMore(onPoller)
	}
	unread := &in.unread
	unread.Reset(in.buffer.Bytes())
	defer unread.Reset(nil) // An idle socket must keep no buffer alive.
	header, err := ws.ReadHeader(unread)
	if err == io.EOF || err == io.ErrUnexpectedEOF {
		return k.readMore(onPoller)
	}
	state := ws.StateServerSide
	if in.fragmented {
		state = state.Set(ws.StateFragmented)
	}
	isMalformed := err != nil || ws.CheckHeader(header, state) != nil
	isTooLarge := header.OpCode.IsData() && header.Length > int64(MaxMessageBytes-len(in.message))
	isWholeMessage := header.Fin && !in.fragmented && header.OpCode.IsData()
	switch {
	case onPoller && (isMalformed || isTooLarge || !isWholeMessage):
		return errNeedsGoroutine
	case isMalformed:
		return k.close(ws.StatusProtocolError)
	case isTooLarge:
		return k.close(ws.StatusMessageTooBig)
	case header.Length > int64(unread.Len()):
		return k.readMore(onPoller)
	}
	in.buffer.Next(in.buffer.Len() - unread.Len())
	payload := in.buffer.Next(int(header.Length))
	ws.Cipher(payload, header.Mask, 0)
	return k.takeFrame(header, payload)
}

// takeFrame handles a well-formed WebSocket frame. On the poller's thread, it may be called only for a frame that is a
// whole message.
func (k *socket) takeFrame(header ws.Header, payload []byte) error {
	in := &k.input
	switch {
	case header.OpCode == ws.OpClose:
		return k.close(statusInReply(payload))
	case header.OpCode == ws.OpPing:
		k.client.ChargeMistake() // Otherwise a client could send any number of control frames for free.
		return k.writeControl(ws.NewPongFrame(payload))
	case header.OpCode == ws.OpPong:
		if !k.owesPong.Swap(false) { // A charge would also make an idle connection look busy.
			k.client.ChargeMistake()
		}
		if len(payload) == binary.Size(uint64(0)) {
			k.tcp.NotePong(binary.BigEndian.Uint64(payload))
		}
	case header.Fin && !in.fragmented:
		in.message = payload
		in.complete = true
	default:
		if len(payload) < ratelimit.UnitBytes && !header.Fin {
			k.client.Charge(1) // Otherwise a client could send any number of empty fragments for free.
		}
		in.message = append(in.message, payload...)
		in.fragmented = !header.Fin
		in.complete = header.Fin
	}
	return nil
}

// statusInReply returns the status with which to answer the payload of a close frame (RFC 6455, section 5.5.1).
func statusInReply(payload []byte) ws.StatusCode {
	const largestStatus = 4999
	if len(payload) == 0 {
		return ws.StatusNormalClosure
	}
	status, reason := ws.ParseCloseFrameData(payload)
	if status > largestStatus || ws.CheckCloseFrameData(status, reason) != nil {
		return ws.StatusProtocolError
	}
	return status
}

// dispatchMessage dispatches the complete message, and prepares the input for the next message.
func (k *socket) dispatchMessage(onPoller bool) (err error) {
	in := &k.input
	// A binary message must be UTF-8 too, because parts of it come back in the answer, which is a text message.
	if !utf8.Valid(in.message) {
		if onPoller {
			return errNeedsGoroutine
		}
		return k.close(ws.StatusInvalidFramePayloadData)
	}
	if in.deadline != nil {
		// The message has arrived. If its calls now wait for capacity, the client is not to blame for the delay.
		in.deadline.Stop()
	}
	k.isDispatching.Store(true)
	switch {
	case k.server.Sockets.isFinishing(): // The message is ignored.
	case onPoller:
		err = k.dispatchInline(in.message)
	default:
		err = k.dispatch(in.message)
	}
	k.isDispatching.Store(false)
	if err != nil {
		return err
	}
	in.message = nil
	in.complete = false
	if in.deadline != nil {
		in.deadline = nil
		in.moveBuffer() // The large buffer is no longer charged.
	}
	in.memory.release()
	return nil
}

// readMore reads from the connection into the buffer. It returns poll.ErrWouldBlock if nothing has arrived.
func (k *socket) readMore(onPoller bool) error {
	in := &k.input
	if in.buffer == nil {
		in.moveBuffer()
	}
	// The buffer holds no whole WebSocket frame, so all the input belongs to one message.
	size := int64(in.buffer.Len() + len(in.message))
	in.reads++
	if onPoller && (size > freeBytes || in.reads > maxPollerReads) {
		return errNeedsGoroutine
	}
	err := in.memory.growTo(size)
	if err != nil {
		return err
	}
	if in.memory.held > 0 && in.deadline == nil {
		in.deadline = time.AfterFunc(messageTimeout, k.disconnect)
	}

	in.makeRoom()
	unused := in.buffer.AvailableBuffer()[:readBytes]
	n, err := k.conn.Read(unused)
	in.buffer.Write(unused[:n])
	if n > 0 {
		return nil // If there was also an error, the next read returns it again.
	}
	if in.buffer.Len() == 0 && in.deadline == nil {
		in.releaseBuffer()
	}
	return err
}

// close sends a close frame with that status, and returns an error that ends the socket.
func (k *socket) close(status ws.StatusCode) error {
	return cmp.Or(k.writeControl(ws.NewCloseFrame(ws.NewCloseFrameBody(status, ""))), net.ErrClosed)
}
