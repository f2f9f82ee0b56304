package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/chain/moving"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/ops/monitor"
	"github.com/keelhaul/keelhaul/internal/ops/operatorkey"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
	"github.com/keelhaul/keelhaul/internal/platform/registry"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/rules"
	"github.com/keelhaul/keelhaul/internal/record/transit"
	"github.com/keelhaul/keelhaul/internal/recovery"
	"github.com/keelhaul/keelhaul/internal/testing/devnet"
)

const (
	// chainPollInterval is how often a command looks whether a chain has opened or left.
	chainPollInterval = 200 * time.Millisecond
	// chainOpenTimeout is how long add-chain waits for a local chain to take promises.
	chainOpenTimeout = time.Minute
)

// chainFlags name a chain, and those of its parameters that can change.
type chainFlags struct {
	Name         string          `arg:"" help:"The chain's name, which is also a part of its URL."`
	GasLimit     *uint64         `placeholder:"G" help:"The most gas in one block. A new chain has 2000000000 by default."`
	FeeRecipient *checkedAddress `placeholder:"ADDRESS" help:"The miner that the chain's blocks name."`
}

func (f *chainFlags) terms() (*record.ChainTerms, error) {
	terms := &record.ChainTerms{Name: f.Name, FeeRecipient: (*common.Address)(f.FeeRecipient)}
	if f.FeeRecipient != nil && slices.Contains(genesis.Reserved, *terms.FeeRecipient) {
		return nil, fmt.Errorf("nobody can spend from %s; give --fee-recipient another address", terms.FeeRecipient)
	}
	if f.GasLimit != nil {
		if terms.GasLimit = *f.GasLimit; terms.GasLimit == 0 {
			return nil, errors.New("give --gas-limit a number above 0")
		}
	}
	return terms, nil
}

type addChainCmd struct {
	chainFlags
	ChainID  uint64  `name:"chain-id" required:"" placeholder:"N" help:"The chain's EIP-155 ID, which no chain of the network may ever have had."`
	SlotMs   *uint32 `placeholder:"MS" help:"The time between two blocks, from 200 to 12000 (default: slotMs of the genesis). It never changes."`
	EVM      bool    `help:"Run contracts, on go-ethereum. The gas limit is then 700000000 by default, and a slot at least 1000 ms."`
	FeeShare *uint64 `placeholder:"PERCENT" help:"The fee recipient's share of the fees: at most 50, or 100 with --import (default: 50). It never changes."`
	importFlags
	Host     string `help:"The name or IP address of the chain's machine. It is required with --config."`
	Zone     string `help:"The zone of the chain's machine."`
	HTTPPort uint16 `name:"http-port" placeholder:"P" help:"The node's port for HTTP (default: the first that is free on that host)."`
	PeerPort uint16 `placeholder:"P" help:"The node's port for other nodes (default: the first that is free on that host)."`
	OwnHost  bool   `help:"Say that only the operator runs that machine, so that the chain may go without a surety."`
}

func (c *addChainCmd) terms() (*record.ChainTerms, error) {
	if c.GasLimit == nil && c.EVM {
		c.GasLimit = new(uint64(genesis.DefaultEVMGasLimit))
	}
	if c.GasLimit == nil {
		c.GasLimit = new(uint64(genesis.DefaultGasLimit))
	}
	terms, err := c.chainFlags.terms()
	if err != nil {
		return nil, err
	}
	terms.ChainID, terms.BaseFee = c.ChainID, genesis.DefaultBaseFee
	if c.EVM {
		terms.Engine = genesis.EVM
	}
	if c.FeeShare != nil {
		if terms.FeeSharePercent = *c.FeeShare; terms.FeeSharePercent == 0 {
			return nil, errors.New("give --fee-share a number above 0, or leave out --fee-recipient")
		}
	}
	if c.SlotMs != nil {
		if terms.SlotMs = *c.SlotMs; terms.SlotMs == 0 {
			return nil, fmt.Errorf("give --slot-ms a number from %d to %d", genesis.MinSlotMs, genesis.MaxSlotMs)
		}
	}
	return terms, nil
}

