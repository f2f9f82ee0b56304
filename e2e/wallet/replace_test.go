package wallet

import (
	"crypto/rand"
	"errors"
	"fmt"
	"math/big"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/e2e/harness"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/testing/devnet"
)

// A payment is a bundle that pays a new address on Ferrow and on Quay.
type payment struct {
	*user
	network *harness.Network
	payee   common.Address
}

func newPayment(t *testing.T, network *harness.Network) *payment {
	p := &payment{user: newUser(t, network), network: network}
	rand.Read(p.payee[:])
	return p
}

func (p *payment) calls(wei int64) []client.Call {
	return []client.Call{{Chain: "ferrow", To: p.payee, Value: big.NewInt(wei)}, {Chain: "quay", To: p.payee, Value: big.NewInt(wei)}}
}

// start sends the bundle with 1 wei in each leg, and returns as soon as it is signed.
func (p *payment) start(c *client.Client, options client.Options) (*client.Future, []*types.Transaction) {
	signed := make(chan client.Request, 100)
	options.OnSigned = func(r client.Request) error {
		signed <- r
		return nil
	}
	future := c.Pipeline(p.Context(), p.key).Send(options, p.calls(1)...)
	select {
	case r := <-signed:
		return future, r.Txs
	case <-time.After(harness.Timeout):
		_, err := future.Wait()
		panic(err)
	}
}

// wantPaid checks what the payee has got on the two chains, at the second gateway.
func (p *payment) wantPaid(onFerrow, onQuay int64) {
	p.Helper()
	for chain, want := range map[string]int64{"ferrow": onFerrow, "quay": onQuay} {
		var balance hexutil.Big
		harness.Eventually(p.T, "the chain tells the balance", func() error {
			return jsonrpc.Call(p.Context(), p.network.Gateway(1)+"/chain/"+chain, &balance, "eth_getBalance", p.payee, "pending")
		})
		if got := new(big.Int).Sub(balance.ToInt(), p.network.Config.Genesis.InitialBalance.ToBig()); got.Int64() != want {
			p.Errorf("the payee has got %s wei on %s, and should have got %d", got, chain, want)
		}
	}
}

// restingBlocks returns a range that makes a request wait for three slots.
func restingBlocks(t *testing.T, c *client.Client) []client.BlockRange {
	slots, err := c.Slots(t.Context())
	must(t, err)
	return []client.BlockRange{{ChainID: slots[0].ChainID, Min: slots[0].OpenBlock + 4}}
}

// TestAtMostOneOfARequestAndItsReplacementLands cancels and replaces requests that wait, that are promised, that race
// through a failover, and whose promise has broken. The outcome must agree with the payee's balances.
//
// Guarantees: G10.
func TestAtMostOneOfARequestAndItsReplacementLands(t *testing.T) {
	t.Parallel()
	network := harness.Start(t, devnet.Options{Genesis: shortGrace})
	c := dial(t, network)
	t.Run("waiting", func(t *testing.T) {
		p := newPayment(t, network)
		future, txs := p.start(c, client.Options{Blocks: restingBlocks(t, c)})
		if got, err := c.Cancel(t.Context(), p.key, txs, 0); err != nil || got.Receipt == nil {
			t.Errorf("got %+v, %v", got, err)
		}
		if _, err := future.Wait(); !errors.Is(err, client.ErrNonceTooLow) {
			t.Errorf("the original got %v", err)
		}
		p.wantPaid(0, 0)
	})
	t.Run("promised", func(t *testing.T) {
		p := newPayment(t, network)
		future, txs := p.start(c, client.Options{})
		_, err := future.Wait()
		must(t, err)
		got, err := c.Replace(t.Context(), p.key, txs, client.Options{}, p.calls(2)...)
		if !errors.Is(err, client.ErrAlreadyIncluded) || got.Winner != client.OriginalWon {
			t.Errorf("got %+v, %v", got, err)
		}
		p.wantPaid(1, 1)
	})
	t.Run("commands", func(t *testing.T) { replaceByCommand(t, network, c) })
	t.Run("split", func(t *testing.T) { replaceAMissedLeg(t, network, c) })
	t.Run("failover", func(t *testing.T) { raceThroughAFailover(t, network, c) })
}

