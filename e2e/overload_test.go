package e2e

import (
	"context"
	"encoding/json"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/core/types"
	"golang.org/x/sys/unix"

	"github.com/keelhaul/keelhaul/e2e/harness"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/testing/bench/report"
	"github.com/keelhaul/keelhaul/internal/testing/devnet"
	"github.com/keelhaul/keelhaul/internal/testing/workload"
)

// largeFlood is a flood of large requests whose nonces are too high. The requests cost their sender nothing, and only
// the sequencers can refuse them.
type largeFlood struct {
	// bodyFile holds the request, which the kernel then sends by itself. Under the race detector, sending from memory is
	// so slow that half of the flood would wait in this process, and not at the gateway.
	bodyFile  string
	bodyBytes int64

	stop    context.CancelFunc
	running sync.WaitGroup
	decided atomic.Int64 // decided counts the requests that the sequencers refused.
	shed    atomic.Int64 // shed counts the requests that a gateway refused as overloaded.
}

// startLargeFlood opens the given number of connections from each of several addresses, spread over the gateways. Each
// connection sends a request of legs times 128 KB as soon as its previous request is answered.
func startLargeFlood(t *testing.T, gateways []*gateway, addresses, connections, legs int) *largeFlood {
	sender := gateways[0].newAccount()
	sender.nonces[ferrow] = 1
	var txs []*types.Transaction
	for range legs {
		txs = append(txs, sender.nextTx(ferrow, gas(1_400_000), func(tx *types.DynamicFeeTx) {
			tx.Data = make([]byte, 128_000)
		}))
	}
	body, err := json.Marshal(bundle(txs...).message(1))
	check(t, err)

	ctx, cancel := context.WithCancel(t.Context())
	d := &largeFlood{bodyFile: filepath.Join(t.TempDir(), "body.json"), bodyBytes: int64(len(body)), stop: cancel}
	check(t, os.WriteFile(d.bodyFile, body, 0o644))
	t.Cleanup(d.end)
	for address := range addresses {
		dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 2, byte(1+address))}}
		web := &http.Client{Transport: &http.Transport{DialContext: dialer.DialContext,
			MaxIdleConnsPerHost: connections}}
		for connection := range connections {
			url := gateways[connection%len(gateways)].url
			d.running.Go(func() {
				for ctx.Err() == nil {
					d.send(ctx, web, url)
				}
			})
		}
	}
	return d
}

// send posts the request once, and counts whether it was decided or shed. Unless it was decided, send then waits 20 ms.
func (d *largeFlood) send(ctx context.Context, web *http.Client, url string) {
	body, err := os.Open(d.bodyFile) // The client closes it.
	if err != nil {
		panic(err)
	}
	var a answer
	request, _ := http.NewRequestWithContext(ctx, http.MethodPost, url, body)
	request.ContentLength = d.bodyBytes
	response, err := web.Do(request)
	if err == nil {
		_ = json.NewDecoder(response.Body).Decode(&a) // A failure counts as neither outcome.
		response.Body.Close()
	}
	switch {
	case a.reason() == "nonce_too_high":
		d.decided.Add(1)
		return
	case err == nil && response.StatusCode != http.StatusOK && !harness.NodesHaveRaceDetector():
		// The queue must refuse the flood. Only under the race detector can parsing be so slow that no queue forms.
	case a.reason() == "overloaded" && !strings.Contains(a.Error.Message, "large messages") &&
		!strings.Contains(a.Error.Message, "had no time"):
		// A refusal for lack of memory does not count, nor does one that comes only after a long wait.
		d.shed.Add(1)
	}
	time.Sleep(20 * time.Millisecond)
}

// end stops the flood, and waits for its goroutines.
func (d *largeFlood) end() {
	d.stop()
	d.running.Wait()
}

