package pagestore

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/page"
	"github.com/keelhaul/keelhaul/internal/core/payments"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/platform/disk/memfs"
	"github.com/keelhaul/keelhaul/promise"
)

const dataDir = "/data"

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// A book stands in for the rules. Each of its pages has one more payout, and one more final block, of one chain.
type book struct {
	t    *testing.T
	last page.ID
}

func (b *book) next(isSnapshot bool, rowBytes int) (*Signed, Mark) {
	height := b.last.Height + 1
	chains := []page.Chain{{Final: promise.BlockNumber(height), Payouts: height}}
	header := page.Header{Height: height, Parent: b.last, IsSnapshot: isSnapshot, Chains: chains}
	id, encoded := (&page.Page{Header: header, Rows: make([]byte, rowBytes)}).Encode()
	p, err := NewSigned(&protocol.Attestation{Height: height, Page: id, Signature: []byte("member")}, encoded)
	check(b.t, err)
	b.last = id
	return p, Mark{Height: height, Page: id, Chains: chains}
}

// write gives a member the next page, and returns its Mark once that has had time to be stored.
func (b *book) write(member *Store, isSnapshot bool, rowBytes int) Mark {
	p, mark := b.next(isSnapshot, rowBytes)
	member.Offer(p)
	member.Note(mark)
	synctest.Wait()
	return mark
}

// A network passes transfers between Stores. A member that is nil accepts them, and stays silent.
type network struct {
	t       *testing.T
	mu      sync.Mutex
	members map[string]*Store
}

func (n *network) set(members map[string]*Store) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.members = members
}

func (n *network) get() map[string]*Store {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.members
}

func (n *network) fetch(ctx context.Context, from, _ string, argument []byte, read func(*bufio.Reader) error) error {
	member := n.get()[from]
	if member == nil {
		<-ctx.Done()
		return ctx.Err()
	}
	var sent bytes.Buffer
	err := member.Serve(argument, &sent, func(a *protocol.Attestation) { a.Certificate = []byte(from) })
	return errors.Join(read(bufio.NewReader(&sent)), err)
}

// run runs a Store until the test ends. If asks is false, it knows of no member.
func (n *network) run(fsys disk.FS, asks bool) *Store {
	s := New(Config{FS: fsys, DataDir: dataDir, Fetch: n.fetch, Logger: slog.New(slog.DiscardHandler), Members: func() []string {
		if !asks {
			return nil
		}
		return slices.Sorted(maps.Keys(n.get()))
	}})
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		_ = s.Run(n.t.Context()) // It fails on a disk that has lost power.
	}()
	n.t.Cleanup(func() { <-ended })
	synctest.Wait()
	return s
}

func play(t *testing.T, test func(t *testing.T, n *network, b *book, member *Store)) {
	synctest.Test(t, func(t *testing.T) {
		n := &network{t: t}
		member := n.run(memfs.New(), false)
		n.set(map[string]*Store{"b": member})
		test(t, n, &book{t: t}, member)
	})
}

func wantBooked(t *testing.T, s *Store, height uint64) {
	t.Helper()
	if got := s.Booked(0); got.Payouts != height || uint64(got.Final) != height {
		t.Fatalf("%+v is booked, and not page %d", got, height)
	}
}

func newestOn(t *testing.T, disks ...disk.FS) *Run {
	var c Collection
	for _, fsys := range disks {
		_, err := Read(fsys, dataDir, c.Add)
		check(t, err)
	}
	r, err := c.Newest(func(a *protocol.Attestation) (bool, error) { return string(a.Signature) == "member", nil })
	check(t, err)
	return r
}

func damage(t *testing.T, fsys disk.FS, height uint64) {
	f, err := fsys.OpenFile(pathOf(dataDir, height), os.O_RDWR)
	check(t, err)
	_, err = f.WriteAt([]byte("damage"), 20)
	check(t, errors.Join(err, f.Close()))
}

// Guarantees: G51.
func TestAPayoutIsBookedOnlyOnceItsPageHasCome(t *testing.T) {
	play(t, func(t *testing.T, n *network, b *book, member *Store) {
		chain := n.run(memfs.New(), true)
		chain.Note(b.write(member, true, 10))
		synctest.Wait()
		wantBooked(t, chain, 1)

		n.set(nil)
		chain.Note(b.write(member, false, 10))
		time.Sleep(time.Minute)
		wantBooked(t, chain, 1)
		paid := payments.Payments{PayoutCount: 2, Payouts: make([]promise.Payout, 1)}
		block := &protocol.Header{Number: 5, Payments: paid.Encode()}
		if chain.CheckBlock(0, block) == nil {
			t.Fatal("the disk may take a payout without its page")
		}
		if chain.Problem() == nil {
			t.Fatal("nobody is told")
		}

		n.set(map[string]*Store{"a": nil, "b": member})
		time.Sleep(mostPatience + time.Second)
		wantBooked(t, chain, 2)
		check(t, errors.Join(chain.CheckBlock(0, block), chain.Problem()))
	})
}

