package outsider

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/record/rules/rulestest"
)

func TestAnOutsiderStopsOnceItsGatewayServesAnotherGenesis(t *testing.T) {
	followed, served := rulestest.SmallGenesis(), &config.Network{Genesis: rulestest.SmallGenesis()}
	served.Genesis.TimeMs += 60_000
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if named := r.FormValue(config.AddresseeParameter); named != "" && named != served.Addressee(config.AnyGateway) {
			w.WriteHeader(http.StatusMisdirectedRequest)
		}
		w.Write(served.GenesisText())
	}))
	defer server.Close()
	gateway, err := At(server.URL)
	rulestest.Must(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	rulestest.Must(t, gateway.checkNotReplaced(ctx, served.Genesis))
	if err := gateway.AwaitReplacement(ctx, followed); !errors.Is(err, ErrReplaced) {
		t.Errorf("an oracle gets %v", err)
	}
	f := &Follower{gateway: gateway, rules: followed}
	if err := f.explain(ctx, ErrMismatch); !errors.Is(err, ErrReplaced) {
		t.Errorf("a follower gets %v", err)
	}
}
