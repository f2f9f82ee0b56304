package proxies

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/big"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/e2e/harness"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/testing/devnet"
	"github.com/keelhaul/keelhaul/promise"
)

// newAccount returns a private key, and a bound transfer on Ferrow that it has signed.
func newAccount(t *testing.T, network *harness.Network) (privateKey, transfer string) {
	key, err := crypto.GenerateKey()
	must(t, err)
	address := crypto.PubkeyToAddress(key.PublicKey)
	chainID := new(big.Int).SetUint64(network.Config.Genesis.Chains[0].ChainID)
	tx := &types.DynamicFeeTx{ChainID: chainID, To: &address, Gas: 21_000, GasFeeCap: big.NewInt(1e9), GasTipCap: new(big.Int)}
	_, err = client.Bind([]client.UnsignedLeg{{From: address, Tx: tx}}, client.Options{})
	must(t, err)
	raw, err := types.MustSignNewTx(key, types.LatestSignerForChainID(tx.ChainID), tx).MarshalBinary()
	must(t, err)
	return hexutil.Encode(crypto.FromECDSA(key)), hexutil.Encode(raw)
}

// userCommands runs each command that needs only a URL. Two have nothing to do here, and must get the gateway's refusal.
func (r route) userCommands(t *testing.T, network *harness.Network) {
	listen := harness.FreeAddress(t)
	oracle := r.keelhaul(t, "follow", "record", "--data", t.TempDir(), "--listen", listen)
	key, transfer := newAccount(t, network)
	saved, receipt := filepath.Join(t.TempDir(), "receipt.json"), new(promise.Receipt)
	r.keelhaul(t, "send", "ferrow", "quay", "--quote").succeeds(t, "penalty")
	must(t, json.Unmarshal([]byte(r.keelhaul(t, "send", "ferrow", "quay", "--json", "--out", saved).succeeds(t, "promise")), receipt))
	p := &receipt.Promise

	stream := r.keelhaul(t, "sequenced", "--from", fmt.Sprint(p.Sequence))
	harness.Eventually(t, "the stream has the receipt", func() error { return stream.hasPrinted(t, p.RequestID.Hex()) })
	r.keelhaul(t, "verify", saved).succeeds(t, "is valid")
	r.keelhaul(t, "claim", saved).succeeds(t, "is in the record")
	r.keelhaul(t, "verdict", saved, "--wait").succeeds(t, "is honored")
	r.keelhaul(t, "lookup", p.Legs[1].TxHash.Hex()).succeeds(t, "is final")
	r.keelhaul(t, "statement", "--beneficiary", p.Beneficiary.Hex()).succeeds(t, "honored")
	r.keelhaul(t, "follow", "chain", "quay", "--once").succeeds(t, "is final")
	r.keelhaul(t, "payout", "--key", key, "--chain", "quay", "--amount", "1").fails(t, "insufficient_funds")
	r.keelhaul(t, "report-split", "--tx", transfer).fails(t, "no_split")
	r.keelhaul(t, "replace", "--tx", transfer, "--key", key).succeeds(t, "new transactions have landed")
	r.keelhaul(t, "cancel", "--tx", transfer, "--key", key).fails(t, "Other transactions")
	harness.Eventually(t, "the outside oracle has the verdict", func() error {
		var verdict client.Verdict
		err := jsonrpc.Call(t.Context(), "http://"+listen, &verdict, "keelhaul_getVerdict", hexutil.Uint64(p.Sequence), p.Hash())
		if verdict.Status != client.Honored {
			return errors.Join(err, errors.New(oracle.printed(t)))
		}
		return nil
	})
	oracle.printed(t)
}

// operatorCommands runs those of the operator's commands that also act as a user.
func (r route) operatorCommands(t *testing.T, network *harness.Network) {
	key, _ := newAccount(t, network)
	r.keelhaul(t, "collateral", "deposit", "1", "--from", "quay", "--key", key, "--dir", network.Dir).succeeds(t, "escrow")
	r.keelhaul(t, "collateral", "payout", "--chain", "quay", "--amount", "1", "--dir", network.Dir).fails(t, "insufficient_funds")
}

