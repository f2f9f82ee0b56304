// These tests run the JSON-RPC server, which compiles only for Linux.
//go:build linux

package client

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/big"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"

	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/testing/knownbug"
	"github.com/keelhaul/keelhaul/internal/testing/memnet"
	"github.com/keelhaul/keelhaul/promise"
)

// baseFee is the base fee of both chains of network.
const baseFee = 1e8

// A market is a fake gateway for one sender on Ferrow, which checks nonces and prices.
type market struct {
	mu      sync.Mutex
	minimum func(nonce uint64) uint64
	// reason replaces ErrUnderpriced, if it is set.
	reason Reason
	// suggested is the suggested price. Zero makes keelhaul_slots fail.
	suggested uint64
	// quotes counts the calls of keelhaul_slots.
	quotes   int
	offered  []*types.Transaction
	promised []*types.Transaction
}

func flat(price uint64) func(uint64) uint64 { return func(uint64) uint64 { return price } }

// ServeHTTP answers a batch in order.
func (m *market) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	m.mu.Lock()
	defer m.mu.Unlock()
	var calls []struct {
		ID     int
		Method string
		Params []json.RawMessage
	}
	json.NewDecoder(r.Body).Decode(&calls)
	var answers []object
	for _, call := range calls {
		var result any
		var refusal object
		switch call.Method {
		case "eth_getTransactionCount":
			result = hexutil.Uint64(len(m.promised))
		case "keelhaul_slots":
			result, refusal = m.slots()
		case "keelhaul_promise":
			result, refusal = m.promise(call.Params[0])
		}
		if refusal == nil {
			answers = append(answers, object{"id": call.ID, "result": result})
		} else {
			failure := object{"code": -32003, "message": "refused", "data": refusal}
			answers = append(answers, object{"id": call.ID, "error": failure})
		}
	}
	json.NewEncoder(w).Encode(answers)
}

func (m *market) slots() (result any, refusal object) {
	m.quotes++
	if m.suggested == 0 {
		return nil, object{"reason": ErrRateLimited}
	}
	return []object{{
		"chainId": "0x1", "minGasPrice": "0x7", "suggestedGasPrice": hexutil.Uint64(m.suggested), "maxPenalty": "0x9",
	}}, nil
}

func (m *market) promise(param json.RawMessage) (result any, refusal object) {
	var request struct{ Txs []hexutil.Bytes }
	json.Unmarshal(param, &request)
	tx := new(types.Transaction)
	tx.UnmarshalBinary(request.Txs[0])
	m.offered = append(m.offered, tx)
	next := uint64(len(m.promised))
	if tx.Nonce() != next {
		return nil, object{"reason": ErrNonceTooHigh, "chainId": "0x1", "expectedNonce": hexutil.Uint64(next)}
	}
	if pricePaid(tx) < m.minimum(next) {
		return nil, object{"reason": cmp.Or(m.reason, ErrUnderpriced), "chainId": "0x1", "minGasPrice": hexutil.Uint64(m.minimum(next))}
	}
	m.promised = append(m.promised, tx)
	return receipt(func(p *promise.Promise) {
		p.RequestID = promise.RequestID([]common.Hash{tx.Hash()}, common.Hash{})
		p.Beneficiary = crypto.PubkeyToAddress(key.PublicKey)
		p.Legs = []promise.Leg{{ChainID: 1, BlockNumber: 501, TxHash: tx.Hash()}}
		p.Penalty.SetUint64(10 * tx.Gas() * pricePaid(tx))
	}), nil
}

func pricePaid(tx *types.Transaction) uint64 {
	return min(tx.GasFeeCap().Uint64(), baseFee+tx.GasTipCap().Uint64())
}

func (m *market) pricesPaid() (prices []uint64) {
	for _, tx := range m.promised {
		prices = append(prices, pricePaid(tx))
	}
	return prices
}

func (m *market) pipeline(t *testing.T) *Pipeline {
	server := memnet.NewServer(t, m)
	return clientOf(server.URL).Pipeline(t.Context(), key)
}

