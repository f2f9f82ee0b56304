package transport

import (
	"crypto/tls"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
)

// Two nodes agree on a version within the TLS handshake, at no further round trip. Each version has an ALPN name, which
// also holds the hash of the genesis. The dialler offers the names of its versions, and the other node takes the newest
// that it has too. The dialler then sends a hello.

const (
	protocolNamePrefix = "keelhaul/%d/"
	// refusalLogInterval is how often the refusal of one peer is logged. A refused peer dials 40 times a second.
	refusalLogInterval = 10 * time.Second
)

// A hello is the first envelope on each stripe. It says what the connection is for, and which stripe this is.
type hello struct {
	// Transfer names the transfer that the dialler fetches. It is empty if the connection carries messages.
	Transfer string `pb:"1"`
	// Argument is passed to the Transfer function.
	Argument []byte `pb:"2"`
	// ConnID is a random number that all stripes of one connection share.
	ConnID uint64 `pb:"3"`
	// Stripe is the index of this stripe in its connection.
	Stripe uint8 `pb:"4"`
	// RemovedGateways are the removed gateways that the dialler knows of. A node is dialled as soon as it starts, so
	// it learns them even if it starts with an old network.toml.
	RemovedGateways []string `pb:"5"`
	// Members are the founders of the logs that either node keeps, in the dialler's order.
	Members []string `pb:"6"`
}

// protocolNames returns the ALPN names of a range of versions, newest first.
func protocolNames(oldest, newest protocol.Version, genesisHash common.Hash) (names []string) {
	for version := newest; version >= oldest; version-- {
		names = append(names, fmt.Sprintf(protocolNamePrefix, version)+genesisHash.Hex())
	}
	return names
}

// versionOf returns the version on which a TLS handshake has agreed, or 0 if the dialler offered none.
func versionOf(conn *tls.Conn) (version protocol.Version) {
	fmt.Sscanf(conn.ConnectionState().NegotiatedProtocol, protocolNamePrefix, &version)
	return version
}

// checkVersion returns an error unless a TLS handshake has agreed on a version that this release speaks.
func (r *release) checkVersion(conn *tls.Conn) error {
	if version := versionOf(conn); version < r.oldest {
		return fmt.Errorf("the peer runs a release that is too old for this one: it speaks version %d of the protocol, "+
			"and this node needs at least %d; upgrade the peer", version, r.oldest)
	}
	return nil
}

// explainMismatch says what to do if a peer has refused every ALPN name, and returns any other error unchanged. Package
// tls does not export the type of the alerts that it receives, so only the text identifies this one.
func (r *release) explainMismatch(err error) error {
	if !strings.HasSuffix(err.Error(), "no application protocol") {
		return err
	}
	return fmt.Errorf("the peer has another %s, or its release is too far from this one, which speaks version %d of "+
		"the protocol; compare the files and the releases: %w", config.GenesisFile, r.newest, err)
}

// Version returns the version in which this node now speaks to a peer, or 0 while their link is down. The peer may
// restart with its previous release at any time, and then skips what it does not know, as if that had been lost.
func (t *Transport) Version(peer string) protocol.Version {
	l := t.linkTo(peer)
	if l == nil {
		return 0
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.version
}

// Versions returns the Version of each peer whose link is up.
func (t *Transport) Versions() map[string]protocol.Version {
	versions := map[string]protocol.Version{}
	for _, peer := range slices.AppendSeq(t.Gateways(), maps.Keys(*t.links.Load())) {
		if version := t.Version(peer); version > 0 {
			versions[peer] = version
		}
	}
	return versions
}

// membersSharedWith returns the founders of the logs that this node or the peer keeps.
func (t *Transport) membersSharedWith(peer config.Node) (members []string) {
	for _, role := range []config.Role{config.Sequencer, config.Settlement} {
		if role == t.self.Role || role == peer.Role {
			members = append(members, t.network.FoundersOf(role)...)
		}
	}
	return members
}

// checkMembers refuses a peer whose log has other founders, because on empty disks each of two majorities could then
// elect a leader. A replica that lists only itself never meets the others, so the nodes of other roles refuse it too.
// Who votes later is decided in the log, and is no matter of the handshake.
func (t *Transport) checkMembers(peer config.Node, theirs []string) error {
	ours := t.membersSharedWith(peer)
	if slices.Equal(ours, theirs) {
		return nil
	}
	t.mu.Lock()
	isDue := time.Since(t.refusedAt[peer.Name]) >= refusalLogInterval
	if isDue {
		t.refusedAt[peer.Name] = time.Now()
	}
	t.mu.Unlock()
	if isDue {
		t.log.Error("refusing a peer whose list of members differs; list the same nodes in the same order in every "+
			config.TopologyFile, "peer", peer.Name, "theirs", theirs, "ours", ours)
	}
	return fmt.Errorf("%s has another list of members", peer.Name)
}

func isReplica(node config.Node) bool {
	return node.Role == config.Sequencer || node.Role == config.Settlement
}
