// Command subscribers measures what subscribers cost a gateway's payers, and how soon they hear of a promise. Run it
// against a network that is under steady load, such as that of keelhaul bench. For each count of subscribers it prints
// one line:
//
//	go run ./e2e/subscribers -url http://127.0.0.1:8545 0 200 0 200
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"math/big"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"
	"github.com/valyala/fastjson"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
	"github.com/keelhaul/keelhaul/promise"
)

var (
	url    = flag.String("url", "http://127.0.0.1:8545", "the gateway")
	topic  = flag.String("topic", "sequenced", "what the subscribers read")
	length = flag.Duration("for", 10*time.Second, "how long to measure each count")
)

// payers pay one transfer after another, with a random pause of up to payerPause.
const payers, payerPause = 8, 40 * time.Millisecond

func main() {
	flag.Parse()
	chain := must(client.Dial(context.Background(), *url)).Network().Chains[0]
	for _, count := range flag.Args() {
		measure(chain, must(strconv.Atoi(count)))
	}
}

// A round holds what was seen with one count of subscribers.
type round struct {
	bytes atomic.Int64 // read by all subscribers but the one that listens

	mu               sync.Mutex
	latencies        []time.Duration
	receipted, heard map[promise.Sequence]time.Time
}

func measure(chain client.Chain, subscribers int) {
	r := &round{receipted: map[promise.Sequence]time.Time{}, heard: map[promise.Sequence]time.Time{}}
	reading, stop := context.WithCancel(context.Background())
	var readers, paying sync.WaitGroup
	for i := range subscribers {
		read := r.discard
		if i == subscribers/2 {
			read = r.listen
		}
		readers.Go(func() {
			if err := read(reading); reading.Err() == nil {
				log.Print("a subscription ended: ", err)
			}
		})
	}
	time.Sleep(3 * time.Second) // The gateway stops following that long after its last subscriber.
	r.bytes.Store(0)
	for range payers {
		paying.Go(func() { r.pay(chain) })
	}
	paying.Wait()
	rate := float64(r.bytes.Load()) / length.Seconds() / 1e6
	time.Sleep(500 * time.Millisecond)
	stop()
	readers.Wait()
	var delays []time.Duration
	for sequence, receipted := range r.receipted {
		if heard, wasHeard := r.heard[sequence]; wasHeard {
			delays = append(delays, heard.Sub(receipted))
		}
	}
	fmt.Printf("%4d subscribers, %4.0f MB/s; receipts: %s; events after them: %s\n", subscribers, rate, spread(r.latencies), spread(delays))
}

// pay measures the latency of one sender's transfers.
func (r *round) pay(chain client.Chain) {
	key, signer := must(crypto.GenerateKey()), types.LatestSignerForChainID(new(big.Int).SetUint64(chain.ChainID))
	to, price := crypto.PubkeyToAddress(key.PublicKey), new(big.Int).SetUint64(10*chain.BaseFee)
	for end, nonce := time.Now().Add(*length), uint64(0); time.Now().Before(end); time.Sleep(rand.N(payerPause)) {
		tx := types.MustSignNewTx(key, signer, &types.LegacyTx{Nonce: nonce, To: &to, Gas: 21_000, GasPrice: price})
		request := map[string]any{"txs": []hexutil.Bytes{must(tx.MarshalBinary())}}
		var receipt promise.Receipt
		sent := time.Now()
		if err := rpcclient.Watched(func() {}).Call(context.Background(), *url, &receipt, "keelhaul_promise", request); err != nil {
			log.Print(err)
			continue
		}
		answered := time.Now()
		nonce++
		r.mu.Lock()
		r.latencies, r.receipted[receipt.Promise.Sequence] = append(r.latencies, answered.Sub(sent)), answered
		r.mu.Unlock()
	}
}

// listen notes when each promise arrives.
func (r *round) listen(ctx context.Context) error {
	take := func(result *fastjson.Value) error {
		heard := time.Now()
		if sequence, err := hexutil.DecodeUint64(string(result.GetStringBytes("promise", "sequence"))); err == nil {
			r.heard[promise.Sequence(sequence)] = heard
		}
		return nil
	}
	return rpcclient.Subscribe(ctx, *url, time.Minute, take, "keelhaul_subscribe", *topic)
}

// discard reads a subscription as cheaply as it can, since it shares the machine with what is measured.
func (r *round) discard(ctx context.Context) error {
	conn, _, _, err := ws.Dial(ctx, strings.Replace(*url, "http", "ws", 1))
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { conn.Close() })
	err = wsutil.WriteClientText(conn, must(rpcclient.EncodeCall("keelhaul_subscribe", []any{*topic})))
	for buffer := make([]byte, 256<<10); err == nil; {
		var n int
		n, err = conn.Read(buffer)
		r.bytes.Add(int64(n))
	}
	return err
}

func spread(times []time.Duration) string {
	if len(times) == 0 {
		return "none"
	}
	slices.Sort(times)
	ms := func(percentile int) float64 { return times[(len(times)-1)*percentile/100].Seconds() * 1000 }
	return fmt.Sprintf("%d, p50 %.1f, p99 %.1f, max %.0f ms", len(times), ms(50), ms(99), ms(100))
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}
