package main

import (
	"fmt"
	"net/netip"
	"slices"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/platform/config"
)

// checkWhoRunsIt refuses to add a chain without a surety on a machine that may be somebody else's. Whoever runs such a chain can
// withdraw all its users' ether, and collect the penalties for its own misses. The record cannot tell who that is.
func checkWhoRunsIt(g *genesis.Genesis, nodes []config.Node, added config.NewNode) error {
	address, _ := netip.ParseAddr(added.Host)
	isThisMachine := address.IsLoopback() || added.Host == "localhost"
	// The host of another chain may be a team's. A node of that name is from an earlier run of the command.
	isTrusted := func(n config.Node) bool {
		return n.Name == added.Name || (n.Role != config.ChainRole && n.Host() == added.Host)
	}
	if g.Testing || isThisMachine || slices.ContainsFunc(nodes, isTrusted) {
		return nil
	}
	return fmt.Errorf("%s would have no surety, so whoever runs %s could withdraw its users' ether; give its team's address as "+
		"--fee-recipient, which makes the chain need a surety, or add --own-host if only the operator runs that machine", added.Name, added.Host)
}
