package monitor

import (
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/config"
)

// checkLists reports where a leader's list of replicas differs from network.toml.
func (o *Overview) checkLists(nodes []config.Node, statuses []*nodeStatus) {
	file := config.Topology{Nodes: nodes}
	for i, s := range statuses {
		if s == nil || !s.Leader || s.Replicas == nil {
			continue
		}
		names := file.Names(nodes[i].Role)
		for _, name := range names {
			if !s.Replicas.Votes(name) {
				o.report("%s has no vote; repeat the command that adds or removes it", name)
			}
		}
		for _, name := range slices.Concat(s.Replicas.Voters, s.Replicas.Learners) {
			if !slices.Contains(names, name) {
				o.report("%s is in its log's list, but not in this %s; restore the entry, or remove the node with "+
					"keelhaul admin", name, config.TopologyFile)
			}
		}
	}
}

// checkCertificates reports each node whose certificate expires soon, or that trusts other authorities than this
// directory does.
func (o *Overview) checkCertificates(network *config.Network, now time.Time, statuses []*nodeStatus) {
	if own, err := network.Identity(config.OperatorName); err == nil && own.Status().Expires.Sub(now) < config.RenewalNotice {
		o.report("the operator's certificate expires on %s; renew it with keelhaul key certificate",
			own.Status().Expires.Format(time.DateOnly))
	}
	authorities := network.AuthoritiesDigest()
	for _, s := range statuses {
		if s == nil || s.Certificate == nil {
			continue
		}
		if expires := s.Certificate.Expires; expires.Sub(now) < config.RenewalNotice {
			o.report("%s's certificate expires on %s; renew it with keelhaul key certificate", s.Name, expires.Format(time.DateOnly))
		}
		if !s.HTTPSExpires.IsZero() {
			o.report("%s's certificate for HTTPS expires on %s; renew it, and restart the node", s.Name,
				s.HTTPSExpires.Format(time.DateOnly))
		}
		if authorities != "" && s.Certificate.Authorities != authorities {
			o.report("%s has another ca.crt, and so may refuse a node or accept a revoked one", s.Name)
		}
	}
}
