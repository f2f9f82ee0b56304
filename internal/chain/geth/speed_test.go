package geth_test

import (
	"crypto/ecdsa"
	"encoding/json"
	"errors"
	"fmt"
	"math/big"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/holiman/uint256"

	. "github.com/keelhaul/keelhaul/internal/chain/chaintest"
	"github.com/keelhaul/keelhaul/internal/chain/engine"
	"github.com/keelhaul/keelhaul/internal/chain/geth"
	"github.com/keelhaul/keelhaul/internal/core/evm"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/rollup/blockstore"
	"github.com/keelhaul/keelhaul/internal/testing/gethtest"
	"github.com/keelhaul/keelhaul/promise"
)

const (
	holders = 200_000
	// A block's legs arrive over a slot, which ends a cut-off before its seal.
	slot, cutOff = 2 * time.Second, 320 * time.Millisecond
)

// BenchmarkTokenTransfers plays a chain's node, and sends transfers between random holders of a token. An iteration is a block
// of 2 s, so give it -benchtime 10x. It reports how long a leg takes to be executed, and a block to be sealed. At the last rate the
// engine falls behind, and so shows the most that it can do.
func BenchmarkTokenTransfers(b *testing.B) {
	n := newTokenNode(b)
	n.measure(b, n.transfers, 1000, 5000, 11000)
}

// BenchmarkSwaps is BenchmarkTokenTransfers for swaps in one pool of Uniswap v2, through its router. It needs `npm ci`.
func BenchmarkSwaps(b *testing.B) {
	const traders = 10_000
	n := newTokenNode(b)
	var setup []blockstore.Leg
	deploy := func(artifact string, args ...common.Address) common.Address {
		var built struct{ Bytecode string }
		text, err := os.ReadFile("../../../node_modules/@uniswap/" + artifact + ".json")
		Want(b, "error", errors.Join(err, json.Unmarshal(text, &built)), nil)
		setup = append(setup, n.leg(0, &types.LegacyTx{Gas: 7e6, Data: append(common.FromHex(built.Bytecode), words(args...)...)}))
		return crypto.CreateAddress(n.owners[0], n.nonces[0]-1)
	}
	call := func(from int, to common.Address, gas uint64, function string, args ...common.Address) blockstore.Leg {
		return n.leg(from, &types.LegacyTx{To: &to, Gas: gas, Data: append(crypto.Keccak256([]byte(function))[:4], words(args...)...)})
	}
	// These are numbers.
	none, little, some, much, all := common.Address{}, common.Address{15: 1}, common.Address{12: 1}, common.Address{8: 1}, common.Address{7: 1}
	sold, bought := deploy("v2-core/build/ERC20", all), deploy("v2-core/build/ERC20", all)
	router := deploy("v2-periphery/build/UniswapV2Router02", deploy("v2-core/build/UniswapV2Factory", none), none)
	setup = append(setup, call(0, bought, 1e5, "approve(address,uint256)", router, all))
	for i, trader := range n.owners[:traders] {
		setup = append(setup, call(0, sold, 1e5, "transfer(address,uint256)", trader, some), call(i, sold, 1e5, "approve(address,uint256)", router, all))
	}
	n.sealAll(b, 5000, append(setup, call(0, router, 5e6, "addLiquidity(address,address,uint256,uint256,uint256,uint256,address,uint256)",
		sold, bought, much, much, none, none, n.owners[0], all)))
	n.leastGas = 90_000 // A swap that fails takes less.
	n.measure(b, func(count int) (legs []blockstore.Leg) {
		for range count {
			i, pathAt, pathLength := rand.IntN(traders), common.Address{19: 5 * 32}, common.Address{19: 2}
			legs = append(legs, call(i, router, 130_000, "swapExactTokensForTokens(uint256,uint256,address[],address,uint256)",
				little, none, pathAt, n.owners[i], all, pathLength, sold, bought))
		}
		return legs
	}, 1000, 2500, 4000)
}

func words(values ...common.Address) (encoded []byte) {
	for _, value := range values {
		encoded = append(encoded, common.LeftPadBytes(value[:], common.HashLength)...)
	}
	return encoded
}

// measure plays new legs at each rate.
func (n *tokenNode) measure(b *testing.B, newLegs func(count int) []blockstore.Leg, rates ...int) {
	for _, rate := range rates {
		b.Run(fmt.Sprint(rate), func(b *testing.B) {
			var blocks [][]blockstore.Leg
			for b.Loop() {
				blocks = append(blocks, newLegs(rate*int(slot/time.Second)))
			}
			began := time.Now()
			results, seals := n.play(b, blocks)
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(float64(len(blocks)*len(blocks[0]))/time.Since(began).Seconds(), "legs/s")
			for name, times := range map[string][]time.Duration{"result": results, "seal": seals} {
				slices.Sort(times)
				b.ReportMetric(times[len(times)/2].Seconds()*1000, name+"-p50-ms")
				b.ReportMetric(times[len(times)*99/100].Seconds()*1000, name+"-p99-ms")
			}
		})
	}
}

// A tokenNode stands for the node of a chain on which many accounts hold a token.
type tokenNode struct {
	*geth.Engine
	signer   types.Signer
	token    common.Address
	keys     []*ecdsa.PrivateKey
	owners   []common.Address
	nonces   []uint64
	leastGas uint64 // of a leg that has worked

	mu   sync.Mutex
	head blockstore.ID
	open []engine.Order
}

