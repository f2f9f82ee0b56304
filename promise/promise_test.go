package promise_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"math/bits"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"
	"pgregory.net/rapid"

	"github.com/keelhaul/keelhaul/internal/testing/fuzztest"
	"github.com/keelhaul/keelhaul/promise"
)

type vectors struct {
	Domain         promise.Domain
	Signers        []common.Address
	Valid, Invalid []struct {
		Why                      string
		Txs                      []hexutil.Bytes
		PromiseHash, BatchDigest common.Hash
		Receipt                  json.RawMessage
	}
}

func loadVectors(t testing.TB) (v vectors) {
	text, err := os.ReadFile("testdata/receipts.json")
	if err == nil {
		err = json.Unmarshal(text, &v)
	}
	if err != nil || len(v.Valid) == 0 || len(v.Invalid) == 0 {
		t.Fatalf("no vectors: %v", err)
	}
	return v
}

func decode(t *testing.T, text []byte) *promise.Receipt {
	t.Helper()
	r := new(promise.Receipt)
	if err := json.Unmarshal(text, r); err != nil {
		t.Fatal(err)
	}
	return r
}

// Guarantees: G7.
func TestValidVectors(t *testing.T) {
	v := loadVectors(t)
	for i, vector := range v.Valid {
		r := decode(t, vector.Receipt)
		if err := r.Verify(v.Domain, v.Signers); err != nil {
			t.Errorf("vector %d: %v", i, err)
		}
		var hashes []common.Hash
		for _, tx := range vector.Txs {
			hashes = append(hashes, crypto.Keccak256Hash(tx))
		}
		got := []common.Hash{r.Promise.Hash(), v.Domain.Digest(r.Batch), promise.RequestID(hashes, common.Hash{})}
		want := []common.Hash{vector.PromiseHash, vector.BatchDigest, r.Promise.RequestID}
		if !slices.Equal(got, want) {
			t.Errorf("vector %d: hash, digest and request id are %v, want %v", i, got, want)
		}
		if got, want := r.AppendJSON(nil), bytes.Join(bytes.Fields(vector.Receipt), nil); !bytes.Equal(got, want) {
			t.Errorf("vector %d is written as\n%s, want\n%s", i, got, want)
		}
	}
}

// Guarantees: G7.
func TestInvalidVectors(t *testing.T) {
	v := loadVectors(t)
	for _, vector := range v.Invalid {
		if err := decode(t, vector.Receipt).Verify(v.Domain, v.Signers); !errors.Is(err, promise.ErrInvalidReceipt) {
			t.Errorf("%s, but Verify returns %v", vector.Why, err)
		}
	}
}

func TestTreeAgreesWithVectors(t *testing.T) {
	batch := loadVectors(t).Valid[:3]
	tree := promise.NewTree([]common.Hash{batch[0].PromiseHash, batch[1].PromiseHash, batch[2].PromiseHash})
	for i, vector := range batch {
		if r := decode(t, vector.Receipt); tree.Root() != r.Batch.Root || !slices.Equal(tree.Proof(i, 3), r.Proof) {
			t.Errorf("leaf %d has root %v and proof %v", i, tree.Root(), tree.Proof(i, 3))
		}
	}
}

func TestHashAllAgreesWithHash(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		promises := rapid.SliceOfN(rapid.Make[promise.Promise](), 0, 40).Draw(t, "promises")
		hashes := promise.HashAll(promises)
		for i := range promises {
			if want := promises[i].Hash(); hashes[i] != want {
				t.Fatalf("promise %d has hash %v, want %v", i, hashes[i], want)
			}
		}
	})
}

func BenchmarkTreeOf64(b *testing.B) {
	promises := slices.Repeat([]promise.Promise{{Legs: make([]promise.Leg, 1)}}, 64)
	for b.Loop() {
		promise.NewTree(promise.HashAll(promises))
	}
}

