//go:build amd64 || arm64

package flatmap

import "unsafe"

// Prefetch starts to bring the first and the last of that many bytes at p into the processor's cache, with the lines that
// they lie in. It does not wait for them, and p need not be valid.
//
//go:noescape
func Prefetch(p unsafe.Pointer, bytes uintptr)
