package storage

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sync/errgroup"

	"github.com/keelhaul/keelhaul/internal/platform/checkpoint"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/platform/disk/memfs"
)

const dataDir = "/node"

// smallFiles gives three entries in a segment, and about twelve in the log, so that a few entries exercise every step.
var smallFiles = Options{Streams: []string{"short", "long"}, LogBytes: 20 << 10}

// A history is the term of each entry of a log, from index 1. An entry's ID determines its data; see dataAt.
type history []uint64

func (h history) entryID(index uint64) EntryID {
	if index == 0 || index > uint64(len(h)) {
		return EntryID{Index: index}
	}
	return EntryID{Index: index, Term: h[index-1]}
}

// replace returns a history in which the entries from first to last have a new term, and none follows them.
func (h history) replace(first, last, term uint64) history {
	return slices.Concat(h[:first-1], slices.Repeat(history{term}, int(last+1-first)))
}

// shared returns how many entries two histories have in common.
func (h history) shared(other history) (count uint64) {
	for int(count) < min(len(h), len(other)) && h[count] == other[count] {
		count++
	}
	return count
}

func (h history) entriesFrom(first uint64) (entries []*pb.Entry) {
	for index := first; index <= uint64(len(h)); index++ {
		entries = append(entries, &pb.Entry{Index: new(index), Term: new(h[index-1]), Data: dataAt(h.entryID(index))})
	}
	return entries
}

func dataAt(p EntryID) []byte {
	return bytes.Repeat(fmt.Appendf(nil, "%04d/%04d ", p.Index, p.Term), 200)
}

// keptRecords is how many of the newest log records of each stream a checkpoint needs. The state machine of these tests
// adds a log record to each stream for each entry.
var keptRecords = []uint64{2, 9}

