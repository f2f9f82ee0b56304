package devnet

import (
	"testing"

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
