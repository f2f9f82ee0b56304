package storage

import (
	"errors"
	"fmt"
	"path/filepath"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/keelhaul/keelhaul/internal/platform/checkpoint"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
)

// A LogEnd describes the end of a stopped replica's log.
type LogEnd struct {
	Last EntryID
	// Voters is empty if the list of replicas has never changed.
	Voters []string
	// HasLoss says that entries which had been synced are gone.
	HasLoss bool
}

// A Replayer is the part of a raftlog.StateMachine that ReplayFiles needs.
type Replayer interface {
	Restorer
	Apply(at EntryID, data []byte)
}

// ReplayFiles restores a machine from the directory of a stopped replica, and applies every later entry, committed or
// not. It writes nothing. The machine's checkpoints must have no streams.
func ReplayFiles(fsys disk.FS, dir string, machine Replayer) (end LogEnd, err error) {
	var opened []*disk.Log
	defer func() { err = errors.Join(err, (&stateDir{logs: opened}).close()) }()
	state, err := newestStatePath(fsys, dir)
	if err != nil {
		return end, err
	}
	for _, path := range []string{filepath.Join(dir, "log"), filepath.Join(state, "heads"), filepath.Join(state, "copies")} {
		log, err := disk.Open(path, disk.Options{FS: fsys, ReadOnly: true, KeepHoles: len(opened) == 0})
		if err != nil {
			return end, err
		}
		opened = append(opened, log)
	}
	f := &Files{log: opened[0]}
	checkpoints, err := checkpoint.Open(
		checkpoint.Logs{Heads: unchangedLog{opened[1]}, Copies: unchangedLog{opened[2]}}, f.entry, f.log.First())
	if err != nil {
		return end, err
	}
	saved := checkpoints.Reader()
	stored := Stored{Checkpoint: saved.At, First: f.log.First(), Next: f.log.Next(), Read: f.Read}
	for _, hole := range f.log.Holes() {
		if hole.Last <= saved.At.Index {
			stored.First = hole.Last + 1
		} else {
			stored.Next = min(stored.Next, hole.First)
		}
	}
	s, continues, err := Load(nil, stored)
	if err != nil {
		return end, err
	}
	install, list, err := Restore(machine, saved)
	if err != nil {
		return end, err
	}
	install()
	for _, entry := range s.entries {
		if IsProposal(entry) {
			machine.Apply(EntryID{Index: entry.GetIndex(), Term: entry.GetTerm()}, ProposalOf(entry.Data))
		}
	}
	s.ReplaceListsThrough(saved.At.Index, list)
	return LogEnd{s.EntryID(s.Last()), s.LastList().Voters, !continues || stored.Next < f.log.Next()}, nil
}

// newestStatePath returns the state directory that keepNewestState would keep.
func newestStatePath(fsys disk.FS, dir string) (string, error) {
	dirs, err := disk.ListDirs(fsys, dir)
	newest := 0
	for _, path := range dirs {
		var number int
		if _, scanErr := fmt.Sscanf(filepath.Base(path), stateDirName, &number); scanErr == nil {
			marks, listErr := disk.ListOn(fsys, path, adoptedFile)
			if err = errors.Join(err, listErr); len(marks) > 0 {
				newest = max(newest, number)
			}
		}
	}
	return (&Files{dir: dir}).statePath(newest), err
}

// An unchangedLog keeps what checkpoint.Open would drop.
type unchangedLog struct{ *disk.Log }

func (unchangedLog) TruncateFrom(uint64) error { return nil }
func (unchangedLog) Reset(uint64) error        { return nil }

// FoundingEntry returns the only entry of a log that FoundFiles has written. Its index is not 1, or else a log that has
// lost its checkpoint would seem to follow from the machine's initial state.
func FoundingEntry() EntryID { return EntryID{Index: 2, Term: 1} }

// FoundFiles durably writes the files of a replica of a new log, whose machine starts from the checkpoint data.
func FoundFiles(fsys disk.FS, dir string, data []byte) error {
	// OnLoss gives the log its index, by which the replica notices damage.
	files, _, err := OpenFiles(fsys, dir, Options{LogBytes: 1 << 20, OnLoss: func() error { return nil }})
	if err != nil {
		return err
	}
	at := FoundingEntry()
	entry := &pb.Entry{Index: &at.Index, Term: &at.Term}
	err = files.Write([]Write{{HardState: &HardState{Term: at.Term}, Reset: at.Index, Entries: []*pb.Entry{entry}}})
	if err == nil {
		_, err = files.Save(at, func([]*checkpoint.Appender) ([]byte, []uint64, error) { return data, nil, nil }, false)
	}
	return errors.Join(err, files.Close())
}

// RemoveFiles removes the log and the checkpoints of a replica that will never start again. dir may hold other files too.
func RemoveFiles(fsys disk.FS, dir string) error {
	dirs, err := disk.ListDirs(fsys, dir)
	for _, path := range dirs {
		var number int
		if _, scanErr := fmt.Sscanf(filepath.Base(path), stateDirName, &number); scanErr == nil || filepath.Base(path) == "log" {
			err = errors.Join(err, disk.RemoveTree(fsys, path))
		}
	}
	return err
}
