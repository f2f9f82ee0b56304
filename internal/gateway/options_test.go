package gateway

import (
	"errors"
	"fmt"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/valyala/fastjson"

	"github.com/keelhaul/keelhaul/internal/core/ethtx/txtest"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/core/wire"
)

func TestEveryOptionReachesTheBookOrIsRefused(t *testing.T) {
	rules := genesis.Default(time.Now())
	entrances := map[string]func([]*fastjson.Value) (*protocol.Request, error){
		"keelhaul_promise": func(params []*fastjson.Value) (*protocol.Request, error) {
			r := &protocol.Request{TakesLess: true}
			return r, readPromiseRequest(rules, params, r, new([]byte))
		},
		"eth_sendBundle": func(params []*fastjson.Value) (*protocol.Request, error) {
			r, _, err := readBundle(rules, params, time.Now(), 0)
			return r, err
		},
	}
	params := func(members string) []*fastjson.Value {
		members = strings.ReplaceAll(members, "ID", fmt.Sprintf(`"chainId":%d`, ferrow))
		return []*fastjson.Value{fastjson.MustParse(`{"txs":[` + quoted(txtest.Transfer(ferrow, 0)) + `],` + members + `}`)}
	}
	for name, read := range entrances {
		for _, members := range []string{
			`"minPenality":"0x1"`, `"minPenality":null`, `"minPenalty":"0x2","minPenalty":"0x1"`, `"txs":[]`,
			`"maxBlocksAhead":"soon"`, `"refundPercent":90`, `"expiresAtMs":0`, `"expiresAtMs":-1`,
			`"expiresAtMs":"0x10000000000000000"`, `"acceptLowerPenalty":1`, `"blocks":{}`, `"blocks":[7]`,
			`"blocks":[{"max":5}]`, `"blocks":[{"chainId":1,"max":5}]`, `"blocks":[{ID,"maxx":5}]`,
			`"blocks":[{ID,"max":0}]`, `"blocks":[{ID,"min":6,"max":5}]`, `"blocks":[{ID,"min":5},{ID,"max":6}]`,
			`"waitFor":"final"`, `"waitFor":true`,
		} {
			if _, err := read(params(members)); !errors.Is(err, refusal.Malformed) {
				t.Errorf("%s with %s got %v", name, members, err)
			}
		}
		for stage, isAwaited := range map[string]bool{`"delivered"`: true, `"committed"`: false, `null`: false} {
			if got := must(read(params(`"waitFor":` + stage))).AwaitedChains(); got.MayHave(ferrow) != isAwaited {
				t.Errorf("%s with waitFor %s awaits %b", name, stage, got)
			}
		}
		sent := must(read(params(`"blocks":[{ID,"min":"0x5","max":6}],"expiresAtMs":"0x7","maxBlocksAhead":2,` +
			`"minPenalty":9,"acceptLowerPenalty":false,"salt":null`)))
		var got protocol.Request
		protocol.ReadRequest(&wire.Reader{Rest: protocol.AppendRequest(nil, sent)}, &got)
		want := protocol.Request{
			Txs: got.Txs, Blocks: []protocol.BlockRange{{ChainID: ferrow, Min: 5, Max: 6}}, ExpiresAtMs: 7,
			MaxBlocksAhead: 2, MinPenalty: [4]uint64{9},
		}
		if !reflect.DeepEqual(got, want) {
			t.Errorf("%s gives the book %+v", name, got)
		}
	}
}

func TestACallInABatchAcceptsALowerPenaltyAsALoneOneDoes(t *testing.T) {
	s := newTestNetwork(t)
	s.startLeader("sequencer-1", &fakeLeader{epoch: 1, script: func(r *protocol.Request) protocol.Outcome {
		reason := map[bool]refusal.Reason{true: refusal.AccountBusy, false: refusal.ExposureLimit}[r.TakesLess]
		return protocol.Outcome{Refusal: reason, Nonces: protocol.NoncesFree}
	}})
	call := `{"jsonrpc":"2.0","id":1,"method":"keelhaul_promise","params":[{"txs":[` + quoted(oldTx) + `]}]}`
	if answer := s.postFrom("127.0.0.1", "/", "["+call+"]"); !strings.Contains(answer, `"account_busy"`) {
		t.Errorf("the answer is %s", answer)
	}
}
