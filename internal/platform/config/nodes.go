package config

import (
	"cmp"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/keelhaul/keelhaul/internal/platform/textfile"
)

const (
	// PeerPortOffset is how far a node's peer port lies above its HTTP port, unless the operator chooses otherwise.
	PeerPortOffset = 50
	// portRangeSize is how many ports AddNode may choose from, counting from the network's lowest HTTP port.
	portRangeSize = PeerPortOffset - 1
	// randomNameLength is how many characters of base 32 tell a new gateway from all others.
	randomNameLength = 8
)

// nodeName matches a name that works in a file's name, a certificate and a systemd unit.
var nodeName = regexp.MustCompile(`^[a-z0-9][a-z0-9-]{0,62}$`)

// A NewNode describes a node for AddNode.
type NewNode struct {
	// Name is the next numbered one if it is empty. A gateway's is then drawn at random, because a directory that was
	// restored from a backup does not know which names are taken, and no log lists the gateways.
	Name string
	Role Role
	Host string
	// Zone is needed for a new host, if the network has zones.
	Zone string
	// HTTPPort and PeerPort are the lowest of the network's ports that are free on the host, if they are 0.
	HTTPPort, PeerPort int
	// Adjust is optional, and sets the entry's other fields.
	Adjust func(*Node)

	// hasOldName is set for the node of a chain that exists, whose name may be any that a genesis allows.
	hasOldName bool
}

// AddNode adds a node to the configuration directory dir, and issues its certificate. A sequencer also gets a signing
// key, and a node serves TLS if the first of its role does, or guard says so. The entry only says where to find the node: it gives a
// replica no vote.
func AddNode(dir string, wanted NewNode) (added Node, err error) {
	err = EditTopology(dir, func(n *Network) error {
		if added, err = n.insertNode(wanted); err != nil {
			return err
		}
		return n.writeKeysOf(added)
	})
	return added, err
}

// CheckNewNode returns the error with which AddNode would refuse a node, and changes nothing.
func CheckNewNode(dir string, wanted NewNode) error {
	trial, err := Load(dir)
	if err == nil {
		_, err = trial.insertNode(wanted)
	}
	return err
}

// insertNode adds a node to n.Topology, and writes no file.
func (n *Network) insertNode(wanted NewNode) (Node, error) {
	added, err := n.entryFor(wanted)
	if err != nil {
		return added, err
	}
	n.pinFounders(added.Role)
	place := len(n.Nodes)
	if peers := n.Of(added.Role); len(peers) > 0 {
		place = slices.Index(n.Nodes, peers[len(peers)-1]) + 1
	}
	nodes := slices.Insert(slices.Clone(n.Nodes), place, added)
	if err := cmp.Or(n.checkEnginePortsFree(added), n.setZone(wanted.Host, wanted.Zone), n.changeNodes(nodes)); err != nil {
		return added, err
	}
	return added, cmp.Or(n.Topology.Validate(n.Genesis), n.checkAddressesFree(added))
}

// entryFor chooses the name and the addresses of a new node.
func (n *Network) entryFor(wanted NewNode) (entry Node, err error) {
	entry = Node{Name: cmp.Or(wanted.Name, n.NextName(wanted.Role)), Role: wanted.Role}
	if wanted.Role == Gateway {
		entry.Name = cmp.Or(wanted.Name, fmt.Sprintf("%s-%s", Gateway, strings.ToLower(rand.Text()[:randomNameLength])))
	}
	if peers := n.Of(wanted.Role); len(peers) > 0 {
		entry.HTTPS = peers[0].HTTPS
	}
	if !nodeName.MatchString(entry.Name) && !entry.IsStandby() && !wanted.hasOldName {
		return entry, fmt.Errorf("%q is no name for a %s; use up to 63 small letters, digits and hyphens",
			entry.Name, entry.Role)
	}
	if n.isNameTaken(entry) {
		return entry, fmt.Errorf("the name %s has been given before, and no name is used twice", entry.Name)
	}
	entry.HTTP, err = n.freeAddress(wanted.Host, wanted.HTTPPort, 0)
	if err == nil && entry.Role.HasPeerPort() {
		entry.Peer, err = n.freeAddress(wanted.Host, wanted.PeerPort, PeerPortOffset)
	}
	entry = n.guard(entry)
	if wanted.Adjust != nil {
		wanted.Adjust(&entry)
	}
	return entry, err
}