// sendTogether sends a request for each call, all in one JSON-RPC batch. The value of each call is its index.
func sendTogether(p *Pipeline, calls ...Call) (errs []error) {
	p.mu.Lock()
	p.isDispatchDue = true // This makes Send only queue the requests.
	p.mu.Unlock()
	var futures []*Future
	for i, call := range calls {
		call.Chain = "ferrow"
		call.Value = big.NewInt(int64(i))
		futures = append(futures, p.Send(Options{}, call))
	}
	p.dispatch()
	for _, future := range futures {
		_, err := future.Wait()
		errs = append(errs, err)
	}
	return errs
}

// The book asks that the first chain's leg alone buy the penalty, as if the other paid with a chain's own ether.
// Guarantees: G49.
func TestARequestPaysThePriceThatItsQuoteNames(t *testing.T) {
	const quotedPrice = 1_428_571_428_572 // 21,000 gas at this price buy 0.3 ether.
	n := network
	n.Chains = []Chain{network.Chains[0], {Name: "joined", ChainID: 2, BaseFee: baseFee}}
	for name, c := range map[string]struct {
		demanded, maxGasPrice uint64
		isPaid                bool
	}{
		"the quoted price": {quotedPrice, 0, true},
		"a wei more":       {quotedPrice + 1, 0, false},
		"over the limit":   {quotedPrice, quotedPrice - 1, false},
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T) {
				m := &market{minimum: flat(c.demanded), suggested: baseFee}
				p := m.pipeline(t)
				p.client.network.Store(&n)
				options := Options{Penalty: big.NewInt(3e17), Binding: BindNever}
				_, err := p.Send(options, Call{Chain: "ferrow", MaxGasPrice: c.maxGasPrice}, Call{Chain: "joined"}).Wait()
				if paid := m.pricesPaid(); slices.Equal(paid, []uint64{quotedPrice}) != c.isPaid || errors.Is(err, ErrUnderpriced) == c.isPaid {
					t.Errorf("the request pays %d wei a gas, and ends with %v", paid, err)
				}
			})
		})
	}
}

func TestRepricing(t *testing.T) {
	const gwei = params.GWei
	risesAtNonce1 := func(nonce uint64) uint64 { return baseFee + min(nonce, 1)*(2*gwei-baseFee) }
	for name, c := range map[string]struct {
		minimum   func(nonce uint64) uint64
		suggested uint64
		calls     []Call
		errs      []error
		paid      []uint64
	}{
		"an uncongested chain costs the base fee": {
			flat(baseFee), baseFee, []Call{{}}, []error{nil}, []uint64{baseFee},
		},
		"the suggestion is followed": {
			flat(gwei), 4 * gwei, []Call{{}}, []error{nil}, []uint64{4 * gwei},
		},
		"a suggestion is capped at the ceiling": {
			flat(gwei), 4 * gwei, []Call{{MaxGasPrice: 2 * gwei}}, []error{nil}, []uint64{2 * gwei},
		},
		"no gateway gets over 1,000 base fees unasked": {
			flat(gwei), 9000 * gwei, []Call{{}}, []error{nil}, []uint64{1000 * baseFee},
		},
		"a refusal sets the price if there is no suggestion": {
			flat(2 * gwei), 0, []Call{{}}, []error{nil}, []uint64{3 * gwei},
		},
		"requests behind a refusal follow in order": {
			risesAtNonce1, baseFee, []Call{{}, {}, {}}, []error{nil, nil, nil}, []uint64{baseFee, 3 * gwei, 3 * gwei},
		},
		"a price that keeps rising is followed": {
			func(nonce uint64) uint64 { return 2 * gwei << nonce }, baseFee, []Call{{}, {}, {}},
			[]error{nil, nil, nil}, []uint64{3 * gwei, 6 * gwei, 12 * gwei},
		},
		"a tip is kept behind a refusal": {
			flat(2 * gwei), baseFee, []Call{{}, {Tip: big.NewInt(2*gwei - baseFee)}},
			[]error{nil, nil}, []uint64{3 * gwei, 2 * gwei},
		},
		"a tip is never raised": {
			flat(2 * gwei), 4 * gwei, []Call{{Tip: new(big.Int)}, {}},
			[]error{ErrUnderpriced, ErrNonceTooHigh}, nil,
		},
		"headroom stops at the ceiling": {
			flat(2 * gwei), baseFee, []Call{{MaxGasPrice: 2 * gwei}}, []error{nil}, []uint64{2 * gwei},
		},
		"a price above the ceiling is not paid": {
			flat(2 * gwei), baseFee, []Call{{}, {MaxGasPrice: 2*gwei - 1}, {}},
			[]error{nil, ErrUnderpriced, ErrNonceTooHigh}, []uint64{3 * gwei},
		},
		"a price above the default ceiling is not paid": {
			flat(1000*baseFee + 1), baseFee, []Call{{}}, []error{ErrUnderpriced}, nil,
		},
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T) {
				m := &market{minimum: c.minimum, suggested: c.suggested}
				errs := sendTogether(m.pipeline(t), c.calls...)
				if !slices.EqualFunc(errs, c.errs, errors.Is) || !slices.Equal(m.pricesPaid(), c.paid) {
					t.Errorf("got %v at %v, want %v at %v", errs, m.pricesPaid(), c.errs, c.paid)
				}
				for _, tx := range m.offered {
					if tx.Nonce() != tx.Value().Uint64() {
						t.Errorf("call %d was signed with nonce %d, so it could be included twice", tx.Value(), tx.Nonce())
					}
				}
			})
		})
	}
}

