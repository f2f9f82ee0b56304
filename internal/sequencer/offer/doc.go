// Package offer measures what a sequencer could deliver as the leader, so that package raftlog can replace a leader
// that has lost its gateways or its processors, or is slower than another would be.
package offer
