package config

import (
	"crypto/ed25519"
	"crypto/x509"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

var tokenEncoding = base64.StdEncoding.Strict()

const (
	// serialBytes is the size of a token's serial: the sender's run, and the token's number in that run.
	serialBytes = 16
	// tokenWindow is how many later tokens may overtake a token on its way. It is twice the calls that a gateway can
	// have in progress.
	tokenWindow = 4096
	// maxTokenRuns is for how many runs of one sender a receiver keeps a window of tokens.
	maxTokenRuns = 8
	// maxClosedRuns is for how many further runs it keeps only the highest number.
	maxClosedRuns = 4096
)

// NodeTokens issues and checks node tokens. A token lets a node distinguish the HTTP requests of gateways and oracles
// from those of unauthenticated clients, even when both come from the same IP address.
//
// A token is a serial, the sending node's signature over that serial and the receiving node's name, and the sending
// node's certificate. No other receiver accepts the token, and its own receiver accepts it only once, so a copy is
// worth nothing. But a token travels unencrypted, and a receiver that restarts forgets which ones it has seen. So a
// token may raise the sending node's limits, but must never authorize anything else.
type NodeTokens struct {
	network  *Network
	self     string
	identity *Identity
	// run is the time at which this process began to issue tokens. Receivers never compare it with their own clocks.
	run uint64

	// issued holds the number of the last token for each receiver, by name.
	issued map[string]*atomic.Uint64
	// senders maps the signed part of each recognized certificate to its *tokenSender. Anyone could vary the rest of a
	// certificate, and so make a used token look like the first of a new sender.
	senders sync.Map
}

// A tokenSender is a node that may send tokens, with those that it has used.
type tokenSender struct {
	Node
	key ed25519.PublicKey

	mu sync.Mutex
	// used holds, for each run, the highest number that has been accepted with each remainder modulo tokenWindow.
	used map[uint64]*[tokenWindow]uint64
	// runs lists the keys of used, in the order in which they came. Their values say nothing about which run is the
	// current one, because the sender's clock may have been wrong.
	runs []uint64
	// closed holds the highest accepted number of each run that has left used.
	closed map[uint64]uint64
}

// NodeTokens returns the NodeTokens of the named node.
func (n *Network) NodeTokens(name string) (*NodeTokens, error) {
	identity, err := n.Identity(name)
	if err != nil {
		return nil, err
	}
	t := &NodeTokens{
		network: n, self: name, identity: identity,
		run: uint64(time.Now().UnixNano()), issued: map[string]*atomic.Uint64{},
	}
	for _, node := range n.Nodes {
		t.issued[node.Name] = new(atomic.Uint64)
	}
	return t, nil
}

// For returns a new token for one request to the node that serves HTTP at host:port, or "" if no node does.
func (t *NodeTokens) For(address string) string {
	for _, node := range t.network.Nodes {
		if t.network.Locate(node.Name).HTTP == address {
			return t.issue(node.Name)
		}
	}
	return ""
}

func (t *NodeTokens) issue(receiver string) string {
	certificate := t.identity.certificate
	key, isEd25519 := certificate.PrivateKey.(ed25519.PrivateKey)
	if !isEd25519 {
		return ""
	}
	serial := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, t.run), t.issued[receiver].Add(1))
	signature := ed25519.Sign(key, tokenMessage(receiver, serial))
	return tokenEncoding.EncodeToString(slices.Concat(serial, signature, certificate.Certificate[0]))
}

// Check returns the gateway or oracle that issued the token. It returns false unless the token is valid for this node,
// and has not been used before.
func (t *NodeTokens) Check(token string) (Node, bool) {
	const certificateStart = serialBytes + ed25519.SignatureSize
	raw, err := tokenEncoding.DecodeString(token)
	if err != nil || len(raw) < certificateStart {
		return Node{}, false
	}
	serial, signature := raw[:serialBytes], raw[serialBytes:certificateStart]
	sender := t.senderOf(raw[certificateStart:])
	if sender == nil || t.IsRevoked(sender.Name) {
		return Node{}, false
	}
	if !ed25519.Verify(sender.key, tokenMessage(t.self, serial), signature) {
		return Node{}, false
	}
	if !sender.use(binary.BigEndian.Uint64(serial), binary.BigEndian.Uint64(serial[8:])) {
		return Node{}, false
	}
	return sender.Node, true
}

// senderOf returns the owner of a certificate, or nil unless that is a node which may send tokens to this one.
func (t *NodeTokens) senderOf(der []byte) *tokenSender {
	certificate, err := x509.ParseCertificate(der)
	if err != nil {
		return nil
	}
	signedPart := string(certificate.RawTBSCertificate)
	if known, ok := t.senders.Load(signedPart); ok {
		return known.(*tokenSender)
	}
	key, isEd25519 := certificate.PublicKey.(ed25519.PublicKey)
	if !isEd25519 {
		return nil
	}
	node, err := t.identity.Recognize(certificate)
	// An oracle calls only settlement members, and no other node has a reason to trust it.
	receiver, _ := t.network.Node(t.self)
	maySendTokens := node.Role == Gateway || (node.Role == Oracle && receiver.Role == Settlement)
	if err != nil || !maySendTokens {
		return nil
	}
	sender := &tokenSender{
		Node: node, key: key, used: map[uint64]*[tokenWindow]uint64{}, closed: map[uint64]uint64{},
	}
	known, _ := t.senders.LoadOrStore(signedPart, sender)
	return known.(*tokenSender)
}

// use records a token as used. It reports false if the token may have been used before.
func (s *tokenSender) use(run, number uint64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.used[run] == nil {
		if number <= s.closed[run] {
			return false
		}
		s.openWindow(run)
	}
	highest := &s.used[run][number%tokenWindow]
	if number <= *highest {
		return false
	}
	*highest = number
	return true
}

// openWindow adds a run to s.used, and closes the run that came first if there are too many. A closed run can be opened
// again, so that no token of another run can lock the sender out. The caller holds s.mu.
func (s *tokenSender) openWindow(run uint64) {
	window := new([tokenWindow]uint64)
	for i := range window {
		window[i] = s.closed[run]
	}
	delete(s.closed, run)
	s.used[run], s.runs = window, append(s.runs, run)
	if len(s.runs) <= maxTokenRuns {
		return
	}
	if len(s.closed) == maxClosedRuns {
		delete(s.closed, slices.Min(slices.Collect(maps.Keys(s.closed))))
	}
	first := s.runs[0]
	s.closed[first] = slices.Max(s.used[first][:])
	delete(s.used, first)
	s.runs = s.runs[1:]
}

// IsRevoked reports whether the tokens of the named node are no longer valid, because it is a removed gateway.
func (t *NodeTokens) IsRevoked(name string) bool { return t.network.IsRemoved(name) }

// tokenMessage returns the message that a token signs. Its wording is part of the protocol.
func tokenMessage(receiver string, serial []byte) []byte {
	return fmt.Appendf(nil, "Keelhaul pass %x for %s", serial, receiver)
}
