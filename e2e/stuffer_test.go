package e2e

import (
	"context"
	"errors"
	"fmt"
	"math/big"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/e2e/harness"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
	"github.com/keelhaul/keelhaul/internal/testing/devnet"
	"github.com/keelhaul/keelhaul/promise"
)

const (
	// stufferBudget is what a stuffer may spend while one block is the first open one, in wei.
	stufferBudget = 10 * params.Ether
	// An attack continues until the stuffer has stuffed stuffedBlocks blocks, and each kind of honest sender has sent
	// honestTransfers. A block is stuffed once the stuffer has bought all that it could, or has spent four fifths of
	// its budget.
	stuffedBlocks, honestTransfers = 6, 500
	// sendInterval keeps the senders' loops from taking a core each.
	sendInterval = 10 * time.Millisecond
)

// popularPool is the recipient that all honest transfers go to.
var popularPool = common.Address{0xb0, 0x01}

// recipient returns an edit that sets the address to which a transaction is sent.
func recipient(to common.Address) edit { return func(tx *types.DynamicFeeTx) { tx.To = &to } }

// gasPrice returns an edit that sets both the tip and the fee cap.
func gasPrice(wei uint64) edit {
	price := new(big.Int).SetUint64(wei)
	return func(tx *types.DynamicFeeTx) { tx.GasTipCap, tx.GasFeeCap = price, price }
}

// A quote is an entry of keelhaul_slots.
type quote struct {
	OpenBlock, MinGasPrice, SuggestedGasPrice hexutil.Uint64
	MaxPenalty                                hexutil.Big
}

// quote returns a chain's part of the result of keelhaul_slots.
func (g *gateway) quote(t *testing.T, chain int) quote {
	t.Helper()
	return call[[]quote](t, g.url, "keelhaul_slots")[chain]
}

// TestAStufferCannotShutOthersOut lets attackers spend 10 ether a block to fill a chain's gas, its bytes, or one
// recipient's share. At least 99% of the transfers that pay the suggested fee must still be promised (G15).
// It needs many cores: without them, the attack on the bytes can be too slow to finish within a slot.
// Guarantees: G15.
func TestAStufferCannotShutOthersOut(t *testing.T) {
	harness.TakeCores(t, harness.FloodedNetwork)
	network := harness.Start(t, devnet.Options{Genesis: func(g *genesis.Genesis) {
		// A block of Tallis costs as much as any other block, but a tenth of the bytes fills it.
		g.Chains[tallis].GasLimit /= 10
		g.Chains[tallis].BaseFee *= 10
	}})
	chains := network.Config.Genesis.Chains
	g := connect(t, network.Gateway(0))

	const mostExtraGas = 1<<24 - params.TxGas
	emptyTransfer := func(extraGas uint64) []edit { return []edit{gas(params.TxGas + extraGas)} }
	stuffers := map[string]*stuffer{
		"by gas": {chain: ferrow, size: mostExtraGas, leg: emptyTransfer},
		"by bytes": {chain: tallis, size: 16_000, leg: func(zeros uint64) []edit {
			// Zeros cost 10 gas a byte under EIP-7623, and a block has one byte for each 100 gas.
			return []edit{calldata(make([]byte, zeros)), gas(params.TxGas + 10*zeros)}
		}},
		"one recipient's share": {chain: brindle, size: mostExtraGas, leg: func(extraGas uint64) []edit {
			return append(emptyTransfer(extraGas), recipient(popularPool))
		}},
	}
	var attacks sync.WaitGroup
	for name, s := range stuffers {
		s.gateway, s.baseFee = connect(t, network.Gateway(1)), chains[s.chain].BaseFee
		s.slot = time.Duration(network.Config.Genesis.SlotMs) * time.Millisecond
		attacks.Go(func() { t.Run(name, func(t *testing.T) { sendWhileStuffed(t, g, s) }) })
	}
	attacks.Wait()

	t.Run("an uncongested chain costs the base fee", func(t *testing.T) {
		baseFee, url := hexutil.Uint64(chains[quay].BaseFee), g.chainURL(quay)
		equal(t, "the refusal", g.sendAsWallet(t, quay, g.newAccount().nextTx(quay, gasPrice(uint64(baseFee)))), "")
		equal(t, "eth_gasPrice", call[hexutil.Uint64](t, url, "eth_gasPrice"), baseFee)
		equal(t, "eth_maxPriorityFeePerGas", call[hexutil.Uint64](t, url, "eth_maxPriorityFeePerGas"), 0)
		equal(t, "minGasPrice", g.quote(t, quay).MinGasPrice, baseFee)
		equal(t, "suggestedGasPrice", g.quote(t, quay).SuggestedGasPrice, baseFee)
	})
}

