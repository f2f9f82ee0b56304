package ratelimit

import "sync/atomic"

const (
	// connectionBytes is what an open connection takes before it holds anything: its goroutines, and the buffers of TLS
	// and HTTP.
	connectionBytes = 56 << 10
	// leastMemory is the least that is divided. A quarter of it is what the largest message needs.
	leastMemory = 384 << 20
)

// A memoryBudget divides memory_mib among all that clients can make a node hold.
type memoryBudget struct {
	// connections is how many open connections fit into half of it.
	connections int64
	// reserve and pool are a quarter each, in bytes.
	reserve, pool int64
}

func divideMemory(mib int64) memoryBudget {
	quarter := max(mib<<20, leastMemory) / 4
	return memoryBudget{connections: 2 * quarter / connectionBytes, reserve: quarter, pool: min(quarter, mib<<20)}
}

// A reserve is the memory for the first reservedBytes of each client. Large messages cannot use it up, and it needs no
// lock. While it is empty, small calls take from the pool, where they evict the heaviest client.
type reserve struct{ left atomic.Int64 }

// take returns bytes if it could take that many, and otherwise 0.
func (r *reserve) take(bytes int64) int64 {
	if r.left.Add(-bytes) < 0 {
		r.left.Add(bytes)
		return 0
	}
	return bytes
}
