package gateway

import (
	"net"
	"net/http"
	"testing"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/gateway/pipeline"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/ratelimit"
)

func TestALargeRequestThatTheBookRefusesCostsItsClientMore(t *testing.T) {
	for reason, isFree := range map[refusal.Reason]bool{
		refusal.None: true, refusal.ChainLagging: true, refusal.InsufficientFunds: false, refusal.NonceTooHigh: false,
		refusal.Underpriced: true, refusal.BlockFull: true, refusal.AccountBusy: true, refusal.AccountLimit: true,
		refusal.CollateralExhausted: true, refusal.ExposureLimit: true,
	} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		hasRateLeft := make(chan bool, 1)
		server := &http.Server{Handler: http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			refuse := func(units int64) {
				target := &pipeline.Request{Ctx: r.Context(), Units: units}
				chargeRefusal(&pipeline.Result{Tag: target, Outcome: protocol.Outcome{Refusal: reason}})
			}
			for range 4 { // These fit in one burst, like the requests behind an underpriced one.
				refuse(120)
			}
			if !ratelimit.Of(r.Context()).Charge(1) {
				t.Errorf("after one burst of %q, the client cannot try again", reason.String())
			}
			refuse(120)
			refuse(2048)
			hasRateLeft <- ratelimit.Of(r.Context()).Charge(1)
		})}
		go ratelimit.NewGatewayGuard(config.DefaultLimits(), nil).Serve(server, listener, nil)
		t.Cleanup(func() { server.Close() })
		response, err := http.Get("http://" + listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		response.Body.Close()
		if got := <-hasRateLeft; got != isFree {
			t.Errorf("after %q, whether the client has any rate left is %t", reason.String(), got)
		}
	}
}

func TestATrialIsNotRefusedForTheDebtOfItsOwnMessage(t *testing.T) {
	g, failures := newIdleGateway(), make(chan error, 1)
	server := &http.Server{Handler: http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		ratelimit.Of(r.Context()).Charge(1 << 20)
		_, err := g.Try(r.Context(), new(pipeline.Request), pipeline.TrialPlan{})
		failures <- err
	})}
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	go ratelimit.NewGatewayGuard(config.DefaultLimits(), nil).Serve(server, listener, nil)
	defer server.Close()
	must(http.Get("http://" + listener.Addr().String())).Body.Close()
	if err := <-failures; err != nil {
		t.Error(err)
	}
}
