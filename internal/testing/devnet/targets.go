package devnet

import (
	"fmt"
	"slices"
	"strings"

	"github.com/keelhaul/keelhaul/internal/platform/config"
)

// CheckTarget returns an error if a fault could never find the target, whatever the state of the nodes.
func (n *Network) CheckTarget(target string) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	_, err := n.resolve(Fault{Target: target})
	return err
}

// resolve returns the members that f's target names. The caller holds n.mu.
func (n *Network) resolve(f Fault) (all []*member, _ error) {
	for target := range strings.SplitSeq(f.Target, ",") {
		named, err := n.resolveOne(f, strings.TrimSpace(target))
		if err != nil {
			return nil, err
		}
		all = append(all, slices.DeleteFunc(named, func(m *member) bool { return slices.Contains(all, m) })...)
	}
	return all, nil
}

func (n *Network) resolveOne(f Fault, target string) ([]*member, error) {
	switch target {
	case "leader":
		return slices.DeleteFunc(n.of(config.Sequencer), func(m *member) bool { return m != n.lastLeader }), nil
	case "follower":
		followers := slices.DeleteFunc(n.of(config.Sequencer), func(m *member) bool { return m == n.lastLeader })
		return firstHealthy(followers), nil
	case "sequencers":
		return n.of(config.Sequencer), nil
	case "gateway", "oracle":
		return firstHealthy(n.of(config.Role(target))), nil
	case "settlement":
		if f.damagesDisk() {
			return firstHealthy(n.of(config.Settlement)), nil
		}
		return n.of(config.Settlement), nil
	}
	if i := n.indexOf(target); i >= 0 {
		return []*member{n.members()[i]}, nil
	}
	if target == "leader-zone" && len(n.Config.Zones) > 0 {
		if n.lastLeader == nil {
			return nil, nil
		}
		target = n.zoneOf(n.lastLeader)
	}
	isIn := func(m *member) bool { return target == "all" || (target != "" && target == n.zoneOf(m)) }
	if slices.ContainsFunc(n.members(), isIn) {
		return slices.DeleteFunc(slices.Clone(n.members()), func(m *member) bool {
			return !isIn(m) || checkEngineFault(f, []*member{m}) != nil
		}), nil
	}
	return nil, fmt.Errorf("%q is no target; use leader, follower, sequencers, gateway, oracle, settlement, all, or a name in %s; "+
		"a network with zones also has zone-1 to zone-3, and leader-zone", target, ClusterFile(n.dir))
}

// zoneOf returns the zone of a node, or of an engine's node, or "".
func (n *Network) zoneOf(m *member) string {
	node, _ := n.Config.Node(strings.TrimSuffix(m.Name, EngineName("")))
	return n.Config.Zones[node.Host()]
}

// firstHealthy returns the first of members that is running and has no fault, if there is one.
func firstHealthy(members []*member) []*member {
	for _, m := range members {
		if len(m.faults) == 0 && m.locate().awake() {
			return []*member{m}
		}
	}
	return nil
}
