package jsonrpc

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"log/slog"
	"net"
	"runtime/debug"
	"slices"
	"time"

	"github.com/gobwas/ws"

	"github.com/keelhaul/keelhaul/internal/platform/poll"
	"github.com/keelhaul/keelhaul/internal/platform/ratelimit"
)

const (
	readBytes = freeBytes // in one read
	// In one turn, the poller's thread spends at most this many steps on a connection. A step is a read, a frame or a call.
	stepsOnPoller = 16
	// Only readsOnPoller of those may be reads, because a client can make TLS renew its keys 16 times within one.
	readsOnPoller = 4
)

var errNeedsGoroutine = errors.New("the next step could hold up the poller")

// input is what a socket has read and not yet dispatched. Either the poller or the socket's goroutine owns it.
type input struct {
	buffer *bytes.Buffer // is nil while the socket has nothing unhandled
	reads  int           // in this turn of the poller

	fragmented bool   // a message has begun, and its last frame has not come
	message    []byte // a message's payload so far; it may point into buffer
	complete   bool   // message is whole, and waits to be dispatched

	memory   intake      // charges for buffer and message, when they are large
	deadline *time.Timer // hangs up if a message that holds memory is not completed
}

// readUntilEnd is the socket's own goroutine. It reads until nothing is left, and then lends the socket to the poller.
func (k *socket) readUntilEnd() {
	for {
		k.task.Resume()
		err := k.readOnGoroutine()
		k.task.Pause()
		if err != poll.ErrWouldBlock {
			k.dropInput()
			return
		}
		// The input of a large message is never lent, so that this goroutine can drop it when the socket ends.
		lendsInput := k.server.Poller != nil && k.task == nil && k.input.memory.held == 0
		if lendsInput && !k.awaitHandOver(k.readOnPoller) {
			return
		}
		if !lendsInput && !k.awaitHandOver(k.wakeReader) {
			k.dropInput()
			return
		}
	}
}

// awaitHandOver has the poller call readable until that calls wakeReader. It reports false if the socket ends first.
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

// dropInput charges for an unfinished message, and frees it. A call that has no reply yet keeps the socket in memory,
// when its client no longer pays for that.
func (k *socket) dropInput() {
	k.client.Admit(int(k.input.memory.size / ratelimit.UnitBytes))
	k.input = input{}
}

func (k *socket) readOnGoroutine() error {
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

// readOnPoller does what is quick, and hands the socket to its goroutine for anything else, errors included.
func (k *socket) readOnPoller() {
	defer func() { // As net/http would: no stranger's input may end the node.
		if cause := recover(); cause != nil {
			slog.Error("reading a WebSocket panicked", "cause", cause, "stack", string(debug.Stack()))
			k.tcp.Unwatch()
			k.hangUp()
		}
	}()
	var err error
	if k.client.Delay() <= 0 {
		k.input.reads = 0
		for steps := 0; steps < stepsOnPoller && err == nil; steps++ {
			err = k.step(true)
		}
	}
	if err != poll.ErrWouldBlock {
		k.wakeReader()
	}
}

// step dispatches a message, or else takes a frame, or else reads. With onPoller it waits for nothing, and if it
// returns errNeedsGoroutine it can be repeated on the socket's goroutine.
func (k *socket) step(onPoller bool) error {
	in := &k.input
	if in.complete {
		return k.dispatchMessage(onPoller)
	}
	if in.buffer == nil {
		return k.readMore(onPoller)
	}
	unread := bytes.NewReader(in.buffer.Bytes())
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

// takeFrame acts on a frame that is well formed. Only a message of one frame may be taken on the poller.
func (k *socket) takeFrame(header ws.Header, payload []byte) error {
	in := &k.input
	switch {
	case header.OpCode == ws.OpClose:
		return k.close(statusInReply(payload))
	case header.OpCode == ws.OpPing:
		k.client.ChargeMistake() // Any number of control frames could come between two messages.
		return k.writeControl(ws.NewPongFrame(payload))
	case header.OpCode == ws.OpPong:
		k.client.ChargeMistake()
	case header.Fin && !in.fragmented:
		in.message = payload
		in.complete = true
	default:
		if len(payload) < ratelimit.UnitBytes && !header.Fin {
			k.client.Admit(1) // Likewise, any number of empty fragments.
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

func (k *socket) dispatchMessage(onPoller bool) (err error) {
	in := &k.input
	if in.deadline != nil {
		in.deadline.Stop() // The message has arrived. If its calls now wait for room, that is not the client's delay.
	}
	if onPoller {
		err = k.dispatchAtOnce(in.message)
	} else {
		err = k.dispatch(in.message)
	}
	if err != nil {
		return err
	}
	in.message = nil
	in.complete = false
	if in.deadline != nil {
		in.deadline = nil
		in.buffer = bytes.NewBuffer(slices.Clone(in.buffer.Bytes())) // The large buffer is no longer paid for.
	}
	in.memory.release()
	return nil
}

// readMore adds to the buffer, or returns poll.ErrWouldBlock.
func (k *socket) readMore(onPoller bool) error {
	in := &k.input
	if in.buffer == nil {
		in.buffer = buffers.Get().(*bytes.Buffer)
	}
	// All that is here belongs to one message, since no whole frame is left.
	size := int64(in.buffer.Len() + len(in.message))
	in.reads++
	if onPoller && (size > freeBytes || in.reads > readsOnPoller) {
		return errNeedsGoroutine
	}
	err := in.memory.growTo(size)
	if err != nil {
		return err
	}
	if in.memory.held > 0 && in.deadline == nil {
		in.deadline = time.AfterFunc(messageTimeout, k.hangUp)
	}

	in.buffer.Grow(readBytes)
	room := in.buffer.AvailableBuffer()[:readBytes]
	n, err := k.conn.Read(room)
	in.buffer.Write(room[:n])
	if n > 0 {
		return nil // An error comes again with the next read.
	}
	if in.buffer.Len() == 0 && in.deadline == nil {
		release(in.buffer)
		in.buffer = nil
	}
	return err
}

// close tells the client why the WebSocket ends, and returns an error that ends it.
func (k *socket) close(status ws.StatusCode) error {
	return cmp.Or(k.writeControl(ws.NewCloseFrame(ws.NewCloseFrameBody(status, ""))), net.ErrClosed)
}
