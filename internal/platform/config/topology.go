package config

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/BurntSushi/toml"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/role"
)

// A Role is what a node does.
type Role = role.Role

// These are the five roles, as the package role defines them.
const (
	Gateway    = role.Gateway
	Sequencer  = role.Sequencer
	ChainRole  = role.Chain
	Settlement = role.Settlement
	Oracle     = role.Oracle
)

// Roles lists the roles in the order in which a request meets them.
var Roles = []Role{Gateway, Sequencer, ChainRole, Settlement, Oracle}

// A Node is one process. A chain's node has the chain's name, and its standby adds genesis.StandbySuffix.
type Node struct {
	// Name is unique in the network, and is the common name in the node's certificate.
	Name string `toml:"name"`
	Role Role   `toml:"role"`
	// HTTP is the host:port for JSON-RPC, status and metrics.
	HTTP string `toml:"http"`
	// Peer is the host:port that other nodes dial. Gateways and oracles have none.
	Peer string `toml:"peer,omitempty"`
	// HTTPS makes the node serve its clients over TLS, with keys/NAME.https.crt and keys/NAME.https.key. The commands
	// set it for a network that other machines can reach, unless the operator chooses plain HTTP.
	HTTPS bool `toml:"https,omitempty"`
}

// URL returns the node's HTTP address, without a trailing slash.
func (n Node) URL() string {
	if n.HTTPS {
		return "https://" + n.HTTP
	}
	return "http://" + n.HTTP
}

// Tuning holds the settings that an operator may change at any restart. Safety depends on none of them.
type Tuning struct {
	// Election is the election timeout: how long a sequencer waits for a silent leader.
	Election time.Duration `toml:"election"`
	// LeadZone is the zone whose sequencer should lead while it is healthy. If it is empty, the quickest one leads.
	LeadZone string `toml:"lead_zone,omitempty"`
	// Cutoff is the least margin between a block's cut-off and its seal, not counting the chain's measured delay. A
	// failover that takes longer delays seals.
	Cutoff time.Duration `toml:"cutoff"`
	// LagLimit is the delay beyond which a chain gets no promises.
	LagLimit time.Duration `toml:"lag_limit"`
	// SilenceLimit is how long a chain may go without acknowledging its legs before large penalties are no longer
	// offered.
	SilenceLimit time.Duration `toml:"silence_limit"`
	// FinalityLimit is how long a sealed block may wait for finality before large penalties are no longer offered.
	FinalityLimit time.Duration `toml:"finality_limit"`
	// ChainLegsPerSecond and ChainMiBPerSecond are the rates at which the slowest chain is assumed to process legs. The
	// sequencers compute how long the chain needs, at these rates, for the legs that are still in flight, and move the
	// block's cut-off that much earlier.
	ChainLegsPerSecond int64 `toml:"chain_legs_per_second"`
	ChainMiBPerSecond  int64 `toml:"chain_mib_per_second"`
	// ShareMiBPerSecond has no effect. The files of release 5 may have it.
	ShareMiBPerSecond float64 `toml:"share_mib_per_second,omitzero"`
	// LogMiB is how much of its log a sequencer keeps. A replica that is further behind fetches a peer's checkpoint.
	LogMiB int64 `toml:"log_mib"`
	// MaxAccounts is how many accounts all chains together may have before requests that would add one are refused.
	MaxAccounts int64 `toml:"max_accounts"`
	// RetainMiB and RetainFor bound the old blocks that chains, settlement members and oracles keep. A node prunes what
	// is beyond either bound, but never what a claim needs.
	RetainMiB int64         `toml:"retain_mib"`
	RetainFor time.Duration `toml:"retain_for"`
	// OracleDiskPercent lets an oracle keep more than RetainMiB, for late claims, until its file system is that full. 0 does not.
	OracleDiskPercent uint8 `toml:"oracle_disk_percent,omitzero"`
	// ArchiveMiB and ArchiveFor take the place of those for an archive oracle, and so bound its memory too. 0 is no bound.
	ArchiveMiB int64         `toml:"archive_mib,omitzero"`
	ArchiveFor time.Duration `toml:"archive_for,omitzero"`
	// OldLogs is how many logs from before overrides a sequencer keeps. 0 stands for defaultOldLogs.
	OldLogs int `toml:"old_logs,omitzero"`
	// IndexMiB bounds each chain's index of pruned transactions, and each copy of it. 0 stands for an eighth of RetainMiB.
	IndexMiB int64 `toml:"index_mib,omitzero"`
	// EVMHistoryMiB bounds the blocks of an EVM chain, which are never pruned. Beyond it the chain gets no promises.
	EVMHistoryMiB int64 `toml:"evm_history_mib"`
	// UseLibsecp256k1 makes every node recover the senders of transactions with libsecp256k1, in place of
	// Keelhaul's own assembly, which cryptographers have not audited. It is off by default because a signature recovery
	// then takes up to ten times as long. Turn it on if audited code matters more than the extra cores. See
	// journal/lanes.md.
	UseLibsecp256k1 bool `toml:"use_libsecp256k1"`
	// ListGateways makes keelhaul_network list the gateways' URLs, so that clients learn of new gateways. It is off by
	// default because clients may be unable to reach those addresses or should not know them, as behind a proxy. Turn
	// it on if clients connect to the gateways directly. See journal/adding-gateways.md.
	ListGateways bool `toml:"list_gateways"`

	Limits Limits `toml:"limits"`
}

