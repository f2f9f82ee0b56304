package settlement

import (
	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/payments"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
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

// isTooNew reports whether a header's payments name an operator that this member does not know, or have any field of release 6
// while some member may still run release 5, which finds that malformed.
func (m *Member) isTooNew(h *protocol.Header) bool {
	paid := payments.Decode(h.Payments)
	if paid.Operator != (common.Address{}) && !m.machine.genesis.EverOperated(paid.Operator) {
		return true
	}
	return paid.Withdrawals != nil && m.machine.writer.SettlementStatus().Release < genesis.Release6
}
