// Package fuzztest holds decoders to their second duty: besides not panicking, not to allocate what their input
// merely claims.
package fuzztest

import (
	"runtime/metrics"
	"testing"
)

// LimitAllocations fails the test if decode allocates more than a fixed 64 MiB, and a thousand times the input.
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