func (c *addChainCmd) node(isLocal bool) (config.NewNode, error) {
	node := config.NewNode{
		Name: c.Name, Role: config.ChainRole, Host: c.Host, Zone: c.Zone, HTTPPort: int(c.HTTPPort), PeerPort: int(c.PeerPort),
	}
	switch {
	case isLocal && c.Host != "" && c.Host != devnet.Loopback:
		return node, errors.New("a local network runs on this machine; leave out --host, or use --config")
	case isLocal:
		node.Host = devnet.Loopback
	case notAHost(c.Host):
		return node, errors.New("give --host as a name or an IP address without a port")
	}
	return node, nil
}

// Run registers the chain, gives it a node, and starts a local one. If it is interrupted, the same command does the rest.
func (c *addChainCmd) Run(ctx context.Context, parent *adminCmd) error {
	terms, err := c.terms()
	wanted, nodeErr := c.node(parent.Dir != "")
	if err = errors.Join(err, nodeErr); err != nil {
		return err
	}
	if _, err := findGeth(); err != nil && c.EVM && parent.Dir != "" {
		return err
	}
	brought, err := c.read(c.EVM)
	if err != nil {
		return err
	}
	if brought != nil {
		terms.BroughtRoot, terms.BroughtDigest, terms.BroughtNumber = brought.Root, brought.Digest, brought.Number
	}
	s, err := parent.connectForChains(ctx)
	if err != nil {
		return err
	}
	if isRegistered, err := s.isRegistered(terms); c.refusalIfNew != nil && !isRegistered {
		return cmp.Or(err, c.refusalIfNew)
	}
	needsSurety := transit.NeedsSurety(s.Current(), new(terms.Chain()), terms.Chain().FeeRecipient)
	if needsSurety {
		if err := monitor.New(s.Network, 2*time.Second).Poll(ctx).CheckIsUpgraded(); err != nil {
			return err
		}
	} else if err := checkWhoRunsIt(s.Genesis, s.Nodes, wanted); err != nil && !c.OwnHost {
		return err
	}
	added, err := s.addChain(ctx, terms, wanted, brought)
	if err != nil {
		return err
	}
	if s.chain(c.Name).Unfunded && brought == nil {
		fmt.Printf("%s starts without ether. Payouts bring it there, as with keelhaul payout --chain %[1]s.\n", c.Name)
	}
	if needsSurety {
		fmt.Printf("%s gets promises only as far as its surety covers them. Its team pays one with your signature:\n"+
			"  keelhaul collateral deposit ETHER --surety %[1]s --from CHAIN --key KEY --config DIR\n"+
			"docs/rollups.md says how it does that on its own host, and keeps its key.\n\n", c.Name)
	}
	if parent.Dir == "" {
		fmt.Printf("Added %s. Copy the new %s to every host: the chain gets promises once the others can find its node.\n",
			c.Name, config.TopologyFile)
		err := printInstructions(s.Network.Dir, []config.Node{added})
		printEngineInstructions(s.Current(), s.Nodes, []config.Node{added})
		return err
	}
	if !devnet.HasStarted(parent.Dir, c.Name) {
		if _, err := devnet.StartNodeAt(ctx, parent.Dir, c.Name); err != nil {
			return err
		}
	}
	if err := awaitPromises(ctx, s.Network, c.Name, needsSurety); err != nil {
		return err
	}
	state := "takes promises"
	if needsSurety {
		state = "needs that surety"
	}
	fmt.Printf("Added %s, which %s. Wallets find it at %s/chain/%s.\n", c.Name, state, s.Of(config.Gateway)[0].URL(), c.Name)
	return nil
}

// addChain registers a chain, and adds its node to the configuration, as far as no interrupted command has done that.
func (s *settlementClient) addChain(
	ctx context.Context, terms *record.ChainTerms, wanted config.NewNode, brought *moving.Import,
) (added config.Node, err error) {
	isRegistered, err := s.isRegistered(terms)
	added, hasNode := s.Node(terms.Name)
	switch {
	case err != nil:
	case isRegistered && hasNode && !isPlacedAs(added, wanted):
		err = fmt.Errorf("%s is added already, with its node at %s; keelhaul admin replace moves that", terms.Name, added.HTTP)
	case isRegistered:
		fmt.Printf("%s is in the record already.\n", terms.Name)
		err = s.awaitGateways(ctx)
	default:
		err = s.register(ctx, terms, wanted, brought)
	}
	if err != nil {
		return added, err
	}
	if err = s.SaveChains(); err == nil && brought != nil {
		err = brought.Write(s.ImportDir(terms.Name), s.Current(), s.Current().ChainByName(terms.Name))
	}
	if err == nil && !hasNode {
		added, err = config.AddNode(s.Dir, wanted)
	}
	if err != nil {
		return added, fmt.Errorf("%s is in the record, but has no node; run this command again: %w", terms.Name, err)
	}
	return added, nil
}