// neededEntries returns the entries that a checkpoint refers to: the newest few, and some that the log has long
// dropped.
func neededEntries(at EntryID) (indexes []uint64) {
	for index := uint64(1); index <= at.Index; index++ {
		age := at.Index - index
		longLived := age < 25 && index%4 == 0
		if age < 2 || longLived {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

func neededRecords(at EntryID, stream int) checkpoint.Span {
	return checkpoint.Span{First: at.Index - min(at.Index, keptRecords[stream]), Next: at.Index}
}

func (h history) saver(at EntryID) checkpoint.Saver {
	return func(streams []*checkpoint.Appender) ([]byte, []uint64, error) {
		for i, stream := range streams {
			for number := stream.Next(); number < at.Index; number++ {
				stream.Append(dataAt(h.entryID(number + 1)))
			}
			stream.KeepFrom(neededRecords(at, i).First)
		}
		return dataAt(at), neededEntries(at), nil
	}
}

// checkCheckpoint reads all of a checkpoint, as StateMachine.Restore would, and checks it against the history.
func (h history) checkCheckpoint(r *checkpoint.Reader) error {
	wrongData := r.At.Index > 0 && !bytes.Equal(r.Data, dataAt(r.At))
	if r.At != h.entryID(r.At.Index) || wrongData {
		return fmt.Errorf("the head at %v belongs to another history", r.At)
	}
	for i, stream := range r.Streams {
		for span := neededRecords(r.At, i); span.First < span.Next; span.First++ {
			record, err := stream.Read(span.First, nil)
			if err != nil || !bytes.Equal(record, dataAt(h.entryID(span.First+1))) {
				return errors.Join(fmt.Errorf("record %d of stream %d is wrong", span.First, i), err)
			}
		}
	}
	for _, index := range neededEntries(r.At) {
		data, err := r.Entry(index)
		if err != nil || !bytes.Equal(data, dataAt(h.entryID(index))) {
			return errors.Join(fmt.Errorf("the checkpoint's entry %d is wrong", index), err)
		}
	}
	return nil
}

// contents are what a replica's files should hold.
type contents struct {
	hardState  HardState
	log        history
	logFirst   uint64 // logFirst is the first entry that must not have been pruned.
	checkpoint EntryID
}

// A recovered is what a replica recovers from its files when it starts.
type recovered struct {
	*Files
	stored    Stored
	store     *Memory
	continues bool
}

func start(fsys *memfs.FS, options Options) (s recovered, err error) {
	if s.Files, s.stored, err = OpenFiles(fsys, dataDir, options); err != nil {
		return s, err
	}
	s.store, s.continues, err = Load(nil, s.stored)
	return s, err
}

// close ends the goroutines of the logs.
func (s recovered) close() {
	s.log.Close()
	for _, log := range s.own.Load().logs {
		log.Close()
	}
}

// follows checks that the checkpoint and the log are both parts of one history.
func (s recovered) follows(h history) error {
	if err := h.checkCheckpoint(s.Checkpoint()); err != nil {
		return err
	}
	for index := s.store.DiskFirst; index <= s.store.Last(); index++ {
		entry, err := s.Read(index)
		want := h.entryID(index)
		if err != nil || s.store.EntryID(index) != want || !bytes.Equal(entry.Data, dataAt(want)) {
			mismatch := fmt.Errorf("the log has %v beside the checkpoint at %v, want %v",
				s.store.EntryID(index), s.stored.Checkpoint, want)
			return errors.Join(mismatch, err)
		}
	}
	return nil
}

// liesBetween checks that files which lost power during a step hold either what they held before the step, or what the
// step was writing.
func (s recovered) liesBetween(before, after contents) error {
	switch got := s.stored; {
	case got.HardState != before.hardState && got.HardState != after.hardState:
		return fmt.Errorf("the hard state is %v, want %v or %v", got.HardState, before.hardState, after.hardState)
	case got.Checkpoint != before.checkpoint && got.Checkpoint != after.checkpoint:
		return fmt.Errorf("the checkpoint is at %v, want %v or %v", got.Checkpoint, before.checkpoint, after.checkpoint)
	case s.store.Last() < before.log.shared(after.log):
		return fmt.Errorf("the log ends at %d, and %d entries were durable",
			s.store.Last(), before.log.shared(after.log))
	case s.continues && got.First > max(before.logFirst, after.logFirst):
		return fmt.Errorf("the log begins at %d, want at most %d", got.First, max(before.logFirst, after.logFirst))
	}
	if got := s.stored.Checkpoint; got == before.checkpoint && s.follows(before.log) == nil {
		return nil
	}
	return s.follows(after.log)
}

// isDurable checks that a power cut takes back nothing that a start has found, since a replica acts on that at once.
func (s recovered) isDurable(fsys *memfs.FS) error {
	again, err := start(fsys.PowerCut(0, 0), smallFiles)
	if err != nil {
		return err
	}
	defer again.close()
	describe := func(s recovered) string {
		return fmt.Sprintf("hard state %v, checkpoint %v and last entry %d",
			s.stored.HardState, s.stored.Checkpoint, s.store.Last())
	}
	if describe(again) != describe(s) {
		return fmt.Errorf("a start found %s, and a power cut then left %s", describe(s), describe(again))
	}
	return nil
}

// remainsUsable checks that files which have lost power survive another write, checkpoint and power cut.
func (s recovered) remainsUsable(fsys *memfs.FS, h history) error {
	const laterTerm = 99
	last := s.store.Last()
	h = h.replace(last+1, last+2, laterTerm)
	at := h.entryID(last + 1)
	w := Write{HardState: &HardState{Term: laterTerm}, Entries: h.entriesFrom(last + 1)}
	if !s.continues {
		w.Reset = last + 1
	}
	if err := s.Write([]Write{w}); err != nil {
		return err
	}
	logFirst, err := s.Save(at, h.saver(at), false)
	if err != nil {
		return err
	}
	again, err := start(fsys.PowerCut(0, 0), smallFiles)
	if err != nil {
		return err
	}
	defer again.close()
	want := contents{*w.HardState, h, logFirst, at}
	return again.liesBetween(want, want)
}

// checkRecovery starts a replica on a file system that crashed during a step, and runs all the checks above.
func checkRecovery(fsys *memfs.FS, before, after contents) error {
	s, err := start(fsys, smallFiles)
	if err != nil {
		return err
	}
	defer s.close()
	if err := s.liesBetween(before, after); err != nil {
		return err
	}
	if err := s.isDurable(fsys); err != nil {
		return err
	}
	if s.follows(after.log) == nil {
		return s.remainsUsable(fsys, after.log)
	}
	return s.remainsUsable(fsys, before.log)
}

// A scenario drives one replica's files step by step, and tracks what the files should hold.
type scenario struct {
	t     *testing.T
	fsys  *memfs.FS
	files recovered

	mu            sync.Mutex // mu guards the fields below, since files are also removed in the background.
	name          string     // name describes the current step.
	before, after contents
	survivals     []float64 // survivals has, for each power cut, the share of unsynced changes that survive.
	cuts          uint64
	failure       error
}

func newScenario(t *testing.T) *scenario {
	s := &scenario{t: t, fsys: memfs.New(), survivals: []float64{0, 0.5}}
	s.step("open", contents{logFirst: 1}, func() (err error) {
		if s.files, err = start(s.fsys, smallFiles); err != nil {
			return err
		}
		return s.files.Write([]Write{{Reset: 1}})
	})
	t.Cleanup(func() {
		s.fsys.Observe(nil)
		s.files.close()
	})
	return s
}

// cutPowerEverywhere makes the scenario check, before every change to the file system, what a power cut would leave.
func (s *scenario) cutPowerEverywhere() { s.fsys.Observe(s.cutPower) }

func (s *scenario) cutPower() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, survival := range s.survivals {
		if s.failure != nil {
			return
		}
		s.cuts++
		if err := checkRecovery(s.fsys.PowerCut(survival, s.cuts), s.before, s.after); err != nil {
			s.failure = fmt.Errorf("power cut %d, in %q, which %v of the unsynced changes survive: %w",
				s.cuts, s.name, survival, err)
		}
	}
	// If only the process dies, the next one finds every change, and may lose power itself.
	if err := checkRecovery(s.fsys.Restart(), s.before, s.after); err != nil && s.failure == nil {
		s.failure = fmt.Errorf("a kill in %q: %w", s.name, err)
	}
}

func (s *scenario) expect(name string, before, after contents) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.name, s.before, s.after = name, before, after
}

// step runs one operation, after which the files should hold after.
func (s *scenario) step(name string, after contents, do func() error) {
	s.t.Helper()
	s.expect(name, s.after, after)
	if err := do(); err != nil {
		s.t.Fatalf("%s: %v", name, err)
	}
	s.expect("the moment after "+name, s.after, s.after)
	s.cutPower()
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.failure != nil {
		s.t.Fatal(s.failure)
	}
}

// write stores the entries from first to last, in place of any that are there.
func (s *scenario) write(first, last, term uint64) {
	s.t.Helper()
	after := s.after
	after.log = after.log.replace(first, last, term)
	w := Write{Entries: after.log.entriesFrom(first)}
	if term > after.hardState.Term {
		after.hardState = HardState{Term: term, Vote: term%3 + 1}
		w.HardState = &after.hardState
	}
	s.step(fmt.Sprintf("write %d to %d", first, last), after, func() error { return s.files.Write([]Write{w}) })
}

func (s *scenario) save(index uint64) {
	s.t.Helper()
	after := s.after
	after.checkpoint, after.logFirst = after.log.entryID(index), index
	s.step(fmt.Sprintf("save at %d", index), after, func() (err error) {
		after.logFirst, err = s.files.Save(after.checkpoint, after.log.saver(after.checkpoint), false)
		s.expect(s.name, after, after)
		return err
	})
}

func (s *scenario) transfer() []byte {
	var out bytes.Buffer
	if err := s.files.Send(&out); err != nil {
		s.t.Fatal(err)
	}
	return out.Bytes()
}

func (s *scenario) receive(peer *scenario) {
	s.t.Helper()
	in := bufio.NewReader(bytes.NewReader(peer.transfer()))
	s.step("receive", s.after, func() error { return s.files.Receive(in, peer.after.log.checkCheckpoint) })
}

// adopt takes the checkpoint that was received from peer, and the entries that follow it there.
func (s *scenario) adopt(peer *scenario) {
	s.t.Helper()
	after := peer.after
	after.logFirst = after.checkpoint.Index + 1
	entries := after.log.entriesFrom(after.logFirst)
	w := Write{HardState: &after.hardState, Adopt: true, Reset: after.logFirst, Entries: entries}
	s.step("adopt", after, func() error { return s.files.Write([]Write{w}) })
}

func TestAPowerCutLosesNothingThatWasWrittenOrSaved(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	s.cutPowerEverywhere()
	s.write(1, 5, 1)
	s.save(3)
	s.write(6, 11, 1)
	s.write(5, 7, 2) // A new leader replaces entries of several segments.
	s.save(7)
	for last := uint64(7); last < 37; last += 10 { // Entries are copied, and then logs, copies and streams are pruned.
		s.write(last+1, last+10, 2)
		s.save(last + 9)
	}
	if s.after.logFirst < 20 {
		t.Fatalf("the log still begins at %d, so the scenario has not tested pruning", s.after.logFirst)
	}
}

func TestAPowerCutLeavesTheOwnCheckpointOrThePeersWithALogThatFits(t *testing.T) {
	// The replica has entries of term 1 up to 6. The peer shares two of them.
	for name, peersCheckpoint := range map[string]uint64{"beyond the log": 20, "within the log": 4} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			peer := newScenario(t)
			peer.write(1, 2, 1)
			peer.write(3, peersCheckpoint+1, 2)
			peer.save(peersCheckpoint)

			s := newScenario(t)
			s.write(1, 6, 1)
			s.save(2)
			s.cutPowerEverywhere()
			s.receive(peer)
			s.adopt(peer)
			s.save(peersCheckpoint + 1)
		})
	}
}