// No honest gateway suggests over 500 base fees.
func TestAGatewayThatLiesAboutPricesGetsAtMostAThousandBaseFees(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		m := &market{minimum: flat(baseFee), suggested: 9000 * baseFee}
		if err := sendTogether(m.pipeline(t), Call{})[0]; err != nil {
			t.Fatal(err)
		}
		if paid := m.pricesPaid()[0]; paid != 1000*baseFee {
			t.Errorf("the call pays %d base fees", paid/baseFee)
		}
	})
}

// Guarantees: G15.
func TestTheDefaultLimitFollowsTheBaseFee(t *testing.T) {
	for base, want := range map[uint64]uint64{7: 100e9, 1e8: 100e9, 3e8: 300e9, 1e9: 1000e9, 1 << 63: 1000e9} {
		if got := new(Call).maxAskedPrice(Chain{BaseFee: base}); got != want {
			t.Errorf("at a base fee of %d wei, a call pays up to %d; want %d", base, got, want)
		}
	}
}

func TestAGatewayThatAlsoOverstatesTheBaseFeeGetsNoMore(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		m := &market{minimum: flat(baseFee), suggested: 9000 * baseFee}
		p := m.pipeline(t)
		told := network
		told.Chains = slices.Clone(told.Chains)
		told.Chains[0].BaseFee *= 10
		p.client.network.Store(&told)
		if err := sendTogether(p, Call{})[0]; err != nil {
			t.Fatal(err)
		}
		knownbug.Expect(t, 4776, func() error {
			if paid := m.pricesPaid()[0]; paid > 1000*baseFee {
				return fmt.Errorf("the call pays %d base fees", paid/baseFee)
			}
			return nil
		})
	})
}

func TestAPipelineGoesOnAfterAPriceThatItWillNotPay(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		m := &market{minimum: flat(params.GWei), suggested: baseFee}
		p := m.pipeline(t)
		refusal, _ := errors.AsType[*Error](sendTogether(p, Call{MaxGasPrice: baseFee})[0])
		if refusal == nil || refusal.ChainID != 1 || refusal.MinGasPrice != params.GWei {
			t.Fatalf("the refusal is %+v", refusal)
		}
		if err := sendTogether(p, Call{})[0]; err != nil {
			t.Fatal(err)
		}
	})
}

