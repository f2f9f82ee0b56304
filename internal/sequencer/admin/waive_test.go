package admin

import (
	"errors"
	"testing"
)

func TestAWaiverSucceedsOnlyIfMostReplicasHaveALeader(t *testing.T) {
	leaderless := errors.New("no leader")
	if err := unlessMostSucceed([]error{nil, nil, leaderless}); err != nil {
		t.Error(err)
	}
	for _, results := range [][]error{{leaderless}, {nil, leaderless, leaderless}, {nil, nil, leaderless, leaderless}} {
		if unlessMostSucceed(results) == nil {
			t.Errorf("%v count as a success", results)
		}
	}
}
