package config

import (
	"fmt"
	"maps"
	"net"
	"slices"
)

// Host returns the name or IP address of the node's machine.
func (n Node) Host() string {
	host, _, _ := net.SplitHostPort(n.HTTP)
	return host
}

// CheckZones returns why the loss of one zone would stop the network or a chain that has a standby, or nil. A network
// without zones, or in one zone, passes.
func (t *Topology) CheckZones() error {
	if faults := t.zoneFaults(); len(faults) > 0 {
		return faults[slices.Min(slices.Collect(maps.Keys(faults)))]
	}
	return nil
}

// HostsWithoutZone returns the hosts that the zones omit, in order. A network without zones has none.
func (t *Topology) HostsWithoutZone() (hosts []string) {
	for _, n := range t.Nodes {
		if len(t.Zones) > 0 && t.Zones[n.Host()] == "" {
			hosts = append(hosts, n.Host())
		}
	}
	slices.Sort(hosts)
	return slices.Compact(hosts)
}

// zoneFaults returns the errors of CheckZones, by what they are about.
func (t *Topology) zoneFaults() map[string]error {
	faults, used := map[string]error{}, map[string]bool{}
	for _, n := range t.Nodes {
		if zone := t.Zones[n.Host()]; zone != "" {
			used[zone] = true
		}
	}
	for _, host := range t.HostsWithoutZone() {
		faults[" "+host] = fmt.Errorf("the host %s has no zone; name one with --zone", host)
	}
	if len(used) < 2 {
		return faults
	}
	for _, n := range t.Nodes {
		zone, peers := t.Zones[n.Host()], t.Of(n.Role)
		beside := slices.DeleteFunc(slices.Clone(peers), func(peer Node) bool {
			return t.Zones[peer.Host()] != zone || peer.ChainName() != n.ChainName()
		})
		switch {
		case (n.Role == Sequencer || n.Role == Settlement) && 2*len(beside) > len(peers):
			faults[string(n.Role)+" "+zone] = fmt.Errorf("zone %s would hold %d of the %d %s nodes, so its loss would stop "+
				"the network; spread them over at least three zones", zone, len(beside), len(peers), n.Role)
		case n.IsStandby() && len(beside) > 1:
			faults[n.Name] = fmt.Errorf("%s and its standby would both be in zone %s; choose a host in another zone",
				n.ChainName(), zone)
		}
	}
	return faults
}

// changeNodes replaces the nodes, unless that adds a reason for CheckZones to fail. A network that is in one zone may
// spread step by step.
func (t *Topology) changeNodes(nodes []Node) error {
	before, zones := t.zoneFaults(), map[string]bool{}
	for _, n := range t.Nodes {
		zones[t.Zones[n.Host()]] = true
	}
	if zone := t.Zones[t.Nodes[0].Host()]; len(zones) == 1 {
		before[string(Sequencer)+" "+zone], before[string(Settlement)+" "+zone] = nil, nil
		for _, n := range t.Nodes {
			before[n.Name] = nil
		}
	}
	after := (&Topology{Nodes: nodes, Zones: t.Zones}).zoneFaults()
	for _, subject := range slices.Sorted(maps.Keys(after)) {
		if _, isOld := before[subject]; !isOld {
			return after[subject]
		}
	}
	t.Nodes = nodes
	return nil
}

// setZone puts a host into a zone, unless zone is empty.
func (t *Topology) setZone(host, zone string) error {
	switch known := t.Zones[host]; {
	case zone == "" || zone == known:
		return nil
	case len(t.Zones) == 0:
		return fmt.Errorf("this network has no zones; leave out --zone, or first list every host under [zones] in %s", TopologyFile)
	case known != "" && slices.ContainsFunc(t.Nodes, func(n Node) bool { return n.Host() == host }):
		return fmt.Errorf("the host %s is in zone %s; leave out --zone", host, known)
	}
	t.Zones[host] = zone
	return nil
}

// validateLeadZone allows a zone without a sequencer, since one may be on its way to another host.
func (t *Topology) validateLeadZone() error {
	zones := slices.Compact(slices.Sorted(maps.Values(t.Zones)))
	switch zone := t.Tuning.LeadZone; {
	case zone == "" || slices.Contains(zones, zone):
		return nil
	case len(zones) == 0:
		return fmt.Errorf("this network has no zones; remove tuning.lead_zone, or list every host under [zones] in %s", TopologyFile)
	default:
		return fmt.Errorf("tuning.lead_zone is %q; use one of %v, or remove it", zone, zones)
	}
}

// SharesMachineWith reports whether two nodes run on one machine. All loopback addresses do.
func (n Node) SharesMachineWith(other Node) bool {
	return n.Host() == other.Host() || (net.ParseIP(n.Host()).IsLoopback() && net.ParseIP(other.Host()).IsLoopback())
}
