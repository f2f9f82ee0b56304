// Command garbage configures its heap and allocates 1 GiB of garbage. It prints the MiB that it held before the
// garbage, and how many collections the garbage caused.
package main

import (
	"fmt"
	"os"
	"runtime"

	"github.com/keelhaul/keelhaul/internal/platform/heap"
)

var sink []byte

func main() {
	heap.Configure(heap.Settings{GarbageBytes: 128 << 20, HugePageBytes: 1 << 30, PopulatesAhead: true})

	var totalPages, residentPages int
	statm, _ := os.ReadFile("/proc/self/statm")
	fmt.Sscan(string(statm), &totalPages, &residentPages)

	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for range 1 << 20 {
		sink = make([]byte, 1<<10)
	}
	runtime.ReadMemStats(&after)
	fmt.Println(residentPages*os.Getpagesize()>>20, after.NumGC-before.NumGC)
}
