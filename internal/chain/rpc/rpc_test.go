package rpc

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

	. "github.com/keelhaul/keelhaul/internal/chain/chaintest"
	"github.com/keelhaul/keelhaul/internal/chain/history"
	"github.com/keelhaul/keelhaul/internal/chain/machine"
	"github.com/keelhaul/keelhaul/internal/chain/machinetest"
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
	*machinetest.Rig
	api *api
	url string
	dir string
	log *disk.Log
}

// serve serves a rig's chain over JSON-RPC. The history is a real log on disk, with the smallest possible segments.
func serve(t *testing.T, r *machinetest.Rig) *rpcRig {
	dir := t.TempDir()
	log, err := disk.Open(dir, disk.Options{SegmentBytes: 1})
	Want(t, "error", err, nil)
	t.Cleanup(func() { log.Close() })
	a := &api{
		rules:        r.State.Rules(),
		history:      historyOf(t, log, r.Genesis),
		chain:        r.Chain,
		currentRules: func() *genesis.Genesis { return r.Genesis },
		onLoop: func(_ context.Context, f func()) error {
			f()
			return nil
		},
		published: func() *machine.Progress {
			p := r.Progress()
			p.ProvenAt = time.Now().Add(time.Hour) // The rig's last status is always current.
			return &p
		},
	}
	server := httptest.NewServer(jsonrpc.Handler(a.methods()))
	t.Cleanup(server.Close)
	return &rpcRig{r, a, server.URL, dir, log}
}

// historyOf returns the history of a log, with no repair to wait for.
func historyOf(t testing.TB, log *disk.Log, g *genesis.Genesis) *history.History {
	blocks := blockstore.New(g, t.TempDir(), disk.Options{})
	pruned, err := prunedindex.Open(disk.OS, t.TempDir(), 0)
	Want(t, "error", err, nil)
	t.Cleanup(func() { pruned.Close() })
	h := history.New(blocks, pruned, g, 0)
	blocks.Follow(log, 0)
	h.NoteRepaired(0)
	return h
}

// seal is rig.seal, after which settlement accepts the block.
func (s *rpcRig) seal() *machine.Block {
	b := s.Rig.Seal()
	s.SettlementStatus(s.State.LastFinal(), b.Header.Number)
	return b
}

// copyRecords appends the rig's new log records to the real log.
func (s *rpcRig) copyRecords() {
	for _, record := range s.Records[s.log.Next():] {
		Want(s.T, "error", s.log.Append(record), nil)
	}
}

// call copies the rig's log records to the history, makes a JSON-RPC call that must succeed, and returns the result.
func call[T any](s *rpcRig, method string, params ...any) (result T) {
	s.T.Helper()
	s.copyRecords()
	Want(s.T, method, jsonrpc.Call(s.T.Context(), s.url, &result, method, params...), nil)
	return result
}

// wantRefusal copies the rig's log records to the history, and checks that a JSON-RPC call is refused for the given
// reason.
func (s *rpcRig) wantRefusal(reason refusal.Reason, method string, params ...any) {
	s.T.Helper()
	s.copyRecords()
	if err := jsonrpc.Call(s.T.Context(), s.url, nil, method, params...); !errors.Is(err, reason) {
		s.T.Fatalf("%s: got %v, want %s", method, err, reason.String())
	}
}

// A hashedBlock is a block as the RPC returns it without whole transactions.
type hashedBlock struct {
	Number       hexutil.Uint64
	Hash         common.Hash
	Transactions []common.Hash
}

func TestASuspectChainAnswersNoRead(t *testing.T) {
	s := serve(t, machinetest.NewRig(t))
	s.wantRefusal(refusal.Unavailable, "eth_blockNumber")
	s.wantRefusal(refusal.Unavailable, "eth_getBalance", Carol, "latest")
	s.wantRefusal(refusal.Unavailable, "eth_getTransactionReceipt", common.Hash{})
}

func TestAChainThatIsCatchingUpAnswersNoRead(t *testing.T) {
	s := serve(t, machinetest.NewRig(t))
	s.Now = s.Now.Add(Slot + Tick)
	s.SettlementStatus(0, 0)
	s.Run(Tick)
	s.wantRefusal(refusal.Unavailable, "eth_blockNumber")
	s.wantRefusal(refusal.Unavailable, "eth_getTransactionCount", Carol, "latest")
	s.wantRefusal(refusal.Unavailable, "eth_getTransactionReceipt", common.Hash{})
}