func TestARecordWithoutPagesIsBookedAtOnce(t *testing.T) {
	s := New(Config{})
	s.Note(Mark{Height: 9, Chains: []page.Chain{{Final: 3, Payouts: 3}}})
	wantBooked(t, s, 3)
}

func TestBookingAdvancesWhileTheRecordStaysAhead(t *testing.T) {
	play(t, func(t *testing.T, n *network, b *book, member *Store) {
		p, mark := b.next(true, 10)
		member.Note(mark)
		for range 10 {
			later, mark := b.next(false, 10)
			member.Note(mark)
			member.Offer(p)
			time.Sleep(time.Second)
			p = later
		}
		if got := member.Booked(0).Payouts; got < 9 || got > 10 {
			t.Fatalf("page %d is booked, with 10 of 11 stored", got)
		}
	})
}

func TestWhatIsBookedSurvivesAPowerCut(t *testing.T) {
	for changes := 1; changes < 60; changes++ {
		play(t, func(t *testing.T, n *network, b *book, member *Store) {
			fsys := memfs.New()
			fsys.CrashAt(changes)
			chain := n.run(fsys, true)
			for i := range 6 {
				chain.Note(b.write(member, i%3 == 0, 10))
				synctest.Wait()
			}
			booked := chain.Booked(0).Payouts
			for _, survival := range []float64{0, 0.5} {
				after := fsys.PowerCut(survival, uint64(changes))
				if r := newestOn(t, after); booked > 0 && (r == nil || r.Last.Height < booked) {
					t.Fatalf("page %d was booked, and a power cut at change %d has left %+v", booked, changes, r)
				}
				restarted := n.run(after, true)
				restarted.Note(b.write(member, false, 10))
				synctest.Wait()
				wantBooked(t, restarted, b.last.Height)
			}
		})
	}
}

// Guarantees: G23.
func TestADamagedPageIsFetchedAgain(t *testing.T) {
	for height := uint64(1); height <= 3; height++ {
		play(t, func(t *testing.T, n *network, b *book, member *Store) {
			fsys := memfs.New()
			chain := n.run(fsys, true)
			for i := range 3 {
				chain.Note(b.write(member, i == 0, 10))
				synctest.Wait()
			}
			n.set(nil)
			damage(t, fsys, height)
			time.Sleep(2 * scrubInterval)
			wantBooked(t, chain, 0)
			n.set(map[string]*Store{"b": member})
			time.Sleep(time.Second)
			wantBooked(t, chain, 3)
			if r := newestOn(t, fsys); r == nil || r.Last != b.last {
				t.Fatalf("after damage to page %d, the disk has %+v", height, r)
			}
		})
	}
}

// An unreadableFS has one file whose sectors give errors.
type unreadableFS struct {
	disk.FS
	path string
}

type unreadableFile struct{ disk.File }

func (unreadableFile) ReadAt([]byte, int64) (int, error) { return 0, syscall.EIO }

func (u unreadableFS) OpenFile(path string, flags int) (disk.File, error) {
	file, err := u.FS.OpenFile(path, flags)
	if err == nil && path == u.path {
		return unreadableFile{file}, nil
	}
	return file, err
}

func TestAnUnreadablePageCountsAsDamaged(t *testing.T) {
	play(t, func(t *testing.T, n *network, b *book, member *Store) {
		fsys := memfs.New()
		n.run(fsys, true).Note(b.write(member, true, 10))
		synctest.Wait()
		if damaged, err := Read(unreadableFS{fsys, pathOf(dataDir, 1)}, dataDir, func(*Signed) {}); damaged != 1 || err != nil {
			t.Errorf("%d pages are damaged, and the error is %v", damaged, err)
		}
	})
}

// Guarantees: G42.
func TestSnapshotsBoundTheStore(t *testing.T) {
	const snapshotBytes = 2 << 20
	play(t, func(t *testing.T, n *network, b *book, member *Store) {
		b.write(member, true, snapshotBytes)
		snapshots := 0
		for range 200 {
			if !member.NeedsSnapshot() {
				b.write(member, false, 50<<10)
				continue
			}
			b.write(member, true, snapshotBytes)
			snapshots++
			if files, err := member.FS.ReadDir(filepath.Join(dataDir, Dir)); err != nil || len(files) != 1 {
				t.Fatalf("%d files are left after a snapshot (%v)", len(files), err)
			}
		}
		if snapshots < 4 || snapshots > 5 {
			t.Fatalf("10 MB of pages have brought %d snapshots of 2 MB", snapshots)
		}
		late := n.run(memfs.New(), true)
		late.Note(b.write(member, false, 10))
		synctest.Wait()
		wantBooked(t, late, b.last.Height)
	})
}

