package recovery

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/BurntSushi/toml"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/keelhaul/keelhaul/internal/core/accounts"
	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/ethtx/txtest"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/anchor"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/platform/disk/memfs"
	"github.com/keelhaul/keelhaul/internal/platform/manifest"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/rules"
	"github.com/keelhaul/keelhaul/internal/record/rules/rulestest"
	"github.com/keelhaul/keelhaul/internal/record/verdictstore"
	"github.com/keelhaul/keelhaul/internal/rollup/blockstore"
	"github.com/keelhaul/keelhaul/internal/settlement"
	"github.com/keelhaul/keelhaul/promise"
)

// height is where the record of a world ends. Each block has two promises, and a block of Ferrow that keeps the first.
const height = 20

var members = []string{"settlement-1", "settlement-2", "settlement-3"}

// A world is the history of a small network, and a disk onto which a test puts what has survived of it.
type world struct {
	*rulestest.Game
	t      *testing.T
	fs     *memfs.FS
	root   string
	states [][]byte   // the checkpoint after each block
	ferrow [][][]byte // the log records of each block, and of one that is not final
}

func newWorld(t *testing.T, members ...string) *world {
	return worldOf(t, rulestest.SmallGame(t), members)
}

func worldOf(t *testing.T, game *rulestest.Game, members []string) *world {
	w := &world{Game: game, t: t, fs: memfs.New(), root: t.TempDir()}
	g, table := w.Config, accounts.New(w.Config.Funding())
	for nonce := range uint64(height + 1) {
		raw, err := txtest.Transfer(g.Chains[0].ChainID, nonce).MarshalBinary()
		w.must(err)
		var tx ethtx.Tx
		w.must(tx.Parse(raw))
		hash := crypto.Keccak256Hash(raw)
		_, debit := tx.Cost(g.Chains[0].BaseFee)
		table.Transfer(txtest.Sender, tx.To, &debit, &tx.Value)
		header := &w.Headers[0]
		*header = protocol.Header{
			ChainID: header.ChainID, Number: header.Number + 1, ParentHash: header.Hash(g),
			TxRoot: protocol.TxRoot([]common.Hash{hash}), StateDigest: table.Digest(), GasUsed: tx.Gas,
		}
		run := blockstore.Run{Start: protocol.Cursor{Block: header.Number}, Digest: table.Digest()}
		run.Legs = []blockstore.Leg{{Hash: hash, From: txtest.Sender, Raw: raw}}
		w.ferrow = append(w.ferrow, [][]byte{run.AppendTo(nil), blockstore.EncodeSeal(header, 1)})
		if w.states = append(w.states, w.Checkpoint()); nonce == height {
			break
		}
		for position := range promise.Position(2) {
			leg := promise.Leg{ChainID: header.ChainID, BlockNumber: header.Number, Position: position, TxHash: hash}
			w.AddStatement(w.Promise(1, nonce+5, leg))
		}
		w.Body.Rollups = []record.Rollup{{Header: *header, Hashes: hash[:]}}
		w.EndBlock()
	}
	network := &config.Network{Genesis: g, Topology: config.Topology{Tuning: config.DefaultTuning()}}
	network.Nodes = []config.Node{
		{Name: "sequencer", Role: config.Sequencer}, {Name: "oracle", Role: config.Oracle}, {Name: "gateway", Role: config.Gateway},
		{Name: g.Chains[0].Name, Role: config.ChainRole}, {Name: g.Chains[1].Name, Role: config.ChainRole},
	}
	for _, name := range members {
		network.Nodes = append(network.Nodes, config.Node{Name: name, Role: config.Settlement})
	}
	for i := range network.Nodes {
		network.Nodes[i].HTTP, network.Nodes[i].Peer = fmt.Sprint("host:", 100+i), fmt.Sprint("host:", 150+i)
	}
	topology, err := network.TopologyText(network)
	w.must(err)
	w.must(writeFile(w.fs, w.path(configDir, config.TopologyFile), topology))
	w.must(writeFile(w.fs, w.path(configDir, config.GenesisFile), network.GenesisText()))
	w.must(writeFile(w.fs, w.path(configDir, keysDir, "sequencer.signer"), []byte("the old key")))
	return w
}

func (w *world) must(err error) {
	w.t.Helper()
	rulestest.Must(w.t, err)
}

func (w *world) path(names ...string) string { return filepath.Join(w.root, filepath.Join(names...)) }

// on returns the world with another disk.
func (w world) on(fs *memfs.FS) *world {
	w.fs = fs
	return &w
}

func (w *world) read(names ...string) []byte {
	content, err := readFile(w.fs, w.path(names...))
	w.must(err)
	return content
}

// network loads the configuration.
func (w *world) network() *config.Network {
	n := &config.Network{Dir: w.path(configDir)}
	w.must(json.Unmarshal(w.read(configDir, config.GenesisFile), &n.Genesis))
	w.must(toml.Unmarshal(w.read(configDir, config.TopologyFile), &n.Topology))
	if n.Genesis.Succession != nil {
		w.must(n.Genesis.Succession.SetInheritance(w.read(configDir, config.InheritanceFile)))
	}
	return n
}

