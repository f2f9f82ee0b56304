package whole

import (
	"errors"
	"fmt"
	"testing"

	"github.com/keelhaul/keelhaul/internal/testing/knownbug"
)

// playPinned plays a bug's script on one network after another, until the bug shows. Nothing else may go wrong.
func playPinned(t *testing.T, bug knownBug) func() error {
	t.Parallel()
	return func() error { return findPinned(t, bug, 60) }
}

// findPinned returns how a bug shows in its script, on the first of some networks where it does.
func findPinned(t *testing.T, bug knownBug, seeds uint64) error {
	dependOnSources()
	for seed := range seeds {
		_, r := playSeed(program, seed, fmt.Sprint(bug))
		if len(r.Violations) > 0 {
			t.Fatalf("seed %d breaks %q: %s", seed, r.Violations[0].Rule, r.Violations[0].Text)
		}
		if shown, hasShown := r.Expected[bug]; hasShown {
			return errors.New(shown.Text)
		}
	}
	return nil
}

func TestASuccessorPutsAllEtherWhereItBelongs(t *testing.T) {
	knownbug.Expect(t, 1597, playPinned(t, etherIsMisplaced))
}

func TestAFinalBlockOutlivesTheDisksOfItsChainAndOfAllMembers(t *testing.T) {
	knownbug.Expect(t, 1599, playPinned(t, noCopyIsLeft))
}

func TestRestartedMembersDoWithoutAChainThatHasNeverRun(t *testing.T) {
	knownbug.Expect(t, 1850, playPinned(t, newcomerIsAwaited))
}

func TestRestartedMembersDoWithoutAChainThatHasLeft(t *testing.T) {
	t.Parallel()
	if err := findPinned(t, removedChainIsAwaited, 6); err != nil {
		t.Error(err)
	}
}

func TestAChainThatLeavesWhileItIsMuteHasItsLastPromisesPaid(t *testing.T) {
	t.Parallel()
	if err := findPinned(t, muteChainLeaves, 6); err != nil {
		t.Error(err)
	}
}

func TestAResendIsAnsweredOnceADamagedLeaderHasRestarted(t *testing.T) {
	t.Parallel()
	if err := findPinned(t, resendFindsDamage, 6); err != nil {
		t.Error(err)
	}
}

func TestASenderWhoseLegsAllLandIsServedAsSoonAsOthers(t *testing.T) {
	t.Parallel()
	if err := findPinned(t, senderInDoubt, 12); err != nil {
		t.Error(err)
	}
}

func TestANetworkThatHasSettledServesWithinHalfASecond(t *testing.T) {
	knownbug.Expect(t, 1602, playPinned(t, slowAfterSettling))
}

func TestAWalletWithAStaleNonceIsServedWithinHalfASecond(t *testing.T) {
	knownbug.Expect(t, 1601, playPinned(t, slowNonceCheck))
}
