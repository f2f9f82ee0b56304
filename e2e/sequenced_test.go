package e2e

import (
	"context"
	"encoding/csv"
	"fmt"
	"iter"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/e2e/harness"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/testing/devnet"
	"github.com/keelhaul/keelhaul/promise"
)

// TestAPromiseIsStreamedFoundAndListedThroughFailovers follows the stream while its gateway and each kind of sequencer
// fail, and then finds the same promises by hash and by beneficiary (G53, G54).
// Guarantees: G53.
func TestAPromiseIsStreamedFoundAndListedThroughFailovers(t *testing.T) {
	s := underLoad(t, devnet.Options{Genesis: shortSlots})
	ctx, cancel := context.WithTimeout(t.Context(), 3*harness.Timeout)
	defer cancel()
	c, err := client.Dial(ctx, s.Gateway(0), s.Gateway(1))
	check(t, err)
	maker := s.gateway.newAccount()
	swap := func() *promise.Receipt { return s.gateway.promise(t, bundle(maker.nextTx(ferrow), maker.nextTx(quay))) }
	receipts := []*promise.Receipt{swap()}
	want := receipts[0].Promise.Sequence
	next, stop := iter.Pull2(c.Sequenced(ctx, client.SequencedFilter{From: want}))
	defer stop()
	readThrough := func(own *promise.Receipt) {
		t.Helper()
		var streamed *promise.Receipt
		for ; want <= own.Promise.Sequence; want++ {
			streamed, err, _ = next()
			check(t, err)
			equal(t, "the next promise of the stream", streamed.Promise.Sequence, want)
		}
		equal(t, "the streamed batch", streamed.Batch, own.Batch)
	}
	readThrough(receipts[0])
	for _, target := range []string{"leader", s.Config.Of(config.Gateway)[0].Name, "follower"} {
		_, undo := s.inject("kill", target)
		receipts = append(receipts, swap())
		readThrough(receipts[len(receipts)-1])
		undo()
		succeeds(t, "status", "--dir", s.Dir, "--wait", harness.Timeout.String())
	}

	s.gateway.checkHonored(t, receipts...)
	leg := receipts[1].Promise.Legs[1].TxHash
	equal(t, "the stage", call[struct{ Stage string }](t, s.gateway.chainURL(ferrow), "keelhaul_getTransactionStatus", leg).Stage, "final")
	call[any](t, s.gateway.chainURL(ferrow), "keelhaul_collateral")
	found := succeeds(t, "lookup", "--dir", s.Dir, leg.Hex())
	check(t, expect(strings.HasPrefix(found, fmt.Sprintf("Promise %d is final", receipts[1].Promise.Sequence)), "%s", found))
	fails(t, "has no promise", "lookup", "--dir", s.Dir, receipts[1].Promise.RequestID.Hex())

	statement := []string{"statement", "--dir", s.Dir, "--beneficiary", maker.address.Hex()}
	fails(t, "not a time in the past", append(statement, "--since=-1h")...)
	lines, err := csv.NewReader(strings.NewReader(succeeds(t, append(statement, "--csv")...))).ReadAll()
	check(t, err)
	equal(t, "the lines besides the header and the two balances", len(lines)-3, len(receipts))
	for i, r := range receipts {
		equal(t, "a line", strings.Join(lines[2+i][2:5], " "), fmt.Sprintf("promise %d honored", r.Promise.Sequence))
	}
}
