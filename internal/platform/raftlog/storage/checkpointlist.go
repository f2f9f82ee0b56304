package storage

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/keelhaul/keelhaul/internal/core/protobuf"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/checkpoint"
)

// checkpointMark begins a checkpoint's data if a list, after its length, precedes the state machine's part.
const checkpointMark = "\x00replica list\x00"

// A Restorer decodes its part of a checkpoint, as raftlog.StateMachine describes.
type Restorer interface {
	Restore(*checkpoint.Reader) (install func(), err error)
}

// WithList returns a Saver that puts a list before the data of save. A list that has never changed is left out.
func WithList(list *protocol.ReplicaList, save checkpoint.Saver) checkpoint.Saver {
	if list.Since.Index == 0 {
		return save
	}
	return func(streams []*checkpoint.Appender) ([]byte, []uint64, error) {
		data, entries, err := save(streams)
		encoded := protobuf.Encode(list)
		return slices.Concat(binary.AppendUvarint([]byte(checkpointMark), uint64(len(encoded))), encoded, data), entries, err
	}
}

// Restore passes a state machine its part of a checkpoint. list is for Stored.List.
func Restore(machine Restorer, in *checkpoint.Reader) (install func(), list *protocol.ReplicaList, err error) {
	if rest, hasList := bytes.CutPrefix(in.Data, []byte(checkpointMark)); hasList {
		length, start := binary.Uvarint(rest)
		rest, list = rest[max(start, 0):], new(protocol.ReplicaList)
		if length > uint64(len(rest)) || protobuf.Decode(rest[:length], list) != nil || len(list.Voters) == 0 {
			return nil, nil, errors.New("the checkpoint's list of replicas is malformed")
		}
		in = new(*in)
		in.Data = rest[length:]
	}
	install, err = machine.Restore(in)
	return install, list, err
}
