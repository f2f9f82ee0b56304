package whole

import (
	"errors"
	"fmt"
	"testing"

	"github.com/keelhaul/keelhaul/internal/testing/knownbug"
)

// pinnedNetworks is on how many networks a script is played at most.
const pinnedNetworks uint64 = 60

// playPinned plays a bug's script on one network after another, until the bug shows. Nothing else may go wrong.
func playPinned(t *testing.T, bug knownBug) func() error {
	t.Parallel()
	return func() error { return findPinned(t, bug) }
}

// findPinned returns how a bug shows in its script, on the first of some networks where it does.
func findPinned(t *testing.T, bug knownBug) error {
	dependOnSources()
	results := map[uint64]result{}
	for seed := range pinnedNetworks {
		if _, isPlayed := results[seed]; !isPlayed { // It plays ahead, by half of what it has played, to use more cores.
			playSeeds(program, seed, 1, min(1+seed/2, pinnedNetworks-seed), func(seed uint64, _ []byte, r result) bool {
				results[seed] = r
				return true
			}, fmt.Sprint(bug))
		}
		r := results[seed]
		if len(r.Violations) > 0 {
			t.Fatalf("seed %d breaks %q: %s", seed, r.Violations[0].Rule, r.Violations[0].Text)
		}
		if shown, hasShown := r.Expected[bug]; hasShown {
			return errors.New(shown.Text)
		}
	}
	return nil
}

// passPinned plays a script whose bug must not show. It takes at least that many networks, and goes on until the event
// that the script is for has been counted.
func passPinned(t *testing.T, bug knownBug, least uint64, event string) {
	t.Parallel()
	dependOnSources()
	events := 0
	judge := func(seed uint64, _ []byte, r result) bool {
		if len(r.Violations) > 0 {
			t.Errorf("seed %d breaks %q: %s", seed, r.Violations[0].Rule, r.Violations[0].Text)
		}
		if shown, hasShown := r.Expected[bug]; hasShown {
			t.Errorf("seed %d: %s", seed, shown.Text)
		}
		events += r.Counts[event]
		return true
	}
	playSeeds(program, 0, 1, least, judge, fmt.Sprint(bug))
	for seed := least; events == 0 && seed < pinnedNetworks; seed++ {
		playSeeds(program, seed, 1, 1, judge, fmt.Sprint(bug))
	}
	if events == 0 {
		t.Errorf("no story has counted %q", event)
	}
}

// Guarantees: G22.
func TestAnOverrideDropsOnlyUndeliveredLegs(t *testing.T) {
	passPinned(t, legsAreDropped, 2, droppedByAnOverride)
}

func TestARequestThatExpiresAfterAnOverrideIsToldSo(t *testing.T) {
	passPinned(t, expiryIsInDoubt, 2, expiredAfterAnOverride)
}

func TestMembersElectOnceTheAbsentWitnessesAreWaived(t *testing.T) {
	passPinned(t, witnessesAreAwaited, 3, "fault: power cut")
}

// Guarantees: G52.
func TestASuretyRepaysItsChainsMissesAndNoOthers(t *testing.T) {
	passPinned(t, suretyPaysForOutage, 2, sparedByAnOutage)
}

// Guarantees: G26, G28, G52.
func TestLegsReachAChainThatIsCutFromTheSequencers(t *testing.T) {
	passPinned(t, chainIsCutOff, 3, keptByRelay)
}

// Guarantees: G52.
func TestLegsReachACutChainBeforeTheSequencersDie(t *testing.T) {
	passPinned(t, cutPrecedesADeath, 2, relayedBeforeADeath)
}

func TestASuccessorPutsAllEtherWhereItBelongs(t *testing.T) {
	passPinned(t, etherIsMisplaced, pinnedNetworks, "successors")
}

func TestAFinalBlockOutlivesTheDisksOfItsChainAndOfAllMembers(t *testing.T) {
	knownbug.Expect(t, 1599, playPinned(t, noCopyIsLeft))
}

func TestRestartedMembersDoWithoutAChainThatHasNeverRun(t *testing.T) {
	passPinned(t, newcomerIsAwaited, 3, "fault: kill")
}

// Guarantees: G17, G22, G26.
func TestAnIntactMajorityRestartsWithoutOneNodeOfEachRole(t *testing.T) {
	passPinned(t, deadNodeIsAwaited, 4, restartsBesideDeadNodes)
}

func TestRestartedMembersDoWithoutAChainThatHasLeft(t *testing.T) {
	passPinned(t, removedChainIsAwaited, 6, "chains removed")
}

func TestAChainThatLeavesWhileItIsMuteHasItsLastPromisesPaid(t *testing.T) {
	passPinned(t, muteChainLeaves, 6, "blocks that were not final when their chain left")
}

func TestAResendIsAnsweredOnceADamagedLeaderHasHandedOver(t *testing.T) {
	passPinned(t, resendFindsDamage, 6, "resends that found damage")
}

// Guarantees: G31.
func TestNoMemberLeavesAMajorityThatAChainDoesNotFeed(t *testing.T) {
	passPinned(t, unfitMembersRemain, 1, unsafeRemovals)
}

// Guarantees: G16.
func TestAGatewayServesMostOfItsCapacityInAFloodOfReads(t *testing.T) {
	passPinned(t, readsStayDown, 1, readFloods)
}

// Guarantees: G16.
func TestAGatewayWithoutConnectionsServesMostOfItsCapacityInAFloodOfReads(t *testing.T) {
	passPinned(t, coldGatewayCollapses, 1, readFloods)
}

func TestASenderWhoseLegsAllLandIsServedAsSoonAsOthers(t *testing.T) {
	passPinned(t, senderInDoubt, pinnedNetworks, "fault: disk stall")
}

func TestANetworkThatHasSettledServesWithinHalfASecond(t *testing.T) {
	knownbug.Expect(t, 1602, playPinned(t, slowAfterSettling))
}

func TestAWalletWithAStaleNonceIsServedWithinHalfASecond(t *testing.T) {
	knownbug.Expect(t, 1601, playPinned(t, slowNonceCheck))
}

// Guarantees: G26, G29.
func TestAStepOfAChainsClockDisturbsNobody(t *testing.T) {
	passPinned(t, chainsClockSteps, 4, clockSteps)
}

// Guarantees: G29.
func TestServiceIsNormalSoonAfterAHostsClockWasFarWrong(t *testing.T) {
	passPinned(t, hostsClockSteps, 6, clockSteps)
}

// Guarantees: G29.
func TestServiceIsNormalSoonAfterTheClocksOfAnyRoleWereFarWrong(t *testing.T) {
	passPinned(t, rolesClocksStep, 9, clockSteps)
}
