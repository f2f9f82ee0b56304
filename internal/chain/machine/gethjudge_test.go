package machine

import (
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"

	. "github.com/keelhaul/keelhaul/internal/chain/chaintest"
	"github.com/keelhaul/keelhaul/internal/chain/engine"
	"github.com/keelhaul/keelhaul/internal/chain/geth"
	"github.com/keelhaul/keelhaul/internal/core/evm"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/testing/gethtest"
	"github.com/keelhaul/keelhaul/promise"
)

// A judge is a stock geth that imports every block of the engine, and must then give the same answers.
type judge struct {
	t       testing.TB
	genesis *genesis.Genesis
	dir     string
	stock   *gethtest.Geth
	// sealedBy is the engine that has sealed the last block.
	sealedBy *gethtest.Geth
	// pending has the engine's answers at "pending" after all legs of a block.
	pending map[promise.BlockNumber][]stateRead
}

// A stateRead is a call whose last parameter, the block, is left out.
type stateRead struct {
	method string
	params []any
	answer string
}

func newJudge(t testing.TB, g *genesis.Genesis) *judge {
	j := &judge{t: t, genesis: g, dir: t.TempDir(), pending: map[promise.BlockNumber][]stateRead{}}
	j.stock = gethtest.StartStock(t, j.dir, g, 0)
	return j
}

func readsOf(addresses []common.Address) (reads []stateRead) {
	for _, a := range addresses {
		for _, method := range []string{"eth_getBalance", "eth_getTransactionCount", "eth_getCode"} {
			reads = append(reads, stateRead{method: method, params: []any{a}})
		}
		reads = append(reads, stateRead{method: "eth_getStorageAt", params: []any{a, "0x0"}})
	}
	return reads
}

func (j *judge) notePending(judged *gethtest.Geth, number promise.BlockNumber, addresses []common.Address) {
	for _, read := range readsOf(addresses) {
		answer, err := judged.ReadPending(j.t.Context(), read.method, append(read.params, "latest")...)
		Want(j.t, "error", err, nil)
		read.answer = string(answer)
		j.pending[number] = append(j.pending[number], read)
	}
}

func (j *judge) answer(of *gethtest.Geth, method string, params ...any) string {
	var result json.RawMessage
	if err := of.Call(j.t.Context(), &result, method, params...); err != nil {
		j.t.Fatal(err)
	}
	return string(result)
}

// check imports a block that the engine has just sealed, and compares the reads of it.
func (j *judge) check(judged *gethtest.Geth, order *engine.Order, result *engine.Execution, addresses []common.Address) {
	number := hexutil.Uint64(order.Header.Number)
	header, err := evm.Decode(result.Header)
	Want(j.t, "error", err, nil)
	b := geth.Block{Header: header, Txs: result.Txs, Withdrawals: order.Header.Credits(j.genesis).Withdrawals(uint64(number))}
	Want(j.t, "the error of stock geth", j.stock.Import(j.t.Context(), b), nil)
	j.sealedBy = judged

	compare := func(method string, params ...any) {
		Want(j.t, fmt.Sprint(method, params), j.answer(judged, method, params...), j.answer(j.stock, method, params...))
	}
	compare("eth_getBlockByNumber", number, true)
	compare("eth_getBlockReceipts", number)
	compare("eth_getLogs", map[string]any{"fromBlock": number - 1, "toBlock": number})
	for _, a := range addresses {
		compare("eth_getProof", a, []string{"0x0"}, number)
		compare("eth_getCode", a, number)
	}
	for _, read := range j.pending[order.Header.Number] {
		isPaid := slices.ContainsFunc(b.Withdrawals, func(w *types.Withdrawal) bool { return w.Address == read.params[0] })
		if !isPaid { // The payments follow the legs.
			Want(j.t, fmt.Sprint("pending ", read.method, read.params), read.answer, j.answer(j.stock, read.method, append(read.params, number)...))
		}
	}
}

// copyOfDirectory kills stock geth, and returns what that leaves behind.
func (j *judge) copyOfDirectory() string {
	j.stock.Kill()
	dir := j.t.TempDir()
	Want(j.t, "error", os.CopyFS(dir, os.DirFS(j.dir)), nil)
	j.stock = gethtest.StartStock(j.t, j.dir, j.genesis, 0)
	return dir
}
