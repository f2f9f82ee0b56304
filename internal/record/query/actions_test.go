package query

import (
	"testing"

	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/promise"
)

func TestAPageDescribesEveryKindOfAction(t *testing.T) {
	for name, action := range map[string]record.Action{
		"claim": {Claim: new(promise.Receipt)}, "conflict": {Conflict: new(record.Conflict)},
		"move": {OperatorTx: new(record.OperatorTx)}, "payout": {Payout: new(promise.Payout)}, "split": {Split: new(record.Split)},
	} {
		if described := describeAction(action.Encode()); described[name] == nil {
			t.Errorf("%s: got %v", name, described)
		}
	}
}