func TestABlockIsShownOnlyOnceSettlementHasAcceptedThatBlock(t *testing.T) {
	s := serve(t, machinetest.NewReadyRig(t))
	s.Rig.Seal()
	Want(t, "latest, with the block on this disk alone", call[hexutil.Uint64](s, "eth_blockNumber"), 0)
	s.wantRefusal(refusal.Unavailable, "eth_getBlockByNumber", "0x1", false)
	s.SettlementStatus(0, 1)
	Want(t, "latest, once accepted", call[hexutil.Uint64](s, "eth_blockNumber"), 1)

	// Settlement has accepted a block 2 that the chain posted before it lost its disk.
	s.Rig.Seal()
	other := protocol.ChainFinality{FinalHash: s.State.Block(0).Hash, Accepted: 2, AcceptedHash: common.Hash{2}}
	s.Deliver("l1", &protocol.SettlementStatus{Chains: []protocol.ChainFinality{other}})
	s.wantRefusal(refusal.Unavailable, "eth_getBlockByNumber", "0x2", false)
	s.wantRefusal(refusal.Unavailable, "eth_blockNumber")
}

func TestATransactionIsNotDeniedWhileItsBlockWaitsLongForSettlement(t *testing.T) {
	s := serve(t, machinetest.NewReadyRig(t))
	s.Legs(1, 0, Alice.Pay(0))
	s.Rig.Seal()
	s.Rig.Seal()
	s.wantRefusal(refusal.Unavailable, "eth_getTransactionReceipt", HashOf(Alice.Pay(0)))
}

// Settlement may have made the block final, and an oracle may have said so.
func TestNothingInABlockIsDeniedWhileSettlementsAnswerIsLate(t *testing.T) {
	s := serve(t, machinetest.NewReadyRig(t))
	s.Legs(1, 0, Alice.Pay(0))
	s.Rig.Seal()
	s.wantRefusal(refusal.Unavailable, "eth_getTransactionReceipt", HashOf(Alice.Pay(0)))
	s.wantRefusal(refusal.Unavailable, "eth_getBlockByNumber", "0x1", false)
	s.wantRefusal(refusal.Unavailable, "eth_getBalance", Carol, "0x1")
	Want(t, "a block that is not sealed", call[*hashedBlock](s, "eth_getBlockByNumber", "0x2", false), nil)
}

func TestAccountsAndBlocksFollowTheirTags(t *testing.T) {
	s := serve(t, machinetest.NewReadyRig(t))
	for nonce := range uint64(4) {
		s.Legs(promise.BlockNumber(nonce+1), 0, Alice.Pay(nonce))
	}
	s.seal()
	s.seal()
	s.SettlementStatus(1, 2)
	s.Run(Slot) // Block 3 is sealed but not durable, and block 4 is open.
	numbers := map[string]int64{"earliest": 0, "finalized": 1, "safe": 1, "latest": 2, "pending": 2, "0x1": 1}
	for tag, number := range numbers {
		Want(t, tag, call[hashedBlock](s, "eth_getBlockByNumber", tag, false).Number, hexutil.Uint64(number))
		nonce := call[hexutil.Uint64](s, "eth_getTransactionCount", Alice.Address, tag)
		Want(t, tag, nonce, hexutil.Uint64(number))
		for address, change := range map[common.Address]int64{Carol: 7, Alice.Address: -Fee - 7} {
			balance := new(big.Int).Add(genesis.Ether(1000).ToBig(), big.NewInt(number*change))
			Want(t, tag, call[string](s, "eth_getBalance", address, tag), hexutil.EncodeBig(balance))
		}
	}
	Want(t, "a block that is not durable", call[*hashedBlock](s, "eth_getBlockByNumber", "0x3", false), nil)
	Want(t, "its receipt", call[*types.Receipt](s, "eth_getTransactionReceipt", HashOf(Alice.Pay(2))), nil)
	s.Synced()
	s.SettlementStatus(1, 3)
	receipt := call[types.Receipt](s, "eth_getTransactionReceipt", HashOf(Alice.Pay(2)))
	Want(t, "the receipt's block once it is accepted", receipt.BlockNumber.Int64(), 3)
}

