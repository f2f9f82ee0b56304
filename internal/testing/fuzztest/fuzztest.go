// Package fuzztest checks a decoder's second duty in fuzz tests. Besides not panicking, a decoder must not allocate
// memory for lengths that its input merely claims.
package fuzztest

import (
	"runtime/metrics"
	"testing"
)

// LimitAllocations fails the test if decode allocates more than 64 MiB plus a thousand times the input's length.
func LimitAllocations(t *testing.T, input []byte, decode func()) {
	t.Helper()
	before := allocated()
	decode()
	if took := allocated() - before; took > 64<<20+1000*uint64(len(input)) {
		t.Fatalf("%d bytes of input allocated %d", len(input), took)
	}
}

func allocated() uint64 {
	sample := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}}
	metrics.Read(sample)
	return sample[0].Value.Uint64()
}
