package wallet

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/keelhaul/keelhaul/e2e/harness"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/promise"
)

// commands runs the user's commands: send, verify, verdict and claim. It ends by claiming a hidden promise (G7, G37).
func commands(t *testing.T, network *harness.Network) {
	const succeeds, fails = true, false
	keelhaul := func(ok bool, pattern, input string, args ...string) string {
		t.Helper()
		out, err := tryRun(t, input, harness.Binary, args...)
		if (err == nil) != ok || !regexp.MustCompile("(?s)"+pattern).MatchString(out) {
			t.Fatalf("keelhaul %v should print %s, and printed (%v):\n%s", args, pattern, err, out)
		}
		return out
	}
	gateway := "--url=" + network.Gateway(0)
	member := "--url=" + network.Config.Of(config.Settlement)[1].URL()
	saved := filepath.Join(t.TempDir(), "receipt.json")
	rules := filepath.Join(t.TempDir(), "network.json")
	u := newUser(t, network)
	first, second := u.transfer(0, 0).String(), u.transfer(0, 1).String()

	receipt := keelhaul(succeeds, `^{"promise":.*}$`, "", "send", gateway, "--tx", first, "--json")
	keelhaul(succeeds, "ferrow +block.*quay +block.*"+u.address.Hex()+" is paid 0.00005068 ether.*is honored", "",
		"send", "--dir", network.Dir, "ferrow", "quay",
		"--key", hexutil.Encode(crypto.FromECDSA(u.key)), "--to", recipient.Hex(),
		"--value", "0.5", "--data", "0x01", "--out", saved, "--wait")
	keelhaul(succeeds, "receipt is verified.*ferrow", "", "send", gateway)
	keelhaul(fails, "none of .ferrow", "", "send", gateway, "atlantis")
	keelhaul(fails, "nonce_too_low", "", "send", gateway, "--tx", second)

	var slots []struct{ OpenBlock hexutil.Uint64 }
	must(t, jsonrpc.Call(t.Context(), network.Gateway(0), &slots, "keelhaul_slots"))
	later := promise.BlockNumber(slots[0].OpenBlock) + 2
	var waited promise.Receipt
	must(t, json.Unmarshal([]byte(keelhaul(succeeds, "promise", "", "send", gateway, "--json",
		"--block", fmt.Sprintf("ferrow=%d..", later), "--expires-in", "1m")), &waited))
	if got := waited.Promise.Legs[0].BlockNumber; got < later {
		t.Errorf("send asked for block %d or later, and got %d", later, got)
	}
	keelhaul(fails, "expired", "", "send", gateway, "--block", "ferrow=1")
	keelhaul(fails, "expired", "", "send", gateway, "--expires-at", "1000")
	keelhaul(fails, "penalty_too_low.*--tip 0.9$", "", "send", gateway, "--tip", "0.1", "--min-penalty", "0.00021")
	keelhaul(succeeds, "is paid 0.00021 ether", "", "send", gateway, "--tip", "0.9", "--min-penalty", "0.00021")

	toPool := []string{"send", gateway, "--to", newUser(t, network).address.Hex(), "--max-gas-price"}
	harness.Eventually(t, "a transfer meets a recipient in demand", func() error {
		_, err := tryRun(t, "", harness.Binary,
			slices.Concat(toPool, []string{"5", "--no-bind"}, slices.Repeat([]string{"otterby"}, 12))...)
		out, _ := tryRun(t, "", harness.Binary, append(toPool, "0.1", "otterby")...)
		if !regexp.MustCompile("(?s)underpriced.*raise --max-gas-price").MatchString(out) {
			return errors.Join(err, errors.New(out)) // The two requests may have got different blocks.
		}
		return nil
	})
	keelhaul(succeeds, "receipt is verified.*otterby", "", append(toPool, "5", "otterby")...)

	var described json.RawMessage
	must(t, jsonrpc.Call(t.Context(), network.Gateway(0), &described, "keelhaul_network"))
	must(t, os.WriteFile(rules, described, 0o600))
	keelhaul(succeeds, "is valid.*quay", "", "verify", gateway, saved)
	keelhaul(succeeds, `"valid":true`, receipt, "verify", "--url=http://127.0.0.1:0", "--network", rules, "--tx", first,
		"--json")
	keelhaul(fails, `another request.*"valid":false`, receipt, "verify", "--network", rules, "--tx", second, "--json")
	keelhaul(fails, "should hold a receipt", "{}", "verify", "--network", rules)
	keelhaul(succeeds, `^{"missedLegs":\[\],"paid":"0","settlementBlock":\d+,"status":"honored"}$`, receipt, "verdict",
		gateway, "--wait", "--json")

	hidden := new(promise.Receipt)
	must(t, json.Unmarshal([]byte(receipt), hidden))
	hidden.Promise.Legs[0].TxHash[0]++
	hidden.Batch.Root, hidden.Proof = hidden.Promise.Hash(), nil
	keelhaul(fails, "not signed by a signer", string(hidden.AppendJSON(nil)), "verify", gateway)
	keelhaul(fails, "invalid_receipt", string(hidden.AppendJSON(nil)), "claim", gateway)
	signer, err := network.Config.SigningKey(network.Config.Names(config.Sequencer)[0])
	must(t, err)
	hidden.Signature, err = network.Config.Genesis.Domain().Sign(hidden.Batch, signer)
	must(t, err)
	receipt = string(hidden.AppendJSON(nil))
	keelhaul(succeeds, "is unknown.*keelhaul claim", receipt, "verdict", member)
	keelhaul(succeeds, "is in the record", receipt, "claim", member)
	keelhaul(succeeds, `^{"promiseHash":"`+hidden.Promise.Hash().Hex()+`"}$`, receipt, "claim", member, "--json")
	keelhaul(succeeds, `is broken: legs \[0\] missed.* was paid 0.00021 ether`, receipt, "verdict", member, "--wait")
}
