package execution

import (
	"crypto/ecdsa"
	"encoding/json"
	"errors"
	"math/big"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/consensus/beacon"
	"github.com/ethereum/go-ethereum/consensus/ethash"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/rawdb"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/ethdb"
	"github.com/ethereum/go-ethereum/triedb"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/engine/pruning"
	"github.com/keelhaul/keelhaul/engine/statecopy"
	"github.com/keelhaul/keelhaul/internal/core/evm"
	"github.com/keelhaul/keelhaul/internal/core/evm/engineapi"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
)

var (
	aliceKey = crypto.ToECDSAUnsafe(crypto.Keccak256([]byte("alice")))
	alice    = crypto.PubkeyToAddress(aliceKey.PublicKey)
	bob      = common.Address{0xb0}
	carol    = common.Address{0xca}
)

// A rig is an engine on a database in memory. Its judge is a chain that executes each sealed block with the library's own code.
type rig struct {
	*Engine
	t       *testing.T
	disk    *faultyDB
	judge   *core.BlockChain
	nonce   uint64 // Alice's next
	certain int    // for each feed
	retain  engineapi.Retention
	// flatCacheMiB, unless it is 0, gives the next engine a flat copy of its state.
	flatCacheMiB int
}

// A faultyDB can fail one read of the state, and shows each write.
type faultyDB struct {
	ethdb.Database
	// readsLeft is counted down by each read of a trie's node or of code. The read that takes it to 0 fails.
	readsLeft  atomic.Int64
	afterWrite func()
}

func (db *faultyDB) Get(key []byte) ([]byte, error) {
	if isCode, _ := rawdb.IsCodeKey(key); (isCode || len(key) == common.HashLength) && db.readsLeft.Add(-1) == 0 {
		return nil, errors.New("input/output error")
	}
	return db.Database.Get(key)
}

func (db *faultyDB) NewBatch() ethdb.Batch { return shownBatch{db.Database.NewBatch(), db} }

type shownBatch struct {
	ethdb.Batch
	db *faultyDB
}

