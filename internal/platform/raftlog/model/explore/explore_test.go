package explore

import (
	"errors"
	"testing"
)

// counter returns a model in which one step adds 1, 2 or 3, and after a 3 perhaps 10 more, while the count is below 4.
func counter(forbidden int) *Model[int] {
	add := func(count *int, c *Choices) bool {
		before, added := *count, 1+c.Pick(3)
		if c.Maybe(added == 3) {
			added += 10
		}
		c.Tell("%d", added)
		*count += added
		return before < 4
	}
	check := func(count *int) error {
		if *count == forbidden {
			return errors.New("forbidden")
		}
		return nil
	}
	return &Model[int]{Steps: []Step[int]{{"add", add}}, Hash: func(count *int) uint64 { return uint64(*count) }, Check: check}
}

func TestASearchMakesEveryChoiceAndTellsAShortestWay(t *testing.T) {
	if states, err := counter(-1).Search(); states != len([]int{0, 1, 2, 3, 4, 5, 6, 13, 14, 15, 16}) || err != nil {
		t.Errorf("there are %d states, and the error %v", states, err)
	}
	if _, err := counter(16).Search(); err == nil || err.Error() != "forbidden, after:\n  add; 3\n  add; 13" {
		t.Errorf("the error is %v", err)
	}
}
