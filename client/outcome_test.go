//go:build linux

package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/big"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
	"github.com/keelhaul/keelhaul/internal/testing/memnet"
	"github.com/keelhaul/keelhaul/promise"
)

// A tinyNetwork plays a gateway for one account on one chain. What it admits is final at once.
type tinyNetwork struct {
	mu sync.Mutex
	// refusals has the error of each method that fails now. That of "*" holds for every method.
	refusals map[string]error
	// isLossy makes it answer outcome_unknown to what it admits.
	isLossy bool
	// penalty replaces that of its promises, unless it is nil.
	penalty *big.Int

	asked   []*types.Transaction
	landed  []*types.Transaction
	payouts []object
}

func (n *tinyNetwork) set(change func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	change()
}

// refuseWrites makes it answer every request and payout with an error, or with none.
func (n *tinyNetwork) refuseWrites(err error) {
	n.set(func() { n.refusals = map[string]error{"keelhaul_promise": err, "keelhaul_payout": err} })
}

func (n *tinyNetwork) find(p jsonrpc.Params) *types.Transaction {
	var hash common.Hash
	_ = p.Bind(&hash)
	for _, tx := range n.landed {
		if tx.Hash() == hash {
			return tx
		}
	}
	return nil
}

func (n *tinyNetwork) promise(p jsonrpc.Params) (any, error) {
	var in struct {
		Txs         []hexutil.Bytes
		Salt        common.Hash
		Beneficiary common.Address
	}
	if err := p.Bind(&in); err != nil {
		return nil, err
	}
	var sent Request
	for _, raw := range in.Txs {
		tx := new(types.Transaction)
		if err := tx.UnmarshalBinary(raw); err != nil {
			return nil, err
		}
		sent.Txs, sent.Salt = append(sent.Txs, tx), in.Salt
	}
	n.asked = append(n.asked, sent.Txs...)
	if nonce := sent.Txs[0].Nonce(); nonce == uint64(len(n.landed)) {
		n.landed = append(n.landed, sent.Txs...)
	} else if nonce > uint64(len(n.landed)) {
		return nil, refusal.NonceTooHigh
	} else if n.landed[nonce].Hash() != sent.Txs[0].Hash() {
		return nil, refusal.NonceTooLow
	}
	if n.isLossy {
		return nil, refusal.OutcomeUnknown
	}
	return receipt(func(p *promise.Promise) {
		block := promise.BlockNumber(time.Since(started)/network.Slot) + 1
		p.RequestID, p.Beneficiary, p.Legs, p.Deadline = sent.id(), in.Beneficiary, nil, 2*uint64(block)-70
		if p.Beneficiary == (common.Address{}) {
			p.Beneficiary = crypto.PubkeyToAddress(key.PublicKey)
		}
		if p.Penalty.SetFromBig(network.Penalty(sent.Txs)); n.penalty != nil {
			p.Penalty.SetFromBig(n.penalty)
		}
		for i, tx := range sent.Txs {
			p.Legs = append(p.Legs, promise.Leg{ChainID: 1, BlockNumber: block, Position: promise.Position(i), TxHash: tx.Hash()})
		}
	}), nil
}

func (n *tinyNetwork) payOut(p jsonrpc.Params) (any, error) {
	var order promise.Payout
	var tag *hexutil.Uint64
	if err := p.Bind(&order, new(bool), &tag); err != nil {
		return nil, err
	}
	if order.Nonce == uint64(len(n.payouts)) {
		n.payouts = append(n.payouts, object{
			"hash": order.Hash(), "nonce": hexutil.Uint64(order.Nonce), "chainId": "0x1", "to": order.To,
			"amount": (*hexutil.Big)(order.Amount.ToBig()), "status": "credited", "tag": *orZero(tag),
		})
	}
	if tag != nil && n.payouts[order.Nonce]["tag"] != *tag {
		return nil, refusal.AlreadyKnown
	}
	if n.isLossy {
		return nil, refusal.OutcomeUnknown
	}
	return true, nil
}

func orZero[T any](p *T) *T {
	if p == nil {
		return new(T)
	}
	return p
}

func (n *tinyNetwork) withdrawals(p jsonrpc.Params) (any, error) {
	var nonce hexutil.Uint64
	err := p.Bind(new(hexutil.Uint64), new(common.Address), &nonce)
	listed := []object{}
	if int(nonce) < len(n.landed) {
		tx := n.landed[nonce]
		listed = append(listed, object{"txHash": tx.Hash(), "nonce": nonce, "amount": (*hexutil.Big)(tx.Value()), "status": "credited"})
	}
	return object{"available": "0x64", "withdrawals": listed}, err
}

