package e2e

import (
	"context"
	"errors"
	"math/big"
	"slices"
	"testing"

	"github.com/coder/websocket"
	"github.com/coder/websocket/wsjson"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"

	"github.com/keelhaul/keelhaul/e2e/harness"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/testing/devnet"
	"github.com/keelhaul/keelhaul/promise"
)

// TestPromises checks a healthy network's promises and refusals (G3, G6, G9, G10, G12). The subtests share the network
// and run one after the other, so each subtest knows that nobody else gets promises.
// Guarantees: G6.
func TestPromises(t *testing.T) {
	t.Parallel()
	network := harness.Start(t, devnet.Options{Genesis: func(g *genesis.Genesis) {
		g.Chains[tallis].GasLimit, g.Chains[otterby].GasLimit = 1_000_000, 1_000_000
		g.ClaimWindow = 5
	}})
	g, other := connect(t, network.Gateway(0)), connect(t, network.Gateway(1))
	t.Run("a bundle is included where promised", func(t *testing.T) { testBundle(t, g) })
	t.Run("the same request gets the same promise", func(t *testing.T) { testRepeats(t, g, other) })
	t.Run("a refusal changes nothing", func(t *testing.T) { testRefusals(t, g) })
	t.Run("a batch keeps its order", func(t *testing.T) { testOrder(t, g, g.post) })
	t.Run("a WebSocket keeps its order", func(t *testing.T) { testOrder(t, g, g.stream) })
	t.Run("a full block spills into the next", func(t *testing.T) { testSpill(t, g) })
	t.Run("a recipient gets only its share", func(t *testing.T) { testShare(t, g) })
	t.Run("only true and timely claims count", func(t *testing.T) { testClaims(t, g, network.Config) })
	g.awaitCollateral(t, ether(1_000_000))
}

// testBundle checks the positions, the beneficiary and the penalty of a bundle with three legs, and that the bundle is
// honored. The penalty is 10 times the legs' fees, because 10 is the default penalty multiple.
func testBundle(t *testing.T, g *gateway) {
	alice, bob := g.newAccount(), g.newAccount()
	r := g.promise(t, bundle(alice.nextTx(ferrow), bob.nextTx(quay), bob.nextTx(ferrow)))
	first, last := r.Promise.Legs[0], r.Promise.Legs[2]
	check(t, expect(last.BlockNumber == first.BlockNumber && last.Position == first.Position+1,
		"the legs on Ferrow are not adjacent: %+v", r.Promise))
	equal(t, "the beneficiary", r.Promise.Beneficiary, alice.address)
	equal(t, "the penalty", r.Promise.Penalty.Uint64(), 10*3*params.TxGas*params.GWei)
	g.checkHonored(t, r)
	equal(t, "what an honored promise paid", g.paidTo(t, alice), "0")

	balance := call[*hexutil.Big](t, g.chainURL(quay), "eth_getBalance", bob.address, "latest").ToInt()
	equal(t, "what Bob spent on Quay", balance.Sub(ether(1000), balance).Uint64(), params.TxGas*params.GWei+1)
}

// testRepeats checks that a repeated request gets the same promise, at another gateway and also after the verdict.
func testRepeats(t *testing.T, g, other *gateway) {
	request := bundle(g.newAccount().nextTx(brindle))
	first := g.promise(t, request)
	samePromise(t, other, request, first)
	g.checkHonored(t, first)
	samePromise(t, g, request, first)
	equal(t, "the receipt of no request", call[*promise.Receipt](t, g.url, "keelhaul_getReceipt", common.Hash{1}), nil)
}

// samePromise checks that g returns a request's first receipt, both for the request's ID and for the repeated request.
func samePromise(t *testing.T, g *gateway, r request, first *promise.Receipt) {
	t.Helper()
	byID := call[*promise.Receipt](t, g.url, "keelhaul_getReceipt", first.Promise.RequestID)
	for _, again := range []*promise.Receipt{byID, g.promise(t, r)} {
		check(t, expect(again != nil, "promise %d is forgotten", first.Promise.Sequence))
		check(t, again.Verify(g.Domain, g.Signers))
		equal(t, "the promise's hash", again.Promise.Hash(), first.Promise.Hash())
		equal(t, "its batch", again.Batch, first.Batch)
	}
}

