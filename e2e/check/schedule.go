package main

import (
	"embed"
	"fmt"
	"slices"
)

//go:embed schedules/*.json
var workloadFiles embed.FS

// fullRate is the peak rate of every schedule's workload, in requests a second.
const fullRate = 40_000

// A schedule is one fault test on one machine. Its load and its timed faults are in the workload file
// schedules/NAME.json. The fields hold what a workload file cannot express.
type schedule struct {
	name string
	// injectAimedFaults injects the aimed faults, whose time or target depends on the state of the network.
	injectAimedFaults func(*player) error
	// outages is how many times the schedule takes down more nodes than the network tolerates.
	outages int
	// directory is the name of the network's directory.
	directory string
	// tuning and genesis replace values in network.toml and genesis.json, so that pruning starts within the run. Those
	// of tuning are sizes for fullRate, and scale with the rate.
	tuning, genesis map[string]int
	// isScripted is set if the aimed faults are a script, which upgrades the nodes. The load then ends with the script,
	// and the recorder's run is extended.
	isScripted bool
	// isPublic is set if the network is public. The player then runs its nodes, and the clients of `check evm` too.
	isPublic bool
}

// schedules lists every schedule for one machine. The numbers are seconds from the start of the load.
var schedules = []schedule{
	{
		name:              "single",
		directory:         "net",
		injectAimedFaults: func(p *player) error { return p.injectAtSettlementLeader("wipe", 41.52) },
	},
	{
		name:              "combined",
		directory:         "net",
		injectAimedFaults: func(p *player) error { return p.injectAtSettlementLeader("corrupt", 124) },
		tuning:            map[string]int{"retain_mib": 64},
		genesis:           map[string]int{"claimWindow": 10},
	},
	{
		name:              "outages",
		directory:         "net",
		injectAimedFaults: func(p *player) error { return p.killSequencersDuringCheckpoint(36, 70) },
		outages:           4,
	},
	{
		name:              "restarts",
		directory:         "net[1]", // A node that reads its directory's name as a glob pattern finds no log here.
		injectAimedFaults: (*player).killAfterRestarts,
		outages:           2,
	},
	{
		name:              "changes",
		directory:         "net",
		injectAimedFaults: func(p *player) error { return p.playChanges(26) },
		outages:           1,
		tuning:            map[string]int{"retain_mib": 256},
		genesis:           map[string]int{"claimWindow": 60},
		isScripted:        true,
	},
	{
		name:              "final",
		directory:         "net",
		injectAimedFaults: func(p *player) error { return p.playFinal(16) },
		outages:           1,
		tuning:            map[string]int{"retain_mib": 256},
		genesis:           map[string]int{"claimWindow": 60},
		isScripted:        true,
		isPublic:          true,
	},
}

// findSchedules returns the schedules with the given names, or all schedules if no name is given.
func findSchedules(names []string) ([]schedule, error) {
	if len(names) == 0 {
		return schedules, nil
	}
	var found []schedule
	for _, name := range names {
		i := slices.IndexFunc(schedules, func(s schedule) bool { return s.name == name })
		if i < 0 {
			return nil, fmt.Errorf("no schedule is named %q; use single, combined, outages, restarts, changes or final", name)
		}
		found = append(found, schedules[i])
	}
	return found, nil
}

// A workload is the part of a workload file that the checker needs. workloads/README.md describes the format.
type workload struct {
	Phases []struct {
		Seconds float64 `json:"seconds"`
	} `json:"phases"`
	Faults []fault `json:"faults"`
}

// A fault is one injected failure. At is in seconds from the start of the load, and For is its length in seconds.
type fault struct {
	Do     string  `json:"do"`
	Target string  `json:"target"`
	At     float64 `json:"at"`
	For    float64 `json:"for"`
}

// readWorkload returns the schedule's workload, and the text of its file.
func (s schedule) readWorkload() (w workload, text []byte, err error) {
	text, err = workloadFiles.ReadFile("schedules/" + s.name + ".json")
	if err == nil {
		err = decodeComplete(text, &w)
	}
	return w, text, err
}

// The files that `check play` leaves for `check evaluate`, in one directory for each schedule.
const (
	factsFile          = "facts.json"     // holds the runFacts
	recordingFile      = "record.json.gz" // holds the Recording
	evmRecordingFile   = "evm.json"       // holds the EVMRecording of a public network
	recorderOutputFile = "check.txt"      // holds what `check run` printed
	benchOutputFile    = "bench.txt"      // holds what `keelhaul bench` printed
	benchReportFile    = "report.json"    // holds the benchReport
	replayFile         = "replay.json"    // holds the replayResult
	logsDirectory      = "logs"           // holds one log for each node
	historyDirectory   = "history"        // holds the bench's history, which is large, and so only if the bench failed
)

// runFacts is what only the player of a schedule knows about the run.
type runFacts struct {
	// Start is the Unix time, in seconds, at which the load started.
	Start float64      `json:"start"`
	Aimed []aimedFault `json:"aimed"`
	// BenchExit, RecorderExit and ReplayExit are the exit codes of the three commands, or notRun.
	BenchExit    int `json:"bench"`
	RecorderExit int `json:"check"`
	ReplayExit   int `json:"replay"`
	// Recycling names the nodes that had recycled log files at the end of the run. No rule depends on it.
	Recycling []string `json:"spares"`
}

// notRun is the exit code of a command that did not run to its end.
const notRun = -1

// An aimedFault is a fault that the player injected, with the exit code of `keelhaul fault`.
type aimedFault struct {
	fault
	Exit int `json:"exit"`
	// Recycling names the nodes that had recycled log files just before the fault. No rule depends on it.
	Recycling []string `json:"spares"`
}