// TestInOverloadTheFloodIsRefusedAndOthersAreServed floods a gateway during a light load, and only the flood may be
// refused (G16). Small blocks limit the log to 32 MiB/s, and the flood always has 32 MB waiting for answers, so it
// overloads the network on a machine of any speed. It never has enough in flight to fill the gateway's backlog.
// Guarantees under load: G16.
func TestInOverloadTheFloodIsRefusedAndOthersAreServed(t *testing.T) {
	s := busyUnderLoad(t, devnet.Options{Genesis: func(g *genesis.Genesis) {
		shortSlots(g)
		for i := range g.Chains {
			g.Chains[i].GasLimit = 250_000_000
		}
	}}, "--stay") // The light clients must be served at the flooded gateway itself.
	flood := startLargeFlood(t, []*gateway{s.gateway}, 4, 16, 4)
	harness.Eventually(t, "the flood is refused", func() error {
		return expect(flood.shed.Load() > 0, "%d were decided", flood.decided.Load())
	})

	// The flood still gets the capacity that other clients leave, and the rest of the flood is still refused.
	decided, shed := flood.decided.Load(), flood.shed.Load()
	s.checkServes()
	harness.Eventually(t, "the flood is served in part", func() error {
		return expect(flood.decided.Load() > decided+32 && flood.shed.Load() > shed,
			"%d were decided", flood.decided.Load())
	})

	flood.end()
	r := s.auditUnharmed()
	equal(t, "the number of light requests that were refused as overloaded", r.Refused["overloaded"], 0)
}

// TestOverloadFigures measures overload (G16). It runs only with -measure, and prints the figures of
// journal/overload.md. Each case confines one role to few cores, and offers the traffic of workloads/overload.json at a
// multiple of what the network can then serve.
// Guarantees: G16.
func TestOverloadFigures(t *testing.T) {
	if !*measure {
		t.Skip("run with -measure -v")
	}
	gateways, sequencers := []config.Role{config.Gateway}, []config.Role{config.Sequencer}
	all := []config.Role{config.Gateway, config.Sequencer, config.ChainRole, config.Settlement, config.Oracle}
	for _, c := range []struct {
		name      string
		confined  []config.Role
		cores     int
		gateways  int
		addresses int
		capacity  int // capacity is in requests a second.
	}{
		{"gateway-one-address", gateways, 1, 1, 1, 22_000},
		{"gateway-many-addresses", gateways, 1, 1, 200, 22_000},
		{"sequencers-one-address", sequencers, 1, 3, 1, 22_000},
		{"sequencers-many-addresses", sequencers, 1, 3, 200, 22_000},
		{"all-many-addresses", all, 4, 3, 200, 25_000},
	} {
		t.Run(c.name, func(t *testing.T) {
			w, err := workload.Load("../workloads/overload.json")
			check(t, err)
			w.Addresses = c.addresses
			capacity := float64(c.capacity)
			w.Phases = []workload.Phase{
				{Seconds: 7, Rate: capacity / 2, RampTo: new(capacity * 3 / 2)},
				{Seconds: 3, Rate: capacity / 4},
				{Seconds: 10, Rate: 3 * capacity},
				{Seconds: 3, Rate: capacity / 2},
			}
			network := harness.Start(t, devnet.Options{Gateways: c.gateways, Genesis: w.Shape})
			confine(t, network, c.confined, c.cores)
			measureOverload(t, network, w)
		})
	}
	t.Run("large-requests", func(t *testing.T) {
		w, err := workload.Load(faultlessWorkload(t, "steady", `{"seconds": 15, "rate": 5000}`))
		check(t, err)
		w.Addresses = 1 // The light client has another address.
		network := harness.Start(t, devnet.Options{Genesis: w.Shape})
		gateways := []*gateway{connect(t, network.Gateway(0)), connect(t, network.Gateway(1))}
		flood := startLargeFlood(t, gateways, 5, 10, 16)
		measureOverload(t, network, w)
		t.Logf("of the flood, %d requests were decided and %d refused as overloaded", flood.decided.Load(),
			flood.shed.Load())
	})
}

