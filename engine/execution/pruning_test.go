package execution

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/rawdb"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/keelhaul/keelhaul/engine/pruning"
	"github.com/keelhaul/keelhaul/engine/statecopy"
	"github.com/keelhaul/keelhaul/engine/triewalk"
	"github.com/keelhaul/keelhaul/internal/core/evm/engineapi"
)

// clock deploys a contract whose every call stores 1 plus the block's number modulo 3. So its storage's nodes keep coming back.
const clock = "69" + "6003430660010160" + "0055" + "5f52600a6016f3"

// storeOldestHash stores the oldest hash that BLOCKHASH can see.
const storeOldestHash = "610100430340" + "5f55"

func (r *rig) head() uint64 { return r.chain.CurrentBlock().Number.Uint64() }

// sealUntil seals blocks that call a contract, until a condition is met.
func (r *rig) sealUntil(contract common.Address, isMet func() bool) {
	for !isMet() {
		if r.seal(r.block(r.head()+1, r.call(&contract, ""))); r.head() > 5000 {
			r.t.Fatal("the engine prunes too little")
		}
	}
}

// awaitPruned waits for the work in the background.
func (r *rig) awaitPruned(what string, isGone func() bool) {
	for began := time.Now(); !isGone(); time.Sleep(time.Millisecond) {
		if time.Since(began) > time.Minute {
			r.t.Fatalf("%s is still there", what)
		}
	}
}

func (r *rig) walk(number uint64) error {
	return triewalk.State(r.t.Context(), r.chain.TrieDB(), r.judge.GetHeaderByNumber(number).Root, triewalk.Visitor{})
}

// Guarantees: G42.
func TestOldStatesAndBlocksArePrunedAndAllOthersStayWhole(t *testing.T) {
	r := newRig(t)
	r.retain = engineapi.Retention{FirstBlock: 1 << 30, SpareBytes: 1}
	creation, contract := r.run(clock)
	failing, _ := r.run("5f5ffd")
	r.seal(r.block(1, creation, failing))
	want(t, "whether a failure is stored", must(r.disk.Has(pruning.FailuresKey(1))), true)
	r.sealUntil(contract, func() bool { return r.pruner.Kept().Blocks > pruning.VisibleHashes+10 })
	r.retain = engineapi.Retention{}
	kept := r.pruner.Kept()
	want(t, "whether enough states are kept", r.head()-kept.States >= engineapi.KeptStates, true)
	r.awaitPruned("an old state", func() bool {
		left := 0
		for number := uint64(1); number < kept.States; number++ {
			if rawdb.HasLegacyTrieNode(r.disk, r.judge.GetHeaderByNumber(number).Root) {
				left++
			}
		}
		return left <= 2 // The filter may spare some.
	})
	old := r.judge.GetBlockByNumber(5)
	r.awaitPruned("an old block", func() bool { return !rawdb.HasBody(r.disk, old.Hash(), 5) })
	want(t, "whether its receipts are left", rawdb.HasReceipts(r.disk, old.Hash(), 5), false)
	want(t, "whether an older failure is left", must(r.disk.Has(pruning.FailuresKey(1))), false)
	want(t, "its entry in the index", rawdb.ReadTxLookupEntry(r.disk, old.Transactions()[0].Hash()), nil)
	r.pruner.Close()
	for number := kept.States; number <= r.head(); number++ {
		want(t, fmt.Sprint("the error of state ", number), r.walk(number), nil)
	}
	want(t, "what a restart finds", must(pruning.Open(r.chain, r.disk)).Kept(), kept)

	// The oldest kept state can be built on, with all hashes that it can see, and no older one can.
	sealOn := func(parent uint64) error {
		r.nonce = must(r.judge.StateAt(r.judge.GetHeaderByNumber(parent).Root, common.Big0, 0)).GetNonce(alice)
		leg, _ := r.run(storeOldestHash)
		return r.Seal(&engineapi.Order{Block: r.block(parent+1, leg), Parent: r.judge.GetCanonicalHash(parent)}, new(engineapi.Sealed))
	}
	want(t, "the error on a pruned state", fmt.Sprint(sealOn(kept.States-1)), "the engine keeps no state of the block's parent")
	want(t, "the error on the oldest state", sealOn(kept.States), nil)
	must(r.judge.InsertChain(types.Blocks{r.chain.GetBlockByNumber(kept.States + 1)}))
}

