package main

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"
)

// playCmd is the subcommand `check play`.
type playCmd struct {
	Keelhaul  string   `arg:"" type:"existingfile" help:"The keelhaul program."`
	Out       string   `arg:"" type:"path" help:"The directory that gets the evidence of each schedule."`
	Schedules []string `arg:"" optional:"" help:"The schedules to play. The default is all of them."`
	Port      int      `default:"26000" help:"The first port of the network."`
	Rate      int      `placeholder:"N" help:"Scale the load and the blocks to N requests a second. The limits are those of 40,000."`
	From      []string `type:"existingfile" placeholder:"PROGRAM" help:"The older keelhaul from which the schedule changes upgrades. Repeat it for each release on the way, oldest first."`
	Evaluate  bool     `help:"Go on to check evaluate."`
}

// Run plays the schedules one after another, each on a new network.
func (c *playCmd) Run() error {
	chosen, err := findSchedules(c.Schedules)
	if err != nil {
		return err
	}
	var failures []error
	for _, s := range chosen {
		out := filepath.Join(c.Out, s.name)
		p := &player{
			schedule:    s,
			keelhaul:    c.Keelhaul,
			oldPrograms: c.From,
			rate:        c.Rate,
			firstPort:   c.Port,
			outDir:      out,
			networkDir:  filepath.Join(out, s.directory),
			facts:       runFacts{Aimed: []aimedFault{}, RecorderExit: notRun, ReplayExit: notRun},
		}
		play := p.play
		if s.isPublic && !isInNewNamespace() {
			play = func() error { return c.playInNamespace(s.name) }
		}
		if err := play(); err != nil {
			failures = append(failures, fmt.Errorf("%s: %w", s.name, err))
		}
	}
	if c.Evaluate {
		failures = append(failures, (&evaluateCmd{c.Out, c.Schedules}).Run())
	}
	return errors.Join(failures...)
}

// roles lists the network's nodes in the order in which `keelhaul init` gives them consecutive ports.
var roles = []struct {
	flag  string
	count int
}{{"gateways", 2}, {"sequencers", 3}, {"chains", 6}, {"settlement", 3}, {"oracles", 2}}

// A player runs one schedule, which is one fault test. `keelhaul bench` starts the network, makes the load and injects
// the timed faults, which the schedule's workload file lists. While the bench runs, the player runs the recorder and
// injects the aimed faults, whose time or target depends on the state of the network.
type player struct {
	schedule
	keelhaul    string   // is the path of the program
	oldPrograms []string // are the releases through which a script upgrades to that program
	rate        int      // replaces the workload's rate, unless it is 0
	firstPort   int
	outDir      string
	networkDir  string
	host        *host      // runs the nodes of a public network
	keys        []string   // have ether on a public network
	start       time.Time  // is when the load started
	aimedMu     sync.Mutex // guards facts.Aimed. Each other field of facts is written by one goroutine only.
	facts       runFacts
}

// play runs the schedule, leaves its evidence in outDir, and deletes the network's data.
func (p *player) play() error {
	if err := os.MkdirAll(filepath.Dir(p.outDir), 0o777); err != nil {
		return err
	}
	// Mkdir fails if the directory exists, so the evidence of two runs is never mixed.
	if err := os.Mkdir(p.outDir, 0o777); err != nil {
		return err
	}
	w, text, err := p.readWorkload()
	if err != nil {
		return err
	}
	workloadPath := filepath.Join(p.outDir, "workload.json")
	if err := os.WriteFile(workloadPath, text, 0o666); err != nil {
		return err
	}
	if err := errors.Join(p.install(p.firstProgram()), p.configure(workloadPath)); err != nil {
		return err
	}
	var runErr error
	if p.isPublic {
		runErr = p.startHost()
	}
	if runErr == nil {
		runErr = p.runBench(w, workloadPath)
	}
	if p.host != nil {
		p.host.stop()
	}
	p.facts.Recycling = p.recyclingNodes()
	factsErr := writeJSON(filepath.Join(p.outDir, factsFile), p.facts)
	logsErr := os.Rename(filepath.Join(p.networkDir, logsDirectory), filepath.Join(p.outDir, logsDirectory))
	var historyErr error
	if p.facts.BenchExit != 0 {
		historyErr = os.Rename(filepath.Join(p.networkDir, historyDirectory), filepath.Join(p.outDir, historyDirectory))
	}
	return errors.Join(runErr, factsErr, logsErr, historyErr, os.RemoveAll(p.networkDir))
}