func (b shownBatch) Write() error {
	err := b.Batch.Write()
	if b.db.afterWrite != nil {
		b.db.afterWrite()
	}
	return err
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func firstBlock(t *testing.T) *statecopy.Genesis {
	g := genesis.Default(time.Unix(1_800_000_000, 0))
	g.Alloc = map[common.Address]*uint256.Int{alice: genesis.Ether(100)}
	g.Chains[0].UseEVM()
	var first statecopy.Genesis
	if err := json.Unmarshal(evm.GenesisFile(g, 0), &first); err != nil {
		t.Fatal(err)
	}
	return &first
}

func openChain(t *testing.T, db ethdb.Database, flatCacheMiB int) *core.BlockChain {
	// Without caches, every read reaches the database.
	config := &core.BlockChainConfig{ArchiveMode: true, StateScheme: rawdb.HashScheme, TxLookupLimit: -1}
	config.SnapshotLimit, config.SnapshotWait = flatCacheMiB, true
	chain := must(core.NewBlockChain(db, &firstBlock(t).Genesis, beacon.New(ethash.NewFaker()), config))
	t.Cleanup(chain.Stop)
	return chain
}

func newRig(t *testing.T) *rig {
	r := &rig{t: t, judge: openChain(t, rawdb.NewMemoryDatabase(), 0)}
	r.start(rawdb.NewMemoryDatabase())
	return r
}

// start gives the rig a new engine.
func (r *rig) start(db ethdb.Database) {
	r.disk = &faultyDB{Database: db}
	chain := openChain(r.t, r.disk, r.flatCacheMiB)
	r.Engine = New(chain, r.disk, must(pruning.Open(chain, r.disk)))
	r.tries = triedb.NewDatabase(r.disk, triedb.HashDefaults) // It has no cache either.
	r.t.Cleanup(r.pruner.Close)
	r.t.Cleanup(r.Start())
}

func sign(key *ecdsa.PrivateKey, chainID *big.Int, tx *types.LegacyTx) engineapi.Leg {
	raw := must(types.MustSignNewTx(key, types.LatestSignerForChainID(chainID), tx).MarshalBinary())
	return engineapi.Leg{From: crypto.PubkeyToAddress(key.PublicKey), Raw: raw}
}

// call returns Alice's next leg, which pays 1 wei. It is a creation if to is nil.
func (r *rig) call(to *common.Address, hexData string) engineapi.Leg {
	r.nonce++
	tx := &types.LegacyTx{Nonce: r.nonce - 1, To: to, Value: common.Big1, Gas: 500_000, GasPrice: big.NewInt(1e9), Data: common.FromHex(hexData)}
	return sign(aliceKey, r.chain.Config().ChainID, tx)
}

// run returns a leg that runs some code, and the address of the contract in whose storage it does so.
func (r *rig) run(hexCode string) (engineapi.Leg, common.Address) {
	address := crypto.CreateAddress(alice, r.nonce)
	return r.call(nil, hexCode), address
}

func (r *rig) block(number uint64, legs ...engineapi.Leg) engineapi.Block {
	at := engineapi.Context{Number: number, Time: r.chain.Genesis().Time() + 2*number, Coinbase: genesis.FeeVault}
	return engineapi.Block{Context: at, Legs: legs}
}

// paying returns a block that also pays an ether to an address.
func paying(b engineapi.Block, to common.Address) engineapi.Block {
	b.Payments = b.Payments.Append(to, genesis.Ether(1))
	return b
}

// feedOf names the blocks after the engine's head, as a node does that has fed the legs of its plan before.
func (r *rig) feedOf(blocks ...engineapi.Block) *engineapi.Feed {
	feed := &engineapi.Feed{Parent: r.chain.CurrentBlock().Hash(), Certain: r.certain}
	for _, b := range blocks {
		open := engineapi.OpenBlock{Block: b}
		last := r.plan.Load().block(b.Number)
		if last != nil && slices.EqualFunc(last.Legs, b.Legs[:min(len(b.Legs), len(last.Legs))], isSameLeg) {
			open.Kept, open.Legs = len(last.Legs), b.Legs[len(last.Legs):]
		}
		feed.Blocks = append(feed.Blocks, open)
	}
	return feed
}

func (r *rig) tryFeed(blocks ...engineapi.Block) error {
	if err := r.Feed(r.feedOf(blocks...), nil); err != nil {
		return err
	}
	version := r.plan.Load().version
	if err := r.await(r.t.Context(), func() bool { return r.followed >= version }); err != nil {
		return err
	}
	return r.Await(engineapi.None{}, nil)
}

func (r *rig) feed(blocks ...engineapi.Block) {
	r.t.Helper()
	if err := r.tryFeed(blocks...); err != nil {
		r.t.Fatal(err)
	}
}

// trySeal seals a block on the engine's head. If that succeeds, the judge must take the block.
func (r *rig) trySeal(b engineapi.Block) (sealed engineapi.Sealed, err error) {
	r.t.Helper()
	if err := r.Seal(&engineapi.Order{Block: b, Parent: r.chain.CurrentBlock().Hash(), Keep: r.retain}, &sealed); err != nil {
		return sealed, err
	}
	if _, err := r.judge.InsertChain(types.Blocks{r.chain.GetBlockByNumber(b.Number)}); err != nil {
		r.t.Fatalf("block %d is wrong: %v", b.Number, err)
	}
	return sealed, nil
}

func (r *rig) seal(b engineapi.Block) engineapi.Sealed {
	r.t.Helper()
	sealed, err := r.trySeal(b)
	if err != nil {
		r.t.Fatal(err)
	}
	return sealed
}

// stored returns the first slot of a contract at "pending".
func (r *rig) stored(address common.Address) common.Hash {
	return must(must(r.pendingState()).Storage(address, common.Hash{}))
}

func want[T comparable](t *testing.T, what string, got, wanted T) {
	t.Helper()
	if got != wanted {
		t.Errorf("%s is %v, and should be %v", what, got, wanted)
	}
}
