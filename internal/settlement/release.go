package settlement

import (
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/record"
)

// An entry that may start a release has a version of its own, and so have all checkpoints after it. A member of an
// earlier release stops there, before it could publish another block than the others.

// latestVersion is the highest version of an entry or a checkpoint that this program reads.
const latestVersion = entryVersion + uint8(genesis.LatestRelease-genesis.Release1)

// versionToStart returns the version of an entry that may start a release, or with 0, of any other entry.
func versionToStart(release genesis.Release) uint8 {
	return entryVersion + uint8(max(release, genesis.Release1)-genesis.Release1)
}

// noteVersion lets the open block start the release that an entry's version names.
func (s *state) noteVersion(version uint8) {
	if version > entryVersion {
		s.Version = max(s.Version, version)
		s.Open.MayStart = max(s.Open.MayStart, genesis.Release1+genesis.Release(version-entryVersion))
	}
}

// identityOf returns the hash by which the open block drops an action's duplicates. From release 5 on, those of a payout
// may have other tags.
func (m *Machine) identityOf(encoded []byte) common.Hash {
	if m.genesis.Release >= genesis.Release5 || m.Version >= versionToStart(genesis.Release5) {
		if action, err := record.DecodeAction(encoded); err == nil && action.Tag != 0 {
			action.Tag = 0
			encoded = action.Encode()
		}
	}
	return crypto.Keccak256Hash(encoded)
}

// maxStatementBytes returns the open block's limit on statements. A member of release 2 leaves out those beyond 32 MiB,
// so the limit rises only where no such member can follow the log.
func (m *Machine) maxStatementBytes() int {
	if m.genesis.Release < genesis.Release3 && m.Version < versionToStart(genesis.Release3) {
		return 32 << 20
	}
	return record.MaxStatementBytes
}
