// Package e2e tests Keelhaul from outside. The nodes are real processes. The tests reach them only through the
// keelhaul command and the API in docs/api.md, except where a test plays a peer. Each test's comment cites the
// guarantees in docs/guarantees.md that the test checks, as G1, G2 and so on.
//
// Every test starts a network of its own. Tests wait for conditions with harness.Eventually, and none asserts on speed.
//
// The helpers that most tests share are in three files. main_test.go has a client: gateway, account and request.
// command_test.go runs the keelhaul command. loaded_network_test.go puts a network under load, and audits the run.
package e2e

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"math/big"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"

	"github.com/keelhaul/keelhaul/e2e/harness"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/promise"
)

func TestMain(m *testing.M) {
	harness.Main(m,
		"TestAProductionNetworkIsClosedToStrangers",
		"TestLostPromisesKeepTheSequencersDownUntilAnOverride",
		"TestARolledBackNetworkStaysDownAndItsSuccessorsPayOldReceiptsOnce",
		"TestTheDeathOfAllSequencersBreaksNoReceipt",
		"TestEveryRoleComesBackOnAnyDiskAlsoAfterPruning",
		"TestPromisesOutliveFaults",
		"TestAWholeRecordGetsANewGroupThatOldDisksCannotJoin",
		"TestBenchLoadsARunningNetworkAloneAndInShares",
		"TestReplicasComeAndGoAndNothingIsRefused",
		"TestTheOperatorsCommands",
	)
}

// These constants are the chains' indexes in the result of keelhaul_network.
const (
	ferrow = iota
	almsgate
	brindle
	quay
	tallis
	otterby
)

// check fails the test at once if err is not nil.
func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// equal fails the test at once unless got equals want. The message names the value by what.
func equal[T comparable](t *testing.T, what string, got, want T) {
	t.Helper()
	if got != want {
		t.Fatalf("%s is %v, want %v", what, got, want)
	}
}

// expect turns a condition into a check for harness.Eventually.
func expect(ok bool, format string, args ...any) error {
	if ok {
		return nil
	}
	return fmt.Errorf(format, args...)
}

// call repeats a call until a node gives a conclusive answer, which must be a result.
func call[T any](t *testing.T, url, method string, params ...any) (result T) {
	t.Helper()
	var err error
	harness.Eventually(t, method+" is answered", func() error {
		err = jsonrpc.Call(t.Context(), url, &result, method, params...)
		return expect(err == nil || !jsonrpc.Inconclusive(err), "%w", err)
	})
	check(t, err)
	return result
}

// gateway is what a client knows of a gateway: its URL, and the result of keelhaul_network.
type gateway struct {
	url     string
	Domain  promise.Domain
	Signers []common.Address
	Chains  []struct {
		Name    string
		ChainID hexutil.Uint64
	}
}

// connect returns a client of the gateway at url, once that gateway has answered keelhaul_network.
func connect(t *testing.T, url string) *gateway {
	g := call[*gateway](t, url, "keelhaul_network")
	g.url = url
	return g
}

// chainURL returns the URL of the gateway's Ethereum JSON-RPC endpoint for a chain.
func (g *gateway) chainURL(chain int) string { return g.url + "/chain/" + g.Chains[chain].Name }

// An account signs transactions, and numbers them on each chain.
type account struct {
	key     *ecdsa.PrivateKey
	address common.Address
	gateway *gateway
	nonces  [6]uint64
}

// newAccount returns an account with a new random key. Like every account, it starts with the initial balance of the
// genesis.
func (g *gateway) newAccount() *account {
	key, _ := crypto.GenerateKey()
	return &account{key: key, address: crypto.PubkeyToAddress(key.PublicKey), gateway: g}
}

// edit changes a transaction before it is signed.
type edit = func(*types.DynamicFeeTx)

// peekTx signs a transfer of 1 wei to a new address, at a gas price of 1 gwei. The transfer has the account's next
// nonce on the chain, and the account's following transfer gets the same nonce again. peekTx suits a transaction that
// may be refused, or whose promise is meant to break.
func (a *account) peekTx(chain int, edits ...edit) *types.Transaction {
	tx := &types.DynamicFeeTx{
		ChainID: new(big.Int).SetUint64(uint64(a.gateway.Chains[chain].ChainID)), Nonce: a.nonces[chain],
		To:  new(common.Address),
		Gas: params.TxGas, GasTipCap: big.NewInt(params.GWei), GasFeeCap: big.NewInt(params.GWei), Value: big.NewInt(1),
	}
	rand.Read(tx.To[:])
	for _, edit := range edits {
		edit(tx)
	}
	return types.MustSignNewTx(a.key, types.LatestSignerForChainID(tx.ChainID), tx)
}

