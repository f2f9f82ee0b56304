package devnet

import (
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"strconv"
	"syscall"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/platform/config"
)

// DefaultPort is where Ethereum tools look for a node by default. The first gateway gets it.
const DefaultPort = 8545

// On one host, nodes take HTTP ports from the first port up, and peer ports from peerOffset above it. That leaves
// the last port of the span free for ReservePorts. A host with more nodes than nodesPerSpan goes on in the next span.
const (
	portSpan     = 100
	peerOffset   = 50
	nodesPerSpan = portSpan - peerOffset - 1
	loopback     = "127.0.0.1"
)

// Standby is the key, among the hosts that Place takes, of those for the standbys of the first chains.
const Standby config.Role = "standby"

// Place creates one node for each host that is listed for a role, and gives it ports from port upward. A host may be
// listed many times. The hosts of config.ChainRole go with the chains of g, in order.
func Place(g *genesis.Genesis, hosts map[config.Role][]string, port int) ([]config.Node, error) {
	if port < 1 || port > 1<<16-portSpan {
		return nil, fmt.Errorf("set --port to between 1 and %d", 1<<16-portSpan)
	}
	if len(hosts[config.ChainRole]) != len(g.Chains) {
		return nil, fmt.Errorf("list %d hosts for the chains, one for each; a host may be repeated", len(g.Chains))
	}
	var nodes []config.Node
	placed := map[string]int{}
	for _, role := range append(slices.Clone(config.Roles), Standby) {
		for i, host := range hosts[role] {
			first := port + placed[host]/nodesPerSpan*portSpan + placed[host]%nodesPerSpan
			if first+peerOffset >= 1<<16 {
				return nil, fmt.Errorf("the nodes on %s need ports beyond 65535; lower --port", host)
			}
			address := func(offset int) string { return net.JoinHostPort(host, strconv.Itoa(first+offset)) }
			node := config.Node{Name: fmt.Sprintf("%s-%d", role, i+1), Role: role, HTTP: address(0)}
			if role == config.ChainRole {
				node.Name = g.Chains[i].Name
			}
			if role == Standby {
				node.Name, node.Role = g.Chains[i].Name+genesis.StandbySuffix, config.ChainRole
			}
			if node.Role.HasPeerPort() {
				node.Peer = address(peerOffset)
			}
			nodes = append(nodes, node)
			placed[host]++
		}
	}
	return nodes, nil
}

// NodeArgs returns the arguments of the keelhaul command that runs a node.
func NodeArgs(node config.Node, configDir, dataDir string) []string {
	return []string{string(node.Role), "--config", configDir, "--name", node.Name, "--data", dataDir}
}

// ReservePorts finds a free range for Options.Port, which no other caller on this machine gets until release is called.
// The range lies below the ports that the kernel gives to outgoing connections, so a restarted node finds its ports
// still free.
func ReservePorts() (port int, release func(), err error) {
	const lowest, ranges = 10_000, 100
	address := func(port int) string { return net.JoinHostPort(loopback, strconv.Itoa(port)) }
	for _, i := range rand.Perm(ranges) {
		port = lowest + i*portSpan
		reservation, err := net.Listen("tcp", address(port+portSpan-1))
		if err != nil {
			continue
		}
		for p := port; p < port+portSpan-1 && err == nil; p++ {
			err = tryListen(address(p))
		}
		if err == nil {
			return port, func() { reservation.Close() }, nil
		}
		reservation.Close()
	}
	return 0, nil, fmt.Errorf("no %d free ports in a row from %d up; stop some other networks", portSpan, lowest)
}

func checkPorts(nodes []config.Node) error {
	for _, node := range nodes {
		err := tryListen(node.HTTP)
		if err == nil && node.Peer != "" {
			err = tryListen(node.Peer)
		}
		if err != nil {
			return fmt.Errorf("%s cannot have its port: %w; stop what uses it, or choose another range of %d ports with --port",
				node.Name, err, portSpan)
		}
	}
	return nil
}

func tryListen(address string) error {
	// A child that is forked meanwhile would hold the socket, and so the port, until it has called exec.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	l, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	return l.Close()
}
