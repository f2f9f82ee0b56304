package store

import (
	"bytes"
	"errors"
	"hash/crc32"
	"math/big"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/testing/knownbug"
)

// Guarantees: G23.
func TestLostSectorsThatOverlapDoNotOutvoteAnIntactCopy(t *testing.T) {
	const sector = 4096
	record := make([]byte, 5*sector)
	_, _ = rand.NewChaCha8([32]byte{}).Read(record)
	without := func(start int) []byte {
		remains := slices.Clone(record)
		clear(remains[start : start+sector])
		return remains
	}
	for _, starts := range [][3]int{{0, sector, 3 * sector}, {0, 0, 3 * sector}, {3 * sector, 100, 2000}, {0, 3000, 6000}} {
		copies := [][]byte{without(starts[0]), without(starts[1]), without(starts[2])}
		if Combine(copies, func(b []byte) bool { return bytes.Equal(b, record) }) == nil {
			t.Errorf("with sectors lost at %v, the record is not mended", starts)
		}
	}
}

// Guarantees: G23.
func TestGarbledSectorsThatOverlapAreMended(t *testing.T) {
	const sector = 4096
	random, record := rand.NewChaCha8([32]byte{}), make([]byte, 3*sector)
	_, _ = random.Read(record)
	var copies [][]byte
	for _, start := range []int{0, 2000, sector} {
		copies = append(copies, slices.Clone(record))
		_, _ = random.Read(copies[len(copies)-1][start : start+sector])
	}
	if Combine(copies, func(b []byte) bool { return bytes.Equal(b, record) }) == nil {
		t.Error("the record is gone, although each of its bytes is on some disk")
	}
}

// damageSectors returns a record and its copies, each with up to three lost sectors, such that every byte survives.
func damageSectors(seed uint64) (record []byte, copies [][]byte, toPage int) {
	source := rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8), byte(seed >> 16)})
	random := rand.New(source)
	record = make([]byte, []int{250, 1000, 5000, 12000, 40000}[random.IntN(5)])
	_, _ = source.Read(record)
	for range len(record) / 200 { // Numbers are padded with zeros.
		at := random.IntN(len(record))
		clear(record[at:min(at+random.IntN(32), len(record))])
	}
	sector, count, isAligned, garbage := []int{512, 4096}[random.IntN(2)], 2+random.IntN(4), random.IntN(3) == 0, random.IntN(3)
	losses, offset := make([]int, len(record)), random.IntN(sector)
	for range count {
		c, isLost := slices.Clone(record), map[int]bool{}
		if !isAligned {
			offset = random.IntN(sector)
		}
		for range 3 {
			number := (offset + random.IntN(len(c))) / sector
			start, end := max(number*sector-offset, 0), min((number+1)*sector-offset, len(c))
			if isLost[number] || slices.Contains(losses[start:end], count-1) {
				continue
			}
			isLost[number] = true
			for at := start; at < end; at++ {
				losses[at]++
			}
			if clear(c[start:end]); random.IntN(2) < garbage {
				_, _ = source.Read(c[start:end])
			}
		}
		if copies = append(copies, c); c[0] == record[0] { // Only a copy that has its header tells where it lies.
			toPage = sector - offset
		}
	}
	return record, copies, toPage
}

// Guarantees: G23.
func TestRandomSectorDamageIsMendedIfEachByteSurvives(t *testing.T) {
	for seed := range uint64(3000) {
		record, copies, toPage := damageSectors(seed)
		if !bytes.Equal(Combine(copies, func(b []byte) bool { return bytes.Equal(b, record) }, toPage), record) {
			t.Errorf("seed %d: a record of %d bytes is not mended from %d copies", seed, len(record), len(copies))
		}
	}
}

func TestTheSearchAmongCopiesIsBoundedAndReturnsOnlyAMatch(t *testing.T) {
	for seed := range uint64(50) {
		record, copies, _ := damageSectors(seed)
		checked := 0
		if Combine(copies, func(b []byte) bool { checked += len(b); return false }) != nil {
			t.Errorf("seed %d: a record is returned that does not match", seed)
		}
		if checked > (4*maxSplices+2*maxTries)*(len(record)+stepWork) {
			t.Errorf("seed %d: %d bytes are checked for a record of %d", seed, checked, len(record))
		}
	}
}

// mendsAlternatingDamage reports whether a record is mended, of which each sector is garbled in one of two copies.
func mendsAlternatingDamage(seed byte, sectors, sector int) bool {
	source, record := rand.NewChaCha8([32]byte{seed}), make([]byte, sectors*sector)
	_, _ = source.Read(record)
	return mendsAlternatingDamageTo(record, source, sector)
}

func mendsAlternatingDamageTo(record []byte, source *rand.ChaCha8, sector int) bool {
	copies, random := [][]byte{slices.Clone(record), slices.Clone(record)}, rand.New(source)
	for at := 0; at < len(record); at += sector {
		_, _ = source.Read(copies[random.IntN(2)][at : at+sector])
	}
	remains := disk.Remains{Sum: crc32.Checksum(record, crc32.MakeTable(crc32.Castagnoli))}
	return bytes.Equal(Solve(copies, remains.Mismatch, 0), record)
}

// Guarantees: G23.
func TestARecordIsMendedIfDozensOfItsSectorsEachSurviveOnce(t *testing.T) {
	for seed := range byte(50) {
		if !mendsAlternatingDamage(seed, 24, sectorBytes) || !mendsAlternatingDamage(seed, 24, pageBytes) {
			t.Errorf("seed %d: the record is gone, although each of its bytes is on some disk", seed)
		}
	}
}

