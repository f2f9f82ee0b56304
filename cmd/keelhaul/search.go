package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"

	"github.com/keelhaul/keelhaul/internal/testing/bench/report"
	"github.com/keelhaul/keelhaul/internal/testing/workload"
)

// search runs the workload at one rate after another, to find the highest rate that meets the target latency. It
// publishes the report of that rate, or of the lowest rate tried if none met the target, even if the search is cut
// short.
func (c *benchCmd) search(ctx context.Context, w *workload.Workload) (err error) {
	dir := filepath.Join(c.Dir, "search", time.Now().UTC().Format("20060102-150405"))
	s := &report.Search{P99Ms: c.P99}
	var chosen *report.Report
	for rate := s.Next(w.PeakRate()); rate > 0; rate = s.Next(w.PeakRate()) {
		fmt.Printf("\nTrial %d: %.0f requests a second.\n", len(s.Trials)+1, rate)
		trialDir := filepath.Join(dir, fmt.Sprint("rate-", rate))
		r, failure := c.trial(ctx, trialDir, w.Seed, rate)
		if failure != nil {
			err = errors.Join(err, fmt.Errorf("the trial in %s: %w", trialDir, failure))
		}
		if r == nil {
			break
		}
		s.Add(r)
		if chosen == nil || r.Rate == s.Highest {
			chosen = r
		}
	}
	if chosen == nil {
		return errors.Join(err, errors.New("no trial ran to its end"))
	}
	if s.Highest == 0 {
		err = errors.Join(err, errors.New("no rate held; begin from a lower --rate"))
	}
	fmt.Printf("\nEach trial's report is in %s. This is the one at %.0f a second.\n", dir, chosen.Rate)
	chosen.Search = s
	return errors.Join(err, c.publish(chosen))
}

// trial runs the workload at one rate, in a new process with a new network, so that the trial inherits neither heap nor
// state from the previous one. The network's files take gigabytes, and are kept only if something went wrong. If the
// audit finds a violation, trial returns both a report and an error.
func (c *benchCmd) trial(ctx context.Context, dir string, seed int64, rate float64) (*report.Report, error) {
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	bench := exec.CommandContext(ctx, self, "bench", "--workload", c.Workload, "--dir", dir, "--report", dir+".json",
		fmt.Sprint("--port=", c.Port), fmt.Sprint("--seed=", seed), fmt.Sprint("--rate=", rate))
	bench.Stdout = os.Stdout
	bench.Stderr = os.Stderr
	bench.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGTERM}
	bench.Cancel = func() error { return bench.Process.Signal(syscall.SIGTERM) }
	failure := bench.Run()
	if failure == nil {
		failure = os.RemoveAll(dir)
	}
	r := new(report.Report)
	text, err := os.ReadFile(dir + ".json")
	if err != nil || json.Unmarshal(text, r) != nil {
		return nil, errors.Join(failure, errors.New("it left no report"))
	}
	return r, failure
}
