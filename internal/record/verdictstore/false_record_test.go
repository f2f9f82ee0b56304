package verdictstore_test

import (
	"errors"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/record/rules/rulestest"
	"github.com/keelhaul/keelhaul/internal/record/verdictstore/storetest"
	"github.com/keelhaul/keelhaul/internal/testing/knownbug"
)

func TestOneMemberCannotGiveAnOracleAFalseRecord(t *testing.T) {
	play := func(included byte) *rulestest.Game {
		g := rulestest.SmallGame(t)
		g.AddStatement(g.Promise(100, 4, g.Leg(rulestest.Ferrow, 1, 0, 1)))
		g.Seal(rulestest.Ferrow, included)
		g.EndBlock()
		return g
	}
	// The chain dropped the leg, and the member invents a block that has it.
	genuine, invented := play(0), play(1)
	member, oracle := storetest.FilledStore(t, invented, 99, invented.Height), storetest.FilledStore(t, genuine, 99, 0)
	knownbug.Expect(t, 38, func() error {
		_, err := oracle.Pull(t.Context(), sourceOf(member, intact), time.Minute)
		if err == nil && oracle.Head().Honored > genuine.Honored {
			return errors.New("on one member's word, an oracle calls a broken promise honored (G34)")
		}
		return nil
	})
}
