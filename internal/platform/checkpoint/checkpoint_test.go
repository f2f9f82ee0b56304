package checkpoint_test

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/keelhaul/keelhaul/internal/platform/checkpoint"
	"github.com/keelhaul/keelhaul/internal/platform/checkpoint/memlog"
)

const streams = 2

// A state is all that one checkpoint must give back.
type state struct {
	at      checkpoint.EntryID
	spans   [streams]checkpoint.Span
	records [streams][]string // records holds the log records in each span.
	entries []uint64
}

func (s *state) data() []byte {
	if s.at.Index == 0 {
		return nil
	}
	return fmt.Append(nil, *s)
}

func entryData(index uint64) []byte { return fmt.Append(nil, "entry ", index) }

// A machine is a state machine that saves random states, and prunes its replicated log behind them.
type machine struct {
	*testing.T
	random *rand.Rand
	disk   memlog.Disk
	store  *checkpoint.Store
	saved  []state // saved starts with the state before any entry.

	logMu             sync.Mutex
	logFirst, logNext uint64
	term              uint64
	keptEntries       uint64 // keptEntries is the most entries that stay in the log behind a checkpoint.
}

func newMachine(t *testing.T, seed uint64) *machine {
	m := &machine{T: t, random: rand.New(rand.NewPCG(seed, 0)), disk: memlog.NewDisk(streams), saved: make([]state, 1)}
	m.logFirst, m.logNext = 1, 1
	m.term = 1
	m.keptEntries = 10
	m.open()
	return m
}

func (m *machine) entry(index uint64) (term uint64, data []byte, err error) {
	m.logMu.Lock()
	defer m.logMu.Unlock()
	if index < m.logFirst || index >= m.logNext {
		return 0, nil, errors.New("the log has no such entry")
	}
	return m.term, entryData(index), nil
}

func (m *machine) setLog(first, next uint64) {
	m.logMu.Lock()
	defer m.logMu.Unlock()
	m.logFirst, m.logNext = first, next
}

func (m *machine) open() {
	m.Helper()
	var err error
	if m.store, err = checkpoint.Open(m.disk.Logs(), m.entry, m.logFirst); err != nil {
		m.Fatal(err)
	}
}

func (m *machine) newest() state { return m.saved[len(m.saved)-1] }

// save makes a random state, and adds it to m.saved even if the store fails. The state refers to some new entries and
// to most of the old ones.
func (m *machine) save() error {
	s, firstNew := m.newest(), m.logNext
	m.setLog(m.logFirst, m.logNext+1+m.random.Uint64N(4))
	s.at = checkpoint.EntryID{Index: m.logNext - 1, Term: m.term}
	s.entries = slices.DeleteFunc(slices.Clone(s.entries), func(uint64) bool { return m.random.IntN(4) == 0 })
	for index := firstNew; index < m.logNext; index += 1 + m.random.Uint64N(2) {
		s.entries = append(s.entries, index)
	}
	var added [streams][]string
	for i := range streams {
		for range m.random.IntN(4) {
			added[i] = append(added[i], fmt.Sprint(m.random.Uint64()))
		}
		all := slices.Concat(s.records[i], added[i])
		dropped := m.random.IntN(len(all)+1) * m.random.IntN(2)
		s.records[i] = all[dropped:]
		s.spans[i].First += uint64(dropped)
		s.spans[i].Next += uint64(len(added[i]))
	}
	m.saved = append(m.saved, s)

	logFirst := max(m.logFirst, s.at.Index-min(s.at.Index, m.keptEntries))
	err := m.store.Save(s.at, logFirst, func(out []*checkpoint.Appender) ([]byte, []uint64, error) {
		for i := range streams {
			for _, record := range added[i] {
				out[i].Append([]byte(record))
			}
			out[i].KeepFrom(s.spans[i].First)
		}
		return s.data(), s.entries, nil
	})
	if err == nil {
		m.setLog(logFirst, m.logNext)
	}
	return err
}

func (m *machine) mustSave(times int) {
	m.Helper()
	for range times {
		if err := m.save(); err != nil {
			m.Fatal(err)
		}
	}
}

