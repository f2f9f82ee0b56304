package whole

import (
	"bufio"
	"math"
	"path"
	"strings"
	"time"

	"github.com/keelhaul/keelhaul/internal/chain/machine"
	"github.com/keelhaul/keelhaul/internal/chain/store"
	"github.com/keelhaul/keelhaul/internal/core/page"
	"github.com/keelhaul/keelhaul/internal/core/payments"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/wire"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/platform/disk/memfs"
	"github.com/keelhaul/keelhaul/internal/rollup/blockstore"
	"github.com/keelhaul/keelhaul/internal/rollup/copies"
	"github.com/keelhaul/keelhaul/internal/rollup/pagestore"
)

const bookedFirst rule = "no disk holds a payout without the pages of the cashbook that made it (G51)"

const pagesOnDisk = dataOnDisk + "/" + pagestore.Dir

// A disk that has taken a payout too early stays wrong until it gets its next page. So each disk is checked whenever it begins
// to write a page, and once more at the end.

// damagedPages harms the pages of the cashbook under running nodes, and nothing else.
var damagedPages = fault{"damaged pages", impaired, func(w *world, i *incident) {
	for _, n := range i.nodes {
		files := filesIn(n.machine.Disk.FS, pagesOnDisk)
		for range min(len(files), oneOf(w.random, 1, 3)) {
			w.damageFile(n, oneOf(w.random, files[0], oneOf(w.random, files...)))
		}
	}
}}

// playDamagedPages often leaves no member with the whole cashbook, so that only a new snapshot lets payouts go on.
func (w *world) playDamagedPages() {
	victims := w.nodes.where(func(n *node) bool { return n.keepsPages() && w.random.IntN(6) > 0 })
	i := w.inject(damagedPages, victims)
	time.Sleep(pagesRepairLimit + 3*time.Duration(w.Genesis.SettlementBlockMs)*time.Millisecond)
	w.heal(i)
	for _, n := range victims {
		if run, _ := pagesOn(n); run == nil {
			w.judge.violate(bookedFirst, "%s has not got its damaged cashbook back", n)
		}
	}
}

// pagesRepairLimit is how long nodes may take to find damaged pages, and to learn that nobody has them.
const pagesRepairLimit = 6 * time.Second

func (n *node) keepsPages() bool { return n.Role == config.Settlement || n.Role == config.ChainRole }

// watchPages has a node's disk checked before each of its pages.
func (w *network) watchPages(n *node) {
	writing := ""
	n.machine.Disk.Watch = func() {
		entries, _ := n.machine.Disk.FS.ReadDir(pagesOnDisk) // A disk may have no such directory.
		if len(entries) == 0 {
			return
		}
		if name := entries[len(entries)-1].Name(); strings.HasSuffix(name, disk.RecycledSuffix) && name != writing {
			writing = name
			w.judgePages(n)
		}
	}
}

// pagesOn returns the newest whole cashbook on a node's disk, or nil, and how many pages are damaged.
func pagesOn(n *node) (run *pagestore.Run, damaged int) {
	var all pagestore.Collection
	damaged = must(pagestore.Read(n.machine.Disk.FS, dataOnDisk, all.Add))
	return must(all.Newest(func(*protocol.Attestation) (bool, error) { return true, nil })), damaged
}

func (w *network) judgePages(n *node) {
	run, damaged := pagesOn(n)
	if damaged > 0 {
		return
	}
	var last page.Header
	if run != nil {
		last = run.Pages[len(run.Pages)-1].Header
	}
	for chain, held := range w.payoutsOn(n) {
		id := w.Genesis.Chains[chain].ChainID
		if held <= n.recoveredPayouts[id] || id == w.leavingID { // A closed chain's payouts may go back to the ledger.
			continue
		}
		w.judge.counts["payouts compared with their disk's pages"]++
		if booked := last.Chain(chain).Payouts; held > booked {
			w.judge.violate(bookedFirst, "%s holds payout %d of chain %d, and its pages end with block %d and payout %d",
				n, held, id, last.Height, booked)
		}
	}
}

// noteRecoveredPayouts excuses the payouts on a disk that keelhaul recover has written. Their ledger is a successor's
// inheritance, or may be the record of a backup.
func (w *network) noteRecoveredPayouts(n *node) {
	if n.recoveredPayouts == nil {
		n.recoveredPayouts = map[uint64]uint64{}
	}
	for chain, held := range w.payoutsOn(n) {
		id := w.Genesis.Chains[chain].ChainID
		n.recoveredPayouts[id] = max(n.recoveredPayouts[id], held)
	}
}

// payoutsOn returns, by chain, the number of the last payout that a node's disk has in a block or a checkpoint.
func (w *network) payoutsOn(n *node) []uint64 {
	held := make([]uint64, len(w.Genesis.Chains))
	for chain, c := range w.Genesis.Chains {
		if n.Role == config.Settlement {
			held[chain] = w.payoutsIn(n.machine.Disk.FS, copies.Dir(dataOnDisk, c.Name))
		} else if n.ChainName() == c.Name {
			held[chain] = w.payoutsIn(n.machine.Disk.FS, dataOnDisk)
		}
	}
	return held
}

// payoutsIn reads a chain's directory or a copy. What is missing or damaged holds no payout.
func (w *network) payoutsIn(fsys *memfs.FS, dir string) uint64 {
	var saved machine.Checkpoint
	_ = disk.ReadFileOn(fsys, path.Join(dir, copies.CheckpointFile), func(in *bufio.Reader) error { return wire.ReadRLP(in, &saved) })
	held := payments.Decode(saved.Final.Payments).PayoutCount
	options := disk.Options{FS: fsys, ReadOnly: true, KeepHoles: true}
	blocks := blockstore.New(w.Genesis, path.Join(dir, copies.BlocksDir), options)
	defer blocks.Close()
	if log, err := disk.Open(path.Join(dir, store.LogDir), options); err == nil {
		blocks.Follow(log, saved.Rebuilt)
	}
	_ = blocks.Load()
	for b := blocks.CurrentBefore(math.MaxUint64); b != nil; b = blocks.CurrentBefore(b.Header.Number) {
		if paid := payments.Decode(b.Header.Payments); len(paid.Payouts) > 0 {
			return max(held, paid.PayoutCount)
		}
	}
	return held
}
