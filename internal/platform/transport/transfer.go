package transport

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
)

// transferIdleTimeout is how long the reader of a transfer waits for data before it fails. The writer waits that long
// times the number of stripes.
const transferIdleTimeout = 5 * time.Second

// A Transfer writes data that is too large for a message. It runs on its own goroutine, and decides from the asker's
// role or name whether to answer. The operator has a name and no role.
type Transfer func(asker config.Node, argument []byte, w io.Writer) error

// ErrForbidden is what a Transfer returns to an asker that may not have the data.
var ErrForbidden = errors.New("not allowed for this role")

// Offer registers a transfer, which peers can then Fetch by name.
func (t *Transport) Offer(name string, transfer Transfer) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.offers[name] = transfer
}

// Fetch asks a peer for a transfer, on a connection of its own, and passes the stream to read. The stream ends with
// io.EOF only if the peer's Transfer succeeded. Otherwise it ends with the peer's error.
func (t *Transport) Fetch(
	ctx context.Context, from, name string, argument []byte, read func(*bufio.Reader) error,
) error {
	peer := t.network.Locate(from)
	peer.Name = from // An error names even an unknown node.
	return t.fetch(ctx, peer, name, argument, read)
}

// fetch is Fetch for the address in peer.
func (t *Transport) fetch(ctx context.Context, peer config.Node, name string, argument []byte, read func(*bufio.Reader) error) error {
	if name == protocol.RelayedLegsTransfer {
		t.faults.awaitDelay(ctx, config.Sequencer) // These legs are the sequencers', whichever way they come.
	}
	conn, err := t.dialAt(ctx, peer, hello{Transfer: name, Argument: argument})
	if err == nil {
		defer conn.close()
		defer context.AfterFunc(ctx, conn.close)()
		defer t.closeAtRevocation(peer.Name, conn.stripes[0])()
		chunks := &chunkReader{envelopes: newEnvelopeReader(idleTimeoutConn{conn, t, peer.Role})}
		err = read(bufio.NewReader(chunks)) // A chunk is in memory already, so a large buffer would only add a copy.
	}
	if err != nil {
		return fmt.Errorf("fetch %s from %s: %w", name, peer.Name, err)
	}
	return nil
}

const notOffered = "this node does not offer that"

// serveTransfer runs the transfer that the hello names, and then tells the peer whether it succeeded.
func (t *Transport) serveTransfer(conn *stripedConn, peer config.Node, h hello) error {
	t.mu.Lock()
	transfer := t.offers[h.Transfer]
	t.mu.Unlock()
	out := &chunkWriter{conn: idleTimeoutConn{conn, t, peer.Role}}
	err := errors.New(notOffered)
	if transfer != nil {
		buffered := &promptWriter{bufio.NewWriterSize(out, writeBytes), out, time.Now()}
		err = transfer(peer, h.Argument, buffered)
		if err == nil {
			err = buffered.Flush()
		}
	}
	if err != nil {
		return errors.Join(err, out.chunk(chunkFailed, []byte(err.Error())))
	}
	return out.chunk(chunkEnd, nil)
}

// A promptWriter buffers a transfer, but not for so long that the reader takes a slow Transfer for a dead one. A Transfer
// that has nothing to send yet shows that it lives by writing no bytes.
type promptWriter struct {
	*bufio.Writer
	chunks    *chunkWriter
	flushedAt time.Time
}

func (w *promptWriter) Write(p []byte) (int, error) {
	n, err := w.Writer.Write(p)
	if err == nil && time.Since(w.flushedAt) > transferIdleTimeout/5 {
		if w.Buffered() == 0 {
			err = w.chunks.chunk(chunkData, nil)
		} else {
			err = w.Flush()
		}
		w.flushedAt = time.Now()
	}
	return n, err
}

// A transfer is a sequence of chunks, each in an envelope with one of these tags. The last chunk is chunkEnd, or
// chunkFailed with the text of the error.
const (
	chunkData = iota
	chunkEnd
	chunkFailed
)

// A chunkWriter sends what is written to it as data chunks of at most writeBytes.
type chunkWriter struct {
	conn   io.Writer
	buffer []byte
}

func (w *chunkWriter) Write(p []byte) (n int, err error) {
	for n < len(p) && err == nil {
		piece := p[n:min(len(p), n+writeBytes)]
		n += len(piece)
		err = w.chunk(chunkData, piece)
	}
	return n, err
}

func (w *chunkWriter) chunk(tag protocol.Tag, p []byte) error {
	w.buffer = endEnvelope(append(beginEnvelope(w.buffer[:0], tag), p...), 0)
	_, err := w.conn.Write(w.buffer)
	return err
}

// A chunkReader turns the chunks of a transfer back into a stream.
type chunkReader struct {
	envelopes *envelopeReader
	// err is set when the transfer has ended, and every later Read returns it.
	err error
}

func (r *chunkReader) Read(p []byte) (int, error) {
	body := &r.envelopes.body
	for r.err == nil {
		if body.Len() > 0 {
			return body.Read(p)
		}
		tag, err := r.envelopes.next()
		switch {
		case err != nil:
			// The cause is not wrapped, because io.EOF would look like success.
			r.err = fmt.Errorf("the transfer broke off: %v", err)
		case tag == chunkEnd:
			r.err = io.EOF
		case tag != chunkData:
			r.err = errors.New(body.String())
		}
	}
	return 0, r.err
}

// An idleTimeoutConn fails a transfer that makes no progress, or that a fault blocks.
type idleTimeoutConn struct {
	conn      *stripedConn
	transport *Transport
	role      config.Role
}

func (w idleTimeoutConn) Read(p []byte) (int, error) {
	return w.do(w.conn.Read, p, transferIdleTimeout)
}

// Write allows one timeout for each stripe, because it may wait on one stripe while a slow reader empties all the
// others.
func (w idleTimeoutConn) Write(p []byte) (int, error) {
	return w.do(w.conn.Write, p, transferIdleTimeout*time.Duration(len(w.conn.stripes)))
}

func (w idleTimeoutConn) do(op func([]byte) (int, error), p []byte, timeout time.Duration) (int, error) {
	if w.transport.faults.blocks(w.role) {
		return 0, errors.New("cut off by a fault")
	}
	w.conn.setDeadline(time.Now().Add(timeout))
	return op(p)
}
