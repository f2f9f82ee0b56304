package main

import (
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/platform/config"
)

func TestOnlyANetworkForTestsFundsEveryAddress(t *testing.T) {
	funded := common.Address{1}
	var alloc allocation
	if err := alloc.UnmarshalText([]byte(funded.Hex() + "=5")); err != nil {
		t.Fatal(err)
	}
	for isTesting, want := range map[bool]uint64{false: 0, true: 1000} {
		host := []string{"host"}
		c := initCmd{Dir: t.TempDir(), Port: 8545, Testing: isTesting, Alloc: []allocation{alloc},
			Gateways: host, Sequencers: host, Chains: host, Settlement: host, Oracles: host}
		if err := c.Run(t.Context()); err != nil {
			t.Fatal(err)
		}
		network, err := config.Load(c.Dir)
		if err != nil {
			t.Fatal(err)
		}
		funding := network.Genesis.Funding()
		if !funding.Of(&funded).Eq(genesis.Ether(5)) || !funding.Of(&common.Address{2}).Eq(genesis.Ether(want)) {
			t.Errorf("with --testing=%t the funding is %v", isTesting, funding)
		}
	}
}

func TestAHostIsANameThatACertificateCanHoldOrAnAddress(t *testing.T) {
	for host, want := range map[string]bool{"a.example": true, "::1": true, "a:1": false, "é.example": false, "": false} {
		if isHost := !notAHost(host); isHost != want {
			t.Errorf("%q is taken for a host: %t", host, isHost)
		}
	}
}

func TestInitDoesNotSayThatATestNetworkCanBeOpenedToThePublic(t *testing.T) {
	advice := (&initCmd{Testing: true, Workload: "full"}).adviceOnOpening()
	if !strings.Contains(advice, "Never open") {
		t.Errorf("the advice is %q", advice)
	}
}