// register puts a new chain in the record.
func (s *settlementClient) register(ctx context.Context, terms *record.ChainTerms, wanted config.NewNode, brought *moving.Import) error {
	_, err := s.Current().AddChain(terms.Chain(), 0)
	if err = cmp.Or(err, config.CheckNewNode(s.Dir, wanted)); err == nil && brought != nil {
		err = awaitTime(ctx, brought.LastTime)
	}
	if err != nil {
		return err
	}
	err = s.changeChains(ctx, &record.OperatorTx{Kind: record.AddChain, Chain: terms})
	if err != nil && !jsonrpc.Inconclusive(err) && registry.Fetch(ctx, s.Network) == nil { // An interrupted run's order may have come first.
		if isRegistered, _ := s.isRegistered(terms); isRegistered {
			return s.awaitGateways(ctx)
		}
	}
	return err
}

// isRegistered reports whether the network has an open chain with these terms. It fails if the one with that name has others.
func (s *settlementClient) isRegistered(terms *record.ChainTerms) (bool, error) {
	c, wanted := s.chain(terms.Name), terms.Chain()
	if c == nil || !c.IsOpen() || s.Genesis.ChainByName(terms.Name) >= 0 && s.Genesis.Succession == nil {
		return false, nil
	}
	for _, term := range []struct {
		flag   string
		isSame bool
	}{
		{"--chain-id", c.ChainID == wanted.ChainID}, {"--evm", c.Engine == wanted.Engine}, {"--slot-ms", c.SlotMs == wanted.SlotMs},
		{"--gas-limit", c.GasLimit == wanted.GasLimit}, {"--fee-recipient", c.FeeRecipient == wanted.FeeRecipient},
		{"--fee-share", c.FeeSharePercent == wanted.FeeSharePercent},
		{"--import", c.BroughtRoot == wanted.BroughtRoot && c.BroughtDigest == wanted.BroughtDigest},
		{"--number", c.BroughtNumber == wanted.BroughtNumber},
	} {
		if !term.isSame {
			return false, fmt.Errorf("there is a chain named %s, which has another %s, and no name is used twice", c.Name, term.flag)
		}
	}
	return true, nil
}

// isPlacedAs reports whether a node has the host, and any ports, that a command names.
func isPlacedAs(node config.Node, wanted config.NewNode) bool {
	hasPort := func(address string, port int) bool {
		return port == 0 || strings.HasSuffix(address, fmt.Sprint(":", port))
	}
	return node.Host() == strings.Trim(wanted.Host, "[]") && hasPort(node.HTTP, wanted.HTTPPort) && hasPort(node.Peer, wanted.PeerPort)
}

// awaitPromises waits until the leader makes promises on a chain or lacks only its surety, and its node answers reads.
func awaitPromises(ctx context.Context, network *config.Network, name string, needsSurety bool) error {
	ctx, cancel := context.WithTimeout(ctx, chainOpenTimeout)
	defer cancel()
	accepts := func(c monitor.Chain) bool { return c.Name == name && (c.Accepting || needsSurety && c.Exhausted) }
	isReady := func(n monitor.Node) bool { return n.Name == name && n.State == monitor.Ready }
	for m := monitor.New(network, time.Second); ctx.Err() == nil; rpcclient.Sleep(ctx, chainPollInterval) {
		if overview := m.Poll(ctx); slices.ContainsFunc(overview.Chains, accepts) && slices.ContainsFunc(overview.Nodes, isReady) {
			return nil
		}
	}
	return fmt.Errorf("%s was added and runs, but gets no promises yet; see keelhaul status", name)
}

type setChainCmd struct{ chainFlags }

