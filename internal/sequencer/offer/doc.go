// Package offer measures what a sequencer could deliver as the leader, so that package raftlog can replace a leader
// that has lost its gateways or its processors.
package offer
