package chain

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/big"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/ethclient"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/rollup/blockstore"
	"github.com/keelhaul/keelhaul/internal/rollup/prunedindex"
	"github.com/keelhaul/keelhaul/promise"
)

// An rpcRig is a rig with a JSON-RPC server. The rig's log records are copied to a real log before each call.
type rpcRig struct {
	*rig
	api *api
	url string
	dir string
	log *disk.Log
}

// serve serves a rig's chain over JSON-RPC. The history is a real log on disk, with the smallest possible segments.
func serve(t *testing.T, r *rig) *rpcRig {
	dir := t.TempDir()
	log, err := disk.Open(dir, disk.Options{SegmentBytes: 1})
	want(t, "error", err, nil)
	t.Cleanup(func() { log.Close() })
	a := &api{
		rules:        r.state.rules(),
		history:      historyOf(t, log, r.genesis),
		chain:        r.Chain,
		currentRules: func() *genesis.Genesis { return r.genesis },
		onLoop: func(_ context.Context, f func()) error {
			f()
			return nil
		},
		published: func() *progress {
			p := r.progress()
			p.provenAt = time.Now().Add(time.Hour) // The rig's last status is always current.
			return &p
		},
	}
	server := httptest.NewServer(jsonrpc.Handler(a.methods()))
	t.Cleanup(server.Close)
	return &rpcRig{r, a, server.URL, dir, log}
}

// historyOf returns the history of a log, with no repair to wait for.
func historyOf(t testing.TB, log *disk.Log, g *genesis.Genesis) *history {
	blocks := blockstore.New(g, t.TempDir(), disk.Options{})
	pruned, err := prunedindex.Open(disk.OS, t.TempDir(), 0)
	want(t, "error", err, nil)
	t.Cleanup(func() { pruned.Close() })
	h := newHistory(blocks, pruned, g, 0)
	blocks.Follow(log, 0)
	h.noteRepaired(0)
	return h
}

// seal is rig.seal, after which settlement accepts the block.
func (s *rpcRig) seal() *block {
	b := s.rig.seal()
	s.settlementStatus(s.state.final, b.Header.Number)
	return b
}

// copyRecords appends the rig's new log records to the real log.
func (s *rpcRig) copyRecords() {
	for _, record := range s.records[s.log.Next():] {
		want(s.t, "error", s.log.Append(record), nil)
	}
}

// call copies the rig's log records to the history, makes a JSON-RPC call that must succeed, and returns the result.
func call[T any](s *rpcRig, method string, params ...any) (result T) {
	s.t.Helper()
	s.copyRecords()
	want(s.t, method, jsonrpc.Call(s.t.Context(), s.url, &result, method, params...), nil)
	return result
}

// wantRefusal copies the rig's log records to the history, and checks that a JSON-RPC call is refused for the given
// reason.
func (s *rpcRig) wantRefusal(reason refusal.Reason, method string, params ...any) {
	s.t.Helper()
	s.copyRecords()
	if err := jsonrpc.Call(s.t.Context(), s.url, nil, method, params...); !errors.Is(err, reason) {
		s.t.Fatalf("%s: got %v, want %s", method, err, reason.String())
	}
}

// A hashedBlock is a block as the RPC returns it without whole transactions.
type hashedBlock struct {
	Number       hexutil.Uint64
	Hash         common.Hash
	Transactions []common.Hash
}

func TestASuspectChainAnswersNoRead(t *testing.T) {
	s := serve(t, newRig(t))
	s.wantRefusal(refusal.Unavailable, "eth_blockNumber")
	s.wantRefusal(refusal.Unavailable, "eth_getBalance", carol, "latest")
	s.wantRefusal(refusal.Unavailable, "eth_getTransactionReceipt", common.Hash{})
}

func TestAChainThatIsCatchingUpAnswersNoRead(t *testing.T) {
	s := serve(t, newRestartedRig(t))
	s.run(tick)
	s.wantRefusal(refusal.Unavailable, "eth_blockNumber")
	s.wantRefusal(refusal.Unavailable, "eth_getTransactionCount", carol, "latest")
	s.wantRefusal(refusal.Unavailable, "eth_getTransactionReceipt", common.Hash{})
}