// nextTx signs a transfer as peekTx does, and advances the account's nonce on the chain. It suits a transaction that is
// meant to be included.
func (a *account) nextTx(chain int, edits ...edit) *types.Transaction {
	defer func() { a.nonces[chain]++ }()
	return a.peekTx(chain, edits...)
}

// gas returns an edit that sets the gas limit.
func gas(limit uint64) edit { return func(tx *types.DynamicFeeTx) { tx.Gas = limit } }

// ether returns n ether in wei.
func ether(n int64) *big.Int { return new(big.Int).Mul(big.NewInt(n), big.NewInt(params.Ether)) }

// request is the parameter of keelhaul_promise.
type request struct {
	Txs        []hexutil.Bytes `json:"txs"`
	MinPenalty *hexutil.Big    `json:"minPenalty,omitempty"`
	// AcceptLowerPenalty is false unless a test says otherwise, so that a request gets its full penalty or a refusal.
	AcceptLowerPenalty *bool  `json:"acceptLowerPenalty,omitempty"`
	WaitFor            string `json:"waitFor,omitempty"`
}

// delivered returns the request of a client that waits for the delivery of its legs.
func (r request) delivered() request {
	r.WaitFor = "delivered"
	return r
}

// bundle returns a request for the transactions. A request for a single transaction is built the same way.
func bundle(txs ...*types.Transaction) (r request) {
	r.AcceptLowerPenalty = new(false)
	for _, tx := range txs {
		raw, _ := tx.MarshalBinary()
		r.Txs = append(r.Txs, raw)
	}
	return r
}

// message returns the JSON-RPC call of keelhaul_promise for the request.
func (r request) message(id int) map[string]any {
	return map[string]any{"jsonrpc": "2.0", "id": id, "method": "keelhaul_promise", "params": []any{r}}
}

// answer is the JSON-RPC response to a request.
type answer struct {
	ID     int
	Result *promise.Receipt
	Error  *jsonrpc.Error
}

// reason returns the reason for a refusal, or the empty string for a receipt.
func (a answer) reason() string {
	if a.Error == nil {
		return ""
	}
	return a.Error.Data.Reason
}

// isTransient reports whether the answer is due to an election or a busy machine, and not to the request itself.
func (a answer) isTransient() bool { return isTransientReason(a.reason()) }

// isTransientReason reports whether a wallet should repeat a request that was refused for the given reason.
func isTransientReason(reason string) bool {
	return slices.Contains([]string{"unavailable", "outcome_unknown", "overloaded", "chain_lagging"}, reason)
}

