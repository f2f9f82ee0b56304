package chain

import (
	"bytes"
	"math/big"
	"math/rand/v2"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/keelhaul/keelhaul/internal/core/accounts"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/promise"
)

func TestAccountsAreReadable128BlocksBackAlsoAfterARestart(t *testing.T) {
	const blocks = accountDepth + 4
	s := serve(t, newReadyRig(t))
	addresses := []common.Address{alice.address, bob.address, carol, {9}}
	random := rand.New(rand.NewPCG(1, 2))
	nonces := map[common.Address]uint64{}
	var after [blocks + 1][]accounts.Account
	for number := promise.BlockNumber(1); number <= blocks; number++ {
		// Most blocks are empty. In the others, addresses fall on both sides of maxPositionsOfAddress.
		for position := range promise.Position([]int{0, 0, 0, 0, 0, 3, 0, 20}[number%8]) {
			sender := []wallet{alice, bob}[random.IntN(2)]
			var raw []byte // Position 1 is void.
			if position != 1 {
				raw = sender.pay(nonces[sender.address], func(tx *types.DynamicFeeTx) {
					tx.To, tx.Value = &addresses[random.IntN(3)], big.NewInt(random.Int64N(1e18))
				})
				nonces[sender.address]++
			}
			s.legs(number, position, raw)
		}
		for _, address := range addresses {
			after[number] = append(after[number], s.state.accounts.Get(address))
		}
		s.seal()
		s.settlementStatus(number, number)
	}
	check := func() {
		t.Helper()
		for number := hexutil.Uint64(blocks - accountDepth); number <= blocks; number++ {
			for i, address := range addresses {
				account := after[number][i]
				want(t, "the balance at "+number.String(), call[string](s, "eth_getBalance", address, number), account.Balance.Hex())
				nonce := call[hexutil.Uint64](s, "eth_getTransactionCount", address, number)
				want(t, "the nonce at "+number.String(), uint64(nonce), account.Nonce)
			}
		}
		s.wantRefusal(refusal.Pruned, "eth_getBalance", carol, hexutil.Uint64(blocks-accountDepth-1))
	}
	check()

	var checkpoint bytes.Buffer
	want(t, "error", s.state.Checkpoint(s.Next()).Write(&checkpoint), nil)
	restarted, err := s.restore(checkpoint.Bytes())
	want(t, "error", err, nil)
	want(t, "the blocks in memory", len(restarted.sealed), 1)
	restarted.shown = blocks
	s.Chain.state = restarted
	s.api.addressIndexes.indexes = nil
	check()
}

func TestAddressIndexesAreBoundedAndAFailureIsNotKept(t *testing.T) {
	var cache addressIndexCache
	_, err := cache.of(t.Context(), 0, func() (*addressIndex, error) { return nil, refusal.Pruned })
	want(t, "error", err, error(refusal.Pruned))
	for number := range promise.BlockNumber(3 * accountDepth) {
		_, err := cache.of(t.Context(), number, func() (*addressIndex, error) { return new(addressIndex), nil })
		want(t, "error", err, nil)
	}
	want(t, "the indexes kept", len(cache.indexes), accountDepth)
}
