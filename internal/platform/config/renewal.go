package config

import (
	"crypto/x509"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
)

// A revocation is a node's name, which revokes all certificates of that name for good, or NAME<GENERATION, which
// revokes those of a lower generation.
const generationSeparator = "<"

// revokes reports whether a revocation applies to a certificate.
func revokes(revocation string, certificate *x509.Certificate) bool {
	name, text, isPartial := strings.Cut(revocation, generationSeparator)
	if name != certificate.Subject.CommonName {
		return false
	}
	firstValid, _ := strconv.ParseUint(text, 10, 64)
	return !isPartial || generationOf(certificate) < firstValid
}

// revocations returns all that the file revokes.
func (t *Topology) revocations() []string { return slices.Concat(t.RemovedGateways, t.Revoked) }

// ownersNamed returns the named nodes, among which the operator may be. No name stands for all of them.
func (t *Topology) ownersNamed(names []string) ([]Node, error) {
	for _, name := range names {
		if _, listed := t.Node(name); !listed && name != OperatorName {
			return nil, fmt.Errorf("there is no node %q; name one of %s, or %s", name, TopologyFile, OperatorName)
		}
	}
	isOther := func(owner Node) bool { return len(names) > 0 && !slices.Contains(names, owner.Name) }
	return slices.DeleteFunc(t.certificateOwners(), isOther), nil
}

// RenewCertificates gives the named nodes of the configuration directory dir new keys and certificates. No name stands
// for all nodes and the operator. The earlier certificates stay valid.
func RenewCertificates(dir string, names ...string) error {
	return EditTopology(dir, func(n *Network) error {
		owners, err := n.ownersNamed(names)
		if err != nil {
			return err
		}
		trusted, err := n.readAuthorities()
		if err != nil {
			return err
		}
		issuer, err := n.readAuthority(trusted, authorityKind)
		if err != nil {
			return err
		}
		files := map[string][]byte{}
		for _, owner := range owners {
			var after uint64
			if old, err := n.readCredentials(owner.Name); err == nil { // A lost or damaged certificate can be renewed too.
				after = generationOf(old.certificate.Leaf)
			}
			issuer.issue(files, owner, after)
			if err := n.renewHTTPS(owner); err != nil {
				return err
			}
		}
		return replaceFiles(dir, files)
	})
}

// RevokeEarlierCertificates revokes each certificate of the named nodes that is older than the one in the configuration
// directory dir. With no name it does so for all nodes and the operator, and ends the trust in all authorities but the
// newest.
func RevokeEarlierCertificates(dir string, names ...string) error {
	return EditTopology(dir, func(n *Network) error {
		owners, err := n.ownersNamed(names)
		if err != nil {
			return err
		}
		trusted, err := n.readAuthorities()
		if err != nil {
			return err
		}
		if len(names) == 0 {
			trusted = trusted[len(trusted)-1:]
		}
		for _, owner := range owners {
			current, err := n.readCredentials(owner.Name)
			if err != nil {
				return err
			}
			leaf := current.certificate.Leaf
			if generationOf(leaf) == 0 || trusted.issuerOf(leaf) == nil {
				return fmt.Errorf("%s's certificate is from an earlier authority; renew it with keelhaul key certificate first",
					owner.Name)
			}
			revocation := fmt.Sprint(owner.Name, generationSeparator, generationOf(leaf))
			if !slices.Contains(n.Revoked, revocation) {
				n.Revoked = append(n.Revoked, revocation)
			}
		}
		return n.writeAuthorities(trusted)
	})
}

// RevokeUpTo revokes the certificates of a name that were issued by some time.
func (t *Topology) RevokeUpTo(name string, last time.Time) {
	t.Revoked = append(slices.Clone(t.Revoked), fmt.Sprint(name, generationSeparator, last.Unix()+1))
}

// RevokeName revokes all certificates of a node that the configuration directory dir does not list.
func RevokeName(dir, name string) error {
	return EditTopology(dir, func(n *Network) error {
		n.Revoked = append(n.Revoked, name)
		return nil
	})
}
