package settlement

import (
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/record"
)

// These rules differed in earlier releases, whose entries must still give the blocks that they gave then.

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

// maxStatementBytes returns the open block's limit on statements. It was 32 MiB before release 3.
func (m *Machine) maxStatementBytes() int {
	if m.genesis.Release < genesis.Release3 && m.Version < versionToStart(genesis.Release3) {
		return 32 << 20
	}
	return record.MaxStatementBytes
}
