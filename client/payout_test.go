//go:build linux

package client

import (
	"context"
	"encoding/json"
	"errors"
	"math/big"
	"net/http"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/keelhaul/keelhaul/internal/core/ethtx/txtest"
	"github.com/keelhaul/keelhaul/internal/core/payments"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/testing/memnet"
	"github.com/keelhaul/keelhaul/promise"
)

func nodeWith(t *testing.T, methods jsonrpc.Methods) string {
	server := memnet.NewServer(t, handlerOf(methods))
	return server.URL
}

func accountAt(nonce uint64, payouts ...object) object {
	return object{"balance": "0x64", "paidOut": "0x0", "nonce": hexutil.Uint64(nonce), "release": "0x5", "payouts": payouts}
}

func endsAfterSilence(reason Reason, alsoForGood []Reason) bool {
	call := &rpcCall{err: &Error{Reason: reason}, mayHaveRun: true, alsoForGood: alsoForGood}
	return len(method{ifUnanswered: ErrOutcomeUnknown}.toSendAgain([]*rpcCall{call})) == 0
}

func TestAfterSilenceOnlyARefusalForGoodEndsAWrite(t *testing.T) {
	var table map[Reason]bool
	text, err := os.ReadFile("../internal/core/refusal/testdata/for-good.json")
	if err != nil || json.Unmarshal(text, &table) != nil {
		t.Fatal("the table cannot be read", err)
	}
	for reason, isForGood := range table {
		if endsAfterSilence(reason, nil) != isForGood {
			t.Errorf("%s ends the call: %t", reason, !isForGood)
		}
	}
}

func TestADepositOrANewChainMayStillBeAdmitted(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		toVault := func(tx *types.DynamicFeeTx) { tx.To = &payments.DepositVault }
		for reason, tx := range map[Reason]*types.Transaction{
			ErrUnsupported: txtest.Transfer(1, 0, toVault), ErrUnknownChain: txtest.Transfer(77, 0),
		} {
			ends := func(txs ...*types.Transaction) bool {
				return endsAfterSilence(reason, clientOf(deadURL).alsoForGood(&Future{request: Request{Txs: txs}}))
			}
			if ends(tx) || !ends(txs...) {
				t.Errorf("%s ends this request: %t, and a plain one: %t", reason, ends(tx), ends(txs...))
			}
		}
	})
}

func TestARepeatWithTheOptionsThatWereSentCanExpire(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c, sent := clientOf(deadURL), Options{ExpiresAt: started}
		repeat := &Future{request: Request{Txs: txs, Options: sent}}
		c.unresolved.add(repeat.request.id(), sentCopies{asked: Options{ExpiresIn: time.Second}, sent: &sent})
		if !c.recall(repeat) || !endsAfterSilence(ErrExpired, c.alsoForGood(repeat)) {
			t.Error("expired would not settle the request")
		}
	})
}

func TestAPayoutStaysUnknownWhileACopyCanBeMade(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		var giveUp atomic.Pointer[context.CancelFunc]
		var calls atomic.Int32
		c := clientOf(nodeWith(t, jsonrpc.Methods{
			"keelhaul_getPayouts": scripted(accountAt(0), accountAt(0), refusal.Overloaded),
			"keelhaul_payout": func(context.Context, jsonrpc.Params) (any, error) {
				if n := calls.Add(1); n == 1 {
					return nil, refusal.OutcomeUnknown
				} else if n%2 == 1 {
					(*giveUp.Load())()
				}
				return nil, refusal.BlockFull
			},
		}))
		for i, nonce := range []*uint64{nil, new(uint64), new(uint64)} {
			ctx, cancel := context.WithCancel(t.Context())
			giveUp.Store(&cancel)
			if _, err := c.Payout(ctx, key, PayoutOptions{Chain: "ferrow", Nonce: nonce}); !errors.Is(err, ErrOutcomeUnknown) {
				t.Errorf("call %d: %v", i, err)
			}
		}
	})
}

func TestEachConfirmedPayoutHasANonceOfItsOwn(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		var next atomic.Uint64
		pay := func(_ context.Context, p jsonrpc.Params) (any, error) {
			var order promise.Payout
			var tag *hexutil.Uint64
			err := p.Bind(&order, new(bool), &tag)
			if !next.CompareAndSwap(order.Nonce, order.Nonce+1) && tag != nil {
				err = refusal.AlreadyKnown
			}
			return order.Hash(), err
		}
		read := func(context.Context, jsonrpc.Params) (any, error) { return accountAt(next.Load()), nil }
		options := PayoutOptions{Chain: "ferrow", Amount: big.NewInt(1)}
		c := clientOf(nodeWith(t, jsonrpc.Methods{"keelhaul_getPayouts": read, "keelhaul_payout": pay}))
		var calls sync.WaitGroup
		for range 8 {
			calls.Go(func() {
				if _, err := c.Payout(t.Context(), key, options); err != nil {
					t.Error(err)
				}
			})
		}
		calls.Wait()
		late := clientOf(nodeWith(t, jsonrpc.Methods{"keelhaul_getPayouts": scripted(accountAt(7)), "keelhaul_payout": pay}))
		if _, err := late.Payout(t.Context(), key, options); !errors.Is(err, ErrNonceTooLow) || next.Load() != 8 {
			t.Errorf("%d payouts were made, and one that lost its nonce gave %v", next.Load(), err)
		}
	})
}

