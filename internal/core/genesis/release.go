package genesis

// A Release numbers a set of rules and formats that all nodes of a network change together. A program runs its own
// release and the one before. It keeps to the older until the operator's transaction starts the newer, so nodes can be
// upgraded, and taken back, one at a time.
type Release uint8

const (
	// Release1 has fixed chains and members. Where a Release is left out, it is this one.
	Release1 Release = 1
	// Release2 lets chains and members join and leave.
	Release2 Release = 2
	// Release3 moves money between the ledger and the chains, and lets a bundle bind its legs.
	Release3 Release = 3
	// Release4 makes and loses no ether when chains join and leave, and takes only announced deposits.
	Release4 Release = 4
	// Release5 corrects rules of the record and of the book. CHANGELOG.md lists them.
	Release5 Release = 5
	// Release6 keeps a cashbook, from which a successor takes its ledger. CHANGELOG.md lists its other rules.
	Release6 Release = 6
	// Release7 corrects rules about money. CHANGELOG.md lists them.
	Release7 Release = 7
	// LatestRelease is this program's own release.
	LatestRelease = Release7
)

// FirstRelease returns the release that is in force at block 0.
func (g *Genesis) FirstRelease() Release { return max(g.Release, Release1) }