// confine gives the nodes of some roles the last few cores to share, and everything else the other cores.
func confine(t *testing.T, network *harness.Network, roles []config.Role, count int) {
	var usable unix.CPUSet
	check(t, unix.SchedGetaffinity(0, &usable))
	var cores []string
	for core := 0; len(cores) < usable.Count(); core++ {
		if usable.IsSet(core) {
			cores = append(cores, strconv.Itoa(core))
		}
	}
	others, last := cores[:len(cores)-count], cores[len(cores)-count:]

	t.Setenv("GOMAXPROCS", strconv.Itoa(max(count, 2))) // A node chooses this value on a machine with so few cores.
	for _, node := range network.Nodes() {
		if slices.Contains(roles, node.Role) {
			_, restart := inject(t, network, devnet.Fault{Do: "kill", Target: node.Name})
			restart()
			awaitReady(t, network.Nodes())
		}
	}
	check(t, os.Unsetenv("GOMAXPROCS"))

	pin := func(pid int, cores []string) {
		check(t, exec.Command("taskset", "--all-tasks", "--cpu-list", "--pid", strings.Join(cores, ","), strconv.Itoa(pid)).Run())
	}
	pin(os.Getpid(), others)
	for _, node := range network.Nodes() {
		if slices.Contains(roles, node.Role) {
			pin(node.PID, last)
		} else {
			pin(node.PID, others)
		}
	}
}

// measureOverload runs the workload. For each second, it logs the workload's results and those of a light client at
// another IP address.
func measureOverload(t *testing.T, network *harness.Network, w *workload.Workload) {
	dir := t.TempDir()
	text, err := json.Marshal(w)
	check(t, err)
	workloadFile, reportFile := filepath.Join(dir, "workload.json"), filepath.Join(dir, "report.json")
	check(t, os.WriteFile(workloadFile, text, 0o644))

	start := time.Now().Add(10 * time.Second).Truncate(time.Second)
	light := make([]lightSecond, int(w.Duration().Seconds()))
	g := connect(t, network.Gateway(0))
	var asking sync.WaitGroup
	defer asking.Wait()
	for second := range light {
		asking.Go(func() { light[second].ask(g, start.Add(time.Duration(second)*time.Second)) })
	}
	succeeds(t, "bench", "--workload", workloadFile, "--config", network.Config.Dir, "--dir", dir,
		"--report", reportFile, "--start", start.Format(time.RFC3339), "--stay")
	asking.Wait()

	r, err := readJSON[report.Report](reportFile)
	check(t, err)
	for i, second := range r.Seconds[:len(light)] {
		waits := light[i].waits
		slices.Sort(waits)
		t.Logf("second %2d: %6d offered, %6d receipts arrived, p50 %4.0f ms, p99 %4.0f ms; light client: median %3d ms, longest %3d ms, %d of %d failed; refused %v",
			i, second.Offered, second.Arrived, second.LatencyMs["p50"], second.LatencyMs["p99"],
			waits[len(waits)/2].Milliseconds(), waits[len(waits)-1].Milliseconds(), light[i].failed, len(waits), second.Refused)
	}
	t.Logf("refusals took %v ms; %d elections, %d broken, %d unanswered; cores %v; peak MiB %v",
		r.RefusalLatencyMs, r.LeaderChanges, r.Broken+r.Others.Broken, r.Unanswered, r.Cores, r.PeakMemoryMiB)
}

// A lightSecond is what a light client got in one second.
type lightSecond struct {
	mu     sync.Mutex
	waits  []time.Duration
	failed int
}

// ask sends twenty requests in the second from start on.
func (l *lightSecond) ask(g *gateway, start time.Time) {
	const count = 20
	var asking sync.WaitGroup
	for i := range count {
		asking.Go(func() {
			r := bundle(g.newAccount().nextTx(ferrow))
			due := start.Add(time.Duration(i) * time.Second / count)
			time.Sleep(time.Until(due))
			receipt := g.tryOnce(r)
			l.mu.Lock()
			defer l.mu.Unlock()
			l.waits = append(l.waits, time.Since(due))
			if receipt == nil {
				l.failed++
			}
		})
	}
	asking.Wait()
}