func TestABlockIsShownOnlyOnceSettlementHasAcceptedThatBlock(t *testing.T) {
	s := serve(t, newReadyRig(t))
	s.rig.seal()
	want(t, "latest, with the block on this disk alone", call[hexutil.Uint64](s, "eth_blockNumber"), 0)
	s.wantRefusal(refusal.Unavailable, "eth_getBlockByNumber", "0x1", false)
	s.settlementStatus(0, 1)
	want(t, "latest, once accepted", call[hexutil.Uint64](s, "eth_blockNumber"), 1)

	// Settlement has accepted a block 2 that the chain posted before it lost its disk.
	s.rig.seal()
	other := protocol.ChainFinality{FinalHash: s.state.block(0).hash, Accepted: 2, AcceptedHash: common.Hash{2}}
	s.deliver("l1", &protocol.SettlementStatus{Chains: []protocol.ChainFinality{other}})
	s.wantRefusal(refusal.Unavailable, "eth_getBlockByNumber", "0x2", false)
	s.wantRefusal(refusal.Unavailable, "eth_blockNumber")
}

func TestATransactionIsNotDeniedWhileItsBlockWaitsLongForSettlement(t *testing.T) {
	s := serve(t, newReadyRig(t))
	s.legs(1, 0, alice.pay(0))
	s.rig.seal()
	s.rig.seal()
	s.wantRefusal(refusal.Unavailable, "eth_getTransactionReceipt", hashOf(alice.pay(0)))
}

// Settlement may have made the block final, and an oracle may have said so.
func TestNothingInABlockIsDeniedWhileSettlementsAnswerIsLate(t *testing.T) {
	s := serve(t, newReadyRig(t))
	s.legs(1, 0, alice.pay(0))
	s.rig.seal()
	s.wantRefusal(refusal.Unavailable, "eth_getTransactionReceipt", hashOf(alice.pay(0)))
	s.wantRefusal(refusal.Unavailable, "eth_getBlockByNumber", "0x1", false)
	s.wantRefusal(refusal.Unavailable, "eth_getBalance", carol, "0x1")
	want(t, "a block that is not sealed", call[*hashedBlock](s, "eth_getBlockByNumber", "0x2", false), nil)
}

func TestAccountsAndBlocksFollowTheirTags(t *testing.T) {
	s := serve(t, newReadyRig(t))
	for nonce := range uint64(4) {
		s.legs(promise.BlockNumber(nonce+1), 0, alice.pay(nonce))
	}
	s.seal()
	s.seal()
	s.settlementStatus(1, 2)
	s.run(slot) // Block 3 is sealed but not durable, and block 4 is open.
	numbers := map[string]int64{"earliest": 0, "finalized": 1, "safe": 1, "latest": 2, "pending": 2, "0x1": 1}
	for tag, number := range numbers {
		want(t, tag, call[hashedBlock](s, "eth_getBlockByNumber", tag, false).Number, hexutil.Uint64(number))
		nonce := call[hexutil.Uint64](s, "eth_getTransactionCount", alice.address, tag)
		want(t, tag, nonce, hexutil.Uint64(number))
		for address, change := range map[common.Address]int64{carol: 7, alice.address: -fee - 7} {
			balance := new(big.Int).Add(genesis.Ether(1000).ToBig(), big.NewInt(number*change))
			want(t, tag, call[string](s, "eth_getBalance", address, tag), hexutil.EncodeBig(balance))
		}
	}
	want(t, "a block that is not durable", call[*hashedBlock](s, "eth_getBlockByNumber", "0x3", false), nil)
	want(t, "its receipt", call[*types.Receipt](s, "eth_getTransactionReceipt", hashOf(alice.pay(2))), nil)
	s.synced()
	s.settlementStatus(1, 3)
	receipt := call[types.Receipt](s, "eth_getTransactionReceipt", hashOf(alice.pay(2)))
	want(t, "the receipt's block once it is accepted", receipt.BlockNumber.Int64(), 3)
}