// claim makes a node's data directory.
func (w *world) claim(name string) string {
	dir, network := w.path(dataDir, name), w.network()
	node, _ := network.Node(name)
	w.must(disk.MakeDir(w.fs, dir))
	w.must(manifest.Of(network, node).Write(w.fs, dir))
	return dir
}

// putRecord gives members or oracles the disks that they had after a block, without the blocks before the look-back.
func (w *world) putRecord(last uint64, names ...string) {
	state, err := rules.Restore(w.Config, w.states[last])
	w.must(err)
	for _, name := range names {
		dir := w.claim(name)
		w.must(verdictstore.Create(w.fs, dir, state, func(put func(*record.Block, *record.BlockVerdicts) error) error {
			for i := state.OldestNeeded() - 1; i < last; i++ {
				w.must(put(w.Blocks[i], w.Verdicts[i]))
			}
			return nil
		}))
		if name != "oracle" {
			w.must((&settlement.Founding{Genesis: w.Config, End: state}).Write(w.fs, dir))
		}
	}
}

// putFerrow gives Ferrow its disk, with some sealed blocks and the legs of the next. The other chain is idle.
func (w *world) putFerrow(sealed int) {
	log, err := disk.Open(filepath.Join(w.claim("ferrow"), "blocks"), disk.Options{FS: w.fs, KeepHoles: true})
	w.must(err)
	for _, record := range append(slices.Concat(w.ferrow[:sealed]...), w.ferrow[sealed][0]) {
		w.must(log.Append(record))
	}
	idle, err := disk.Open(filepath.Join(w.claim(w.Config.Chains[1].Name), "blocks"), disk.Options{FS: w.fs})
	w.must(err)
	w.must(errors.Join(log.Sync(), log.Close(), idle.Close()))
}

func (w *world) putAnchors(names ...string) { w.putAnchorsAt(height, names...) }

func (w *world) putAnchorsAt(last uint64, names ...string) {
	for _, name := range names {
		w.must(disk.MakeDir(w.fs, "/elsewhere"))
		a, err := anchor.Open(w.fs, anchor.Path(w.path("anchors"), w.Genesis, name), "/elsewhere")
		w.must(err)
		a.Stamp = anchor.StampOf(w.network(), name)
		w.must(a.Advance(anchor.Point{Height: last, Hash: w.Blocks[last-1].Hash}))
	}
}

func (w *world) putArchive() { w.putArchiveOf(1, height) }

func (w *world) putArchiveOf(first, last uint64) {
	w.must(disk.MakeDir(w.fs, w.path("archive")))
	w.must(disk.WriteFileOn(w.fs, w.path("archive", fmt.Sprintf("%012d-%012d.blocks", first, last)), func(out io.Writer) error {
		for _, b := range w.Blocks[first-1 : last] {
			w.must(record.WriteChunk(out, b.Bytes))
		}
		return nil
	}))
}

// files returns the hash of every file below a directory, by its path.
func (w *world) files(dir string) map[string][32]byte {
	files := map[string][32]byte{}
	entries, err := w.fs.ReadDir(w.path(dir))
	w.must(err)
	for _, entry := range entries {
		if path := filepath.Join(dir, entry.Name()); entry.IsDir() {
			maps.Copy(files, w.files(path))
		} else {
			files[path] = sha256.Sum256(w.read(path))
		}
	}
	return files
}

// damage overwrites a part of a settlement block on a node's disk.
func (w *world) damage(name string, number uint64) { w.damageAt(name, number, 100) }

func (w *world) damageAt(name string, number uint64, offset int64) {
	for path := range w.files(filepath.Join(dataDir, name)) {
		if at := bytes.Index(w.read(path), w.Blocks[number-1].Bytes); at >= 0 {
			f, err := w.fs.OpenFile(w.path(path), os.O_WRONLY)
			w.must(err)
			_, err = f.WriteAt([]byte("damage"), int64(at)+offset)
			w.must(errors.Join(err, f.Sync(), f.Close()))
			return
		}
	}
	w.t.Fatalf("%s lacks block %d", name, number)
}

func (w *world) plan(choices Choices) *Plan {
	survey, err := Inspect(Sources{FS: w.fs, Network: w.network(), Dirs: []string{w.root}})
	w.must(err)
	choices.Now, choices.Random = cmp.Or(choices.Now, time.UnixMilli(w.Config.TimeMs)), rand.NewChaCha8([32]byte{})
	choices.InPlace = true
	plan, err := survey.Plan(w.t.Context(), choices)
	w.must(err)
	return plan
}

// recover does what the command does.
func (w *world) recover(choices Choices) error {
	if wasPending, err := Resume(w.fs, w.root); wasPending || err != nil {
		return err
	}
	plan := w.plan(choices)
	defer plan.record.Close()
	return plan.Apply(w.t.Context(), w.root)
}
