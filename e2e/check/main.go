// Command check is an independent judge of a running network. It runs clients alongside any other load and faults,
// records all that those clients send and receive, and checks the recording against docs/guarantees.md.
//
// The checker keeps two invariants. It imports none of Keelhaul's packages, and takes the protocol from docs/api.md and
// the record's specification alone, so that a mistake in the nodes' code cannot hide itself here. And missing evidence
// counts as a violation.
//
// `check run` makes a recording and judges it, and `check judge` judges a saved recording:
//
//   - recording.go defines the recording and its file.
//   - recorder.go drives a run. sender.go has the clients, and readers.go reads blocks and verdicts. Both make their
//     calls through rpc.go. membership.go follows the chains and signers that come and go.
//   - judge.go lists the rules, each with the guarantee that it checks. answers.go, blocks.go, verdicts.go and
//     deaths.go apply the rules, and receipt.go verifies receipts. resends.go asks again about old requests.
//   - In an extended run, payee.go takes and spends payouts, and payouts.go judges them. supply.go, stream.go and
//     statements.go each record and judge one more guarantee. features.go has withdrawals, replacements and open promises.
//
// `check evm` does the same for the results of EVM chains: evm.go records, and evmjudge.go judges.
//
// `check play` runs fault schedules on one machine, and `check evaluate` checks those runs against their limits. These
// two also use the keelhaul command, its reports, its logs and the layout of its data directories:
//
//   - schedule.go lists the schedules, which schedules/README.md describes.
//   - play.go runs a schedule, and aimed_faults.go injects the faults that depend on the network's state.
//     replay.go replays the record at the end.
//   - script.go lists the acts of the schedule "changes", operator.go carries them out, and changes.go has its rules.
//   - final.go has the script of the schedule "final". host.go and partition.go run and harm its public network.
//   - evidence.go reads what a run left, and evaluate.go has the schedule rules and their limits.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/alecthomas/kong"
)

// Addresses are the URLs of the nodes.
type Addresses struct {
	Gateways   []string `required:"" placeholder:"URL" help:"The gateways."`
	Settlement []string `required:"" placeholder:"URL" help:"The settlement members."`
	Oracles    []string `required:"" placeholder:"URL" help:"The oracles."`
	Chains     []string `placeholder:"URL" help:"The chains' own nodes. This extends the run to payouts, statements, look-ups and the stream."`
}

// isExtended reports whether the run also tests G50, G51, G53 and G54.
func (a *Addresses) isExtended() bool { return len(a.Chains) > 0 }

// runCmd is the subcommand `check run`.
type runCmd struct {
	Addresses
	judgeCmd
	For  time.Duration `default:"1m" help:"How long the clients send requests. SIGINT stops them early."`
	Rate int           `default:"200" help:"New requests a second. Retries and queries come on top."`
	Keys []string      `placeholder:"HEX" help:"For a public network, the keys of funded accounts that have never sent. Each sends four requests a second, whatever the rate."`
}

// Run records clients on a running network, saves the recording, and judges it.
func (c *runCmd) Run() error {
	sending, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	sending, cancel := context.WithTimeout(sending, c.For)
	defer cancel()
	r, err := newRecorder(sending, c.Addresses)
	if err == nil {
		err = r.useKeys(sending, c.Keys)
	}
	if err != nil {
		return err
	}
	recording := r.run(sending, c.Rate)
	return errors.Join(recording.save(c.Recording), c.report(recording))
}

// judgeCmd is the subcommand `check judge`.
type judgeCmd struct {
	Faults
	Recording string `arg:"" help:"The recording's file, which is gzipped JSON."`
}

// Faults describes the faults of a run, so that the judge knows what to excuse.
type Faults struct {
	Outages int `help:"How many times more nodes were down than the network tolerates. So many gaps may exceed 3 s."`
	// SequencersOnly adds the rule survivesSequencerFaults. It is off by default because a fault of a chain may rightly
	// break promises. Turn it on when only sequencers have faults, as in journal/runs/check-of-stalls.md.
	SequencersOnly bool        `help:"Only sequencers had faults, so no promise may break unless it was in flight or undelivered at a death that lasted 25 s."`
	Deaths         []time.Time `placeholder:"TIME" help:"When all sequencers died, or the leader died during a stall, such as 2030-01-02T15:04:05.25Z."`
}

// Run judges a saved recording.
func (c *judgeCmd) Run() error {
	recording, err := loadRecording(c.Recording)
	if err != nil {
		return err
	}
	return c.report(recording)
}

// report judges a recording, prints the findings, and returns an error if any rule was violated.
func (c *judgeCmd) report(recording *Recording) error {
	return judgeRecording(recording, c.Faults).report()
}

// report prints the findings, and returns an error if any rule was violated.
func (f *findings) report() error {
	fmt.Print(f)
	if len(f.violations) > 0 {
		return fmt.Errorf("%d of the guarantees did not hold", len(f.violations))
	}
	return nil
}

func main() {
	command := kong.Parse(&struct {
		Run      runCmd      `cmd:"" help:"Record clients on a running network, and judge the recording."`
		Judge    judgeCmd    `cmd:"" help:"Judge a saved recording again."`
		EVM      evmCmd      `cmd:"" help:"Record clients of the EVM chains on a running network, and judge their results."`
		Play     playCmd     `cmd:"" help:"Run fault schedules on this machine, and keep their evidence."`
		Evaluate evaluateCmd `cmd:"" help:"Check the evidence of played schedules against their limits."`
	}{})
	command.FatalIfErrorf(command.Run())
}
