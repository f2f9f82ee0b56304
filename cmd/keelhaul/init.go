package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/textfile"
	"github.com/keelhaul/keelhaul/internal/testing/bench/load"
	"github.com/keelhaul/keelhaul/internal/testing/devnet"
)

type initCmd struct {
	Dir        string            `required:"" type:"path" placeholder:"D" help:"Where to write the configuration and the keys."`
	Gateways   []string          `required:"" placeholder:"HOST" help:"A host for each gateway. In every list, a host may be repeated."`
	Sequencers []string          `required:"" placeholder:"HOST" help:"A host for each sequencer. Three sequencers survive the loss of one, and five survive the loss of two."`
	Chains     []string          `required:"" placeholder:"HOST" help:"Hosts for the chains, which are assigned to the hosts in turn."`
	Standbys   []string          `placeholder:"HOST" help:"Give every chain a standby, on these hosts in turn, and apart from the chain's own zone and host."`
	Settlement []string          `required:"" placeholder:"HOST" help:"A host for each settlement member."`
	Oracles    []string          `required:"" placeholder:"HOST" help:"A host for each oracle."`
	Zone       map[string]string `placeholder:"HOST=ZONE" mapsep:"," help:"The zone of each host. With several zones, none may hold most sequencers, most members, or both nodes of a chain."`
	Port       int               `default:"8545" help:"The first of up to 100 ports on each host, or 200 with over 39 chains."`
	Alloc      []allocation      `placeholder:"ADDRESS=ETHER" help:"Give an address that much ether on every chain. No other address starts with any, except on a network for tests."`
	Chain      []chainChoice     `placeholder:"NAME:ID[:SLOT_MS]" help:"Begin with this chain, in place of the six default ones. Repeat it for each chain. A slot is 200 to 12000 ms, and 2000 by default."`
	EVM        []string          `placeholder:"NAME" help:"The chains that run contracts, on go-ethereum."`
	Workload   string            `type:"path" placeholder:"F" help:"Give the network the chains and rules of this workload file, a load test's limits on clients and ether for every address, for keelhaul bench --config. Never use this in production."`
	Rate       *float64          `placeholder:"N" help:"Size the blocks, the escrow and the logs for N requests a second. With --workload, scale that as keelhaul bench --rate N does."`
	HTTPS      bool              `xor:"tls" help:"Make all nodes serve TLS, with generated certificates that you can replace later. That is the default unless all hosts are loopback ones, or the network is for tests."`
	PlainHTTP  bool              `xor:"tls" name:"plain-http" help:"Serve plain HTTP, as behind a proxy that adds TLS. Whoever is on the way can read API keys and transactions, and forge answers."`
	Testing    bool              `help:"Let nodes take faults over HTTP, give every address 1,000 ether, and use a load test's limits on clients. Never use this in production."`
}

