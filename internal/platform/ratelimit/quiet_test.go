package ratelimit

import (
	"testing"

	"github.com/keelhaul/keelhaul/internal/platform/config"
)

func TestAFloodLeavesQuietConnectionsASmallOverdraft(t *testing.T) {
	guard, address := NewGatewayGuard(config.DefaultLimits(), nil), new(principal)
	connect := func() *Client { return &Client{guard: guard, conn: new(conn), principal: address, rate: 20} }
	flood := connect()
	for range 1000 {
		flood.Charge(1)
	}
	flood.Overdraw(1_000_000)
	if flood.Overdraw(1) {
		t.Error("the flood goes beyond the overdraft")
	}
	if !connect().Overdraw(1000) {
		t.Error("a wallet on another connection is refused")
	}
	if connect().Overdraw(1) {
		t.Error("new connections escape the limit")
	}
}