// A crash during a reset may keep any of the log's segments. A segment that begins just after the peer's checkpoint
// would seem to continue that checkpoint.
func TestAPowerCutLeavesNoEntryOfAnotherHistoryBehindAnAdoptedCheckpoint(t *testing.T) {
	t.Parallel()
	peer, s := newScenario(t), newScenario(t)
	peer.write(1, 3, 2)
	peer.save(3)
	s.write(1, 6, 1)
	s.receive(peer)
	s.survivals = slices.Repeat([]float64{0.5}, 12)
	s.cutPowerEverywhere()
	s.adopt(peer)
}

// A start removes the state directory that was replaced. It may do so because of a file "adopted" that the killed
// process before it never synced.
func TestAPowerCutWhileAStartFinishesAnAdoptionLeavesACheckpoint(t *testing.T) {
	t.Parallel()
	peer, s := newScenario(t), newScenario(t)
	peer.write(1, 3, 1)
	peer.save(3)
	s.write(1, 1, 1)
	s.save(1)
	s.receive(peer)
	after := peer.after
	after.logFirst = 4
	kills := copiesBeforeChanges(s.fsys, s.fsys.Restart, func() {
		if err := s.files.Write([]Write{{Adopt: true, Reset: after.logFirst}}); err != nil {
			t.Fatal(err)
		}
	})
	const changesToAdopt = 8 // Writing the file "adopted" takes at most the first 8 changes.
	for _, killed := range kills[:changesToAdopt] {
		cuts := copiesBeforeChanges(killed, func() *memfs.FS { return killed.PowerCut(0, 0) }, func() {
			restarted, err := start(killed, smallFiles)
			if err != nil {
				t.Fatal(err)
			}
			restarted.close()
		})
		for _, cut := range cuts {
			if err := checkRecovery(cut, s.after, after); err != nil {
				t.Fatal(err)
			}
		}
	}
}