func TestGoEthereumReadsEachKindOfTransactionBack(t *testing.T) {
	s := serve(t, newReadyRig(t))
	signer := types.LatestSignerForChainID(new(big.Int).SetUint64(s.api.rules.ChainID))
	price := big.NewInt(1e9)
	list := types.AccessList{{Address: carol, StorageKeys: []common.Hash{{1}}}}
	estimated := jsonObject{"to": carol, "input": "0x0001", "accessList": list}
	gas := uint64(call[hexutil.Uint64](s, "eth_estimateGas", estimated, "latest"))
	want(t, "estimate", gas, 21_000+4+16+2400+1900)
	legacyTx := &types.LegacyTx{To: &carol, Gas: 53_000, GasPrice: price}
	legacy, _ := types.MustSignNewTx(bob.key, signer, legacyTx).MarshalBinary()
	listedTx := &types.AccessListTx{
		Nonce: 1, To: &carol, Gas: gas, GasPrice: price, Data: []byte{0, 1}, AccessList: list,
	}
	listed, _ := types.MustSignNewTx(bob.key, signer, listedTx).MarshalBinary()
	s.legs(1, 0, alice.pay(0), alice.pay(9))
	s.legs(1, 2, legacy, listed)
	b := s.seal()

	hashes := call[hashedBlock](s, "eth_getBlockByHash", b.hash, false).Transactions
	wantHashes(t, hashes, alice.pay(0), nil, legacy, listed)
	size := call[struct{ Size hexutil.Uint64 }](s, "eth_getBlockByNumber", "latest", false).Size
	want(t, "size", size, 4*common.HashLength)
	want(t, "gas", call[types.Header](s, "eth_getBlockByNumber", "latest", false).GasUsed, 74_000+gas)
	full := call[struct{ Transactions []*types.Transaction }](s, "eth_getBlockByNumber", "latest", true).Transactions
	want(t, "transactions", len(full), 3)
	for i, raw := range [][]byte{alice.pay(0), legacy, listed} {
		want(t, "in the block", full[i].Hash(), hashOf(raw))
		want(t, "by hash", call[*types.Transaction](s, "eth_getTransactionByHash", hashOf(raw)).Hash(), hashOf(raw))
	}
	r := call[types.Receipt](s, "eth_getTransactionReceipt", hashOf(listed))
	want(t, "receipt", fmt.Sprint(r.TransactionIndex, r.GasUsed, r.CumulativeGasUsed, r.Status, r.BlockHash),
		fmt.Sprint(3, gas, 74_000+gas, 1, b.hash))
	want(t, "void", call[*types.Receipt](s, "eth_getTransactionReceipt", hashOf(alice.pay(9))), nil)
	want(t, "a block's hash", call[*types.Receipt](s, "eth_getTransactionReceipt", b.hash), nil)
	want(t, "fees", string(call[json.RawMessage](s, "eth_feeHistory", 1, "0x0", []int{50})),
		`{"oldestBlock":"0x0","baseFeePerGas":["0x5f5e100","0x5f5e100"],"gasUsedRatio":[0],"reward":[["0x0"]]}`)
}

func TestAHashThatTheDiskHasGarbledIsNeverServedOrDenied(t *testing.T) {
	for _, indexed := range []bool{false, true} {
		s := serve(t, newReadyRig(t))
		hash := hashOf(alice.pay(0))
		s.legs(1, 0, alice.pay(0))
		s.legs(1, 1, alice.pay(1))
		s.seal()
		s.copyRecords()
		if indexed {
			call[hashedBlock](s, "eth_getBlockByNumber", "0x1", false)
		} else {
			// Only the Store knows the block, so the history meets the damage when it indexes the hashes.
			want(t, "error", s.api.history.blocks.Err(), nil)
		}
		files, _ := filepath.Glob(filepath.Join(s.dir, "*.log"))
		stored, err := os.ReadFile(files[0])
		want(t, "the hash is in the first record", err == nil && bytes.Contains(stored, hash[:]), true)
		stored[bytes.Index(stored, hash[:])] ^= 1
		want(t, "error", os.WriteFile(files[0], stored, 0o644), nil)

		for range 2 {
			for method, params := range map[string][]any{
				"eth_getBlockByNumber":      {"0x1", false},
				"eth_getTransactionReceipt": {hash},
			} {
				err := jsonrpc.Call(t.Context(), s.url, nil, method, params...)
				if err == nil || errors.Is(err, refusal.Pruned) {
					t.Fatalf("%s, with the block indexed %v: got %v, want a failure", method, indexed, err)
				}
			}
		}
	}
}