func TestGoEthereumReadsEachKindOfTransactionBack(t *testing.T) {
	s := serve(t, machinetest.NewReadyRig(t))
	signer := types.LatestSignerForChainID(new(big.Int).SetUint64(s.api.rules.ChainID))
	price := big.NewInt(1e9)
	list := types.AccessList{{Address: Carol, StorageKeys: []common.Hash{{1}}}}
	estimated := jsonObject{"to": Carol, "input": "0x0001", "accessList": list}
	gas := uint64(call[hexutil.Uint64](s, "eth_estimateGas", estimated, "latest"))
	Want(t, "estimate", gas, 21_000+4+16+2400+1900)
	legacyTx := &types.LegacyTx{To: &Carol, Gas: 53_000, GasPrice: price}
	legacy, _ := types.MustSignNewTx(Bob.Key, signer, legacyTx).MarshalBinary()
	listedTx := &types.AccessListTx{
		Nonce: 1, To: &Carol, Gas: gas, GasPrice: price, Data: []byte{0, 1}, AccessList: list,
	}
	listed, _ := types.MustSignNewTx(Bob.Key, signer, listedTx).MarshalBinary()
	s.Legs(1, 0, Alice.Pay(0), Alice.Pay(9))
	s.Legs(1, 2, legacy, listed)
	b := s.seal()

	hashes := call[hashedBlock](s, "eth_getBlockByHash", b.Hash, false).Transactions
	WantHashes(t, hashes, Alice.Pay(0), nil, legacy, listed)
	size := call[struct{ Size hexutil.Uint64 }](s, "eth_getBlockByNumber", "latest", false).Size
	Want(t, "size", size, 4*common.HashLength)
	Want(t, "gas", call[types.Header](s, "eth_getBlockByNumber", "latest", false).GasUsed, 74_000+gas)
	full := call[struct{ Transactions []*types.Transaction }](s, "eth_getBlockByNumber", "latest", true).Transactions
	Want(t, "transactions", len(full), 3)
	for i, raw := range [][]byte{Alice.Pay(0), legacy, listed} {
		Want(t, "in the block", full[i].Hash(), HashOf(raw))
		Want(t, "by hash", call[*types.Transaction](s, "eth_getTransactionByHash", HashOf(raw)).Hash(), HashOf(raw))
	}
	r := call[types.Receipt](s, "eth_getTransactionReceipt", HashOf(listed))
	Want(t, "receipt", fmt.Sprint(r.TransactionIndex, r.GasUsed, r.CumulativeGasUsed, r.Status, r.BlockHash),
		fmt.Sprint(3, gas, 74_000+gas, 1, b.Hash))
	Want(t, "void", call[*types.Receipt](s, "eth_getTransactionReceipt", HashOf(Alice.Pay(9))), nil)
	Want(t, "a block's hash", call[*types.Receipt](s, "eth_getTransactionReceipt", b.Hash), nil)
	Want(t, "fees", string(call[json.RawMessage](s, "eth_feeHistory", 1, "0x0", []int{50})),
		`{"oldestBlock":"0x0","baseFeePerGas":["0x5f5e100","0x5f5e100"],"gasUsedRatio":[0],"reward":[["0x0"]]}`)
}

