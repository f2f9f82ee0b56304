package heap

// touch makes the system back an address with memory. It atomically changes no bit, so it does not matter if the
// address is in use. Asking by madvise would hold a lock on the whole address space meanwhile.
func touch(address uintptr)
