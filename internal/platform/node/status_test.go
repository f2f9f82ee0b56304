package node

import (
	"errors"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
)

// Guarantees: G24.
func TestANodeThatHasReadDamagedDataIsNotReady(t *testing.T) {
	dir := t.TempDir()
	log, err := disk.Open(dir, disk.Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer log.Close()
	files, err := disk.List(dir, ".log")
	err = errors.Join(err, log.Append([]byte("stored")), os.WriteFile(files[0], make([]byte, 99), 0o644))
	if err != nil {
		t.Fatal(err)
	}
	if _, err := log.Read(0); !errors.Is(err, disk.ErrCorrupt) {
		t.Fatalf("the read gave %v", err)
	}
	synctest.Test(t, func(t *testing.T) {
		n, _, stop := runLoop(t)
		defer stop()
		n.Net = &config.Network{Genesis: genesis.Default(time.Now())}
		n.Status = func() (bool, map[string]any) { return true, nil }
		if current, err := n.takeStatus(); err != nil || current.ready {
			t.Fatalf("the status is %s: %v", current.text, err)
		}
	})
}

func TestTheStatusCountsOnlyTheRemovedGatewaysThatTheFileLists(t *testing.T) {
	g := genesis.Default(time.Now())
	g.Chains = g.Chains[:1]
	g.Chains[0].Name = string(config.ChainRole)
	topology := config.Topology{Tuning: config.DefaultTuning(), RemovedGateways: []string{"listed"}}
	for _, role := range config.Roles {
		topology.Nodes = append(topology.Nodes, config.Node{Name: string(role), Role: role, HTTP: "host:1", Peer: "host:2"})
	}
	dir := t.TempDir()
	_, err := config.Create(dir, g, topology)
	network, loadErr := config.Load(dir)
	if err := errors.Join(err, loadErr); err != nil {
		t.Fatal(err)
	}
	network.LearnRemoved([]string{"heard-of"})
	synctest.Test(t, func(t *testing.T) {
		n, _, stop := runLoop(t)
		defer stop()
		n.Net = network
		n.Status = func() (bool, map[string]any) { return true, nil }
		if current, err := n.takeStatus(); err != nil || !strings.Contains(string(current.text), `"removedGateways":1,`) {
			t.Fatalf("the status is %s: %v", current.text, err)
		}
	})
}

func TestANodeWhoseLoopIsStuckSaysThatItIsNotReady(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, _, stop := runLoop(t)
		defer stop()
		n.Net = &config.Network{Genesis: genesis.Default(time.Now())}
		n.Status = func() (bool, map[string]any) { return true, nil }
		n.Post(func(time.Time) { time.Sleep(time.Hour) })
		started := time.Now()
		current, err := n.takeStatus()
		_, scrapeErr := n.scrape(prometheus.NewRegistry())
		if err := errors.Join(err, scrapeErr); err != nil || current.ready || time.Since(started) > stuckAfter {
			t.Fatalf("after %v, the status is %s: %v", time.Since(started), current.text, err)
		}
	})
}
