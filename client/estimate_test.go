package client

import (
	"slices"
	"testing"
)

func TestAFailedRequestLeavesNoTraceInLaterEstimates(t *testing.T) {
	// Each call succeeds only if its data is the number of those that have succeeded before it.
	count := func(requests [][]Call) []error {
		errs, counted := make([]error, len(requests)), byte(0)
		for i, calls := range requests {
			for leg := range calls {
				if calls[leg].Data[0] != counted {
					errs[i] = &Error{Reason: ErrWouldRevert}
					continue
				}
				counted++
				calls[leg].Gas = uint64(counted)
			}
		}
		return errs
	}
	at := func(count byte) Call { return Call{Data: []byte{count}} }
	requests := [][]Call{{at(0)}, {at(1), at(9)}, {at(1)}, {at(9)}, {at(2), at(9)}, {at(3)}, {at(2), at(3)}}
	var gas []uint64
	for i, err := range estimateInOrder(requests, count) {
		if gas = append(gas, 0); err == nil {
			gas[i] = requests[i][0].Gas
		}
	}
	if want := []uint64{1, 0, 2, 0, 0, 0, 3}; !slices.Equal(gas, want) {
		t.Errorf("the requests get the gas %v, and should get %v", gas, want)
	}
}
