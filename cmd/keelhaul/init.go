package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"strings"
	"time"
	"unicode"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/testing/devnet"
)

type initCmd struct {
	Dir        string   `required:"" type:"path" placeholder:"D" help:"Where to write the configuration and the keys."`
	Gateways   []string `required:"" placeholder:"HOST" help:"A host for each gateway. In every list, a host may be repeated."`
	Sequencers []string `required:"" placeholder:"HOST" help:"A host for each sequencer. Three sequencers survive the loss of one, and five survive the loss of two."`
	Chains     []string `required:"" placeholder:"HOST" help:"Hosts for the six chains, which are assigned to the hosts in turn."`
	Settlement []string `required:"" placeholder:"HOST" help:"A host for each settlement member."`
	Oracles    []string `required:"" placeholder:"HOST" help:"A host for each oracle."`
	Port       int      `default:"8545" help:"The first of up to 100 ports on each host."`
	Workload   string   `type:"path" placeholder:"F" help:"Give the network the chains and rules of this workload file, and a load test's limits on clients, for keelhaul bench --config."`
	Rate       *float64 `placeholder:"N" help:"With --workload, scale its block capacities, for keelhaul bench --rate N."`
	HTTPS      bool     `help:"Make the gateways serve TLS, with generated certificates that you can replace later."`
	Testing    bool     `help:"Let anyone who can reach a node inject faults into it, and use a load test's limits on clients. Never use this in production."`
}

func (c *initCmd) Run(context.Context) error {
	g := genesis.Default(time.Now().Truncate(time.Second))
	g.Testing = c.Testing
	if c.Workload != "" {
		w, err := loadWorkload(c.Workload, c.Rate)
		if err != nil {
			return err
		}
		w.Shape(g)
	} else if c.Rate != nil {
		return errors.New("--rate scales a workload, so name one with --workload")
	}
	hosts := map[config.Role][]string{
		config.Gateway: c.Gateways, config.Sequencer: c.Sequencers, config.ChainRole: c.Chains,
		config.Settlement: c.Settlement, config.Oracle: c.Oracles,
	}
	for _, role := range config.Roles {
		if len(hosts[role]) == 0 || slices.ContainsFunc(hosts[role], notAHost) {
			return fmt.Errorf("list the %s hosts as names or IP addresses without ports, separated by commas", role)
		}
	}
	if len(c.Chains) < len(g.Chains) {
		hosts[config.ChainRole] = slices.Repeat(c.Chains, len(g.Chains))[:len(g.Chains)]
	}
	nodes, err := devnet.Place(g, hosts, c.Port)
	if err != nil {
		return err
	}
	for i := range nodes {
		nodes[i].HTTPS = c.HTTPS && nodes[i].Role == config.Gateway
	}
	tuning := config.DefaultTuning()
	if c.Testing || c.Workload != "" {
		tuning.Limits = config.LoadTestLimits()
	}
	if _, err := config.Create(c.Dir, g, config.Topology{Tuning: tuning, Nodes: nodes}); err != nil {
		return err
	}
	fmt.Printf("Wrote %s. Change the rules in %s now, if at all: they are fixed once a node has run.\n", c.Dir,
		config.GenesisFile)
	fmt.Printf("Keep keys/%s.* off the nodes' hosts: it moves the collateral, and adds gateways.\n",
		config.OperatorName)
	fmt.Print(c.adviceOnOpening())
	if c.HTTPS {
		fmt.Printf("Clients must trust %s, as with SSL_CERT_FILE, until keys/NAME.https.* come from a public authority.\n", config.TrustFile)
	}
	printInstructions(nodes)
	return nil
}

// adviceOnOpening returns a line that says why the network is not fit for the public yet, or nothing if it is.
func (c *initCmd) adviceOnOpening() string {
	switch {
	case c.Testing:
		return "Anyone who reaches a node can inject faults, for good. Never open this network to the public.\n"
	case c.Workload != "":
		return "The limits on clients suit load tests. Before the public comes, delete [tuning.limits] from " +
			config.TopologyFile + ".\n"
	}
	return ""
}

// notAHost reports whether host is anything but a plain host name or IP address, such as a URL or an address with a
// port.
func notAHost(host string) bool {
	isStray := func(r rune) bool { return r > unicode.MaxASCII || strings.ContainsRune(":/ ", r) }
	isIP := net.ParseIP(host) != nil // An IPv6 address contains colons.
	hasStrayCharacters := !isIP && strings.ContainsFunc(host, isStray)
	return host == "" || hasStrayCharacters
}

// printInstructions prints, for each host of the given nodes, which files to copy there and which commands to run.
func printInstructions(nodes []config.Node) {
	const configDir, dataDir = "/etc/keelhaul", "/var/lib/keelhaul"
	var hosts []string
	nodesByHost := map[string][]config.Node{}
	for _, node := range nodes {
		host, _, _ := net.SplitHostPort(node.HTTP)
		nodesByHost[host] = append(nodesByHost[host], node)
		if len(nodesByHost[host]) == 1 {
			hosts = append(hosts, host)
		}
	}
	for _, host := range hosts {
		files := []string{config.GenesisFile, config.TopologyFile, "ca.crt"}
		for _, node := range nodesByHost[host] {
			files = append(files, "keys/"+node.Name+".*")
			// A gateway needs the trust file because its dashboard calls the other gateways.
			if node.HTTPS && !slices.Contains(files, config.TrustFile) {
				files = append(files, config.TrustFile)
			}
		}
		fmt.Printf("\nCopy to %s on %s, keeping the keys directory:\n  %s\nThen run there:\n", configDir, host,
			strings.Join(files, " "))
		for _, node := range nodesByHost[host] {
			fmt.Println("  keelhaul",
				strings.Join(devnet.NodeArgs(node, configDir, filepath.Join(dataDir, node.Name)), " "))
		}
	}
}
