package settlement

import (
	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/page"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
)

// An attestor makes a member's attestations, and checks those of any member.
type attestor struct {
	network  common.Hash
	identity *config.Identity
	blocks   blockIndex
	last     *protocol.Attestation // Only the event loop uses it.
}

// attest returns the attestation of a block that is in the record. Each height is signed once.
func (a *attestor) attest(status *protocol.SettlementStatus) *protocol.Attestation {
	if a.last == nil || a.last.Height != status.Height {
		a.last = unsigned(status)
		if status.Release >= genesis.Release6 { // Release 5 could not check the signature of a hash.
			a.last.Hash, _ = a.blocks.HashOf(status.Height)
		}
		a.sign(a.last)
	}
	return a.last
}

// attestAnew is attest for any goroutine, and leaves out the block's hash.
func (a *attestor) attestAnew(status *protocol.SettlementStatus) *protocol.Attestation {
	attestation := unsigned(status)
	a.sign(attestation)
	return attestation
}

func unsigned(status *protocol.SettlementStatus) *protocol.Attestation {
	attestation := &protocol.Attestation{Height: status.Height}
	if status.Page != (page.ID{}) {
		attestation.Page, attestation.Recorded = status.Page, status.Recorded
	}
	return attestation
}

// sign makes an attestation this member's.
func (a *attestor) sign(attestation *protocol.Attestation) {
	attestation.Certificate, attestation.Signature = a.identity.Sign(attestation.Text(a.network))
}

// isGenuine reports whether a member of this network has made the attestation.
func (a *attestor) isGenuine(attestation *protocol.Attestation) bool {
	signer, err := a.identity.SignerOf(attestation.Text(a.network), attestation.Certificate, attestation.Signature)
	return err == nil && signer.Role == config.Settlement
}
