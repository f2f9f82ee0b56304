package heap

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
)

// ampleGarbageBytes is the garbage beyond Settings.GarbageBytes that makes collections rare, even under full load.
const ampleGarbageBytes = 128 << 20

// limitGarbage sets the collector's percentage, now and after each collection. A collection costs time only for memory
// that holds pointers. So a gigabyte of accounts, which hold none, must not make room for a quarter of that in garbage.
func limitGarbage(garbageBytes uint64) {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/heap:bytes"}}
	metrics.Read(samples)
	debug.SetGCPercent(percentFor(garbageBytes, samples[0].Value.Uint64(), samples[1].Value.Uint64()))
	runtime.AddCleanup(new(*byte), limitGarbage, garbageBytes) // The next collection frees the object.
}

// percentFor returns the collector's percentage for a live heap, which includes the ballast.
func percentFor(garbageBytes, live, withPointers uint64) int {
	allowed := garbageBytes + max(ampleGarbageBytes, withPointers)
	return int(min(100*allowed/max(live, 1)+1, gcPercent))
}
