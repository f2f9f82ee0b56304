package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"
)

// This file carries out the steps of script.go, on the nodes that the network's cluster.json lists.

// stepTimeout bounds each command, and each wait for nodes.
const stepTimeout = 90 * time.Second

// settlementLeader is the target that stands for the settlement member that leads.
const settlementLeader = "settlement's leader"

// doRestart is the name under which an orderly restart is noted among the aimed faults.
const doRestart = "restart"

// nodeClient reads the nodes' status, and posts their faults.
var nodeClient = &http.Client{Timeout: 2 * time.Second}

// A node is an item of cluster.json.
type node struct {
	Name, Role, URL string
	PID             int
}

// A nodeStatus is the part of a node's /status that the steps need.
type nodeStatus struct {
	Ready, Leader           bool
	Release, ReleaseInForce int
}

// status returns the node's status, which is empty if the node does not answer.
func (n node) status() (s nodeStatus) {
	if response, err := nodeClient.Get(n.URL + "/status"); err == nil {
		_ = json.NewDecoder(response.Body).Decode(&s)
		response.Body.Close()
	}
	return s
}

// postFault replaces the fault that the node applies to itself.
func (n node) postFault(body string) error {
	response, err := nodeClient.Post(n.URL+"/fault", "application/json", strings.NewReader(body))
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode >= http.StatusBadRequest {
		return fmt.Errorf("%s answered the fault %s with %s", n.Name, body, response.Status)
	}
	return nil
}

func (p *player) nodes() ([]node, error) {
	var cluster struct{ Nodes []node }
	text, err := os.ReadFile(filepath.Join(p.networkDir, "cluster.json"))
	if err == nil {
		err = json.Unmarshal(text, &cluster)
	}
	return cluster.Nodes, err
}

// awaitNodes polls the network's nodes until they meet a condition, and fails with its error after stepTimeout.
func (p *player) awaitNodes(condition func([]node) error) error {
	for began := time.Now(); ; time.Sleep(100 * time.Millisecond) {
		nodes, err := p.nodes()
		if err != nil {
			return err
		}
		if err = condition(nodes); err == nil || time.Since(began) > stepTimeout {
			return err
		}
	}
}

// awaitReady waits until every node is ready.
func (p *player) awaitReady() error {
	return p.awaitNodes(func(nodes []node) error {
		if i := slices.IndexFunc(nodes, func(n node) bool { return n.Role != engineRole && !n.status().Ready }); i >= 0 {
			return fmt.Errorf("%s is not ready", nodes[i].Name)
		}
		return nil
	})
}

// find returns the node that a target stands for: a name, "leader", "follower" or settlementLeader.
func (p *player) find(target string) (found node, err error) {
	leaderOf := map[string]string{"leader": "sequencer", settlementLeader: "settlement"}[target]
	err = p.awaitNodes(func(nodes []node) error {
		for _, found = range nodes {
			isFollower := target == "follower" && found.Role == "sequencer" && !found.status().Leader
			if found.Name == target || isFollower || (found.Role == leaderOf && found.status().Leader) {
				return nil
			}
		}
		return fmt.Errorf("no node is %s", target)
	})
	return found, err
}

// installed returns the path of the link from which the nodes start.
func (p *player) installed() string { return filepath.Join(p.outDir, "keelhaul") }

// install makes every later start of a node run the given program.
func (p *player) install(program string) error {
	next := p.installed() + ".new"
	return errors.Join(os.Symlink(program, next), os.Rename(next, p.installed()))
}

// note does a step's work, prints it, and adds it to the aimed faults with the time that it took.
func (p *player) note(do, target string, work func() error) error {
	aimed := aimedFault{fault: fault{Do: do, Target: target, At: p.elapsed()}, Recycling: []string{}}
	began := timeOfDay(time.Now())
	err := work()
	aimed.For, aimed.Exit = p.elapsed()-aimed.At, exitCode(err)
	p.addAimed(aimed)
	fmt.Printf("%s %6.1f s  %s %s, for %.1f s\n", began, aimed.At, do, target, aimed.For)
	return err
}

// run runs a command to its end. An error has all that the command printed.
func run(program string, args ...string) error {
	ctx, cancel := context.WithTimeout(context.Background(), stepTimeout)
	defer cancel()
	if output, err := exec.CommandContext(ctx, program, args...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s %s: %w: %s", filepath.Base(program), strings.Join(args, " "), err, output)
	}
	return nil
}

// strike returns the step that runs `keelhaul fault`. A lag is one of 3 s.
func strike(do, target string, seconds float64) step {
	return func(p *player) error {
		name := target
		if target == settlementLeader {
			leader, err := p.find(target)
			if err != nil {
				return err
			}
			name = leader.Name
		}
		args := []string{"fault", "--dir", p.networkDir, do, name, fmt.Sprintf("--for=%gs", seconds)}
		if do == "lag" {
			args = append(args, "--ms=3000")
		}
		return p.note(do, name, func() error { return run(p.keelhaul, args...) })
	}
}

// cutOff returns the step in which a node drops its traffic with the nodes of a role.
func cutOff(target, role string, seconds float64) step {
	return func(p *player) error {
		n, err := p.find(target)
		if err != nil {
			return err
		}
		return p.note("block "+role+" at", n.Name, func() error {
			err := n.postFault(`{"block": ["` + role + `"]}`)
			p.sleepUntil(p.elapsed() + seconds)
			return errors.Join(err, n.postFault("{}"))
		})
	}
}

// awaitHealth waits until `keelhaul status` finds no problem.
func (p *player) awaitHealth() error {
	return run(p.installed(), "status", "--config", p.configDir(), "--wait=1m", "--ignore-collateral")
}

// restart returns the step that restarts a node as the runbook does: with SIGTERM, and a wait until the network has no
// problem. The end of a fault "kill" starts the node, so that it stays a child of the bench.
func restart(name string) step {
	return func(p *player) error {
		n, err := p.find(name)
		if err != nil {
			return err
		}
		return p.note(doRestart, name, func() error {
			if err := syscall.Kill(n.PID, syscall.SIGTERM); err != nil {
				return err
			}
			stopErr := p.awaitNodes(func([]node) error {
				if syscall.Kill(n.PID, 0) == nil {
					return fmt.Errorf("%s does not stop", name)
				}
				return nil
			})
			startErr := run(p.keelhaul, "fault", "--dir", p.networkDir, "kill", name, "--for=1ms")
			return errors.Join(stopErr, startErr, p.awaitHealth())
		})
	}
}

// whenUpgraded returns a step that begins as soon as an oracle shows that the rules of its release are in force.
func whenUpgraded(s step) step {
	return func(p *player) error {
		isUpgraded := func(n node) bool {
			if n.Role != "oracle" {
				return false
			}
			status := n.status()
			return status.Ready && status.ReleaseInForce == status.Release
		}
		time.Sleep(500 * time.Millisecond) // If the release is the same, finish-upgrade must still find every node up.
		err := p.awaitNodes(func(nodes []node) error {
			if !slices.ContainsFunc(nodes, isUpgraded) {
				return errors.New("the new rules have not started")
			}
			return nil
		})
		if err != nil {
			return err
		}
		return s(p)
	}
}
