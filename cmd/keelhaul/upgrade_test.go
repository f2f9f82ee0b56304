package main

import (
	"context"
	"crypto/sha256"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/rules/rulestest"
	"github.com/keelhaul/keelhaul/internal/record/transit"
)

func TestAnUpgradeWaitsWhileAClaimMayRepeatAnAdvance(t *testing.T) {
	debtor := &transit.Account{Address: rulestest.Bob, Advance: uint256.Int{9e18}}
	file := (&record.Inheritance{Transit: &transit.Transit{Accounts: []*transit.Account{debtor}}}).Encode()
	g := rulestest.SmallGenesis()
	g.Succession = &genesis.Succession{ClaimsUntil: 100, InheritanceHash: sha256.Sum256(file)}
	dir := t.TempDir()
	rulestest.Must(t, os.WriteFile(filepath.Join(dir, config.InheritanceFile), file, 0o600))
	for now, isRefused := range map[[2]hexutil.Uint64]bool{{100, 2e18}: true, {101, 2e18}: false, {100, 0}: false} {
		server := httptest.NewServer(jsonrpc.Handler(jsonrpc.Methods{
			"keelhaul_getPayouts": func(context.Context, jsonrpc.Params) (any, error) {
				return map[string]any{"settlementBlock": now[0], "advance": now[1]}, nil
			},
		}))
		defer server.Close()
		members := jsonrpc.NewHedgedCaller(time.Minute, func() []string { return []string{server.URL} })
		err := (&settlementClient{Network: &config.Network{Dir: dir, Genesis: g}, members: members}).checkAdvances(t.Context())
		if (err != nil) != isRefused || isRefused && !strings.Contains(err.Error(), "up to 2 ether") {
			t.Errorf("at block %d, with an advance of %d wei: %v", now[0], now[1], err)
		}
	}
}
