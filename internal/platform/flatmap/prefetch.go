//go:build amd64 || arm64

package flatmap

import "unsafe"

// Prefetch starts to load two cache lines: those of the first and the last byte of the given range at p. It does not
// wait for them, and p need not be valid.
//
//go:noescape
func Prefetch(p unsafe.Pointer, bytes uintptr)
