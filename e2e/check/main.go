// Command check is a second opinion on a running network. It plays clients beside whatever load and faults there are,
// records all that they send and get back, and then holds that record against docs/guarantees.md.
//
// It knows Keelhaul only from docs/api.md and docs/record.md, and imports none of its packages, so that a mistake
// there cannot hide itself here. Evidence that is missing counts as a violation.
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
}

type runCmd struct {
	Addresses
	judgeCmd
	For  time.Duration `default:"1m" help:"How long the clients play. SIGINT ends that early."`
	Rate int           `default:"200" help:"New requests a second. Retries and queries come on top."`
}

func (c *runCmd) Run() error {
	playing, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	playing, cancel := context.WithTimeout(playing, c.For)
	defer cancel()
	r, err := connect(playing, c.Addresses)
	if err != nil {
		return err
	}
	record := r.run(playing, c.Rate)
	return errors.Join(record.save(c.Record), c.report(record))
}

type judgeCmd struct {
	Faults
	Record string `arg:"" help:"The record's file, which is gzipped JSON."`
}

// Faults are what the judge is told of the faults in a run.
type Faults struct {
	Outages        int         `help:"How often more nodes were down than the network tolerates. So many gaps may exceed 3 s."`
	SequencersOnly bool        `help:"Only sequencers had faults, so no promise may break unless it was in flight at one of the deaths."`
	Deaths         []time.Time `placeholder:"TIME" help:"When all sequencers died, or the leader died during a stall, such as 2030-01-02T15:04:05.25Z."`
}

func (c *judgeCmd) Run() error {
	record, err := load(c.Record)
	if err != nil {
		return err
	}
	return c.report(record)
}

func (c *judgeCmd) report(record *Record) error {
	f := judge(record, c.Faults)
	fmt.Print(f)
	if len(f.violations) > 0 {
		return fmt.Errorf("%d of the guarantees did not hold", len(f.violations))
	}
	return nil
}

func main() {
	command := kong.Parse(&struct {
		Run   runCmd   `cmd:"" help:"Record clients on a running network, and judge the record."`
		Judge judgeCmd `cmd:"" help:"Judge a saved record again."`
	}{})
	command.FatalIfErrorf(command.Run())
}
