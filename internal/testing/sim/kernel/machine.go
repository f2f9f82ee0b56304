package kernel

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/keelhaul/keelhaul/internal/platform/disk/memfs"
)

// A Machine has an address, a clock and two disks, and runs processes.
type Machine struct {
	Name    string
	Address netip.Addr
	// Disk is mounted at /Name. Other machines find it there too, as an operator who has attached it would.
	Disk *Disk
	// Home is a second disk, at /home. Other machines find it at /Name-home.
	Home *Disk

	kernel      *Kernel
	isOff       bool
	clockOffset time.Duration
	processes   []*Process
	// sockets holds every socket since the last power cut, including those that send on after they were closed.
	sockets   []*socket
	listeners map[uint16]*socket
	lastPort  uint16
	links     map[*Machine]*Link
}

// AddMachine adds a machine that is switched on, and has empty disks.
func (k *Kernel) AddMachine(name string, address netip.Addr) *Machine {
	m := &Machine{
		Name: name, Address: address, Disk: &Disk{FS: memfs.New()}, Home: &Disk{FS: memfs.New()},
		kernel: k, listeners: map[uint16]*socket{}, links: map[*Machine]*Link{},
	}
	k.machines[address] = m
	k.disks[name], k.disks[name+"-home"] = m.Disk, m.Home
	return m
}

// CutPower ends the machine's processes and connections without a word to any peer, and loses its packets in flight.
// Each write that was not synced survives with the given probability. The next Start switches the machine on.
func (m *Machine) CutPower(survival float64) {
	m.isOff = true
	for _, s := range m.sockets {
		s.state = vanished
	}
	m.sockets = nil
	for _, p := range slices.Clone(m.processes) {
		p.Kill()
	}
	clear(m.listeners)
	for _, d := range []*Disk{m.Disk, m.Home} {
		d.FS = d.FS.PowerCut(survival, rand.Uint64())
	}
}

// SetClock puts the machine's wall clock ahead of the true time by offset. Its monotonic clock is not affected.
func (m *Machine) SetClock(offset time.Duration) {
	m.clockOffset = offset
	for _, p := range m.processes {
		m.kernel.runtime.SetClockOffset(p.goroutines, int64(offset))
	}
}

// A Disk is a file system on a device.
type Disk struct {
	// FS may be replaced while no process has a file open on it.
	FS *memfs.FS
	// SyncTime is how long a sync takes on average.
	SyncTime time.Duration
	// IsStalled makes every change wait.
	IsStalled bool
	// Failure is the error of every change, or zero.
	Failure unix.Errno
	// BeforeChange is optional. It may end the process that is about to make the change.
	BeforeChange func()
	// Watch is optional. It may read FS before each change.
	Watch func()

	// locks holds the open files that have a lock from flock.
	locks []*file
}

// stallCheckInterval is how soon a change goes on after a stall.
const stallCheckInterval = 10 * time.Millisecond

// admitChange applies the disk's faults to a change that p is about to make.
func (d *Disk) admitChange(p *Process) error {
	for d.IsStalled {
		time.Sleep(stallCheckInterval)
	}
	if d.Watch != nil {
		d.Watch()
	}
	if d.BeforeChange != nil {
		d.BeforeChange()
	}
	p.yield()
	if d.Failure != 0 {
		return d.Failure
	}
	return nil
}

// sync runs apply in the middle of the time that a sync takes, so that a process can end on either side of it.
func (d *Disk) sync(p *Process, apply func() error) error {
	time.Sleep(rand.N(d.SyncTime + 1))
	err := d.admitChange(p)
	if err == nil {
		err = apply()
	}
	time.Sleep(rand.N(d.SyncTime + 1))
	return err
}
