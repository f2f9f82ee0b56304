package main

import (
	"context"
	"fmt"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"

	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/record"
)

func TestARepeatedOperatorTxIsTheSameTransaction(t *testing.T) {
	var sent sync.Map
	member := httptest.NewServer(jsonrpc.Handler(jsonrpc.Methods{
		"keelhaul_collateral": func(context.Context, jsonrpc.Params) (any, error) { return struct{}{}, nil },
		"keelhaul_move": func(_ context.Context, p jsonrpc.Params) (any, error) {
			sent.Store(string(p[0]), true)
			return nil, refusal.OutcomeUnknown
		},
	}))
	defer member.Close()
	dir, host := t.TempDir(), []string{"127.0.0.2"}
	create := initCmd{Dir: dir, Gateways: host, Sequencers: host, Chains: host, Settlement: host, Oracles: host}
	create.Port = 8545
	if err := create.Run(t.Context()); err != nil {
		t.Fatal(err)
	}
	err := config.EditTopology(dir, func(n *config.Network) error {
		for i := range n.Nodes {
			if n.Nodes[i].Role == config.Settlement {
				n.Nodes[i].HTTP = member.Listener.Addr().String()
			}
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}

	flags := operatorTxFlags{settlementFlags: settlementFlags{configFlags{Config: dir}}}
	failure := fmt.Sprint(flags.send(t.Context(), &record.OperatorTx{Kind: record.DepositEscrow}))
	_, advice, _ := strings.Cut(failure, "repeat this command with ")
	flags.Nonce = new(uint64)
	if _, err := fmt.Sscanf(advice, "--nonce %d --tag %d", flags.Nonce, &flags.Tag); err != nil {
		t.Fatalf("%v: %s", err, failure)
	}
	_ = flags.send(t.Context(), &record.OperatorTx{Kind: record.DepositEscrow})
	different := 0
	for range sent.Range {
		different++
	}
	if different != 1 {
		t.Fatalf("the command and its repeat sent %d different transactions", different)
	}
}