func TestAWaitFindsAnOldPayoutAndPassesAGatewayThatIsCutOff(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		credited := object{"nonce": "0x0", "chainId": "0x1", "status": "credited", "blockNumber": "0x9"}
		slots := func(final string, accepting bool) jsonrpc.Method {
			return scripted([]object{{"chainId": "0x1", "finalBlock": final, "accepting": accepting}})
		}
		read := func(_ context.Context, p jsonrpc.Params) (any, error) {
			return accountAt(20, []object{credited}[:len(p)-1]...), nil
		}
		c := clientOf(nodeWith(t, jsonrpc.Methods{"keelhaul_getPayouts": read, "keelhaul_slots": slots("0x0", false)}),
			nodeWith(t, jsonrpc.Methods{"keelhaul_getPayouts": read, "keelhaul_slots": slots("0x9", true)}))
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if p, err := c.WaitForPayout(ctx, Payout{}); err != nil || p.BlockNumber != 9 {
			t.Errorf("got %+v, %v", p, err)
		}
	})
}

func TestTheRepeatOfAPayoutWithItsTagTakesNoEqualOneForItsOwn(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		for tag, want := range map[string]error{"0x3": nil, "0x0": ErrOutcomeUnknown, "0x4": ErrNonceTooLow} {
			recorded := accountAt(1, object{"nonce": "0x0", "chainId": "0x1", "to": network.Signers[0], "amount": "0x7", "status": "credited", "tag": tag})
			for i, reads := range []jsonrpc.Method{scripted(recorded), scripted(accountAt(0), recorded)} {
				c := clientOf(nodeWith(t, jsonrpc.Methods{"keelhaul_getPayouts": reads, "keelhaul_payout": scripted(refusal.AlreadyKnown)}))
				if _, err := c.Payout(t.Context(), key, PayoutOptions{Chain: "ferrow", Nonce: new(uint64), Tag: 3}); !errors.Is(err, want) {
					t.Errorf("with the tag %s in the record, repeat %d gives %v", tag, i, err)
				}
				if _, err := c.Record.WaitForPayout(t.Context(), Payout{Tag: 3}); !errors.Is(err, want) {
					t.Errorf("with the tag %s in the record, the wait gives %v", tag, err)
				}
			}
		}
	})
}

func TestARepeatAcceptsAnEqualPayoutWhoseTagIsLost(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		recorded := accountAt(1, object{"nonce": "0x0", "chainId": "0x1", "to": network.Signers[0], "amount": "0x7", "status": "credited", "tagLost": true})
		c := clientOf(nodeWith(t, jsonrpc.Methods{"keelhaul_getPayouts": scripted(recorded)}))
		if _, err := c.Payout(t.Context(), key, PayoutOptions{Chain: "ferrow", Nonce: new(uint64), Tag: 3}); err != nil {
			t.Errorf("the repeat gives %v", err)
		}
		for hash, want := range map[byte]error{0: nil, 1: ErrNonceTooLow} {
			sent := Payout{Hash: [32]byte{hash}, ChainID: 1, To: network.Signers[0], Tag: 3}
			if _, err := c.Record.WaitForPayout(t.Context(), sent); !errors.Is(err, want) {
				t.Errorf("the wait for %s gives %v", sent.Hash, err)
			}
		}
	})
}

func TestARevokedKeyLeavesAPayoutUnknown(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		server := memnet.NewServer(t, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.WriteHeader(http.StatusUnauthorized)
			w.Write([]byte(`{"jsonrpc":"2.0","id":null,"error":{"code":-32602,"message":"no such key","data":{"reason":"malformed"}}}`))
		}))
		c, sent := clientOf(server.URL), pendingPayout(&promise.Payout{Account: network.Signers[0], To: network.Signers[0], ChainID: 1}, 3)
		_ = c.unknown.conclude(repeatable{key: payoutKey(sent.Account, 0), tag: 3, payout: sent}, ErrOutcomeUnknown)
		got, err := c.Payout(t.Context(), key, PayoutOptions{Chain: "ferrow", Nonce: new(uint64)})
		if !errors.Is(err, ErrOutcomeUnknown) || got.Hash != sent.Hash {
			t.Errorf("got %+v, %v", got, err)
		}
	})
}

func TestTheWaitForAPayoutThatTheRecordLacksEnds(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 6*callTimeout)
		defer cancel()
		c := clientOf(nodeWith(t, jsonrpc.Methods{"keelhaul_getPayouts": scripted(accountAt(0))}))
		if _, err := c.WaitForPayout(ctx, Payout{}); !errors.Is(err, ErrOutcomeUnknown) {
			t.Error(err)
		}
	})
}

func TestARepeatThatStaysUnknownReturnsItsOwnPayout(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		var giveUp atomic.Pointer[context.CancelFunc]
		c := clientOf(nodeWith(t, jsonrpc.Methods{
			"keelhaul_getPayouts": scripted(accountAt(0), accountAt(0), refusal.Overloaded),
			"keelhaul_payout": func(context.Context, jsonrpc.Params) (any, error) {
				(*giveUp.Load())()
				return nil, refusal.OutcomeUnknown
			},
		}))
		pay := func(options PayoutOptions) Payout {
			ctx, cancel := context.WithCancel(t.Context())
			giveUp.Store(&cancel)
			p, err := c.Payout(ctx, key, options)
			if !errors.Is(err, ErrOutcomeUnknown) {
				t.Fatal(err)
			}
			return p
		}
		first := pay(PayoutOptions{Chain: "ferrow", Amount: big.NewInt(1)})
		pay(PayoutOptions{Chain: "ferrow", Amount: big.NewInt(2)})
		if again := pay(PayoutOptions{Chain: "ferrow", Nonce: &first.Nonce, Tag: first.Tag}); again.Tag != first.Tag || again.Hash != first.Hash {
			t.Errorf("got %+v, want %+v", again, first)
		}
	})
}