// serve returns the gateway's URL. more adds to its methods, or replaces some.
func (n *tinyNetwork) serve(t *testing.T, more jsonrpc.Methods) string {
	null := jsonrpc.Encoded("null")
	methods := jsonrpc.Methods{
		"keelhaul_network": scripted(networkJSON), "keelhaul_slots": scripted([]object{}),
		"keelhaul_getVerdict": scripted(object{"status": Honored}), "eth_getBlockByNumber": scripted(object{"number": "0x0"}),
		"keelhaul_getTransactionStatus": answeringNull,
	}
	for name, method := range map[string]func(jsonrpc.Params) (any, error){
		"keelhaul_promise": n.promise, "keelhaul_payout": n.payOut, "keelhaul_getWithdrawals": n.withdrawals,
		"keelhaul_getPayouts":     func(jsonrpc.Params) (any, error) { return accountAt(uint64(len(n.payouts)), n.payouts...), nil },
		"eth_getTransactionCount": func(jsonrpc.Params) (any, error) { return hexutil.Uint64(len(n.landed)), nil },
		"eth_getTransactionByHash": func(p jsonrpc.Params) (any, error) {
			if tx := n.find(p); tx != nil {
				return tx, nil
			}
			return null, nil
		},
		"eth_getTransactionReceipt": func(p jsonrpc.Params) (any, error) {
			if n.find(p) != nil {
				return object{"blockNumber": "0x1f5"}, nil
			}
			return null, nil
		},
	} {
		methods[name] = func(_ context.Context, p jsonrpc.Params) (any, error) {
			n.mu.Lock()
			defer n.mu.Unlock()
			return method(p)
		}
	}
	for name, method := range more {
		methods[name] = method
	}
	for name, method := range methods {
		methods[name] = func(ctx context.Context, p jsonrpc.Params) (_ any, err error) {
			if n.set(func() { err = errors.Join(n.refusals[name], n.refusals["*"]) }); err != nil {
				return nil, err
			}
			return method(ctx, p)
		}
	}
	return memnet.NewServer(t, handlerOf(methods)).URL
}

// A repeat makes the next attempt of a call, as the documents say.
type repeat func() error

var seven = big.NewInt(7)

// kindsOfCall has a function for each kind of call, which makes its first attempt.
var kindsOfCall = map[string]func(context.Context, *Client) (repeat, error){
	"request": func(ctx context.Context, c *Client) (repeat, error) {
		f := c.Pipeline(ctx, key).Send(Options{}, Call{Chain: "ferrow", To: common.Address{1}, Value: seven})
		_, err := f.Wait()
		return func() error { _, err := c.Promise(ctx, f.Txs(), Options{}); return err }, err
	},
	"withdrawal": func(ctx context.Context, c *Client) (repeat, error) {
		w, err := c.Withdraw(ctx, key, WithdrawOptions{Chain: "ferrow", Amount: seven})
		return func() error {
			_, err := c.Withdraw(ctx, key, WithdrawOptions{Chain: "ferrow", Amount: seven, Nonce: &w.Nonce})
			return err
		}, err
	},
	"payout": func(ctx context.Context, c *Client) (repeat, error) {
		p, err := c.Payout(ctx, key, PayoutOptions{Chain: "ferrow", Amount: seven})
		return func() error {
			_, err := c.Payout(ctx, key, PayoutOptions{Chain: "ferrow", Amount: seven, Nonce: &p.Nonce})
			return err
		}, err
	},
	"replacement": func(ctx context.Context, c *Client) (repeat, error) {
		given := []*types.Transaction{types.MustSignNewTx(key, types.LatestSignerForChainID(common.Big1), &types.DynamicFeeTx{
			ChainID: common.Big1, To: &common.Address{1}, Value: seven, Gas: 21_000, GasFeeCap: big.NewInt(1e8),
		})}
		replace := func() error {
			r, err := c.Replace(ctx, key, given, Options{}, Call{Chain: "ferrow", To: common.Address{2}, Value: seven})
			given = append(given, orZero(r).Txs...)
			return err
		}
		return replace, replace()
	},
}

func reasonOf(err error) Reason {
	reason, _ := errors.AsType[Reason](err)
	if err != nil && reason == "" {
		return Reason(err.Error())
	}
	return reason
}

