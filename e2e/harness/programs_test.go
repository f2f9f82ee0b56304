package harness

import "testing"

// make test runs this before any network too, so that no compiler takes their cores.
func TestTheEarlierReleasesCanBeBuilt(t *testing.T) {
	for _, program := range []string{BuildCommit(t, FirstFormats), BuildCommitWithEngine(t, ReleaseBefore)} {
		Succeeds(t, program, "--help")
	}
}
