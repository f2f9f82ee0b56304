package secp256k1

// A path is a way to recover keys.
type path uint8

const (
	byLibrary path = iota
	byAVX2
	byIFMA
)

// using is the path in use: by default the fastest that this processor has.
var using = paths()[0]

// UseLibraryOnly turns the assembly off for the whole process. Call it before anything recovers a signature.
func UseLibraryOnly() { using = byLibrary }

// A BatchSizes says how a path is best fed.
type BatchSizes struct {
	Pass  int // signatures that are recovered together, at the same cost if there are fewer
	Share int // signatures that take about a quarter of a millisecond, and so are worth a core

	fewest int // signatures for which a pass beats the library
}

// The times are in journal/lanes.md.
var paces = [...]BatchSizes{
	byLibrary: {Pass: 1, Share: 4},
	byAVX2:    {Pass: Lanes / 2, Share: Lanes, fewest: 2},
	byIFMA:    {Pass: Lanes, Share: 8 * Lanes, fewest: 1},
}

// lanesInUse returns how many lanes the path in use has.
func lanesInUse() int { return paces[using].Pass }

// BackendBatchSizes returns the Pace of this processor.
func BackendBatchSizes() BatchSizes { return paces[using] }
