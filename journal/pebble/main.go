// Command pebble measures what it would cost to keep a sequencer's statements and accounts in Pebble.
// Run its three steps as separate processes, each with the same flags:
//
//	pebble -dir D preload
//	pebble -dir D play
//	pebble -dir D reopen
package main

import (
	"bytes"
	"context"
	"encoding/binary"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

const (
	requestsPerSecond = 40_000
	retentionSeconds  = 70
	periodSeconds     = 5 // Statements are keyed by period and then by id, and expire a period at a time.
	addresses         = 3_000_000
	rows              = 17_600_000
	hotRows           = 5_000  // change every second
	coldRows          = 55_000 // are drawn anew every second
	warmUpSeconds     = 100
	readers           = 8
)

// The first byte of a key says what it holds.
const (
	accountPrefix    = 'a'
	checkpointPrefix = 'b'
	directoryPrefix  = 'd'
	statementPrefix  = 's'
)

var (
	directory   = flag.String("dir", "", "the directory of the database")
	seconds     = flag.Int("seconds", 600, "simulated seconds to measure, after the warm-up")
	useWAL      = flag.Bool("wal", true, "make each second durable by the write-ahead log, and not by a flush")
	ingest      = flag.Bool("ingest", false, "ingest each second's statements as a finished table")
	rowKeys     = flag.Bool("rowkeys", false, "key accounts by row number, and store each address once")
	memTableMiB = flag.Uint64("memtable", 64, "the size of a memtable in MiB")
	baseMiB     = flag.Int64("base", 256, "Pebble's LBaseMaxBytes, in MiB")
	sublevels   = flag.Int("l0", 8, "Pebble's L0CompactionThreshold")
)

func main() {
	flag.Parse()
	steps := map[string]func(){"preload": preload, "play": play, "reopen": reopen}
	step := steps[flag.Arg(0)]
	if step == nil || *directory == "" {
		log.Fatal("usage: pebble -dir D [flags] preload|play|reopen")
	}
	step()
}

func check(err error) {
	if err != nil {
		log.Panic(err)
	}
}

func must[T any](value T, err error) T {
	check(err)
	return value
}

type quietLogger struct{ pebble.Logger }

func (quietLogger) Infof(string, ...any) {}

const filter = bloom.FilterPolicy(10)

func options() *pebble.Options {
	o := &pebble.Options{
		FormatMajorVersion:         pebble.FormatNewest,
		DisableWAL:                 !*useWAL,
		CacheSize:                  int64(2**memTableMiB+64) << 20, // Memtables are charged to the cache.
		MemTableSize:               *memTableMiB << 20,
		L0CompactionThreshold:      *sublevels,
		L0StopWritesThreshold:      4 * *sublevels,
		LBaseMaxBytes:              *baseMiB << 20,
		CompactionConcurrencyRange: func() (int, int) { return 1, 2 },
		Logger:                     quietLogger{pebble.DefaultLogger},
	}
	o.TargetFileSizes[0] = 8 << 20
	for i := range o.Levels {
		o.Levels[i].BlockSize = 32 << 10
		if !*ingest { // Accounts are never looked up, so only tables with statements need filters.
			o.Levels[i].FilterPolicy = filter
		}
	}
	// Tables end where the statements begin, so that compacting accounts never rewrites statements.
	o.Experimental.SpanPolicyFunc = func(start []byte) (pebble.SpanPolicy, []byte, error) {
		boundary := []byte{statementPrefix}
		if bytes.Compare(start, boundary) < 0 {
			return pebble.SpanPolicy{}, boundary, nil
		}
		return pebble.SpanPolicy{}, nil, nil
	}
	o.Filters = map[string]pebble.FilterPolicy{filter.Name(): filter}
	o.EnsureDefaults()
	return o
}

// appendAddress appends an address that is as incompressible as a real one. Addresses sort by their numbers.
func appendAddress(b []byte, number uint32) []byte {
	random := rand.NewPCG(uint64(number), 1)
	const spacing = (1 << 32) / addresses
	b = binary.BigEndian.AppendUint32(b, number*spacing+uint32(random.Uint64()%spacing))
	b = binary.BigEndian.AppendUint64(b, random.Uint64())
	return binary.BigEndian.AppendUint64(b, random.Uint64())
}

func addressOf(row uint32) uint32 { return uint32(uint64(row) * addresses / rows) }

func appendAccountKey(b []byte, row uint32) []byte {
	b = append(b, accountPrefix)
	if *rowKeys {
		return binary.BigEndian.AppendUint32(b, row)
	}
	return append(appendAddress(b, addressOf(row)), byte(row%6))
}

// appendAccount appends a small nonce and a balance of 8 bytes.
func appendAccount(b []byte) []byte {
	b = binary.AppendUvarint(b, rand.Uint64N(8))
	return binary.BigEndian.AppendUint64(b, 1<<60|rand.Uint64N(1<<52))
}

func preload() {
	o := options()
	o.DisableWAL = true
	db := must(pebble.Open(*directory, o))
	batch := db.NewBatch()
	set := func(key, value []byte) {
		check(batch.Set(key, value, nil))
		if batch.Len() > 4<<20 {
			check(batch.Commit(pebble.NoSync))
			batch.Reset()
		}
	}
	var key, value []byte
	for row := range uint32(rows) {
		key = appendAccountKey(key[:0], row)
		value = appendAccount(value[:0])
		set(key, value)
	}
	for number := uint32(0); *rowKeys && number < addresses; number++ {
		key = binary.BigEndian.AppendUint32(append(key[:0], directoryPrefix), number)
		value = appendAddress(value[:0], number)
		set(key, value)
	}
	check(batch.Commit(pebble.NoSync))
	check(db.Flush())
	check(db.Compact(context.Background(), []byte{0}, []byte{0xff}, true))
	check(db.Close())
	fmt.Printf("preloaded: %d MB on disk\n", diskBytes()/1e6)
}

// A statement has 113 bytes. Its request id is stored only in the key.
type statement struct {
	id   [32]byte
	rest [81]byte
}

// traffic is one second's writes. Repeated changes of an account have already been merged.
type traffic struct {
	statements []statement
	changed    []uint32
}

func (t *traffic) generate(second int, random *rand.ChaCha8) {
	t.statements = slices.Grow(t.statements[:0], requestsPerSecond)[:requestsPerSecond]
	for i := range t.statements {
		s := &t.statements[i]
		random.Read(s.id[:])
		// The rest is a beneficiary, the hashes of 1.3 legs, a deadline, and small numbers that compress well.
		random.Read(s.rest[:62])
		binary.BigEndian.PutUint64(s.rest[62:], uint64(second))
		binary.BigEndian.PutUint16(s.rest[70:], uint16(i))
	}
	t.changed = t.changed[:0]
	for i := range uint32(hotRows) {
		t.changed = append(t.changed, i*(rows/hotRows))
	}
	for range coldRows {
		t.changed = append(t.changed, rand.Uint32N(rows))
	}
	slices.Sort(t.changed)
	t.changed = slices.Compact(t.changed)
}

// period returns the number under which a second's statements are keyed. Ingested tables must not overlap, or they
// would be compacted, so each of them has a period of its own.
func period(second int) int {
	if *ingest {
		return second
	}
	return second / periodSeconds
}

func appendPeriodKey(b []byte, period int) []byte {
	return binary.BigEndian.AppendUint32(append(b, statementPrefix), uint32(period))
}

// store makes one second's traffic durable, and drops the statements that have expired.
func store(db *pebble.DB, batch *pebble.Batch, second int, t *traffic) {
	batch.Reset()
	var key, value []byte
	for _, row := range t.changed {
		key = appendAccountKey(key[:0], row)
		value = appendAccount(value[:0])
		check(batch.Set(key, value, nil))
	}
	check(batch.Set([]byte{checkpointPrefix}, binary.BigEndian.AppendUint32(nil, uint32(second)), nil))

	// Sorted keys are needed for a table, and are cheaper to insert in a memtable.
	sorted := make([]*statement, len(t.statements))
	for i := range sorted {
		sorted[i] = &t.statements[i]
	}
	slices.SortFunc(sorted, func(a, b *statement) int { return bytes.Compare(a.id[:], b.id[:]) })
	if *ingest {
		ingestStatements(db, second, sorted)
	} else {
		for _, s := range sorted {
			key = append(appendPeriodKey(key[:0], period(second)), s.id[:]...)
			check(batch.Set(key, s.rest[:], nil))
		}
	}

	oldest := second - retentionSeconds
	if oldest > 0 && second%periodSeconds == 0 {
		expired := pebble.KeyRange{Start: appendPeriodKey(nil, 0), End: appendPeriodKey(nil, period(oldest))}
		if *ingest {
			check(db.Excise(context.Background(), expired))
		} else {
			check(batch.DeleteRange(expired.Start, expired.End, nil))
		}
	}
	check(batch.Commit(&pebble.WriteOptions{Sync: *useWAL}))
	if !*useWAL {
		check(db.Flush())
	}
}

func ingestStatements(db *pebble.DB, second int, sorted []*statement) {
	path := filepath.Join(*directory, "incoming.tmp")
	file := must(vfs.Default.Create(path, vfs.WriteCategoryUnspecified))
	settings := options().MakeWriterOptions(0, db.TableFormat())
	settings.FilterPolicy = filter
	table := sstable.NewWriter(objstorageprovider.NewFileWritable(file), settings)
	var key []byte
	for _, s := range sorted {
		key = append(appendPeriodKey(key[:0], period(second)), s.id[:]...)
		check(table.Set(key, s.rest[:]))
	}
	check(table.Close())
	check(db.Ingest(context.Background(), []string{path}))
}

// find looks for a request in every period that is still kept. It avoids Get, which ignores the last level's filters.
func find(db *pebble.DB, now int, id [32]byte) bool {
	iterator := must(db.NewIter(&pebble.IterOptions{LowerBound: []byte{statementPrefix}, UseL6Filters: true}))
	defer iterator.Close()
	for p := period(now - retentionSeconds); p <= period(now); p++ {
		if iterator.SeekPrefixGE(append(appendPeriodKey(nil, p), id[:]...)) {
			return true
		}
		check(iterator.Error())
	}
	return false
}

func awaitCompactions(db *pebble.DB) {
	for quiet := 0; quiet < 10; quiet++ {
		time.Sleep(50 * time.Millisecond)
		m := db.Metrics()
		if m.Compact.NumInProgress > 0 || m.Flush.NumInProgress > 0 {
			quiet = 0
		}
	}
}

// play ends without closing the database, as a crash would.
func play() {
	runtime.LockOSThread() // The generator's processor time is then this thread's, and can be left out.
	db := must(pebble.Open(*directory, options()))
	batch := db.NewBatch()
	random := rand.NewChaCha8([32]byte{})
	last := warmUpSeconds + *seconds - 1
	var t traffic
	var excluded time.Duration
	var writtenBefore, peakDisk int64
	var ids [][32]byte // one for each second
	for second := range last + 1 {
		if second == warmUpSeconds {
			awaitCompactions(db)
			excluded = processorTime(unix.RUSAGE_SELF)
			writtenBefore = procValue("io", "write_bytes:")
		}
		before := processorTime(unix.RUSAGE_THREAD)
		t.generate(second, random)
		ids = append(ids, t.statements[0].id)
		peakDisk = max(peakDisk, diskBytes())
		excluded += processorTime(unix.RUSAGE_THREAD) - before
		store(db, batch, second, &t)
	}
	awaitCompactions(db)
	requests := float64(*seconds * requestsPerSecond)
	written := procValue("io", "write_bytes:") - writtenBefore
	used := processorTime(unix.RUSAGE_SELF) - excluded
	fmt.Printf("each request: %.0f bytes written, %.2f µs of processor time\n", float64(written)/requests, used.Seconds()*1e6/requests)
	fmt.Printf("peak memory %d MiB; on disk %d MB, at most %d MB\n", procValue("status", "VmHWM:")>>10, diskBytes()/1e6, peakDisk/1e6)

	for _, id := range ids[last-retentionSeconds:] {
		if !find(db, last, id) {
			log.Fatal("a statement is lost")
		}
	}
	expired := last - retentionSeconds - 2*periodSeconds
	if find(db, expired, ids[expired]) {
		log.Fatal("an expired statement is still there")
	}
	const lookups = 2000
	before := processorTime(unix.RUSAGE_THREAD)
	for range lookups {
		var id [32]byte
		random.Read(id[:])
		find(db, last, id)
	}
	fmt.Printf("looking up an unknown id: %v\n", (processorTime(unix.RUSAGE_THREAD)-before)/lookups)
	fmt.Fprintln(os.Stderr, db.Metrics())
}

// reopen reads all accounts into flat arrays, with none of the files in the page cache. It builds no index of addresses,
// which any design would need as well.
func reopen() {
	for _, entry := range must(os.ReadDir(*directory)) {
		file := must(os.Open(filepath.Join(*directory, entry.Name())))
		check(file.Sync())
		check(unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
		check(file.Close())
	}
	began := time.Now()
	db := must(pebble.Open(*directory, options()))
	opened := time.Since(began)
	var counts [readers]int
	var reading sync.WaitGroup
	for part := range uint32(readers) {
		reading.Go(func() { counts[part] = readPart(db, part) })
	}
	reading.Wait()
	fmt.Printf("reopened in %.2f s, all accounts read after %.2f s, with %.1f s of processor time\n",
		opened.Seconds(), time.Since(began).Seconds(), processorTime(unix.RUSAGE_SELF).Seconds())

	total := 0
	for _, count := range counts {
		total += count
	}
	checkpoint, _, err := db.Get([]byte{checkpointPrefix})
	check(err)
	second := int(binary.BigEndian.Uint32(checkpoint))
	if total != rows || second != warmUpSeconds+*seconds-1 {
		log.Fatalf("found %d rows as of second %d", total, second)
	}
}

// readPart reads one reader's share of the accounts and addresses, and returns the number of accounts.
func readPart(db *pebble.DB, part uint32) int {
	type account struct{ nonce, balance uint64 }
	accounts := make([]account, 0, rows/readers+6)
	known := make([][20]byte, 0, addresses/readers+1)
	scan := func(from, to []byte, visit func(key, value []byte)) {
		iterator := must(db.NewIter(&pebble.IterOptions{LowerBound: from, UpperBound: to}))
		for iterator.First(); iterator.Valid(); iterator.Next() {
			visit(iterator.Key(), iterator.Value())
		}
		check(iterator.Close())
	}
	from := appendAccountKey(nil, part*(rows/readers))
	to := appendAccountKey(nil, (part+1)*(rows/readers))
	if !*rowKeys { // The parts end between addresses.
		from = from[:len(from)-1]
		to = to[:len(to)-1]
	}
	scan(from, to, func(key, value []byte) {
		nonce, size := binary.Uvarint(value)
		accounts = append(accounts, account{nonce, binary.BigEndian.Uint64(value[size:])})
		if !*rowKeys && (len(known) == 0 || known[len(known)-1] != [20]byte(key[1:])) {
			known = append(known, [20]byte(key[1:]))
		}
	})
	from = binary.BigEndian.AppendUint32([]byte{directoryPrefix}, part*(addresses/readers))
	to = binary.BigEndian.AppendUint32([]byte{directoryPrefix}, (part+1)*(addresses/readers))
	scan(from, to, func(_, value []byte) { known = append(known, [20]byte(value)) })
	return len(accounts)
}

func processorTime(who int) time.Duration {
	var usage unix.Rusage
	check(unix.Getrusage(who, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// procValue returns the number after a label in a file of /proc/self.
func procValue(file, label string) (value int64) {
	_, rest, _ := strings.Cut(string(must(os.ReadFile("/proc/self/"+file))), label)
	must(fmt.Sscan(rest, &value))
	return value
}

func diskBytes() (total int64) {
	for _, entry := range must(os.ReadDir(*directory)) {
		info, err := entry.Info()
		if err == nil { // A compaction may just have deleted the file.
			total += info.Size()
		}
	}
	return total
}