// testRefusals provokes each refusal, and checks that none uses up a sequence number or a position.
func testRefusals(t *testing.T, g *gateway) {
	const invalid, refused = -32602, -32003
	a := g.newAccount()
	value := func(n int64) edit { return func(tx *types.DynamicFeeTx) { tx.Value = ether(n) } }
	nonce := func(n uint64) edit { return func(tx *types.DynamicFeeTx) { tx.Nonce = n } }
	// Each bundle starts with a good leg, which must not be promised either.
	with := func(edits ...edit) request { return bundle(a.peekTx(quay), a.peekTx(ferrow, edits...)) }
	before := g.promise(t, bundle(a.nextTx(ferrow, value(600))))

	g.refuses(t, request{Txs: []hexutil.Bytes{}}, invalid, "malformed")
	g.refuses(t, request{Txs: append(with().Txs, []byte("no transaction"))}, invalid, "malformed")
	g.refuses(t, bundle(a.peekTx(quay), withHighS(t, a.peekTx(ferrow))), invalid, "bad_signature")
	g.refuses(t, with(func(tx *types.DynamicFeeTx) { tx.ChainID = big.NewInt(1) }), invalid, "unknown_chain")
	g.refuses(t, request{Txs: slices.Repeat(with().Txs[:1], 17)}, invalid, "too_large")
	g.refuses(t, with(gas(1<<24+1)), invalid, "too_large")
	g.refuses(t, with(gas(1<<24), func(tx *types.DynamicFeeTx) {
		tx.Data = make([]byte, 128<<10)
	}), invalid, "too_large")
	g.refuses(t, with(func(tx *types.DynamicFeeTx) {
		tx.GasTipCap, tx.GasFeeCap = nil, big.NewInt(params.GWei/10-1)
	}), invalid, "fee_too_low")
	g.refuses(t, with(gas(params.TxGas-1)), invalid, "gas_too_low")
	g.refuses(t, with(value(600)), refused, "insufficient_funds")
	g.refuses(t, request{Txs: with().Txs, MinPenalty: (*hexutil.Big)(ether(1))}, refused, "penalty_too_low")
	for reason, n := range map[string]uint64{"nonce_too_low": 0, "nonce_too_high": 2} {
		got := g.refuses(t, with(nonce(n)), refused, reason).Data
		equal(t, "the error's data", got,
			jsonrpc.ErrorData{Reason: reason, ChainID: g.Chains[ferrow].ChainID, ExpectedNonce: 1})
	}

	after := g.promise(t, with(value(399)))
	equal(t, "the next sequence number", after.Promise.Sequence, before.Promise.Sequence+1)
	equal(t, "the first position on Quay", after.Promise.Legs[0].Position, 0)
	g.checkHonored(t, before, after)
}

// withHighS returns the transaction with its other signature, which Ethereum forbids.
func withHighS(t *testing.T, tx *types.Transaction) *types.Transaction {
	v, r, s := tx.RawSignatureValues()
	var signature [65]byte
	r.FillBytes(signature[:32])
	new(big.Int).Sub(crypto.S256().Params().N, s).FillBytes(signature[32:64])
	signature[64] = byte(v.Uint64()) ^ 1
	twin, err := tx.WithSignature(types.LatestSignerForChainID(tx.ChainId()), signature[:])
	check(t, err)
	return twin
}

// stream does what post does over one WebSocket, with each request in a message of its own.
func (g *gateway) stream(requests ...request) ([]answer, error) {
	ctx, cancel := context.WithTimeout(context.Background(), harness.Timeout)
	defer cancel()
	conn, _, err := websocket.Dial(ctx, g.url, nil)
	if err != nil {
		return nil, err
	}
	defer conn.CloseNow()
	for id, r := range requests {
		if err := wsjson.Write(ctx, conn, r.message(id)); err != nil {
			return nil, err
		}
	}
	answers := make([]answer, len(requests))
	for range requests {
		var a answer
		if err := wsjson.Read(ctx, conn, &a); err != nil {
			return nil, err
		}
		answers[a.ID] = a
	}
	return answers, nil
}

// testOrder sends 200 requests of one sender at once. A request that overtook another would be refused for its nonce.
func testOrder(t *testing.T, g *gateway, send func(...request) ([]answer, error)) {
	a := g.newAccount()
	requests := make([]request, 200)
	for i := range requests {
		requests[i] = bundle(a.nextTx(almsgate))
	}
	receipts, reason := untilRefusal(g.sendUntilDecided(t, send, requests...))
	equal(t, "the first refusal", reason, "")
	inOrder(t, receipts)
	g.checkHonored(t, receipts[0], receipts[len(receipts)-1])
}

// outbid sets a gas price that is above any price of space in the first three blocks.
func outbid(tx *types.DynamicFeeTx) { tx.GasTipCap, tx.GasFeeCap = big.NewInt(40e9), big.NewInt(40e9) }

// testSpill alternates large and small transactions until no block is open. A block holds two large ones. Each small
// one would also fit into the block before its own, but must not overtake.
func testSpill(t *testing.T, g *gateway) {
	a := g.newAccount()
	var requests []request
	for range 20 {
		requests = append(requests, bundle(a.nextTx(otterby, gas(400_000), outbid)), bundle(a.nextTx(otterby, outbid)))
	}
	receipts, reason := untilRefusal(g.sendUntilDecided(t, g.post, requests...))
	equal(t, "the first refusal", reason, "block_full")
	inOrder(t, receipts)
	legs := map[uint64]int{}
	for _, r := range receipts {
		legs[uint64(r.Promise.Legs[0].BlockNumber)]++
	}
	check(t, expect(len(legs) >= 3 && len(receipts) >= 12, "three blocks were not filled: %v", legs))
	for block, count := range legs {
		check(t, expect(count <= 4, "block %d is overbooked, with %d legs", block, count))
	}
	g.checkHonored(t, receipts...)
}