// identify checks that a checkpoint equals one of the saved states in every part, and returns that state's index.
func (m *machine) identify(in *checkpoint.Reader) int {
	m.Helper()
	which := slices.IndexFunc(m.saved, func(s state) bool { return s.at == in.At })
	if which < 0 {
		m.Fatalf("no checkpoint was saved at %v", in.At)
	}
	want := m.saved[which]
	if !bytes.Equal(in.Data, want.data()) || !slices.Equal(in.Entries, want.entries) {
		m.Fatalf("the head has %s and the entries %v; want %s", in.Data, in.Entries, want.data())
	}
	for i, stream := range in.Streams {
		if stream.Span != want.spans[i] {
			m.Fatalf("stream %d has the records %v; want %v", i, stream.Span, want.spans[i])
		}
		for j, wanted := range want.records[i] {
			if record, err := stream.Read(stream.First+uint64(j), nil); err != nil || string(record) != wanted {
				m.Fatalf("stream %d has %q (%v); want %q", i, record, err, wanted)
			}
		}
	}
	for _, index := range in.Entries {
		if data, err := in.Entry(index); err != nil || !bytes.Equal(data, entryData(index)) {
			m.Fatalf("entry %d is %q (%v)", index, data, err)
		}
	}
	return which
}

// restart opens the store again, continues from the checkpoint that it finds, and returns how many saved states were
// lost.
func (m *machine) restart() (lost int) {
	m.Helper()
	m.open()
	kept := m.identify(m.store.Reader()) + 1
	lost = len(m.saved) - kept
	m.saved = m.saved[:kept]
	return lost
}

// expectUsable checks that the store can save more checkpoints, and loses none of them in a power cut.
func (m *machine) expectUsable() {
	m.Helper()
	for range 3 {
		m.mustSave(1)
		m.disk.Crash(m.random)
		if lost := m.restart(); lost > 0 {
			m.Fatalf("%d durable checkpoints were lost", lost)
		}
	}
}

// openWithPowerCuts calls Open repeatedly, and cuts the power after one change each time, until a call finishes.
func (m *machine) openWithPowerCuts() {
	for err := memlog.ErrPowerCut; err != nil; {
		m.disk.SetFuse(&memlog.Fuse{ChangesLeft: 1})
		_, err = checkpoint.Open(m.disk.Logs(), m.entry, m.logFirst)
		if err != nil && !errors.Is(err, memlog.ErrPowerCut) {
			m.Fatal(err)
		}
		m.disk.Crash(m.random)
	}
}

func TestAPowerCutAtAnyChangeLeavesTheLastCheckpointOrTheOneBefore(t *testing.T) {
	var outcomes [2]int
	for seed := range uint64(8) {
		for changes := range 200 {
			m := newMachine(t, seed)
			m.keptEntries = seed
			m.disk.SetFuse(&memlog.Fuse{ChangesLeft: changes})
			var err error
			for err == nil {
				err = m.save()
			}
			if !errors.Is(err, memlog.ErrPowerCut) {
				t.Fatal(err)
			}
			m.disk.Crash(m.random)
			m.openWithPowerCuts()
			lost := m.restart()
			if lost > 1 {
				t.Fatalf("seed %d: a power cut after %d changes lost %d checkpoints", seed, changes, lost)
			}
			outcomes[lost]++
			m.expectUsable()
		}
	}
	if outcomes[0] == 0 || outcomes[1] == 0 {
		t.Fatalf("the interrupted checkpoint was kept %d times and lost %d times", outcomes[0], outcomes[1])
	}
}

func TestDamageLeavesAWholeCheckpointOrNone(t *testing.T) {
	var wentBack, emptied int
	for seed := range uint64(1000) {
		m := newMachine(t, seed)
		m.keptEntries = seed % 30
		m.mustSave(1 + m.random.IntN(15))
		m.disk.Damage(m.random)
		m.openWithPowerCuts()
		switch lost := m.restart(); {
		case len(m.saved) == 1:
			emptied++
		case lost > 0:
			wentBack++
		}
		// New log records take the numbers of the lost ones. They must not complete a head that Open gave up.
		m.disk.SetFuse(&memlog.Fuse{ChangesLeft: m.random.IntN(15)})
		for m.save() == nil {
		}
		m.disk.Crash(m.random)
		m.restart()
		m.expectUsable()
	}
	if wentBack == 0 || emptied == 0 {
		t.Fatalf("the store went back %d times, and was emptied %d times", wentBack, emptied)
	}
}