// sendWhileStuffed runs a wallet and the Go client concurrently with a stuffer. The wallet and the client begin before
// the price has risen.
func sendWhileStuffed(t *testing.T, g *gateway, s *stuffer) {
	keelhaul, err := client.Dial(t.Context(), g.url)
	check(t, err)
	senders := map[string]func(*testing.T) []string{
		"a wallet":      func(t *testing.T) []string { return []string{transferAsWallet(t, g, s.chain)} },
		"the Go client": func(t *testing.T) []string { return transferAsClient(t, keelhaul, g, s.chain) },
	}
	ctx, stop := context.WithCancel(t.Context())
	var stuffing, sending sync.WaitGroup
	stuffing.Go(func() { s.run(ctx) })
	for name, send := range senders {
		sending.Go(func() { t.Run(name, func(t *testing.T) { checkMostArePromised(t, s, send) }) })
	}
	sending.Wait()
	stop()
	stuffing.Wait()
	t.Logf("in %d blocks the stuffer spent %.1f ether, at up to %.1f gwei", s.stuffed.Load(), s.spentEther,
		float64(s.highestPrice)/params.GWei)
}

// checkMostArePromised sends transfers throughout an attack, and checks that 99% are promised. For each transfer, send
// returns the reason for its refusal, or the empty string.
func checkMostArePromised(t *testing.T, s *stuffer, send func(*testing.T) []string) {
	sent, refusals := 0, map[string]int{}
	deadline := time.Now().Add(harness.Timeout)
	for sent < honestTransfers || s.stuffed.Load() < stuffedBlocks {
		check(t, expect(time.Now().Before(deadline),
			"only %d blocks were stuffed, and %d transfers sent", s.stuffed.Load(), sent))
		for _, reason := range send(t) {
			refusals[reason]++
			sent++
		}
		time.Sleep(sendInterval)
	}
	promised := refusals[""]
	delete(refusals, "")
	t.Logf("%d of %d honest transfers were promised; refusals: %v", promised, sent, refusals)
	check(t, expect(100*promised >= 99*sent, "fewer than 99%% were promised"))
}

// transferAsWallet pays eth_gasPrice, and takes a refusal as final.
func transferAsWallet(t *testing.T, g *gateway, chain int) string {
	price := call[hexutil.Uint64](t, g.chainURL(chain), "eth_gasPrice")
	return g.sendAsWallet(t, chain, g.newAccount().nextTx(chain, recipient(popularPool), gasPrice(uint64(price))))
}

// transferAsClient pipelines two transfers of a new account, with the client's default fee.
func transferAsClient(t *testing.T, keelhaul *client.Client, g *gateway, chain int) (reasons []string) {
	transfer := client.Call{Chain: g.Chains[chain].Name, To: popularPool}
	harness.Eventually(t, "the transfers are decided", func() error {
		reasons = nil
		pipeline := keelhaul.Pipeline(t.Context(), g.newAccount().key)
		futures := []*client.Future{
			pipeline.Send(client.Options{}, transfer),
			pipeline.Send(client.Options{}, transfer),
		}
		for _, future := range futures {
			_, err := future.Wait()
			reason, refused := errors.AsType[client.Reason](err)
			undecided := !refused || isTransientReason(string(reason))
			if err != nil && undecided {
				return err
			}
			reasons = append(reasons, string(reason))
		}
		return nil
	})
	return reasons
}

