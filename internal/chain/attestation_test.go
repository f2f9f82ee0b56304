package chain

import (
	"errors"
	"testing"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/testing/knownbug"
)

func TestAChainSavesItsAttestationBeforeItShowsAFinalBlock(t *testing.T) {
	knownbug.Expect(t, 1854, func() error {
		r, d := newPrunableStore(t)
		defer d.log.Close()
		p := &process{Chain: r.Chain, disk: d}
		r.settlementStatus(1, 1)
		r.finality.attestation = &protocol.Attestation{Height: 7}
		p.Flush(r.now)
		if p.published.Load().final > 0 && loadProof[protocol.Attestation](r.dir, "attestation").newest.Load() == nil {
			return errors.New("a block is shown as final, and the disk has no attestation")
		}
		return nil
	})
}
