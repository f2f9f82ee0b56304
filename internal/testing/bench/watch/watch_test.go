package watch

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
	"github.com/keelhaul/keelhaul/internal/testing/history"
)

func TestAFailedCallDoesNotBeginTheReadingOfTheBalancesAnew(t *testing.T) {
	const beneficiaries, failEvery = 100, 30
	var calls atomic.Int64
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	oracle := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var request struct{ ID json.RawMessage }
		json.NewDecoder(r.Body).Decode(&request)
		switch n := calls.Add(1); {
		case n > 2*beneficiaries:
			cancel()
		case n%failEvery == 0:
			w.WriteHeader(http.StatusServiceUnavailable)
		default:
			fmt.Fprintf(w, `{"jsonrpc":"2.0","id":%s,"result":{"settlementBlock":"0x1","balance":"0x2","paidOut":"0x3"}}`, request.ID)
		}
	}))
	defer oracle.Close()
	out, err := history.Create(t.TempDir()+"/history", &history.Run{Genesis: genesis.Default(time.Now())})
	if err != nil {
		t.Fatal(err)
	}
	defer out.Close()
	w := &Watcher{out: out, oracles: rpcclient.NewPool(rpcclient.Fixed(oracle.URL)), beneficiaries: map[common.Address]bool{}}
	for i := range byte(beneficiaries) {
		w.beneficiaries[common.Address{i}] = true
	}
	balances, err := w.readBalances(ctx)
	if err != nil || len(balances) != beneficiaries {
		t.Fatalf("after %d calls, there are %d balances: %v", calls.Load(), len(balances), err)
	}
	for i, balance := range balances {
		if balance.Address != (common.Address{byte(i)}) || balance.Paid.Uint64() != 5 {
			t.Errorf("balance %d is %+v", i, balance)
		}
	}
}
