package node

import (
	"context"
	"slices"
	"testing"
)

func TestTheNamesOfGatewaysOutliveRestarts(t *testing.T) {
	dir := t.TempDir()
	run := func(connected ...string) (remembered []string) {
		n := &Node{DataDir: dir}
		n.loadSeenGateways()
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		n.saveSeenGateways(ctx, func() []string {
			stop()
			return connected
		})
		return n.seenBeforeStart
	}
	run("gateway-3", "gateway-1")
	run("gateway-1", "gateway-2")
	if names := run(); !slices.Equal(names, []string{"gateway-1", "gateway-2", "gateway-3"}) {
		t.Errorf("the node remembers %v", names)
	}
}
