package chain

import (
	"testing"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
)

func TestAChainSavesItsAttestationBeforeItShowsAFinalBlock(t *testing.T) {
	r, d := newPrunableStore(t)
	defer d.log.Close()
	status := func(height uint64) *protocol.SettlementStatus {
		return &protocol.SettlementStatus{Height: height, Attestation: &protocol.Attestation{Height: height}}
	}
	var onDisk, synced uint64
	receive := d.savingAttestations(func(string, []any) []any {
		if a := loadProof[protocol.Attestation](r.dir, "attestation").newest.Load(); a != nil && d.attestation.durable != nil {
			onDisk, synced = a.Height, d.attestation.durable.Height
		}
		return nil
	})
	for _, step := range []struct {
		message any
		height  uint64
	}{{status(7), 7}, {&protocol.RelayedSettlementStatus{Status: status(9)}, 9}, {status(8), 9}} {
		receive("settlement-1", []any{step.message})
		want(t, "the height on the disk", onDisk, step.height)
		want(t, "the height that is fsynced", synced, step.height)
	}
}
