package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"
)

// This file injects the aimed faults. A timed fault is listed in a workload file, and strikes at a fixed time. An aimed
// fault depends on the state of the network, such as who leads or whether a checkpoint is being saved. The player
// (play.go) runs one fault test, and notes each aimed fault in its facts (runFacts), which `check evaluate` reads.

// inject runs `keelhaul fault` to apply a fault for one second. It adds the fault and the command's exit code to
// p.facts.
func (p *player) inject(do, target string) {
	aimed := aimedFault{fault: fault{Do: do, Target: target, At: p.elapsed(), For: 1}, Recycling: p.recyclingNodes()}
	command := exec.Command(p.keelhaul, "fault", "--dir", p.networkDir, do, target, "--for", "1s")
	command.Stdout = os.Stdout
	command.Stderr = os.Stderr
	aimed.Exit = exitCode(command.Run())
	p.addAimed(aimed)
}

func (p *player) addAimed(aimed aimedFault) {
	p.aimedMu.Lock()
	defer p.aimedMu.Unlock()
	p.facts.Aimed = append(p.facts.Aimed, aimed)
}

// injectAtSettlementLeader waits until the load has run for the given number of seconds, and injects a fault into the
// settlement member that leads at that time.
func (p *player) injectAtSettlementLeader(do string, second float64) error {
	p.sleepUntil(second)
	client := http.Client{Timeout: 2 * time.Second}
	for _, url := range p.urls("settlement") {
		response, err := client.Get(url + "/status")
		if err != nil {
			return err
		}
		var status struct {
			Name   string
			Leader bool
		}
		err = errors.Join(json.NewDecoder(response.Body).Decode(&status), response.Body.Close())
		if err != nil {
			return err
		}
		if status.Leader {
			p.inject(do, status.Name)
			return nil
		}
	}
	return errors.New("no settlement member is the leader")
}

// killAfterRestarts injects the aimed faults of the schedule "restarts". Its times are seconds from the start of the
// load, and follow the timed faults in schedules/restarts.json:
//
// That workload kills a follower at 16.3 s and restarts it 1 s later. Between 17.5 s and 37 s, killAfterRestarts twice
// kills the leader 100 ms after all sequencers are ready again.
//
// The workload wipes Ferrow at 46.2 s and Quay at 60.2 s. Each chain has rebuildSeconds to rebuild its state. Ferrow is
// killed as soon as it has done so, and Quay 500 ms after it has done so.
func (p *player) killAfterRestarts() error {
	const rebuildSeconds = 12
	for range 2 {
		p.killWhen(p.areSequencersReady, "leader", 17.5, 37, 100*time.Millisecond)
	}
	p.killWhen(p.hasRebuilt("ferrow"), "ferrow", 46.2, 46.2+rebuildSeconds, 0)
	p.killWhen(p.hasRebuilt("quay"), "quay", 60.2, 60.2+rebuildSeconds, 500*time.Millisecond)
	return nil
}

// killWhen polls a condition, and kills the target once the condition is true and the delay has passed. The polling
// starts at from and ends at to, both in seconds from the start of the load. If the condition is never true, the fault
// is missing from p.facts, and `check evaluate` fails the run.
func (p *player) killWhen(condition func() bool, target string, from, to float64, delay time.Duration) {
	p.sleepUntil(from)
	for p.elapsed() < to {
		if condition() {
			time.Sleep(delay)
			p.inject("kill", target)
			return
		}
		time.Sleep(20 * time.Millisecond)
	}
}

// areSequencersReady reports whether every sequencer answers /readyz with status 200.
func (p *player) areSequencersReady() bool {
	client := http.Client{Timeout: time.Second}
	for _, url := range p.urls("sequencers") {
		response, err := client.Get(url + "/readyz")
		if err != nil {
			return false
		}
		response.Body.Close()
		if response.StatusCode != http.StatusOK {
			return false
		}
	}
	return true
}

// hasRebuilt returns the condition that a chain has logged the end of a rebuild.
func (p *player) hasRebuilt(chain string) func() bool {
	return func() bool {
		log, err := os.ReadFile(filepath.Join(p.networkDir, logsDirectory, chain+".log"))
		return err == nil && bytes.Contains(log, []byte("msg=rebuilt"))
	}
}