// Guarantees: G10.
func TestALostAnswerStaysUnknownUntilARefusalRulesOutEveryCopy(t *testing.T) {
	t.Parallel()
	for _, row := range readCases[map[string]any](t, "unknown-outcomes.json") {
		answer := &rpcclient.Error{Code: -32000, Message: fmt.Sprint(cmp.Or(row["message"], row["answer"]))}
		answer.Data.Reason = row["answer"].(string)
		for kind, call := range kindsOfCall {
			t.Run(fmt.Sprint(kind, "/", row["answer"]), func(t *testing.T) {
				inBubble(t, func(t *testing.T) {
					n := new(tinyNetwork)
					n.refuseWrites(refusal.OutcomeUnknown)
					again, err := call(t.Context(), clientOf(n.serve(t, nil)))
					if !errors.Is(err, ErrOutcomeUnknown) {
						t.Fatalf("the first attempt ends in %v", err)
					}
					if n.refuseWrites(answer); row["ofEveryMethod"] == true {
						n.set(func() { n.refusals = map[string]error{"*": answer} })
					}
					if err := again(); reasonOf(err) != Reason(row[kind].(string)) {
						t.Errorf("the repeat ends in %v, and not in %s", err, row[kind])
					}
				})
			})
		}
	}
}

func TestTheRepeatOfALostAnswerFindsItsOwnEffectAndNoEqualOne(t *testing.T) {
	for kind, call := range kindsOfCall {
		t.Run(kind+"/its own", func(t *testing.T) {
			inBubble(t, func(t *testing.T) {
				n := &tinyNetwork{isLossy: true}
				again, _ := call(t.Context(), clientOf(n.serve(t, nil)))
				n.set(func() { n.isLossy = false })
				if err := again(); err != nil || len(n.landed)+len(n.payouts) != 1 {
					t.Errorf("the repeat ends in %v, and %d are made", err, len(n.landed)+len(n.payouts))
				}
			})
		})
		for _, isSecondLost := range []bool{false, true} {
			if kind == "replacement" && isSecondLost {
				continue // A replacement learns from the chain that it has landed.
			}
			t.Run(fmt.Sprint(kind, "/an equal call, lost too: ", isSecondLost), func(t *testing.T) {
				inBubble(t, func(t *testing.T) {
					n := new(tinyNetwork)
					n.refuseWrites(refusal.OutcomeUnknown)
					c := clientOf(n.serve(t, nil))
					first, _ := call(t.Context(), c)
					n.set(func() { n.refusals, n.isLossy = nil, isSecondLost })
					second, ofSecond := call(t.Context(), c)
					n.set(func() { n.isLossy = false })
					ofFirst := first()
					if ofSecond != nil {
						ofSecond = second()
					}
					if !errors.Is(ofFirst, ErrNonceTooLow) || ofSecond != nil || len(n.landed)+len(n.payouts) != 1 {
						t.Errorf("the first ends in %v, the second in %v, and %d are made", ofFirst, ofSecond, len(n.landed)+len(n.payouts))
					}
				})
			})
		}
	}
}

func TestACallPassesAGatewayOfAnOlderRelease(t *testing.T) {
	for kind, call := range kindsOfCall {
		t.Run(kind, func(t *testing.T) {
			inBubble(t, func(t *testing.T) {
				n := new(tinyNetwork)
				old := n.serve(t, jsonrpc.Methods{
					"keelhaul_promise": scripted(refusal.Malformed.Because(`"result" is unknown; a request's options are blocks`)),
					"keelhaul_payout":  func(_ context.Context, p jsonrpc.Params) (any, error) { return nil, p.Bind(new(any)) },
				})
				if _, err := call(t.Context(), clientOf(old, n.serve(t, nil))); err != nil {
					t.Error(err)
				}
			})
		})
	}
}

func TestAnObjectionSettlesOnlyCopiesWithItsTerms(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		n := new(tinyNetwork)
		c := clientOf(n.serve(t, nil))
		for _, answer := range []error{refusal.OutcomeUnknown, refusal.UnauthorizedBeneficiary, refusal.UnauthorizedBeneficiary} {
			n.refuseWrites(answer)
			options := Options{Beneficiary: common.Address{1}}
			if answer == refusal.OutcomeUnknown {
				options = Options{}
			}
			if _, err := c.Promise(t.Context(), txs, options); !errors.Is(err, ErrOutcomeUnknown) {
				t.Errorf("after %v: %v", answer, err)
			}
		}
	})
}