func newTokenNode(b *testing.B) *tokenNode {
	n := &tokenNode{nonces: make([]uint64, holders), leastGas: 30_000}
	for i := range holders {
		key := crypto.ToECDSAUnsafe(crypto.Keccak256(fmt.Append(nil, i)))
		n.keys, n.owners = append(n.keys, key), append(n.owners, crypto.PubkeyToAddress(key.PublicKey))
	}
	g := genesis.Default(GenesisTime)
	g.Alloc = map[common.Address]*uint256.Int{n.owners[0]: genesis.Ether(holders + 1000)}
	g.Chains[0].UseEVM()
	n.signer, n.token = types.LatestSignerForChainID(new(big.Int).SetUint64(g.Chains[0].ChainID)), crypto.CreateAddress(n.owners[0], 0)
	n.Engine = geth.NewEngine(gethtest.Start(b, b.TempDir(), g, 0).Client, g, 0, blockstore.New(g, b.TempDir(), disk.Options{}), nil)
	n.head.Hash = evm.GenesisHeader(g, 0).Hash()
	var running sync.WaitGroup
	running.Go(func() { n.Run(b.Context()) })
	b.Cleanup(running.Wait)

	code, err := os.ReadFile("../../testing/bench/load/token/Token.hex")
	Want(b, "error", err, nil)
	legs := []blockstore.Leg{n.leg(0, &types.LegacyTx{Gas: 2e6, Data: common.FromHex(strings.TrimSpace(string(code)))})}
	for group := range slices.Chunk(n.owners, 100) {
		data := slices.Concat(crypto.Keccak256([]byte("fund(address[])"))[:4], word(32), word(byte(len(group))))
		for _, owner := range group {
			data = append(data, common.LeftPadBytes(owner[:], 32)...)
		}
		legs = append(legs, n.leg(0, &types.LegacyTx{To: &n.token, Gas: 7e6, Value: genesis.Ether(100).ToBig(), Data: data}))
	}
	n.sealAll(b, 70, legs)
	return n
}

func (n *tokenNode) sealAll(b *testing.B, perBlock int, legs []blockstore.Leg) {
	for block := range slices.Chunk(legs, perBlock) {
		n.open = []engine.Order{{Header: protocol.Header{Number: n.head.Number + 1}, Legs: block}}
		n.sealNext(b)
	}
}

func word(value byte) []byte { return common.Hash{31: value}.Bytes() }

func (n *tokenNode) leg(from int, tx *types.LegacyTx) blockstore.Leg {
	tx.Nonce, tx.GasPrice = n.nonces[from], big.NewInt(1e9)
	n.nonces[from]++
	signed := types.MustSignNewTx(n.keys[from], n.signer, tx)
	raw, _ := signed.MarshalBinary()
	return blockstore.Leg{Hash: signed.Hash(), From: n.owners[from], Raw: raw}
}

func (n *tokenNode) transfers(count int) (legs []blockstore.Leg) {
	for range count {
		data := slices.Concat(common.FromHex("a9059cbb"), common.LeftPadBytes(n.owners[rand.IntN(holders)][:], 32), word(1))
		legs = append(legs, n.leg(rand.IntN(holders), &types.LegacyTx{To: &n.token, Gas: 60_000, Data: data}))
	}
	return legs
}

// change alters the open blocks, and tells the engine.
func (n *tokenNode) change(alter func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	alter()
	n.Follow(&engine.Outlook{Parent: n.head.Hash, Blocks: slices.Clone(n.open)})
}

func (n *tokenNode) sealNext(b *testing.B) {
	n.mu.Lock()
	order := n.open[0]
	order.Header.ParentHash = n.head.Hash
	n.mu.Unlock()
	result, err := n.ExecuteNow(b.Context(), &order)
	Want(b, "error", err, nil)
	header, err := evm.Decode(result.Header)
	Want(b, "error", err, nil)
	Want(b, "whether the legs have run the token", header.GasUsed > uint64(len(order.Legs))*n.leastGas, true)
	n.change(func() { n.head, n.open = blockstore.ID{Number: order.Header.Number, Hash: header.Hash()}, n.open[1:] })
}

// play lets the legs arrive evenly. It returns how long the legs of each millisecond have waited to be executed, and how long
// each seal has taken.
func (n *tokenNode) play(b *testing.B, blocks [][]blockstore.Leg) (results, seals []time.Duration) {
	began, first := time.Now(), n.head.Number+1
	complete := make(chan time.Time, len(blocks))
	var waiting sync.WaitGroup
	waiting.Go(func() {
		for at := range complete {
			time.Sleep(time.Until(at.Add(cutOff)))
			at = time.Now()
			n.sealNext(b)
			seals = append(seals, time.Since(at))
		}
	})
	const steps = int(slot / time.Millisecond)
	results = make([]time.Duration, len(blocks)*steps)
	for i, legs := range blocks {
		n.change(func() {
			n.open = append(n.open, engine.Order{Header: protocol.Header{Number: first + promise.BlockNumber(i)}})
		})
		for step := range steps {
			due := began.Add(time.Duration(i*steps+step) * time.Millisecond)
			time.Sleep(time.Until(due))
			n.change(func() { n.open[len(n.open)-1].Legs = legs[:len(legs)*(step+1)/steps] })
			waiting.Go(func() {
				for n.AwaitPending(b.Context(), protocol.Cursor{}) != nil && b.Context().Err() == nil {
				}
				results[i*steps+step] = time.Since(due)
			})
		}
		complete <- time.Now()
	}
	close(complete)
	waiting.Wait()
	return results, seals
}
