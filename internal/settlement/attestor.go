package settlement

import (
	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
)

// An attestor makes a member's attestations, and checks those of any member.
type attestor struct {
	network  common.Hash
	identity *config.Identity
	last     *protocol.Attestation
}

// attest returns the attestation of a block that is in the record. Each height is signed once.
func (a *attestor) attest(height uint64) *protocol.Attestation {
	if a.last == nil || a.last.Height != height {
		certificate, signature := a.identity.Sign(protocol.AttestedText(a.network, height))
		a.last = &protocol.Attestation{Height: height, Certificate: certificate, Signature: signature}
	}
	return a.last
}

// isGenuine reports whether a member of this network has made the attestation.
func (a *attestor) isGenuine(attestation *protocol.Attestation) bool {
	text := protocol.AttestedText(a.network, attestation.Height)
	signer, err := a.identity.SignerOf(text, attestation.Certificate, attestation.Signature)
	return err == nil && signer.Role == config.Settlement
}