// testShare checks that one recipient gets only its share of a block, and that other recipients are still served.
func testShare(t *testing.T, g *gateway) {
	a := g.newAccount()
	toMint := func(tx *types.DynamicFeeTx) { tx.To, tx.Gas = &common.Address{1}, 300_000 }
	var requests []request
	for range 5 {
		requests = append(requests, bundle(a.nextTx(tallis, toMint)))
	}
	receipts, reason := untilRefusal(g.sendUntilDecided(t, g.post, requests...))
	equal(t, "the first refusal", reason, "account_busy")
	for _, r := range receipts {
		equal(t, "the position of a transaction for the mint", r.Promise.Legs[0].Position, 0)
	}
	a.nonces[tallis] = uint64(len(receipts))
	g.checkHonored(t, append(receipts, g.promise(t, bundle(a.nextTx(tallis, gas(300_000)))))...)
}

// testClaims checks that settlement takes a valid claim, and refuses a false conflict, a forgery and a late claim.
func testClaims(t *testing.T, g *gateway, network *config.Network) {
	refused := func(reason, method string, params ...any) {
		t.Helper()
		var e *jsonrpc.Error
		err := jsonrpc.Call(t.Context(), g.url, nil, method, params...)
		asExpected := errors.As(err, &e) && e.Code == -32602 && e.Data.Reason == reason
		check(t, expect(asExpected, "%s: got %v, want %s", method, err, reason))
	}
	a := g.newAccount()
	r, s := g.promise(t, bundle(a.nextTx(ferrow))), g.promise(t, bundle(a.nextTx(ferrow)))
	equal(t, "the result of a claim", call[common.Hash](t, g.url, "keelhaul_claim", r), r.Promise.Hash())
	refused("no_conflict", "keelhaul_reportConflict", r, s, a.address)

	forged := *r
	forged.Promise.Deadline = 0 // Only a deadline before release 6 lapses.
	refused("invalid_receipt", "keelhaul_claim", forged)

	// With a sequencer's signature the forged receipt is valid, but its claim window closes.
	key, err := network.SigningKey("sequencer-1")
	check(t, err)
	forged.Proof, forged.Batch = nil, promise.Batch{Epoch: 1, FirstSequence: r.Promise.Sequence, Count: 1,
		Root: forged.Promise.Hash()}
	forged.Signature, err = g.Domain.Sign(forged.Batch, key)
	check(t, err)
	harness.Eventually(t, "the claim window closes", func() error {
		height := call[struct{ Number hexutil.Uint64 }](t, g.url, "keelhaul_getSettlementBlock", "latest").Number
		return expect(uint64(height) > forged.Promise.Deadline+network.Genesis.ClaimWindow,
			"settlement is at block %d", height)
	})
	refused("claim_expired", "keelhaul_claim", forged)
	g.checkHonored(t, r, s)
}

// TestPenaltiesStayWithinTheCollateral reserves the whole escrow while settlement is paused. Further requests are
// refused until verdicts free the escrow (G9, G36).
// Guarantees: G9.
func TestPenaltiesStayWithinTheCollateral(t *testing.T) {
	t.Parallel()
	network := harness.Start(t, devnet.Options{Genesis: func(g *genesis.Genesis) {
		g.Escrow, g.BeneficiaryExposureBps = genesis.Ether(10), 1000
		g.GraceBlocks = longGrace
		g.LargePenalty = g.MaxPenalty // No penalty counts as large, so all stay on sale while settlement is paused.
	}})
	g := connect(t, network.Gateway(0))
	// At this price a promise carries the highest penalty, 1 ether.
	highPrice := func(tx *types.DynamicFeeTx) { tx.GasTipCap, tx.GasFeeCap = big.NewInt(1e13), big.NewInt(1e13) }
	var receipts []*promise.Receipt
	reserve := func(chain, ether int) {
		for range ether {
			receipts = append(receipts, g.promise(t, bundle(g.newAccount().nextTx(chain, highPrice))))
		}
	}
	// Settlement is paused so that no verdict frees a penalty.
	_, resume := inject(t, network, devnet.Fault{Do: "pause", Target: "settlement"})

	a := g.newAccount()
	receipts = append(receipts, g.promise(t, bundle(a.nextTx(ferrow, highPrice))))
	g.refuses(t, bundle(a.peekTx(tallis)), -32003, "exposure_limit")
	reserve(ferrow, 3)
	reserve(almsgate, 4)
	reserve(brindle, 2)
	last := bundle(g.newAccount().nextTx(quay))
	g.refuses(t, last, -32003, "collateral_exhausted")

	resume()
	g.checkHonored(t, receipts...)
	g.awaitCollateral(t, ether(10))
	g.awaitAnswer(t, last, noRefusal)
}
