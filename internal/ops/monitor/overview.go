package monitor

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/api"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/platform/config"
)

// An Overview is the state of a network at one moment.
type Overview struct {
	TimeMs int64 `json:"timeMs"`
	// Problems describes what is wrong, with the most serious problem first.
	Problems []string `json:"problems"`
	// Notes describes what is left to do or is slow, and stops nothing meanwhile.
	Notes []string `json:"notes,omitempty"`
	// Leader is the name of the sequencer that serves requests. It is empty if no sequencer does.
	Leader string `json:"leader"`
	Epoch  uint64 `json:"epoch"`
	// Sequence is the sequence number of the newest promise.
	Sequence uint64 `json:"sequence"`
	// Outstanding counts the promises whose blocks have not all sealed.
	Outstanding uint64 `json:"outstanding"`
	// Release is the release that is in force, or 0 if no node has said.
	Release genesis.Release `json:"release"`
	// Traffic is nil unless there was a recent poll to compare with.
	Traffic *Traffic `json:"traffic"`
	Chains  []Chain  `json:"chains"`
	// Verdicts is nil if no oracle or settlement member is ready.
	Verdicts *VerdictTotals `json:"game"`
	Nodes    []Node         `json:"nodes"`

	// collateralProblems counts the Problems that only a keelhaul collateral command mends.
	collateralProblems int
	// quoted has, by the index of each problem that is in a node's own words, the names of the nodes that have it.
	quoted map[int]string
}

// Public returns the Overview without the nodes' own words, which may name hosts, ports and paths.
func (o *Overview) Public() *Overview {
	public := *o
	public.Problems = slices.Clone(o.Problems)
	for i, name := range o.quoted {
		public.Problems[i] = "keelhaul status describes a problem of " + name
	}
	return &public
}

// A State says whether a node serves.
type State string

// These are the states of a node.
const (
	Ready    State = "ready"
	NotReady State = "not ready"
	Down     State = "down"
)

// A Node is one process.
type Node struct {
	Name  string      `json:"name"`
	Role  config.Role `json:"role"`
	State State       `json:"state"`
	// Version is empty if the node is down.
	Version string `json:"version"`
	// Release is the newest release that the node can run, or 0 if it is down.
	Release genesis.Release `json:"release"`
	// Leader is true for the leader of the sequencers, and for the leader of settlement.
	Leader bool `json:"leader"`
	// Detail describes the node's progress, for people to read.
	Detail string `json:"detail"`
}

// A Chain joins what the sequencers report about a chain with what the chain reports itself.
type Chain struct {
	api.ChainHealth
	ChainBlocks
}

// ChainBlocks is what a chain reports about itself. Blocks is empty while the chain is down, or does not trust its
// disk.
type ChainBlocks struct {
	// Sealed and Final are the numbers of the newest sealed block and the newest final block.
	Sealed uint64  `json:"sealed"`
	Final  uint64  `json:"final"`
	Blocks []Block `json:"blocks"`
}

// A Block is a recent block, sealed or open.
type Block struct {
	Number uint64 `json:"number"`
	Legs   int    `json:"legs"`
	// Full is the used part of the block's capacity, between 0 and 1.
	Full float64 `json:"full"`
}

// VerdictTotals holds the counts of verdicts and the collateral after one settlement block.
type VerdictTotals struct {
	SettlementBlock uint64 `json:"settlementBlock"`
	Digest          string `json:"digest"`
	Honored         uint64 `json:"honored"`
	Broken          uint64 `json:"broken"`
	Pending         uint64 `json:"pending"`
	Ether           Ether  `json:"ether"`
	// EtherAtCap sums, by chain, the withdrawals that wait for the operator.
	EtherAtCap map[string]float64 `json:"etherAtCap,omitempty"`
}

// Ether holds amounts in ether, rounded to a float's precision. keelhaul_collateral returns the exact amounts.
type Ether struct {
	Escrow   float64 `json:"escrow"`
	Reserved float64 `json:"reserved"`
	Bond     float64 `json:"bond"`
	Burned   float64 `json:"burned"`
	Debt     float64 `json:"debt"`
	Paid     float64 `json:"paid"`
}