func (c *initCmd) Run(context.Context) error {
	g := genesis.Default(time.Now().Truncate(time.Second))
	g.Testing = c.Testing
	if err := c.fund(g); err != nil {
		return err
	}
	if len(c.Chain) > 0 {
		if c.Workload != "" {
			return errors.New("a workload names its own chains, so leave out --chain")
		}
		g.Chains = nil
		for _, chain := range c.Chain {
			g.Chains = append(g.Chains, genesis.Chain(chain))
		}
	}
	tuning := config.DefaultTuning()
	if err := c.size(g, &tuning); err != nil {
		return err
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
	if len(c.Chains) < len(g.Chains) || len(c.Chain) > 0 {
		hosts[config.ChainRole] = slices.Repeat(c.Chains, len(g.Chains))[:len(g.Chains)]
	}
	if len(c.Standbys) > 0 {
		if slices.ContainsFunc(c.Standbys, notAHost) {
			return errors.New("list the standbys' hosts as names or IP addresses without ports, separated by commas")
		}
		hosts[devnet.Standby] = c.standbyHosts(hosts[config.ChainRole])
	}
	nodes, err := devnet.Place(g, hosts, c.Port)
	if err == nil {
		err = c.checkZones(nodes)
	}
	if err != nil {
		return err
	}
	c.HTTPS = c.HTTPS || (!c.PlainHTTP && !c.isForTests() && slices.ContainsFunc(nodes, config.Node.IsExposed))
	for i := range nodes {
		nodes[i].HTTPS = c.HTTPS
	}
	topology := config.Topology{Tuning: tuning, Nodes: nodes, Zones: c.Zone}
	if c.Testing {
		topology.GuardFaults()
	}
	if _, err := config.Create(c.Dir, g, topology); err != nil {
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
	err = printInstructions(c.Dir, nodes)
	printEngineInstructions(g, nodes, nodes)
	return err
}

func (c *initCmd) isForTests() bool { return c.Testing || c.Workload != "" }

// size gives the chains their engines, and fits them and the tuning to the workload or the rate.
func (c *initCmd) size(g *genesis.Genesis, tuning *config.Tuning) error {
	var rate config.Rate
	if c.Rate != nil {
		rate = config.Rate(*c.Rate)
		if err := rate.Validate(); err != nil {
			return err
		}
	}
	if c.Workload != "" {
		w, err := loadWorkload(c.Workload, c.Rate)
		if err != nil {
			return err
		}
		if c.Testing && w.Network.Public {
			return errors.New("the workload's network is public, so leave out --testing")
		}
		w.Shape(g)
		load.Fund(w, g)
		rate = config.Rate(w.PeakRate())
		tuning.MaxAccounts = max(tuning.MaxAccounts, w.Rows())
	}
	if err := devnet.UseEVM(g, c.EVM); err != nil {
		return err
	}
	if c.Workload == "" {
		rate.SizeGenesis(g)
	}
	if c.isForTests() {
		tuning.Limits = config.LoadTestLimits()
		rate.SizeLoadTest(tuning)
	} else {
		tuning.OracleDiskPercent = config.UsualOracleDiskPercent
		rate.SizeTuning(tuning)
	}
	return nil
}

// fund sets the balances with which the network's chains start.
func (c *initCmd) fund(g *genesis.Genesis) error {
	if !c.isForTests() {
		g.InitialBalance = new(uint256.Int)
	}
	g.Alloc = map[common.Address]*uint256.Int{}
	for _, a := range c.Alloc {
		if g.Alloc[a.address] != nil || a.address == (common.Address{}) {
			return fmt.Errorf("--alloc names %s, which is repeated or has no key", a.address)
		}
		g.Alloc[a.address] = &a.amount.wei
	}
	return nil
}

// An allocation is a value of --alloc.
type allocation struct {
	address common.Address
	amount  etherAmount
}

func (a *allocation) UnmarshalText(text []byte) error {
	address, amount, found := strings.Cut(string(text), "=")
	if !found {
		return fmt.Errorf("write %q as ADDRESS=ETHER, with no comma in the number", text)
	}
	return cmp.Or(textfile.ParseAddress(address, &a.address), a.amount.UnmarshalText([]byte(amount)))
}

// A chainChoice is a value of --chain.
type chainChoice genesis.Chain

func (c *chainChoice) UnmarshalText(text []byte) (err error) {
	name, numbers, _ := strings.Cut(string(text), ":")
	id, slot, hasSlot := strings.Cut(numbers, ":")
	*c = chainChoice{Name: name, GasLimit: genesis.DefaultGasLimit, BaseFee: genesis.DefaultBaseFee}
	c.ChainID, err = strconv.ParseUint(id, 0, 64)
	if err == nil && hasSlot {
		c.SlotMs, err = strconv.ParseInt(slot, 10, 64)
	}
	if err != nil || (hasSlot && c.SlotMs == 0) {
		return fmt.Errorf("write %q as NAME:ID or NAME:ID:SLOT_MS, with numbers above 0", text)
	}
	return nil
}

// adviceOnOpening returns a line that says why the network is not fit for the public yet, or nothing if it is.
func (c *initCmd) adviceOnOpening() string {
	switch {
	case c.Testing:
		return "Anyone can get ether, and nodes take faults, for good. Never open this network to the public.\n"
	case c.Workload != "":
		return "Anyone can get ether, and the limits on clients suit load tests. Never open this network to the public.\n"
	case len(c.Alloc) == 0:
		return "No address has ether yet, so nobody can send. List some under alloc in " + config.GenesisFile + ", or use --alloc.\n"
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

// These are the directories that the printed instructions suggest for a host.
const hostConfigDir, hostDataDir = "/etc/keelhaul", "/var/lib/keelhaul"

// printInstructions prints, for each host of the given nodes, which files to copy there and which commands to run.
func printInstructions(configDir string, nodes []config.Node) error {
	network, err := config.Load(configDir)
	if err != nil {
		return err
	}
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
		var names []string
		for _, node := range nodesByHost[host] {
			names = append(names, node.Name)
		}
		files, err := network.FilesOf(names)
		if err != nil {
			return err
		}
		fmt.Printf("\nCopy to %s on %s, keeping the keys directory:\n  %s\nThen run there:\n", hostConfigDir, host,
			strings.Join(files, " "))
		for _, node := range nodesByHost[host] {
			fmt.Println("  keelhaul",
				strings.Join(devnet.NodeArgs(node, hostConfigDir, filepath.Join(hostDataDir, node.Name)), " "))
		}
	}
	return nil
}
