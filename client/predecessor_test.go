//go:build linux

package client

import (
	"errors"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/promise"
)

func TestAReceiptOfALostHistoryIsNotCalledInvalid(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		nowMs := hexutil.Uint64(time.Now().UnixMilli())
		successor := networkWith("settlement", object{"number": "0x5", "timeMs": nowMs})
		successor["domain"] = promise.Domain{ChainID: network.Domain.ChainID, Salt: common.Hash{1}}
		successor["predecessors"] = []Predecessor{{network.Domain, []RetiredSigner{{network.Signers[0], 1000}}, nowMs}}
		c, err := Dial(t.Context(), serve(t, jsonrpc.Methods{"keelhaul_network": scripted(successor)}))
		if err != nil {
			t.Fatal(err)
		}
		n := c.Network()
		err = errors.Join(c.Verify(t.Context(), receipt()), c.Check(t.Context(), receipt(), Request{Txs: txs}), n.Verify(receipt()))
		if err != nil {
			t.Error(err)
		}
		for flaw, err := range map[string]error{
			"it answers a new request": n.Check(receipt(), Request{Txs: txs, Answered: time.Now()}),
			"it has just arrived":      n.checkNew(receipt(), Request{Txs: txs}, common.Address{}),
			"it is for other payments": n.Check(receipt(), Request{Txs: txs[:1]}),
			"its key had been retired": n.Verify(receipt(func(p *promise.Promise) { p.Deadline = 1001 })),
			"its block comes too late": n.Verify(receipt(func(p *promise.Promise) { p.Legs[0].BlockNumber = 50_000 })),
		} {
			if !errors.Is(err, promise.ErrInvalidReceipt) {
				t.Errorf("an old receipt got %v, although %s", err, flaw)
			}
		}
	})
}

func TestAStreamEndsWhenASuccessorAnswers(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		pageOf := func(genesis byte) object {
			item := object{"sequence": hexutil.Uint64(genesis), "status": Honored}
			return object{"items": []object{item}, "next": object{"from": "0x9"}, "more": true, "genesis": common.Hash{genesis}}
		}
		record := NewRecord(serve(t, jsonrpc.Methods{"keelhaul_getEvents": scripted(pageOf(1), pageOf(2))}))
		for verdict, err := range record.Verdicts(t.Context(), Filter{From: 1}) {
			if verdict.Sequence != 1 && !errors.Is(err, ErrNetworkReplaced) {
				t.Fatalf("the stream went on with %+v, %v", verdict, err)
			}
		}
	})
}
