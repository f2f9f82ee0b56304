//go:build linux

package client

import (
	"bytes"
	"errors"
	"math/big"
	"net/http"
	"sync"
	"testing"

	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/testing/memnet"
)

func TestTheDefaultGasIsTheLeastThatGatewaysAccept(t *testing.T) {
	for _, data := range [][]byte{nil, {0}, {1}, bytes.Repeat([]byte{0, 0, 7}, 1000)} {
		got, want := minGas(data), ethtx.IntrinsicGas(data, false)
		if got != want {
			t.Errorf("%d bytes of data get %d gas, want %d", len(data), got, want)
		}
	}
}

func TestAnEqualCallIsAnotherTransaction(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		m := &market{minimum: flat(baseFee), suggested: baseFee}
		for range 2 {
			m.promised = nil // The promise has broken, so its nonce is free again.
			if err := sendTogether(m.pipeline(t), Call{})[0]; err != nil || pricePaid(m.promised[0]) != baseFee {
				t.Fatalf("paid %v: %v", m.pricesPaid(), err)
			}
		}
		if m.offered[0].Hash() == m.offered[1].Hash() {
			t.Error("the second payment would get the receipt of the first")
		}
	})
}

func TestSendCopiesItsArguments(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		m := &market{minimum: flat(baseFee), suggested: baseFee}
		p := m.pipeline(t)
		p.isDispatchDue = true // This makes Send only queue the request.
		amount, data := big.NewInt(1), []byte{1}
		future := p.Send(Options{MinPenalty: amount}, Call{Chain: "ferrow", Value: amount, Tip: amount, Data: data})
		amount.SetInt64(1e18)
		data[0] = 2
		p.dispatch()
		_, err := future.Wait()
		if tx := future.Txs()[0]; err != nil || tx.Value().Int64() != 1 || pricePaid(tx) != baseFee+1 || tx.Data()[0] != 1 {
			t.Errorf("sent %d wei at the price %d with the data %x: %v", tx.Value(), pricePaid(tx), tx.Data(), err)
		}
	})
}

func TestAnOversizedCallDoesNotReachTheBatch(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		m := &market{minimum: flat(baseFee), suggested: baseFee}
		errs := sendTogether(m.pipeline(t), Call{Data: make([]byte, 1<<20)}, Call{})
		if !errors.Is(errs[0], ErrTooLarge) || errs[1] != nil || len(m.offered) != 1 {
			t.Errorf("got %v, and %d transactions were sent", errs, len(m.offered))
		}
	})
}

func TestABundlesNoncesAreAskedForAtOnce(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		m := &market{minimum: flat(baseFee), suggested: baseFee}
		var asked sync.Map
		bothAsked := make(chan struct{})
		release := sync.OnceFunc(func() { close(bothAsked) })
		server := memnet.NewServer(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.Method == http.MethodPost && r.URL.Path != "/" {
				asked.Store(r.URL.Path, true)
				_, hasFerrow := asked.Load("/chain/ferrow")
				if _, hasQuay := asked.Load("/chain/quay"); hasFerrow && hasQuay {
					release()
				}
				<-bothAsked
			}
			m.ServeHTTP(w, r)
		}))
		defer release()
		nonces := map[string]uint64{}
		p := clientOf(server.URL).Pipeline(t.Context(), key)
		if err := p.learnNonces([]Call{{Chain: "ferrow"}, {Chain: "quay"}, {Chain: "ferrow"}}, nonces); err != nil || len(nonces) != 2 {
			t.Errorf("the nonces are %v: %v", nonces, err)
		}
	})
}
