package main

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/internal/platform/config"
)

// initInZones returns a valid command for six hosts, whose zones are the first letters of their names.
func initInZones(t *testing.T) *initCmd {
	spread := []string{"a1", "b1", "c1"}
	return &initCmd{
		Dir: filepath.Join(t.TempDir(), "config"), Port: 8545, Standbys: []string{"a2", "b2", "c2"},
		Gateways: spread, Sequencers: spread, Chains: spread, Settlement: spread, Oracles: []string{"a2", "b2", "c2"},
		Zone: map[string]string{"a1": "a", "a2": "a", "b1": "b", "b2": "b", "c1": "c", "c2": "c"},
	}
}

func TestInitRefusesALayoutThatTheLossOfAZoneWouldStop(t *testing.T) {
	for wanted, edit := range map[string]func(*initCmd){
		"zone a would hold 2 of the 3 sequencer":  func(c *initCmd) { c.Sequencers = []string{"a1", "a2", "b1"} },
		"zone b would hold 2 of the 3 settlement": func(c *initCmd) { c.Settlement = []string{"a1", "b2", "b1"} },
		"would both be in zone a":                 func(c *initCmd) { c.Standbys = []string{"a2"} },
		"the host c2 has no zone":                 func(c *initCmd) { delete(c.Zone, "c2") },
		"the host of no node":                     func(c *initCmd) { c.Zone["d1"] = "d" },
	} {
		c := initInZones(t)
		edit(c)
		if err := c.Run(t.Context()); err == nil || !strings.Contains(err.Error(), wanted) {
			t.Errorf("got %v, want: %s", err, wanted)
		}
		if _, err := os.Stat(c.Dir); err == nil {
			t.Errorf("%s: the directory was written", wanted)
		}
	}
	c := initInZones(t)
	for host := range c.Zone {
		c.Zone[host] = "only"
	}
	if err := c.Run(t.Context()); err != nil {
		t.Errorf("a network in one zone: %v", err)
	}
}

func TestNodesComeAndGoOnlySoThatAnyZoneMayBeLost(t *testing.T) {
	c := initInZones(t)
	if err := c.Run(t.Context()); err != nil {
		t.Fatal(err)
	}
	add := func(host, zone string) func() error {
		return func() error {
			_, err := config.AddNode(c.Dir, config.NewNode{Role: config.Settlement, Host: host, Zone: zone})
			return err
		}
	}
	remove := func(name string) func() error { return func() error { return config.RemoveNode(c.Dir, name) } }
	move := func(name, host string) func() error {
		return func() error {
			return (&replaceCmd{Name: name, Host: host, HTTPPort: 9000, PeerPort: 9001}).Run(t.Context(), &adminCmd{Config: c.Dir})
		}
	}
	for i, step := range []struct {
		run     func() error
		refusal string
	}{
		{move("sequencer-2", "a2"), "zone a would hold 2 of the 3"},
		{move("ferrow.standby", "a2"), "would both be in zone a"},
		{add("a3", ""), "has no zone"},
		{add("a2", "b"), "is in zone a"},
		{add("a3", "a"), ""},
		{add("a2", ""), "zone a would hold 3 of the 5"},
		{remove("settlement-2"), "zone a would hold 2 of the 3"},
		{add("b2", ""), ""},
		{remove("settlement-2"), ""},
	} {
		before, _ := os.ReadFile(filepath.Join(c.Dir, config.TopologyFile))
		err := step.run()
		after, _ := os.ReadFile(filepath.Join(c.Dir, config.TopologyFile))
		isRefused := step.refusal != ""
		if (err != nil) != isRefused || bytes.Equal(before, after) != isRefused || (isRefused && !strings.Contains(err.Error(), step.refusal)) {
			t.Fatalf("step %d: got %v, want %q", i, err, step.refusal)
		}
	}
}

func TestAGatewayIsAddedOnANewHostOfAZone(t *testing.T) {
	hosts := []string{"127.0.0.1"}
	c := &initCmd{
		Dir: filepath.Join(t.TempDir(), "config"), Port: 8545, Zone: map[string]string{hosts[0]: "a"},
		Gateways: hosts, Sequencers: hosts, Chains: hosts, Settlement: hosts, Oracles: hosts,
	}
	if err := c.Run(t.Context()); err != nil {
		t.Fatal(err)
	}
	if err := (&addGatewayCmd{Host: "127.0.0.2", Zone: "a"}).Run(t.Context(), &adminCmd{Config: c.Dir}); err != nil {
		t.Error(err)
	}
}
