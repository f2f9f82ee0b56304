// Package knownbug marks a test as expected to fail, because it shows a bug that is still open. Each such bug has a
// file in journal/bugs, from which the known issues are generated.
package knownbug

import "testing"

// Expect runs show, which returns an error that describes the broken promise, or nil if the promise holds. The test
// passes while the bug shows, and fails once it is gone, so that the list of open bugs stays true. A failure to set the
// case up is not the bug: show reports that through t, as any test does.
func Expect(t testing.TB, bug int, show func() error) {
	t.Helper()
	err := show()
	if err == nil {
		t.Errorf("bug %d no longer shows: make this an ordinary test, and update its file in journal/bugs", bug)
		return
	}
	t.Logf("expected failure, bug %d: %v", bug, err)
}