// copiesBeforeChanges returns a copy of the file system from before each change that run makes to it.
func copiesBeforeChanges(fsys *memfs.FS, takeCopy func() *memfs.FS, run func()) []*memfs.FS {
	var mu sync.Mutex
	var copies []*memfs.FS
	fsys.Observe(func() {
		mu.Lock()
		defer mu.Unlock()
		copies = append(copies, takeCopy())
	})
	run()
	fsys.Observe(nil)
	mu.Lock()
	defer mu.Unlock()
	return slices.Clone(copies)
}

func TestAFetchThatFailsOrIsDiscardedLeavesTheOwnStateAndTheNextFetchAlone(t *testing.T) {
	t.Parallel()
	peer, s := newScenario(t), newScenario(t)
	peer.write(1, 4, 1)
	peer.save(3)
	s.receive(peer)
	s.adopt(peer)
	peer.write(5, 7, 1)
	peer.save(6)

	s.cutPowerEverywhere()
	s.step("receive half", s.after, func() error {
		transfer := peer.transfer()
		half := bufio.NewReader(bytes.NewReader(transfer[:len(transfer)/2]))
		if s.files.Receive(half, peer.after.log.checkCheckpoint) == nil {
			return errors.New("half a checkpoint was accepted")
		}
		return nil
	})
	s.receive(peer)
	s.step("discard", s.after, s.files.Discard)
	s.receive(peer)
	s.adopt(peer)
}