// TestAChainIsRemovedThroughProxies needs a network that is not for tests, since only there the command reads balances.
func TestAChainIsRemovedThroughProxies(t *testing.T) {
	t.Parallel()
	find(t, "nginx")
	find(t, "tinyproxy")
	network := harness.Start(t, devnet.Options{Tuning: unlisted, Genesis: func(g *genesis.Genesis) {
		g.Testing, g.InitialBalance = false, new(uint256.Int)
		g.Alloc = map[common.Address]*uint256.Int{{1}: genesis.Ether(1)}
	}})
	r := startProxies(t, network.Gateway(0))["HTTPS_PROXY"]
	r.keelhaul(t, "admin", "--dir", network.Dir, "remove-chain", "otterby").succeeds(t, "Reading the balances.*Removed otterby")
}

func (p program) hasPrinted(t *testing.T, text string) error {
	if printed := p.printed(t); !strings.Contains(printed, text) {
		return fmt.Errorf("it has printed %.2000q", printed)
	}
	return nil
}

// secretsStayHidden lets commands fail in every way. A program's output is always searched for secrets.
func secretsStayHidden(t *testing.T, network *harness.Network, good route) {
	_, transfer := newAccount(t, network)
	saved := filepath.Join(t.TempDir(), "receipt.json")
	good.keelhaul(t, "send", "--out", saved).succeeds(t, "is verified")
	var waits []func()
	for _, c := range []struct{ url, says string }{
		{strings.Replace(good.url, "desk", "sesame-user", 1), "401"},
		{strings.Replace(good.url, prefix, "/sesame-down", 1), "502"},
		{"http://desk:sesame@127.0.0.1:0/sesame/", "dial"},
		{"http://desk:sesame/1@127.0.0.1:0/", "a URL has the form"},
		{"http://desk:0/sesame@127.0.0.1:0/", "a URL has the form"},
		{"http://desk:sesame%zz@127.0.0.1:0/", "a URL has the form"},
		{"sesame:sesame@127.0.0.1:0/", "a URL has the form"},
	} {
		for _, args := range [][]string{
			{"send", "--tx", transfer}, {"verdict", saved}, {"follow", "chain", "quay"},
			{"collateral", "payout", "--chain", "quay", "--dir", network.Dir},
		} {
			p := route{url: c.url}.keelhaul(t, args...)
			waits = append(waits, func() { p.fails(t, c.says) })
		}
	}
	for _, wait := range waits {
		wait()
	}
	good.start(t, harness.Binary, "lookup", good.url+query).fails(t, "tx-hash")
	good.start(t, harness.Binary, "version", good.url+query).fails(t, "unexpected argument")

	// An outside oracle goes on while its gateway fails, and logs that.
	target, err := url.Parse(network.Gateway(0))
	must(t, err)
	var failures atomic.Int32
	relay := http.StripPrefix(prefix, httputil.NewSingleHostReverseProxy(target))
	failing := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case strings.HasSuffix(r.URL.Path, ".json"):
			relay.ServeHTTP(w, r)
		case failures.Add(1)%2 == 0:
			panic(http.ErrAbortHandler)
		default:
			w.WriteHeader(http.StatusBadGateway)
		}
	}))
	defer failing.Close()
	broken := route{url: strings.Replace(failing.URL, "//", "//desk:sesame@", 1) + prefix}
	oracle := broken.keelhaul(t, "follow", "record", "--data", t.TempDir(), "--listen", harness.FreeAddress(t))
	harness.Eventually(t, "the oracle has failed often", func() error {
		if failures.Load() < 10 {
			return errors.New(oracle.printed(t))
		}
		return nil
	})
	must(t, oracle.Process.Signal(os.Interrupt))
	oracle.succeeds(t, "Following")
}
