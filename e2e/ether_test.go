package e2e

import (
	"encoding/hex"
	"math/big"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/keelhaul/keelhaul/e2e/harness"
	"github.com/keelhaul/keelhaul/internal/core/payments"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/testing/devnet"
)

// On a network where only Alice starts with ether, a chain joins, the record is lost, and a chain leaves.
// Guarantees: G51.
func TestAPublicNetworkNeitherMakesNorLosesEther(t *testing.T) {
	t.Parallel()
	const ferrow, quay = 0, 1
	dir, port := harness.Reserve(t)
	n, alice := harness.ByHand(t, dir), new(gateway).newAccount()
	network := initOnLoopback(t, nil, devnet.ConfigDir(dir), port,
		"--chain", "ferrow:7001:500", "--chain", "quay:7002:500", "--alloc", alice.address.Hex()+"=100")
	n.Start()
	g, member := connect(t, network.Of(config.Gateway)[0].URL()), network.Of(config.Settlement)[0].URL()
	alice.gateway = g
	key, backup := hex.EncodeToString(crypto.FromECDSA(alice.key)), filepath.Join(t.TempDir(), "backup")
	inLedger := func(a common.Address) *big.Int {
		return call[*hexutil.Big](t, member, "keelhaul_getBalance", a).ToInt()
	}
	onSkerry := func() string {
		return call[*hexutil.Big](t, g.url+"/chain/skerry", "eth_getBalance", alice.address, "latest").ToInt().String()
	}

	toVault := alice.peekTx(ferrow, func(tx *types.DynamicFeeTx) { tx.To = &payments.DepositVault })
	g.refuses(t, bundle(alice.peekTx(quay), toVault), refusal.Unsupported.Code(), "unsupported")
	raw, _ := toVault.MarshalBinary()
	for _, method := range []string{"eth_sendRawTransaction", "eth_sendRawTransactionSync"} {
		err := jsonrpc.Call(t.Context(), g.chainURL(ferrow), nil, method, hexutil.Bytes(raw))
		check(t, expect(err != nil && strings.Contains(err.Error(), "deposit vault"), "%s answers %v", method, err))
	}

	succeeds(t, n.Args("backup --out", backup)...)
	fails(t, "needs a surety", n.Args("admin set-chain quay --fee-recipient", alice.address.Hex())...)
	succeeds(t, n.Args("collateral deposit 30 --surety quay --from ferrow --key", key)...)
	n.Stop(n.Running()...)
	next := filepath.Join(t.TempDir(), "next")
	succeeds(t, n.Args("recover apply --successor --lose-chain-blocks --out", next, backup, devnet.DataDir(dir, "ferrow"))...)
	n.MoveTo(next)
	n.Start()
	succeeds(t, n.Args("admin set-chain quay --fee-recipient", alice.address.Hex())...)

	succeeds(t, n.Args("admin add-chain skerry --chain-id 7007 --slot-ms 500 --host 127.0.0.1",
		"--http-port", strconv.Itoa(port+48), "--peer-port", strconv.Itoa(port+98))...)
	n.Stop("quay")
	fails(t, "add --backup DIR", n.Args("admin remove-chain quay")...)
	fails(t, "100 ether on quay would be lost", n.Args("admin remove-chain quay --no-backup")...)
	n.Start()
	equal(t, "Alice's ether on a new chain", onSkerry(), "0")
	g = connect(t, g.url)
	gift := alice.nextTx(quay)
	g.promise(t, bundle(gift))
	fails(t, "is not empty", n.Args("admin remove-chain quay --backup", devnet.DataDir(n.Dir, ""))...)
	afterQuay := filepath.Join(t.TempDir(), "backup")
	succeeds(t, n.Args("admin remove-chain quay --backup", afterQuay)...)
	check(t, expect(strings.Contains(n.Run("recover inspect", afterQuay), "record: blocks"), "remove-chain has made no backup"))
	defer func() {
		kept, _ := filepath.Glob(filepath.Join(devnet.DataDir(next, "*"), "copies", "quay"))
		check(t, expect(len(kept) > 0, "no member has kept the blocks of the removed chain"))
	}()
	equal(t, "what the gift's recipient has in the ledger", inLedger(*gift.To()).String(), "1")
	sum := new(big.Int).Add(inLedger(alice.address), inLedger(network.Genesis.Operator))
	equal(t, "Quay's ether and its surety", sum.Add(sum, gift.Value()).String(), ether(130).String())
	succeeds(t, "payout", "--chain", "skerry", "--amount", "120", "--key", key, "--url", g.url, "--wait")
	equal(t, "what Alice has paid out", onSkerry(), ether(120).String())

	withdraw := func(args ...string) []string {
		return append([]string{"withdraw", "--chain", "skerry", "--key", key, "--url", g.url}, args...)
	}
	before := inLedger(alice.address)
	fails(t, "can withdraw only 120", withdraw("121")...)
	fails(t, "insufficient_funds", withdraw("120")...) // The fee comes on top.
	printed := succeeds(t, withdraw("7")...)
	_, receipt, _ := strings.Cut(printed, "verdict --wait:\n")
	receipt, _, _ = strings.Cut(receipt, "\n")
	saved := filepath.Join(t.TempDir(), "receipt.json")
	check(t, os.WriteFile(saved, []byte(receipt), 0o600))
	succeeds(t, "verdict", "--wait", saved, "--url", g.url)
	succeeds(t, withdraw("7", "--nonce", "0", "--wait")...)
	succeeds(t, withdraw("7", "--nonce", "0", "--json")...)
	fails(t, "this withdrawal was not made", withdraw("8", "--nonce", "0")...)
	succeeds(t, withdraw("1", "--wait")...)
	equal(t, "what Alice has withdrawn", new(big.Int).Sub(inLedger(alice.address), before).String(), ether(8).String())

	// With a surety, no more than that leaves without the operator.
	succeeds(t, n.Args("collateral deposit 2 --surety skerry --from ferrow --key", key)...)
	succeeds(t, withdraw("5")...)
	harness.Eventually(t, "status names the rest", func() error {
		output, _ := exec.CommandContext(t.Context(), harness.Binary, n.Args("status")...).CombinedOutput()
		return expect(strings.Contains(string(output), "withdrawals of 3 ether wait at the cap of skerry"), "%s", output)
	})
	shown := succeeds(t, n.Args("collateral allow-withdrawals 0 --from skerry")...)
	check(t, expect(strings.Contains(shown, "3 ether wait at the cap, of the withdrawal"), "the command shows %s", shown))
	equal(t, "what Alice has withdrawn up to the cap", new(big.Int).Sub(inLedger(alice.address), before).String(), ether(10).String())
	succeeds(t, n.Args("collateral allow-withdrawals 4 --from skerry")...)
	succeeds(t, withdraw("5", "--nonce", "2", "--wait")...)
	harness.Eventually(t, "the new cap pays the rest", func() error {
		withdrawn := new(big.Int).Sub(inLedger(alice.address), before)
		return expect(withdrawn.Cmp(ether(13)) == 0, "Alice has withdrawn %v wei", withdrawn)
	})
}