func TestABlockThatNoRepairBroughtBackIsNotCalledPruned(t *testing.T) {
	s := serve(t, newReadyRig(t))
	s.legs(2, 0, alice.pay(0))
	for range 3 {
		s.seal()
	}
	s.copyRecords()
	hash := call[hashedBlock](s, "eth_getBlockByNumber", "0x2", false).Transactions[0]
	files, _ := filepath.Glob(filepath.Join(s.dir, "*.log"))
	stored, err := os.ReadFile(files[0])
	want(t, "error", err, nil)
	stored[bytes.Index(stored, hash[:])] ^= 1
	want(t, "error", os.WriteFile(files[0], stored, 0o644), nil)
	for range 2 { // before and after a repair that fails
		s.wantRefusal(refusal.Unavailable, "eth_getBlockByNumber", "0x2", false)
		s.api.history.noteRepaired(s.api.history.blocks.Losses())
	}
}

func TestPruningKeepsWholeBlocksAndWhatARestartNeeds(t *testing.T) {
	s := serve(t, newReadyRig(t))
	s.legs(1, 0, alice.pay(0))
	s.legs(1, 1, alice.pay(1))
	s.legs(3, 0, alice.pay(2)) // on disk before the seals of blocks 1 and 2
	for range 4 {
		s.seal()
	}
	s.copyRecords()
	h := s.api.history
	want(t, "error", h.prune(1), nil)
	want(t, "within both bounds, the first record", s.log.First(), 0)
	want(t, "error", h.prune(3), nil)
	want(t, "the first record", s.log.First(), 2)
	s.wantRefusal(refusal.Pruned, "eth_getBlockByNumber", "0x2", false)
	wantHashes(t, call[hashedBlock](s, "eth_getBlockByNumber", "earliest", false).Transactions, alice.pay(2))

	keptDir := t.TempDir()
	h.kept.Load(keptDir)
	want(t, "error", h.kept.Update(h.blocks), nil)
	s.api.history = historyOf(t, s.log, s.genesis) // A restart finds the seal of block 1 without its legs.
	s.api.history.kept.Load(keptDir)
	s.wantRefusal(refusal.Pruned, "eth_getBlockByNumber", "0x1", false)
	wantHashes(t, call[hashedBlock](s, "eth_getBlockByNumber", "0x3", false).Transactions, alice.pay(2))
}

func TestEthclientReadsABlockWhosePositionsAreAllVoid(t *testing.T) {
	s := serve(t, newReadyRig(t))
	const nonceTooHigh = 9
	s.legs(1, 0, alice.pay(nonceTooHigh))
	s.seal()
	s.copyRecords()
	positions := call[hashedBlock](s, "eth_getBlockByNumber", "0x1", false).Transactions
	want(t, "the positions", fmt.Sprint(positions), fmt.Sprint([]common.Hash{{}}))

	client, err := ethclient.Dial(s.url)
	want(t, "error", err, nil)
	defer client.Close()
	block, err := client.BlockByNumber(t.Context(), big.NewInt(1))
	want(t, "error", err, nil)
	want(t, "the root", block.TxHash(), types.EmptyTxsHash)
}

func TestABlocksTransactionsCanBeReadByPosition(t *testing.T) {
	s := serve(t, newReadyRig(t))
	s.legs(1, 0, alice.pay(0), alice.pay(9), alice.pay(1))
	b := s.seal()
	for by, block := range map[string]any{"Number": "0x1", "Hash": b.hash} {
		want(t, "count", call[hexutil.Uint64](s, "eth_getBlockTransactionCountBy"+by, block), 3)
		method := "eth_getTransactionByBlock" + by + "AndIndex"
		want(t, "position 2", call[*types.Transaction](s, method, block, "0x2").Hash(), hashOf(alice.pay(1)))
		for _, empty := range []string{"0x1", "0x3", "0x100000000"} {
			want(t, "position "+empty, call[*types.Transaction](s, method, block, empty), nil)
		}
		receipts := call[[]types.Receipt](s, "eth_getBlockReceipts", block)
		want(t, "receipts", len(receipts), 2)
		want(t, "the last receipt", receipts[1].TransactionIndex, 2)
	}
	want(t, "the genesis' receipts", string(call[json.RawMessage](s, "eth_getBlockReceipts", "0x0")), "[]")
	want(t, "a later block's receipts", string(call[json.RawMessage](s, "eth_getBlockReceipts", "0x2")), "null")
}

