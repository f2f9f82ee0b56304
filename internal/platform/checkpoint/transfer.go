package checkpoint

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync/atomic"
)

// A transfer is a sequence of chunks. Each chunk has a kind, a number, a length, and that many bytes of data.
const (
	startChunk  = iota // The number is a stream, and the data is the number of the stream's first log record.
	recordChunk        // The number is a stream, and the data is the stream's next log record.
	entryChunk         // The number is an entry's index, and the data is the entry's data.
	headChunk          // The data is the encoded head. This chunk ends the transfer.
)

const (
	// maxChunkBytes bounds the memory that one chunk can make the receiver allocate.
	maxChunkBytes = 256 << 20
	// maxRounds bounds how many checkpoints one transfer covers, so that a transfer ends even if new checkpoints keep
	// being saved.
	maxRounds = 4
)

// Send writes the newest checkpoint, with the entries that it names, from the disk to a peer. Often a newer checkpoint
// is saved while the streams are being sent. Send then continues with what the newer checkpoint has appended, so that
// the peer has little of the replicated log to replay.
func (s *Store) Send(w io.Writer) error {
	out := &chunkWriter{w: w}
	h := s.pinNewest(out)
	defer s.unpin(out)

	sent := make([]uint64, len(h.Streams))
	for i, span := range h.Streams {
		sent[i] = span.First
		out.writeChunk(startChunk, uint64(i), binary.BigEndian.AppendUint64(nil, span.First))
	}
	for round := 1; ; round++ {
		if err := s.sendRecords(out, h, sent); err != nil {
			return err
		}
		if s.current() == h || round == maxRounds {
			break
		}
		h = s.pinNewest(out)
	}
	for _, index := range h.Entries {
		data, err := s.entry(index)
		if err = cmp.Or(out.err, err); err != nil {
			return err
		}
		out.writeChunk(entryChunk, index, data)
	}
	out.writeChunk(headChunk, 0, h.encode())
	return out.err
}

// pinNewest returns the newest head. Save keeps that head's parts until the transfer pins another head, or calls unpin.
func (s *Store) pinNewest(transfer *chunkWriter) *head {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.sending == nil {
		s.sending = map[*chunkWriter]*head{}
	}
	s.sending[transfer] = s.head
	return s.head
}

// unpin ends a transfer's need for the head that it has pinned.
func (s *Store) unpin(transfer *chunkWriter) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.sending, transfer)
}

// breakOffTransfers makes every running transfer fail, and unpins its head.
func (s *Store) breakOffTransfers() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for transfer := range s.sending {
		transfer.brokenOff.Store(true)
	}
	clear(s.sending)
}

// headsBeingSent returns the heads that running transfers have pinned.
func (s *Store) headsBeingSent() []*head {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Collect(maps.Values(s.sending))
}

// sendRecords sends each stream i from the log record sent[i] to the end of its span in h, and advances sent. It
// interleaves the streams, so that the receiver writes to all its files at once.
func (s *Store) sendRecords(out *chunkWriter, h *head, sent []uint64) (err error) {
	var record []byte
	for more := true; more && out.err == nil; {
		more = false
		for i, span := range h.Streams {
			if sent[i] == span.Next {
				continue
			}
			if record, err = s.logs.Streams[i].ReadInto(sent[i], record); err != nil {
				return err
			}
			out.writeChunk(recordChunk, uint64(i), record)
			sent[i]++
			more = true
		}
	}
	return out.err
}

// A chunkWriter writes the chunks of one transfer. After its first error it writes nothing more.
type chunkWriter struct {
	w   io.Writer
	err error
	// brokenOff is set, on another goroutine, when the store no longer keeps what the transfer has yet to send.
	brokenOff atomic.Bool
}

func (c *chunkWriter) writeChunk(kind byte, number uint64, data []byte) {
	if c.brokenOff.Load() {
		c.err = errors.New("the transfer is too slow, and would fill the sender's disk")
	}
	header := binary.AppendUvarint(binary.AppendUvarint([]byte{kind}, number), uint64(len(data)))
	for _, part := range [][]byte{header, data} {
		if c.err == nil {
			_, c.err = c.w.Write(part)
		}
	}
}

// readChunk reads one chunk, into buffer if buffer is large enough.
func readChunk(in *bufio.Reader, buffer []byte) (kind byte, number uint64, data []byte, err error) {
	kind, kindErr := in.ReadByte()
	number, numberErr := binary.ReadUvarint(in)
	length, lengthErr := binary.ReadUvarint(in)
	if err := cmp.Or(kindErr, numberErr, lengthErr); err != nil {
		return 0, 0, nil, fmt.Errorf("the checkpoint is cut short: %v", err)
	}
	if length > maxChunkBytes {
		return 0, 0, nil, fmt.Errorf("a part of the checkpoint has %d bytes", length)
	}
	data = slices.Grow(buffer[:0], int(length))[:length]
	_, err = io.ReadFull(in, data)
	return kind, number, data, err
}

// Receive stores what a peer's Send wrote, in logs that must be empty. Receive calls load as soon as the checkpoint can
// be read, and returns when the checkpoint is also durable.
func Receive(in *bufio.Reader, logs Logs, source EntrySource, load func(*Reader) error) (*Store, error) {
	s := &Store{logs: logs, source: source, copies: map[uint64]uint64{}}
	h, err := s.receiveParts(in)
	if err != nil {
		return nil, err
	}
	h.Copies = Span{logs.Copies.First(), logs.Copies.Next()}
	// While load runs, the logs write their data back to the device in the background.
	if err := load(s.reader(h)); err != nil {
		return nil, err
	}
	return s, s.commit(h)
}

// receiveParts stores the chunks of a transfer in the logs, and returns the head, which it does not store.
func (s *Store) receiveParts(in *bufio.Reader) (*head, error) {
	var buffer []byte
	for {
		kind, number, data, err := readChunk(in, buffer)
		if err != nil {
			return nil, err
		}
		buffer = data
		isStream := number < uint64(len(s.logs.Streams))
		switch {
		case kind == headChunk:
			return s.decodeHead(data)
		case kind == entryChunk:
			_, err = s.addCopy(number, data)
		case kind == recordChunk && isStream:
			err = s.logs.Streams[number].Append(data)
		case kind == startChunk && isStream && len(data) == 8:
			err = s.logs.Streams[number].Reset(binary.BigEndian.Uint64(data))
		default:
			err = errors.New("the checkpoint has a part that this version does not know")
		}
		if err != nil {
			return nil, err
		}
	}
}
