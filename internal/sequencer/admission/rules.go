package admission

import (
	"fmt"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
)

// Rules is a version of the book's rules, and of the formats of its entries and checkpoints.
//
// Each replica decides the log for itself, so all must change their rules at the same entry. Every entry therefore
// starts with the version under which its leader wrote it. The first entry with a higher version puts that version in
// force, as Book.Rules, and no entry lowers it. A replica that meets a version that it does not know stops.
//
// To change a rule, add a version, and keep the old behavior wherever Book.Rules is below it. That holds for every
// change to the state too, even one that no old rule reads: replicas replay old entries from different checkpoints. Put
// new fields of Entry and of the checkpoint last, as rlp:"optional", and leave them zero under the old rules. The
// release before can then read all that is written until the leader names the new version.
type Rules uint8

const (
	// Rules10 are the rules of genesis.Release5.
	Rules10 Rules = 10
	// Rules11 are the rules of genesis.Release6.
	Rules11 Rules = 11
	// Rules12 are the rules of genesis.Release7.
	Rules12 Rules = 12
	// LatestRules is the newest version that this release can run.
	LatestRules = Rules12
)

// RulesOf returns the version under which a leader writes while a release is in force.
func RulesOf(release genesis.Release) Rules {
	return Rules6 + Rules(max(release, genesis.Release1)-genesis.Release1)
}

// knownRules returns the version with which an entry or a checkpoint starts, unless this release cannot run it.
func knownRules(version uint64) (Rules, error) {
	if version < uint64(Rules5) || version > uint64(LatestRules) {
		return 0, fmt.Errorf("it is under rules %d, and this release knows %d to %d; run the release that wrote it",
			version, Rules5, LatestRules)
	}
	return Rules(version), nil
}