func TestAnotherClientTellsAWithdrawalByItsTag(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		n := new(tinyNetwork)
		url := n.serve(t, nil)
		withdraw := func(nonce *uint64, tag uint64) (Withdrawal, error) {
			return clientOf(url).Withdraw(t.Context(), key, WithdrawOptions{Chain: "ferrow", Amount: seven, Nonce: nonce, Tag: tag})
		}
		n.refuseWrites(refusal.OutcomeUnknown)
		lost, _ := withdraw(nil, 0)
		other, _ := withdraw(nil, 0)
		n.set(func() { n.refusals = map[string]error{"*": refusal.RateLimited} })
		if _, err := withdraw(&lost.Nonce, lost.Tag); !errors.Is(err, ErrOutcomeUnknown) {
			t.Errorf("a repeat that reaches nobody ends in %v", err)
		}
		n.refuseWrites(nil)
		for range 2 {
			if w, err := withdraw(&lost.Nonce, lost.Tag); err != nil || w.TxHash != n.landed[0].Hash() {
				t.Errorf("the repeat gives %+v, %v", w, err)
			}
		}
		if _, err := clientOf(url).WaitForWithdrawal(t.Context(), lost); err != nil {
			t.Errorf("the wait ends in %v", err)
		}
		_, ofRepeat := withdraw(&other.Nonce, other.Tag)
		_, ofWait := clientOf(url).WaitForWithdrawal(t.Context(), other)
		if !errors.Is(ofRepeat, ErrNonceTooLow) || !errors.Is(ofWait, ErrNonceTooLow) {
			t.Errorf("the equal withdrawal ends in %v, and its wait in %v", ofRepeat, ofWait)
		}
	})
}

func TestAnotherClientsWithdrawalStaysUnknownUntilItsCopyHasExpired(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		n := new(tinyNetwork)
		n.refuseWrites(refusal.ChainLagging)
		c := clientOf(n.serve(t, nil))
		for _, want := range []error{ErrOutcomeUnknown, ErrChainLagging} {
			if _, err := c.Withdraw(t.Context(), key, WithdrawOptions{Chain: "ferrow", Amount: seven, Nonce: new(uint64), Tag: 3}); !errors.Is(err, want) {
				t.Errorf("the repeat ends in %v, and not in %v", err, want)
			}
			time.Sleep(replaceTimeout)
		}
	})
}

func TestAWithdrawalThatHasExpiredIsSignedAnew(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		n := new(tinyNetwork)
		answers := scripted(refusal.Expired, refusal.InsufficientFunds)
		n.refuseWrites(refusal.OutcomeUnknown)
		again, _ := kindsOfCall["withdrawal"](t.Context(), clientOf(n.serve(t, jsonrpc.Methods{"keelhaul_promise": answers})))
		n.refuseWrites(nil)
		if err := again(); !errors.Is(err, ErrInsufficientFunds) {
			t.Error(err)
		}
	})
}

func TestAWithdrawalWithLittleCoverIsMade(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := clientOf((&tinyNetwork{penalty: new(big.Int)}).serve(t, nil))
		if w, err := c.Withdraw(t.Context(), key, WithdrawOptions{Chain: "ferrow", Amount: seven}); err != nil || w.Receipt == nil {
			t.Errorf("got %+v, %v", w, err)
		}
	})
}

// Guarantees: G51.
func TestAWithdrawalOfOwnEtherCountsThoseThatAreNotFinal(t *testing.T) {
	for name, c := range map[string]struct {
		finalAfter time.Duration
		amount     int64
		want       error
	}{
		"within the rest": {3 * time.Second, 3, nil}, "beyond it": {3 * time.Second, 4, ErrInsufficientFunds}, "never final": {time.Hour, 3, ErrUnavailable},
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T) {
				n, finalAt := new(tinyNetwork), time.Now().Add(c.finalAfter)
				client := clientOf(n.serve(t, jsonrpc.Methods{
					"keelhaul_getWithdrawals": func(context.Context, jsonrpc.Params) (any, error) {
						if time.Now().Before(finalAt) {
							return object{"available": "0xa", "redeemable": "0xa"}, nil
						}
						return object{"available": "0x3", "redeemable": "0x3"}, nil
					},
					"eth_getTransactionCount": func(_ context.Context, p jsonrpc.Params) (next any, err error) {
						if string(p[1]) == `"finalized"` && time.Now().Before(finalAt) {
							return "0x0", nil
						}
						n.set(func() { next = hexutil.Uint64(len(n.landed)) })
						return next, nil
					},
				}))
				if _, err := client.Withdraw(t.Context(), key, WithdrawOptions{Chain: "ferrow", Amount: seven}); err != nil {
					t.Fatal(err)
				}
				_, err := client.Withdraw(t.Context(), key, WithdrawOptions{Chain: "ferrow", Amount: big.NewInt(c.amount)})
				if isSent := len(n.asked) > 1; !errors.Is(err, c.want) || isSent != (c.want == nil) {
					t.Errorf("got %v after %d requests; want %v", err, len(n.asked), c.want)
				}
			})
		})
	}
}

