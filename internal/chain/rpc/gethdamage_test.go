package rpc

import (
	"context"
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"

	. "github.com/keelhaul/keelhaul/internal/chain/chaintest"
	"github.com/keelhaul/keelhaul/internal/core/evm/engineapi"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/promise"
)

// A question is a call of a method.
type question struct {
	method string
	params []any
}

func ask(method string, params ...any) question { return question{method, params} }

// answer returns the JSON of the answer to a question.
func (r *gethReadsRig) answer(ctx context.Context, q question) (string, error) {
	var p jsonrpc.Params
	encoded, _ := json.Marshal(q.params)
	Want(r.T, "error", json.Unmarshal(encoded, &p), nil)
	result, err := r.methods[q.method](ctx, p)
	if text, isText := result.(jsonrpc.Encoded); isText {
		return string(text), err
	}
	encoded, _ = json.Marshal(result)
	return string(encoded), err
}

// eventually waits until try succeeds.
func eventually(t testing.TB, what string, try func() error) {
	t.Helper()
	for deadline := time.Now().Add(2 * time.Minute); ; time.Sleep(20 * time.Millisecond) {
		err := try()
		if err == nil {
			return
		} else if time.Now().After(deadline) {
			t.Fatalf("%s: %v", what, err)
		}
	}
}

// supervise starts an engine again that Pebble has ended, as systemd does.
func (r *gethReadsRig) supervise() {
	if !r.geth.HasEnded() {
		return
	}
	if log := r.geth.Log.String(); !strings.Contains(log, "on-disk corruption") {
		r.T.Fatalf("the engine has ended: %.2000s", log)
	}
	r.startEngine(r.dir)
}

// sealLastAgain brings the engine to the last block, which must have the same result as before.
func (r *gethReadsRig) sealLastAgain() error {
	r.supervise()
	result, err := r.engine.ExecuteNow(r.T.Context(), r.lastOrder)
	if err == nil && result.Header != r.lastResult.Header {
		r.T.Fatal("the engine has sealed a false block")
	}
	return err
}

// freeze has the library move the blocks up to one into its append-only files, as it does once they are 90,000 blocks old.
func (r *gethReadsRig) freeze(last promise.BlockNumber) {
	choice := jsonObject{"headBlockHash": r.HashAt(r.Sealed()), "safeBlockHash": r.HashAt(last), "finalizedBlockHash": r.HashAt(last)}
	Want(r.T, "error", r.geth.Call(r.T.Context(), new(any), "engine_forkchoiceUpdatedV3", choice, nil), nil)
	Want(r.T, "error", r.geth.Stop(), nil)
	r.startEngine(r.dir)
	eventually(r.T, "the blocks are frozen", func() error {
		hashes, err := os.ReadFile(filepath.Join(r.dir, "geth/chaindata/ancient/chain/hashes.0000.rdat"))
		if err == nil && len(hashes) <= int(last)*common.HashLength {
			err = fmt.Errorf("their hashes have %d bytes", len(hashes))
		}
		return err
	})
}

func (r *gethReadsRig) condition() (c engineapi.Condition) {
	eventually(r.T, "the engine answers", func() error {
		r.supervise()
		return r.geth.Call(r.T.Context(), &c, "eth_condition")
	})
	return c
}

// live seals blocks with contracts, slots and logs, and returns questions that reach all of those.
func (r *gethReadsRig) live() (questions []question) {
	const blocks, perBlock, slots = 6, 4, 8
	// This init code fills and logs the first slots, and leaves its address as its code.
	code := fmt.Sprintf("60%02x", slots) + "5b" + "308155" + "805f5fa1" + "60019003" + "80600257" + "305f5260205ff3"
	for number := hexutil.Uint64(1); number <= blocks; number++ {
		first := r.nonce
		r.sealCreations(slices.Repeat([]string{code}, perBlock)...)
		var block struct{ Transactions []common.Hash }
		Want(r.T, "error", r.geth.Call(r.T.Context(), &block, "eth_getBlockByNumber", number, false), nil)
		for i, tx := range block.Transactions {
			contract := crypto.CreateAddress(Alice.Address, first+uint64(i))
			questions = append(questions, ask("eth_getTransactionReceipt", tx), ask("eth_getTransactionByHash", tx),
				ask("eth_getCode", contract, "latest"), ask("eth_getStorageAt", contract, "0x1", "latest"),
				ask("eth_getStorageAt", contract, hexutil.Uint64(slots), number))
		}
		questions = append(questions, ask("eth_getBlockByHash", r.HashAt(promise.BlockNumber(number)), true), ask("eth_getBlockReceipts", number),
			ask("eth_getLogs", jsonObject{"fromBlock": number, "toBlock": number}), ask("eth_getBalance", Alice.Address, number))
	}
	return questions
}