func TestAnAccountCanBeReadByBlockHash(t *testing.T) {
	s := serve(t, newReadyRig(t))
	s.legs(1, 0, alice.pay(0))
	s.legs(2, 0, alice.pay(1))
	first := s.seal()
	s.seal()
	for _, block := range []any{first.hash, jsonObject{"blockHash": first.hash}, jsonObject{"blockNumber": "0x1"}} {
		want(t, "nonce", call[hexutil.Uint64](s, "eth_getTransactionCount", alice.address, block), 1)
	}
	s.wantRefusal(refusal.Malformed, "eth_getBalance", carol, common.Hash{1})
}

func TestEarliestIsOneBlockForEveryMethod(t *testing.T) {
	s := serve(t, newReadyRig(t))
	s.legs(1, 0, alice.pay(0))
	for range 3 {
		s.seal()
	}
	s.copyRecords()
	want(t, "error", s.api.history.prune(2), nil)
	want(t, "the block", call[hashedBlock](s, "eth_getBlockByNumber", "earliest", false).Number, 2)
	want(t, "a nonce", call[hexutil.Uint64](s, "eth_getTransactionCount", alice.address, "earliest"), 1)
	want(t, "the fees", call[feeHistory](s, "eth_feeHistory", 1, "earliest", []int{}).Oldest, 2)
}

func TestATrialNeedsTheFunds(t *testing.T) {
	s := serve(t, newReadyRig(t))
	all := jsonObject{"from": alice.address, "to": carol, "value": genesis.Ether(1000).Hex()}
	want(t, "gas", call[hexutil.Uint64](s, "eth_estimateGas", all), 21_000)
	all["maxFeePerGas"] = hexutil.Uint64(s.api.rules.BaseFee)
	for _, method := range []string{"eth_estimateGas", "eth_call", "eth_createAccessList"} {
		s.wantRefusal(refusal.InsufficientFunds, method, all)
	}
}

func TestATrialKeepsToItsGasLimit(t *testing.T) {
	s := serve(t, newReadyRig(t))
	tx := jsonObject{"from": alice.address, "to": carol, "data": "0x01", "gas": hexutil.Uint64(21_000)}
	for _, method := range []string{"eth_estimateGas", "eth_call", "eth_createAccessList"} {
		s.wantRefusal(refusal.GasTooLow, method, tx)
	}
	tx["gas"] = "0x0"
	want(t, "an estimate without a limit", call[hexutil.Uint64](s, "eth_estimateGas", tx), 21_040)
	tx["gas"], tx["gasPrice"] = hexutil.Uint64(2_000_000), hexutil.Uint64(1e15)
	want(t, "an estimate under a dear limit", call[hexutil.Uint64](s, "eth_estimateGas", tx), 21_040)
	s.wantRefusal(refusal.InsufficientFunds, "eth_call", tx)
}

func TestATrialTakesAStateOverride(t *testing.T) {
	s := serve(t, newReadyRig(t))
	tx := jsonObject{"from": alice.address, "to": carol, "value": genesis.Ether(2000).Hex()}
	rich := jsonObject{alice.address.Hex(): jsonObject{"balance": genesis.Ether(2000).Hex()}}
	want(t, "a call", call[string](s, "eth_call", tx, "latest", rich), "0x")
	tx["value"] = "0x2"
	s.wantRefusal(refusal.InsufficientFunds, "eth_call", tx, "latest",
		jsonObject{alice.address.Hex(): jsonObject{"balance": "0x1"}})
	s.wantRefusal(refusal.Unsupported, "eth_call", tx, "latest", jsonObject{carol.Hex(): jsonObject{"code": "0x00"}})
}

func TestAnAccessListTakesTheFlagToOptimize(t *testing.T) {
	s := serve(t, newReadyRig(t))
	for _, third := range []any{true, false, jsonObject{}} {
		list := call[struct{ GasUsed hexutil.Uint64 }](s, "eth_createAccessList", jsonObject{"to": carol}, "latest", third)
		want(t, "gas", list.GasUsed, 21_000)
	}
	s.wantRefusal(refusal.Malformed, "eth_createAccessList", jsonObject{"to": carol}, "latest", 7)
}