// writeKeysOf writes the keys and certificates that a new node needs.
func (n *Network) writeKeysOf(added Node) error {
	issuer, err := n.issuerFor(added.Role)
	if err != nil {
		return err
	}
	files := map[string][]byte{}
	issuer.issue(files, added, 0)
	if added.HTTPS {
		files[TrustFile] = n.trustedCertificatesExcept(added.Name)
		issueHTTPS(files, Topology{Nodes: []Node{added}})
	}
	if added.Role == Sequencer {
		password, err := readPassword()
		if err != nil {
			return err
		}
		_, files[keyFile(added.Name, "signer")] = newSigner(password)
	}
	return replaceFiles(n.Dir, files)
}

// RemoveNode removes a node from the configuration directory dir, and revokes its name. A replica must have left its
// log's list first, or it would count as a voter that is down.
func RemoveNode(dir, name string) error {
	return EditTopology(dir, func(n *Network) error {
		listed, _ := n.Node(name)
		node, err := n.Removable(listed.Role, name)
		if err != nil {
			return err
		}
		n.pinFounders(node.Role)
		n.Nodes = slices.DeleteFunc(n.Nodes, func(other Node) bool { return other.Name == name })
		if node.Role == Gateway {
			n.RemovedGateways = append(n.RemovedGateways, name)
		} else {
			n.Revoked = append(n.Revoked, name)
		}
		if !node.HTTPS {
			return nil
		}
		return replaceFile(filepath.Join(dir, TrustFile), n.trustedCertificatesExcept(name), 0o600)
	})
}

// Removable returns the node with the given role and name, or the reason why that node cannot be removed.
func (t *Topology) Removable(role Role, name string) (Node, error) {
	node, isListed := t.Node(name)
	switch {
	case slices.Contains(t.revocations(), name):
		return Node{}, fmt.Errorf("%s has been removed already", name)
	case role == "":
		return Node{}, fmt.Errorf("there is no node %q; name one of %s", name, TopologyFile)
	case !isListed || node.Role != role:
		return Node{}, fmt.Errorf("there is no %s %q; use one of %v", role, name, t.Names(role))
	case len(t.Of(role)) == 1:
		return Node{}, fmt.Errorf("%s is the last %s node; add another first", name, role)
	}
	rest := slices.DeleteFunc(slices.Clone(t.Nodes), func(other Node) bool { return other == node })
	return node, new(*t).changeNodes(rest)
}

// FoundersOf returns the replicas with which the log of a role began. They identify that log, and vote until an entry
// of the log names other voters.
func (t *Topology) FoundersOf(role Role) []string {
	if founders := t.Founders[role]; len(founders) > 0 {
		return founders
	}
	return t.Names(role)
}

// VotersOfOverride returns the sequencers with which an override begins its log, or nil if those are the founders. The log
// that had the list is being given up, so the operator's file names them.
func (t *Topology) VotersOfOverride() []string {
	if names := t.Names(Sequencer); !slices.Equal(names, t.FoundersOf(Sequencer)) {
		return names
	}
	return nil
}

// pinFounders writes down the founders of a role's log, before the role's nodes change for the first time.
func (t *Topology) pinFounders(role Role) {
	if role != Sequencer && role != Settlement {
		return
	}
	if t.Founders == nil {
		t.Founders = map[Role][]string{}
	}
	t.Founders[role] = t.FoundersOf(role)
}

// NextName returns the first numbered name for a node of a role that the directory does not know to be taken.
func (n *Network) NextName(role Role) string {
	for number := 1; ; number++ {
		if node := (Node{Name: fmt.Sprintf("%s-%d", role, number), Role: role}); !n.isNameTaken(node) {
			return node.Name
		}
	}
}

// isNameTaken reports whether another node has or had a new node's name. A gateway runs without an entry in the other
// nodes' files, so its certificate is enough. Any other node's is what an interrupted AddNode has left.
func (n *Network) isNameTaken(node Node) bool {
	_, listed := n.Node(node.Name)
	_, err := os.Stat(filepath.Join(n.Dir, keyFile(node.Name, "crt")))
	return listed || (err == nil && node.Role == Gateway) || n.IsRemoved(node.Name)
}

// freeAddress returns host:port if no node has that address. If port is 0, freeAddress chooses a free port, from
// offset above the lowest HTTP port on.
func (t *Topology) freeAddress(host string, port, offset int) (string, error) {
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
	lowest += offset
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
	text, _ := textfile.Read(filepath.Join(n.Dir, TrustFile))
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		certificate, err := x509.ParseCertificate(block.Bytes)
		if err != nil || certificate.Subject.CommonName != name {
			kept = append(kept, pem.EncodeToMemory(block)...)
		}
	}
	return kept
}
