package knownbug

import (
	"errors"
	"testing"
)

// spy is a test that only notes whether it failed.
type spy struct {
	testing.TB
	failed bool
}

func (s *spy) Errorf(string, ...any) { s.failed = true }

func TestOnlyABugThatIsGoneFailsItsTest(t *testing.T) {
	for _, shown := range []error{nil, errors.New("paid twice")} {
		test := &spy{TB: t}
		Expect(test, 0, func() error { return shown })
		if gone := shown == nil; test.failed != gone {
			t.Errorf("the case returned %v, and the test failed: %t", shown, test.failed)
		}
	}
}
