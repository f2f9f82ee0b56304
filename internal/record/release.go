package record

import "github.com/keelhaul/keelhaul/internal/core/genesis"

// A block in which a release may start has a version of its own, so that a program of an earlier release stops there.
// It would otherwise skip what it does not know, and give other verdicts.

// LatestVersion is the highest version of a block that this program reads.
const LatestVersion = Version + byte(genesis.LatestRelease-genesis.Release1)

// VersionOf returns the first byte of a block in which a release may start, and of a state under that release.
func VersionOf(release genesis.Release) byte {
	return Version + byte(max(release, genesis.Release1)-genesis.Release1)
}

// mayStart returns Body.MayStart for a block of that version.
func mayStart(version byte) genesis.Release {
	if version == Version {
		return 0
	}
	return genesis.Release1 + genesis.Release(version-Version)
}

// ReleaseAskedFor returns the newest release that one of the actions asks to start and this program can run, or 0.
func ReleaseAskedFor(actions [][]byte) (release genesis.Release) {
	for _, encoded := range actions {
		a, err := DecodeAction(encoded)
		if err != nil || a.OperatorTx == nil || a.OperatorTx.Kind != StartRelease {
			continue
		}
		if number := &a.OperatorTx.Amount; !number.GtUint64(uint64(genesis.LatestRelease)) {
			release = max(release, genesis.Release(number.Uint64()))
		}
	}
	return release
}
