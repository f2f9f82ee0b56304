package recovery

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/ethereum/go-ethereum/crypto"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/chain/store"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/platform/disk/memfs"
	"github.com/keelhaul/keelhaul/internal/platform/manifest"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/rules"
	"github.com/keelhaul/keelhaul/internal/record/rules/rulestest"
	"github.com/keelhaul/keelhaul/internal/record/verdictstore"
	"github.com/keelhaul/keelhaul/internal/rollup/blockstore"
	"github.com/keelhaul/keelhaul/internal/rollup/copies"
	"github.com/keelhaul/keelhaul/internal/rollup/pagestore"
	"github.com/keelhaul/keelhaul/promise"
)

// This file writes what survives of a network in TestEveryWeiKeepsItsOwnerThroughRandomRecoveries. Each disk is lost, or goes
// back to a time of its own, and some are pruned or damaged.

// A wreck is the surviving disks, and what the judge knows of them.
type wreck struct {
	*economy
	fs *memfs.FS
	// booked is the last settlement block whose cashbook an undamaged disk has, and leastHead each chain's last final block that
	// such a disk has.
	booked    uint64
	leastHead [chainCount]promise.BlockNumber
	// surviving has the blocks that some undamaged disk has.
	surviving map[*sealed]bool
	// isRecordDamaged says that a copy of the record has a damaged block.
	isRecordDamaged bool
}

// An earlierNetwork is a predecessor, whose disks may turn up in a later recovery.
type earlierNetwork struct {
	network *config.Network
	past    []moment
}

func (w *wreck) must(err error) {
	w.t.Helper()
	rulestest.Must(w.t, err)
}

func (e *economy) wreck() *wreck {
	w := &wreck{economy: e, fs: memfs.New(), surviving: map[*sealed]bool{}}
	w.must(writeFile(w.fs, filepath.Join(e.network.Dir, keysDir, "sequencer.signer"), fmt.Appendf(nil, "%x", crypto.FromECDSA(e.signer))))
	for _, node := range slices.Concat(e.network.Of(config.Settlement), e.network.Of(config.Oracle)) {
		if e.oneIn(3) || node.Role == config.Oracle {
			w.putRecord(node, uint64(e.IntN(len(e.past))))
		}
	}
	for i := range e.nodes {
		if height := e.Height; !e.oneIn(8) {
			if e.oneIn(2) {
				height = uint64(e.IntN(len(e.past)))
			}
			w.putChainNode(e.past[height].nodes[i])
		}
	}
	if old := e.earlier; old != nil && e.oneIn(3) {
		at := &old.past[e.IntN(len(old.past))]
		for _, n := range at.nodes {
			w.putBlocks(w.claim(old.network, n.name, "old-"+n.name), n.chain, old.past[n.heard].final[n.chain], n.tip, true)
		}
	}
	return w
}

func (w *wreck) claim(network *config.Network, name, as string) string {
	dir := filepath.Join("/remains", as)
	node, _ := network.Node(name)
	w.must(errors.Join(disk.MakeDir(w.fs, dir), manifest.Of(network, node).Write(w.fs, dir)))
	return dir
}

// putRecord writes the disk of a member or an oracle, as it was after a settlement block.
func (w *wreck) putRecord(node config.Node, height uint64) {
	at, dir := &w.past[height], w.claim(w.network, node.Name, node.Name)
	state, err := rules.Restore(w.Config, at.checkpoint)
	w.must(err)
	first := 1 + w.Uint64N(state.OldestNeeded())
	w.must(verdictstore.Create(w.fs, dir, state, func(put func(*record.Block, *record.BlockVerdicts) error) error {
		for number := first; number <= height; number++ {
			w.must(put(w.Blocks[number-1], w.Verdicts[number-1]))
		}
		return nil
	}))
	isIntact := !w.oneIn(8)
	if !isIntact {
		w.isRecordDamaged = true
		w.damage(dir)
	} else {
		w.booked = max(w.booked, height)
	}
	if node.Role != config.Settlement {
		return
	}
	isIntact = w.putPages(dir, height) || isIntact
	for chain, final := range at.final {
		if !at.hasLeft[chain] && w.putBlocks(copies.Dir(dir, w.Config.Chains[chain].Name), chain, final, final, false) && isIntact {
			w.leastHead[chain] = max(w.leastHead[chain], final.number())
		}
	}
}

func (w *wreck) putChainNode(n chainNode) {
	dir, tip := w.claim(w.network, n.name, n.name), n.tip
	if n.chain == teamChain && w.oneIn(8) { // The team invents a payout for itself.
		forged := promise.Payout{Account: team, Nonce: w.Transit.Account(team).Nonce, ChainID: tip.Header.ChainID, To: team, Amount: uint256.Int{7}}
		w.must(forged.Sign(w.Config.Domain(), teamKey))
		tip = w.trees[n.chain].seal(tip, nil, []promise.Payout{forged})
		w.counts.add("forged payouts")
	}
	hasPages := w.putPages(dir, n.heard)
	if w.putBlocks(dir, n.chain, w.past[n.heard].final[n.chain], tip, true) && hasPages {
		for tip = n.tip; !w.final[n.chain].has(tip) || !w.surviving[tip] && tip.number() > w.past[n.heard].final[n.chain].number(); {
			tip = tip.parent
		}
		w.leastHead[n.chain] = max(w.leastHead[n.chain], tip.number())
	}
}