// Quay leaves after the last backup, and Alice pays a part of her balance there out to Ferrow. Then the record is lost. Ferrow's
// disk has the whole removal. Without that disk, Quay has never left.
//
// Guarantees: G51.
func TestARemovalOutlivesTheRecordWhollyOrNotAtAll(t *testing.T) {
	t.Parallel()
	dir, port := harness.Reserve(t)
	n, alice := harness.ByHand(t, dir), new(gateway).newAccount()
	network := initOnLoopback(t, nil, devnet.ConfigDir(dir), port,
		"--chain", "ferrow:7001:500", "--chain", "quay:7002:500", "--alloc", alice.address.Hex()+"=100")
	url, member := network.Of(config.Gateway)[0].URL(), network.Of(config.Settlement)[0].URL()
	key, backup := hex.EncodeToString(crypto.FromECDSA(alice.key)), filepath.Join(t.TempDir(), "backup")
	wantEther := func(inLedger, onFerrow int64) {
		t.Helper()
		equal(t, "Alice's ether in the ledger", call[*hexutil.Big](t, member, "keelhaul_getBalance", alice.address).ToInt().String(),
			ether(inLedger).String())
		equal(t, "Alice's ether on Ferrow", call[*hexutil.Big](t, url+"/chain/ferrow", "eth_getBalance", alice.address, "latest").ToInt().String(),
			ether(onFerrow).String())
	}
	n.Start()
	n.Run("backup --out", backup)
	n.Run("admin remove-chain quay --no-backup")
	n.Stop("quay")
	succeeds(t, "payout", "--chain", "ferrow", "--amount", "60", "--key", key, "--url", url, "--wait")
	n.Stop(n.Running()...)
	whole, none := filepath.Join(t.TempDir(), "whole"), filepath.Join(t.TempDir(), "none")
	n.Run("recover apply --successor --lose-chain-blocks --out", whole, backup, devnet.DataDir(dir, "ferrow"))
	n.Run("recover apply --successor --lose-chain-blocks --out", none, backup)

	n.MoveTo(whole)
	n.Start()
	wantEther(40, 160)
	fails(t, "was removed", n.Args("admin remove-chain quay")...)
	n.Stop(n.Running()...)

	n.MoveTo(none)
	n.Start()
	wantEther(0, 100)
	n.Run("admin remove-chain quay --no-backup")
	wantEther(100, 100)
}
