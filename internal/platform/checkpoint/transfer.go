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
)

// A transfer is a run of frames. Each has a kind, a number, a length, and that many bytes.
const (
	startFrame  = iota // the number is a stream, and the bytes are the number of its first record
	recordFrame        // the number is a stream, and the bytes are its next record
	entryFrame         // the number is an entry's index, and the bytes are its data
	headFrame          // the last frame
)

const (
	maxFrameBytes = 256 << 20
	// maxRounds is how often a transfer goes on to a checkpoint that was saved while it ran.
	maxRounds = 4
)

// Send writes the newest checkpoint to a peer, from the disk, with the entries that it names. By the end there is often a
// newer one, and then it adds what that has appended, so that the peer has little of the log to replay.
func (s *Store) Send(w io.Writer) error {
	out := &frameWriter{w: w}
	h := s.holdNewest(out)
	defer s.release(out)

	sent := make([]uint64, len(h.Streams))
	for i, span := range h.Streams {
		sent[i] = span.First
		out.frame(startFrame, uint64(i), binary.BigEndian.AppendUint64(nil, span.First))
	}
	for round := 1; ; round++ {
		if err := s.sendRecords(out, h, sent); err != nil {
			return err
		}
		if s.current() == h || round == maxRounds {
			break
		}
		h = s.holdNewest(out)
	}
	for _, index := range h.Entries {
		data, err := s.entry(index)
		if err = cmp.Or(out.err, err); err != nil {
			return err
		}
		out.frame(entryFrame, index, data)
	}
	out.frame(headFrame, 0, h.encode())
	return out.err
}

// holdNewest returns the newest head. Save keeps that head's parts until the transfer holds another, or is released.
func (s *Store) holdNewest(transfer *frameWriter) *head {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.sending == nil {
		s.sending = map[*frameWriter]*head{}
	}
	s.sending[transfer] = s.head
	return s.head
}

func (s *Store) release(transfer *frameWriter) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.sending, transfer)
}

func (s *Store) headsBeingSent() []*head {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Collect(maps.Values(s.sending))
}

// sendRecords takes the streams in turn, so that the receiver writes to all its files at once.
func (s *Store) sendRecords(out *frameWriter, h *head, sent []uint64) (err error) {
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
			out.frame(recordFrame, uint64(i), record)
			sent[i]++
			more = true
		}
	}
	return out.err
}

type frameWriter struct {
	w   io.Writer
	err error
}

func (f *frameWriter) frame(kind byte, number uint64, data []byte) {
	header := binary.AppendUvarint(binary.AppendUvarint([]byte{kind}, number), uint64(len(data)))
	for _, part := range [][]byte{header, data} {
		if f.err == nil {
			_, f.err = f.w.Write(part)
		}
	}
}

func readFrame(in *bufio.Reader, buffer []byte) (kind byte, number uint64, data []byte, err error) {
	kind, kindErr := in.ReadByte()
	number, numberErr := binary.ReadUvarint(in)
	length, lengthErr := binary.ReadUvarint(in)
	if err := cmp.Or(kindErr, numberErr, lengthErr); err != nil {
		return 0, 0, nil, fmt.Errorf("the checkpoint is cut short: %v", err)
	}
	if length > maxFrameBytes {
		return 0, 0, nil, fmt.Errorf("a part of the checkpoint has %d bytes", length)
	}
	data = slices.Grow(buffer[:0], int(length))[:length]
	_, err = io.ReadFull(in, data)
	return kind, number, data, err
}

// Receive stores what a peer's Send wrote, in logs that are empty. It calls load as soon as the checkpoint can be read,
// and returns when it is also durable.
func Receive(in *bufio.Reader, logs Logs, source EntrySource, load func(*Reader) error) (*Store, error) {
	s := &Store{logs: logs, source: source, copies: map[uint64]uint64{}}
	h, err := s.receiveParts(in)
	if err != nil {
		return nil, err
	}
	h.Copies = Span{logs.Copies.First(), logs.Copies.Next()}
	if err := load(s.reader(h)); err != nil { // The logs write themselves back meanwhile.
		return nil, err
	}
	return s, s.commit(h)
}

func (s *Store) receiveParts(in *bufio.Reader) (*head, error) {
	var buffer []byte
	for {
		kind, number, data, err := readFrame(in, buffer)
		if err != nil {
			return nil, err
		}
		buffer = data
		isStream := number < uint64(len(s.logs.Streams))
		switch {
		case kind == headFrame:
			return s.decodeHead(data)
		case kind == entryFrame:
			_, err = s.addCopy(number, data)
		case kind == recordFrame && isStream:
			err = s.logs.Streams[number].Append(data)
		case kind == startFrame && isStream && len(data) == 8:
			err = s.logs.Streams[number].Reset(binary.BigEndian.Uint64(data))
		default:
			err = errors.New("the checkpoint has a part that this version does not know")
		}
		if err != nil {
			return nil, err
		}
	}
}
