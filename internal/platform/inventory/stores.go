package inventory

import "slices"

func files(fate Fate, patterns ...string) (l List) {
	for _, pattern := range patterns {
		l = append(l, File{Pattern: pattern, Fate: fate})
	}
	return l
}

func public(l List) List {
	for i := range l {
		l[i].IsPublic = true
	}
	return l
}

// These are the stores, each named after its package.
var (
	manifest = files(Remade, "*.owner", "*.node", "manifest.new")
	// A replica's log is on the other replicas too. A recovery founds a new one from what the members' logs hold.
	raftlog = files(Salvaged, "log", "hardstate", "state-*")
	// A recovery ends what these marks tell of.
	marks = files(Remade, "anchored", "history-lost", "log-incomplete", "record-forked")

	verdictstore = files(Salvaged, "record", "record-checkpoints", "record-roots", "record-archive", "fold.checkpoint")
	finder       = files(Remade, "record-index")
	pagestore    = files(Salvaged, "cashbook", "cashbook-signatures")

	// copies is a chain's final history, as its nodes, the members and a backup keep it.
	copies = files(Salvaged, "accounts.v2", "state.v1", "copied", "first-kept", "pruned", "pruned-horizon", "pruned-by-twin")

	chainstore = slices.Concat(
		files(Salvaged, "blocks", "received", "registry", "attestation", "accounts.v1"),
		files(Carried, "chain-archive", "archive-states"),
		files(Remade, "ages", "voucher", "fetched", "basis", "blocks-beyond-damage", "copy-before-upgrade"),
	)
)

// These are the directories.
var (
	// Gateway has receipts that it would claim after an override, or in a successor. Without them, their holders must.
	Gateway = slices.Concat(manifest, files(Salvaged, "receipts"), files(Remade, "absent-oracles"))
	// Sequencer has only what a new group leaves in place. A successor's sequencers start empty.
	Sequencer = slices.Concat(manifest, marks, raftlog, files(Remade, "era-*", "voters-*", "inherited", "signatures", "voucher-keys"))
	Member    = slices.Concat(manifest, marks, raftlog, verdictstore, finder, pagestore, copies.In("copies/*"))
	Oracle    = slices.Concat(manifest, marks, verdictstore, finder)
	Chain     = slices.Concat(manifest, marks, chainstore, copies, pagestore)

	// Engine has the only copy of the receipts, the logs and the states before its node's state.v1.
	Engine = slices.Concat(
		files(Carried, "genesis.json", "geth/chaindata", "geth/restored", "geth/aside", "geth/chain-archive", "*.chain"),
		files(Remade, "geth/*", "keystore", "jwt.hex", "*.ipc", "geth.toml"),
	)

	Backup = slices.Concat(manifest, verdictstore, copies.In("copies/*"), files(Salvaged, "genesis.json", "inheritance.bin", "imports", "notes.json"))

	// Configuration may also hold files of the operator's own, which a recovery carries too.
	Configuration = slices.Concat(
		public(files(Salvaged, "genesis.json", "network.toml", "chains.json", "inheritance.bin")),
		public(files(Carried, "*.crt", "*.archive")),
		files(Carried, "keys", "imports", "notes.json", "orders.json", "seen.json", "joining-*"),
		files(Remade, "shipped", "*.recovering", "*.before-recovery-*"),
	)
)

// Of returns the list for the data directory of a role, or of "engine" or "backup".
func Of(role string) List {
	return map[string]List{
		"gateway": Gateway, "sequencer": Sequencer, "settlement": Member, "oracle": Oracle, "chain": Chain, "engine": Engine, "backup": Backup,
	}[role]
}
