package config

import (
	"cmp"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// portRangeSize is how many ports AddGateway may choose from, counting from the network's lowest HTTP port.
const portRangeSize = 49

// randomNameLength is how many characters of base 32 tell a new gateway from all others.
const randomNameLength = 8

// gatewayName matches a name that works in a file's name, a certificate and a systemd unit.
var gatewayName = regexp.MustCompile(`^[a-z0-9][a-z0-9-]{0,62}$`)

// AddGateway adds a new gateway to the configuration directory dir, and issues its certificate. If port is 0, the
// gateway gets the lowest of the network's ports that no node on the host uses. The new gateway serves TLS if the first
// gateway does. If name is empty it is drawn at random, because a directory that was restored from a backup does not
// know which names are taken.
func AddGateway(dir, name, host string, port int) (added Node, err error) {
	name = cmp.Or(name, fmt.Sprintf("%s-%s", Gateway, strings.ToLower(rand.Text()[:randomNameLength])))
	err = EditTopology(dir, func(n *Network) error {
		if !gatewayName.MatchString(name) {
			return fmt.Errorf("%q is no name for a gateway; use up to 63 small letters, digits and hyphens", name)
		}
		if n.isNameTaken(name) {
			return fmt.Errorf("the name %s has been given before, and no name is used twice", name)
		}
		issuer, err := n.gatewayAuthority()
		if err != nil {
			return err
		}
		address, err := n.freeAddress(host, port)
		if err != nil {
			return err
		}
		gateways := n.Of(Gateway)
		added = Node{Name: name, Role: Gateway, HTTP: address, HTTPS: gateways[0].HTTPS}
		last := slices.Index(n.Nodes, gateways[len(gateways)-1])
		n.Nodes = slices.Insert(n.Nodes, last+1, added)
		if err := n.Topology.Validate(n.Genesis); err != nil {
			return err
		}

		files := map[string][]byte{}
		issuer.issue(files, added.Name)
		if added.HTTPS {
			files[TrustFile] = n.trustedCertificatesExcept(added.Name)
			issueHTTPS(files, Topology{Nodes: []Node{added}})
		}
		return replaceFiles(dir, files)
	})
	return added, err
}

// RemoveGateway removes a gateway from the configuration directory dir, and adds its name to RemovedGateways.
func RemoveGateway(dir, name string) error {
	return EditTopology(dir, func(n *Network) error {
		gateway, err := n.RemovableGateway(name)
		if err != nil {
			return err
		}
		n.Nodes = slices.DeleteFunc(n.Nodes, func(node Node) bool { return node == gateway })
		n.RemovedGateways = append(n.RemovedGateways, name)
		if !gateway.HTTPS {
			return nil
		}
		return replaceFile(filepath.Join(dir, TrustFile), n.trustedCertificatesExcept(name), 0o600)
	})
}

// RemovableGateway returns the gateway with the given name, or the reason why that gateway cannot be removed.
func (t *Topology) RemovableGateway(name string) (Node, error) {
	gateway, _ := t.Node(name)
	switch {
	case slices.Contains(t.RemovedGateways, name):
		return Node{}, fmt.Errorf("%s has been removed already", name)
	case gateway.Role != Gateway:
		return Node{}, fmt.Errorf("there is no gateway %q; use one of %v", name, t.Names(Gateway))
	case len(t.Of(Gateway)) == 1:
		return Node{}, fmt.Errorf("%s is the last gateway; add another first", name)
	}
	return gateway, nil
}

// gatewayAuthority reads the certificate authority that signs for gateways. Only the operator has its key.
func (n *Network) gatewayAuthority() (authority, error) {
	_, certificate, err := n.readAuthorities()
	if err != nil {
		return authority{}, err
	}
	path := filepath.Join(n.Dir, keyFile(OperatorName, gatewayAuthorityKind))
	text, err := os.ReadFile(path)
	if err != nil {
		return authority{}, fmt.Errorf("%w; add gateways where keelhaul init ran", err)
	}
	if json.Valid(text) {
		password, err := readPassword()
		if err != nil {
			return authority{}, err
		}
		if text, err = decrypt(text, password); err != nil && !errors.Is(err, errNotAKey) {
			return authority{}, fmt.Errorf("%s: %w", path, err)
		}
	}
	var parsed any
	if block, _ := pem.Decode(text); block != nil {
		parsed, _ = x509.ParsePKCS8PrivateKey(block.Bytes) // A damaged key is nil, and is reported below.
	}
	key, isEd25519 := parsed.(ed25519.PrivateKey)
	if !isEd25519 || !key.Public().(ed25519.PublicKey).Equal(certificate.PublicKey) {
		return authority{}, fmt.Errorf(
			"%s is not the key of this network's authority for gateways; restore it from a backup", path)
	}
	return authority{certificate, key}, nil
}

// NextGatewayName returns the first numbered name that the directory does not know to be taken.
func (n *Network) NextGatewayName() string {
	for number := 1; ; number++ {
		if name := fmt.Sprintf("%s-%d", Gateway, number); !n.isNameTaken(name) {
			return name
		}
	}
}

// isNameTaken reports whether a node has or had a name, or a certificate has been issued for it.
func (n *Network) isNameTaken(name string) bool {
	_, listed := n.Node(name)
	_, err := os.Stat(filepath.Join(n.Dir, keyFile(name, "crt")))
	return listed || err == nil || n.IsRemoved(name)
}

// freeAddress returns host:port if no node has that address. If port is 0, freeAddress chooses a free port.
func (t *Topology) freeAddress(host string, port int) (string, error) {
	nodeAt := map[string]string{}
	lowest := 1 << 16 // This is above every port.
	for _, node := range t.Nodes {
		nodeAt[node.HTTP] = node.Name
		nodeAt[node.Peer] = node.Name
		_, text, _ := net.SplitHostPort(node.HTTP)
		if number, err := strconv.Atoi(text); err == nil {
			lowest = min(lowest, number)
		}
	}
	addressOf := func(port int) string { return net.JoinHostPort(host, strconv.Itoa(port)) }
	if port != 0 {
		if owner := nodeAt[addressOf(port)]; owner != "" {
			return "", fmt.Errorf("%s has the address %s; choose another port", owner, addressOf(port))
		}
		return addressOf(port), nil
	}
	highest := lowest + portRangeSize - 1
	for port := lowest; port <= highest; port++ {
		if nodeAt[addressOf(port)] == "" {
			return addressOf(port), nil
		}
	}
	return "", fmt.Errorf("the nodes on %s have all ports from %d to %d; choose another host or port",
		host, lowest, highest)
}

// trustedCertificatesExcept returns the content of TrustFile without the certificate of the named gateway.
func (n *Network) trustedCertificatesExcept(name string) (kept []byte) {
	// The file may be missing, because gateways with certificates from a public authority do not need it.
	text, _ := os.ReadFile(filepath.Join(n.Dir, TrustFile))
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		certificate, err := x509.ParseCertificate(block.Bytes)
		if err != nil || certificate.Subject.CommonName != name {
			kept = append(kept, pem.EncodeToMemory(block)...)
		}
	}
	return kept
}
