package e2e

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/core/types"

	"github.com/keelhaul/keelhaul/e2e/harness"
	"github.com/keelhaul/keelhaul/internal/platform/batchcrypto/secp256k1"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/testing/devnet"
	"github.com/keelhaul/keelhaul/promise"
)

// metricValue returns the value of one series in a node's /metrics.
func metricValue(t *testing.T, url, series string) float64 {
	t.Helper()
	response, err := http.Get(url + "/metrics")
	check(t, err)
	text, err := io.ReadAll(response.Body)
	check(t, errors.Join(err, response.Body.Close()))
	for line := range strings.Lines(string(text)) {
		number, found := strings.CutPrefix(strings.TrimSpace(line), series+" ")
		if found {
			value, err := strconv.ParseFloat(number, 64)
			check(t, err)
			return value
		}
	}
	t.Fatalf("%s has no metric %s", url, series)
	return 0
}

// includeFullBundle gets as many transfers included as a bundle holds. All are from one new sender to new addresses.
func includeFullBundle(t *testing.T, g *gateway, chain int) {
	t.Helper()
	sender := g.newAccount()
	var transfers []*types.Transaction
	for range promise.MaxLegs {
		transfers = append(transfers, sender.nextTx(chain))
	}
	g.checkHonored(t, g.promise(t, bundle(transfers...)))
}

// TestTheSettingForLibsecp256k1KeepsSignaturesFromTheAssembly runs a network with and without use_libsecp256k1. The
// metrics of a gateway and a chain must show that the setting decides which code recovers senders. Those of the
// sequencers must show that they recover the senders too.
func TestTheSettingForLibsecp256k1KeepsSignaturesFromTheAssembly(t *testing.T) {
	t.Parallel()
	processorHasSIMD := secp256k1.BackendBatchSizes().Pass > 1
	for _, useLibrary := range []bool{false, true} {
		t.Run(fmt.Sprint("use_libsecp256k1=", useLibrary), func(t *testing.T) {
			t.Parallel()
			network := harness.Start(t, devnet.Options{Tuning: func(tuning *config.Tuning) {
				tuning.UseLibsecp256k1 = useLibrary
			}})
			g := connect(t, network.Gateway(0))
			includeFullBundle(t, g, quay)
			bySequencers := 0.0
			for _, sequencer := range network.Config.Of(config.Sequencer) {
				url := sequencer.URL()
				bySequencers += metricValue(t, url, `keelhaul_signatures_recovered_total{by="assembly"}`)
				bySequencers += metricValue(t, url, `keelhaul_signatures_recovered_total{by="libsecp256k1"}`)
			}
			equal(t, "whether a sequencer checked the gateway's senders", bySequencers >= promise.MaxLegs, true)
			for _, url := range []string{g.url, network.Config.Locate("quay").URL()} {
				byAssembly := metricValue(t, url, `keelhaul_signatures_recovered_total{by="assembly"}`)
				byLibrary := metricValue(t, url, `keelhaul_signatures_recovered_total{by="libsecp256k1"}`)
				equal(t, "whether "+url+" counted every signature", byAssembly+byLibrary >= promise.MaxLegs, true)
				equal(t, "whether "+url+" used the assembly", byAssembly > 0, processorHasSIMD && !useLibrary)
			}
		})
	}
}