// Guarantees: G24.
func TestAHashThatTheDiskHasGarbledIsNeverServedOrDenied(t *testing.T) {
	for _, indexed := range []bool{false, true} {
		s := serve(t, machinetest.NewReadyRig(t))
		hash := HashOf(Alice.Pay(0))
		s.Legs(1, 0, Alice.Pay(0))
		s.Legs(1, 1, Alice.Pay(1))
		s.seal()
		s.copyRecords()
		if indexed {
			call[hashedBlock](s, "eth_getBlockByNumber", "0x1", false)
		} else {
			// Only the Store knows the block, so the history meets the damage when it indexes the hashes.
			Want(t, "error", s.api.history.Blocks.Err(), nil)
		}
		files, _ := filepath.Glob(filepath.Join(s.dir, "*.log"))
		stored, err := os.ReadFile(files[0])
		Want(t, "the hash is in the first record", err == nil && bytes.Contains(stored, hash[:]), true)
		stored[bytes.Index(stored, hash[:])] ^= 1
		Want(t, "error", os.WriteFile(files[0], stored, 0o644), nil)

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
	s := serve(t, machinetest.NewReadyRig(t))
	s.Legs(2, 0, Alice.Pay(0))
	for range 3 {
		s.seal()
	}
	s.copyRecords()
	hash := call[hashedBlock](s, "eth_getBlockByNumber", "0x2", false).Transactions[0]
	files, _ := filepath.Glob(filepath.Join(s.dir, "*.log"))
	stored, err := os.ReadFile(files[0])
	Want(t, "error", err, nil)
	stored[bytes.Index(stored, hash[:])] ^= 1
	Want(t, "error", os.WriteFile(files[0], stored, 0o644), nil)
	for range 2 { // before and after a repair that fails
		s.wantRefusal(refusal.Unavailable, "eth_getBlockByNumber", "0x2", false)
		s.api.history.NoteRepaired(s.api.history.Blocks.Losses())
	}
}

func TestPruningKeepsWholeBlocksAndWhatARestartNeeds(t *testing.T) {
	s := serve(t, machinetest.NewReadyRig(t))
	s.Legs(1, 0, Alice.Pay(0))
	s.Legs(1, 1, Alice.Pay(1))
	s.Legs(3, 0, Alice.Pay(2)) // on disk before the seals of blocks 1 and 2
	for range 4 {
		s.seal()
	}
	s.copyRecords()
	h := s.api.history
	Want(t, "error", h.Prune(1), nil)
	Want(t, "within both bounds, the first record", s.log.First(), 0)
	Want(t, "error", h.Prune(3), nil)
	Want(t, "the first record", s.log.First(), 2)
	s.wantRefusal(refusal.Pruned, "eth_getBlockByNumber", "0x2", false)
	WantHashes(t, call[hashedBlock](s, "eth_getBlockByNumber", "earliest", false).Transactions, Alice.Pay(2))

	keptDir := t.TempDir()
	h.Kept.Load(keptDir)
	Want(t, "error", h.Kept.Update(h.Blocks), nil)
	s.api.history = historyOf(t, s.log, s.Genesis) // A restart finds the seal of block 1 without its legs.
	s.api.history.Kept.Load(keptDir)
	s.wantRefusal(refusal.Pruned, "eth_getBlockByNumber", "0x1", false)
	WantHashes(t, call[hashedBlock](s, "eth_getBlockByNumber", "0x3", false).Transactions, Alice.Pay(2))
}

func TestEthclientReadsABlockWhosePositionsAreAllVoid(t *testing.T) {
	s := serve(t, machinetest.NewReadyRig(t))
	const nonceTooHigh = 9
	s.Legs(1, 0, Alice.Pay(nonceTooHigh))
	s.seal()
	s.copyRecords()
	positions := call[hashedBlock](s, "eth_getBlockByNumber", "0x1", false).Transactions
	Want(t, "the positions", fmt.Sprint(positions), fmt.Sprint([]common.Hash{{}}))

	client, err := ethclient.Dial(s.url)
	Want(t, "error", err, nil)
	defer client.Close()
	block, err := client.BlockByNumber(t.Context(), big.NewInt(1))
	Want(t, "error", err, nil)
	Want(t, "the root", block.TxHash(), types.EmptyTxsHash)
}

func TestABlocksTransactionsCanBeReadByPosition(t *testing.T) {
	s := serve(t, machinetest.NewReadyRig(t))
	s.Legs(1, 0, Alice.Pay(0), Alice.Pay(9), Alice.Pay(1))
	b := s.seal()
	for by, block := range map[string]any{"Number": "0x1", "Hash": b.Hash} {
		Want(t, "count", call[hexutil.Uint64](s, "eth_getBlockTransactionCountBy"+by, block), 3)
		method := "eth_getTransactionByBlock" + by + "AndIndex"
		Want(t, "position 2", call[*types.Transaction](s, method, block, "0x2").Hash(), HashOf(Alice.Pay(1)))
		for _, empty := range []string{"0x1", "0x3", "0x100000000"} {
			Want(t, "position "+empty, call[*types.Transaction](s, method, block, empty), nil)
		}
		receipts := call[[]types.Receipt](s, "eth_getBlockReceipts", block)
		Want(t, "receipts", len(receipts), 2)
		Want(t, "the last receipt", receipts[1].TransactionIndex, 2)
	}
	Want(t, "the genesis' receipts", string(call[json.RawMessage](s, "eth_getBlockReceipts", "0x0")), "[]")
	Want(t, "a later block's receipts", string(call[json.RawMessage](s, "eth_getBlockReceipts", "0x2")), "null")
}

func TestAnAccountCanBeReadByBlockHash(t *testing.T) {
	s := serve(t, machinetest.NewReadyRig(t))
	s.Legs(1, 0, Alice.Pay(0))
	s.Legs(2, 0, Alice.Pay(1))
	first := s.seal()
	s.seal()
	for _, block := range []any{first.Hash, jsonObject{"blockHash": first.Hash}, jsonObject{"blockNumber": "0x1"}} {
		Want(t, "nonce", call[hexutil.Uint64](s, "eth_getTransactionCount", Alice.Address, block), 1)
	}
	s.wantRefusal(refusal.Malformed, "eth_getBalance", Carol, common.Hash{1})
}

func TestEarliestIsOneBlockForEveryMethod(t *testing.T) {
	s := serve(t, machinetest.NewReadyRig(t))
	s.Legs(1, 0, Alice.Pay(0))
	for range 3 {
		s.seal()
	}
	s.copyRecords()
	Want(t, "error", s.api.history.Prune(2), nil)
	Want(t, "the block", call[hashedBlock](s, "eth_getBlockByNumber", "earliest", false).Number, 2)
	Want(t, "a nonce", call[hexutil.Uint64](s, "eth_getTransactionCount", Alice.Address, "earliest"), 1)
	Want(t, "the fees", call[feeHistory](s, "eth_feeHistory", 1, "earliest", []int{}).Oldest, 2)
}

func TestATrialNeedsTheFunds(t *testing.T) {
	s := serve(t, machinetest.NewReadyRig(t))
	all := jsonObject{"from": Alice.Address, "to": Carol, "value": genesis.Ether(1000).Hex()}
	Want(t, "gas", call[hexutil.Uint64](s, "eth_estimateGas", all), 21_000)
	all["maxFeePerGas"] = hexutil.Uint64(s.api.rules.BaseFee)
	for _, method := range []string{"eth_estimateGas", "eth_call", "eth_createAccessList"} {
		s.wantRefusal(refusal.InsufficientFunds, method, all)
	}
}

func TestATrialKeepsToItsGasLimit(t *testing.T) {
	s := serve(t, machinetest.NewReadyRig(t))
	tx := jsonObject{"from": Alice.Address, "to": Carol, "data": "0x01", "gas": hexutil.Uint64(21_000)}
	for _, method := range []string{"eth_estimateGas", "eth_call", "eth_createAccessList"} {
		s.wantRefusal(refusal.GasTooLow, method, tx)
	}
	tx["gas"] = "0x0"
	Want(t, "an estimate without a limit", call[hexutil.Uint64](s, "eth_estimateGas", tx), 21_040)
	tx["gas"], tx["gasPrice"] = hexutil.Uint64(2_000_000), hexutil.Uint64(1e15)
	Want(t, "an estimate under a dear limit", call[hexutil.Uint64](s, "eth_estimateGas", tx), 21_040)
	s.wantRefusal(refusal.InsufficientFunds, "eth_call", tx)
}

func TestATrialTakesAStateOverride(t *testing.T) {
	s := serve(t, machinetest.NewReadyRig(t))
	tx := jsonObject{"from": Alice.Address, "to": Carol, "value": genesis.Ether(2000).Hex()}
	rich := jsonObject{Alice.Address.Hex(): jsonObject{"balance": genesis.Ether(2000).Hex()}}
	Want(t, "a call", call[string](s, "eth_call", tx, "latest", rich), "0x")
	tx["value"] = "0x2"
	s.wantRefusal(refusal.InsufficientFunds, "eth_call", tx, "latest",
		jsonObject{Alice.Address.Hex(): jsonObject{"balance": "0x1"}})
	s.wantRefusal(refusal.Unsupported, "eth_call", tx, "latest", jsonObject{Carol.Hex(): jsonObject{"code": "0x00"}})
}

func TestAnAccessListTakesTheFlagToOptimize(t *testing.T) {
	s := serve(t, machinetest.NewReadyRig(t))
	for _, third := range []any{true, false, jsonObject{}} {
		list := call[struct{ GasUsed hexutil.Uint64 }](s, "eth_createAccessList", jsonObject{"to": Carol}, "latest", third)
		Want(t, "gas", list.GasUsed, 21_000)
	}
	s.wantRefusal(refusal.Malformed, "eth_createAccessList", jsonObject{"to": Carol}, "latest", 7)
}

func TestATransactionCanBeReadAsItWasSigned(t *testing.T) {
	s := serve(t, machinetest.NewReadyRig(t))
	s.Legs(1, 0, Alice.Pay(0))
	s.seal()
	raw := call[string](s, "eth_getRawTransactionByHash", HashOf(Alice.Pay(0)))
	Want(t, "the transaction", raw, hexutil.Encode(Alice.Pay(0)))
}

func TestATrialTakesANullFieldAsMissing(t *testing.T) {
	s := serve(t, machinetest.NewReadyRig(t))
	tx := jsonObject{"to": Carol, "from": nil, "value": nil, "data": nil, "input": nil, "accessList": nil}
	Want(t, "gas", call[hexutil.Uint64](s, "eth_estimateGas", tx), 21_000)
	tx["data"] = "0x01"
	Want(t, "gas with data", call[hexutil.Uint64](s, "eth_estimateGas", tx), 21_040)
}

func TestMethodsWithConstantAnswersRefuseNonsense(t *testing.T) {
	s := serve(t, machinetest.NewReadyRig(t))
	s.seal()
	for _, c := range [][]any{
		{"eth_call"}, {"eth_call", 7}, {"eth_call", jsonObject{"to": Carol}, "0x9"},
		{"eth_getCode", "carol"}, {"eth_getCode", Carol, "soon"}, {"eth_getStorageAt", Carol, "first"},
		{"eth_getLogs", 7}, {"eth_getLogs", jsonObject{"address": "carol"}},
		{"eth_getLogs", jsonObject{"topics": []any{[]int{1}}}},
		{"eth_getLogs", jsonObject{"blockHash": common.Hash{1}}},
		{"eth_getLogs", jsonObject{"fromBlock": "0x1", "toBlock": "0x0"}},
	} {
		s.wantRefusal(refusal.Malformed, c[0].(string), c[1:]...)
	}
	topics := []any{nil, common.Hash{}, []common.Hash{{1}, {2}}}
	filter := jsonObject{"address": Carol, "topics": topics, "fromBlock": "0x0"}
	Want(t, "logs", string(call[json.RawMessage](s, "eth_getLogs", filter)), "[]")
	Want(t, "a call", call[string](s, "eth_call", jsonObject{"to": Carol}, "latest"), "0x")
	Want(t, "code", call[string](s, "eth_getCode", Carol, "latest"), "0x")
	Want(t, "storage", call[common.Hash](s, "eth_getStorageAt", Carol, "0x0", "latest"), common.Hash{})
}

func TestABlockFilterReportsEachNewBlockOnce(t *testing.T) {
	s := serve(t, machinetest.NewReadyRig(t))
	s.seal()
	blocks, pending := call[string](s, "eth_newBlockFilter"), call[string](s, "eth_newPendingTransactionFilter")
	hashes := []common.Hash{s.seal().Hash, s.seal().Hash}
	Want(t, "changes", fmt.Sprint(call[[]common.Hash](s, "eth_getFilterChanges", blocks)), fmt.Sprint(hashes))
	for _, id := range []string{blocks, pending} {
		Want(t, "further changes", string(call[json.RawMessage](s, "eth_getFilterChanges", id)), "[]")
		Want(t, "uninstalled", call[bool](s, "eth_uninstallFilter", id), true)
		s.wantRefusal(refusal.Malformed, "eth_getFilterChanges", id)
	}
}

func TestABlocksHashIsThatOfTheHeaderShown(t *testing.T) {
	s := serve(t, machinetest.NewReadyRig(t))
	s.Legs(1, 0, Alice.Pay(0))
	s.seal()
	s.Legs(2, 0, nil) // This block has only a void position.
	s.seal()
	s.seal()
	parent := s.api.history.Genesis.Hash()
	for number := range hexutil.Uint64(4) {
		header := call[*types.Header](s, "eth_getBlockByNumber", number, false)
		Want(t, "the parent hash", header.ParentHash, parent)
		parent = call[hashedBlock](s, "eth_getBlockByNumber", number, false).Hash
		Want(t, "the hash", parent, header.Hash())
	}
}

func TestALegsBlockIsKnownBeforeItIsShown(t *testing.T) {
	s := serve(t, machinetest.NewReadyRig(t))
	blockOf := func(tx []byte) string { return string(call[json.RawMessage](s, "keelhaul_getLegBlock", HashOf(tx))) }
	s.Legs(1, 0, Alice.Pay(0))
	Want(t, "an open leg's block", blockOf(Alice.Pay(0)), `"0x1"`)
	s.Rig.Seal()
	Want(t, "a sealed leg's block", blockOf(Alice.Pay(0)), `"0x1"`)
	Want(t, "another transaction's block", blockOf(Alice.Pay(1)), "null")
}

func TestTheChainSaysHowFarItsLegsReach(t *testing.T) {
	s := serve(t, machinetest.NewReadyRig(t))
	s.Legs(1, 0, Alice.Pay(0))
	Want(t, "the end of the first leg", call[bool](s, "keelhaul_hasReached", "0x1", "0x1"), true)
	Want(t, "the end of a leg on its way", call[bool](s, "keelhaul_hasReached", "0x1", "0x2"), false)
	s.seal()
	Want(t, "the end of a lost leg", call[bool](s, "keelhaul_hasReached", "0x1", "0x2"), true)
}

func TestABlockHasNoUncles(t *testing.T) {
	s := serve(t, machinetest.NewReadyRig(t))
	for by, block := range map[string]any{"Hash": s.seal().Hash, "Number": "latest"} {
		Want(t, "the count", call[string](s, "eth_getUncleCountByBlock"+by, block), "0x0")
		Want(t, "an uncle", call[any](s, "eth_getUncleByBlock"+by+"AndIndex", block, "0x0"), nil)
	}
}

func TestFinalizedIsNotBehindWhatAnOracleHasSaid(t *testing.T) {
	s := serve(t, machinetest.NewReadyRig(t))
	s.seal()
	before := s.Progress()
	s.SettlementStatus(1, 1)
	s.api.showWait = showWait
	synctest.Test(t, func(t *testing.T) {
		before.ProvenAt = time.Now()
		statusComes := time.Now().Add(machine.StatusInterval)
		s.api.published = func() *machine.Progress {
			if time.Now().Before(statusComes) {
				return &before
			}
			return new(s.Progress())
		}
		number, _, _ := s.api.resolve(t.Context(), &blockTag{name: "finalized"})
		Want(t, "the finalized block", number, 1)
	})
}

// finalizedAfter reads "finalized" from a chain that has sealed block 1. While the read waits, the chain asks for the
// settlement status, in which no block is final. answer may change that status, and says whether it arrives.
func finalizedAfter(
	t *testing.T, answer func(*protocol.WantSettlementStatus, *protocol.SettlementStatus) bool,
) (err error) {
	s := serve(t, machinetest.NewReadyRig(t))
	s.seal()
	s.api.showWait = showWait
	noneFinal := []protocol.ChainFinality{{FinalHash: s.State.Block(0).Hash}}
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(s.Now.Add(time.Second)))
		var question *protocol.WantSettlementStatus
		s.api.published = func() *machine.Progress {
			s.Outbox = nil
			s.Tick(time.Now())
			for _, sent := range s.Outbox {
				if asked, isQuestion := sent.Message.(*protocol.WantSettlementStatus); isQuestion {
					question = asked
				}
			}
			status := &protocol.SettlementStatus{Chains: noneFinal, AskedMs: question.SentMs}
			if answer(question, status) {
				s.Receive(time.Now(), "l1", status)
			}
			return new(s.Progress())
		}
		_, _, err = s.api.resolve(t.Context(), &blockTag{name: "finalized"})
	})
	return err
}

