package wallet

import (
	"bufio"
	"errors"
	"fmt"
	"math/big"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/e2e/harness"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/testing/devnet"
)

// runOffline runs an operator's command, and has keelhaul key sign answer each of its requests. It returns how many those were.
func runOffline(t *testing.T, keyFile string, args ...string) (signed int, err error) {
	cmd := harness.Command(t, append([]string{harness.Binary}, args...)...)
	answers, errOfInput := cmd.StdinPipe()
	requests, errOfOutput := cmd.StderrPipe()
	must(t, errors.Join(errOfInput, errOfOutput, cmd.Start()))
	var printed strings.Builder
	for lines := bufio.NewScanner(requests); lines.Scan(); {
		if printed.WriteString(lines.Text()); strings.HasPrefix(lines.Text(), "{") {
			signature, err := tryRun(t, lines.Text(), harness.Binary, "key", "sign", keyFile)
			must(t, err)
			fmt.Fprintln(answers, strings.TrimSpace(signature))
			signed++
		}
	}
	if err := cmd.Wait(); err != nil {
		return signed, fmt.Errorf("%w: %s", err, &printed)
	}
	return signed, nil
}

// The operator's key goes from a file to a remote signer, to another file, and offline. Then all disks are lost.
// Guarantees: G39.
func TestTheOperatorsKeyIsReplacedAndStaysSoInASuccessor(t *testing.T) {
	t.Parallel()
	harness.InstallNodeModules(t, root)
	dir, port := harness.Reserve(t)
	alice, scratch := crypto.ToECDSAUnsafe(crypto.Keccak256([]byte("alice"))), t.TempDir()
	harness.Succeeds(t, harness.Binary, strings.Fields(fmt.Sprintf("init --dir %s --port %d --gateways %[3]s --sequencers %[3]s --chains %[3]s "+
		"--settlement %[3]s --oracles %[3]s --chain ferrow:7001:500 --alloc %s=100",
		devnet.ConfigDir(dir), port, devnet.Loopback, crypto.PubkeyToAddress(alice.PublicKey)))...)
	n := harness.ByHand(t, dir)
	n.Start()
	gateway, addressIn := n.Config().Of(config.Gateway)[0].URL(), regexp.MustCompile(`0x\w{40}`).FindString
	backup, offlineKey, wrongKey := filepath.Join(scratch, "backup"), filepath.Join(scratch, "key"), filepath.Join(scratch, "wrong")
	n.Run("backup --out", backup)
	run(t, "env", "KEELHAUL="+harness.Binary, "CONFIG="+devnet.ConfigDir(dir), "GATEWAY="+gateway,
		"NEXT_OPERATOR="+addressIn(n.Run("key operator")), "node", "--test", "contracts/test/keys.test.js")

	offline := addressIn(harness.Succeeds(t, harness.Binary, "key", "operator", "--out", offlineKey))
	harness.Succeeds(t, harness.Binary, "key", "operator", "--out", wrongKey)
	signsOffline := func(signatures int, words ...string) {
		t.Helper()
		if signed, err := runOffline(t, offlineKey, n.Args(words...)...); err != nil || signed != signatures {
			t.Fatalf("%v has asked for %d signatures: %v", words, signed, err)
		}
	}
	if _, err := runOffline(t, wrongKey, n.Args("admin set-operator", offline, "--signer offline")...); !strings.Contains(fmt.Sprint(err), "not the signature") {
		t.Fatalf("with another key, set-operator ends in %v", err)
	}
	signsOffline(1, "admin set-operator", offline, "--signer offline")
	signsOffline(0, "admin set-operator", offline)
	signsOffline(1, "collateral withdraw 1")

	c, err := client.Dial(t.Context(), gateway)
	must(t, err)
	harness.Eventually(t, "the new operator gets the fees", func() error {
		_, err := c.Pipeline(t.Context(), alice).Send(client.Options{}, client.Call{Chain: "ferrow", To: common.HexToAddress("0xb0b")}).Wait()
		fees, errOfFees := c.ChainBalance(t.Context(), "ferrow", common.HexToAddress(offline))
		if err = errors.Join(err, errOfFees); err == nil && fees.Sign() == 0 {
			err = errors.New("it has none")
		}
		return err
	})
	n.Stop("ferrow") // It replays blocks that pay the new operator.
	n.Start()

	key, err := config.ReadKeyFile(offlineKey)
	must(t, err)
	var w client.Withdrawal
	harness.Eventually(t, "the operator withdraws a wei of its fees", func() error {
		_, err := c.Pipeline(t.Context(), alice).Send(client.Options{}, client.Call{Chain: "ferrow", To: c.Network().Operator, Value: big.NewInt(1e16)}).Wait()
		if err == nil {
			w, err = c.Withdraw(t.Context(), key, client.WithdrawOptions{Chain: "ferrow", Amount: big.NewInt(1), Nonce: new(uint64)})
		}
		return err
	})
	_, err = c.WaitForWithdrawal(t.Context(), w)
	must(t, err)
	signsOffline(1, "collateral payout --chain ferrow")

	n.Kill("sequencer-1")
	must(t, os.RemoveAll(devnet.DataDir(dir, "sequencer-1")))
	n.StartWithout()
	signsOffline(1, "admin override --accept-lost-promises")

	n.Kill(n.Running()...)
	next := filepath.Join(scratch, "next")
	n.Run("recover apply --successor --lose-chain-blocks --out", next, backup)
	n.MoveTo(next)
	n.StartWithout()
	harness.Eventually(t, "the successor answers", func() (err error) {
		c, err = client.Dial(t.Context(), gateway)
		return err
	})
	signsOffline(1, "collateral withdraw 1")
}