func TestATransactionCanBeReadAsItWasSigned(t *testing.T) {
	s := serve(t, newReadyRig(t))
	s.legs(1, 0, alice.pay(0))
	s.seal()
	raw := call[string](s, "eth_getRawTransactionByHash", hashOf(alice.pay(0)))
	want(t, "the transaction", raw, hexutil.Encode(alice.pay(0)))
}

func TestATrialTakesANullFieldAsMissing(t *testing.T) {
	s := serve(t, newReadyRig(t))
	tx := jsonObject{"to": carol, "from": nil, "value": nil, "data": nil, "input": nil, "accessList": nil}
	want(t, "gas", call[hexutil.Uint64](s, "eth_estimateGas", tx), 21_000)
	tx["data"] = "0x01"
	want(t, "gas with data", call[hexutil.Uint64](s, "eth_estimateGas", tx), 21_040)
}

func TestMethodsWithConstantAnswersRefuseNonsense(t *testing.T) {
	s := serve(t, newReadyRig(t))
	s.seal()
	for _, c := range [][]any{
		{"eth_call"}, {"eth_call", 7}, {"eth_call", jsonObject{"to": carol}, "0x9"},
		{"eth_getCode", "carol"}, {"eth_getCode", carol, "soon"}, {"eth_getStorageAt", carol, "first"},
		{"eth_getLogs", 7}, {"eth_getLogs", jsonObject{"address": "carol"}},
		{"eth_getLogs", jsonObject{"topics": []any{[]int{1}}}},
		{"eth_getLogs", jsonObject{"blockHash": common.Hash{1}}},
		{"eth_getLogs", jsonObject{"fromBlock": "0x1", "toBlock": "0x0"}},
	} {
		s.wantRefusal(refusal.Malformed, c[0].(string), c[1:]...)
	}
	topics := []any{nil, common.Hash{}, []common.Hash{{1}, {2}}}
	filter := jsonObject{"address": carol, "topics": topics, "fromBlock": "0x0"}
	want(t, "logs", string(call[json.RawMessage](s, "eth_getLogs", filter)), "[]")
	want(t, "a call", call[string](s, "eth_call", jsonObject{"to": carol}, "latest"), "0x")
	want(t, "code", call[string](s, "eth_getCode", carol, "latest"), "0x")
	want(t, "storage", call[common.Hash](s, "eth_getStorageAt", carol, "0x0", "latest"), common.Hash{})
}

func TestABlockFilterReportsEachNewBlockOnce(t *testing.T) {
	s := serve(t, newReadyRig(t))
	s.seal()
	blocks, pending := call[string](s, "eth_newBlockFilter"), call[string](s, "eth_newPendingTransactionFilter")
	hashes := []common.Hash{s.seal().hash, s.seal().hash}
	want(t, "changes", fmt.Sprint(call[[]common.Hash](s, "eth_getFilterChanges", blocks)), fmt.Sprint(hashes))
	for _, id := range []string{blocks, pending} {
		want(t, "further changes", string(call[json.RawMessage](s, "eth_getFilterChanges", id)), "[]")
		want(t, "uninstalled", call[bool](s, "eth_uninstallFilter", id), true)
		s.wantRefusal(refusal.Malformed, "eth_getFilterChanges", id)
	}
}

func TestABlocksHashIsThatOfTheHeaderShown(t *testing.T) {
	s := serve(t, newReadyRig(t))
	s.legs(1, 0, alice.pay(0))
	s.seal()
	s.legs(2, 0, nil) // This block has only a void position.
	s.seal()
	s.seal()
	parent := s.api.history.genesis.Hash()
	for number := range hexutil.Uint64(4) {
		header := call[*types.Header](s, "eth_getBlockByNumber", number, false)
		want(t, "the parent hash", header.ParentHash, parent)
		parent = call[hashedBlock](s, "eth_getBlockByNumber", number, false).Hash
		want(t, "the hash", parent, header.Hash())
	}
}

func TestALegsBlockIsKnownBeforeItIsShown(t *testing.T) {
	s := serve(t, newReadyRig(t))
	blockOf := func(tx []byte) string { return string(call[json.RawMessage](s, "keelhaul_getLegBlock", hashOf(tx))) }
	s.legs(1, 0, alice.pay(0))
	want(t, "an open leg's block", blockOf(alice.pay(0)), `"0x1"`)
	s.rig.seal()
	want(t, "a sealed leg's block", blockOf(alice.pay(0)), `"0x1"`)
	want(t, "another transaction's block", blockOf(alice.pay(1)), "null")
}

