package devnet

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/platform/config"
)

// configure creates the configuration in dir, or updates an existing one to match o.
func configure(dir string, o Options) (*config.Network, error) {
	if _, err := os.Stat(filepath.Join(dir, config.GenesisFile)); !errors.Is(err, fs.ErrNotExist) {
		if err := config.EditTopology(dir, o.reconfigure); err != nil {
			return nil, err
		}
		return config.Load(dir)
	}
	g := genesis.Default(time.Now().Truncate(time.Second))
	g.Testing = true
	t := config.Topology{Tuning: config.DefaultTuning()}
	t.Tuning.Limits = config.LoadTestLimits()
	t.Tuning.ListGateways = true
	if err := o.apply(g, &t.Tuning); err != nil {
		return nil, err
	}
	counts := map[config.Role]int{
		config.Gateway: cmp.Or(o.Gateways, 2), config.Sequencer: cmp.Or(o.Sequencers, 3),
		config.ChainRole: len(g.Chains), config.Settlement: 3, config.Oracle: 2,
	}
	if o.Standbys {
		counts[Standby] = len(g.Chains)
	}
	var err error
	if t.Nodes, err = placeLocally(g, counts, cmp.Or(o.Port, DefaultPort)); err != nil {
		return nil, err
	}
	if o.Zones {
		spreadOverZones(&t)
	}
	if err := checkPorts(t.Nodes); err != nil {
		return nil, err
	}
	return config.Create(dir, g, t)
}

// reconfigure changes the ports and the tuning of an existing network. Nothing else about it can change.
func (o Options) reconfigure(c *config.Network) error {
	for _, name := range o.EVM {
		if chain := c.Genesis.ChainByName(name); chain >= 0 && !c.Genesis.Chains[chain].IsEVM() {
			return fmt.Errorf("%s describes a network whose %s runs no contracts, and --evm cannot change that; choose an empty --dir", c.Dir, name)
		}
	}
	rules := c.Genesis.Hash()
	if err := o.apply(c.Genesis, &c.Tuning); err != nil {
		return err
	}
	counts := map[config.Role]int{}
	for _, node := range c.Nodes {
		counts[node.Role]++
	}
	differs := func(wanted int, role config.Role) bool { return wanted != 0 && wanted != counts[role] }
	if o.Standbys && len(c.ChainNames()) == len(c.Of(config.ChainRole)) {
		return fmt.Errorf("%s describes a network without standbys; resume it, and use keelhaul admin add-standby", c.Dir)
	}
	if c.Genesis.Hash() != rules || differs(o.Gateways, config.Gateway) || differs(o.Sequencers, config.Sequencer) {
		return fmt.Errorf("%s describes a network with other rules or nodes; choose an empty --dir", c.Dir)
	}
	if o.Port != 0 {
		if slices.ContainsFunc(c.Nodes, func(node config.Node) bool { return !isLocal(node) }) {
			return fmt.Errorf("%s has hosts or TLS settings that --port would replace; leave out --port", c.Dir)
		}
		// Only the addresses are taken, since nodes may have been added and removed.
		places, err := placeLocally(new(genesis.Genesis), map[config.Role]int{config.Sequencer: len(c.Nodes)}, o.Port)
		if err != nil {
			return err
		}
		for i, place := range places {
			if len(c.Zones) > 0 {
				place = movedTo(place, c.Nodes[i].Host())
			}
			if c.Nodes[i].HTTP = place.HTTP; c.Nodes[i].Peer != "" {
				c.Nodes[i].Peer = place.Peer
			}
		}
	}
	return cmp.Or(c.Topology.Validate(c.Genesis), checkPorts(c.Nodes))
}

// isLocal reports whether a node serves plain HTTP on a loopback address, as the nodes of placeLocally do.
func isLocal(node config.Node) bool {
	host, _, _ := net.SplitHostPort(node.HTTP)
	return net.ParseIP(host).IsLoopback() && !node.HTTPS
}

func (o Options) apply(g *genesis.Genesis, t *config.Tuning) error {
	if o.Genesis != nil {
		o.Genesis(g)
	}
	if o.Tuning != nil {
		o.Tuning(t)
	}
	return UseEVM(g, o.EVM)
}

func placeLocally(g *genesis.Genesis, counts map[config.Role]int, port int) ([]config.Node, error) {
	hosts := map[config.Role][]string{}
	for role, count := range counts {
		hosts[role] = slices.Repeat([]string{loopback}, max(count, 0))
	}
	return Place(g, hosts, port)
}

// spreadOverZones puts the nodes of each role into three zones in turn, and a standby into the zone after its chain's.
func spreadOverZones(t *config.Topology) {
	const zones = 3
	t.Zones = map[string]string{}
	for i, node := range t.Nodes {
		turn := slices.Index(t.Names(node.Role), node.Name)
		if node.IsStandby() {
			turn = slices.Index(t.Names(node.Role), node.ChainName()) + 1
		}
		host := fmt.Sprintf("127.0.%d.1", turn%zones)
		t.Zones[host], t.Nodes[i] = fmt.Sprint("zone-", turn%zones+1), movedTo(node, host)
	}
}

func movedTo(node config.Node, host string) config.Node {
	node.HTTP, node.Peer = strings.Replace(node.HTTP, loopback, host, 1), strings.Replace(node.Peer, loopback, host, 1)
	return node
}
