package entrances

import (
	"testing"

	"github.com/keelhaul/keelhaul/e2e/harness"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/testing/devnet"
)

func TestALocalNetworkStartsWithinALowRate(t *testing.T) {
	network := harness.Start(t, devnet.Options{Gateways: 1, Tuning: func(u *config.Tuning) { u.Limits.AddressRate = 60 }})
	harness.Must(t, jsonrpc.Call(t.Context(), network.Gateway(0), nil, "keelhaul_slots"))
}