func replaceByCommand(t *testing.T, network *harness.Network, c *client.Client) {
	p, file := newPayment(t, network), filepath.Join(t.TempDir(), "txs")
	keelhaul := func(exit, pattern string, args ...string) {
		out, err := tryRun(t, "", harness.Binary, append(args, "--dir", network.Dir, "--key", hexutil.Encode(crypto.FromECDSA(p.key)))...)
		if fmt.Sprint(err) != exit || !regexp.MustCompile("(?s)"+pattern).MatchString(out) {
			t.Errorf("keelhaul %s should print %s, and printed (%v):\n%s", args[0], pattern, err, out)
		}
	}
	var sending sync.WaitGroup
	block := fmt.Sprintf("ferrow=%d..", restingBlocks(t, c)[0].Min)
	sending.Go(func() {
		keelhaul("exit status 1", `report-split need: --block ferrow=\d+\.\.\d+ --block quay=.*nonce_too_low`, "send", "ferrow", "quay", "--to", p.payee.Hex(), "--value", "1", "--block", block, "--out-txs", file)
	})
	var txs []byte
	harness.Eventually(t, "send has saved its transactions", func() (err error) {
		if txs, err = os.ReadFile(file); len(txs) == 0 {
			return fmt.Errorf("the file is empty (%v)", err)
		}
		return nil
	})
	tx := "--tx=" + string(txs[:len(txs)-1])
	keelhaul("<nil>", "new transactions have landed.*original.*can never land", "replace", tx, "--value", "0.000000000000000002")
	sending.Wait()
	keelhaul("exit status 3", `"originals":\["replaced","replaced"\].*"winner":"other"`, "cancel", tx, "--json")
	p.wantPaid(2, 2)
}

// replaceAMissedLeg lets a bundle land on Ferrow and miss on Quay, and then signs only the missed leg anew.
func replaceAMissedLeg(t *testing.T, network *harness.Network, c *client.Client) {
	var p *payment
	var txs []*types.Transaction
	harness.Eventually(t, "a bundle is promised before the sequencers notice the lag", func() error {
		p = newPayment(t, network)
		_, heal, err := network.Inject(t.Context(), devnet.Fault{Do: "lag", Target: "quay", Ms: 60_000})
		must(t, err)
		defer func() { must(t, heal(t.Context())) }()
		var future *client.Future
		future, txs = p.start(c, client.Options{})
		if _, err := future.Wait(); err != nil && !errors.Is(err, client.ErrOutcomeUnknown) {
			return err
		}
		harness.Eventually(t, "the promise is paid, and not called broken", func() error {
			status, err := c.TransactionStatus(t.Context(), txs[0].Hash())
			if err != nil || status == nil || status.Stage != client.StagePaid {
				return fmt.Errorf("its status is %+v: %v", status, err)
			}
			return nil
		})
		return nil
	})
	got, err := c.Replace(t.Context(), p.key, txs, client.Options{})
	if !errors.Is(err, client.ErrAlreadyIncluded) || !slices.Equal(got.Originals, []client.LegFate{client.LegLanded, client.LegOpen}) {
		t.Errorf("the whole bundle got %+v, %v", got, err)
	}
	if got, err := c.Replace(t.Context(), p.key, txs[1:], client.Options{}); err != nil {
		t.Errorf("the missed leg got %+v, %v", got, err)
	}
	p.wantPaid(1, 1)
}

// raceThroughAFailover replaces bundles as soon as they are signed, while the leader and a gateway die. Beside each, a
// bundle with the default blocks must not expire.
func raceThroughAFailover(t *testing.T, network *harness.Network, c *client.Client) {
	var races sync.WaitGroup
	for i := range 40 {
		time.Sleep(50 * time.Millisecond)
		if target, isDue := map[int]string{10: "leader", 20: "gateway-1"}[i]; isDue {
			_, _, err := network.Inject(t.Context(), devnet.Fault{Do: "kill", Target: target})
			must(t, err)
		}
		p, bystander := newPayment(t, network), newPayment(t, network)
		races.Go(func() {
			if _, err := c.Pipeline(t.Context(), bystander.key).Send(client.Options{}, bystander.calls(1)...).Wait(); errors.Is(err, client.ErrExpired) {
				t.Error(err)
			}
		})
		races.Go(func() {
			future, txs := p.start(c, client.Options{})
			got, err := c.Replace(t.Context(), p.key, txs, client.Options{}, p.calls(2)...)
			_, ofOriginal := future.Wait()
			t.Logf("%s has won: %v; the original got %v", got.Winner, err, ofOriginal)
			if wei := map[client.Winner]int64{client.OriginalWon: 1, client.ReplacementWon: 2}[got.Winner]; wei > 0 {
				p.wantPaid(wei, wei)
			} else {
				t.Errorf("got %+v, %v", got, err)
			}
		})
	}
	races.Wait()
}