func TestAChainThatIsCutOffFromSettlementNamesNoFinalizedBlock(t *testing.T) {
	err := finalizedAfter(t, func(*protocol.WantSettlementStatus, *protocol.SettlementStatus) bool { return false })
	Want(t, "unavailable", errors.Is(err, refusal.Unavailable), true)
}

// The statuses are new, but come from a leader of settlement that has been replaced, and does not know it yet.
func TestFinalizedIsNotBehindWhileSettlementChangesItsLeader(t *testing.T) {
	err := finalizedAfter(t, func(*protocol.WantSettlementStatus, *protocol.SettlementStatus) bool { return true })
	Want(t, "unavailable", errors.Is(err, refusal.Unavailable), true)
}

func TestFinalizedIsAnsweredOnceSettlementProvesThatNoMoreIsFinal(t *testing.T) {
	err := finalizedAfter(t, func(question *protocol.WantSettlementStatus, status *protocol.SettlementStatus) bool {
		status.ProvenMs = question.SentMs
		return question.WithProof
	})
	Want(t, "error", err, nil)
}

func TestABlockIsNotDeniedJustBeforeTheChainHearsThatSettlementHasIt(t *testing.T) {
	s := serve(t, machinetest.NewReadyRig(t))
	s.Legs(1, 0, Alice.Pay(0))
	s.Rig.Seal()
	before := s.Progress()
	s.SettlementStatus(1, 1)
	var looks atomic.Int64
	s.api.showWait = time.Minute
	s.api.published = func() *machine.Progress {
		if looks.Add(1) <= 3 {
			return &before
		}
		return new(s.Progress())
	}
	Want(t, "the block", call[hashedBlock](s, "eth_getBlockByNumber", "0x1", false).Number, 1)
	looks.Store(0)
	Want(t, "a receipt", call[*types.Receipt](s, "eth_getTransactionReceipt", HashOf(Alice.Pay(0))) != nil, true)
}

