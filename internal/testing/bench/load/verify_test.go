package load

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/testing/history"
	"github.com/keelhaul/keelhaul/promise"
)

func TestTheFirstReceiptOfABatchIsCheckedWithoutTheNodesAssembly(t *testing.T) {
	key, _ := crypto.GenerateKey()
	g := genesis.Default(time.Now())
	g.Signers = []common.Address{crypto.PubkeyToAddress(key.PublicKey)}
	k := &checker{Generator: &Generator{run: &history.Run{Genesis: g}}}
	good := promise.Receipt{Promise: promise.Promise{Sequence: 5, Legs: make([]promise.Leg, 1)}}
	good.Batch = promise.Batch{FirstSequence: 5, Count: 1, Root: good.Promise.Hash()}
	good.Signature, _ = k.domain.Sign(good.Batch, key)
	otherTerms, malformed := good, good
	otherTerms.Promise.Deadline++
	malformed.Signature[64] = 0
	if k.checkByLibrary(&good) != nil || k.checkByLibrary(&otherTerms) == nil || k.checkByLibrary(&malformed) == nil {
		t.Errorf("the checks give %v, %v and %v", k.checkByLibrary(&good), k.checkByLibrary(&otherTerms), k.checkByLibrary(&malformed))
	}
}
