package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/alecthomas/kong"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/core/ethtx/txtest"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
	"github.com/keelhaul/keelhaul/internal/record/rules/rulestest"
)

// ferrowOnly returns the result of keelhaul_network for a network of one chain.
func ferrowOnly() map[string]any {
	return map[string]any{"slotMs": "0x7d0", "settlementBlockMs": "0x3e8", "chains": []any{map[string]any{"name": "ferrow", "chainId": "0x1"}}}
}

// runAgainst runs a command against a gateway that has these methods, and keelhaul_network.
func runAgainst(t *testing.T, methods jsonrpc.Methods, arguments string) error {
	methods["keelhaul_network"] = func(context.Context, jsonrpc.Params) (any, error) { return ferrowOnly(), nil }
	gateway := httptest.NewServer(jsonrpc.Handler(methods))
	defer gateway.Close()
	var commands struct {
		Results     resultsCmd     `cmd:""`
		Sequenced   sequencedCmd   `cmd:""`
		ReportSplit reportSplitCmd `cmd:""`
	}
	parsed, err := kong.Must(&commands, kong.BindTo(t.Context(), (*context.Context)(nil))).Parse(strings.Fields(arguments + " --url " + gateway.URL))
	if err != nil {
		t.Fatal(err)
	}
	return parsed.Run()
}

func TestAStreamFromZeroBeginsWithTheFirst(t *testing.T) {
	for arguments, want := range map[string]string{"results ferrow --from-block 0": `"fromBlock":"0x1"`, "sequenced --from 0": `"from":"0x1"`} {
		err := runAgainst(t, jsonrpc.Methods{"keelhaul_subscribe": func(_ context.Context, p jsonrpc.Params) (any, error) {
			return nil, refusal.UnknownChain.Because("%s", p[1])
		}}, arguments)
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s ends in %v", arguments, err)
		}
	}
}

func TestReportSplitTakesTheTermsThatSendPrints(t *testing.T) {
	terms := client.Options{MaxBlocksAhead: 2, Blocks: []client.BlockRange{{ChainID: 1, Min: 5, Max: 6}}}
	included := func(context.Context, jsonrpc.Params) (any, error) { return map[string]any{"blockNumber": "0x5"}, nil }
	methods := jsonrpc.Methods{"eth_getTransactionReceipt": included, "keelhaul_reportSplit": included}
	command := fmt.Sprintf("report-split --tx %#x", mustEncode(txtest.Transfer(1, 0)))
	if err := runAgainst(t, methods, command+flagsFor(oneChain, terms)); err != nil {
		t.Error(err)
	}
	if err := runAgainst(t, methods, command+" --max-blocks-ahead 2"); err == nil || !strings.Contains(err.Error(), "--block") {
		t.Errorf("relative terms give %v", err)
	}
}

func TestVerifyFailsIfOnlyANewerNetworkCanTell(t *testing.T) {
	game := rulestest.SmallGame(t)
	saved := ferrowOnly()
	saved["domain"], saved["signers"] = game.Config.Domain(), game.Config.Signers
	write := func(name string, value any) string {
		text, err := json.Marshal(value)
		path := filepath.Join(t.TempDir(), name)
		rulestest.Must(t, err)
		rulestest.Must(t, os.WriteFile(path, text, 0o600))
		return path
	}
	for deadline, want := range map[uint64]error{30: nil, 9000: errNeedsNewerNetwork} {
		c := verifyCmd{Network: write("network", saved)}
		receipt := game.Receipt(game.Promise(1, deadline, game.Leg(rulestest.Ferrow, 1, 0, 1)), rulestest.SignerKey)
		c.Receipt, _ = os.Open(write("receipt", receipt))
		if err := c.Run(t.Context()); err != want {
			t.Errorf("the deadline %d gives %v", deadline, err)
		}
	}
}

func TestTheAdviceOnAURLIsNotTakenForASecret(t *testing.T) {
	_, advice := rpcclient.ParseURL("nonsense")
	var shown bytes.Buffer
	if fmt.Fprint(withoutURLSecrets{&shown}, advice); shown.String() != advice.Error() {
		t.Error(&shown)
	}
}
