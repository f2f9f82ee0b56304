package verdictstore_test

import (
	"errors"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/rules/rulestest"
	. "github.com/keelhaul/keelhaul/internal/record/verdictstore"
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
	hostile, honest := storetest.FilledStore(t, invented, 99, invented.Height), storetest.FilledStore(t, genuine, 99, genuine.Height)
	behind := storetest.FilledStore(t, genuine, 99, 0)
	takesFrom := func(source, second, third *Store) bool {
		oracle := storetest.FilledStore(t, genuine, 99, 0)
		oracle.Consult(map[string]*Store{"1": source, "2": second, "3": third})
		_, _ = oracle.Pull(t.Context(), sourceOf(source, intact), time.Minute)
		return oracle.Head().Hash == source.Head().Hash
	}
	if takesFrom(hostile, honest, honest) || takesFrom(hostile, honest, nil) || takesFrom(hostile, behind, behind) {
		t.Error("against another member's word, an oracle calls a broken promise honored (G34)")
	}
	if !takesFrom(honest, hostile, honest) || !takesFrom(honest, honest, nil) {
		t.Error("an oracle refuses a block that two members have")
	}
	knownbug.Expect(t, 38, func() error {
		if takesFrom(hostile, nil, nil) {
			return errors.New("an oracle that reaches only one member believes it")
		}
		return nil
	})
}

func TestARepairTakesNoVerdictsThatTheOtherMembersDispute(t *testing.T) {
	g := rulestest.PlayedGame(t, 120)
	honest, hostile := storetest.FilledStore(t, g, 99, g.Height), storetest.FilledStore(t, g, 99, 4)
	genuine, _, err := honest.Blocks().BlockVerdicts(5)
	must(t, err)
	invented := *genuine
	invented.Broken = append(invented.Broken, record.PromiseOutcome{Sequence: 1})
	must(t, hostile.Blocks().Append(g.Blocks[4], &invented))

	isDeceived := func(others *Store) bool {
		f := damagedStore(t, g, 99, 5)
		f.Consult(map[string]*Store{"1": hostile, "2": others, "3": others})
		_, err := f.Blocks().Repair(t.Context(), f.Blocks().Holes(), append(peerOf(hostile, intact), peerOf(honest, intact)...), nil)
		must(t, err)
		got, _, err := f.Blocks().BlockVerdicts(5)
		must(t, err)
		return len(got.Broken) != len(genuine.Broken)
	}
	if isDeceived(honest) {
		t.Error("the repair has stored one member's false verdict")
	}
	knownbug.Expect(t, 1512, func() error {
		if isDeceived(nil) {
			return errors.New("a repair believes the only member that answers")
		}
		return nil
	})
}
