package store

import (
	"errors"
	"os"
	"slices"
	"testing"
	"time"

	. "github.com/keelhaul/keelhaul/internal/chain/chaintest"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
)

func TestAChainSavesItsAttestationBeforeItShowsAFinalBlock(t *testing.T) {
	r, d := newPrunableStore(t)
	defer d.log.Close()
	status := func(height uint64) *protocol.SettlementStatus {
		return &protocol.SettlementStatus{Height: height, Attestation: &protocol.Attestation{Height: height}}
	}
	var onDisk, synced uint64
	receive := d.SavingAttestations(func(_ string, others []any) []any { return others }, func(string, any, time.Duration) {
		if a := loadProof[protocol.Attestation](r.dir, "attestation").newest.Load(); a != nil && d.attestation.durable != nil {
			onDisk, synced = a.Height, d.attestation.durable.Height
		}
	})
	for _, step := range []struct {
		message any
		height  uint64
	}{{status(7), 7}, {&protocol.RelayedSettlementStatus{Status: status(9)}, 9}, {status(8), 9}} {
		onDisk, synced = 0, 0
		copied := new(protocol.Copied)
		others := receive("settlement-1", []any{step.message, copied})
		Want(t, "whether only the other message goes on at once", slices.Equal(others, []any{copied}), true)
		Want(t, "error", d.releaseStatuses(), nil)
		Want(t, "the height on the disk", onDisk, step.height)
		Want(t, "the height that is fsynced", synced, step.height)
	}
}

// Guarantees: G22.
func TestAMembersMessagesDoNotWaitForTheFsyncOfAnAttestation(t *testing.T) {
	_, d := newPrunableStore(t)
	defer d.log.Close()
	var heights []uint64
	receive := d.SavingAttestations(func(_ string, others []any) []any { return others }, func(_ string, status any, _ time.Duration) {
		heights = append(heights, status.(*protocol.SettlementStatus).Height)
	})
	d.attestation.mutex.Lock() // as during an fsync
	for height := range uint64(100) {
		status := &protocol.SettlementStatus{Height: height, Attestation: &protocol.Attestation{Height: height}}
		Want(t, "the messages that go on", len(receive("settlement-1", []any{status, new(protocol.Copied)})), 1)
	}
	d.attestation.mutex.Unlock()
	Want(t, "error", d.releaseStatuses(), nil)
	Want(t, "the statuses that were kept", len(heights), maxHeldStatuses)
	Want(t, "the last of those", heights[len(heights)-1], 99)
}

func TestTheVoucherOfTheLastLegsOutlastsARestart(t *testing.T) {
	r, d := newPrunableStore(t)
	r.Deliver("a", &protocol.Legs{Sequence: 2, VoucherTag: []byte{1}})
	d.Follow(r.Now, r.Chain)
	Want(t, "error", errors.Join(d.voucher.save(), d.Close()), nil)
	d, _, err := r.open(0)
	Want(t, "error", err, nil)
	defer d.Close()
	Want(t, "the sequence number", d.Proofs().Voucher.Sequence, 2)
	Want(t, "the tag", string(d.Proofs().Voucher.Tag), "\x01")
}

// Guarantees: G24, G35.
func TestNoFlippedBitChangesAnAttestation(t *testing.T) {
	r, d := newPrunableStore(t)
	d.keepIfNewest(&protocol.Attestation{Height: 7})
	Want(t, "error", errors.Join(d.attestation.save(), d.Close()), nil)
	content, err := os.ReadFile(d.attestation.path)
	Want(t, "error", err, nil)
	for bit := range 8 * len(content) {
		flipped := slices.Clone(content)
		flipped[bit/8] ^= 1 << (bit % 8)
		Want(t, "error", os.WriteFile(d.attestation.path, flipped, 0o600), nil)
		if a := SavedAttestation(disk.OS, r.dir); a != nil && a.Height != 7 {
			t.Fatalf("with bit %d flipped, the height is %d", bit, a.Height)
		}
	}
	Want(t, "error", os.WriteFile(d.attestation.path, content[:len(content)-len(checksumOf(nil))], 0o600), nil)
	Want(t, "the height in a file of release 6", SavedAttestation(disk.OS, r.dir).Height, 7)
}