func TestEveryLeafAndNothingElseLeadsToTheRoot(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		leaves := make([]common.Hash, rapid.IntRange(1, 300).Draw(t, "leaves"))
		for i := range leaves {
			leaves[i] = crypto.Keccak256Hash([]byte{byte(i), byte(i >> 8)})
		}
		tree := promise.NewTree(leaves)
		outsider := rapid.Make[common.Hash]().Draw(t, "outsider")
		if len(tree) != promise.TreeSize(len(leaves)) {
			t.Fatalf("the tree has %d nodes, and TreeSize is %d", len(tree), promise.TreeSize(len(leaves)))
		}
		for i, leaf := range leaves {
			proof := tree.Proof(i, len(leaves))
			isShort := len(proof) <= bits.Len(uint(len(leaves)-1))
			provesLeaf := promise.ProcessProof(leaf, proof) == tree.Root()
			provesOutsider := promise.ProcessProof(outsider, proof) == tree.Root()
			if !isShort || !provesLeaf || provesOutsider {
				t.Fatalf("leaf %d has proof %v", i, proof)
			}
		}
	})
}

func TestSignedReceiptSurvivesJSONButNoChange(t *testing.T) {
	key, _ := crypto.GenerateKey()
	signers := []common.Address{crypto.PubkeyToAddress(key.PublicKey)}
	rapid.Check(t, func(t *rapid.T) {
		domain := rapid.Make[promise.Domain]().Draw(t, "domain")
		p := rapid.Make[promise.Promise]().Draw(t, "promise")
		p.Legs = rapid.SliceOfN(rapid.Make[promise.Leg](), 1, promise.MaxLegs).Draw(t, "legs")
		tree := promise.NewTree([]common.Hash{p.Hash(), {1}})
		batch := promise.Batch{Epoch: 7, FirstSequence: p.Sequence, Count: 2, Root: tree.Root()}
		signed := promise.Receipt{Promise: p, Proof: tree.Proof(0, 2), Batch: batch}
		signed.Signature, _ = domain.Sign(signed.Batch, key)

		var read promise.Receipt
		text := signed.AppendJSON(nil)
		err := json.Unmarshal(text, &read)
		if err != nil || !reflect.DeepEqual(read, signed) || read.Verify(domain, signers) != nil {
			t.Fatalf("%s is read as %+v, %v", text, read, err)
		}
		at := rapid.IntRange(0, len(text)-1).Draw(t, "at")
		differs := func(b byte) bool { return b != text[at] }
		text[at] = rapid.SampledFrom([]byte("0123456789abcdef")).Filter(differs).Draw(t, "digit")
		if json.Unmarshal(text, &read) == nil && read.Verify(domain, signers) == nil {
			t.Fatalf("it verifies with byte %d changed: %s", at, text)
		}
	})
}

func TestMalformedJSON(t *testing.T) {
	good := string(decode(t, loadVectors(t).Valid[0].Receipt).AppendJSON(nil))
	for _, change := range [][2]string{
		{good, `null`}, {good, `[]`}, {good, `{}`},
		{`"0x64"`, `100`}, {`"0x64"`, `"0x064"`}, {`"0x64"`, `""`}, {`"0x64"`, `"0x10000000000000000"`},
		{`"position":"0x0"`, `"position":"0x100000000"`}, {`"count":"0x3"`, `"count":"0x100000003"`},
		{`"penalty":"0x`, `"penalty":"`}, {`"root":"0x5e`, `"root":"0x`}, {`"root":"0x5e`, `"root":"0xzz`},
		{`"proof"`, `"poof"`}, {`"legs":[`, `"legs":[` + strings.Repeat("{},", promise.MaxLegs)},
	} {
		text := strings.Replace(good, change[0], change[1], 1)
		if err := new(promise.Receipt).UnmarshalJSON([]byte(text)); !errors.Is(err, promise.ErrInvalidReceipt) {
			t.Errorf("with %.40s: %v", change[1], err)
		}
	}
}

func FuzzReceipt(f *testing.F) {
	v := loadVectors(f)
	genuine := map[common.Hash]bool{}
	for _, vector := range slices.Concat(v.Valid, v.Invalid) {
		f.Add([]byte(vector.Receipt))
		genuine[vector.PromiseHash] = true
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		r := new(promise.Receipt)
		var err error
		fuzztest.LimitAllocations(t, text, func() { err = r.UnmarshalJSON(text) })
		if err != nil {
			return
		}
		if again := decode(t, r.AppendJSON(nil)); !reflect.DeepEqual(again, r) {
			t.Fatalf("%+v became %+v", r, again)
		}
		if r.Verify(v.Domain, v.Signers) == nil && !genuine[r.Promise.Hash()] {
			t.Fatalf("a forgery verifies: %s", text)
		}
	})
}