func (c *setChainCmd) Run(ctx context.Context, parent *adminCmd) error {
	terms, err := c.terms()
	if err != nil {
		return err
	}
	if c.GasLimit == nil && c.FeeRecipient == nil {
		return errors.New("name what is to change, with --gas-limit or --fee-recipient")
	}
	s, err := parent.connectForChains(ctx)
	if err != nil {
		return err
	}
	if chain := s.chain(c.Name); hasTerms(chain, terms) {
		fmt.Printf("%s has the gas limit %d and the fee recipient %s already.\n", c.Name, chain.GasLimit, chain.FeeRecipient)
		return s.awaitGateways(ctx)
	}
	if err := s.changeChains(ctx, &record.OperatorTx{Kind: record.SetChain, Chain: terms}); err != nil {
		return err
	}
	chain := s.chain(c.Name)
	fmt.Printf("From its block %d on, %s has the gas limit %d and the fee recipient %s.\n",
		chain.Earlier[len(chain.Earlier)-1].Last+1, c.Name, chain.GasLimit, chain.FeeRecipient)
	return nil
}

// hasTerms reports whether a chain, which may be nil, is open and would not be changed by set-chain.
func hasTerms(c *genesis.Chain, terms *record.ChainTerms) bool {
	return c != nil && c.IsOpen() && cmp.Or(terms.GasLimit, c.GasLimit) == c.GasLimit &&
		*cmp.Or(terms.FeeRecipient, &c.FeeRecipient) == c.FeeRecipient
}

type removeChainCmd struct {
	Name             string       `arg:"" help:"The chain's name. No other chain can ever use its name or its ID."`
	Abandon          *etherAmount `placeholder:"ETHER" help:"The most ether that may end with the chain, because contracts hold it or no node of the chain is up (default: none)."`
	AbandonContracts bool         `help:"Let an EVM chain's contracts end with it, with their tokens and all other state."`
	KeepsState       bool         `help:"The chain goes on elsewhere with its balances, after keelhaul leave. So none moves to the ledger."`
	Backup           string       `xor:"backup" type:"path" placeholder:"DIR" help:"Make a backup there once the chain has left. With --config, a public network needs this or --no-backup."`
	NoBackup         bool         `xor:"backup" help:"Accept that a recovery from an earlier backup may have to pay the chain's last receipts, although they were honored."`
	gatewayFlags
}

// Run closes and empties the chain, waits until it has left, and removes its nodes. It skips what an earlier run has done.
func (c *removeChainCmd) Run(ctx context.Context, parent *adminCmd) error {
	s, err := parent.connectForChains(ctx)
	if err != nil {
		return err
	}
	nodes := slices.DeleteFunc(s.Of(config.ChainRole), func(n config.Node) bool { return n.ChainName() != c.Name })
	switch chain := s.chain(c.Name); {
	case chain == nil || (chain.HasLeft() && len(nodes) == 0):
		_, err = s.Current().OpenChain(c.Name)
	case c.Backup == "" && !c.NoBackup && parent.Dir == "" && !s.Genesis.HasFreeEther():
		err = errors.New("nothing was changed: once the chain's disk is gone, a recovery from an earlier backup may have to pay all its last " +
			"receipts; add --backup DIR to make a new one when it has left, or else --no-backup")
	case !chain.HasLeft():
		if c.Backup != "" {
			err = recovery.PrepareBackup(s.Network, c.Backup)
		}
		if err == nil {
			err = c.closeAndEmpty(ctx, s)
		}
	}
	if err != nil {
		return err
	}
	if err := s.awaitLeaving(ctx, c.Name); err != nil {
		return err
	}
	if c.Backup != "" {
		if err := (&backupCmd{configFlags{Config: s.Dir}, c.Backup}).Run(ctx); err != nil {
			return fmt.Errorf("%s has left, but keep its disk until this command has made its backup: %w", c.Name, err)
		}
	}
	for _, node := range slices.Backward(nodes) { // A standby goes before its chain's first node.
		if parent.Dir != "" {
			if err := devnet.StopNodeAt(ctx, parent.Dir, node.Name); err != nil {
				return err
			}
		}
		if err := config.RemoveNode(s.Dir, node.Name); err != nil {
			return err
		}
	}
	fmt.Printf("Removed %s. All its promises are judged, and its receipts stay valid.\n", c.Name)
	if parent.Dir == "" {
		fmt.Printf("Stop its node, and copy the new %s to every host.\n", config.TopologyFile)
	}
	return nil
}