func TestACheckpointIsNotUsedWithALogThatLacksItsEntries(t *testing.T) {
	for name, change := range map[string]func(*machine){
		"another history": func(m *machine) { m.term++ },
		"a lost end":      func(m *machine) { m.logNext = m.newest().at.Index },
		"a lost start":    func(m *machine) { m.logFirst = m.newest().entries[0] + 1 },
	} {
		m := newMachine(t, 1)
		m.keptEntries = 1000
		m.mustSave(5)
		change(m)
		if m.restart() == 0 {
			t.Errorf("the newest checkpoint was used with a log that has %s", name)
		}
	}
}

func TestAnEntryIsCopiedOnceAndOnlyWhenTheLogDropsIt(t *testing.T) {
	m := newMachine(t, 1)
	m.keptEntries = 5
	logs, outlived := m.disk.Logs(), map[uint64]bool{}
	for range 300 {
		m.mustSave(1)
		for _, index := range m.newest().entries {
			if index < m.logFirst {
				outlived[index] = true
			}
		}
		if logs.Copies.Next() != uint64(len(outlived)) {
			t.Fatalf("%d entries were copied, and %d have outlived the log", logs.Copies.Next(), len(outlived))
		}
		if m.random.IntN(3) == 0 && m.restart() > 0 {
			t.Fatal("a checkpoint was lost")
		}
	}
	m.expectPruned()
}

func (m *machine) expectPruned() {
	m.Helper()
	logs := m.disk.Logs()
	heads, copies := logs.Heads.Next()-logs.Heads.First(), logs.Copies.Next()-logs.Copies.First()
	if heads > 8 || copies > 40 {
		m.Fatalf("%d heads and %d copies are kept", heads, copies)
	}
	for i, stream := range logs.Streams {
		if stream.First() != m.newest().spans[i].First {
			m.Fatalf("stream %d starts at %d, and is needed from %d", i, stream.First(), m.newest().spans[i].First)
		}
	}
}

// receive returns a machine with an empty log that has stored a transfer from m.
func (m *machine) receive(transfer []byte, fuse *memlog.Fuse) (*machine, error) {
	peer := newMachine(m.T, m.random.Uint64())
	peer.saved = slices.Clone(m.saved)
	peer.disk.SetFuse(fuse)
	in := bufio.NewReader(bytes.NewReader(transfer))
	_, err := checkpoint.Receive(in, peer.disk.Logs(), peer.entry, func(in *checkpoint.Reader) error {
		peer.identify(in)
		return nil
	})
	peer.disk.Crash(m.random)
	peer.restart()
	next := peer.newest().at.Index + 1
	peer.setLog(next, next)
	return peer, err
}

// A busyWriter calls meanwhile before each write.
type busyWriter struct {
	bytes.Buffer
	meanwhile func()
}

func (w *busyWriter) Write(p []byte) (int, error) {
	w.meanwhile()
	return w.Buffer.Write(p)
}

func TestATransferGivesAWholeCheckpointWhileNewerOnesAreSaved(t *testing.T) {
	var wentOn int
	for seed := range uint64(200) {
		m := newMachine(t, seed)
		m.keptEntries = seed % 10
		m.mustSave(m.random.IntN(20))
		atStart := len(m.saved)
		out := &busyWriter{meanwhile: func() {
			if m.random.IntN(5) == 0 {
				m.mustSave(1)
			}
		}}
		if err := m.store.Send(out); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		peer, err := m.receive(out.Bytes(), nil)
		if err != nil || len(peer.saved) < atStart {
			t.Fatalf("seed %d: the peer has checkpoint %d (%v); want %d or later", seed, len(peer.saved), err, atStart)
		}
		if len(peer.saved) > atStart {
			wentOn++
		}
		peer.expectUsable()
		m.mustSave(30)
		m.expectPruned()
	}
	if wentOn == 0 {
		t.Fatal("no transfer went on to a newer checkpoint")
	}
}

