package admin

import (
	"errors"
	"testing"
)

func TestReplicasOfRelease4DoNotFailAWaiver(t *testing.T) {
	old, leaderless := errors.New("fetch: this node does not offer that"), errors.New("no leader")
	if err := unlessMostSucceed([]error{nil, nil, old, old}); err != nil {
		t.Error(err)
	}
	for _, results := range [][]error{{old, old, old}, {nil, leaderless, old, old}, {nil, nil, leaderless, leaderless}} {
		if unlessMostSucceed(results) == nil {
			t.Errorf("%v count as a success", results)
		}
	}
}