func TestTheChainSaysHowFarItsLegsReach(t *testing.T) {
	s := serve(t, newReadyRig(t))
	s.legs(1, 0, alice.pay(0))
	want(t, "the end of the first leg", call[bool](s, "keelhaul_hasReached", "0x1", "0x1"), true)
	want(t, "the end of a leg on its way", call[bool](s, "keelhaul_hasReached", "0x1", "0x2"), false)
	s.seal()
	want(t, "the end of a lost leg", call[bool](s, "keelhaul_hasReached", "0x1", "0x2"), true)
}

func TestABlockHasNoUncles(t *testing.T) {
	s := serve(t, newReadyRig(t))
	for by, block := range map[string]any{"Hash": s.seal().hash, "Number": "latest"} {
		want(t, "the count", call[string](s, "eth_getUncleCountByBlock"+by, block), "0x0")
		want(t, "an uncle", call[any](s, "eth_getUncleByBlock"+by+"AndIndex", block, "0x0"), nil)
	}
}

func TestFinalizedIsNotBehindWhatAnOracleHasSaid(t *testing.T) {
	s := serve(t, newReadyRig(t))
	s.seal()
	before := s.progress()
	s.settlementStatus(1, 1)
	s.api.showWait = showWait
	synctest.Test(t, func(t *testing.T) {
		before.provenAt = time.Now()
		statusComes := time.Now().Add(statusInterval)
		s.api.published = func() *progress {
			if time.Now().Before(statusComes) {
				return &before
			}
			return new(s.progress())
		}
		number, _, _ := s.api.resolve(t.Context(), &blockTag{name: "finalized"})
		want(t, "the finalized block", number, 1)
	})
}

// finalizedAfter reads "finalized" from a chain that has sealed block 1. While the read waits, the chain asks for the
// settlement status, in which no block is final. answer may change that status, and says whether it arrives.
func finalizedAfter(
	t *testing.T, answer func(*protocol.WantSettlementStatus, *protocol.SettlementStatus) bool,
) (err error) {
	s := serve(t, newReadyRig(t))
	s.seal()
	s.api.showWait = showWait
	noneFinal := []protocol.ChainFinality{{FinalHash: s.state.block(0).hash}}
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(s.now.Add(time.Second)))
		var question *protocol.WantSettlementStatus
		s.Chain.net = senderFunc(func(message any) { question = message.(*protocol.WantSettlementStatus) })
		s.api.published = func() *progress {
			s.requestSettlementStatus(time.Now())
			status := &protocol.SettlementStatus{Chains: noneFinal, AskedMs: question.SentMs}
			if answer(question, status) {
				s.Receive(time.Now(), "l1", status)
			}
			return new(s.progress())
		}
		_, _, err = s.api.resolve(t.Context(), &blockTag{name: "finalized"})
	})
	return err
}

type senderFunc func(message any)

func (f senderFunc) Send(_ string, message any) { f(message) }

func TestAChainThatIsCutOffFromSettlementNamesNoFinalizedBlock(t *testing.T) {
	err := finalizedAfter(t, func(*protocol.WantSettlementStatus, *protocol.SettlementStatus) bool { return false })
	want(t, "unavailable", errors.Is(err, refusal.Unavailable), true)
}

// The statuses are new, but come from a leader of settlement that has been replaced, and does not know it yet.
func TestFinalizedIsNotBehindWhileSettlementChangesItsLeader(t *testing.T) {
	err := finalizedAfter(t, func(*protocol.WantSettlementStatus, *protocol.SettlementStatus) bool { return true })
	want(t, "unavailable", errors.Is(err, refusal.Unavailable), true)
}

func TestFinalizedIsAnsweredOnceSettlementProvesThatNoMoreIsFinal(t *testing.T) {
	err := finalizedAfter(t, func(question *protocol.WantSettlementStatus, status *protocol.SettlementStatus) bool {
		status.ProvenMs = question.SentMs
		return question.WithProof
	})
	want(t, "error", err, nil)
}

