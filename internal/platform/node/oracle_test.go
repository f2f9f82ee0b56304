package node

import (
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/platform/config"
)

func TestOnlyAnOutsidersOracleDoesWellWithoutACertificate(t *testing.T) {
	for member, isOutsider := range map[string]bool{"settlement-1": false, config.AnyGateway: true} {
		n := &Node{Node: config.Node{Name: "oracle-1", Role: config.Oracle}}
		n.Net = &config.Network{Dir: t.TempDir(), Genesis: genesis.Default(time.Now())}
		n.Net.Nodes = []config.Node{n.Node, {Name: member, Role: config.Settlement}}
		current, err := n.takeStatus()
		for _, field := range []string{"badCertificates", "problem"} {
			if err != nil || strings.Contains(string(current.text), field) == isOutsider {
				t.Errorf("beside %s, %s is wrong in %s: %v", member, field, current.text, err)
			}
		}
	}
}