// killSequencersDuringCheckpoint kills all sequencers while one of them is saving a checkpoint. It watches for a
// checkpoint from the time from until the time to, both in seconds from the start of the load. A checkpoint can finish
// in less time than `keelhaul fault` needs to start. The sequencers are therefore first frozen with SIGSTOP, and are
// killed only if the checkpoint is still unfinished then. Otherwise they continue, and the search goes on.
func (p *player) killSequencersDuringCheckpoint(from, to float64) error {
	p.sleepUntil(from)
	sequencers, err := p.findSequencers()
	if err != nil {
		return err
	}
	for p.elapsed() < to {
		if p.isSavingCheckpoint() {
			if err := stopAll(sequencers); err != nil {
				return errors.Join(err, signalAll(sequencers, syscall.SIGCONT))
			}
			if p.isSavingCheckpoint() {
				p.inject("kill", "sequencers")
				return nil
			}
			if err := signalAll(sequencers, syscall.SIGCONT); err != nil {
				return err
			}
		}
		time.Sleep(2 * time.Millisecond)
	}
	return errors.New("no sequencer was caught saving a checkpoint")
}

// findSequencers returns the process IDs of this network's sequencers. It fails unless it finds them all, because a
// sequencer that kept running could finish its checkpoint unnoticed.
func (p *player) findSequencers() (pids []int, err error) {
	processes, err := os.ReadDir("/proc")
	if err != nil {
		return nil, err
	}
	wanted := []string{"sequencer", "--config", p.configDir()}
	for _, process := range processes {
		pid, err := strconv.Atoi(process.Name())
		if err != nil {
			continue // The entry is not a process.
		}
		commandLine, err := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", pid))
		if err != nil {
			continue // The process has just ended.
		}
		args := strings.Split(string(commandLine), "\x00")[1:]
		if len(args) >= len(wanted) && slices.Equal(args[:len(wanted)], wanted) {
			pids = append(pids, pid)
		}
	}
	if want := len(p.urls("sequencers")); len(pids) != want {
		return nil, fmt.Errorf("found %d of %d sequencers", len(pids), want)
	}
	return pids, nil
}

// signalAll sends a signal to each of the processes.
func signalAll(pids []int, signal syscall.Signal) (err error) {
	for _, pid := range pids {
		err = errors.Join(err, syscall.Kill(pid, signal))
	}
	return err
}

// stopAll sends SIGSTOP to the processes, and waits until each of their threads has stopped. The wait is needed because
// a thread that is in the middle of a write finishes the write first.
func stopAll(pids []int) error {
	if err := signalAll(pids, syscall.SIGSTOP); err != nil {
		return err
	}
	for slices.ContainsFunc(pids, hasRunningThread) {
		time.Sleep(time.Millisecond)
	}
	return nil
}

// hasRunningThread reports whether a process has a thread that no signal has stopped yet.
func hasRunningThread(pid int) bool {
	threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/status", pid)) // Glob fails only for a bad pattern.
	return slices.ContainsFunc(threads, func(path string) bool {
		status, err := os.ReadFile(path)
		return err == nil && !bytes.Contains(status, []byte("State:\tT"))
	})
}

// isSavingCheckpoint reports whether some sequencer has an unfinished checkpoint. A checkpoint writes its accounts
// first and its head last, so it is unfinished while the accounts are newer than the head.
func (p *player) isSavingCheckpoint() bool {
	data := os.DirFS(filepath.Join(p.networkDir, "data"))
	isSaving := false
	err := fs.WalkDir(data, ".", func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil || path == "." || !entry.IsDir():
			return err
		case !strings.HasPrefix(path, "sequencer-"):
			return fs.SkipDir
		case !strings.HasPrefix(entry.Name(), "state-"):
			return nil
		}
		accounts, accountsErr := lastWrite(data, path+"/accounts")
		heads, headsErr := lastWrite(data, path+"/heads")
		if err := errors.Join(accountsErr, headsErr); err != nil {
			return err
		}
		if accounts.After(heads) {
			isSaving = true
			return fs.SkipAll
		}
		return fs.SkipDir
	})
	// The walk fails if a segment has just been pruned. The caller then polls again.
	return err == nil && isSaving
}

// lastWrite returns when a segment in a log's directory was last written, or the zero time if there is no segment.
func lastWrite(data fs.FS, log string) (last time.Time, err error) {
	segments, err := fs.Glob(data, log+"/*.log")
	if err != nil {
		return last, err
	}
	for _, segment := range segments {
		info, err := fs.Stat(data, segment)
		if err != nil {
			return last, err
		}
		if info.ModTime().After(last) {
			last = info.ModTime()
		}
	}
	return last, nil
}

// recyclingNodes names the nodes that have pruned a log, and therefore write new segments over recycled files.
func (p *player) recyclingNodes() []string {
	nodes := []string{}
	// The callback returns no error, because files come and go under a running network.
	_ = fs.WalkDir(os.DirFS(filepath.Join(p.networkDir, "data")), ".", func(path string, _ fs.DirEntry, _ error) error {
		if strings.HasSuffix(path, ".log.spare") {
			node, _, _ := strings.Cut(path, "/")
			nodes = append(nodes, node)
		}
		return nil
	})
	return slices.Compact(nodes)
}
