//go:build !amd64 || purego

package fasthex

const hasAVX2 = false

func encodeAVX2(*byte, *byte, int)      { panic("no AVX2") }
func decodeAVX2(*byte, *byte, int) bool { panic("no AVX2") }