// A harm is damage at one place of one of an engine's files.
type harm struct {
	file  string
	at    int64
	isCut bool
	// isLive is set if the file is damaged under a running engine, and not before its start.
	isLive bool
}

func (h harm) doIn(t testing.TB, dir string) {
	path := filepath.Join(dir, h.file)
	content, err := os.ReadFile(path)
	if h.isLive && os.IsNotExist(err) || int64(len(content)) <= h.at {
		return // The start has replaced the file.
	}
	if content[h.at] ^= 4; h.isCut {
		content = content[:h.at]
	}
	Want(t, "error", os.WriteFile(path, content, 0o600), nil)
}

// harmsOf returns a harm for each sector that an engine's database has. The four kinds take turns.
func harmsOf(t testing.TB, dir string) (harms []harm) {
	const sector = 4096
	Want(t, "error", fs.WalkDir(os.DirFS(dir), "geth/chaindata", func(file string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		info, err := entry.Info()
		for at := int64(0); err == nil && at < info.Size(); at += sector {
			harms = append(harms, harm{file, at + min(sector, info.Size()-at)/2, len(harms)&1 == 1, len(harms)&2 == 0})
		}
		return err
	}), nil)
	return harms
}

// Guarantees: G24, G56.
func TestEachDamagedSectorOfAnEngineGivesARightAnswerOrAnErrorAndIsRepaired(t *testing.T) {
	r := newGethReadsRig(t)
	questions := r.live()
	r.freeze(3)
	right := make([]string, len(questions))
	for i, q := range questions {
		var err error
		if right[i], err = r.answer(t.Context(), q); err != nil || right[i] == "null" || strings.Trim(right[i], `"0x[]`) == "" {
			t.Fatalf("%v gives %s, and %v", q, right[i], err)
		}
	}
	Want(t, "error", r.geth.Stop(), nil)
	lived, reported := r.dir, 0
	harms := harmsOf(t, lived)
	for _, h := range harms {
		dir := t.TempDir()
		Want(t, "error", os.CopyFS(filepath.Join(dir, "geth/chaindata"), os.DirFS(filepath.Join(lived, "geth/chaindata"))), nil)
		Want(t, "error", os.Link(filepath.Join(lived, engineapi.GenesisFile), filepath.Join(dir, engineapi.GenesisFile)), nil)
		if !h.isLive {
			h.doIn(t, dir)
		}
		if r.startEngine(dir); h.isLive {
			h.doIn(t, dir)
		}
		for i, q := range questions {
			eventually(t, fmt.Sprintf("%v after %+v", q, h), func() error {
				text, err := r.answer(t.Context(), q)
				if err != nil {
					return fmt.Errorf("%w; %v", err, r.sealLastAgain())
				} else if text != right[i] {
					t.Fatalf("after %+v, %v gives %.200s in place of %.200s", h, q, text, right[i])
				}
				return nil
			})
		}
		eventually(t, fmt.Sprintf("a seal after %+v", h), r.sealLastAgain)
		if r.condition().Damage != "" {
			reported++
		}
		r.geth.Kill()
		Want(t, "error", os.RemoveAll(dir), nil)
	}
	t.Logf("%d of %d harms were met and reported", reported, len(harms))
	Want(t, "whether reads have met the damage", reported >= 8, true)
}
