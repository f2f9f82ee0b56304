package config

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"net"
	"slices"
	"strconv"
)

// MoveNode gives a node of the configuration directory dir another host. A port that is 0 stays as it was. If the node
// serves TLS with a generated certificate, it gets one for the new host.
func MoveNode(dir, name, host string, httpPort, peerPort uint16) (Node, error) {
	return MoveNodeToZone(dir, name, host, "", httpPort, peerPort)
}

// MoveNodeToZone is MoveNode for a host whose zone the network may not know yet.
func MoveNodeToZone(dir, name, host, zone string, httpPort, peerPort uint16) (moved Node, err error) {
	err = EditTopology(dir, func(n *Network) error {
		i := slices.IndexFunc(n.Nodes, func(node Node) bool { return node.Name == name })
		if i < 0 {
			return fmt.Errorf("there is no node %q; name one of %s", name, TopologyFile)
		}
		moved = n.Nodes[i]
		moved.HTTP = relocate(moved.HTTP, host, httpPort)
		moved.Peer = relocate(moved.Peer, host, peerPort)
		wasPlain := !moved.HTTPS
		moved = n.guard(moved)
		nodes := slices.Replace(slices.Clone(n.Nodes), i, i+1, moved)
		if err := cmp.Or(n.checkAddressesFree(moved), n.checkEnginePortsFree(moved), n.setZone(host, zone), n.changeNodes(nodes)); err != nil {
			return err
		}
		if !moved.HTTPS {
			return nil
		}
		if wasPlain && n.LacksHTTPSCertificate(name) {
			return n.issueOwnHTTPS(moved)
		}
		return n.reissueHTTPS(moved)
	})
	return moved, err
}

// relocate returns address with the given host, and with the given port unless that port is 0.
func relocate(address, host string, port uint16) string {
	_, oldPort, err := net.SplitHostPort(address)
	switch {
	case err != nil: // A gateway or an oracle has an empty peer address, which stays empty.
		return address
	case port == 0:
		return net.JoinHostPort(host, oldPort)
	}
	return net.JoinHostPort(host, strconv.Itoa(int(port)))
}

// checkAddressesFree returns an error if another node has one of the node's addresses.
func (t *Topology) checkAddressesFree(node Node) error {
	if node.HTTP == node.Peer {
		return errors.New("the HTTP port and the peer port must differ")
	}
	for _, other := range t.Nodes {
		for _, address := range []string{other.HTTP, other.Peer} {
			belongsToOther := other.Name != node.Name && address != ""
			isWanted := address == node.HTTP || address == node.Peer
			if belongsToOther && isWanted {
				return fmt.Errorf("%s has the address %s; choose others with --http-port and --peer-port",
					other.Name, address)
			}
		}
	}
	return nil
}

// AddressDigest sums up where the nodes are, as network.toml had them at most a second ago. Two nodes with different
// digests may be unable to reach each other. Gateways are left out, because no node depends on their addresses.
func (n *Network) AddressDigest() string {
	digest := sha256.New()
	for _, node := range n.CurrentNodes() {
		if node.Role != Gateway {
			fmt.Fprintln(digest, node.Name, node.HTTP, node.Peer)
		}
	}
	return fmt.Sprintf("%x", digest.Sum(nil)[:8])
}
