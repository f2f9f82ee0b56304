package secp256k1

// A backend is an implementation of key recovery.
type backend uint8

const (
	backendLibrary backend = iota
	backendAVX2
	backendIFMA
)

// activeBackend is the backend in use. By default it is the fastest that this processor supports. field_amd64.s reads
// it too.
var activeBackend = availableBackends()[0]

// UseLibraryOnly turns the assembly off for the whole process, so that libsecp256k1 recovers every key. That is several
// times slower (journal/lanes.md), and is for an operator who does not trust the assembly. Call it before any signature
// is recovered.
func UseLibraryOnly() { activeBackend = backendLibrary }

// BatchSizes says how many signatures a caller should give to RecoverAll at once.
type BatchSizes struct {
	// Pass is how many signatures one pass recovers together. Callers should divide their work into multiples of it.
	Pass int
	// Share is the least work to give one core. It is how many signatures take about a quarter of a millisecond.
	Share int
	// ConfirmedShare is Share for ConfirmAll, which gains from larger batches. It takes up to a millisecond, as a commit does.
	ConfirmedShare int

	// minConfirmed is the fewest signatures for which ConfirmAll is faster than RecoverAll.
	minConfirmed int
}

// batchSizes holds the sizes of each backend. journal/lanes.md has the measurements behind them.
var batchSizes = [...]BatchSizes{
	backendLibrary: {Pass: 1, Share: 4, ConfirmedShare: 4},
	backendAVX2:    {Pass: Lanes / 2, Share: Lanes, ConfirmedShare: 96, minConfirmed: 7},
	backendIFMA:    {Pass: Lanes, Share: 8 * Lanes, ConfirmedShare: 160, minConfirmed: 9},
}

// lanesInUse returns how many lanes the active backend has.
func lanesInUse() int { return batchSizes[activeBackend].Pass }

// BackendBatchSizes returns the batch sizes of the active backend.
func BackendBatchSizes() BatchSizes { return batchSizes[activeBackend] }
