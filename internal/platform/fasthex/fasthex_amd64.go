//go:build !purego

package fasthex

import "golang.org/x/sys/cpu"

var hasAVX2 = cpu.X86.HasAVX2

// encodeAVX2 converts size bytes, which must be at least blockBytes.
//
//go:noescape
func encodeAVX2(text, data *byte, size int)

// decodeAVX2 is the inverse of encodeAVX2, and reports whether all of the text is hex.
//
//go:noescape
func decodeAVX2(data, text *byte, size int) bool