// Each transfer has another recipient, amount and signature.
// Guarantees: G23.
func TestARecordOfTransactionsIsMendedIfHundredsOfItsSectorsEachSurviveOnce(t *testing.T) {
	for seed := range byte(20) {
		source := rand.NewChaCha8([32]byte{seed})
		random := func(n int) *big.Int {
			b := make([]byte, n)
			must(source.Read(b))
			return new(big.Int).SetBytes(b)
		}
		var record []byte
		for len(record) < 512*sectorBytes {
			record = append(record, must(types.NewTx(&types.DynamicFeeTx{
				ChainID: big.NewInt(7001), Nonce: random(1).Uint64(), GasTipCap: random(3), GasFeeCap: random(4), Gas: 21000,
				To: new(common.BigToAddress(random(20))), Value: random(7), V: big.NewInt(int64(len(record) & 1)), R: random(32), S: random(32),
			}).MarshalBinary())...)
		}
		for _, size := range [][2]int{{64, sectorBytes}, {512, sectorBytes}, {64, pageBytes}} {
			if !mendsAlternatingDamageTo(record[:size[0]*size[1]], source, size[1]) {
				t.Errorf("seed %d: %d sectors of %d bytes are not mended", seed, size[0], size[1])
			}
		}
	}
}

// mendsRandomRecord reports whether a log mends a record of random bytes, of which each sector is garbled on all disks but one.
func mendsRandomRecord(t *testing.T, seed byte, disks int) bool {
	source := rand.NewChaCha8([32]byte{seed})
	random, isOld := rand.New(source), seed%3 == 0
	record := make([]byte, (64+random.IntN(200))*sectorBytes+random.IntN(sectorBytes))
	must(source.Read(record))
	keepers := make([]int, len(record)/sectorBytes) // of each sector that is damaged elsewhere
	for i := range keepers {
		keepers[i] = random.IntN(disks)
	}
	var logs []*Log
	skew := random.IntN(sectorBytes)
	for turn := range disks {
		dir := t.TempDir()
		l := must(Open(dir, disk.Options{}))
		check(errors.Join(l.Append(make([]byte, skew+random.IntN(20)*sectorBytes)), l.Append(record), l.Append(record[1:]), l.Sync(), l.Close()))
		if isOld { // An earlier release has written the log, and this one has opened it once.
			check(os.Remove(must(filepath.Glob(filepath.Join(dir, "*.sums")))[0]))
			check(must(Open(dir, disk.Options{})).Close())
		}
		path := must(filepath.Glob(filepath.Join(dir, "*.log")))[0]
		file := must(os.ReadFile(path))
		first := bytes.Index(file, record)/sectorBytes + 1
		for i, keeper := range keepers[1:] {
			if keeper != turn {
				must(source.Read(file[(first+i)*sectorBytes:][:sectorBytes]))
			}
		}
		check(os.WriteFile(path, file, 0o600))
		l = must(Open(dir, disk.Options{}))
		defer l.Close()
		logs = append(logs, l)
	}
	var peers []Peer
	for _, l := range logs[1:] {
		peers = append(peers, peerOf(l))
	}
	return bytes.Equal(logs[0].Mend(t.Context(), 1, peers), record)
}

// Only the checksums of the record's pages can tell its bytes from garbage.
// Guarantees: G23.
func TestARecordIsMendedIfMoreOfItsSectorsSurviveOnceThanItsChecksumHasBits(t *testing.T) {
	for seed := range byte(24) {
		if disks := 2 + int(seed%4); !mendsRandomRecord(t, seed, disks) {
			t.Errorf("seed %d: the record is gone, although each of its bytes is on one of %d disks", seed, disks)
		}
	}
}

func TestARecordIsMendedIfEachSectorIsGarbledOnTenOfElevenDisks(t *testing.T) {
	knownbug.Expect(t, 4670, func() error {
		if !mendsRandomRecord(t, 0, 11) {
			return errors.New("the record is gone, although each of its bytes is on some disk")
		}
		return nil
	})
}

// Guarantees: G23.
func TestALogMendsARecordOfWhichDozensOfSectorsEachSurviveOnce(t *testing.T) {
	const sectors = 24
	source, record := rand.NewChaCha8([32]byte{}), make([]byte, (sectors+2)*sectorBytes)
	must(source.Read(record))
	losers := source.Uint64() // Each bit says which disk loses a sector.
	var logs []*Log
	for turn := range uint64(2) {
		dir := t.TempDir()
		l := must(Open(dir, disk.Options{}))
		check(errors.Join(l.Append(record), l.Sync(), l.Append(contentOf(1)), l.Sync(), l.Close()))
		path := must(filepath.Glob(filepath.Join(dir, "*.log")))[0]
		file := must(os.ReadFile(path))
		first := bytes.Index(file, record)/sectorBytes + 1
		for i := range sectors {
			if losers>>i&1 == turn {
				must(source.Read(file[(first+i)*sectorBytes:][:sectorBytes]))
			}
		}
		check(os.WriteFile(path, file, 0o600))
		l = must(Open(dir, disk.Options{}))
		defer l.Close()
		logs = append(logs, l)
	}
	if !bytes.Equal(logs[0].Mend(t.Context(), 0, []Peer{peerOf(logs[1])}), record) {
		t.Error("the record is gone, although each of its bytes is on some disk")
	}
}
