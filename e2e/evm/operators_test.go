package evm

import (
	"bytes"
	"encoding/json"
	"errors"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/e2e/harness"
	"github.com/keelhaul/keelhaul/internal/chain/geth"
	"github.com/keelhaul/keelhaul/internal/ops/dashboard"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/testing/devnet"
	"github.com/keelhaul/keelhaul/promise"
)

func theDashboardsSwapGetsPromises(t *testing.T, network *harness.Network) {
	for range 2 {
		response, err := http.Post(network.Gateway(0)+dashboard.Path+"/controls/swap/quay", "", nil)
		must(t, err)
		var txs []string
		must(t, errors.Join(json.NewDecoder(response.Body).Decode(&txs), response.Body.Close()))
		var receipt promise.Receipt
		must(t, jsonrpc.Call(t.Context(), network.Gateway(0), &receipt, "keelhaul_promise", map[string]any{"txs": txs}))
		if len(receipt.Promise.Legs) != 2 {
			t.Fatalf("the swap got %+v", receipt.Promise)
		}
	}
}

// aPackedHostRunsGeth unpacks a host's tar file, and runs the command of its engine's unit there.
func aPackedHostRunsGeth(t *testing.T) {
	port, release, err := devnet.ReservePorts()
	must(t, err)
	t.Cleanup(release)
	net, root := t.TempDir(), t.TempDir()
	const host, three = "127.0.0.1", "127.0.0.1,127.0.0.1,127.0.0.1"
	// The engine listens 100 ports above its node.
	run(t, harness.Binary, "init", "--dir", net, "--evm", "quay", "--port", strconv.Itoa(port-100),
		"--gateways", host, "--sequencers", three, "--chains", host, "--settlement", three, "--oracles", host)
	run(t, "bash", "-o", "pipefail", "-c", `"$0" pack --config "$1" 127.0.0.1 | tar -xC "$2"`, harness.Binary, net, root)
	commandOf := func(instance string) []string {
		_, err := os.Stat(filepath.Join(root, "etc/systemd/system/keelhaul.target.wants/keelhaul@"+instance+".service"))
		must(t, err)
		text, err := os.ReadFile(filepath.Join(root, "etc/systemd/system/keelhaul@"+instance+".service.d/engine.conf"))
		must(t, err)
		line := text[bytes.LastIndexByte(text, '=')+1:]
		return strings.Fields(strings.ReplaceAll(" "+string(line), " /", " "+root+"/"))
	}
	args, nodeArgs := commandOf("quay.engine"), commandOf("quay")
	engine := exec.CommandContext(t.Context(), args[0], args[1:]...)
	must(t, engine.Start())
	t.Cleanup(func() { _ = engine.Wait() }) // The end of the test kills it.
	flag := func(name string) string { return nodeArgs[slices.Index(nodeArgs, name)+1] }
	harness.Eventually(t, "geth answers where the node looks for it", func() error {
		_, err := geth.Client{URL: flag("--engine"), JWTFile: flag("--jwt")}.BlockAt(t.Context(), "latest")
		return err
	})
}