// summarize builds an Overview. The list of statuses has one entry for each node, which is nil if the node did not
// answer.
func summarize(network *config.Network, nodes []config.Node, now time.Time, statuses []*nodeStatus) *Overview {
	o := &Overview{TimeMs: now.UnixMilli(), Problems: []string{}, quoted: map[int]string{}}
	statuses = o.dropOtherNetworks(network.Genesis.Hash(), statuses)
	o.quoteProblems(nodes, statuses)
	byRole := map[config.Role][]*nodeStatus{}
	for i, s := range statuses {
		if role := nodes[i].Role; s != nil {
			byRole[role] = append(byRole[role], s)
		}
	}
	rules := network.Current()
	o.addChains(rules, nodes, len(byRole[config.Settlement]) > 0 && !hasLaterChains(statuses, rules))
	for _, s := range byRole[config.ChainRole] {
		if c := o.chain(genesis.ChainNameOfNode(s.Name)); s.Sealed >= c.Sealed { // Of two nodes, the further counts.
			c.ChainBlocks = s.ChainBlocks
		}
	}
	if o.readSequencers(byRole[config.Sequencer]); o.Leader == "" {
		o.report("no sequencer leads, so no promises are made%s", allDown(nodes, config.Sequencer, byRole))
	}
	if !slices.ContainsFunc(byRole[config.Settlement], func(s *nodeStatus) bool { return s.Leader }) {
		o.report("settlement has no leader, so nothing becomes final%s", allDown(nodes, config.Settlement, byRole))
	}
	o.readVerdicts(slices.Concat(byRole[config.Oracle], byRole[config.Settlement]))
	o.checkCollateral(genesis.InEther(*network.Genesis.Bond))
	if network.Genesis.Funding().IsEmpty() {
		o.report("no address has ether, so nobody can send; make the network again with keelhaul init --alloc")
	}
	o.checkChains(network.Tuning.LagLimit)
	for i, node := range nodes {
		o.addNode(node, statuses[i])
	}
	o.checkReleases()
	o.checkTopologies(network, statuses)
	if hosts := network.CurrentTopology().HostsWithoutZone(); len(hosts) > 0 {
		o.quoted[len(o.Problems)] = config.TopologyFile
		o.report("%s gives no zone for %s; list every host under [zones]", config.TopologyFile, strings.Join(hosts, ", "))
	}
	o.checkLists(nodes, statuses)
	o.checkSigners(byRole[config.Sequencer], len((&config.Topology{Nodes: nodes}).Of(config.Sequencer)))
	o.checkCertificates(network, now, statuses)
	o.checkReach(slices.Concat(byRole[config.Sequencer], byRole[config.Settlement], byRole[config.Oracle], byRole[config.Gateway]))
	o.checkFitness(newSurvey(nodes, statuses))
	o.checkCrowding(byRole[config.Gateway])
	o.noteSlowNodes(statuses)
	return o
}

// dropOtherNetworks reports each node that runs with another genesis, and returns the statuses without its answer.
func (o *Overview) dropOtherNetworks(genesisHash common.Hash, statuses []*nodeStatus) []*nodeStatus {
	own := slices.Clone(statuses)
	for i, s := range own {
		if s != nil && s.Genesis != genesisHash {
			o.report("the node at %s's address has another %s, and so belongs to another network", s.Name,
				config.GenesisFile)
			own[i] = nil
		}
	}
	return own
}

// checkTopologies reports each node whose network.toml differs from this one in a way that matters.
func (o *Overview) checkTopologies(network *config.Network, statuses []*nodeStatus) {
	removed, addresses := network.RemovedInFile(), network.AddressDigest()
	for _, s := range statuses {
		if s != nil && s.RemovedGateways < removed {
			o.report("%s has an old %s, and so may accept a gateway that was removed", s.Name, config.TopologyFile)
		}
		if s != nil && s.Moved {
			o.report("%s still runs at its old address, where other nodes no longer look for it", s.Name)
		}
		if s != nil && s.Addresses != addresses {
			o.report("%s has other addresses in its %s, and so may not reach every node", s.Name, config.TopologyFile)
		}
	}
}

// checkReach reports each node that is cut off from nodes which are ready. Other nodes have been reported already.
func (o *Overview) checkReach(statuses []*nodeStatus) {
	for _, s := range statuses {
		if names := o.readyAmong(s.Unreachable); names != "" {
			o.report("%s cannot reach the HTTP port of %s", s.Name, names)
		}
		if names := o.readyAmong(s.Unheard); names != "" && s.Ready {
			o.report("%s does not hear %s, which an election may need", s.Name, names)
		}
	}
}

// readyAmong lists those of the named nodes that are ready.
func (o *Overview) readyAmong(names []string) string {
	var ready []string
	for _, n := range o.Nodes {
		if n.State == Ready && slices.Contains(names, n.Name) {
			ready = append(ready, n.Name)
		}
	}
	return strings.Join(ready, ", ")
}

// report adds a problem.
func (o *Overview) report(format string, args ...any) {
	o.Problems = append(o.Problems, fmt.Sprintf(format, args...))
}

// reportCollateral adds a problem that only a keelhaul collateral command mends.
func (o *Overview) reportCollateral(format string, args ...any) {
	o.report(format, args...)
	o.collateralProblems++
}

// IsHealthy reports whether the network has no problem or, with ignoreCollateral, none but those of its collateral.
func (o *Overview) IsHealthy(ignoreCollateral bool) bool {
	return len(o.Problems) == 0 || (ignoreCollateral && len(o.Problems) == o.collateralProblems)
}

// NeedsUpgrade reports whether the leader admits nothing until keelhaul admin finish-upgrade has run.
func (o *Overview) NeedsUpgrade() bool {
	return slices.ContainsFunc(o.Chains, func(c Chain) bool { return c.NeedsUpgrade })
}