// post sends requests once, as one JSON-RPC batch, and returns their answers in the same order.
func (g *gateway) post(requests ...request) (answers []answer, err error) {
	var batch []any
	for id, r := range requests {
		batch = append(batch, r.message(id))
	}
	body, _ := json.Marshal(batch)
	response, err := http.Post(g.url, "application/json", bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	err = json.NewDecoder(response.Body).Decode(&answers)
	slices.SortFunc(answers, func(a, b answer) int { return a.ID - b.ID })
	complete := expect(len(answers) == len(requests), "%d answers to %d requests", len(answers), len(requests))
	return answers, errors.Join(err, complete)
}

// sendUntilDecided repeats the requests, as a wallet would, until no answer is transient. It verifies the receipts.
func (g *gateway) sendUntilDecided(
	t *testing.T, send func(...request) ([]answer, error), requests ...request,
) (answers []answer) {
	t.Helper()
	harness.Eventually(t, "the requests are decided", func() (err error) {
		answers, err = send(requests...)
		if i := slices.IndexFunc(answers, answer.isTransient); i >= 0 {
			return answers[i].Error
		}
		return err
	})
	for i, a := range answers {
		if a.Error != nil {
			continue
		}
		check(t, a.Result.Verify(g.Domain, g.Signers))
		var asked, promised []common.Hash
		for _, raw := range requests[i].Txs {
			asked = append(asked, crypto.Keccak256Hash(raw))
		}
		for _, leg := range a.Result.Promise.Legs {
			promised = append(promised, leg.TxHash)
		}
		check(t, expect(slices.Equal(asked, promised), "asked for %v, and was promised %v", asked, promised))
		equal(t, "the request's id", a.Result.Promise.RequestID, promise.RequestID(asked, common.Hash{}))
	}
	return answers
}

// promise returns the receipt for a request, and fails the test if the request is refused.
func (g *gateway) promise(t *testing.T, r request) *promise.Receipt {
	t.Helper()
	a := g.sendUntilDecided(t, g.post, r)[0]
	check(t, expect(a.Error == nil, "refused: %w", a.Error))
	return a.Result
}

// refuses checks that a request is refused with the given code and reason, and with a message that says more.
func (g *gateway) refuses(t *testing.T, r request, code int, reason string) *jsonrpc.Error {
	t.Helper()
	a := g.sendUntilDecided(t, g.post, r)[0]
	equal(t, "the reason for refusing", a.reason(), reason)
	equal(t, "the code of "+reason, a.Error.Code, code)
	check(t, expect(len(a.Error.Message) > len(reason), "the message %q does not say what to do", a.Error.Message))
	return a.Error
}

// verdict is the result of keelhaul_getVerdict.
type verdict struct {
	Status     string
	Paid       hexutil.Big
	MissedLegs []hexutil.Uint64
}

// awaitVerdict waits until a promise is judged as honored or broken, and returns the verdict.
func (g *gateway) awaitVerdict(t *testing.T, r *promise.Receipt) (v verdict) {
	t.Helper()
	harness.Eventually(t, fmt.Sprint("promise ", r.Promise.Sequence, " is judged"), func() error {
		v = call[verdict](t, g.url, "keelhaul_getVerdict", hexutil.Uint64(r.Promise.Sequence), r.Promise.Hash())
		return expect(v.Status == "honored" || v.Status == "broken", "it is %s", v.Status)
	})
	return v
}

// isIncluded waits for the block of a leg, and reports whether the leg is at its promised position.
func (g *gateway) isIncluded(t *testing.T, leg promise.Leg) bool {
	t.Helper()
	type block struct{ Transactions []common.Hash }
	var b *block
	chain := int(leg.ChainID - uint64(g.Chains[0].ChainID))
	harness.Eventually(t, "the promised block seals", func() error {
		err := jsonrpc.Call(t.Context(), g.chainURL(chain), &b, "eth_getBlockByNumber", hexutil.Uint64(leg.BlockNumber), false)
		isOnItsWay := errors.Is(err, refusal.Unavailable) && strings.Contains(err.Error(), "no word from settlement")
		if !isOnItsWay {
			check(t, err)
		}
		return expect(b != nil, "there is no block %d", leg.BlockNumber)
	})
	return int(leg.Position) < len(b.Transactions) && b.Transactions[leg.Position] == leg.TxHash
}

// checkHonored checks that the chains and the oracle agree that the promises were honored.
func (g *gateway) checkHonored(t *testing.T, receipts ...*promise.Receipt) {
	t.Helper()
	for _, r := range receipts {
		v := g.awaitVerdict(t, r)
		honored := v.Status == "honored" && v.Paid.ToInt().Sign() == 0 && len(v.MissedLegs) == 0
		check(t, expect(honored, "%+v got the verdict %+v", r.Promise, v))
		for _, leg := range r.Promise.Legs {
			check(t, expect(g.isIncluded(t, leg), "%+v is not where it was promised", leg))
		}
	}
}

// paidTo returns the sum of all penalties that an account has been paid, in wei.
func (g *gateway) paidTo(t *testing.T, a *account) string {
	t.Helper()
	return call[*hexutil.Big](t, g.url, "keelhaul_getBalance", a.address).ToInt().String()
}

// collateral is the part of the result of keelhaul_collateral that awaitCollateral reads.
type collateral struct{ Escrow, Reserved hexutil.Big }

// awaitCollateral waits until the escrow holds the given amount and none of the escrow is reserved.
func (g *gateway) awaitCollateral(t *testing.T, escrow *big.Int) {
	t.Helper()
	harness.Eventually(t, "no penalty is reserved", func() error {
		c := call[collateral](t, g.url, "keelhaul_collateral")
		settled := c.Reserved.ToInt().Sign() == 0 && c.Escrow.ToInt().Cmp(escrow) == 0
		return expect(settled, "%v of %v is reserved, want 0 of %v", c.Reserved.ToInt(), c.Escrow.ToInt(), escrow)
	})
}

// inOrder checks that the promises are consecutive in both sequence number and position. Each promise must have one
// leg, and all legs must be on one chain.
func inOrder(t *testing.T, receipts []*promise.Receipt) {
	t.Helper()
	for i := 1; i < len(receipts); i++ {
		p, q := receipts[i-1].Promise, receipts[i].Promise
		a, b := p.Legs[0], q.Legs[0]
		nextPosition := b.BlockNumber == a.BlockNumber && b.Position == a.Position+1
		startsLaterBlock := b.BlockNumber > a.BlockNumber && b.Position == 0
		follows := nextPosition || startsLaterBlock
		check(t, expect(follows && q.Sequence == p.Sequence+1, "%+v does not follow %+v", q, p))
	}
}

// untilRefusal returns the receipts before the first refusal, and the reason for that refusal.
func untilRefusal(answers []answer) (receipts []*promise.Receipt, reason string) {
	for _, a := range answers {
		if a.Error != nil {
			return receipts, a.reason()
		}
		receipts = append(receipts, a.Result)
	}
	return receipts, ""
}