// stuffer is an attacker that buys as much of a chain's space as stufferBudget allows, as far ahead as it may, from
// ever new addresses. It offers the base fee first, and then a twentieth more than each refusal asks, since other
// senders raise the price meanwhile.
type stuffer struct {
	gateway *gateway
	chain   int
	baseFee uint64
	slot    time.Duration
	leg     func(size uint64) []edit
	size    uint64 // size is the argument of leg for the largest leg.

	stuffed      atomic.Int64 // stuffed counts blocks.
	spentEther   float64
	highestPrice uint64 // highestPrice is the highest gas price that the stuffer paid.
}

// run calls spendBudget once for each block that opens on the stuffer's chain, until ctx ends.
func (s *stuffer) run(ctx context.Context) {
	var lastStuffed hexutil.Uint64
	for ctx.Err() == nil {
		var quotes []quote
		err := jsonrpc.Call(ctx, s.gateway.url, &quotes, "keelhaul_slots")
		if err == nil && quotes[s.chain].OpenBlock > lastStuffed {
			lastStuffed = quotes[s.chain].OpenBlock
			if s.spendBudget(ctx) {
				s.stuffed.Add(1)
			}
		}
		time.Sleep(sendInterval)
	}
}

// spendBudget buys the largest bundles that are affordable and fit, and then ever smaller ones, which take any space
// that is left. It stops after a slot, when the next block's budget is due, and reports whether the block is stuffed.
func (s *stuffer) spendBudget(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, s.slot)
	defer cancel()
	left := uint64(stufferBudget)
	for legs := promise.MaxLegs; legs > 1; legs /= 2 {
		left = s.buyAll(ctx, left, legs, s.size)
	}
	for size := s.size; size > 0; size /= 2 {
		left = s.buyAll(ctx, left, 1, size)
	}
	return ctx.Err() == nil || left <= stufferBudget/5
}

// buyAll buys bundles of one shape until a bundle costs too much or finds no space. It returns what is left to spend.
func (s *stuffer) buyAll(ctx context.Context, left uint64, legs int, size uint64) uint64 {
	price := s.baseFee
	for ctx.Err() == nil {
		a := s.gateway.newAccount()
		var txs []*types.Transaction
		for range legs {
			txs = append(txs, a.nextTx(s.chain, append(s.leg(size), gasPrice(price))...))
		}
		totalGas := uint64(legs) * txs[0].Gas()
		if price > left/totalGas {
			break
		}
		_, err := rpcclient.Direct.CallEncoded(ctx, s.gateway.url, stuffingCall(bundle(txs...)))
		refused, _ := errors.AsType[*jsonrpc.Error](err)
		switch {
		case err == nil:
			left -= totalGas * price
			s.spentEther += float64(totalGas*price) / params.Ether
			s.highestPrice = max(s.highestPrice, price)
			price = s.baseFee
		case refused != nil && refused.Data.Reason == "underpriced":
			price = uint64(refused.Data.MinGasPrice) * 21 / 20
		case refused != nil && (refused.Data.Reason == "block_full" || refused.Data.Reason == "account_busy"):
			return left
		default: // Any other refusal must pass, or no block counts as stuffed and the test fails.
			time.Sleep(sendInterval)
		}
	}
	return left
}

// stuffingCall encodes a request that accepts any block. With encoding/json under the race detector, that took half of
// the time of an attack on the bytes, which then could not fill a block within its slot.
//
//go:norace
func stuffingCall(r request) []byte {
	const digits = "0123456789abcdef"
	call := fmt.Appendf(make([]byte, 0, len(r.Txs)*(2*len(r.Txs[0])+128)),
		`{"jsonrpc":"2.0","id":1,"method":"keelhaul_promise","params":[{"maxBlocksAhead":"%#x","txs":[`,
		genesis.MaxBlocksAhead)
	for _, tx := range r.Txs {
		call = append(call, `"0x`...)
		for _, b := range tx {
			call = append(call, digits[b>>4], digits[b&15])
		}
		call = append(call, `",`...)
	}
	return append(call[:len(call)-1], "]}]}"...)
}
