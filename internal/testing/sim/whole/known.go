package whole

import (
	"fmt"
	"math"
	"slices"
)

// A knownBug is the number of a file in journal/bugs that is not fixed. A violation that fits its description is an
// expected failure: the tests print and count it, and pass. The judges have no other way to pass a violation.
type knownBug int

const (
	walletIsNotTold    knownBug = 13
	prunedHashIsDenied knownBug = 143
	noCopyIsLeft       knownBug = 1599
	senderInDoubt      knownBug = 1600
	slowNonceCheck     knownBug = 1601
	slowAfterSettling  knownBug = 1602
)

// A ceiling bounds how often a known bug may show, so that a new cause cannot hide behind it.
type ceiling struct {
	// share is the usual part of the seeds that show it, and perStory is the most failures that it may explain in one.
	share    float64
	perStory int
}

var ceilings = map[knownBug]ceiling{
	walletIsNotTold:    {0.003, 2 * userCount},
	prunedHashIsDenied: {0.001, 100},
	noCopyIsLeft:       {0.025, 1000}, // It counts each leg, block, claim and payout.
	senderInDoubt:      {0.005, 2 * userCount},
	slowNonceCheck:     {0.012, userCount},
	slowAfterSettling:  {0.005, 2 * userCount},
}

// mostSeeds returns how many of some seeds may show the bug. Chance alone exceeds that less than once in 10,000 runs.
func (c ceiling) mostSeeds(played uint64) int {
	mean := c.share * float64(played)
	return int(mean + 4*math.Sqrt(mean) + 3)
}

// expect notes a violation that a known bug explains. The story goes on, and is judged to its end.
func (j *judge) expect(bug knownBug, r rule, format string, arguments ...any) {
	text := fmt.Sprintf(format, arguments...)
	name := fmt.Sprint("expected failures by bug ", bug)
	if j.counts[name]++; j.counts[name] > ceilings[bug].perStory+j.provoked[bug] {
		j.violate(r, "bug %d does not explain %d failures in one story: %s", bug, j.counts[name], text)
	}
	if _, hasShown := j.expected[bug]; !hasShown {
		j.tell("EXPECTED FAILURE, bug %d, of %q: %s", bug, r, text)
		j.expected[bug] = violation{r, text}
	}
}

// violateUnless notes a violation, which is an expected failure if it fits a known bug.
func (j *judge) violateUnless(fits bool, bug knownBug, r rule, format string, arguments ...any) {
	if fits {
		j.expect(bug, r, format, arguments...)
	} else {
		j.violate(r, format, arguments...)
	}
}

// explain runs a check that makes no allowance. If that fails, it blames the bugs without whose allowances the check
// cannot pass, or notes a violation if all of them together are not enough.
func (j *judge) explain(r rule, suspects []knownBug, check func(allowed []knownBug) error) {
	failure := check(nil)
	if failure == nil {
		return
	}
	if err := check(suspects); err != nil {
		j.violate(r, "%v", err)
		return
	}
	for _, bug := range suspects {
		others := slices.DeleteFunc(slices.Clone(suspects), func(other knownBug) bool { return other == bug })
		if check(others) == nil {
			suspects = others
		} else {
			j.expect(bug, r, "%v", failure)
		}
	}
}