// putPages writes the pages up to a settlement block, and reports whether they are intact.
func (w *wreck) putPages(dir string, height uint64) bool {
	first := w.IntN(len(members))
	member, err := w.network.Identity(members[first])
	w.must(err)
	second, err := w.network.Identity(members[(first+1)%len(members)])
	w.must(err)
	var signatures []protocol.Attestation
	var all pagestore.Collection
	attest := func(p *keptPage, at uint64) *protocol.Attestation {
		a := &protocol.Attestation{Height: at, Page: p.id, Recorded: w.past[at].status.Recorded}
		a.Certificate, a.Signature = member.Sign(a.Text(w.Genesis))
		return a
	}
	for i, p := range slices.Backward(w.pages) {
		if p.Height > height {
			continue
		}
		signedAt := p.Height
		if i == len(w.pages)-1 || w.pages[i+1].Height > height {
			signedAt = height
		}
		seconded := attest(p, p.Height)
		seconded.Certificate, seconded.Signature = second.Sign(seconded.Text(w.Genesis))
		signatures = append(signatures, *seconded)
		signed, err := pagestore.NewSigned(attest(p, signedAt), p.encoded)
		w.must(err)
		if all.Add(signed); p.IsSnapshot {
			break
		}
	}
	run, err := all.Newest(func(*protocol.Attestation) (bool, error) { return true, nil })
	switch w.must(err); {
	case run == nil:
		return true
	case w.oneIn(10):
		w.counts.add("withheld pages")
		return false
	}
	w.must(pagestore.WriteSignatures(w.fs, dir, signatures))
	if w.must(run.Write(w.fs, dir)); w.oneIn(10) {
		w.counts.add("damaged pages")
		w.damage(filepath.Join(dir, pagestore.Dir))
		return false
	}
	w.booked = max(w.booked, height)
	return true
}

// putBlocks writes a chain's blocks up to tip, and a checkpoint of one up to final. It reports whether the directory alone
// gives them back.
func (w *wreck) putBlocks(dir string, chain int, final, tip *sealed, isOwn bool) (isIntact bool) {
	saved, first := final.at(promise.BlockNumber(w.Uint64N(uint64(final.number())+1))), promise.BlockNumber(0)
	if !tip.has(saved) {
		saved = saved.at(0)
	}
	if w.oneIn(3) && (chain != evmChain || w.oneIn(5)) {
		first = promise.BlockNumber(w.Uint64N(uint64(saved.number()) + 1))
		w.counts.add("pruned chains")
	}
	w.must(disk.MakeDir(w.fs, dir))
	if saved.number() > 0 {
		write := func(out io.Writer) error { return w.trees[chain].writeCheckpoint(saved, out) }
		w.must(disk.WriteFileOn(w.fs, filepath.Join(dir, copies.CheckpointFile), write))
	}
	blocks, options := tip.after(first), disk.Options{FS: w.fs, KeepHoles: true, Urgent: true, SegmentBytes: 32 << 10}
	if isOwn {
		log, err := disk.Open(filepath.Join(dir, store.LogDir), options)
		w.must(err)
		var open [][]byte
		if tip.number() > final.number() && tip.payment != nil && w.oneIn(2) {
			blocks, open = blocks[:len(blocks)-1], tip.records[:1]
		}
		for _, b := range blocks {
			for _, r := range b.records {
				w.must(log.Append(r))
			}
		}
		for _, r := range open {
			w.must(log.Append(r))
		}
		w.must(errors.Join(log.Sync(), log.Close()))
	} else {
		copied := blockstore.New(w.Config, filepath.Join(dir, copies.BlocksDir), options)
		for _, b := range blocks {
			w.must(copied.Add(blockstore.ID{Number: b.number(), Hash: b.hash}, b.records))
		}
		w.must(errors.Join(copied.Sync(), copied.Close()))
	}
	if w.oneIn(12) {
		w.counts.add("damaged chains")
		w.damage(dir)
		return false
	}
	if chain == evmChain && first > 0 {
		return false
	}
	for _, b := range blocks {
		w.surviving[b] = w.surviving[b] || !strings.HasPrefix(filepath.Base(dir), "old-")
	}
	return true
}

// damage overwrites a few bytes of one of the files below a directory. It spares the manifest, and the pages of other calls.
func (w *wreck) damage(dir string) {
	var paths []string
	var list func(dir string)
	list = func(dir string) {
		entries, err := w.fs.ReadDir(dir)
		w.must(err)
		for _, entry := range entries {
			switch path := filepath.Join(dir, entry.Name()); {
			case strings.HasPrefix(entry.Name(), pagestore.Dir) || strings.HasPrefix(entry.Name(), "manifest"):
			case entry.IsDir():
				list(path)
			default:
				paths = append(paths, path)
			}
		}
	}
	if list(dir); len(paths) == 0 {
		return
	}
	path := paths[w.IntN(len(paths))]
	content, err := readFile(w.fs, path)
	w.must(err)
	for len(content) > 0 && content[len(content)-1] == 0 {
		content = content[:len(content)-1]
	}
	f, err := w.fs.OpenFile(path, os.O_WRONLY)
	w.must(err)
	_, err = f.WriteAt([]byte("damage"), w.Int64N(int64(len(content))+1))
	w.must(errors.Join(err, f.Sync(), f.Close()))
}