func TestSuggestionsAreAskedForOnlyWhenTheyMayBeWrong(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		m := &market{minimum: flat(baseFee), suggested: baseFee}
		p := m.pipeline(t)
		// sendAfter sends a transfer when the suggestions have reached that age.
		sendAfter := func(age time.Duration, wantPrice uint64, wantQuotes int) {
			t.Helper()
			if known := p.client.suggestions.Load(); known != nil {
				known.fetched = time.Now().Add(-age)
			}
			if err := sendTogether(p, Call{})[0]; err != nil {
				t.Fatal(err)
			}
			price := pricePaid(m.promised[len(m.promised)-1])
			if price != wantPrice || m.quotes != wantQuotes {
				t.Fatalf("paid %d after %d calls of keelhaul_slots, want %d after %d",
					price, m.quotes, wantPrice, wantQuotes)
			}
		}
		const brandNew = -time.Hour // An age below zero stays fresh, however slow the machine is.
		sendAfter(0, baseFee, 1)
		sendAfter(time.Hour, baseFee, 1)
		m.minimum, m.suggested = flat(params.GWei), 5*params.GWei
		sendAfter(brandNew, 5*params.GWei, 2)
		m.minimum, m.suggested = flat(baseFee), baseFee
		sendAfter(brandNew, 5*params.GWei, 2)
		sendAfter(raisedPriceTTL, baseFee, 3)
	})
}

func TestTheDefaultGasCoversTheFloor(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		m := &market{minimum: flat(baseFee), suggested: baseFee}
		sendTogether(m.pipeline(t), Call{Data: []byte{0xc0, 0xff, 0xee, 0x00}})
		if gas := m.promised[0].Gas(); gas != 21_130 {
			t.Errorf("the gas limit is %d", gas)
		}
	})
}

func TestSlotsHavePrices(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		m := &market{suggested: 8}
		slots, err := m.pipeline(t).client.Slots(t.Context())
		if err != nil || slots[0].MinGasPrice != 7 || slots[0].SuggestedGasPrice != 8 || slots[0].MaxPenalty.Int64() != 9 {
			t.Errorf("got %+v, %v", slots, err)
		}
	})
}

func TestABundleIsRepricedAlthoughOneLegHasATip(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		m := &market{minimum: flat(params.GWei), suggested: baseFee}
		// The market prices only a request's first leg. Its receipt lacks the second, so only the offers count here.
		m.pipeline(t).Send(Options{}, Call{Chain: "ferrow"}, Call{Chain: "ferrow", Tip: new(big.Int)}).Wait()
		if len(m.promised) != 1 {
			t.Errorf("none of %d offers was enough", len(m.offered))
		}
	})
}

func TestAnOverstatedBaseFeeDoesNotRaiseATip(t *testing.T) {
	const stated, gwei = 1 << 55, 1_000_000_000
	if tip, _ := uniqueFees(big.NewInt(stated+gwei), stated); tip.Uint64() >= gwei+1<<24 {
		t.Errorf("a tip of 1 gwei is signed as %d wei", tip)
	}
}

func TestALaterGatewayCannotChangeAChain(t *testing.T) {
	for _, change := range []func(*Chain){func(c *Chain) { c.BaseFee++ }, func(c *Chain) { c.Name = "quay" }} {
		other := network
		other.Chains = slices.Clone(network.Chains)
		change(&other.Chains[0])
		if network.isSameNetwork(&other) {
			t.Errorf("%+v passes for %+v", other.Chains[0], network.Chains[0])
		}
	}
}

func TestThePriceOfANewAccountIsPaidUpToTheCeiling(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		p := (&market{minimum: flat(params.GWei), suggested: baseFee, reason: ErrAccountLimit}).pipeline(t)
		if err := sendTogether(p, Call{MaxGasPrice: baseFee})[0]; !errors.Is(err, ErrAccountLimit) {
			t.Errorf("a call that may not pay gets %v", err)
		}
		if err := sendTogether(p, Call{})[0]; err != nil {
			t.Error(err)
		}
	})
}

func TestAFirstRequestLearnsTheTimeAndThePricesInOneCall(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		var calls atomic.Int32
		c := clientOf(new(tinyNetwork).serve(t, jsonrpc.Methods{"keelhaul_slots": func(context.Context, jsonrpc.Params) (any, error) {
			calls.Add(1)
			return []object{{"chainId": "0x1", "timeMs": hexutil.Uint64(time.Now().UnixMilli())}}, nil
		}}))
		c.clockFailed.Store(nil)
		if txs := c.Pipeline(t.Context(), key).Send(Options{}, step(7)).Txs(); len(txs) != 1 || calls.Load() != 1 {
			t.Errorf("%d transactions are signed, after %d calls", len(txs), calls.Load())
		}
	})
}
