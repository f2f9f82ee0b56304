// Package wallet tests /chain/NAME on a running network, as wallets see it.
package wallet

import (
	"bytes"
	"context"
	"os/exec"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/keelhaul/keelhaul/e2e/harness"
	"github.com/keelhaul/keelhaul/internal/devnet"
)

func TestMain(m *testing.M) { harness.Main(m) }

func TestUnchangedLibrariesSendAndGetTheirReceipts(t *testing.T) {
	if _, err := exec.LookPath("npm"); err != nil {
		t.Skip("viem, ethers and cast come from npm; install Node.js and npm to run this test")
	}
	run(t, "npm", "ci", "--ignore-scripts", "--no-audit", "--no-fund", "--prefer-offline")
	network := harness.Start(t, devnet.Options{})

	const cast = "node_modules/.bin/cast"
	for name, send := range map[string]func(t *testing.T, url, key string) (hash string){
		"viem": func(t *testing.T, url, key string) string {
			return run(t, "node", "viem.js", url, key, recipient.Hex())
		},
		"ethers": func(t *testing.T, url, key string) string {
			return run(t, "node", "ethers.js", url, key, recipient.Hex())
		},
		"cast": func(t *testing.T, url, key string) string {
			receipt := run(t, cast, "send", "--rpc-url", url, "--private-key", key, "--value", "1000", "--poll-interval", "1", recipient.Hex())
			_, rest, _ := strings.Cut(receipt, "transactionHash")
			hash := strings.Fields(rest + " none")[0]
			block := run(t, cast, "tx", "--rpc-url", url, hash, "blockNumber")
			if full := run(t, cast, "block", "--rpc-url", url, "--full", block); !strings.Contains(full, hash) {
				t.Errorf("block %s lacks %s:\n%s", block, hash, full)
			}
			return hash
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			u := newUser(t, network)
			hash := common.HexToHash(send(t, u.url, hexutil.Encode(crypto.FromECDSA(u.key))))
			var tx struct{ From, To common.Address }
			if err := u.call(&tx, "eth_getTransactionByHash", hash); err != nil || tx.From != u.address || tx.To != recipient {
				t.Fatalf("transaction %s is %+v: %v", hash, tx, err)
			}
		})
	}
}

func run(t *testing.T, name string, args ...string) string {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 3*harness.Patience)
	defer cancel()
	var stderr bytes.Buffer
	command := exec.CommandContext(ctx, name, args...)
	command.Stderr = &stderr
	stdout, err := command.Output()
	if err != nil {
		t.Fatalf("%s %s: %v\n%s%s", name, args[0], err, stdout, &stderr)
	}
	return strings.TrimSpace(string(stdout))
}
