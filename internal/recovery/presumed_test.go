package recovery

import (
	"net/http/httptest"
	"testing"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/query"
	"github.com/keelhaul/keelhaul/internal/record/rules/rulestest"
	"github.com/keelhaul/keelhaul/internal/record/verdictstore/storetest"
	"github.com/keelhaul/keelhaul/promise"
)

// A lost block has paid Bob 5 wei. They count as all of his first penalty, a part of the second, and none of the third.
func TestAVerdictsEventCountsWhatALostBlockHasPaid(t *testing.T) {
	w := newWorld(t, members...)
	w.putKey(rulestest.SignerKey)
	w.putRecord(height, "oracle")
	w.putFerrow(height - 1)
	var claims []*record.Action
	for position := range promise.Position(3) {
		undone := w.Promise(4, height+5, w.Leg(rulestest.Ferrow, height+2, position, 1))
		undone.Beneficiary = rulestest.Bob
		claims = append(claims, w.ClaimOf(w.AddStatement(undone)))
	}
	finalizeAnotherBlock(w)
	w.Seal(rulestest.Ferrow, 1, 1, 1)
	w.PayBob(rulestest.Ferrow, 5)
	archiveBeyondLookback(w)
	w.must(disk.RemoveTree(w.fs, w.path("archive")))
	w.putRecord(w.Height, members[0])
	w.must(w.recover(consent))
	g := rulestest.NewGame(t, w.network().Genesis, t.TempDir())
	if verdicts := g.EndBlock(claims...); len(verdicts.Broken) != len(claims) || !verdicts.Broken[0].Paid.IsZero() {
		t.Fatalf("the successor has paid %+v", verdicts.Broken)
	}
	q := query.ForMember(g.Config, storetest.FilledStore(t, g, 1024, g.Height))
	q.SetReady(true)
	member := httptest.NewServer(jsonrpc.Handler(q.Methods()))
	defer member.Close()
	reader, seen := client.NewRecord(member.URL), 0
	for event, err := range reader.Verdicts(t.Context(), client.Filter{From: 1}) {
		w.must(err)
		polled, err := reader.Verdict(t.Context(), claims[seen].Claim)
		w.must(err)
		if event.Paid.Uint64() != 4 || polled.Paid.Uint64() != 4 {
			t.Errorf("claim %d was paid %d by its event, and %d by its verdict", seen, event.Paid, polled.Paid)
		}
		if seen++; seen == len(claims) {
			break
		}
	}
}
