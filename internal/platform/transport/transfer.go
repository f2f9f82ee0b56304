package transport

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/ethereum/go-ethereum/rlp"

	"github.com/keelhaul/keelhaul/internal/platform/config"
)

// A transfer that moves nothing for this long has failed for its reader. Its writer waits as long for each strand.
const transferSilence = 5 * time.Second

// A Transfer writes something too large for a message. It runs on its own goroutine, and decides from the asker's
// role or name whether to answer. The operator has a name and no role.
type Transfer func(asker config.Node, argument []byte, w io.Writer) error

// ErrForbidden is for a Transfer to return when the asker has no business with it.
var ErrForbidden = errors.New("not allowed for this role")

// Offer lets peers Fetch name.
func (m *Transport) Offer(name string, transfer Transfer) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.offers[name] = transfer
}

// Fetch asks a peer for a transfer, on connections of its own, and gives it to read. The reader returns io.EOF
// only if the peer's Transfer succeeded; otherwise it returns the peer's error.
func (m *Transport) Fetch(ctx context.Context, from, name string, argument []byte, read func(*bufio.Reader) error) error {
	peer := m.links[from].peer
	conn, err := m.dial(ctx, peer, hello{Transfer: name, Argument: argument})
	if err == nil {
		defer conn.close()
		defer context.AfterFunc(ctx, conn.close)()
		err = read(bufio.NewReaderSize(&chunkReader{frames: newFrameReader(watched{conn, m, peer.Role})}, writeBytes))
	}
	if err != nil {
		return fmt.Errorf("fetch %s from %s: %w", name, from, err)
	}
	return nil
}

func (m *Transport) serveTransfer(conn *stripedConn, peer config.Node, h hello) error {
	m.mu.Lock()
	transfer := m.offers[h.Transfer]
	m.mu.Unlock()
	out := &chunkWriter{conn: watched{conn, m, peer.Role}}
	err := errors.New("this node does not offer that")
	if transfer != nil {
		buffered := bufio.NewWriterSize(out, writeBytes)
		if err = transfer(peer, h.Argument, buffered); err == nil {
			err = buffered.Flush()
		}
	}
	if err != nil {
		return errors.Join(err, out.chunk(chunkFailed, []byte(err.Error())))
	}
	return out.chunk(chunkEnd, nil)
}

// The tags of a transfer's frames.
const (
	chunkData = iota
	chunkEnd
	chunkFailed
)

type chunkWriter struct {
	conn   io.Writer
	buffer []byte
}

func (w *chunkWriter) Write(p []byte) (n int, err error) {
	for n < len(p) && err == nil {
		piece := p[n:min(len(p), n+writeBytes)]
		n, err = n+len(piece), w.chunk(chunkData, piece)
	}
	return n, err
}

func (w *chunkWriter) chunk(tag byte, p []byte) error {
	w.buffer = appendFrame(w.buffer[:0], tag, rlp.RawValue(p))
	_, err := w.conn.Write(w.buffer)
	return err
}

type chunkReader struct {
	frames *frameReader
	err    error
}

func (r *chunkReader) Read(p []byte) (int, error) {
	for body := &r.frames.body; r.err == nil; {
		if body.Len() > 0 {
			return body.Read(p)
		}
		switch tag, err := r.frames.next(); {
		case err != nil:
			r.err = fmt.Errorf("the transfer broke off: %v", err) // not wrapped, since it may be io.EOF
		case tag == chunkEnd:
			r.err = io.EOF
		case tag != chunkData:
			r.err = errors.New(body.String())
		}
	}
	return 0, r.err
}

// watched fails a transfer that has fallen silent or that a fault cuts.
type watched struct {
	conn *stripedConn
	mesh *Transport
	role config.Role
}

func (w watched) Read(p []byte) (int, error) { return w.do(w.conn.Read, p, transferSilence) }

// Write may wait on one strand while a slow reader empties all the others.
func (w watched) Write(p []byte) (int, error) {
	return w.do(w.conn.Write, p, transferSilence*time.Duration(len(w.conn.strands)))
}

func (w watched) do(op func([]byte) (int, error), p []byte, patience time.Duration) (int, error) {
	if w.mesh.faults.blocks(w.role) {
		return 0, errors.New("cut off by a fault")
	}
	w.conn.setDeadline(time.Now().Add(patience))
	return op(p)
}