func TestAForgottenFilterGetsTheCodeAfterWhichViemCreatesItAgain(t *testing.T) {
	s := serve(t, machinetest.NewReadyRig(t))
	err := jsonrpc.Call(t.Context(), s.url, nil, "eth_getFilterChanges", "0x80")
	if e, ok := errors.AsType[*jsonrpc.Error](err); !ok || e.Code != -32000 {
		t.Fatalf("got %#v, want the code -32000", err)
	}
}

func TestFewReadsWaitWhileSettlementIsDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := &api{rules: new(genesis.Chain), showWait: showWait, published: func() *machine.Progress { return &machine.Progress{Sealed: 2} }}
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
		Want(t, "the reads that held a connection", got, jsonrpc.MaxReads/4)
	})
}

func TestARestartedChainDoesNotAnswerFromADeposedLeadersStatus(t *testing.T) {
	s := serve(t, machinetest.NewReadyRig(t))
	s.Legs(1, 0, Alice.Pay(0))
	s.seal()
	s.SettlementStatus(1, 1)
	Want(t, "the nonce", call[hexutil.Uint64](s, "eth_getTransactionCount", Alice.Address, "finalized"), 1)

	state, err := s.Restore(nil)
	Want(t, "error", err, nil)
	topology := &config.Topology{Nodes: []config.Node{{Name: "a", Role: config.Sequencer}}}
	topology.Nodes = append(topology.Nodes, config.Node{Name: "l1", Role: config.Settlement})
	s.Chain, s.State = machine.New(topology, state, s.Rig, s.Rig), state
	s.api.chain = s.Chain
	s.SettlementStatus(0, 0)
	s.Ping("a", protocol.Cursor{})
	s.Run(time.Second + Tick) // A restarted chain listens that long.
	Want(t, "sealing", s.Ready(), true)
	s.wantRefusal(refusal.Unavailable, "eth_blockNumber")
	s.wantRefusal(refusal.Unavailable, "eth_getTransactionCount", Alice.Address, "finalized")
	s.SettlementStatus(1, 1)
	Want(t, "the nonce", call[hexutil.Uint64](s, "eth_getTransactionCount", Alice.Address, "finalized"), 1)
}