func (c *removeChainCmd) closeAndEmpty(ctx context.Context, s *settlementClient) error {
	if s.Genesis.HasFreeEther() { // No ledger could hold the balances of all addresses.
		fmt.Printf("This network is for tests, so no balance on %s moves to the ledger.\n", c.Name)
		return c.close(ctx, s, uint256.Int{})
	}
	exit := &chainExit{settlementClient: s, name: c.Name, gateways: c.gatewaysOf(s.Network)}
	exit.keepsState = c.KeepsState || s.chain(c.Name).HasBroughtState()
	exit.mayAbandonContracts = c.AbandonContracts || c.KeepsState
	ctx = trustingGateways(ctx, s.Network)
	if c.Abandon != nil {
		exit.mayAbandon = c.Abandon.wei
	}
	if err := exit.check(ctx); err != nil && !exit.isEmptied(ctx) {
		return fmt.Errorf("nothing was changed: %w", err)
	}
	s.recheck = exit.check
	if err := c.close(ctx, s, exit.bound()); err != nil {
		return err
	}
	s.recheck = nil
	if err := exit.finish(ctx); err != nil && !exit.isEmptied(ctx) {
		return fmt.Errorf("%s is closed, and stays until its balances have moved; run this command again: %w", c.Name, err)
	}
	return nil
}

func (c *removeChainCmd) close(ctx context.Context, s *settlementClient, bound uint256.Int) error {
	if s.chain(c.Name).IsOpen() {
		if err := s.changeChains(ctx, &record.OperatorTx{Kind: record.RemoveChain, Chain: &record.ChainTerms{Name: c.Name}, Amount: bound}); err != nil {
			return err
		}
	}
	fmt.Printf("%s is closed to new promises.\n", c.Name)
	return nil
}

// timeToLastDeadline returns how long it can take until every promise that exists now has a verdict.
func (s *settlementClient) timeToLastDeadline() time.Duration {
	blocks := rules.LookbackBlocks(s.Genesis) - s.Genesis.ClaimWindow
	return time.Duration(blocks) * time.Duration(s.Genesis.SettlementBlockMs) * time.Millisecond
}

// awaitLeaving waits until a closed chain has left. If the chain is down, that lasts until its promises' deadlines.
func (s *settlementClient) awaitLeaving(ctx context.Context, name string) error {
	ctx, cancel := context.WithTimeout(ctx, s.timeToLastDeadline())
	defer cancel()
	for registry.Fetch(ctx, s.Network) != nil || !s.chain(name).HasLeft() {
		if rpcclient.Sleep(ctx, chainPollInterval); ctx.Err() != nil {
			return fmt.Errorf("not all promises on %s are known to be judged yet; keep its node running, see keelhaul status, "+
				"and run this command again", name)
		}
	}
	return nil
}

// connectForChains returns a client whose network has the present chains. A local network must be running.
func (c *adminCmd) connectForChains(ctx context.Context) (*settlementClient, error) {
	if c.Dir != "" {
		if _, err := devnet.LoadRunning(c.Dir); err != nil {
			return nil, err
		}
	}
	s, err := (&settlementFlags{configFlags{Config: c.configDir()}}).connect()
	if err != nil {
		return nil, err
	}
	if err := registry.Fetch(ctx, s.Network); err != nil {
		return nil, fmt.Errorf("nothing was changed, because settlement does not answer: %w", err)
	}
	return s, nil
}

// chain returns the chain with a name, as last fetched, or nil.
func (s *settlementClient) chain(name string) *genesis.Chain {
	g := s.Current()
	if i := g.ChainByName(name); i >= 0 {
		return &g.Chains[i]
	}
	return nil
}

// changeChains puts an operator transaction about a chain in the record, fetches the list that results, and waits
// until clients see it.
func (s *settlementClient) changeChains(ctx context.Context, tx *record.OperatorTx) error {
	err := s.sendNext(ctx, tx)
	if err != nil && (!jsonrpc.Inconclusive(err) || operatorkey.IsUnsigned(err) || errors.Is(err, errNotSent)) {
		return err
	}
	if err == nil {
		fmt.Printf("Operator transaction %d is in the record.\n", tx.Nonce)
		err = registry.Fetch(ctx, s.Network)
	}
	if err != nil {
		return fmt.Errorf("%w; run this command again, which is safe even if it has taken effect", err)
	}
	return s.awaitGateways(ctx)
}

func (s *settlementClient) awaitGateways(ctx context.Context) error {
	if err := monitor.New(s.Network, time.Second).AwaitChains(ctx); err != nil {
		return fmt.Errorf("%w, and run this command again", err)
	}
	return nil
}