func (p *player) configDir() string { return filepath.Join(p.networkDir, "config") }

// firstProgram returns the program that makes the network, and from which the nodes first start.
func (p *player) firstProgram() string {
	if p.isScripted && len(p.oldPrograms) > 0 {
		return p.oldPrograms[0]
	}
	return p.keelhaul
}

// loadArgs returns the flags that describe the load, on which `keelhaul init` and `keelhaul bench` must agree.
func (p *player) loadArgs(workloadPath string) []string {
	if p.rate == 0 {
		return []string{"--workload", workloadPath}
	}
	return []string{"--workload", workloadPath, "--rate", strconv.Itoa(p.rate)}
}

// configure writes the network's configuration, with the schedule's changes.
func (p *player) configure(workloadPath string) error {
	port := strconv.Itoa(p.firstPort)
	args := append([]string{"init", "--dir", p.configDir(), "--port", port}, p.loadArgs(workloadPath)...)
	if p.isPublic {
		args = append(args, p.publicFlags()...)
	} else {
		args = append(args, "--testing")
	}
	for _, role := range roles {
		args = append(args, "--"+role.flag+"=127.0.0.1"+strings.Repeat(",127.0.0.1", role.count-1))
	}
	if output, err := exec.Command(p.firstProgram(), args...).CombinedOutput(); err != nil {
		return fmt.Errorf("keelhaul init: %w: %s", err, output)
	}
	return errors.Join(p.applyTuning(), p.applyGenesis())
}

// applyTuning writes the schedule's tuning into network.toml. It fails if the file lacks one of the keys.
func (p *player) applyTuning() error {
	path := filepath.Join(p.configDir(), "network.toml")
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	for key, value := range p.tuning {
		setting := regexp.MustCompile(key + ` = \d+`)
		if !setting.Match(text) {
			return fmt.Errorf("%s does not set %s", path, key)
		}
		text = setting.ReplaceAll(text, fmt.Appendf(nil, "%s = %d", key, max(1, value*cmp.Or(p.rate, fullRate)/fullRate)))
	}
	return os.WriteFile(path, text, 0o666)
}

// applyGenesis writes the schedule's genesis values into genesis.json.
func (p *player) applyGenesis() error {
	path := filepath.Join(p.configDir(), "genesis.json")
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	var settings map[string]json.RawMessage
	if err := json.Unmarshal(text, &settings); err != nil {
		return err
	}
	for key, value := range p.genesis {
		settings[key] = json.RawMessage(strconv.Itoa(value))
	}
	return writeJSON(path, settings)
}

// runBench runs `keelhaul bench` to its end.
func (p *player) runBench(w workload, workloadPath string) error {
	saved, err := os.Create(filepath.Join(p.outDir, benchOutputFile))
	if err != nil {
		return err
	}
	defer saved.Close()
	report := filepath.Join(p.outDir, benchReportFile)
	args := append([]string{"bench", "--dir", p.networkDir, "--report", report}, p.loadArgs(workloadPath)...)
	if p.isPublic {
		args = append(args, "--config", p.configDir())
	} else if p.isScripted {
		args = append(args, "--program", p.installed())
	}
	bench := exec.Command(p.keelhaul, args...)
	output, err := bench.StdoutPipe()
	if err != nil {
		return err
	}
	bench.Stderr = bench.Stdout
	if err := bench.Start(); err != nil {
		return err
	}
	err = p.followBench(bench.Process, bufio.NewReader(io.TeeReader(output, saved)), w)
	p.facts.BenchExit = exitCode(bench.Wait())
	return err
}

// loadStartLine matches the line in which the bench announces the local time of day at which its load starts.
var loadStartLine = regexp.MustCompile(`^Running .* from (\d+:\d+:\d+)`)

// The words with which the bench announces its later stages, at the start of a line.
const (
	loadEndText    = "Waiting for the last verdicts"
	auditStartText = "Auditing"
)