func TestABlockIsNotDeniedJustBeforeTheChainHearsThatSettlementHasIt(t *testing.T) {
	s := serve(t, newReadyRig(t))
	s.legs(1, 0, alice.pay(0))
	s.rig.seal()
	before := s.progress()
	s.settlementStatus(1, 1)
	var looks atomic.Int64
	s.api.showWait = time.Minute
	s.api.published = func() *progress {
		if looks.Add(1) <= 3 {
			return &before
		}
		return new(s.progress())
	}
	want(t, "the block", call[hashedBlock](s, "eth_getBlockByNumber", "0x1", false).Number, 1)
	looks.Store(0)
	want(t, "a receipt", call[*types.Receipt](s, "eth_getTransactionReceipt", hashOf(alice.pay(0))) != nil, true)
}

func TestAForgottenFilterGetsTheCodeAfterWhichViemCreatesItAgain(t *testing.T) {
	s := serve(t, newReadyRig(t))
	err := jsonrpc.Call(t.Context(), s.url, nil, "eth_getFilterChanges", "0x80")
	if e, ok := errors.AsType[*jsonrpc.Error](err); !ok || e.Code != -32000 {
		t.Fatalf("got %#v, want the code -32000", err)
	}
}

// A hookedFS calls beforeSyncDir before it syncs a directory.
type hookedFS struct {
	disk.FS
	beforeSyncDir func()
}

func (f *hookedFS) SyncDir(dir string) error {
	f.beforeSyncDir()
	return f.FS.SyncDir(dir)
}

func TestTheHistoryIsNotLockedWhilePruningWaitsForTheDisk(t *testing.T) {
	s := serve(t, newReadyRig(t))
	fsys := &hookedFS{disk.OS, func() {}}
	log, err := disk.Open(t.TempDir(), disk.Options{FS: fsys, SegmentBytes: 1})
	want(t, "error", err, nil)
	defer log.Close()
	h := historyOf(t, log, s.genesis)
	s.api.history, s.log = h, log
	s.seal()
	s.seal()
	s.copyRecords()
	fsys.beforeSyncDir = func() {
		want(t, "a reader can take the lock", h.mu.TryLock(), true)
		h.mu.Unlock()
		want(t, "a reader finds a block", h.blocks.Current(2) != nil, true)
	}
	want(t, "error", h.prune(2), nil)
	want(t, "the first log record", log.First(), 1)
}

func TestFewReadsWaitWhileSettlementIsDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := &api{rules: new(genesis.Chain), showWait: showWait, published: func() *progress { return &progress{sealed: 2} }}
		var waiting atomic.Int64
		for range jsonrpc.MaxReads {
			waiting.Add(1)
			go func() {
				a.awaitShown(t.Context(), 1)
				waiting.Add(-1)
			}()
		}
		synctest.Wait()
		got := waiting.Load()
		time.Sleep(2 * showWait)
		want(t, "the reads that held a connection", got, jsonrpc.MaxReads/4)
	})
}

func TestARestartedChainDoesNotAnswerFromADeposedLeadersStatus(t *testing.T) {
	s := serve(t, newReadyRig(t))
	s.legs(1, 0, alice.pay(0))
	s.seal()
	s.settlementStatus(1, 1)
	want(t, "the nonce", call[hexutil.Uint64](s, "eth_getTransactionCount", alice.address, "finalized"), 1)

	state, err := s.restore(nil)
	want(t, "error", err, nil)
	topology := &config.Topology{Nodes: []config.Node{{Name: "a", Role: config.Sequencer}}}
	topology.Nodes = append(topology.Nodes, config.Node{Name: "l1", Role: config.Settlement})
	s.Chain = New(topology, state, s.rig, s.rig)
	s.api.chain = s.Chain
	s.settlementStatus(0, 0)
	s.ping("a", protocol.Cursor{})
	s.run(listeningTime + tick)
	want(t, "sealing", s.Ready(), true)
	s.wantRefusal(refusal.Unavailable, "eth_blockNumber")
	s.wantRefusal(refusal.Unavailable, "eth_getTransactionCount", alice.address, "finalized")
	s.settlementStatus(1, 1)
	want(t, "the nonce", call[hexutil.Uint64](s, "eth_getTransactionCount", alice.address, "finalized"), 1)
}
