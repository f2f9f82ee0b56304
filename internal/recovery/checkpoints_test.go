package recovery

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/record/rules"
)

// Guarantees: G34, G36.
func TestOneMembersFalseCheckpointGivesARecoveryNoLedger(t *testing.T) {
	w := newWorld(t, members...)
	w.putFerrow(height)
	w.putRecord(height-5, members[1])
	w.putRecord(height-3, members[2])
	forged, err := rules.Restore(w.Config, w.states[height])
	w.must(err)
	forged.Ledger.Return(common.Address{0xbd}, forged.Ledger.TakeBond(forged.Ledger.Bond))
	w.states[height] = forged.Checkpoint()
	w.putRecord(height, members[0])
	w.putAnchors(members...)

	survey, err := Inspect(Sources{FS: w.fs, Network: w.network(), Dirs: []string{w.root}})
	w.must(err)
	defer survey.Close()
	_, err = survey.Plan(t.Context(), Choices{Now: time.UnixMilli(w.Config.TimeMs), Random: rand.NewChaCha8([32]byte{})})
	if err == nil || !strings.Contains(err.Error(), "false checkpoint") || !strings.Contains(err.Error(), members[0]) {
		t.Errorf("the plan ends with %v", err)
	}
}
