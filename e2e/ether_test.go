package e2e

import (
	"encoding/hex"
	"errors"
	"math/big"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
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

// handStarted is a network whose nodes a test starts one by one, as an operator would.
type handStarted struct {
	t       *testing.T
	dir     string
	running map[string]*exec.Cmd
}

func (n *handStarted) network() *config.Network {
	network, err := config.Load(devnet.ConfigDir(n.dir))
	check(n.t, err)
	return network
}

// start starts each node that does not run, and waits until all are ready.
func (n *handStarted) start() {
	check(n.t, os.MkdirAll(filepath.Dir(devnet.LogFile(n.dir, "any")), 0o755))
	for _, node := range n.network().Nodes {
		if n.running[node.Name] == nil {
			log, err := os.OpenFile(devnet.LogFile(n.dir, node.Name), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
			check(n.t, err)
			cmd := keelhaul(n.t, devnet.NodeArgs(node, devnet.ConfigDir(n.dir), devnet.DataDir(n.dir, node.Name))...)
			cmd.Stdout, cmd.Stderr, n.running[node.Name] = log, log, cmd
			check(n.t, errors.Join(cmd.Start(), log.Close()))
		}
	}
	succeeds(n.t, n.args("status --wait", harness.Timeout.String())...)
}

func (n *handStarted) stop(name string) {
	check(n.t, errors.Join(n.running[name].Process.Signal(syscall.SIGTERM), n.running[name].Wait()))
	delete(n.running, name)
}

// args returns the arguments of an operator's command.
func (n *handStarted) args(words ...string) []string {
	return append(strings.Fields(strings.Join(words, " ")), "--config", devnet.ConfigDir(n.dir))
}

// On a network where only Alice starts with ether, a chain joins, the record is lost, and a chain leaves.
func TestAPublicNetworkNeitherMakesNorLosesEther(t *testing.T) {
	t.Parallel()
	const ferrow, quay = 0, 1
	dir, port := harness.Reserve(t)
	n, alice := &handStarted{t, dir, map[string]*exec.Cmd{}}, new(gateway).newAccount()
	network := initOnLoopback(t, nil, devnet.ConfigDir(dir), port,
		"--chain", "ferrow:7001:500", "--chain", "quay:7002:500", "--alloc", alice.address.Hex()+"=100")
	n.start()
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

	succeeds(t, n.args("backup --out", backup)...)
	fails(t, "needs a surety", n.args("admin set-chain quay --fee-recipient", alice.address.Hex())...)
	succeeds(t, n.args("collateral deposit 30 --surety quay --from ferrow --key", key)...)
	for name := range n.running {
		n.stop(name)
	}
	next := filepath.Join(t.TempDir(), "next")
	succeeds(t, n.args("recover apply --successor --lose-chain-blocks --out", next, backup, devnet.DataDir(dir, "ferrow"))...)
	n.dir = next
	n.start()
	succeeds(t, n.args("admin set-chain quay --fee-recipient", alice.address.Hex())...)

	succeeds(t, n.args("admin add-chain skerry --chain-id 7007 --slot-ms 500 --host 127.0.0.1",
		"--http-port", strconv.Itoa(port+48), "--peer-port", strconv.Itoa(port+98))...)
	n.stop("quay")
	fails(t, "100 ether on quay would be lost", n.args("admin remove-chain quay")...)
	n.start()
	equal(t, "Alice's ether on a new chain", onSkerry(), "0")
	g = connect(t, g.url)
	gift := alice.nextTx(quay)
	g.promise(t, bundle(gift))
	succeeds(t, n.args("admin remove-chain quay")...)
	defer func() {
		kept, _ := filepath.Glob(filepath.Join(devnet.DataDir(next, "*"), "copies", "quay"))
		check(t, expect(len(kept) > 0, "no member has kept the blocks of the removed chain"))
	}()
	equal(t, "what the gift's recipient has in the ledger", inLedger(*gift.To()).String(), "1")
	sum := new(big.Int).Add(inLedger(alice.address), inLedger(network.Genesis.Operator))
	equal(t, "Quay's ether and its surety", sum.Add(sum, gift.Value()).String(), ether(130).String())
	succeeds(t, "payout", "--chain", "skerry", "--amount", "120", "--key", key, "--url", g.url, "--wait")
	equal(t, "what Alice has paid out", onSkerry(), ether(120).String())
}