// readSequencers accepts a leader only in the highest epoch, because a deposed leader may not know yet that it has been
// deposed.
func (o *Overview) readSequencers(replicas []*nodeStatus) {
	var newest *nodeStatus
	for _, s := range replicas {
		leadsNewestEpoch := newest != nil && s.Epoch == newest.Epoch && s.Leader
		if newest == nil || s.Epoch > newest.Epoch || leadsNewestEpoch {
			newest = s
		}
	}
	if newest != nil {
		o.Epoch = newest.Epoch
		o.Sequence = newest.Sequence
		o.Outstanding = newest.Outstanding
		for _, health := range newest.Chains {
			o.chain(health.Name).ChainHealth = health
		}
	}
	if newest != nil && newest.Leader {
		o.Leader = newest.Name
	}
}

// readVerdicts takes the newest totals among the ready oracles and settlement members, and reports nodes whose digests
// differ at the same settlement block.
func (o *Overview) readVerdicts(statuses []*nodeStatus) {
	seen := map[uint64]*nodeStatus{}
	for _, s := range statuses {
		if !s.Ready {
			continue
		}
		if other := seen[s.SettlementBlock]; other != nil && other.Digest != s.Digest {
			o.report("%s and %s disagree on the verdicts at settlement block %d", other.Name, s.Name, s.SettlementBlock)
		}
		seen[s.SettlementBlock] = s
		if o.Verdicts == nil || s.SettlementBlock > o.Verdicts.SettlementBlock {
			o.Verdicts = &s.VerdictTotals
		}
	}
}

// checkCollateral reports debts, withdrawals that wait at a cap, and a bond that has fallen below fullBond, which is in ether.
func (o *Overview) checkCollateral(fullBond float64) {
	if o.Verdicts == nil {
		return
	}
	ether := o.Verdicts.Ether
	if ether.Debt > 0 {
		o.reportCollateral("penalties of %g ether are owed and cannot be paid", ether.Debt)
	}
	for _, chain := range slices.Sorted(maps.Keys(o.Verdicts.EtherAtCap)) {
		o.reportCollateral("withdrawals of %s ether wait at the cap of %s; keelhaul collateral show lists them",
			formatEther(o.Verdicts.EtherAtCap[chain]), chain)
	}
	if ether.Bond < fullBond {
		o.reportCollateral("the bond has lost %s ether", formatEther(fullBond-ether.Bond))
	}
}

func (o *Overview) checkChains(lagLimit time.Duration) {
	if o.NeedsUpgrade() {
		o.report("no promises are made under the rules of a release before 5; run keelhaul admin finish-upgrade")
	}
	for _, c := range o.Chains {
		switch {
		case c.Paused:
			o.report("%s is paused", c.Name)
		case c.Accepting || o.Leader == "" || c.NeedsUpgrade:
			// A missing leader or upgrade has been reported once, and is not repeated for each chain.
		case c.Exhausted:
			o.reportCollateral("%s gets no promises, for lack of collateral or of a surety", c.Name)
		case c.DelayMs != nil && int64(*c.DelayMs) > lagLimit.Milliseconds():
			o.report("%s lags, and gets no promises", c.Name)
		case c.ClosedBecause != "":
			o.report("%s gets no promises: %s", c.Name, c.ClosedBecause)
		default:
			o.report("%s gets no promises", c.Name)
		}
	}
}

func (o *Overview) addNode(node config.Node, s *nodeStatus) {
	n := Node{Name: node.Name, Role: node.Role, State: Down}
	if s != nil {
		n.State, n.Version = NotReady, s.Version
		n.Release = max(s.Release, genesis.Release1)
		o.Release = max(o.Release, s.ReleaseInForce)
		n.Detail = s.detail(node.Role)
		leadsSettlement := node.Role == config.Settlement && s.Leader
		n.Leader = node.Name == o.Leader || leadsSettlement
		if s.Ready {
			n.State = Ready
		}
	}
	switch {
	case n.State != Ready:
		o.report("%s is %s", n.Name, n.State)
	case n.Role == config.Sequencer && !s.Registered:
		o.report("%s cannot lead until settlement confirms its signing key", n.Name)
	case s.StoredSigner != nil && !slices.Contains(s.ActiveSigners, *s.StoredSigner):
		o.report("%s could not lead after a restart, because its key file holds no active signing key", n.Name)
	}
	if s != nil && s.otherScheme {
		o.Notes = append(o.Notes, n.Name+" has not restarted with the setting of https in this network.toml")
	}
	if s != nil && s.BadCertificates {
		o.report("%s could not restart, because its TLS keys or certificates cannot be loaded", n.Name)
	}
	if s != nil && s.BadSettings {
		o.report("%s could not restart, because of a change to its network.toml, genesis.json or inheritance.bin", n.Name)
	}
	o.Nodes = append(o.Nodes, n)
}

func (s *nodeStatus) detail(role config.Role) string {
	switch role {
	case config.Gateway:
		return fmt.Sprintf("epoch %d, %d of %d connections", s.Epoch, s.Connections, s.ConnectionLimit)
	case config.Sequencer:
		return fmt.Sprintf("epoch %d, at promise %d", s.Epoch, s.Sequence)
	case config.ChainRole:
		return fmt.Sprintf("%s, at block %d", s.Phase, s.Sealed)
	}
	return fmt.Sprintf("at settlement block %d", s.SettlementBlock)
}
