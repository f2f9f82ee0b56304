package config

import (
	"crypto/rand"
	"net"
	"slices"
	"strings"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
)

// This file decides what a node shows to other machines.

// FaultKeyParameter is the query parameter with which a request to /fault shows Topology.FaultKey.
const FaultKeyParameter = "fault_key"

// IsLoopback reports whether only the machine itself can reach a host.
func IsLoopback(host string) bool {
	return strings.HasSuffix("."+strings.ToLower(host), ".localhost") || net.ParseIP(host).IsLoopback()
}

// IsExposed reports whether other machines can reach the node.
func (n Node) IsExposed() bool { return !IsLoopback(n.Host()) }

// MayHaveOlderHosts reports whether the network's hosts and clients may have been set up for a release before 7, whose nodes
// listened on every interface, and answered plain HTTP beside HTTPS. A successor takes over those of its predecessor.
func (n *Network) MayHaveOlderHosts() bool {
	return n.Genesis.FirstRelease() < genesis.Release7 || n.Genesis.Succession != nil
}

// GuardFaults draws a FaultKey, if other machines can reach a node and there is none yet.
func (t *Topology) GuardFaults() {
	if t.FaultKey == "" && slices.ContainsFunc(t.Nodes, Node.IsExposed) {
		t.FaultKey = rand.Text()
	}
}

// guard returns a node that is about to be added or moved, with what it needs if other machines can reach it. That is HTTPS,
// unless the operator has chosen plain HTTP for another such node. A test network gets a FaultKey instead, unless some node may
// still run a program that knows no such setting.
func (n *Network) guard(node Node) Node {
	switch isPlain := func(other Node) bool { return other.IsExposed() && !other.HTTPS }; {
	case !node.IsExposed() || slices.ContainsFunc(n.Nodes, isPlain):
	case !n.Genesis.Testing:
		node.HTTPS = true
	case !n.MayHaveOlderHosts() && n.FaultKey == "":
		n.FaultKey = rand.Text()
	}
	return node
}
