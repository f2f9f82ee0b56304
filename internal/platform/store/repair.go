package store

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/disk"
)

const (
	// maxRecordBytes bounds the memory that a peer can make a repair allocate.
	maxRecordBytes = 512 << 20
	// silenceTimeout is how long a peer may send nothing, before a repair turns to the next.
	silenceTimeout = 3 * time.Second
)

// ErrRejected is wrapped by the error of an accept function whose record is not the one that belongs in the hole.
var ErrRejected = errors.New("the peer's record does not fit")

// A Peer opens what another node's Log.Send writes for a span, and passes it to read.
type Peer func(ctx context.Context, want Span, read func(*bufio.Reader) error) error

// Send writes the records of a span, newest first, for as long as the log has them intact. In that order, each block
// can be checked against the hash that the block after it names. Each record follows its length, and a zero ends them.
// The remains of the record that has ended them follow in the same way, for Mend.
func (l *Log) Send(w io.Writer, want Span) (err error) {
	var record, remains []byte
	for number := want.Last; want.First <= number && number <= want.Last; number-- {
		record, err = l.ReadInto(number, record)
		if errors.Is(err, disk.ErrCorrupt) || errors.Is(err, disk.ErrNoRecord) {
			remains = l.Remains(number).Bytes
			break
		}
		if err == nil {
			err = writeItem(w, record)
		}
		if err != nil {
			return err
		}
	}
	if err := writeItem(w, nil); err != nil || len(remains) == 0 {
		return err
	}
	return writeItem(w, remains)
}

func writeItem(w io.Writer, item []byte) error {
	_, err := w.Write(binary.AppendUvarint(nil, uint64(len(item))))
	if err == nil && len(item) > 0 {
		_, err = w.Write(item)
	}
	return err
}

// readItem reads what writeItem has written. It returns nil for an empty item, and with any error.
func readItem(in *bufio.Reader) ([]byte, error) {
	length, err := binary.ReadUvarint(in)
	if err != nil || length == 0 {
		return nil, err
	}
	if length > maxRecordBytes {
		return nil, fmt.Errorf("the peer sends a record of %d bytes", length)
	}
	item := make([]byte, length)
	if _, err := io.ReadFull(in, item); err != nil {
		return nil, err
	}
	return item, nil
}

// Repair asks each peer once for what is left of each hole, newest first. It passes each record to accept, which checks
// it and fills it in. An error of accept ends the repair, unless it wraps ErrRejected.
//
// isExhausted reports that no record was accepted although every peer has answered, so that no peer has one.
func Repair(
	ctx context.Context, holes []Span, peers []Peer, accept func(number uint64, record []byte) error,
) (isExhausted bool, err error) {
	isExhausted = true
	for i := len(holes) - 1; i >= 0; i-- {
		first, next := holes[i].First, holes[i].Last+1
		for j := 0; j < len(peers) && first < next; j++ {
			var acceptErr error
			fetchErr := fetch(ctx, peers[j], Span{First: first, Last: next - 1}, func(record []byte) error {
				if acceptErr = accept(next-1, record); acceptErr == nil {
					next--
					isExhausted = false
				}
				return acceptErr
			})
			if acceptErr != nil && !errors.Is(acceptErr, ErrRejected) {
				return false, acceptErr
			}
			if fetchErr != nil && acceptErr == nil {
				isExhausted = false
			}
		}
	}
	return isExhausted, ctx.Err()
}

// Denied returns, of each hole, the newest records that every peer says it lacks. It asks for one at a time, since a
// peer sends nothing beyond the first that it lacks.
func Denied(ctx context.Context, holes []Span, peers []Peer) (denied []Span) {
	mayHave := func(number uint64) bool {
		return slices.ContainsFunc(peers, func(peer Peer) bool {
			return fetch(ctx, peer, Span{First: number, Last: number}, func([]byte) error { return ErrRejected }) != nil
		})
	}
	for _, hole := range holes {
		first := hole.Last + 1
		for first > hole.First && !mayHave(first-1) {
			first--
		}
		if first <= hole.Last {
			denied = append(denied, Span{First: first, Last: hole.Last})
		}
	}
	return denied
}

// fetch passes on the records that a peer sends for a span.
func fetch(ctx context.Context, peer Peer, want Span, take func(record []byte) error) error {
	return ask(ctx, peer, want, func(in *bufio.Reader) error {
		for range want.Last - want.First + 1 {
			record, err := readItem(in)
			if record == nil {
				return err
			}
			if err := take(record); err != nil {
				return err
			}
		}
		return nil
	})
}

// ask calls a peer, and gives up if that falls silent.
func ask(ctx context.Context, peer Peer, want Span, read func(*bufio.Reader) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	silence := time.AfterFunc(silenceTimeout, cancel)
	defer silence.Stop()
	return peer(ctx, want, func(r *bufio.Reader) error { return read(bufio.NewReader(watchedReader{r, silence})) })
}

// A watchedReader runs its timer only while it waits for the peer, so that this node's own slow disk does not count.
type watchedReader struct {
	io.Reader
	silence *time.Timer
}

func (r watchedReader) Read(p []byte) (int, error) {
	r.silence.Reset(silenceTimeout)
	defer r.silence.Stop()
	return r.Reader.Read(p)
}