func TestAMemberNeedsASnapshotOnlyIfNoOtherHasItsPage(t *testing.T) {
	play(t, func(t *testing.T, n *network, b *book, member *Store) {
		leader := n.run(memfs.New(), true)
		leader.Note(b.write(member, true, 10))
		time.Sleep(time.Second)
		if leader.NeedsSnapshot() {
			t.Fatal("another member had the page")
		}
		_, lost := b.next(false, 10)
		leader.Note(lost)
		time.Sleep(time.Second)
		if !leader.NeedsSnapshot() {
			t.Fatal("payouts would wait for ever")
		}
		b.write(leader, true, 10)
		time.Sleep(time.Second)
		if wantBooked(t, leader, 3); leader.NeedsSnapshot() {
			t.Fatal("the snapshot was not enough")
		}
	})
}

func TestTheNewestCashbookIsSignedAndHasEveryPage(t *testing.T) {
	b, one, other := &book{t: t}, memfs.New(), memfs.New()
	for i := range 4 {
		p, _ := b.next(i == 0, 10)
		if i == 3 {
			p.Attestation.Signature = []byte("another team")
		}
		check(t, (&Run{signed: []*Signed{p}}).Write(one, dataDir))
		check(t, (&Run{signed: []*Signed{p}}).Write(other, dataDir))
	}
	damage(t, one, 2)
	damage(t, other, 1)
	if r := newestOn(t, other); r != nil {
		t.Errorf("a disk without its snapshot gives %+v", r)
	}
	if r := newestOn(t, one); r.Last.Height != 1 {
		t.Errorf("a disk without page 2 gives page %d", r.Last.Height)
	}
	if r := newestOn(t, one, other); r.Last.Height != 3 || len(r.Pages) != 3 || !r.Pages[0].IsSnapshot {
		t.Errorf("both disks give %+v", r)
	}
}

func TestAPageThatItsAttestationDoesNotNameIsRefused(t *testing.T) {
	p, _ := (&book{t: t}).next(true, 10)
	p.Encoded[len(p.Encoded)-1]++
	if _, err := NewSigned(&p.Attestation, p.Encoded); err == nil {
		t.Error("changed rows pass under the old signature")
	}
	if _, err := readSigned(bufio.NewReader(io.LimitReader(bytes.NewReader(p.Encoded), 5))); err == nil {
		t.Error("five bytes pass for a page")
	}
}

// A stalledReader takes an attestation, notes the page that follows, and reads no more until the test ends.
type stalledReader struct {
	t    *testing.T
	page *byte
}

func (r *stalledReader) Write(p []byte) (int, error) {
	if len(p) > maxAttestationBytes {
		r.page = &p[0]
		<-r.t.Context().Done()
	}
	return len(p), nil
}

func TestStalledTransfersShareOnePageInMemory(t *testing.T) {
	play(t, func(t *testing.T, _ *network, b *book, member *Store) {
		b.write(member, true, 1<<20)
		readers := []*stalledReader{{t: t}, {t: t}}
		for _, r := range readers {
			go member.Serve(nil, r, func(*protocol.Attestation) {})
			synctest.Wait()
		}
		if readers[0].page == nil || readers[0].page != readers[1].page {
			t.Error("each transfer has a copy of its own")
		}
	})
}

func TestAChainHasTwoMembersSignEachPageAndWaitsOnlyBrieflyForThat(t *testing.T) {
	play(t, func(t *testing.T, n *network, b *book, member *Store) {
		fsys := memfs.New()
		chain := New(Config{
			FS: fsys, DataDir: dataDir, Fetch: n.fetch, Logger: slog.New(slog.DiscardHandler), GathersSignatures: true,
			Members: func() []string { return []string{"b", "c", "d"} },
		})
		ended := make(chan error)
		go func() { ended <- chain.Run(t.Context()) }()
		t.Cleanup(func() { check(t, <-ended) })
		wantSigners := func(id page.ID, want ...string) {
			t.Helper()
			signatures, err := ReadSignatures(fsys.PowerCut(0, 1), dataDir)
			check(t, err)
			var got []string
			for _, a := range signatures {
				if a.Page == id {
					got = append(got, string(a.Certificate))
				}
			}
			if slices.Sort(got); !slices.Equal(got, want) {
				t.Errorf("page %d is signed by %v, want %v", id.Height, got, want)
			}
		}
		n.set(map[string]*Store{"b": member, "d": member})
		for i := range uint64(20) {
			chain.Note(b.write(member, i == 0, 10))
			synctest.Wait()
			wantBooked(t, chain, i+1)
			wantSigners(b.last, "b", "d")
		}

		n.set(map[string]*Store{"b": member})
		chain.Note(b.write(member, false, 10))
		synctest.Wait()
		wantBooked(t, chain, 20)
		time.Sleep(leastPatience + time.Millisecond)
		wantBooked(t, chain, 21)
		wantSigners(b.last)

		n.set(map[string]*Store{"b": member, "c": member})
		time.Sleep(mostPatience + scrubInterval)
		wantSigners(b.last, "b", "c")
		n.set(map[string]*Store{"c": member, "d": member})
		time.Sleep(signaturesLast + scrubInterval)
		wantSigners(b.last, "c", "d")
	})
}