// A slowLink is a buffer that calls meanwhile before it accepts a write that equals at.
type slowLink struct {
	bytes.Buffer
	at        []byte
	meanwhile func()
}

func (l *slowLink) Write(p []byte) (int, error) {
	if bytes.Equal(p, l.at) {
		l.meanwhile()
	}
	return l.Buffer.Write(p)
}

func TestTheLogKeepsTheEntriesThatATransferHasYetToSend(t *testing.T) {
	t.Parallel()
	sender, receiver := newScenario(t), newScenario(t)
	sender.write(1, 19, 1)
	sender.save(14) // It names the entries 4, 8, 12, 13 and 14.
	link := &slowLink{at: dataAt(sender.after.log.entryID(4)), meanwhile: func() {
		sender.write(20, 27, 1)
		sender.save(27)
	}}
	if err := sender.files.Send(link); err != nil {
		t.Fatal(err)
	}
	if sender.after.logFirst <= 15 {
		t.Fatalf("the log may begin at %d, so the transfer was in no danger", sender.after.logFirst)
	}
	if err := receiver.files.Receive(bufio.NewReader(link), sender.after.log.checkCheckpoint); err != nil {
		t.Fatal(err)
	}
}

func TestWriteSaveSendAndReceiveRunConcurrently(t *testing.T) {
	t.Parallel()
	const last, step = 300, 3
	h := history{}.replace(1, last, 1)
	sender, receiver := newScenario(t), newScenario(t)
	for durable := uint64(0); durable < last; durable += step {
		var work errgroup.Group
		entries := h[:durable+step].entriesFrom(durable + 1)
		work.Go(func() error { return sender.files.Write([]Write{{Entries: entries}}) })
		work.Go(func() (err error) {
			for index := max(durable, step) - step + 1; index <= durable && err == nil; index++ {
				_, err = sender.files.Save(h.entryID(index), h.saver(h.entryID(index)), false)
			}
			return err
		})
		work.Go(func() error {
			var out bytes.Buffer
			if err := sender.files.Send(&out); err != nil {
				return err
			}
			if err := receiver.files.Receive(bufio.NewReader(&out), h.checkCheckpoint); err != nil {
				return err
			}
			return receiver.files.Discard()
		})
		if err := work.Wait(); err != nil {
			t.Fatalf("with %d entries: %v", durable, err)
		}
	}
}

// A full disk has no room for the checkpoint that would prune the log.
func TestAStartFreesWhatALoweredLimitMakesSurplus(t *testing.T) {
	fsys := memfs.New()
	large := Options{Streams: smallFiles.Streams, LogBytes: 1 << 20}
	h := history{}.replace(1, 400, 1)
	at := h.entryID(390)
	s, err := start(fsys, large)
	if err != nil {
		t.Fatal(err)
	}
	err = s.Write([]Write{{Reset: 1, Entries: h.entriesFrom(1)}})
	_, saveErr := s.Save(at, h.saver(at), false)
	s.close()
	fsys = fsys.Restart()
	s, startErr := start(fsys, smallFiles)
	if err := errors.Join(err, saveErr, startErr); err != nil {
		t.Fatal(err)
	}
	logFirst, err := s.Shrink()
	s.close()
	spares, listErr := disk.ListOn(fsys, dataDir+"/log", disk.RecycledSuffix)
	s, startErr = start(fsys.PowerCut(0, 0), smallFiles)
	if err := errors.Join(err, listErr, startErr); err != nil {
		t.Fatal(err)
	}
	defer s.close()
	if err := s.follows(h); err != nil || s.stored.Checkpoint != at || logFirst < 200 || len(spares) > 0 {
		t.Fatalf("the log begins at %d, beside the checkpoint at %v and %d recycled files; error: %v",
			logFirst, s.stored.Checkpoint, len(spares), err)
	}
}
