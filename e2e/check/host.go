package main

import (
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/BurntSushi/toml"
)

// A public network has no switches for faults. So this file runs its nodes as an operator's machine would, and harms
// them from outside: with signals, through their directories, and with the packet filter of partition.go.

const (
	engineRole = "engine"
	// engineHost is where the engines listen, each on the port of its node.
	engineHost = "127.0.0.2"
	// firstGroup is the group ID of the first process. Each has its own, by which the packet filter tells its packets.
	firstGroup = 61000
)

// A host owns the processes of a public network.
type host struct {
	program, dir string
	processes    []*process
	background   sync.WaitGroup

	mu sync.Mutex // guards each process's fields that change, and cluster.json
}

// A process is a node or an engine.
type process struct {
	node
	args  []string
	ports []uint16 // are those on which it listens
	group uint32

	running *os.Process   // is nil while it is down, or being killed
	ended   chan struct{} // is closed once the last process has ended
}

// newHost reads the nodes of the network in dir.
func newHost(program, dir string, evmChains []string) (*host, error) {
	h, config := &host{program: program, dir: dir}, filepath.Join(dir, "config")
	var topology struct {
		Node []struct {
			Name, Role string
			HTTP, Peer netip.AddrPort
		}
	}
	if _, err := toml.DecodeFile(filepath.Join(config, "network.toml"), &topology); err != nil {
		return nil, err
	}
	add := func(name, role, of string, flags ...string) *process {
		p := &process{node: node{Name: name, Role: role}, group: uint32(firstGroup + len(h.processes))}
		p.args = append([]string{role, "--config", config, "--name", of, "--data", h.path("data", name)}, flags...)
		h.processes = append(h.processes, p)
		return p
	}
	for _, n := range topology.Node {
		var flags []string
		if slices.Contains(evmChains, strings.TrimSuffix(n.Name, ".standby")) {
			listen := fmt.Sprintf("%s:%d", engineHost, n.HTTP.Port())
			engine := add(n.Name+".engine", engineRole, n.Name, "--listen", listen)
			flags = []string{"--engine", "http://" + listen, "--jwt", filepath.Join(h.path("data", engine.Name), "jwt.hex")}
		}
		p := add(n.Name, n.Role, n.Name, flags...)
		p.URL, p.ports = "http://"+n.HTTP.String(), []uint16{n.HTTP.Port(), n.Peer.Port()}
	}
	return h, os.MkdirAll(filepath.Join(dir, logsDirectory), 0o777)
}

func (h *host) path(kind, name string) string { return filepath.Join(h.dir, kind, name) }

func (h *host) named(name string) *process {
	return h.processes[slices.IndexFunc(h.processes, func(p *process) bool { return p.Name == name })]
}

// each calls do for some processes at once.
func each(processes []*process, do func(*process) error) error {
	var calls sync.WaitGroup
	failures := make([]error, len(processes))
	for i, p := range processes {
		calls.Go(func() { failures[i] = do(p) })
	}
	calls.Wait()
	return errors.Join(failures...)
}

// start starts a process, and lists it in cluster.json. If it ends unasked, its log gets a line that crashLine matches.
func (h *host) start(p *process) error {
	log, err := os.OpenFile(h.path(logsDirectory, p.Name+".log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o666)
	if err := errors.Join(err, os.MkdirAll(h.path("data", p.Name), 0o700)); err != nil {
		return err
	}
	command := exec.Command(h.program, p.args...)
	command.Stdout, command.Stderr = log, log
	command.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Gid: p.group}, Pdeathsig: syscall.SIGKILL}
	if err := command.Start(); err != nil {
		return errors.Join(err, log.Close())
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	ended := make(chan struct{})
	p.PID, p.running, p.ended = command.Process.Pid, command.Process, ended
	h.background.Go(func() {
		defer close(ended)
		defer log.Close()
		err := command.Wait()
		h.mu.Lock()
		defer h.mu.Unlock()
		if p.running != nil {
			fmt.Fprintln(log, "fatal error: the process has ended unasked:", err)
		}
	})
	var cluster struct{ Nodes []node }
	for _, listed := range h.processes {
		cluster.Nodes = append(cluster.Nodes, listed.node)
	}
	path := filepath.Join(h.dir, "cluster.json")
	return errors.Join(writeJSON(path+".new", cluster), os.Rename(path+".new", path))
}

func (h *host) signal(p *process, signal syscall.Signal) error {
	h.mu.Lock()
	defer h.mu.Unlock()
	running := p.running
	if running == nil {
		return fmt.Errorf("%s is down", p.Name)
	}
	if signal == syscall.SIGKILL {
		p.running = nil
	}
	return running.Signal(signal)
}

func (h *host) kill(p *process) error {
	if err := h.signal(p, syscall.SIGKILL); err != nil {
		return err
	}
	<-p.ended
	return nil
}

// stop ends all processes.
func (h *host) stop() {
	_ = each(h.processes, h.kill) // Some may be down.
	h.background.Wait()
}

// keepDisk copies a node's directory while the node stands still, for the fault rewind.
func (h *host) keepDisk(p *process) error {
	if p.Role == engineRole {
		return nil
	}
	return errors.Join(
		os.MkdirAll(h.path("kept", ""), 0o700), h.signal(p, syscall.SIGSTOP),
		run("cp", "-a", "--sparse=always", h.path("data", p.Name), h.path("kept", p.Name)), h.signal(p, syscall.SIGCONT))
}

// discardDisk takes a directory away. It deletes the files slowly, because all nodes share one disk.
func (h *host) discardDisk(p *process) error {
	const bytesPerSecond = 256 << 20
	trash := h.path("trash", fmt.Sprint(p.Name, time.Now().UnixNano()))
	if err := errors.Join(os.MkdirAll(filepath.Dir(trash), 0o700), os.Rename(h.path("data", p.Name), trash)); err != nil {
		return err
	}
	h.background.Go(func() {
		_ = filepath.Walk(trash, func(path string, file fs.FileInfo, err error) error { // The player deletes what is left.
			if err == nil && !file.IsDir() && os.Remove(path) == nil {
				time.Sleep(time.Duration(file.Size()) * time.Second / bytesPerSecond)
			}
			return nil
		})
	})
	return nil
}

// harm injects a fault, and undoes it after the given time. The faults are those of a workload, except that
// partition cuts a node off from all others and from its clients, and starve withholds half of the time.
func (h *host) harm(p *process, do string, length time.Duration) (err error) {
	until := time.Now().Add(length)
	switch do {
	case "partition":
		return h.partition(p, length)
	case "pause":
		return h.pause(p, length)
	case "starve":
		const period = 20 * time.Millisecond
		for ; err == nil && time.Now().Before(until); time.Sleep(period / 2) {
			err = h.pause(p, period/2)
		}
		return err
	case "kill":
		err = h.kill(p)
	case "wipe":
		err = errors.Join(h.kill(p), h.discardDisk(p))
	case "rewind":
		err = errors.Join(h.kill(p), h.discardDisk(p), run("cp", "-a", h.path("kept", p.Name), h.path("data", p.Name)))
	default:
		return fmt.Errorf("a public network takes no fault %q", do)
	}
	time.Sleep(time.Until(until))
	return errors.Join(err, h.start(p))
}

func (h *host) pause(p *process, length time.Duration) error {
	err := h.signal(p, syscall.SIGSTOP)
	time.Sleep(length)
	return errors.Join(err, h.signal(p, syscall.SIGCONT))
}