func TestTransfersRunConcurrentlyWithSave(t *testing.T) {
	m := newMachine(t, 1)
	m.keptEntries = 2
	m.mustSave(5)
	transfers := make([]bytes.Buffer, 60)
	var senders sync.WaitGroup
	for i := range transfers {
		senders.Go(func() {
			if err := m.store.Send(&transfers[i]); err != nil {
				t.Error(err)
			}
		})
		m.mustSave(5)
	}
	senders.Wait()
	for i := range transfers {
		if _, err := m.receive(transfers[i].Bytes(), nil); err != nil {
			t.Fatal(err)
		}
	}
}

func TestATransferThatFailsLeavesNoPartOfACheckpoint(t *testing.T) {
	m := newMachine(t, 1)
	m.mustSave(10)
	var out bytes.Buffer
	if err := m.store.Send(&out); err != nil {
		t.Fatal(err)
	}
	for length := range out.Len() {
		if peer, err := m.receive(out.Bytes()[:length], nil); err == nil || len(peer.saved) > 1 {
			t.Fatalf("%d of %d bytes passed for a checkpoint", length, out.Len())
		}
	}
	for changes := 0; ; changes++ {
		peer, err := m.receive(out.Bytes(), &memlog.Fuse{ChangesLeft: changes})
		if err == nil && len(peer.saved) < len(m.saved) {
			t.Fatal("the received checkpoint was not durable")
		}
		if err == nil {
			return
		}
	}
}

func TestAnEntryThatIsNeededForEverKeepsNoLaterCopies(t *testing.T) {
	m := newMachine(t, 1)
	for index := uint64(10); index < 2000; index++ {
		m.setLog(m.logFirst, index+1)
		save := func([]*checkpoint.Appender) ([]byte, []uint64, error) { return nil, []uint64{1, index - 1}, nil }
		if err := m.store.Save(checkpoint.EntryID{Index: index, Term: 1}, index, save); err != nil {
			t.Fatal(err)
		}
		m.setLog(index, index+1)
		if index%7 == 0 {
			m.disk.Crash(m.random)
			m.open()
		}
	}
	copies := m.disk.Logs().Copies
	data, err := m.store.Reader().Entry(1)
	if kept := copies.Next() - copies.First(); kept > 100 || err != nil || !bytes.Equal(data, entryData(1)) {
		t.Fatalf("%d copies are kept for two entries, and the old entry is %q (%v)", kept, data, err)
	}
}

// A countingLog keeps only the first byte of each log record, so that a test can append gigabytes.
type countingLog struct{ checkpoint.Log }

func (l countingLog) Append(parts ...[]byte) error { return l.Log.Append(parts[0][:1]) }

func TestASlowTransferDoesNotKeepTheLogsFromBeingPruned(t *testing.T) {
	logs := memlog.NewDisk(1).Logs()
	logs.Streams[0] = countingLog{logs.Streams[0]}
	store, err := checkpoint.Open(logs, nil, 1)
	if err != nil {
		t.Fatal(err)
	}
	record := make([]byte, 16<<20)
	save := func(out []*checkpoint.Appender) ([]byte, []uint64, error) {
		out[0].KeepFrom(out[0].Next())
		out[0].Append(record)
		return nil, nil, nil
	}
	var mostKept uint64
	err = store.Send(&busyWriter{meanwhile: sync.OnceFunc(func() {
		for range 200 {
			if err := store.Save(checkpoint.EntryID{}, 0, save); err != nil {
				t.Fatal(err)
			}
			mostKept = max(mostKept, logs.Streams[0].Next()-logs.Streams[0].First())
		}
	})})
	if err == nil || mostKept > 70 {
		t.Fatalf("the stream grew to %d MiB, and the transfer ended with the error %v", 16*mostKept, err)
	}
}