// followBench reads the bench's output to its end, and does the player's work at each stage that the bench announces.
func (p *player) followBench(bench *os.Process, output *bufio.Reader, w workload) error {
	var tasks sync.WaitGroup
	loading, endLoad := context.WithCancel(context.Background())
	defer endLoad()
	var startErr, recordErr, evmErr, injectErr, pauseErr, replayErr error
	for {
		line, err := output.ReadString('\n')
		if err != nil {
			break
		}
		announced := loadStartLine.FindStringSubmatch(line)
		switch {
		case announced != nil:
			today := time.Now().Format(time.DateOnly)
			p.start, startErr = time.ParseInLocation(time.DateTime, today+" "+announced[1], time.Local)
			p.facts.Start = float64(p.start.Unix())
			tasks.Go(func() { recordErr = p.runRecorder(loading, w) })
			if p.isScripted {
				tasks.Go(func() { p.keepArchive(loading) })
			}
			if p.isPublic {
				tasks.Go(func() { evmErr = p.runEVMClients(loading) })
			}
			tasks.Go(func() {
				injectErr = p.injectAimedFaults(p)
				if p.isScripted {
					endLoad()
					injectErr = errors.Join(injectErr, bench.Signal(syscall.SIGUSR1))
				}
			})
		case strings.HasPrefix(line, loadEndText):
			// The bench is paused here, or it would stop the network while the recorder is still reading.
			pauseErr = bench.Signal(syscall.SIGSTOP)
			tasks.Wait()
			pauseErr = errors.Join(pauseErr, bench.Signal(syscall.SIGCONT))
		case strings.HasPrefix(line, auditStartText):
			replayErr = p.runReplay()
		}
	}
	tasks.Wait()
	return errors.Join(startErr, recordErr, evmErr, injectErr, pauseErr, replayErr)
}

// runRecorder runs `check run` from the start of the load until a second before its end, or until the context
// loading ends.
func (p *player) runRecorder(loading context.Context, w workload) error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	output, err := os.Create(filepath.Join(p.outDir, recorderOutputFile))
	if err != nil {
		return err
	}
	var loadSeconds float64
	for _, phase := range w.Phases {
		loadSeconds += phase.Seconds
	}
	args := []string{
		"run", filepath.Join(p.outDir, recordingFile),
		fmt.Sprintf("--for=%gs", loadSeconds-1), fmt.Sprintf("--outages=%d", p.outages),
	}
	for _, role := range []string{"gateways", "settlement", "oracles"} {
		args = append(args, "--"+role, strings.Join(p.urls(role), ","))
	}
	if p.isScripted {
		args = append(args, "--chains", strings.Join(p.urls("chains"), ","))
	}
	if p.isPublic {
		args = append(args, "--keys", strings.Join(p.keys[1:], ","))
	}
	recorder := exec.Command(self, args...)
	recorder.Stdout = output
	recorder.Stderr = output
	p.sleepUntil(0)
	if err := recorder.Start(); err != nil {
		return errors.Join(err, output.Close())
	}
	defer context.AfterFunc(loading, func() { _ = recorder.Process.Signal(os.Interrupt) })() // It may have ended.
	p.facts.RecorderExit = exitCode(recorder.Wait())
	return output.Close()
}

// urls returns the URLs of the nodes of one role, which is named by its flag in roles.
func (p *player) urls(flag string) (urls []string) {
	port := p.firstPort
	for _, role := range roles {
		if role.flag == "chains" && p.isPublic {
			role.count++ // It has evmChain too.
		}
		for range role.count {
			if role.flag == flag {
				urls = append(urls, fmt.Sprintf("http://127.0.0.1:%d", port))
			}
			port++
		}
	}
	return urls
}

// elapsed returns the seconds since the start of the load.
func (p *player) elapsed() float64 { return time.Since(p.start).Seconds() }

// sleepUntil sleeps until the given second of the load.
func (p *player) sleepUntil(second float64) {
	time.Sleep(time.Duration((second - p.elapsed()) * float64(time.Second)))
}

// exitCode returns the exit code of a command that ended with err.
func exitCode(err error) int {
	if err == nil {
		return 0
	}
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		return exit.ExitCode()
	}
	return notRun
}

func writeJSON(path string, value any) error {
	text, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return os.WriteFile(path, text, 0o666)
}