// IndexBytes returns how much a chain's index of pruned transactions may take.
func (t *Tuning) IndexBytes() int64 { return cmp.Or(t.IndexMiB<<20, t.RetainMiB<<20/8) }

// UsualOracleDiskPercent is the OracleDiskPercent of a new public network. The rest is for the other nodes on that disk.
const UsualOracleDiskPercent, maxOracleDiskPercent = 75, 95

// defaultOldLogs allows for an incident that takes several overrides. Each log takes LogMiB and a checkpoint.
const defaultOldLogs = 4

// KeptOldLogs returns how many logs from before overrides a sequencer keeps.
func (t *Tuning) KeptOldLogs() int { return cmp.Or(t.OldLogs, defaultOldLogs) }

// DefaultTuning returns settings that suit nodes within a few milliseconds of each other.
func DefaultTuning() Tuning {
	return Tuning{
		Election:           120 * time.Millisecond,
		Cutoff:             320 * time.Millisecond,
		LagLimit:           300 * time.Millisecond,
		SilenceLimit:       80 * time.Millisecond,
		FinalityLimit:      2 * time.Second,
		ChainLegsPerSecond: 40_000,
		ChainMiBPerSecond:  40,
		LogMiB:             384,
		MaxAccounts:        50_000_000,
		RetainMiB:          2560,
		RetainFor:          7 * 24 * time.Hour,
		EVMHistoryMiB:      32 << 10,
		Limits:             DefaultLimits(),
	}
}

// Topology is the content of network.toml.
type Topology struct {
	// GenesisInUse is the hash of a genesis that is accepted despite genesis.Mistakes, because the network already has
	// data under it. Set it for no new network. See journal/files.md.
	GenesisInUse string `toml:"genesis_in_use,omitempty"`
	// RemovedGateways are the names whose certificates are revoked. No node can have such a name again.
	RemovedGateways []string `toml:"removed_gateways,omitempty"`
	// Revoked holds the names of the other removed nodes, and the revocations of single certificates (renewal.go).
	Revoked []string `toml:"revoked,omitempty"`
	// SettlementGroup names the Raft group of settlement's members. It is 0 until keelhaul recover makes a new group,
	// which the disks of an earlier one cannot join. A later recovery's sequence numbers start above it. Never change
	// it by hand.
	SettlementGroup uint64 `toml:"settlement_group,omitzero"`
	// Proxies has the addresses of the reverse proxies, whose X-Forwarded-For says to which client the limits apply.
	Proxies []netip.Addr `toml:"proxies,omitempty"`
	// FaultKey, if it is set, must be shown by each request to a test network's /fault.
	FaultKey string `toml:"fault_key,omitempty"`
	// Founders has the result of FoundersOf for each role whose replicas have changed. Never change it by hand.
	Founders map[Role][]string `toml:"founders,omitempty"`
	// Zones has the zone of every host, or is empty. Commands keep the nodes so that any one zone may be lost.
	Zones map[string]string `toml:"zones,omitempty"`

	Tuning  Tuning   `toml:"tuning"`
	Nodes   []Node   `toml:"node"`
	APIKeys []APIKey `toml:"api_key,omitempty"`
}

// Of returns the nodes of one role, in the order of the file.
func (t *Topology) Of(role Role) []Node {
	return slices.DeleteFunc(slices.Clone(t.Nodes), func(n Node) bool { return n.Role != role })
}

// Names returns the names of the nodes of one role, in the order of the file.
func (t *Topology) Names(role Role) (names []string) {
	for _, n := range t.Of(role) {
		names = append(names, n.Name)
	}
	return names
}

// Node finds a node by name.
func (t *Topology) Node(name string) (Node, bool) {
	if i := slices.IndexFunc(t.Nodes, func(n Node) bool { return n.Name == name }); i >= 0 {
		return t.Nodes[i], true
	}
	return Node{}, false
}

