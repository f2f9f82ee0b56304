package wallet

import (
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/keelhaul/keelhaul/e2e/harness"
)

// unchangedLibraries sends a transfer with each of viem, ethers and cast, which are given only the URL (G43).
func unchangedLibraries(t *testing.T, network *harness.Network) {
	const cast = "node_modules/.bin/cast"
	for name, send := range map[string]func(t *testing.T, url, key string) (hash string){
		"viem": func(t *testing.T, url, key string) string {
			return run(t, "node", "e2e/wallet/viem.js", url, key, recipient.Hex())
		},
		"ethers": func(t *testing.T, url, key string) string {
			return run(t, "node", "e2e/wallet/ethers.js", url, key, recipient.Hex())
		},
		"cast": func(t *testing.T, url, key string) string {
			receipt := run(t, cast, "send", "--rpc-url", url, "--private-key", key, "--value", "1000",
				"--poll-interval", "1", recipient.Hex())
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
			err := u.call(&tx, "eth_getTransactionByHash", hash)
			if err != nil || tx.From != u.address || tx.To != recipient {
				t.Fatalf("transaction %s is %+v: %v", hash, tx, err)
			}
		})
	}
}
