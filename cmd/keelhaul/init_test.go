package main

import (
	"math"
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

func TestARateSetsEverySizeThatItNeeds(t *testing.T) {
	create := func(rate *float64, workload string) (*config.Network, error) {
		host := []string{"host"}
		c := initCmd{Dir: t.TempDir(), Port: 8545, Rate: rate, Workload: workload,
			Gateways: host, Sequencers: host, Chains: host, Settlement: host, Oracles: host}
		if err := c.Run(t.Context()); err != nil {
			return nil, err
		}
		return config.Load(c.Dir)
	}
	sized, err := create(new(300_000.0), "")
	if err != nil {
		t.Fatal(err)
	}
	public := config.DefaultTuning()
	public.OracleDiskPercent = config.UsualOracleDiskPercent
	want := public
	want.LogMiB, want.RetainMiB, want.ChainLegsPerSecond, want.ChainMiBPerSecond = 2880, 19200, 300_000, 300
	if sized.Tuning != want {
		t.Errorf("the tuning is %+v", sized.Tuning)
	}
	surge, err := create(nil, "../../workloads/surge.json")
	if err != nil {
		t.Fatal(err)
	}
	want.MaxAccounts, want.OracleDiskPercent = 6*30_000_000, 0
	if want.Limits = surge.Tuning.Limits; surge.Tuning != want || want.Limits.ConnectionRate != 30_000 {
		t.Errorf("the tuning of surge.json is %+v", surge.Tuning)
	}
	for i, c := range sized.Genesis.Chains {
		if c.GasLimit < surge.Genesis.Chains[i].GasLimit || sized.Genesis.Escrow.Lt(surge.Genesis.Escrow) {
			t.Errorf("%s has %d gas and an escrow of %s, which is less than surge.json needs",
				c.Name, c.GasLimit, sized.Genesis.Escrow)
		}
	}
	small, err := create(new(100.0), "")
	if err != nil || small.Tuning != public || small.Genesis.Chains[0].GasLimit != genesis.DefaultGasLimit {
		t.Errorf("a low rate changed the defaults, or gave the error %v", err)
	}
	for _, rate := range []float64{0, -1, 2e6, math.NaN()} {
		if _, err := create(&rate, ""); err == nil {
			t.Errorf("the rate %g was accepted", rate)
		}
	}
}