// Validate reports the first reason why these nodes could not run the network g.
func (t *Topology) Validate(g *genesis.Genesis) error {
	seen := map[string]bool{OperatorName: true}
	for _, n := range t.Nodes {
		if n.Name == "" || seen[n.Name] {
			return fmt.Errorf("give each node a name of its own; %q is empty or taken", n.Name)
		}
		if slices.Contains(t.revocations(), n.Name) {
			return fmt.Errorf("%s has been removed, and a name is never used twice; add a node with keelhaul admin",
				n.Name)
		}
		seen[n.Name] = true
		if err := n.validate(); err != nil {
			return err
		}
	}
	for _, role := range Roles {
		if len(t.Of(role)) == 0 {
			return fmt.Errorf("add a node with role %q", role)
		}
	}
	if t.beginsEven(Sequencer) || t.beginsEven(Settlement) {
		return errors.New("use an odd number of sequencers, and of settlement members; keelhaul admin adds and removes them later")
	}
	for _, c := range g.Running { // Only the record knows the chains that were added later.
		if !slices.Contains(t.ChainNames(), c.Name) && !slices.Contains(t.Revoked, c.Name) {
			return fmt.Errorf("%s has a chain %q, and no node here has that name; mend the one or the other", GenesisFile, c.Name)
		}
	}
	if err := cmp.Or(t.validateStandbys(), t.validateLeadZone(), t.Tuning.validate()); err != nil {
		return err
	}
	return t.validateLimits()
}

// beginsEven reports whether a role's replicas have never changed, and are an even number, which survives no more
// failures than one fewer would.
func (t *Topology) beginsEven(role Role) bool {
	return t.Founders[role] == nil && len(t.Of(role))%2 == 0
}

func (n Node) validate() error {
	if !slices.Contains(Roles, n.Role) {
		return fmt.Errorf("%s has role %q; use one of %v", n.Name, n.Role, Roles)
	}
	if _, _, err := net.SplitHostPort(n.HTTP); err != nil {
		return fmt.Errorf("set %s's http to host:port: %w", n.Name, err)
	}
	if _, _, err := net.SplitHostPort(n.Peer); err != nil && n.Role.HasPeerPort() {
		return fmt.Errorf("set %s's peer to host:port: %w", n.Name, err)
	}
	return nil
}

// maxMiB bounds every setting in MiB, so that its number of bytes fits an int64 several times over.
const maxMiB = 1 << 40

// checkUnits refuses a duration that is written as a bare number, which the decoder would take for nanoseconds.
func checkUnits(meta toml.MetaData) error {
	for _, field := range reflect.VisibleFields(reflect.TypeFor[Tuning]()) {
		name := "tuning." + field.Tag.Get("toml")
		// The decoder ignores the case of a key.
		isBare := func(key toml.Key) bool {
			return strings.EqualFold(key.String(), name) && meta.Type(key...) != "String"
		}
		if field.Type == reflect.TypeFor[time.Duration]() && slices.ContainsFunc(meta.Keys(), isBare) {
			return fmt.Errorf(`give %s a unit, as in "80ms", "2s" or "720h"`, name)
		}
	}
	return nil
}

func (t *Tuning) validate() error {
	switch {
	case t.Election < 20*time.Millisecond:
		return errors.New("set tuning.election to at least 20ms")
	case t.Cutoff > 3*time.Second: // The sequencers allow 4 s for it and the chain's delay together.
		return errors.New("set tuning.cutoff to at most 3s")
	case t.LagLimit <= 0 || t.LagLimit >= t.Cutoff:
		return errors.New("set tuning.lag_limit above zero and below tuning.cutoff, so that a chain is refused before it can miss a block")
	case t.SilenceLimit <= 0 || t.FinalityLimit <= 0:
		return errors.New("set tuning.silence_limit and finality_limit above zero")
	case t.ChainLegsPerSecond < 1 || t.ChainMiBPerSecond < 1:
		return errors.New("set tuning.chain_legs_per_second and chain_mib_per_second above zero")
	case t.LogMiB < 1 || t.MaxAccounts < 1 || t.RetainMiB < 1 || t.RetainFor <= 0:
		return errors.New("set tuning.log_mib, max_accounts, retain_mib and retain_for above zero")
	case t.ArchiveMiB != 0 && (t.ArchiveMiB < t.RetainMiB || t.ArchiveMiB > maxMiB):
		return fmt.Errorf("set tuning.archive_mib to between retain_mib and %d, or remove it", int64(maxMiB))
	case t.ArchiveFor != 0 && t.ArchiveFor < t.RetainFor:
		return errors.New("set tuning.archive_for to at least retain_for, or remove it")
	case t.OracleDiskPercent > maxOracleDiskPercent:
		return fmt.Errorf("set tuning.oracle_disk_percent to at most %d, or remove it", maxOracleDiskPercent)
	case t.OldLogs < 0:
		return errors.New("set tuning.old_logs above zero, or remove it")
	case t.IndexMiB < 0 || t.IndexMiB > maxMiB:
		return fmt.Errorf("set tuning.index_mib to between 1 and %d, or remove it", int64(maxMiB))
	case t.EVMHistoryMiB < 1 || t.EVMHistoryMiB > maxMiB:
		return fmt.Errorf("set tuning.evm_history_mib to between 1 and %d", int64(maxMiB))
	case max(t.LogMiB, t.RetainMiB, t.ChainMiBPerSecond) > maxMiB:
		return fmt.Errorf("set tuning.log_mib, retain_mib and chain_mib_per_second to at most %d", int64(maxMiB))
	}
	return nil
}
