// Package cores measures how much processor time this process uses, and how much more it could have, from Linux's /proc
// and its control groups of version 2. It also shortens the waits of its threads for a core.
package cores

import (
	"fmt"
	"math"
	"math/big"
	"os"
	"path"
	"strconv"
	"strings"
	"time"
)

// ticksPerSecond is the unit of the times in /proc, which Linux fixes.
const ticksPerSecond = 100

// A Use is the mean number of cores that the process used between two readings, and that it could have had besides.
type Use struct{ Used, Spare float64 }

// A Meter measures the time between two calls of Read.
type Meter struct {
	readFile   func(name string) string // returns "" for a file that cannot be read
	at         time.Time                // of the last reading, or zero
	used, idle float64                  // the ticks that had been counted by then
}

// NewMeter returns a meter of this process.
func NewMeter() *Meter {
	return &Meter{readFile: func(name string) string {
		content, _ := os.ReadFile(name)
		return string(content)
	}}
}

// Read returns the use since the last call. ok is false at the first call, and if the system does not tell the times.
// Spare cores are the idle ones among those on which the process may run, as far as its quota allows. Time that other
// programs use, or that the host of a virtual machine withholds, is not idle.
func (m *Meter) Read(now time.Time) (use Use, ok bool) {
	used, knowsUsed := m.usedTicks()
	idle, knowsIdle := m.idleTicks()
	if !knowsUsed || !knowsIdle {
		return Use{}, false
	}
	before := *m
	m.at, m.used, m.idle = now, used, idle
	if before.at.IsZero() || !now.After(before.at) {
		return Use{}, false
	}
	ticks := now.Sub(before.at).Seconds() * ticksPerSecond
	// The counts can go back, as when a virtual machine has moved to another host.
	use.Used = max(used-before.used, 0) / ticks
	use.Spare = max(min((idle-before.idle)/ticks, m.quota()-use.Used), 0)
	return use, true
}

// usedTicks returns the time for which the process has run.
func (m *Meter) usedTicks() (ticks float64, ok bool) {
	const userTime, systemTime = 11, 12 // among the fields after the program's name, which may hold any character
	stat := m.readFile("/proc/self/stat")
	fields := strings.Fields(stat[strings.LastIndexByte(stat, ')')+1:])
	if len(fields) <= systemTime {
		return 0, false
	}
	user, userErr := strconv.ParseFloat(fields[userTime], 64)
	system, systemErr := strconv.ParseFloat(fields[systemTime], 64)
	return user + system, userErr == nil && systemErr == nil
}

// idleTicks returns the time for which the cores on which the process may run have been idle.
func (m *Meter) idleTicks() (ticks float64, ok bool) {
	_, mask, _ := strings.Cut(m.readFile("/proc/self/status"), "Cpus_allowed:")
	mask, _, _ = strings.Cut(mask, "\n")
	allowed, isMask := new(big.Int).SetString(strings.ReplaceAll(strings.TrimSpace(mask), ",", ""), 16)
	if !isMask {
		return 0, false
	}
	for line := range strings.Lines(m.readFile("/proc/stat")) {
		var core uint16
		var user, nice, system, idle, ioWait uint64
		_, err := fmt.Sscanf(line, "cpu%d %d %d %d %d %d", &core, &user, &nice, &system, &idle, &ioWait)
		if isTotal := strings.HasPrefix(line, "cpu "); err == nil && !isTotal && allowed.Bit(int(core)) == 1 {
			ticks += float64(idle + ioWait)
		}
	}
	return ticks, ticks > 0 // Some sandboxes show only zeros.
}

// quota returns the lowest limit, in cores, of the process's control group and those above it.
func (m *Meter) quota() float64 {
	_, group, _ := strings.Cut(m.readFile("/proc/self/cgroup"), "0::")
	group, _, _ = strings.Cut(group, "\n")
	lowest := math.Inf(1)
	for group = path.Join("/", group); ; group = path.Dir(group) {
		var quota, period float64
		_, err := fmt.Sscan(m.readFile(path.Join("/sys/fs/cgroup", group, "cpu.max")), &quota, &period)
		if err == nil && period > 0 { // A group without a limit has the word "max".
			lowest = min(lowest, quota/period)
		}
		if group == "/" {
			return lowest
		}
	}
}
