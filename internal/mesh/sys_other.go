//go:build !linux

package mesh

import "syscall"

func giveUpOnSilence(_, _ string, _ syscall.RawConn) error { return nil }
