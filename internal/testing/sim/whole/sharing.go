package whole

// shareMiBPerSecondOf returns the load from which a seed's leaders share their work with their followers. Some never
// reach it, some do in bursts, and some share all that they can from the first request on. The period is prime to the
// number of scripts, and to that of standbysOf.
func shareMiBPerSecondOf(seed uint64) float64 {
	const never, always, inBursts = 0, 1e-12, 0.004
	return []float64{
		always, never, always, inBursts, never, always, never, inBursts, always, never, always, inBursts, never,
		always, never, inBursts, always, never, always, inBursts, never, always, never,
	}[seed%23]
}
