package execution

import (
	"errors"
	"sync/atomic"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/rawdb"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/ethdb"
)

// Guarantees: G24.
func TestASealRefusesAValueThatItsParentDoesNotHave(t *testing.T) {
	counter := crypto.CreateAddress(alice, 0)
	for name, lose := range map[string]func(ethdb.Database){
		"an account": func(db ethdb.Database) { rawdb.DeleteAccountSnapshot(db, crypto.Keccak256Hash(bob[:])) },
		"a slot": func(db ethdb.Database) {
			rawdb.DeleteStorageSnapshot(db, crypto.Keccak256Hash(counter[:]), crypto.Keccak256Hash(common.Hash{}.Bytes()))
		},
	} {
		t.Run(name, func(t *testing.T) {
			r, db := newRig(t), rawdb.NewMemoryDatabase()
			r.flatCacheMiB = 1
			r.start(db)
			r.seal(r.block(1, r.call(nil, "66"+"5f546001015f55"+"5f5260076019f3"), r.call(&counter, ""), r.call(&bob, "")))
			r.chain.Stop()
			lose(db)
			r.start(db)
			var reported error
			r.OnDamage = func(err error) { reported = err }
			_, err := r.trySeal(r.block(2, r.call(&counter, ""), r.call(&bob, "")))
			want(t, "whether the seal has failed, and has told of damage", errors.Is(err, errOldValue) && reported == err, true)
			want(t, "the head", r.chain.CurrentBlock().Number.Uint64(), 1)
		})
	}
}

// Guarantees: G24.
func TestATrieNodeThatTheCommitMissesIsDamage(t *testing.T) {
	counter := crypto.CreateAddress(alice, 0)
	r, db := newRig(t), rawdb.NewMemoryDatabase()
	r.flatCacheMiB = 1
	r.start(db)
	r.seal(r.block(1, r.call(nil, "66"+"5f546001015f55"+"5f5260076019f3"), r.call(&counter, "")))
	r.chain.Stop()
	// Only the counter loses its trie. The library's workers race to note their errors if two accounts do.
	account, err := types.FullAccount(rawdb.ReadAccountSnapshot(db, crypto.Keccak256Hash(counter[:])))
	if err != nil {
		t.Fatal(err)
	}
	rawdb.DeleteLegacyTrieNode(db, account.Root)
	r.start(db)
	var first atomic.Pointer[error] // The program's OnDamage does not return, so the library never gets that error.
	r.OnDamage = func(err error) { first.CompareAndSwap(nil, &err) }
	_, err = r.trySeal(r.block(2, r.call(&counter, "")))
	if err == nil || first.Load() == nil {
		t.Fatalf("the seal has ended with %v, and has told of no damage", err)
	}
	want(t, "whether the read itself has told of the damage", errors.Is(*first.Load(), errLacksNode), true)
}