func TestAWaitEndsOnlyInAFindingOrAsUnknown(t *testing.T) {
	for reason := refusal.Reason(1); reason < refusal.Count; reason++ {
		t.Run(reason.String(), func(t *testing.T) {
			inBubble(t, func(t *testing.T) {
				credited := []object{{"nonce": "0x0", "amount": "0x7", "status": "credited"}}
				c := clientOf(new(tinyNetwork).serve(t, jsonrpc.Methods{
					"keelhaul_getWithdrawals": scripted(object{}, object{"withdrawals": credited}),
					"eth_getTransactionCount": scripted(reason), "keelhaul_getPayouts": scripted(reason),
				}))
				ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
				defer cancel()
				_, err := c.WaitForWithdrawal(ctx, Withdrawal{Chain: "ferrow", Amount: seven})
				isOutage := reason == refusal.SenderRecovering || reason == refusal.ChainLagging || reason.Kind() == refusal.Busy || reason.Kind() == refusal.NoAnswer
				if isOutage && err != nil || !isOutage && reasonOf(err) != ErrOutcomeUnknown {
					t.Errorf("the wait for a withdrawal ends in %v", err)
				}
				if _, err := c.WaitForPayout(ctx, Payout{}); reasonOf(err) != ErrOutcomeUnknown {
					t.Errorf("the wait for a payout ends in %v", err)
				}
			})
		})
	}
}

func TestAPayoutWithATagAndNoNonceIsRefused(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := clientOf(new(tinyNetwork).serve(t, nil))
		if p, err := c.Payout(t.Context(), key, PayoutOptions{Chain: "ferrow", Amount: seven, Tag: 7}); !errors.Is(err, ErrMalformed) {
			t.Errorf("it gives %+v, and %v", p, err)
		}
	})
}

func TestAWithdrawalThatCannotBeReadIsNotCalledPruned(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		n := new(tinyNetwork)
		url := n.serve(t, nil)
		w, err := clientOf(url).Withdraw(t.Context(), key, WithdrawOptions{Chain: "ferrow", Amount: seven})
		if err != nil {
			t.Fatal(err)
		}
		for _, failure := range []refusal.Reason{refusal.Malformed, refusal.Pruned} {
			n.set(func() { n.refusals = map[string]error{"eth_getTransactionByHash": failure} })
			_, err := clientOf(url).Withdraw(t.Context(), key, WithdrawOptions{Chain: "ferrow", Amount: seven, Nonce: &w.Nonce, Tag: w.Tag})
			if !errors.Is(err, ErrOutcomeUnknown) || errors.Is(err, errMayBePruned) != (failure == refusal.Pruned) {
				t.Errorf("after %s, the repeat ends in %v", failure, err)
			}
		}
	})
}

func TestAWithdrawalsHashTellsThatItWasMadeOnceItsChainIsPruned(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		n := &tinyNetwork{isLossy: true}
		url := n.serve(t, nil)
		w, err := clientOf(url).Withdraw(t.Context(), key, WithdrawOptions{Chain: "ferrow", Amount: seven})
		if !errors.Is(err, ErrOutcomeUnknown) {
			t.Fatal(err)
		}
		n.set(func() { n.refusals = map[string]error{"eth_getTransactionByHash": refusal.Pruned} })
		repeat := WithdrawOptions{Chain: "ferrow", Amount: seven, Nonce: &w.Nonce, Tag: w.Tag, TxHash: w.TxHash}
		if made, err := clientOf(url).Withdraw(t.Context(), key, repeat); err != nil || made.Status != WithdrawalCredited {
			t.Errorf("the repeat is %s: %v", made.Status, err)
		}
		repeat.TxHash = common.Hash{1} // A later attempt may have signed another.
		if _, err := clientOf(url).Withdraw(t.Context(), key, repeat); !errors.Is(err, errMayBePruned) {
			t.Errorf("with another hash, the repeat ends in %v", err)
		}
	})
}

func TestTheFeeOfARepeatSaysNothingOfAnotherClientsWithdrawal(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		n := new(tinyNetwork)
		n.refuseWrites(refusal.FeeTooLow)
		c := clientOf(n.serve(t, nil))
		for _, want := range []error{ErrOutcomeUnknown, ErrFeeTooLow} {
			if _, err := c.Withdraw(t.Context(), key, WithdrawOptions{Chain: "ferrow", Amount: seven, Nonce: new(uint64), Tag: 3}); !errors.Is(err, want) {
				t.Errorf("the repeat ends in %v, and not in %v", err, want)
			}
			time.Sleep(replaceTimeout)
		}
	})
}
