package whole

import (
	"fmt"
	"maps"
	"strings"
)

// A rule is something that every seed must keep. The numbers are those of docs/guarantees.md.
type rule string

const (
	oneHistory     rule = "what is final never changes, and all nodes agree on it (G34, G35)"
	promisedOnce   rule = "no number or position is promised twice (G4, G33)"
	samePromise    rule = "a repeated request gets the same promise (G6)"
	validAnswers   rule = "every answer is a fitting refusal or a valid receipt (G7, G9)"
	promiseOrder   rule = "positions rise with the number, and numbers have no gaps (G3, G8)"
	onlyAsPromised rule = "a transaction lands only as promised, and never if it was refused (G3, G10)"
	rightAccounts  rule = "nonces and balances follow from the promises and the blocks (G9, G11)"
	rightVerdict   rule = "every promise is honored, or paid in full (G1, G2)"
	conservation   rule = "the ledger neither creates nor loses a wei (G36)"
	paidOutOnce    rule = "each payout is credited once, or returned (G50)"
	nothingLost    rule = "every final block and transaction can be read (G23, G40)"
	noNeedlessLoss rule = "a promise breaks only where a guarantee allows it (G18, G19, G22, G26, G30)"
	service        rule = "requests are served in time (G17 to G22, G26, G28)"
	comesBack      rule = "the network comes back once its faults are over (G22, G23)"
	staysUp        rule = "a node with a sound disk does not end by itself"
	commandsWork   rule = "the operator's commands work (G45)"
)

type violation struct {
	Rule rule
	Text string
}

// A judge collects violations, and remembers what must never change.
type judge struct {
	story
	violations []violation
	// expected has the first violation that each known bug explains.
	expected map[knownBug]violation
	// provoked is how often a pinned script triggers its bug, on top of the ceiling.
	provoked map[knownBug]int
	// endedBy is the known bug, if any, that explains the first of the violations, after which no story can go on.
	endedBy knownBug
	counts  map[string]int
	facts   map[string]fact
}

// A fact is the first answer that anyone gave to a question.
type fact struct {
	answer, source string
	at             moment
}

func newJudge(s story) *judge {
	return &judge{story: s, expected: map[knownBug]violation{}, counts: map[string]int{}, facts: map[string]fact{}}
}

// maxViolations is how many violations of one seed are kept. The rest mostly follow from those.
const maxViolations = 10

func (j *judge) violate(r rule, format string, arguments ...any) {
	if len(j.violations) < maxViolations {
		text := fmt.Sprintf(format, arguments...)
		j.violations = append(j.violations, violation{r, text})
		j.tell("VIOLATION of %q: %s", r, text)
	}
}

// witness notes a source's answer to a question that has only one true answer, for all time.
func (j *judge) witness(r rule, source, question string, answer any) {
	given := fact{fmt.Sprintf("%+v", answer), source, j.now()}
	first, isKnown := j.facts[question]
	if !isKnown {
		j.facts[question] = given
	} else if first.answer != given.answer {
		j.violate(r, "%s was %s at %s at %v, and is %s at %s",
			question, first.answer, first.source, first.at, given.answer, source)
	}
}

// forget drops the answers to the questions that contain some words.
func (j *judge) forget(words string) {
	maps.DeleteFunc(j.facts, func(question string, _ fact) bool { return strings.Contains(question, words) })
}
