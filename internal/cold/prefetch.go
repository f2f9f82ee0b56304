//go:build amd64 || arm64

package cold

import "unsafe"

// Prefetch starts to bring the 128 bytes or so from p on into the processor's cache, and does not wait for them.
//
//go:noescape
func Prefetch(p unsafe.Pointer)
