//go:build !amd64

package heap

func touch(uintptr) {}
