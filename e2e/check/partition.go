package main

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"time"
)

// This file cuts nodes off by dropping their packets, and only ever in a network namespace of the player's own.

// isInNewNamespace reports whether no network interface is up, which is how a new namespace begins.
func isInNewNamespace() bool {
	interfaces, err := net.Interfaces()
	return err == nil && !slices.ContainsFunc(interfaces, func(i net.Interface) bool { return i.Flags&net.FlagUp != 0 })
}

// playInNamespace has a child play one schedule in a new network namespace.
func (c *playCmd) playInNamespace(name string) error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	child := exec.Command(self, "play", c.Keelhaul, c.Out, name, fmt.Sprint("--port=", c.Port), fmt.Sprint("--rate=", c.Rate))
	child.Stdout, child.Stderr = os.Stdout, os.Stderr
	child.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET}
	if err := child.Run(); err != nil {
		return fmt.Errorf("in a network namespace, which needs root, ip, ss and nft: %w", err)
	}
	return nil
}

// partition drops all packets from and to a node for some time, except those between it and its engine.
func (h *host) partition(p *process, length time.Duration) error {
	sockets, err := exec.Command("ss", "-Htnp", "state", "established").Output()
	if err != nil {
		return err
	}
	rules := []string{
		"type filter hook output priority 0", "ip daddr " + engineHost + " accept", "ip saddr " + engineHost + " accept",
		fmt.Sprintf("meta skgid %d drop", p.group),
	}
	for _, port := range p.ports {
		rules = append(rules, fmt.Sprintf("tcp dport %d drop", port))
	}
	for line := range strings.Lines(string(sockets)) {
		if fields := strings.Fields(line); strings.Contains(line, fmt.Sprintf("pid=%d,", p.PID)) {
			own, ownErr := netip.ParseAddrPort(fields[2])
			peer, peerErr := netip.ParseAddrPort(fields[3])
			if err := errors.Join(ownErr, peerErr); err != nil {
				return err
			}
			if !slices.Contains(p.ports, own.Port()) { // The node has dialed it.
				rules = append(rules, fmt.Sprintf("tcp sport %d tcp dport %d drop", peer.Port(), own.Port()))
			}
		}
	}
	table := fmt.Sprint("table ip cut", p.group)
	if err := run("nft", fmt.Sprintf("%s { chain packets { %s; }; }", table, strings.Join(rules, "; "))); err != nil {
		return err
	}
	until := time.Now().Add(length)
	if length > nodeClient.Timeout && p.status() != (nodeStatus{}) {
		err = fmt.Errorf("%s answers through a partition", p.Name)
	}
	time.Sleep(time.Until(until))
	return errors.Join(err, run("nft", "delete "+table))
}
