package protocol

// A Closure says why a chain gets no promises. Nodes exchange its values, so new ones go last.
type Closure uint8

// These are the closures. Those from EngineFails to MembersLackSpace are a chain's own word.
const (
	NotClosed Closure = iota
	UnknownToSettlement
	NeverHeard
	NodeIsGone
	LegsAreLate
	FinalityIsLate
	SettlementInOutage
	ChainIsStalled
	EngineFails
	ScheduleInDoubt
	DiskHangs
	MembersLackSpace
	NotLaunched
	KnowsLaterPromises
	BacklogTooLong
	ClockWentBack
	PausedByOperator
	BookIsNotReady
	CollateralIsExhausted
	SettlementIsSilent
	LogIsStalled
)

var closures = [...]string{
	NotClosed:             "",
	UnknownToSettlement:   "settlement has yet to report on it",
	NeverHeard:            "no sequencer has heard its node",
	NodeIsGone:            "its node has closed its connections",
	LegsAreLate:           "legs take longer than lag_limit to reach it",
	FinalityIsLate:        "its blocks do not become final",
	SettlementInOutage:    "settlement may be in an outage, which would excuse its surety",
	ChainIsStalled:        "its node cannot make blocks final",
	EngineFails:           "its engine does not work",
	ScheduleInDoubt:       "its clock is in doubt, or the record lacks a gap in its slots",
	DiskHangs:             "its disk does not finish a write",
	MembersLackSpace:      "the disks of settlement's members are too full for its blocks",
	NotLaunched:           "its first slot has not begun",
	KnowsLaterPromises:    "its node knows of later promises than the leader does",
	BacklogTooLong:        "its backlog of legs and the leader's commits take too long",
	ClockWentBack:         "blocks ahead of its clock are closed already",
	PausedByOperator:      "the operator has paused it",
	BookIsNotReady:        "it is leaving, or the sequencers wait for its accounts, its final blocks or an upgrade",
	CollateralIsExhausted: "too little collateral or surety is left",
	SettlementIsSilent:    "the leader has no recent status from settlement",
	LogIsStalled:          "the sequencers' log does not commit",
}

// String returns a clause about the chain, such as "its engine does not work". It is empty for NotClosed.
func (c Closure) String() string {
	if int(c) >= len(closures) {
		return "a later release knows why"
	}
	return closures[c]
}
