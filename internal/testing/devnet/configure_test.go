package devnet

import (
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/platform/config"
)

func TestNewPortsNeverReplaceOtherHostsOrTLS(t *testing.T) {
	port, release, err := ReservePorts()
	check(t, err)
	defer release()
	for gateway, mayMove := range map[config.Node]bool{
		{HTTP: "127.0.0.2:1"}: true, {HTTP: "10.0.0.1:1"}: false, {HTTP: "127.0.0.1:1", HTTPS: true}: false,
	} {
		c, err := configure(t.TempDir(), Options{Port: port})
		check(t, err)
		c.Nodes[0].HTTP, c.Nodes[0].HTTPS = gateway.HTTP, gateway.HTTPS
		if err := (Options{Port: port}).reconfigure(c); (err == nil) != mayMove {
			t.Errorf("with a gateway at %s, the error is %v", gateway.URL(), err)
		}
	}
}

func TestAnOldNetworkIsNotResumedForAnEVMChainThatItLacks(t *testing.T) {
	g := genesis.Default(time.Unix(1e9, 0))
	g.Hash() // A network that is loaded has computed it.
	err := Options{EVM: []string{"quay"}}.reconfigure(&config.Network{Genesis: g})
	if err == nil || !strings.Contains(err.Error(), "--evm") {
		t.Error(err)
	}
}