func TestTheStateOfTheFinalBlockOutlastsAnOutageOfSettlement(t *testing.T) {
	r := newRig(t)
	creation, contract := r.run(clock)
	r.seal(r.block(1, creation))
	r.retain = engineapi.Retention{SpareBytes: 1, FinalEnd: 2}
	r.sealUntil(contract, func() bool { return r.head() > 3*engineapi.KeptStates })
	want(t, "the first state", r.pruner.Kept().States, 0)
	r.retain.FinalEnd = r.head()
	r.sealUntil(contract, func() bool { return r.pruner.Kept().States > 0 })
}

func TestACycleEndsIfItsBaseIsReplaced(t *testing.T) {
	r := newRig(t)
	creation, contract := r.run(clock)
	r.seal(r.block(1, creation, r.call(&bob, "")))
	r.retain = engineapi.Retention{SpareBytes: 1}
	r.seal(paying(r.block(2), bob)) // The base lacks Bob's old account, which the chain returns to.
	must(r.chain.SetCanonical(r.chain.GetBlockByNumber(1)))
	r.sealUntil(contract, func() bool { return r.pruner.Kept().States > 0 })
	r.awaitPruned("the first state", func() bool { return r.walk(1) != nil })
	want(t, "whether the base is a later block", r.pruner.Kept().States > 2, true)
}

// copied returns a rig with contracts, and a copy of its state.
func copied(t *testing.T, blocks uint64) (*rig, []byte) {
	r := newRig(t)
	first, contract := r.run(clock)
	second, _ := r.run(clock)
	filled, _ := r.run("60145b80805560019003806002575f") // It leaves 20 slots.
	r.seal(r.block(1, first, second, filled))
	r.sealUntil(contract, func() bool { return r.head() >= blocks })
	var state bytes.Buffer
	want(t, "the error", statecopy.Export(t.Context(), r.disk, r.chain.TrieDB(), r.chain.CurrentBlock().Hash(), &state), nil)
	return r, state.Bytes()
}

// Guarantees: G56.
func TestAnEngineGoesOnFromACopy(t *testing.T) {
	r, state := copied(t, 300)
	db := rawdb.NewMemoryDatabase()
	want(t, "the head", must(statecopy.Import(db, firstBlock(t), bytes.NewReader(state))).Hash(), r.chain.CurrentBlock().Hash())
	r.start(db)
	want(t, "what is kept", r.pruner.Kept(), engineapi.Kept{Blocks: 300, States: 300})
	var again bytes.Buffer
	want(t, "the error", statecopy.Export(t.Context(), db, r.chain.TrieDB(), r.chain.CurrentBlock().Hash(), &again), nil)
	want(t, "whether its copy is the same", bytes.Equal(again.Bytes(), state), true)
	leg, contract := r.run(storeOldestHash)
	r.seal(r.block(301, leg))
	want(t, "the oldest hash", must(r.chain.State()).GetState(contract, common.Hash{}), r.judge.GetCanonicalHash(45))
}

func TestNoCutOrAlteredCopyIsImported(t *testing.T) {
	_, state := copied(t, 2)
	genesis := firstBlock(t)
	genesis.Alloc = nil // That makes each try quicker.
	isRefused := func(state []byte) bool {
		_, err := statecopy.Import(rawdb.NewMemoryDatabase(), genesis, bytes.NewReader(state))
		return err != nil
	}
	want(t, "whether the copy is refused", isRefused(state), false)
	want(t, "whether a longer one is", isRefused(append(slices.Clone(state), 0)), true)
	for at := 0; at < len(state); at += 1 + len(state)/500 {
		altered := slices.Clone(state)
		altered[at] ^= 1 << (at % 8)
		if !isRefused(state[:at]) || !isRefused(altered) {
			t.Fatalf("a copy that ends or differs at byte %d of %d is imported", at, len(state))
		}
	}
}
