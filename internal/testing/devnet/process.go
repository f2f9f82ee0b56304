package devnet

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"
)

// A process is identified by its pid and its start time, because pids are reused. The zero process never ran.
type process struct {
	pid       int
	startTime string
}

// These are the process states of /proc/PID/stat that matter here.
const (
	stateGone   = "X"
	statePaused = "T"
)

// inspect returns whichever process has that pid now, and its state.
func inspect(pid int) (process, string) {
	// These are indexes of the fields of proc_pid_stat(5), counted from after the program's name.
	const state, threads, startTime = 0, 17, 19
	stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	f := strings.Fields(string(stat[bytes.LastIndexByte(stat, ')')+1:]))
	if len(f) <= startTime {
		return process{}, stateGone
	}
	// A zombie holds its ports and locks until the last of its threads has ended.
	if f[state] == "Z" && f[threads] == "1" {
		return process{}, stateGone
	}
	return process{pid, f[startTime]}, f[state]
}

func (p process) state() string {
	if now, state := inspect(p.pid); now == p {
		return state
	}
	return stateGone
}

func (p process) alive() bool { return p.state() != stateGone }

// awake reports whether the process can answer.
func (p process) awake() bool {
	state := p.state()
	return state != stateGone && state != statePaused
}

// signal sends sig to the process, unless the process has ended. The handle is taken before that check, and Go backs it
// with a pidfd, so the signal cannot reach a new process with the same pid.
func (p process) signal(sig syscall.Signal) {
	handle, _ := os.FindProcess(p.pid) // never fails on Unix
	defer handle.Release()
	if p.alive() {
		_ = handle.Signal(sig) // fails only if the process has just ended
	}
}

// pause stops the process, and waits up to a second until it has stopped. The signal reaches one thread first, and on a
// busy machine the others go on working until that one gets a core.
func (p process) pause() {
	p.signal(syscall.SIGSTOP)
	for deadline := time.Now().Add(time.Second); p.awake() && time.Now().Before(deadline); {
		time.Sleep(100 * time.Microsecond)
	}
}

// await reports whether the process ended before the deadline.
func (p process) await(deadline time.Time) bool {
	for p.alive() {
		if time.Now().After(deadline) {
			return false
		}
		time.Sleep(2 * time.Millisecond)
	}
	return true
}

// findProcesses returns the processes whose arguments, without the program's name, satisfy match.
func findProcesses(match func(args []string) bool) (found []process) {
	entries, _ := os.ReadDir("/proc")
	for _, entry := range entries {
		pid, err := strconv.Atoi(entry.Name())
		if err != nil {
			continue
		}
		matches := func() bool {
			line, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", pid))
			return match(strings.Split(strings.TrimSuffix(string(line), "\x00"), "\x00")[1:])
		}
		// The second call of matches shows that the pid was not reused before it was inspected.
		if matches() {
			if p, state := inspect(pid); state != stateGone && matches() {
				found = append(found, p)
			}
		}
	}
	return found
}

// locate returns the process that runs m, whoever started it, or else the zero process. The caller holds n.mu.
func (m *member) locate() process {
	if !m.process.alive() {
		m.process = process{}
		found := findProcesses(m.runsAs)
		if len(found) > 0 {
			m.process = found[0]
		}
	}
	return m.process
}

// start runs m as a child, and reaps it when it ends. The caller holds n.mu.
func (n *Network) start(m *member) error {
	path := LogFile(n.dir, m.Name)
	if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o755), os.MkdirAll(m.DataDir, 0o700)); err != nil {
		return err
	}
	log, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := exec.Command(m.Argv[0], m.Argv[1:]...)
	cmd.Stdout = log
	cmd.Stderr = log
	// A session of its own keeps the terminal's Ctrl-C from the node, so that Stop decides the order.
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true, Pdeathsig: syscall.SIGKILL}

	started := make(chan error)
	n.children.Go(func() {
		runtime.LockOSThread() // Pdeathsig fires when the parent thread ends, so it must outlive the child.
		defer runtime.UnlockOSThread()
		if err := cmd.Start(); err != nil {
			started <- fmt.Errorf("start %s: %w", m.Name, err)
			return
		}
		m.PID = cmd.Process.Pid
		m.process, _ = inspect(m.PID)
		started <- nil
		n.reap(m, cmd)
	})
	return <-started
}

// reap waits for a child to exit, and logs a warning if neither a fault nor a stop ended it.
func (n *Network) reap(m *member, cmd *exec.Cmd) {
	_ = cmd.Wait() // ProcessState says the same
	n.mu.Lock()
	defer n.mu.Unlock()
	wanted := n.serving && slices.Contains(n.members(), m)
	if wanted && m.PID == cmd.Process.Pid && !m.hasFault(Fault.kills) {
		n.log.Warn("a node has ended; its argv in cluster.json restarts it",
			"node", m.Name, "how", cmd.ProcessState.String(), "log", LogFile(n.dir, m.Name))
	}
}
