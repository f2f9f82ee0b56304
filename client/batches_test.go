package client

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

func TestRequestsWaitOnlyForThoseThatNoncesLinkThemTo(t *testing.T) {
	// Each word is a request, and each letter a chain.
	for _, test := range []struct{ queue, busy, want string }{
		{"a b a", "", "[[1] [0 2]] []"},
		{"a b c ab", "", "[[2] [1 0 3]] []"},
		{"a b", "a", "[[1]] [0]"},
		{"b ab bc c d", "a", "[[0] [4]] [1 2 3]"},
	} {
		queue := queueOf(test.queue)
		indexes := func(requests []*Future) (list []int) {
			for _, f := range requests {
				list = append(list, slices.Index(queue, f))
			}
			return list
		}
		batches, rest := splitIntoBatches(queue, strings.Fields(test.busy))
		var sent [][]int
		for _, b := range batches {
			sent = append(sent, indexes(b.requests))
		}
		if got := fmt.Sprint(sent, indexes(rest)); got != test.want {
			t.Errorf("%+v gives %s", test, got)
		}
	}
	batches, rest := splitIntoBatches(queueOf(strings.Repeat("a b ", maxBatch/2)+"ab a c"), nil)
	if len(batches) != 3 || len(rest) != 2 {
		t.Errorf("a request that would overfill a batch gives %d batches, and %d that wait", len(batches), len(rest))
	}
}

func queueOf(words string) (queue []*Future) {
	for word := range strings.FieldsSeq(words) {
		f := new(Future)
		for _, chain := range word {
			f.calls = append(f.calls, Call{Chain: string(chain)})
		}
		queue = append(queue, f)
	}
	return queue
}
