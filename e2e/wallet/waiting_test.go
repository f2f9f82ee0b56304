package wallet

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/big"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/keelhaul/keelhaul/e2e/harness"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/testing/devnet"
)

// TestABatchThatWaitsInTheBookKeepsItsOrderThroughAFailover sends a bundle for a later block, and behind it a wallet's
// transactions with a gap and a rival. The leader dies while all of them wait (G12).
// Guarantees: G12.
func TestABatchThatWaitsInTheBookKeepsItsOrderThroughAFailover(t *testing.T) {
	t.Parallel()
	network := harness.Start(t, devnet.Options{})
	u := newUser(t, network)
	u.send(0)
	var txs []hexutil.Bytes
	for i, nonce := range []uint64{1, 3, 2, 3} {
		raw, _ := types.MustSignNewTx(u.key, u.signer, &types.LegacyTx{
			Nonce: nonce, To: &recipient, Value: big.NewInt(int64(i)), Gas: 21_000, GasPrice: big.NewInt(1e9),
		}).MarshalBinary()
		txs = append(txs, raw)
	}
	var slots []struct{ ChainID, OpenBlock hexutil.Uint64 }
	must(t, jsonrpc.Call(t.Context(), network.Gateway(0), &slots, "keelhaul_slots"))
	first := slots[0].OpenBlock + 3
	batch := fmt.Sprintf(`[{"jsonrpc":"2.0","id":0,"method":"eth_sendBundle",`+
		`"params":[{"txs":["%s"],"blocks":[{"chainId":"%s","min":"%s"}]}]}`, txs[0], slots[0].ChainID, first)
	for i := 1; i < len(txs); i++ {
		batch += fmt.Sprintf(`,{"jsonrpc":"2.0","id":%d,"method":"eth_sendRawTransaction","params":["%s"]}`, i, txs[i])
	}

	killed := make(chan error, 1)
	time.AfterFunc(time.Second, func() {
		_, _, err := network.Inject(t.Context(), devnet.Fault{Do: "kill", Target: "leader"})
		killed <- err
	})
	response, err := http.Post(u.url, "application/json", strings.NewReader(batch+"]"))
	must(t, errors.Join(err, <-killed))
	defer response.Body.Close()
	var answers []struct {
		ID    int
		Error *jsonrpc.Error
	}
	if err := json.NewDecoder(response.Body).Decode(&answers); err != nil || len(answers) != len(txs) {
		t.Fatalf("%d answers: %v", len(answers), err)
	}
	for _, answer := range answers {
		isRival := answer.ID == 3
		if isRival != (answer.Error != nil) || isRival && !errors.Is(answer.Error, refusal.NonceTooLow) {
			t.Fatalf("call %d got %+v", answer.ID, answer.Error)
		}
	}
	for i, raw := range txs[:3] {
		if block := u.final(crypto.Keccak256Hash(raw)).BlockNumber; block.Uint64() < uint64(first) {
			t.Errorf("transaction %d is in block %d, before block %d", i, block, first)
		}
	}
}

// TestAWalletCancelsARequestThatWaitsForItsBlock sends a bundle for a later block, and behind it in the same batch a dearer
// transaction with its nonce. The batch is answered before that block opens, and only the second transaction lands.
func TestAWalletCancelsARequestThatWaitsForItsBlock(t *testing.T) {
	t.Parallel()
	network := harness.Start(t, devnet.Options{})
	u := newUser(t, network)
	u.send(0)
	sign := func(price int64) hexutil.Bytes {
		raw, err := types.MustSignNewTx(u.key, u.signer, &types.LegacyTx{Nonce: 1, To: &recipient, Gas: 21_000, GasPrice: big.NewInt(price)}).MarshalBinary()
		must(t, err)
		return raw
	}
	old, cancellation := sign(1e9), sign(11e8)
	var slots []struct{ ChainID, OpenBlock hexutil.Uint64 }
	must(t, jsonrpc.Call(t.Context(), network.Gateway(0), &slots, "keelhaul_slots"))
	first := slots[0].OpenBlock + 4
	batch := fmt.Sprintf(`[{"jsonrpc":"2.0","id":0,"method":"eth_sendBundle","params":[{"txs":["%s"],"blocks":[{"chainId":"%s","min":"%s"}]}]},`+
		`{"jsonrpc":"2.0","id":1,"method":"eth_sendRawTransaction","params":["%s"]}]`, old, slots[0].ChainID, first, cancellation)
	response, err := http.Post(u.url, "application/json", strings.NewReader(batch))
	must(t, err)
	defer response.Body.Close()
	var answers []struct {
		ID    int
		Error *jsonrpc.Error
	}
	if err := json.NewDecoder(response.Body).Decode(&answers); err != nil || len(answers) != 2 {
		t.Fatalf("%d answers: %v", len(answers), err)
	}
	for _, answer := range answers {
		if isOld := answer.ID == 0; isOld != (answer.Error != nil) || isOld && !errors.Is(answer.Error, refusal.NonceTooLow) {
			t.Fatalf("call %d got %+v", answer.ID, answer.Error)
		}
	}
	if must(t, jsonrpc.Call(t.Context(), network.Gateway(0), &slots, "keelhaul_slots")); slots[0].OpenBlock >= first {
		t.Errorf("the loser was answered only when block %d had opened", first)
	}
	u.final(crypto.Keccak256Hash(cancellation))
	for hash, want := range map[common.Hash]string{crypto.Keccak256Hash(old): "none", crypto.Keccak256Hash(cancellation): "included final"} {
		var status struct{ Stage string }
		must(t, jsonrpc.Call(t.Context(), network.Gateway(1), &status, "keelhaul_getTransactionStatus", hash, map[string]bool{"exact": true}))
		if !slices.Contains(strings.Fields(want), status.Stage) {
			t.Errorf("the stage is %q, and not %s", status.Stage, want)
		}
	}
}
